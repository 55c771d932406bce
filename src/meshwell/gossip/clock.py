"""Schedule time: seconds since genesis, advanced by the monotonic clock, with two corrections.

The coarse correction replaces a wall clock that is wrong by more than the tolerance. The own wall
clock and each neighbor's are one vote each. A vote is a raw wall clock, never a corrected time, so
errors do not circulate and repairing the clocks repairs the network. A neighbor whose corrected
time agrees with the learner's wall clock votes for that clock, not for its own.

The phase correction aligns the rounds of clocks that differ by less. It is the smallest shift that
brings the schedule close to the median of the neighbors' schedules. Each learner's bias toward its
own clock is thereby bounded, so the network converges to the median of all clocks.
"""

import math
import statistics
from collections.abc import Sequence

import msgspec

# A neighbor's vote is late by the link's delay and by up to two rounds, so smaller differences are
# not evidence.
TOLERANCE_S, TOLERANCE_ROUNDS = 2.0, 3
# Frames read after a pause carry old times. A correction waits until fresh ones confirm it.
CONFIRMATION_ROUND_COUNT = 5
MAX_SCHEDULE_TIME_S = 1e11
# Deadlines are spread over this part of the round. The rest is for the frames' transit.
JITTER_WINDOW_ROUNDS = 0.7
# A sample of a neighbor's schedule is unbiased, and wrong by up to half a round.
SAMPLE_SMOOTHING = 0.15
PHASE_DEADBAND_ROUNDS = 0.15
MIN_PHASE_ROUNDS = 0.45  # Smaller corrections may be sampling error, and are not made.
MAX_PHASE_STEP_ROUNDS = 0.2  # With the send jitter, a larger step could skip a round.


class Instant(msgspec.Struct, frozen=True, gc=False):
    monotonic_s: float
    wall_s: float


class PeerClock(msgspec.Struct, gc=False):
    """What the frames of one link show of the peer's clocks."""

    wall_offset_s: float = 0.0  # its wall clock minus our monotonic clock
    schedule_round: int = 0  # of its newest frame
    # Per frame since our last round: an estimate of its schedule round during our next round.
    round_samples: list[float] = []
    # Their moving average, minus our monotonic clock in rounds.
    schedule_offset_rounds: float = math.inf


class RoundClock:
    def __init__(self, genesis_time_s: float, round_interval_s: float, now: Instant) -> None:
        self._genesis_time_s = genesis_time_s
        self._round_interval_s = round_interval_s
        self._tolerance_s = max(TOLERANCE_S, TOLERANCE_ROUNDS * round_interval_s)
        self._wall_offset_s = now.wall_s - now.monotonic_s  # after the coarse correction
        self._phase_rounds = 0.0
        self._disagreement_count = 0
        # The neighbors' median wall clock minus our monotonic clock. None without a neighbor.
        self.neighbor_offset_s: float | None = None
        self._neighbor_offsets_s: list[float] = []  # the values of that median
        self.jump_count = 0  # of the monotonic clock, against the own or the neighbors' wall clock
        self._previous_offsets_s = {"own": self._wall_offset_s}
        self._locate_round(now)

    def advance_round(self, now: Instant, neighbors: Sequence[PeerClock], is_joining: bool) -> None:
        """Set `schedule_round`, `vote_s` and `next_start_s`.

        The round is negative before genesis. Only a coarse correction moves it backward.
        """
        self._compare_wall_clocks(now, neighbors)
        self._correct_wall_clock(now, neighbors, is_joining)
        self._locate_round(now)
        self._correct_phase(neighbors)

    def compute_deadline_s(self, jitter_fraction: float) -> float:
        """Return when to run the next round. No neighbor may predict `jitter_fraction`."""
        return self.next_start_s + jitter_fraction * JITTER_WINDOW_ROUNDS * self._round_interval_s

    def get_wall_error_s(self, now: Instant) -> float:
        """Return how far the wall clock is ahead of the coarsely corrected time."""
        return now.wall_s - now.monotonic_s - self._wall_offset_s

    def get_agreed_wall_s(self, now: Instant) -> float | None:
        """Return the earlier of the own and the neighbors' wall clock, or None if they disagree."""
        if self.neighbor_offset_s is None:
            return None
        neighbor_wall_s = now.monotonic_s + self.neighbor_offset_s
        if abs(neighbor_wall_s - now.wall_s) > self._tolerance_s:
            return None
        # The median of an even count can equal the own clock, however far the middle two are.
        own_offset_s = now.wall_s - now.monotonic_s
        if all(abs(item - own_offset_s) > self._tolerance_s for item in self._neighbor_offsets_s):
            return None
        return min(now.wall_s, neighbor_wall_s)

    def _locate_round(self, now: Instant) -> None:
        interval_s = self._round_interval_s
        offset_s = _limit_magnitude(self._wall_offset_s - self._genesis_time_s, MAX_SCHEDULE_TIME_S)
        time_s = now.monotonic_s + offset_s + self._phase_rounds * interval_s
        self.schedule_round = math.floor(time_s / interval_s + 1e-3)
        elapsed_s = time_s - self.schedule_round * interval_s
        # The wall clock at the round's start. `now.wall_s` itself would let a neighbor subtract the
        # jitter from a frame's arrival time, which leaves the round's CPU time.
        self.vote_s = round(now.wall_s - elapsed_s, 3)
        self.next_start_s = now.monotonic_s - elapsed_s + interval_s

    def _compare_wall_clocks(self, now: Instant, neighbors: Sequence[PeerClock]) -> None:
        own_offset_s = now.wall_s - now.monotonic_s
        self._detect_jump("own", own_offset_s)
        self.neighbor_offset_s = None
        if neighbors:
            self._neighbor_offsets_s = [neighbor.wall_offset_s for neighbor in neighbors]
            self.neighbor_offset_s = _find_nearest_median(self._neighbor_offsets_s, own_offset_s)
            self._detect_jump("neighbors", self.neighbor_offset_s)

    def _detect_jump(self, source: str, offset_s: float) -> None:
        previous_offset_s = self._previous_offsets_s.get(source, offset_s)
        self.jump_count += abs(offset_s - previous_offset_s) > self._tolerance_s
        self._previous_offsets_s[source] = offset_s

    def _correct_wall_clock(
        self, now: Instant, neighbors: Sequence[PeerClock], is_joining: bool
    ) -> None:
        own_offset_s, own_time_s = now.wall_s - now.monotonic_s, now.wall_s - self._genesis_time_s
        votes = [own_offset_s]
        for neighbor in neighbors:
            difference_s = abs(neighbor.schedule_round * self._round_interval_s - own_time_s)
            is_confirming = difference_s <= self._tolerance_s
            votes.append(own_offset_s if is_confirming else neighbor.wall_offset_s)
        median_s = _find_nearest_median(votes, self._wall_offset_s)
        if abs(own_offset_s - median_s) <= self._tolerance_s:
            median_s = own_offset_s
        if abs(median_s - self._wall_offset_s) <= self._tolerance_s:
            self._disagreement_count = 0
            if median_s == own_offset_s:
                # The schedule stays continuous, and the phase correction absorbs the step.
                self._phase_rounds -= (own_offset_s - self._wall_offset_s) / self._round_interval_s
                self._wall_offset_s = own_offset_s
        elif neighbors:
            self._disagreement_count += 1
            if is_joining or self._disagreement_count >= CONFIRMATION_ROUND_COUNT:
                self._wall_offset_s, self._phase_rounds = median_s, 0.0
                self._disagreement_count = 0

    def _correct_phase(self, neighbors: Sequence[PeerClock]) -> None:
        """Shift the start of the next round."""
        interval_s, offsets = self._round_interval_s, []
        start_rounds = self.next_start_s / interval_s - 1
        tolerance_rounds = self._tolerance_s / interval_s
        for neighbor in neighbors:
            offset = neighbor.schedule_offset_rounds
            for round_sample in neighbor.round_samples:
                sample = round_sample - start_rounds
                is_step = abs(sample - offset) > tolerance_rounds
                offset = sample if is_step else offset + SAMPLE_SMOOTHING * (sample - offset)
            neighbor.round_samples.clear()
            neighbor.schedule_offset_rounds = offset
            if offset != math.inf:
                offsets.append(offset)
        if not offsets:
            return
        lead_rounds = statistics.median(offsets) + start_rounds - self.schedule_round
        target = self._phase_rounds + lead_rounds
        target -= _limit_magnitude(target, PHASE_DEADBAND_ROUNDS)
        # Beyond the upper limit, half of the neighbors have a wrong clock.
        if not MIN_PHASE_ROUNDS < abs(target) < 2 * tolerance_rounds:
            target = 0.0
        step_rounds = _limit_magnitude(target - self._phase_rounds, MAX_PHASE_STEP_ROUNDS)
        self._phase_rounds += step_rounds
        self.next_start_s -= step_rounds * interval_s


def _limit_magnitude(value: float, limit: float) -> float:
    return min(limit, max(-limit, value))


def _find_nearest_median(values: list[float], reference: float) -> float:
    """With an even count, any value between the middle two is a median."""
    values = sorted(values)
    return min(values[len(values) // 2], max(values[(len(values) - 1) // 2], reference))
