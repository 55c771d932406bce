"""Compresses a history's period into simulated rounds, with every delay in proportion."""

import math
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from meshwell.arrays import Float64Array, IntArray
from meshwell.config.member import DAY_S
from meshwell.learning import ScheduleSettings
from meshwell.learning.schedule import CYCLE_ROUND_COUNT, MIN_TIME_SCALE_ROUNDS
from meshwell_testbed.backtest.history import BacktestError, History

# The update rule's time scale is at least MIN_TIME_SCALE_ROUNDS. With fewer rounds per horizon it
# would assume slower drift than in production. See journal/backtest-clock.md.
MIN_ROUND_COUNT, MAX_ROUND_COUNT = 2 * MIN_TIME_SCALE_ROUNDS, 500_000


@dataclass(frozen=True)
class ReplayClock:
    """Times and durations in seconds are those of the history. `schedule` is the real one."""

    start_s: float
    period_s: float
    round_count: int
    schedule: ScheduleSettings
    horizon_s: float

    def compute_rounds(self, times: Float64Array) -> IntArray:
        """The last transaction is in the last round. A later time may be past it."""
        return np.asarray((times - self.start_s) * self.round_count // self.period_s, np.int64)

    def compress_schedule(self) -> ScheduleSettings:
        """Return the schedule under which a simulated round stands for its part of the period."""
        scale = self.round_count * self.schedule.round_interval_s / self.period_s
        delay_s = self.schedule.label_delay_cycles * CYCLE_ROUND_COUNT
        delay_s *= self.schedule.round_interval_s
        # The rule extends a short horizon to the delay by itself, and infers staleness from it.
        declared_horizon_s = (
            self.schedule.drift_horizon or math.inf
        ) * self.schedule.round_interval_s
        horizon_s = min(self.horizon_s, declared_horizon_s)
        return replace(
            self.schedule,
            drift_horizon=math.ceil(horizon_s * self.round_count / self.period_s),
            label_delay_s=delay_s * scale,
        )


def create_clock(history: History, drift_horizon: int | None, report_delay_s: float) -> ReplayClock:
    """Return the clock with the fewest rounds that preserves the update rule's time scale.

    `drift_horizon` is in real rounds, and `report_delay_s` is `share_delay_s.fraud_reports`.
    """
    times = history.transactions.event_times
    period_s = float(times[-1] - times[0]) + 1
    schedule = ScheduleSettings(drift_horizon=drift_horizon if history.has_times else None)
    if history.reports:
        delay_s = history.compute_median_delay_s() + report_delay_s
        schedule = replace(schedule, label_delay_s=delay_s)
    cycle_s = CYCLE_ROUND_COUNT * schedule.round_interval_s
    horizon_s = period_s
    if history.has_times:
        last_cycle = math.ceil(period_s / cycle_s)
        horizon_s = cycle_s * schedule.compute_time_scale_cycles(last_cycle, bool(history.reports))
    round_count = max(MIN_ROUND_COUNT, math.ceil(MIN_TIME_SCALE_ROUNDS * period_s / horizon_s))
    if round_count > MAX_ROUND_COUNT:
        first, last = times[[0, -1]].astype(np.int64).astype("datetime64[s]")
        raise BacktestError(
            f"the times from {first} to {last} UTC need {round_count:,} rounds at a horizon of "
            f"{horizon_s / DAY_S:.3g} days, expected at most {MAX_ROUND_COUNT:,}; remove rows with "
            "a wrong time, use a shorter file, or raise --drift-horizon"
        )
    return ReplayClock(float(times[0]), period_s, round_count, schedule, horizon_s)
