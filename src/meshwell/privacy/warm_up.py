"""Lets a quick restart continue exactly where the earlier process ended.

A start cannot see what a process with another disk did during the downtime, so it normally gives up
the rows and the windows of that time. But no process uses a row or a stored window during its
warm-up. If a start follows a clean stop, or another start, by less than a warm-up, nothing can have
happened since. Time in which a process ran without using any row does not count, and of the
downtimes around such processes, only the longest does. A process whose rows have waited long logs
what a clean stop would in each record, and takes no row for a warm-up after the last of them.
"""

import math
from typing import NamedTuple

from meshwell.privacy import deferred_rows
from meshwell.privacy.ledger_record import StopClocks
from meshwell.privacy.watermark import RoundTime

MAX_WARM_UP_S = 15.0
MAX_UNDEFERRED_LAG_S = 3 * MAX_WARM_UP_S  # Older rows enter as slowly as those of an isolation.
RESERVED_STEP_COUNT = 30  # of lagging watermarks. A crash skips the rows that are reserved.


class WindowTime(NamedTuple):
    time_s: float  # Holds up to this time have passed.
    start_s: float  # Another process may have closed the windows with a hold up to this time.


class WarmUp:
    def __init__(
        self,
        stop_times_s: tuple[float, float] | None,
        earlier_end_s: float,
        first_stop_s: float,
        idle_start_s: float | None = None,
        max_lag_s: float = math.inf,
        last_agreed_s: float = -math.inf,
        idle_duration_s: float = 0.0,
        stop_clocks: StopClocks | None = None,
        cycle_s: float = math.inf,
    ) -> None:
        """No process that the ledger shows got beyond `earlier_end_s`.

        Within a warm-up of `idle_start_s`, none at all gets beyond `stop_times_s`. A stop before
        `first_stop_s` is not continued, so a start before it needs no warm-up. Since that time
        and `last_agreed_s`, processes have run for `idle_duration_s` without using any row.
        """
        # The two fields of the ledger, until the warm-up is about to end.
        self.logged_times_s = stop_times_s, idle_start_s
        self._stop_s, self._stop_row_s = stop_times_s or (-math.inf, -math.inf)
        self._idle_start_s = self._stop_s if idle_start_s is None else idle_start_s
        if self._idle_start_s < first_stop_s:
            self._idle_start_s = -math.inf
        min_start_s = max(last_agreed_s, stop_clocks.min_start_s if stop_clocks else 0.0)
        self._min_start_s = min_start_s if min_start_s >= first_stop_s else -math.inf
        self._idle_duration_s, self._uptime_s = idle_duration_s, 0.0
        self._stop_clocks, self._max_downtime_s = stop_clocks, 0.0
        self._start_monotonic_s = self._wall_s = 0.0
        self._earlier_end_s, self._first_stop_s = earlier_end_s, first_stop_s
        self._duration_s = self._latest_s = self._row_s = 0.0
        self.min_duration_s, self._max_lag_s = MAX_WARM_UP_S, max_lag_s
        self._is_over = self._is_start_logged = False
        self._hold_monotonic_s = -math.inf  # until which the last `hold_rows` applies
        self._held_uptime_s = 0.0  # at that call
        self._held_times_s: tuple[tuple[float, float], float] | None = None  # which it logged
        self.is_lagging = True  # until the watermarks have caught up, by one step in each round
        self.is_blocked = False  # While the gate sets this, the row time stands still.
        self.is_isolated = False  # The gate sets this too.
        self._cycle_s, self._elapsed_s, self._blocked_duration_s = cycle_s, 0.0, 0.0
        # The part of the lag whose rows enter gradually. That of a restart or a stall is short.
        has_backlog = self._idle_start_s - self._stop_row_s > MAX_WARM_UP_S
        self._deferred_lag_s = math.inf if has_backlog else 0.0
        self.max_reserved_s = math.inf
        # For a clean stop: the latest time, and the time up to which rows were taken. None while a
        # process before this one may have got further.
        self.stop_times_s: tuple[float, float] | None = None

    @property
    def stop_idle_duration_s(self) -> float:
        """The `idle_duration_s` that a clean stop logs."""
        return 0.0 if self._latest_s else self._idle_duration_s + self._uptime_s

    @property
    def catch_up_cycle_count(self) -> int:
        lag_s = self._deferred_lag_s if self._is_over else 0.0
        return deferred_rows.count_catch_up_cycles(lag_s / self._cycle_s)

    def compute_stop_s(self, elapsed_s: float) -> float:
        """Return the time of a stop that is `elapsed_s` after the last `advance_time`."""
        return self._latest_s + elapsed_s

    def create_stop_clocks(self, elapsed_s: float) -> StopClocks:
        """The stop is `elapsed_s` after the last `record_uptime`."""
        monotonic_s = self._start_monotonic_s + self._uptime_s + elapsed_s
        max_downtime_s = 0.0 if self._latest_s else self._max_downtime_s
        return StopClocks(
            self._wall_s + elapsed_s, monotonic_s, max_downtime_s, max(0.0, self._min_start_s)
        )

    def record_start(self, wall_s: float, monotonic_s: float, tolerance_s: float) -> None:
        """Call whenever the uptime is 0. Counts all downtimes but the longest as idle.

        The agreed time gives their sum, so whatever the own clocks miss adds to the longest.
        A pause may be a resumed memory image, whose original needed a whole warm-up only after its
        start or its last `hold_rows`. So that is when the downtime of a pause begins.
        """
        self._restart_warm_up()
        if self._uptime_s and not self._latest_s:
            downtime_s = monotonic_s - self._start_monotonic_s - self._held_uptime_s
            self._idle_duration_s += min(downtime_s, self._max_downtime_s)
            self._max_downtime_s = max(downtime_s, self._max_downtime_s)
        stop, self._stop_clocks, self._start_monotonic_s = self._stop_clocks, None, monotonic_s
        if stop is not None:
            durations_s = wall_s - stop.wall_s, monotonic_s - stop.monotonic_s
            is_same_boot = max(durations_s) - min(durations_s) <= tolerance_s
            downtime_s = max(0.0, min(durations_s)) * is_same_boot
            self._idle_duration_s += min(downtime_s, stop.max_downtime_s)
            self._max_downtime_s = max(downtime_s, stop.max_downtime_s)
            if downtime_s >= self.min_duration_s > 0:  # Only later downtimes can still be short.
                elapsed_s = self._idle_duration_s + self._max_downtime_s
                self._min_start_s = max(self._idle_start_s, self._min_start_s) + elapsed_s
                self._idle_duration_s = self._max_downtime_s = 0.0

    def hold_rows(self, now: RoundTime, windows_end_s: float) -> bool:
        """Return whether the next ledger record may let a start continue, as after a clean stop.

        Windows still close meanwhile, but none beyond `windows_end_s` under that record.
        """
        is_idle = self._uptime_s > self._duration_s and self._min_start_s > 0
        is_waiting = self._has_waited_long(now) if now.is_agreed else is_idle
        if not is_waiting or self._duration_s <= 2 * now.tolerance_s:  # too short for a start
            return False
        if now.is_agreed:
            if not (self._is_over and self.stop_times_s):
                return False
            start_s = windows_end_s + self._duration_s + now.tolerance_s
            self.logged_times_s = self._held_times_s = (start_s, self._row_s), now.time_s
        monotonic_s, self._held_uptime_s = self._start_monotonic_s + self._uptime_s, self._uptime_s
        self._hold_monotonic_s = monotonic_s + self._duration_s + now.tolerance_s
        return True

    def discard_stop(self) -> None:
        """Another process has used rows or windows since, perhaps after a shorter warm-up."""
        self._idle_start_s = self._min_start_s = -math.inf
        self.logged_times_s, self._held_times_s = (None, None), None

    def record_uptime(self, uptime_s: float, wall_s: float, is_resumed: bool) -> None:
        """`uptime_s` restarts after a pause or a clock jump, when `RoundTime.start_s` moves."""
        if uptime_s < self._uptime_s:
            is_idle = not (self._is_over or is_resumed)
            self._idle_duration_s = (self._idle_duration_s + self._held_uptime_s) * is_idle
            self._held_uptime_s = 0.0
        self._elapsed_s = max(0.0, uptime_s - self._uptime_s)
        self._uptime_s, self._wall_s = uptime_s, wall_s

    def set_share_delay(self, min_share_delay_s: float, tolerance_s: float) -> None:
        """The warm-up ends before any row from after the start is due."""
        self._duration_s = min(MAX_WARM_UP_S, max(0.0, min_share_delay_s - tolerance_s))
        self.min_duration_s = min(self.min_duration_s, self._duration_s)

    def advance_time(self, now: RoundTime, reserved_s: float | None = math.inf) -> WindowTime:
        """Call with each agreed time, before `compute_row_time`.

        `reserved_s` is that of the rows, or None while the ledger may have `logged_times_s`.
        """
        # The second term measures the warm-up on the monotonic clock.
        end_s = max(now.start_s, now.early_start_s + now.tolerance_s) + self._duration_s
        if now.start_s < self._first_stop_s:
            end_s = now.start_s
        if (hold_s := self._hold_monotonic_s - self._start_monotonic_s - self._uptime_s) > 0:
            end_s, reserved_s, self.is_lagging = max(end_s, now.time_s + hold_s), None, True
        row_start_s = self._select_row_start_s(now)
        row_s = max(row_start_s, self._row_s * self._is_over)
        self._blocked_duration_s = (self._blocked_duration_s + self._elapsed_s) * self.is_blocked
        self._latest_s = max(self._latest_s, now.time_s)
        if reserved_s is not None and (self._is_over or now.time_s >= end_s):
            self._is_over = True
            lag_s = self._latest_s - row_s  # A backward step of a clock does not end a lag.
            row_s = min(self._row_s + self._select_step_s(now, lag_s), reserved_s, now.time_s)
            row_s = max(row_s, self._row_s, row_start_s, now.time_s - self._max_lag_s)
            # Rows also wait for the reservation while ledger writes fail, and for a late round.
            self.is_lagging |= self.is_blocked or reserved_s < now.time_s
            self.is_lagging |= lag_s > self._cycle_s + now.tolerance_s / 2
            self.is_lagging &= row_s < self._latest_s
            self._deferred_lag_s = min(self._deferred_lag_s, max(0.0, self._latest_s - row_s))
        self._row_s = min(row_s, self._latest_s) if self.is_lagging else self._latest_s
        start_s = max(self._subtract_idle_duration(now), self._earlier_end_s)
        start_s = self._stop_s if self._is_quick(now) else start_s
        # The bound of `hold_rows` for windows can be ahead after a quick start. It is handed on.
        min_time_s = min(start_s, self._idle_start_s) if self._is_quick(now) else start_s
        is_past_bounds = self._row_s >= row_start_s and self._latest_s >= min_time_s
        window_s = max(self._latest_s * self._is_over, start_s)  # The warm-up passes no hold.
        self.stop_times_s = (window_s, self._row_s) if is_past_bounds else None
        self.max_reserved_s = row_start_s
        if self._is_over or now.time_s >= end_s - now.tolerance_s:
            self.logged_times_s = None, None
            step_count = 0 if self.is_blocked else RESERVED_STEP_COUNT
            self.max_reserved_s = self._row_s + step_count * now.tolerance_s
        elif is_past_bounds and not self._is_start_logged:
            self._is_start_logged = True
            self.logged_times_s = (start_s, row_start_s), now.early_start_s
        elif not (self._is_start_logged or self._is_quick(now)):
            self.logged_times_s = None, None  # Under a raised delay, they would seem recent again.
        return WindowTime(now.time_s if self._is_over else min(now.time_s, start_s), start_s)

    def compute_row_time(self, now: RoundTime) -> RoundTime:
        """Return the time for the watermarks. It stands still in the warm-up, then catches up."""
        start_s = self._select_row_start_s(now)
        # A time that is not agreed only skips rows.
        max_time_s = self._row_s if now.is_agreed else max(start_s, now.time_s - self._max_lag_s)
        return now._replace(time_s=min(now.time_s, max_time_s), start_s=start_s)

    def _select_step_s(self, now: RoundTime, lag_s: float) -> float:
        if self.is_blocked:
            self._deferred_lag_s += self._elapsed_s
            return 0.0
        if lag_s > MAX_UNDEFERRED_LAG_S or self._deferred_lag_s > lag_s:
            self._deferred_lag_s = max(0.0, lag_s - self._elapsed_s)
        step_s = lag_s - self._deferred_lag_s + self._elapsed_s * self.catch_up_cycle_count
        return min(step_s, now.tolerance_s) if self._deferred_lag_s else now.tolerance_s

    def _has_waited_long(self, now: RoundTime) -> bool:
        """At `max_lag_s`, the watermarks advance again, to skip the oldest rows."""
        min_lag_s = deferred_rows.MAX_DEFERRED_CYCLE_COUNT * self._cycle_s
        lag_s = now.time_s - self._row_s
        is_long = (lag_s >= min_lag_s or self.is_isolated) and self.is_blocked
        is_long &= self._blocked_duration_s >= min(min_lag_s, MAX_WARM_UP_S)
        return is_long and lag_s < self._max_lag_s - now.tolerance_s

    def _restart_warm_up(self) -> None:
        """After a pause or a jump, act as a new process, which may continue from a hold."""
        held_times_s, self._held_times_s = self._held_times_s, None
        if held_times_s and self._hold_monotonic_s > self._start_monotonic_s + self._uptime_s:
            (self._stop_s, self._stop_row_s), self._idle_start_s = held_times_s
        if self._is_over:
            self._earlier_end_s = max(self._earlier_end_s, self._latest_s)
            self._idle_duration_s = self._held_uptime_s = 0.0
            self._is_over, self._is_start_logged, self.is_lagging = False, False, True

    def _subtract_idle_duration(self, now: RoundTime) -> float:
        """Return an earlier start, unless a warm-up fits between the idle periods."""
        start_s = now.start_s - self._idle_duration_s
        end_s = max(self._idle_start_s, self._min_start_s) + self.min_duration_s
        return start_s if start_s - now.tolerance_s < end_s else now.start_s

    def _is_quick(self, now: RoundTime) -> bool:
        start_s = self._subtract_idle_duration(now)
        return start_s - now.tolerance_s < self._idle_start_s + self.min_duration_s

    def _select_row_start_s(self, now: RoundTime) -> float:
        return self._stop_row_s if self._is_quick(now) else self._subtract_idle_duration(now)
