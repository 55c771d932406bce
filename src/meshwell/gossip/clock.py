"""Schedule time: seconds since genesis, advanced by the monotonic clock.

The learner's wall clock and each neighbor's are one vote each. A vote is a raw wall clock, never a
corrected time, so errors do not circulate and repairing the clocks repairs the network. A neighbor
whose corrected time agrees with the learner's wall clock votes for that clock, not for its own.
"""

import math
from collections.abc import Sequence

import msgspec

# A neighbor's vote is late by the link's delay and by up to two rounds, so smaller differences are
# not evidence.
TOLERANCE_S, TOLERANCE_ROUNDS = 2.0, 3
# Frames read after a pause carry old times. A correction waits until fresh ones confirm it.
CONFIRMATION_ROUND_COUNT = 5
MAX_SCHEDULE_TIME_S = 1e11


class Instant(msgspec.Struct, frozen=True, gc=False):
    monotonic_s: float
    wall_s: float


class RoundClock:
    def __init__(self, genesis_time_s: float, round_interval_s: float, now: Instant) -> None:
        self._genesis_time_s = genesis_time_s
        self._round_interval_s = round_interval_s
        self._tolerance_s = max(TOLERANCE_S, TOLERANCE_ROUNDS * round_interval_s)
        self._set_wall_offset(now.wall_s - now.monotonic_s)
        self._disagreement_count = 0
        # The neighbors' median wall clock minus our monotonic clock. None without a neighbor.
        self.neighbor_offset_s: float | None = None
        self.jump_count = 0  # of the monotonic clock, against the own or the neighbors' wall clock
        self._previous_offsets_s = {"own": self._wall_offset_s}
        self.rounds_until_vote = 0  # At 0 or below, `apply_votes` is due.

    def locate_round(self, now: Instant) -> tuple[int, float, float]:
        """Return the schedule's round, this learner's vote, and the next round's monotonic start.

        The round is negative before genesis, and can move either way. The vote is what the wall
        clock read at its start, in whole milliseconds. A frame with `now.wall_s` itself would let a
        neighbor subtract the jitter from the arrival time. That leaves the round's CPU time, which
        depends on the load.
        """
        interval_s, time_s = self._round_interval_s, now.monotonic_s + self._schedule_offset_s
        schedule_round = math.floor(time_s / interval_s + 1e-3)
        elapsed_s = time_s - schedule_round * interval_s
        vote_s = round(1e3 * (now.wall_s - elapsed_s)) / 1e3
        return schedule_round, vote_s, now.monotonic_s - elapsed_s + interval_s

    def get_wall_error_s(self, now: Instant) -> float:
        """Return how far the wall clock is ahead of the corrected time."""
        return now.wall_s - now.monotonic_s - self._wall_offset_s

    def get_agreed_wall_s(self, now: Instant) -> float | None:
        """Return the earlier of the own and the neighbors' wall clock, or None if they disagree."""
        if self.neighbor_offset_s is None:
            return None
        neighbor_wall_s = now.monotonic_s + self.neighbor_offset_s
        if abs(neighbor_wall_s - now.wall_s) > self._tolerance_s:
            return None
        return min(now.wall_s, neighbor_wall_s)

    def apply_votes(
        self, now: Instant, neighbor_times: Sequence[tuple[float, int | None]], is_joining: bool
    ) -> None:
        """Correct the clock by the median vote.

        `neighbor_times` has each neighbor's wall clock minus our monotonic clock, and the schedule
        round of its newest release.
        """
        own_offset_s, own_time_s = now.wall_s - now.monotonic_s, now.wall_s - self._genesis_time_s
        self._detect_jump("own", own_offset_s)
        self.neighbor_offset_s = None
        if neighbor_times:
            offsets_s = [wall_offset_s for wall_offset_s, _ in neighbor_times]
            self.neighbor_offset_s = _find_nearest_median(offsets_s, own_offset_s)
            self._detect_jump("neighbors", self.neighbor_offset_s)
        votes = [own_offset_s]
        for wall_offset_s, schedule_round in neighbor_times:
            is_confirming = (
                schedule_round is not None
                and abs(schedule_round * self._round_interval_s - own_time_s) <= self._tolerance_s
            )
            votes.append(own_offset_s if is_confirming else wall_offset_s)
        median_s = _find_nearest_median(votes, self._wall_offset_s)
        if abs(own_offset_s - median_s) <= self._tolerance_s:
            median_s = own_offset_s
        if abs(median_s - self._wall_offset_s) <= self._tolerance_s:
            self._disagreement_count = 0
            if median_s == own_offset_s:
                self._set_wall_offset(own_offset_s)
        elif len(votes) > 1:
            self._disagreement_count += 1
            if is_joining or self._disagreement_count >= CONFIRMATION_ROUND_COUNT:
                self._set_wall_offset(median_s)
                self._disagreement_count = 0

    def _detect_jump(self, source: str, offset_s: float) -> None:
        previous_offset_s = self._previous_offsets_s.get(source, offset_s)
        self.jump_count += abs(offset_s - previous_offset_s) > self._tolerance_s
        self._previous_offsets_s[source] = offset_s

    def _set_wall_offset(self, wall_offset_s: float) -> None:
        self._wall_offset_s = wall_offset_s
        offset_s = wall_offset_s - self._genesis_time_s
        self._schedule_offset_s = min(MAX_SCHEDULE_TIME_S, max(-MAX_SCHEDULE_TIME_S, offset_s))


def _find_nearest_median(values: list[float], reference: float) -> float:
    """With an even count, any value between the middle two is a median."""
    values = sorted(values)
    return min(values[len(values) // 2], max(values[(len(values) - 1) // 2], reference))
