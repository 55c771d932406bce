"""Recognizes the catch-up after a long partition on every side, also on the one without a backlog.

Members must plan the same windows, so a learner's own backlog is not enough. journal/catch-up.md
has the measurements.
"""

from meshwell.learning.quorum import PAUSE_TIMEOUT_CYCLES

MAX_SPLIT_SHARE = 0.75  # of the members that the learner reached before
MIN_SPLIT_CYCLE_COUNT = 32  # A shorter partition leaves less backlog than a short window holds.
CATCH_UP_CYCLE_COUNT = 64  # within the 500 rounds of P5


class HealDetector:
    def __init__(self) -> None:
        self._cycle = self._peak_count = self._split_cycle_count = self._remaining_cycle_count = 0

    @property
    def is_heal_recent(self) -> bool:
        return self._remaining_cycle_count > 0

    def record_member_count(self, cycle: int, member_count: int) -> None:
        """`member_count` includes inactive members, which return without a backlog."""
        if cycle == self._cycle:
            return
        self._cycle, self._remaining_cycle_count = cycle, max(0, self._remaining_cycle_count - 1)
        if self._split_cycle_count >= PAUSE_TIMEOUT_CYCLES:  # Every side has shared its backlog.
            self._peak_count = self._split_cycle_count = 0
        self._peak_count = max(self._peak_count, member_count)
        if member_count <= MAX_SPLIT_SHARE * self._peak_count:
            self._split_cycle_count += 1
            return
        if self._split_cycle_count >= MIN_SPLIT_CYCLE_COUNT:
            self._remaining_cycle_count = CATCH_UP_CYCLE_COUNT
        self._split_cycle_count = 0
