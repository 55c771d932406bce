"""One machine's monotonic and wall clocks."""

import math
from collections.abc import Sequence

from meshwell.core import Instant
from meshwell_testbed.faults import ClockFault


class MachineClock:
    def __init__(self, wall_origin_s: float, tick_interval_s: float) -> None:
        self.faults: Sequence[ClockFault] = ()
        self._wall_origin_s = wall_origin_s
        self._tick_interval_s = tick_interval_s
        self._drift_s = 0.0
        self._monotonic_offset_s = 1_000.0
        self._tick_start = Instant(0.0, 0.0)

    def start_tick(self, tick: int, is_suspended: bool) -> None:
        self._drift_s += self._tick_interval_s * sum(f.drift_ppm for f in self.faults) / 1e6
        self._monotonic_offset_s -= self._tick_interval_s * is_suspended
        elapsed_s = tick * self._tick_interval_s + self._drift_s
        self._tick_start = Instant(
            elapsed_s + self._monotonic_offset_s,
            elapsed_s + self._wall_origin_s + sum(fault.offset_s for fault in self.faults),
        )

    def reset_monotonic_clock(self) -> None:
        """Model a reboot."""
        self._monotonic_offset_s -= self._tick_start.monotonic_s
        self._tick_start = Instant(0.0, self._tick_start.wall_s)

    def is_due(self, deadline_s: float) -> bool:
        return deadline_s < self._tick_start.monotonic_s + self._tick_interval_s

    def get_instant(self, deadline_s: float = -math.inf) -> Instant:
        """Return the time of a wake-up in this tick for the monotonic `deadline_s`."""
        wait_s = max(0.0, deadline_s - self._tick_start.monotonic_s)
        return Instant(self._tick_start.monotonic_s + wait_s, self._tick_start.wall_s + wait_s)
