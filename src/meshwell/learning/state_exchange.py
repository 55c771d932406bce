"""When a learner merges its neighbors' states, and when it asks for all of them."""

import math
from collections.abc import Mapping, Sequence

import numpy as np

from meshwell.arrays import IntArray
from meshwell.learning.state import SharedState, StatePart

ROTATION_CYCLE_COUNT = 64  # in which every parameter's state is sent at least once
ROTATED_COUNT = 320  # per cycle at most, unless that would take longer
ALWAYS_SENT_EXPOSURE = 0.1  # One with half as much is sent in every second cycle, and so on.
ADOPTION_QUORUM = 3
# Rounds with a neighbor but no quorum before a learner continues with what it has. One without a
# stored state waits longer, so that after a general restart it is not the one that others adopt.
ADOPTION_TIMEOUT_ROUNDS, STATELESS_ADOPTION_TIMEOUT_ROUNDS = 8, 14
# One that lost its disk continues without adopting only after this. Every member may have lost it.
LOST_STATE_TIMEOUT_ROUNDS = 40
MAX_ISOLATED_ROUNDS = 25  # after this the state counts as old
# A merge that moves this many weights this far shows that the other weights differ too.
DISAGREEMENT_COUNT, DISAGREEMENT_LOGITS = 24, 0.08
MIN_REQUEST_INTERVAL_CYCLES = 8


def list_sent_indexes(state: SharedState, updated_indexes: IntArray, cycle: int) -> IntArray:
    period_cycles = math.gcd(cycle, ROTATION_CYCLE_COUNT // 2)
    is_sent = state.log_exposures > math.log(ALWAYS_SENT_EXPOSURE / period_cycles)
    is_sent[0] = True
    is_sent[updated_indexes] = True
    # A window of `stride` cycles or more closes one cycle before its turn.
    stride = min(ROTATION_CYCLE_COUNT, 1 << (state.parameter_count // ROTATED_COUNT).bit_length())
    is_sent[-cycle % stride :: stride] = True
    return np.flatnonzero(is_sent[:-1])


class StateExchange:
    def __init__(self, state: SharedState, has_state: bool) -> None:
        self._state, self.has_state = state, has_state
        self.is_joining = self.needs_state = True
        self.is_state_lost = False
        self._full_states: dict[int, StatePart] = {}
        self._waiting_round_count = self._isolated_round_count = self._cycles_until_request = 0

    def receive_state(self, slot: int, data: bytes) -> None:
        if data:
            self._full_states[slot] = self._state.decode_part(data)

    def advance_rounds(self, round_count: int, neighbor_slots: Sequence[int]) -> bool:
        """Return whether the learner has just joined. Skipped rounds count as isolation."""
        self._isolated_round_count += round_count
        if self._isolated_round_count > MAX_ISOLATED_ROUNDS:
            self.is_joining = self.needs_state = True
            self._waiting_round_count, self._full_states = 0, {}
        if not neighbor_slots:
            return False
        self._isolated_round_count = 0
        was_joining = self.is_joining
        if self.needs_state:
            self._merge_full_states(neighbor_slots)
        return was_joining and not self.is_joining

    def merge_parts(
        self, parts: Mapping[int, StatePart], neighbor_slots: Sequence[int], has_vote: bool
    ) -> None:
        """Merge one cycle's parts, by slot. A minority of the neighbors changes nothing."""
        votes = [parts[slot] for slot in neighbor_slots if slot in parts]
        self._cycles_until_request -= 1
        if 2 * len(votes) <= len(neighbor_slots):
            return
        changes = self._state.merge_parts(votes, len(votes) // 2 + 1, has_vote or len(votes) < 3)
        moved_count = np.count_nonzero(np.abs(changes) > DISAGREEMENT_LOGITS)
        if moved_count >= DISAGREEMENT_COUNT and self._cycles_until_request <= 0:
            self.needs_state = True

    def _merge_full_states(self, neighbor_slots: Sequence[int]) -> None:
        self._waiting_round_count += 1
        votes = [self._full_states[slot] for slot in neighbor_slots if slot in self._full_states]
        has_majority = 2 * len(votes) > len(neighbor_slots)
        has_quorum = len(votes) == len(neighbor_slots) or (
            has_majority and len(votes) >= ADOPTION_QUORUM and self._waiting_round_count > 3
        )
        is_current = self.has_state and not self.is_state_lost
        timeout = ADOPTION_TIMEOUT_ROUNDS if is_current else STATELESS_ADOPTION_TIMEOUT_ROUNDS
        if (not has_quorum or len(votes) < ADOPTION_QUORUM) and self._waiting_round_count < timeout:
            return
        if has_majority:
            # Between two votes the learner's own decides, or either could choose the result.
            is_sole_source = len(votes) == 1 and not is_current
            is_replaced = self.is_joining and (len(votes) >= ADOPTION_QUORUM or is_sole_source)
            self._state.merge_parts(votes, len(votes) // 2 + 1, has_vote=not is_replaced)
        elif len(votes) >= 2 and not is_current:  # many new members join a few trained ones
            self._state.merge_parts(votes, 2, has_vote=True)
        elif self.is_state_lost and self._waiting_round_count < LOST_STATE_TIMEOUT_ROUNDS:
            return
        self.is_joining = self.needs_state = self.is_state_lost = False
        self.has_state, self._waiting_round_count, self._full_states = True, 0, {}
        self._cycles_until_request = MIN_REQUEST_INTERVAL_CYCLES
