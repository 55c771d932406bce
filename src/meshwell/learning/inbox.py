"""Decodes the neighbors' payloads, and keeps them until the step that needs them."""

from collections.abc import Sequence

import numpy as np

from meshwell.learning import payload
from meshwell.learning.averaging import FIXED_COLUMN_COUNT, Codes
from meshwell.learning.schedule import CYCLE_ROUND_COUNT
from meshwell.learning.state import SharedState
from meshwell.learning.state_exchange import Vote, decode_vote
from meshwell.native._indexes import decode_columns

COLUMN_BYTES = 8


class CycleInbox:
    """What the neighbors have sent for one cycle, by slot."""

    def __init__(self, state: SharedState) -> None:
        self._state = state
        self.columns: dict[int, bytes] = {}  # int64, as from `averaging.list_columns`
        self._appended_counts: dict[int, int] = {}  # of the columns that this learner lacks
        self.state_parts: dict[int, Vote] = {}
        self.proposals: dict[tuple[int, int], Sequence[int]] = {}  # by slot and step
        self.codes: list[dict[int, Codes]] = [{} for _ in range(CYCLE_ROUND_COUNT)]  # by step
        self.neighbor_slots: set[int] = set()  # at any time of the cycle; others are subscribers
        self.mixed_slots: set[int] = set()  # whose codes were on time in any step
        self.is_merged: bool | None = None  # None until the merge has been tried

    def has_most_votes(self) -> bool:
        """Return whether most of the neighbors that began the cycle have voted."""
        slots = self.neighbor_slots
        return 2 * len(self.state_parts.keys() & slots) > len(self.columns.keys() & slots)

    def add_payload(self, slot: int, data: bytes, step: int) -> None:
        """Raises ValueError if `data` is malformed."""
        message, count = payload.decode_payload(data), self._state.parameter_count
        if message.indexes is not None:
            indexes = self._state.remove_foreign_indexes(message.indexes, slot)
            self.columns[slot] = decode_columns(indexes, count, FIXED_COLUMN_COUNT, 1)
            self._appended_counts[slot] = (
                len(message.indexes) - len(indexes)
            ) // payload.INDEX_BYTES
        if message.state:
            self.state_parts[slot] = decode_vote(self._state, message.state, slot)
        if message.proposal:
            indexes = self._state.remove_foreign_indexes(message.proposal, slot)
            self.proposals[slot, step] = payload.decode_proposal(indexes, count)
        if (columns := self.columns.get(slot)) is not None:
            codes, appended_count = message.codes, self._appended_counts[slot]
            column_count = len(columns) // COLUMN_BYTES + appended_count
            if len(codes) != payload.CHANNEL_COUNT * column_count:
                raise ValueError(f"got {len(codes)} codes for {column_count} columns")
            if appended_count:  # They precede the last intercept.
                table = np.frombuffer(codes, np.uint8).reshape(payload.CHANNEL_COUNT, -1)
                codes = np.delete(table, np.s_[-1 - appended_count : -1], 1).tobytes()
            self.codes[step][slot] = columns, codes


class CycleInboxes(dict[int, CycleInbox]):
    """By cycle. Reading a missing one creates it."""

    def __init__(self, state: SharedState) -> None:
        self._state = state

    def __missing__(self, cycle: int) -> CycleInbox:
        return self.setdefault(cycle, CycleInbox(self._state))

    def retain_cycle(self, cycle: int) -> None:
        for other_cycle in self.keys() - {cycle}:
            del self[other_cycle]
