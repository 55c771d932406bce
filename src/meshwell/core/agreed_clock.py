"""Turns the own clock and the neighbors' median into the times that the watermarks follow.

A process begins at the later of the two and advances to the earlier, so the clocks need not agree.
A neighbor that is absent votes for the last median, which continues on the monotonic clock. So the
few neighbors that a partition leaves cannot move the time, unless their clocks' change lasts.
"""

import math
from collections.abc import Sequence

from meshwell.gossip import Instant
from meshwell.gossip.clock import STEP_CONFIRMATION_S, TOLERANCE_ROUNDS, TOLERANCE_S
from meshwell.gossip.link import SILENCE_TIMEOUT_TICKS
from meshwell.learning.schedule import CYCLE_ROUND_COUNT
from meshwell.privacy import RoundTime
from meshwell.privacy.deferred_rows import MAX_DEFERRED_CYCLE_COUNT


def _compute_tolerance_s(round_interval_s: float) -> float:
    return max(TOLERANCE_S, TOLERANCE_ROUNDS * round_interval_s)


def compute_max_gap_s(round_interval_s: float) -> float:
    """Return the longest time without a round or a heartbeat that is no pause."""
    return CYCLE_ROUND_COUNT * round_interval_s + _compute_tolerance_s(round_interval_s)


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
        self.tolerance_s = _compute_tolerance_s(round_interval_s)
        self._max_gap_s = compute_max_gap_s(round_interval_s)
        # Each offset is a wall clock minus the monotonic clock.
        self._stored_offset_s = (last_agreed_s or now.wall_s) - now.monotonic_s
        self._neighbor_offsets_s: list[float] = []  # their last median, once there is one
        self._full_votes_s: Sequence[float] = ()  # of the last reading with no neighbor absent
        self._outvoted_duration_s = 0.0  # for which only absent neighbors have outvoted a change
        # Whether that change is a forward step. It may show that this is a resumed memory image,
        # so nothing may be released. It may be a wrong clock, so no row may be dropped.
        self.is_step_pending = False
        self.is_quorum_lost = False  # Rows wait anyway then, so a forward step stays pending.
        # Whether the only vote stepped on an open link, which shows that no time was missed.
        self.is_vote_stepped = False
        self._later_offset_s = -math.inf
        self.start_monotonic_s = self._last_monotonic_s = now.monotonic_s
        self._start_s, self._round_monotonic_s = math.inf, now.monotonic_s
        self._idle_offset_s = now.wall_s - now.monotonic_s  # the later one, until it is agreed
        self._is_paused = self.has_gap = False  # until the next `read_time`
        self._has_stalled, self._stall_round_count = False, 0
        self._round_count_since_gap, self._first_gap_start_s = math.inf, 0.0
        self._heartbeat_s, self._warm_up_s = (-math.inf, -math.inf), 0.0

    @property
    def is_after_stall(self) -> bool:
        """Whether some links may be left that the neighbors closed during a stall."""
        return self._stall_round_count > 0

    @property
    def is_agreed(self) -> bool:
        return bool(self._neighbor_offsets_s)

    def read_wall_round(self, now: Instant) -> int:
        return math.ceil((now.wall_s - self._genesis_time_s) / self.round_interval_s)

    def record_start_round(self, schedule_round: int, now: Instant) -> None:
        """The monotonic clock shows this round, so the downtime's rows are late at once."""
        time_s = self._genesis_time_s + (schedule_round - 1) * self.round_interval_s
        self._stored_offset_s = max(self._stored_offset_s, time_s - now.monotonic_s)

    def record_round(
        self, now: Instant, heartbeat_s: tuple[float, float], warm_up_s: float
    ) -> None:
        self._heartbeat_s, self._warm_up_s = heartbeat_s, warm_up_s
        self._stall_round_count -= self.is_after_stall
        self._round_count_since_gap += 1
        self._detect_gap(now.monotonic_s)

    def record_later_process(self) -> None:
        """A standby has run since the start. If it took over during a stall, that was a pause."""
        self._is_paused |= self._has_stalled

    def has_jumped(self, now: Instant, votes_s: Sequence[float]) -> bool:
        """Return whether the later clock has stepped forward since the last `read_time`."""
        return max(self._read_offsets_s(now, votes_s)) - self._later_offset_s > self.tolerance_s

    def read_time(self, now: Instant, confirmed_round: int, votes_s: Sequence[float]) -> RoundTime:
        """`votes_s` are the offsets of the neighbors' own wall clocks.

        The time does not pass `confirmed_round`, which follows a forward step once it has lasted.
        """
        monotonic_s = now.monotonic_s
        self._detect_gap(monotonic_s)
        is_paused, has_gap = self._is_paused, self.has_gap
        if not self.is_agreed:  # The repair of a slow clock looks like a resumed memory image.
            offset_s = max(self._read_offsets_s(now, votes_s))
            is_paused |= offset_s - self._idle_offset_s > self.tolerance_s
            self._idle_offset_s = offset_s
        self._has_stalled &= not is_paused
        self._is_paused = self.has_gap = False
        # Frames that waited during a gap carry old times.
        is_current = votes_s and not (is_paused or has_gap)
        votes_s = self._add_absent_votes(now, votes_s) if is_current else ()
        own_offset_s, *neighbor_offsets_s = self._read_offsets_s(now, votes_s)
        self._neighbor_offsets_s, self._last_monotonic_s = neighbor_offsets_s, monotonic_s
        if not neighbor_offsets_s:
            if is_paused:
                self.start_monotonic_s = monotonic_s
            # These times only skip rows, so both take the earlier clock.
            offset_s = min(own_offset_s, self._stored_offset_s)
            start_s = self.start_monotonic_s + offset_s + self.tolerance_s
            return RoundTime(monotonic_s + offset_s, start_s, False, tolerance_s=self.tolerance_s)
        earlier_offset_s, later_offset_s = sorted((own_offset_s, *neighbor_offsets_s))
        is_resumed = self.has_jumped(now, [own_offset_s] if self.is_vote_stepped else ())
        if is_paused or (is_resumed and self._start_s != math.inf):
            # A standby may have run meanwhile, or this is a memory image, so it is a new start.
            self.start_monotonic_s, self._start_s = monotonic_s, math.inf
        self._later_offset_s = later_offset_s
        # Every reading bounds the start, so a clock that was ahead stops counting once repaired.
        self._start_s = min(self._start_s, self.start_monotonic_s + later_offset_s)
        # Rounded down to the start of a round, because how late a round runs depends on the load.
        # Votes are in whole milliseconds.
        age_s = monotonic_s + earlier_offset_s + 1e-3 - self._genesis_time_s
        round_count = min(
            math.floor(age_s / self.round_interval_s),
            confirmed_round + round(self.tolerance_s / self.round_interval_s),
        )
        time_s = self._genesis_time_s + round_count * self.round_interval_s
        start_s = self._start_s + self.tolerance_s
        early_start_s = self.start_monotonic_s + earlier_offset_s
        return RoundTime(time_s, start_s, True, is_resumed, self.tolerance_s, early_start_s)

    def _detect_gap(self, monotonic_s: float) -> None:
        """A long gap between rounds is a stall if the heartbeat covers it, or else a pause.

        In a gap of over a warm-up, a standby may have taken over and shared rows, so it is a pause.
        Gaps count as one until the learner has run long enough between them to notice a standby.
        """
        round_s, self._round_monotonic_s = self._round_monotonic_s, monotonic_s
        if monotonic_s - round_s > self._max_gap_s:
            self.has_gap, (first_s, last_s) = True, self._heartbeat_s
            is_covered = max(first_s - round_s, monotonic_s - last_s) <= self._max_gap_s
            if self._round_count_since_gap > SILENCE_TIMEOUT_TICKS + 1:
                self._first_gap_start_s = round_s
            self._round_count_since_gap = 0
            if not is_covered or monotonic_s - self._first_gap_start_s > self._warm_up_s:
                self._is_paused = True
            else:
                self._has_stalled, self._stall_round_count = True, SILENCE_TIMEOUT_TICKS + 1

    def _add_absent_votes(self, now: Instant, votes_s: Sequence[float]) -> Sequence[float]:
        absent_count = len(self._full_votes_s) - len(votes_s)
        self.is_step_pending = False
        if absent_count > 0:
            own_offset_s, median_s = self._read_offsets_s(now, votes_s)
            # The last median may be that of wrong clocks that have left, unless the own one agrees.
            is_unconfirmed = abs(self._neighbor_offsets_s[0] - own_offset_s) > self.tolerance_s
            is_refuted = is_unconfirmed and abs(median_s - own_offset_s) <= self.tolerance_s
            known_votes_s = self._neighbor_offsets_s if is_unconfirmed else self._full_votes_s
            is_changed = all(abs(median_s - old) > self.tolerance_s for old in known_votes_s)
            self._outvoted_duration_s += now.monotonic_s - self._last_monotonic_s
            self._outvoted_duration_s *= is_changed
            # As in `RoundClock`, a step is held for its own length, here while rows can wait.
            max_hold_s = MAX_DEFERRED_CYCLE_COUNT * CYCLE_ROUND_COUNT * self.round_interval_s
            hold_s = min(abs(median_s - self._neighbor_offsets_s[0]), max_hold_s)
            if self.is_quorum_lost and self.has_jumped(now, votes_s):
                max_duration_s = max(0.0, hold_s - STEP_CONFIRMATION_S)
                self._outvoted_duration_s = min(self._outvoted_duration_s, max_duration_s)
            if not is_refuted and self._outvoted_duration_s <= max(hold_s, STEP_CONFIRMATION_S):
                self.is_step_pending = is_changed and self.has_jumped(now, votes_s)
                return [*votes_s, *self._neighbor_offsets_s * absent_count]
        self._full_votes_s, self._outvoted_duration_s = votes_s, 0.0
        return votes_s

    def _read_offsets_s(self, now: Instant, votes_s: Sequence[float]) -> list[float]:
        """Return the own clock's offset, and the neighbors' if any was ever heard."""
        own_offset_s = now.wall_s - now.monotonic_s
        if votes_s:
            return [own_offset_s, _select_median_s(votes_s, own_offset_s)]
        return [own_offset_s, *self._neighbor_offsets_s]
