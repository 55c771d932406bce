"""Counts the clocks of the whole alliance, while some learner's neighborhood is in dispute.

A tally is a time and the set of members whose clocks show it. Tallies flood the overlay and merge
by union, so a dishonest member can add members to a tally, but never remove one. A tally covers two
epochs of its own time, so a vote that is not renewed expires without a common schedule.
"""

import math
from collections.abc import Iterable

from meshwell.gossip.wire import MAX_SCHEDULE_ROUND, MAX_TALLY_COUNT, Tally

BALLOT_HOP_COUNT = 24  # about four times the overlay's diameter at 1,000 members
MIN_EPOCH_ROUND_COUNT = 20


class TallySet:
    """Times are offsets: a round number minus our monotonic clock in rounds."""

    def __init__(self, own_slot: int, tolerance_rounds: float) -> None:
        self._own_bit = self.roster_bitmap = 1 << own_slot
        self._tolerance_rounds = tolerance_rounds
        self.epoch_round_count = max(MIN_EPOCH_ROUND_COUNT, math.ceil(2 * tolerance_rounds))
        self._tallies: list[tuple[float, Tally]] = []

    def clear_tallies(self) -> None:
        self._tallies = []

    def merge_tallies(
        self,
        start_rounds: float,
        schedule_offset: float,
        vote_offset: float,
        received: Iterable[tuple[float, Tally]],
    ) -> tuple[Tally, ...]:
        """Return the tallies to send: the schedule's, the own vote's, then the largest others."""
        sources = [*self._tallies, *received]
        merged: list[tuple[float, Tally]] = []
        for offset in (schedule_offset, vote_offset, *(offset for offset, _ in sources)):
            if all(abs(offset - other) > self._tolerance_rounds for other, _ in merged):
                round_number = round(offset + start_rounds)
                round_number = min(MAX_SCHEDULE_ROUND, max(-MAX_SCHEDULE_ROUND, round_number))
                merged.append((offset, self._sum_tallies(offset, round_number, sources)))
        own_index = int(abs(vote_offset - schedule_offset) > self._tolerance_rounds)
        offset, own = merged[own_index]
        merged[own_index] = offset, own._replace(bitmap=own.bitmap | self._own_bit)
        others = [item for item in merged[own_index + 1 :] if item[1].members]
        others.sort(key=lambda item: -item[1].members.bit_count())
        self._tallies = (merged[: own_index + 1] + others)[:MAX_TALLY_COUNT]
        return tuple(tally for _, tally in self._tallies)

    def get_members(self, offset: float) -> int:
        """Return the bitmap of the members that vote for `offset`."""
        for other, tally in self._tallies:
            if abs(offset - other) <= self._tolerance_rounds:
                return tally.members
        return 0

    def _sum_tallies(
        self, offset: float, round_number: int, sources: list[tuple[float, Tally]]
    ) -> Tally:
        epoch, bitmap, previous_bitmap = round_number // self.epoch_round_count, 0, 0
        for other, tally in sources:
            if abs(offset - other) <= self._tolerance_rounds:
                age = epoch - tally.round // self.epoch_round_count
                if age == 0:
                    bitmap |= tally.bitmap
                    previous_bitmap |= tally.previous_bitmap
                elif age == 1:
                    previous_bitmap |= tally.bitmap
                elif age == -1:
                    bitmap |= tally.members
        mask = self.roster_bitmap
        return Tally(round_number, bitmap & mask, previous_bitmap & mask)
