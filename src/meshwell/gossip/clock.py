"""Schedule time: seconds since genesis, advanced by the monotonic clock.

The schedule is the time that most clocks of the alliance show. A learner votes for its raw wall
clock, never for a corrected time, so repairing the clocks repairs the network. The exception is a
forward step that has not yet lasted, during which it votes for the schedule. Where the votes or
schedules of a neighborhood differ, `ballot.py` counts the votes of all members, and
`signed_votes.py` checks that count.

The phase correction aligns the rounds of clocks that differ by less than the tolerance. It is the
smallest shift that brings the schedule close to the median of the neighbors' schedules. Each
learner's bias toward its own clock is thereby bounded, so the network converges to the median.
"""

import math
import statistics
from collections import deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

import msgspec

from meshwell.gossip.ballot import BALLOT_HOP_COUNT, TallySet
from meshwell.gossip.signed_votes import SignedVotes
from meshwell.gossip.wire import MAX_WALL_S, NO_BALLOT, Ballot

# A neighbor's vote is late by the link's delay and by up to two rounds, so smaller differences are
# not evidence.
TOLERANCE_S, TOLERANCE_ROUNDS = 2.0, 3
# Frames read after a pause carry old times. A correction waits until fresh ones confirm it.
CONFIRMATION_ROUND_COUNT = 5
VOTE_INTERVAL_ROUNDS = 7  # while no learner disputes the schedule
MAX_DISPUTE_EPOCHS = 8  # Most members may be absent, so no time need get a majority.
# Following a false forward step stops sharing for the step's length, and holding a true one delays
# rows for as long as it is held. So a step is held for its own length, up to this limit.
MAX_HOLD_S = 3_600.0
# A start has no earlier reading to hold. A schedule this far beyond the ledger's time may be a long
# outage or a wrong date on most machines, so it is followed at once, but confirmed only later.
# Stored rows expire by it, so without most of the roster it must last for its own length.
MAX_UNCONFIRMED_STEP_S, STEP_CONFIRMATION_S = 600.0, 15.0
# No clock or neighbor sets the schedule further from genesis. At the shortest round interval, it
# then runs for 2,000 years before it reaches `wire.MAX_SCHEDULE_ROUND`.
MAX_SCHEDULE_TIME_S = 1e11
ROUND_START_MARGIN = 1e-3  # in rounds, against rounding at a deadline without jitter
# Deadlines are spread over this part of the round. The rest is for the frames' transit.
JITTER_WINDOW_ROUNDS = 0.7
# A sample of a neighbor's schedule is unbiased, and wrong by up to half a round.
SAMPLE_SMOOTHING = 0.15
MAX_SAMPLE_COUNT = 64  # per link, because no vote consumes those of a subscriber
PHASE_DEADBAND_ROUNDS = 0.15
MIN_PHASE_ROUNDS = 0.45  # Smaller corrections may be sampling error, and are not made.
MAX_PHASE_STEP_ROUNDS = 0.2  # With the send jitter, a larger step could skip a round.
SKIP_MEMORY_TICKS = 50  # A host that lacks a tenth of the CPU time skips rounds this often.


class Instant(msgspec.Struct, frozen=True, gc=False):
    monotonic_s: float
    wall_s: float


@dataclass(slots=True)  # The interpreter does not specialize stores to a `Struct`.
class PeerClock:
    """What the frames of one link show of the peer's clocks."""

    wall_offset_s: float = 0.0  # its wall clock minus our monotonic clock
    schedule_round: int = 0  # of its newest frame
    # Per frame since our last vote: our monotonic clock in the round that read it, an estimate of
    # its schedule round during that round, and that estimate's largest error if it was queued.
    round_samples: deque[tuple[float, float, float]] = field(
        default_factory=partial(deque, maxlen=MAX_SAMPLE_COUNT)
    )
    # Their moving average, minus our monotonic clock in rounds.
    schedule_offset_rounds: float = math.inf
    ballot: Ballot = NO_BALLOT
    # `wall_offset_s` just after the last forward step of its wall clock against its schedule.
    stepped_offset_s: float = -math.inf


class RoundClock:
    """An offset is a round number minus the monotonic clock in rounds, unless it ends in `_s`."""

    def __init__(
        self,
        genesis_time_s: float,
        round_interval_s: float,
        now: Instant,
        own_slot: int = 0,
        last_agreed_s: float = 0.0,
    ) -> None:
        """`last_agreed_s` is from the ledger, or 0 if it has none."""
        self._genesis_time_s = genesis_time_s
        self._round_interval_s = round_interval_s
        self._tolerance_rounds = max(TOLERANCE_S / round_interval_s, TOLERANCE_ROUNDS)
        self._offset = self._convert_offset(now.wall_s - now.monotonic_s)  # of the schedule
        self._phase_rounds = 0.0  # the part of `_offset` that the phase correction has added
        self._is_shifting = False  # Otherwise the phase is checked only with each vote.
        # The wall clock before a held forward step, and before the last backward step.
        self._trusted_offset = self._previous_trusted_offset = self._offset
        self._last_own_offset = self._offset  # at the last vote
        self._trusted_time_s, self._is_holding = now.monotonic_s, False
        # If so, forward steps are repairs, until the clock has reached the confirmed time.
        self._is_wall_behind = (
            last_agreed_s - now.wall_s > self._tolerance_rounds * round_interval_s
        )
        self._has_stored_time, last_agreed_s = last_agreed_s > 0, last_agreed_s or genesis_time_s
        self._confirmed_offset = self._convert_offset(last_agreed_s - now.monotonic_s)
        self._step_monotonic_s = math.inf  # at which an unconfirmed step was first read
        self._minority_monotonic_s, self.reachable_bitmap = -math.inf, 0
        self._neighbors: Sequence[PeerClock] = ()
        self.unreachable_slots: Iterable[int] = ()  # A tally that has them may be false.
        self._tallies = TallySet(own_slot, self._tolerance_rounds)
        self.votes = SignedVotes(own_slot, self._tolerance_rounds, self._tallies.epoch_round_count)
        self._tick = self._dissent_round_count = self._ballot_round_count = 0
        self.is_overloaded, self._skip_expiry_tick = False, 0  # The driver sets the first.
        self._phase_hold_tick, self.ballot = 0, NO_BALLOT
        self._locate_round(now)

    @property
    def has_ballot_timed_out(self) -> bool:
        return self._tick > MAX_DISPUTE_EPOCHS * self._tallies.epoch_round_count

    @property
    def is_skipping_rounds(self) -> bool:
        """Whether the host lacks the CPU time even for the rounds."""
        return self.is_overloaded and self._tick < self._skip_expiry_tick

    @property
    def is_disputed(self) -> bool:
        """Whether a new process should await a ballot, in which its schedule has no majority."""
        tallies = self._tallies
        if not self.ballot.tallies or self.has_ballot_timed_out:
            return False
        return (
            2 * tallies.get_members(self._offset).bit_count() <= tallies.roster_bitmap.bit_count()
        )

    @property
    def _start_rounds(self) -> float:
        """The monotonic clock at the start of the round."""
        return self.next_start_s / self._round_interval_s - 1

    def receive_votes(self, sender_slot: int, ballot: Ballot) -> None:
        self.votes.add_votes(sender_slot, ballot.votes, self._start_rounds, self._offset)

    def set_roster(self, slots: Iterable[int]) -> None:
        self._tallies.roster_bitmap = sum(1 << slot for slot in slots)

    def advance_round(self, now: Instant, neighbors: Sequence[PeerClock], is_joining: bool) -> None:
        """Set `schedule_round`, `vote_s`, `ballot` and `next_start_s`.

        The round is negative before genesis. Only a vote moves it backward.
        """
        self._neighbors = neighbors
        self._tick += 1
        next_round = self.schedule_round + 1
        self._locate_round(now)
        if self.schedule_round > next_round and self._tick > 1:
            self._skip_expiry_tick = self._tick + SKIP_MEMORY_TICKS
        if self.is_skipping_rounds:  # `is_overloaded` lapses between rounds that are far apart.
            self._phase_hold_tick = self._skip_expiry_tick
        is_voting = is_joining or self._tick % VOTE_INTERVAL_ROUNDS == 0
        is_voting |= self.ballot is not NO_BALLOT
        for neighbor in neighbors:
            is_voting |= neighbor.ballot is not NO_BALLOT
            is_voting |= abs(neighbor.schedule_round - self.schedule_round) > self._tolerance_rounds
        if is_voting or self._is_shifting:
            offsets = self._sample_schedules()
            if is_voting:
                self._run_vote(now, offsets, is_joining)
            # Learners that skip rounds all see each other as behind, so all phases would drift.
            if self._tick >= self._phase_hold_tick:
                self._correct_phase(offsets)

    def read_confirmed_round(self, now: Instant) -> int:
        """Return `schedule_round`, less any large forward step that has not yet lasted."""
        step_rounds = self._offset - self._confirmed_offset
        if (step_s := step_rounds * self._round_interval_s) > MAX_UNCONFIRMED_STEP_S:
            offsets_s = [now.wall_s - now.monotonic_s, *(n.wall_offset_s for n in self._neighbors)]
            lead_rounds = self._offset - self._convert_offset(max(offsets_s))
            # An isolated learner keeps its schedule, so a step lasts only while a clock shows it.
            if lead_rounds > self._tolerance_rounds or self._step_monotonic_s == math.inf:
                self._step_monotonic_s = now.monotonic_s
            has_majority = (
                2 * self.reachable_bitmap.bit_count() > self._tallies.roster_bitmap.bit_count()
            )
            if self._has_stored_time and (self.is_disputed or not has_majority):
                self._minority_monotonic_s = now.monotonic_s
            end_s = max(self._step_monotonic_s, self._minority_monotonic_s) + STEP_CONFIRMATION_S
            if now.monotonic_s < min(end_s, self._step_monotonic_s + step_s):
                return self.schedule_round - round(step_rounds)
        self._confirmed_offset = max(self._confirmed_offset, self._offset)
        self._step_monotonic_s = math.inf
        self._has_stored_time |= bool(self._neighbors)  # A first process can run for months.
        return self.schedule_round

    def compute_deadline_s(self, jitter_fraction: float) -> float:
        """Return when to run the next round. No neighbor may predict `jitter_fraction`."""
        return self.next_start_s + jitter_fraction * JITTER_WINDOW_ROUNDS * self._round_interval_s

    def get_wall_error_s(self, now: Instant) -> float:
        """Return how far the wall clock is ahead of the schedule, or 0 within the tolerance."""
        offset_s = self._genesis_time_s + self._offset * self._round_interval_s
        error_s = now.wall_s - now.monotonic_s - offset_s
        return error_s if abs(error_s) > self._tolerance_rounds * self._round_interval_s else 0.0

    def _convert_offset(self, wall_offset_s: float) -> float:
        time_s = _limit_magnitude(wall_offset_s - self._genesis_time_s, MAX_SCHEDULE_TIME_S)
        return time_s / self._round_interval_s

    def _is_near(self, offset: float, other_offset: float) -> bool:
        return abs(offset - other_offset) <= self._tolerance_rounds

    def _locate_round(self, now: Instant) -> None:
        interval_s = self._round_interval_s
        time_rounds = now.monotonic_s / interval_s + self._offset
        self.schedule_round = math.floor(time_rounds + ROUND_START_MARGIN)
        elapsed_s = (time_rounds - self.schedule_round) * interval_s
        # The wall clock at the round's start. `now.wall_s` itself would let a neighbor subtract the
        # jitter from a frame's arrival time, which leaves the round's CPU time. It is rounded to
        # milliseconds without `round`, whose decimal conversion is slow.
        self.vote_s = (_limit_magnitude(now.wall_s - elapsed_s, MAX_WALL_S) * 1e3 + 0.5) // 1 / 1e3
        self.next_start_s = now.monotonic_s - elapsed_s + interval_s

    def _sample_schedules(self) -> list[float]:
        """Return the offset of each neighbor's schedule. Call before any change of `_offset`."""
        offsets, own_offset, interval_s = [], self._offset, self._round_interval_s
        for neighbor in self._neighbors:
            offset = neighbor.schedule_offset_rounds
            for monotonic_s, round_sample, error_rounds in neighbor.round_samples:
                own_round = (monotonic_s / interval_s + own_offset + ROUND_START_MARGIN) // 1
                sample = round_sample - own_round + own_offset
                if abs(sample - offset) < error_rounds:
                    continue
                is_step = abs(sample - offset) > self._tolerance_rounds
                offset = sample if is_step else offset + SAMPLE_SMOOTHING * (sample - offset)
            neighbor.round_samples.clear()
            neighbor.schedule_offset_rounds = offset
            if offset == math.inf:  # There is no sample yet.
                offset = neighbor.schedule_round + 0.5 - self.schedule_round + own_offset
            offsets.append(offset)
        return offsets

    def _run_vote(self, now: Instant, schedules: list[float], is_joining: bool) -> None:
        own_offset = self._convert_offset(now.wall_s - now.monotonic_s)
        self._follow_own_clock(own_offset, now.monotonic_s, schedules, is_joining)
        votes = [self._offset if self._is_holding else own_offset]
        for neighbor, schedule in zip(self._neighbors, schedules, strict=True):
            is_holding = neighbor.ballot.is_holding
            votes.append(schedule if is_holding else self._convert_offset(neighbor.wall_offset_s))
        self._update_ballot(votes, schedules)
        rival = self._find_rival(votes, schedules) if self.ballot.tallies else None
        if rival is None:
            self._dissent_round_count = 0
            return
        target, is_local, is_proved = rival
        self._dissent_round_count += 1
        # Tallies take time to fill, and a forward move uses up round numbers.
        round_count, is_own = 2 * self._tallies.epoch_round_count, self._is_near(target, own_offset)
        is_complete = self._ballot_round_count >= round_count
        if (
            is_proved
            or (is_local and target < self._offset)
            or (is_own and (is_local or is_complete))
        ):
            round_count = CONFIRMATION_ROUND_COUNT
        if (is_local and is_joining) or self._dissent_round_count >= round_count:
            self._offset = own_offset if is_own else target
            self._phase_rounds, self._dissent_round_count = 0.0, 0
            self._locate_round(now)
            holding_count = sum(neighbor.ballot.is_holding for neighbor in self._neighbors)
            if is_joining and 2 * holding_count > len(schedules):  # It started during their step.
                self._trusted_offset = self._previous_trusted_offset = min(target, own_offset)
            self.ballot = self.ballot._replace(tallies=())  # They refer to the previous round.

    def _follow_own_clock(
        self, own_offset: float, monotonic_s: float, schedules: list[float], is_joining: bool
    ) -> None:
        """A forward step onto the time that all of `schedules` already had is not held."""
        is_new_step = not self._is_near(own_offset, self._last_own_offset)
        self._last_own_offset, schedules = own_offset, schedules * (is_new_step or is_joining)
        # The phase correction returns the schedule to a clock that is near it, and to no other.
        is_on_schedule = self._is_near(own_offset, self._offset)
        self._phase_rounds = self._offset - own_offset if is_on_schedule else 0.0
        step_rounds = own_offset - self._trusted_offset
        hold_s = min(step_rounds * self._round_interval_s, MAX_HOLD_S)
        self._is_holding = (
            step_rounds > self._tolerance_rounds
            and monotonic_s - self._trusted_time_s < hold_s
            and not self._is_wall_behind
            and not (is_on_schedule or self._is_near(own_offset, self._previous_trusted_offset))
            and self._count_near(own_offset, schedules) < max(1, len(schedules))
        )
        if not self._is_holding:
            self._is_wall_behind &= own_offset + self._tolerance_rounds < self._confirmed_offset
            if step_rounds < -self._tolerance_rounds:
                self._previous_trusted_offset = self._trusted_offset
            self._trusted_offset, self._trusted_time_s = own_offset, monotonic_s

    def _update_ballot(self, votes: list[float], schedules: list[float]) -> None:
        """Open, relay or close the ballot. A few wrong clocks on the right schedule open none."""
        hop_count = max((neighbor.ballot.hop_count for neighbor in self._neighbors), default=0)
        hop_count = min(hop_count, BALLOT_HOP_COUNT) - 1
        if schedules and (
            2 * self._count_near(self._offset, votes) <= len(votes)
            or self._count_near(self._offset, schedules) < len(schedules)
        ):
            hop_count = BALLOT_HOP_COUNT
        if hop_count <= 0:
            self._tallies.clear_tallies()
            self._ballot_round_count = 0
            self.ballot = Ballot(is_holding=True) if self._is_holding else NO_BALLOT
            return
        # Tallies' times derive from round numbers. Arrival times would reveal the send jitter.
        received = (
            (schedule + (tally.round - neighbor.schedule_round), tally)
            for neighbor, schedule in zip(self._neighbors, schedules, strict=True)
            for tally in neighbor.ballot.tallies
        )
        times = self._start_rounds, self._offset, votes[0]
        tallies = self._tallies.merge_tallies(*times, received)
        self.ballot = Ballot(self._is_holding, hop_count, tallies, self.votes.take_votes(*times))
        self._ballot_round_count += 1

    def _find_rival(
        self, votes: list[float], schedules: list[float]
    ) -> tuple[float, bool, bool] | None:
        """Return the offset that should replace the schedule, whether the neighborhood agrees, and
        whether all neighbors use it and most voters have signed it.

        A tally outvotes another only with the members that the other lacks, so no false tally
        outvotes one that has half of the roster. It also needs two neighbors, and signed votes.
        """
        own_members, rivals = self._tallies.get_members(self._offset), []
        max_offset = MAX_SCHEDULE_TIME_S / self._round_interval_s
        for offset in (candidates := [votes[0], *schedules]):
            if self._is_near(offset, self._offset) or abs(offset) > max_offset:
                continue
            members = self._tallies.get_members(offset)
            vote_count = self._count_near(offset, votes)
            if (own_members & ~members).bit_count() > max(vote_count, members.bit_count()):
                continue
            user_count = self._count_near(offset, candidates)
            is_unanimous = vote_count == len(votes) and offset < self._offset
            is_local = is_unanimous or 2 * user_count > len(votes)
            excluded_members = own_members | sum(1 << slot for slot in self.unreachable_slots)
            has_won = (members & ~excluded_members).bit_count() > own_members.bit_count()
            is_signed, is_proved = self.votes.weigh_rival(offset, self._offset, self._start_rounds)
            if is_local or (has_won and is_signed and max(vote_count, user_count) >= 2):
                # Votes can be replayed, so they only shorten the wait of a whole neighborhood.
                is_proved &= self._count_near(offset, schedules) == len(schedules)
                rivals.append((members.bit_count(), is_local, offset, is_proved))
        if not rivals:
            return None
        _, is_local, offset, is_proved = max(rivals)
        target = statistics.median(c for c in candidates if self._is_near(c, offset))
        return target, is_local, is_proved

    def _count_near(self, offset: float, offsets: list[float]) -> int:
        return sum(abs(item - offset) <= self._tolerance_rounds for item in offsets)

    def _correct_phase(self, schedules: list[float]) -> None:
        """Shift the start of the next round."""
        offset, tolerance = self._offset, self._tolerance_rounds
        if not (
            schedules := [item for item in schedules if -tolerance <= item - offset <= tolerance]
        ):
            return
        target = self._phase_rounds + statistics.median(schedules) - offset
        target -= _limit_magnitude(target, PHASE_DEADBAND_ROUNDS)
        if abs(target) <= MIN_PHASE_ROUNDS:
            target = 0.0
        step_rounds = _limit_magnitude(target - self._phase_rounds, MAX_PHASE_STEP_ROUNDS)
        self._is_shifting = target != 0 or step_rounds != 0
        self._phase_rounds += step_rounds
        self._offset += step_rounds
        self.next_start_s -= step_rounds * self._round_interval_s


def _limit_magnitude(value: float, limit: float) -> float:
    return value if -limit <= value <= limit else min(limit, max(-limit, value))
