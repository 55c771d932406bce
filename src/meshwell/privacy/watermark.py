"""The watermark of one kind of row: divides time into disjoint intervals, across all processes.

A row enters the mechanism only in the round whose interval contains its time. Two independent
bounds keep this process's intervals after those of every earlier process: the ledger's reservation,
which needs an intact disk, and the time of the start, which needs one correct clock.
"""

from typing import NamedTuple


class RoundTime(NamedTuple):
    time_s: float  # Unix time
    # Whether the own clock and the neighbors' median agree, and neither is earlier than `time_s`.
    is_agreed: bool
    uptime_s: float  # at `time_s`, since the process started or resumed, or its clocks jumped


class Watermark:
    def __init__(self, reserved_s: float, tolerance_s: float, step_s: float) -> None:
        """Clocks that agree differ by at most `tolerance_s`. Intervals are taken every `step_s`."""
        self.delay_s = 0.0
        self._tolerance_s, self._max_interval_s = tolerance_s, step_s + tolerance_s
        self.used_until_s = reserved_s  # Never decreases, and follows agreed times only.
        self.position_s = reserved_s  # Rows up to this time are late or skipped.

    def take_interval(self, now: RoundTime, reserved_s: float) -> tuple[float, float]:
        """Return the times, exclusive and inclusive, of the rows that enter in this round.

        Skip the rows that are overdue, and those that an earlier process may have shared.
        """
        due_s = now.time_s - self.delay_s
        start_s = due_s - now.uptime_s + self._tolerance_s
        after_s = self.position_s = max(self.used_until_s, start_s, due_s - self._max_interval_s)
        if now.is_agreed:
            self.position_s = self.used_until_s = max(after_s, min(due_s, reserved_s))
        return after_s, self.position_s
