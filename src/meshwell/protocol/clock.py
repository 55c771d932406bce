"""Schedule time: seconds since genesis, advanced by the monotonic clock.

The learner's wall clock and each neighbor's are one vote each. A vote is a raw wall clock, never a
corrected time, so errors do not circulate and repairing the clocks repairs the network.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

# A neighbor's vote is late by the link's delay and by up to two rounds, so smaller differences are
# not evidence.
TOLERANCE_S, TOLERANCE_ROUNDS = 2.0, 3
# Frames read after a pause carry old times. A correction waits until fresh ones confirm it.
CONFIRMATION_ROUND_COUNT = 5
MAX_SCHEDULE_TIME_S = 1e11


class Instant(NamedTuple):
    monotonic_s: float
    wall_s: float


class RoundClock:
    def __init__(self, genesis_time_s: float, round_interval_s: float, now: Instant) -> None:
        self._genesis_time_s = genesis_time_s
        self._round_interval_s = round_interval_s
        self._tolerance_s = max(TOLERANCE_S, TOLERANCE_ROUNDS * round_interval_s)
        self._wall_offset_s = now.wall_s - now.monotonic_s
        self._disagreement_count = 0

    def get_schedule_round(self, monotonic_s: float) -> int:
        """Return the schedule's round, which is negative before genesis and can move either way."""
        return math.floor(self._get_schedule_time(monotonic_s) / self._round_interval_s + 1e-3)

    def get_wall_error_s(self, now: Instant) -> float:
        """Return how far the wall clock is ahead of the corrected time."""
        return now.wall_s - now.monotonic_s - self._wall_offset_s

    def compute_vote_s(self, now: Instant) -> float:
        """Return what the wall clock read at the start of the current round, in whole milliseconds.

        A frame with `now.wall_s` itself would let a neighbor subtract the jitter from the arrival
        time. That leaves the round's CPU time, which depends on the load.
        """
        start_time_s = self.get_schedule_round(now.monotonic_s) * self._round_interval_s
        return round(now.wall_s - (self._get_schedule_time(now.monotonic_s) - start_time_s), 3)

    def compute_deadline(self, monotonic_s: float, offset_s: float) -> float:
        """Return the monotonic time that is `offset_s` after the start of the next round."""
        next_round = self.get_schedule_round(monotonic_s) + 1
        send_time_s = next_round * self._round_interval_s + offset_s
        return monotonic_s + send_time_s - self._get_schedule_time(monotonic_s)

    def apply_votes(self, now: Instant, wall_offsets_s: Iterable[float], is_joining: bool) -> None:
        """Correct the clock by the neighbors' wall clocks, each minus our monotonic clock."""
        own_offset_s = now.wall_s - now.monotonic_s
        votes = sorted([own_offset_s, *wall_offsets_s])
        # With an even count, any value between the two middle votes is a median.
        low_s, high_s = votes[(len(votes) - 1) // 2], votes[len(votes) // 2]
        median_s = min(high_s, max(low_s, self._wall_offset_s))
        if abs(own_offset_s - median_s) <= self._tolerance_s:
            median_s = own_offset_s
        if abs(median_s - self._wall_offset_s) <= self._tolerance_s:
            self._disagreement_count = 0
            if median_s == own_offset_s:
                self._wall_offset_s = own_offset_s
        elif len(votes) > 1:
            self._disagreement_count += 1
            if is_joining or self._disagreement_count >= CONFIRMATION_ROUND_COUNT:
                self._wall_offset_s, self._disagreement_count = median_s, 0

    def _get_schedule_time(self, monotonic_s: float) -> float:
        offset_s = self._wall_offset_s - self._genesis_time_s
        return monotonic_s + min(MAX_SCHEDULE_TIME_S, max(-MAX_SCHEDULE_TIME_S, offset_s))
