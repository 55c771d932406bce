"""Which members are releasing into this learner's part of the network."""

import numpy as np

from meshwell.arrays import BoolArray

UNKNOWN_AGE = 254
MAX_REACHABLE_AGE = 30
_NEXT_AGE_BY_AGE = bytes(min(age + 1, UNKNOWN_AGE) for age in range(256))
_IS_REACHABLE_BY_AGE = bytes(age <= MAX_REACHABLE_AGE for age in range(256))


class Reachability:
    """One age per roster slot: the rounds since that member released, by the fastest path."""

    def __init__(self, slot_count: int, own_slot: int) -> None:
        self._own_slot = own_slot
        self.ages = bytearray([UNKNOWN_AGE]) * slot_count

    def extend_slots(self, slot_count: int) -> None:
        self.ages = self.ages.ljust(slot_count, bytes([UNKNOWN_AGE]))

    def advance_round(self) -> None:
        """Call after each link's `select_release` has lowered `ages` to the neighbor's."""
        self.ages = self.ages.translate(_NEXT_AGE_BY_AGE)
        self.ages[self._own_slot] = 0

    def encode_mask(self) -> bytearray:
        return self.ages.translate(_IS_REACHABLE_BY_AGE)

    def compute_mask(self) -> BoolArray:
        return np.frombuffer(self.encode_mask(), np.bool_)
