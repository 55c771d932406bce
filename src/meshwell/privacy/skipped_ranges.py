"""The instants at which no transaction entered, so that a report enters only after its transaction.

The ranges follow from the watermark alone. The checkpoint has all of them, and each ledger record
has the recent ones. So a crash makes no skipped instant look passed.
"""

from collections.abc import Sequence

import msgspec
import numpy as np

from meshwell.arrays import BoolArray, Float64Array
from meshwell.storage.records import UnixTime

MAX_RANGE_COUNT = 16_384  # Beyond it, the oldest two merge.
# In a ledger record. The period is several times that of the checkpoints.
MAX_RECENT_COUNT, RECENT_PERIOD_S = 4, 600.0


class SkippedRange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    after_s: UnixTime
    until_s: UnixTime
    # From here on, a transaction whose first instant is up to this one enters at no later instant.
    foreign_until_s: UnixTime


class SkippedRanges:
    def __init__(
        self,
        ranges: Sequence[SkippedRange],
        position_s: float | None,
        recent_times_s: Sequence[float],
        used_until_s: float,
    ) -> None:
        """The first two arguments are from the checkpoint, and the others from the ledger.

        An earlier release stored no position and no recent times. Nor does a ledger have any that
        replaces a lost one.
        """
        self.ranges = list(ranges) or [SkippedRange(0.0, 0.0, 0.0)]
        self._columns: Float64Array | None = None
        if position_s is None:
            position_s = 0.0 if recent_times_s else used_until_s
        times_s = 0.0, *(recent_times_s or [used_until_s * (position_s < used_until_s)])
        for after_s, until_s in zip(times_s[::2], times_s[1::2], strict=True):
            if until_s > self.ranges[-1].until_s:
                after_s = max(after_s, min(position_s, until_s))
                self._add_range(SkippedRange(after_s, until_s, until_s))
        self.position_s = max(position_s, used_until_s)  # Later instants are undecided.

    def list_recent_times_s(self) -> tuple[float, ...]:
        """Return the end of all earlier ranges, and then the start and end of each recent one."""
        times_s: tuple[float, ...] = ()
        for item in reversed(self.ranges[-1 - MAX_RECENT_COUNT :]):
            times_s = item.after_s, item.until_s, *times_s
            if item.until_s < self.position_s - RECENT_PERIOD_S:
                break
        return times_s[1:]

    def record_interval(self, after_s: float, until_s: float, foreign_until_s: float) -> None:
        """Skip the instants until `after_s`, and let the transactions until `until_s` enter."""
        if after_s > self.position_s or foreign_until_s > self.ranges[-1].foreign_until_s:
            end_s = max(self.position_s, after_s)
            self._add_range(SkippedRange(self.position_s, end_s, foreign_until_s))
        self.position_s = max(self.position_s, until_s)

    def find_skipped(self, first_instants_s: Float64Array, instants_s: Float64Array) -> BoolArray:
        """Return the transactions that are known not to enter. An instant of NaN is unknown."""
        if self._columns is None:
            self._columns = np.array(list(map(msgspec.structs.astuple, self.ranges))).T.copy()
        after_s, until_s, foreign_until_s = self._columns
        indexes = after_s[1:].searchsorted(instants_s)
        is_skipped = (instants_s <= until_s[indexes]) | (
            first_instants_s <= foreign_until_s[indexes]
        )
        return np.asarray(is_skipped & (instants_s > after_s[0]))

    def remove_expired(self, limit_s: float) -> None:
        """No transaction with an instant before `limit_s` is looked up from now on."""
        while len(self.ranges) > 1 and self.ranges[1].after_s < limit_s:
            self._columns = None
            del self.ranges[0]

    def _add_range(self, new: SkippedRange) -> None:
        self.ranges.append(new)
        if new.after_s <= self.ranges[-2].until_s:
            self._merge_ranges(len(self.ranges) - 2)
        elif len(self.ranges) > MAX_RANGE_COUNT:
            self._merge_ranges(0)
        self._columns = None

    def _merge_ranges(self, index: int) -> None:
        first, second = self.ranges[index : index + 2]
        foreign_until_s = max(first.foreign_until_s, second.foreign_until_s)
        self.ranges[index : index + 2] = [
            SkippedRange(first.after_s, second.until_s, foreign_until_s)
        ]
