"""Turns the clock votes into the time that the watermarks follow."""

import math

from meshwell.gossip import Instant, RoundClock
from meshwell.gossip.clock import TOLERANCE_ROUNDS, TOLERANCE_S
from meshwell.learning.schedule import CYCLE_ROUND_COUNT
from meshwell.privacy import RoundTime


class AgreedClock:
    def __init__(
        self, genesis_time_s: float, round_interval_s: float, last_agreed_s: float, now: Instant
    ) -> None:
        """`last_agreed_s` is from the ledger, or 0 if it has none."""
        self._genesis_time_s, self.round_interval_s = genesis_time_s, round_interval_s
        self.tolerance_s = max(TOLERANCE_S, TOLERANCE_ROUNDS * round_interval_s)
        self._offset_s = (last_agreed_s or now.wall_s) - now.monotonic_s
        self._start_s, self._jump_count = now.monotonic_s, 0
        self._max_gap_s = CYCLE_ROUND_COUNT * round_interval_s + self.tolerance_s
        self._last_time_s = math.inf  # the last agreed time of this process

    def detect_jump(self, clock: RoundClock, now: Instant) -> bool:
        """A jump may be a resumed memory image, so it counts as a new start."""
        if has_jumped := clock.jump_count != self._jump_count:
            self._start_s, self._jump_count = now.monotonic_s, clock.jump_count
        return has_jumped

    def read_time(self, clock: RoundClock, now: Instant) -> RoundTime:
        uptime_s = now.monotonic_s - self._start_s
        if (agreed_s := clock.get_agreed_wall_s(now)) is None:
            # This time only skips rows. A wall clock that is ahead must not empty the buffer.
            return RoundTime(min(now.wall_s, now.monotonic_s + self._offset_s), False, uptime_s)
        self._offset_s = agreed_s - now.monotonic_s
        # Rounded down to the start of a round, because how late a round runs depends on the load.
        # Votes are in whole milliseconds.
        round_count = math.floor((agreed_s + 1e-3 - self._genesis_time_s) / self.round_interval_s)
        time_s = self._genesis_time_s + round_count * self.round_interval_s
        if time_s - self._last_time_s > self._max_gap_s:
            # A standby may have run during the pause or isolation, so `time_s` is a new start.
            uptime_s = agreed_s - time_s
            self._start_s = now.monotonic_s - uptime_s
        self._last_time_s = time_s
        return RoundTime(time_s, True, uptime_s - (agreed_s - time_s))
