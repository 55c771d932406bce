"""Turns the own clock and the neighbors' median into the times that the watermarks follow.

A process begins at the later of the two and advances to the earlier, so the clocks need not agree.
Without neighbors, their last median continues on the monotonic clock.
"""

import math
from collections.abc import Sequence

from meshwell.gossip import Instant
from meshwell.gossip.clock import TOLERANCE_ROUNDS, TOLERANCE_S
from meshwell.learning.schedule import CYCLE_ROUND_COUNT
from meshwell.privacy import RoundTime

# A reserved time is never used again, so a wrong one stops sharing until it has passed. A time that
# is this far beyond all earlier ones is therefore followed only once it has lasted. At a start, it
# may be a long outage or a wrong date on most machines, and nothing else tells them apart.
MAX_UNCONFIRMED_STEP_S, STEP_CONFIRMATION_S = 600.0, 15.0


def _select_median_s(votes_s: Sequence[float], own_offset_s: float) -> float:
    """Of the two middle votes, return the one that is nearer to `own_offset_s`."""
    votes_s = sorted(votes_s)
    low_s, high_s = votes_s[(len(votes_s) - 1) // 2], votes_s[len(votes_s) // 2]
    return low_s if abs(low_s - own_offset_s) <= abs(high_s - own_offset_s) else high_s


class AgreedClock:
    def __init__(
        self, genesis_time_s: float, round_interval_s: float, last_agreed_s: float, now: Instant
    ) -> None:
        """`last_agreed_s` is from the ledger, or 0 if it has none."""
        self._genesis_time_s, self.round_interval_s = genesis_time_s, round_interval_s
        self.tolerance_s = max(TOLERANCE_S, TOLERANCE_ROUNDS * round_interval_s)
        self._max_gap_s = CYCLE_ROUND_COUNT * round_interval_s + self.tolerance_s
        # Each offset is a wall clock minus the monotonic clock.
        self._stored_offset_s = (last_agreed_s or now.wall_s) - now.monotonic_s
        self._confirmed_offset_s = (last_agreed_s or genesis_time_s) - now.monotonic_s
        self._step_monotonic_s = math.inf  # at which an unconfirmed step was first read
        self._neighbor_offset_s: float | None = None
        self._later_offset_s = -math.inf
        self.start_monotonic_s = self._last_monotonic_s = now.monotonic_s
        self._start_s = math.inf

    @property
    def is_agreed(self) -> bool:
        return self._neighbor_offset_s is not None

    def has_jumped(self, now: Instant, votes_s: Sequence[float]) -> bool:
        """Return whether `read_time` would report `is_resumed`. `votes_s` must not be empty."""
        own_offset_s = now.wall_s - now.monotonic_s
        later_offset_s = max(own_offset_s, _select_median_s(votes_s, own_offset_s))
        return later_offset_s - self._later_offset_s > self.tolerance_s

    def read_time(self, now: Instant, schedule_round: int, votes_s: Sequence[float]) -> RoundTime:
        """`votes_s` are the offsets of the neighbors' own wall clocks."""
        own_offset_s, monotonic_s = now.wall_s - now.monotonic_s, now.monotonic_s
        if votes_s:
            self._neighbor_offset_s = _select_median_s(votes_s, own_offset_s)
        is_paused = monotonic_s - self._last_monotonic_s > self._max_gap_s
        self._last_monotonic_s = monotonic_s
        if self._neighbor_offset_s is None:
            if is_paused:
                self.start_monotonic_s = monotonic_s
            # These times only skip rows, so both take the earlier clock.
            offset_s = min(own_offset_s, self._stored_offset_s)
            start_s = self.start_monotonic_s + offset_s + self.tolerance_s
            return RoundTime(monotonic_s + offset_s, start_s, is_agreed=False)
        earlier_offset_s, later_offset_s = sorted((own_offset_s, self._neighbor_offset_s))
        is_resumed = later_offset_s - self._later_offset_s > self.tolerance_s
        if is_paused or (is_resumed and self._start_s != math.inf):
            # A standby may have run meanwhile, or this is a memory image, so it is a new start.
            self.start_monotonic_s, self._start_s = monotonic_s, math.inf
        self._later_offset_s = later_offset_s
        # Every reading bounds the start, so a clock that was ahead stops counting once repaired.
        self._start_s = min(self._start_s, self.start_monotonic_s + later_offset_s)
        earlier_offset_s = self._limit_forward_step(earlier_offset_s, monotonic_s)
        # Rounded down to the start of a round, because how late a round runs depends on the load.
        # Votes are in whole milliseconds.
        age_s = monotonic_s + earlier_offset_s + 1e-3 - self._genesis_time_s
        round_count = min(  # The schedule follows a forward step only once it has lasted.
            math.floor(age_s / self.round_interval_s),
            schedule_round + round(self.tolerance_s / self.round_interval_s),
        )
        time_s = self._genesis_time_s + round_count * self.round_interval_s
        start_s = self._start_s + self.tolerance_s
        return RoundTime(time_s, start_s, True, is_resumed, self.tolerance_s)

    def _limit_forward_step(self, offset_s: float, monotonic_s: float) -> float:
        """Return `offset_s`, or the highest confirmed offset during an unconfirmed step."""
        if offset_s > self._confirmed_offset_s + MAX_UNCONFIRMED_STEP_S:
            self._step_monotonic_s = min(self._step_monotonic_s, monotonic_s)
            if monotonic_s < self._step_monotonic_s + STEP_CONFIRMATION_S:
                return self._confirmed_offset_s
        self._confirmed_offset_s = max(self._confirmed_offset_s, offset_s)
        self._step_monotonic_s = math.inf
        return offset_s
