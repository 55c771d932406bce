"""Lets a quick restart after a clean stop continue exactly where the stopped process ended.

A start cannot see what a process with another disk did during the downtime, so it normally gives up
the rows and the windows of that time. But no process uses a row or a stored window during its
warm-up. If a start follows a clean stop by less than a warm-up, nothing can have happened since.
"""

import math
from typing import NamedTuple

from meshwell.privacy.watermark import RoundTime

MAX_WARM_UP_S = 15.0
MAX_LAG_FACTOR = 3  # Quick restarts in a row can add up to more than two warm-ups of waiting rows.


class WindowTime(NamedTuple):
    time_s: float  # Holds up to this time have passed.
    start_s: float  # Another process may have closed the windows with a hold up to this time.


class WarmUp:
    def __init__(
        self, stop_times_s: tuple[float, float] | None, earlier_end_s: float, first_stop_s: float
    ) -> None:
        """The first two are from the ledger. No process that it shows got beyond `earlier_end_s`.

        A stop before `first_stop_s` is not continued, so a start before it needs no warm-up.
        """
        if stop_times_s is None or stop_times_s[0] < first_stop_s:
            stop_times_s = -math.inf, -math.inf
        self._stop_s, self._stop_row_s = stop_times_s
        self._earlier_end_s, self._first_stop_s = earlier_end_s, first_stop_s
        self._duration_s = self._latest_s = self._row_s = 0.0
        self._is_over = False
        self.is_lagging = True  # until the watermarks have caught up, by one step in each round
        # For a clean stop: the latest time, and the time up to which rows were taken. None while a
        # process before this one may have got further.
        self.stop_times_s: tuple[float, float] | None = None

    def set_share_delay(self, min_share_delay_s: float, tolerance_s: float) -> None:
        """The warm-up ends before any row from after the start is due."""
        self._duration_s = min(MAX_WARM_UP_S, max(0.0, min_share_delay_s - tolerance_s))

    def advance_time(self, now: RoundTime) -> WindowTime:
        """Call with each agreed time, before `compute_row_time`."""
        duration_s = self._duration_s * (now.start_s >= self._first_stop_s)
        self._is_over |= now.time_s >= now.start_s + duration_s
        row_s = row_start_s = self._select_row_start_s(now)
        if self._is_over:
            min_row_s = now.time_s - MAX_LAG_FACTOR * duration_s * self.is_lagging
            row_s = max(row_start_s, self._row_s + now.tolerance_s, min_row_s)
            self.is_lagging &= row_s < now.time_s
        self._row_s, self._latest_s = min(row_s, now.time_s), max(self._latest_s, now.time_s)
        start_s = self._stop_s if self._is_quick(now) else max(now.start_s, self._earlier_end_s)
        is_past_bounds = self._row_s >= row_start_s and self._latest_s >= start_s
        self.stop_times_s = (self._latest_s, self._row_s) if is_past_bounds else None
        return WindowTime(now.time_s if self._is_over else min(now.time_s, start_s), start_s)

    def compute_row_time(self, now: RoundTime) -> RoundTime:
        """Return the time for the watermarks. It stands still in the warm-up, then catches up."""
        start_s = self._select_row_start_s(now)
        if now.is_agreed:
            max_time_s = self._row_s
        else:  # This time only skips rows.
            max_time_s = start_s if now.time_s < now.start_s + self._duration_s else math.inf
        return now._replace(time_s=min(now.time_s, max_time_s), start_s=start_s)

    def _is_quick(self, now: RoundTime) -> bool:
        return now.start_s < self._stop_s + self._duration_s

    def _select_row_start_s(self, now: RoundTime) -> float:
        return self._stop_row_s if self._is_quick(now) else now.start_s
