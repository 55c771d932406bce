"""A small alliance must correct a wrong `base_rate`."""

import numpy as np
import pytest

from meshwell.learning import CYCLE_ROUND_COUNT, ScheduleSettings
from meshwell.learning.averaging import AllianceSums
from meshwell.learning.rule import InformationFilter


@pytest.mark.parametrize("snr_per_cycle", [0.03, 0.1, 0.3])
def test_intercept_window_lasts_until_its_snr_is_near_1(snr_per_cycle):
    schedule = ScheduleSettings(0.2, 3_000)
    rule = InformationFilter(schedule, (1, 8))
    rule.set_declared_snr(2 * snr_per_cycle / (0.2 * CYCLE_ROUND_COUNT * schedule.base_rate))
    rule.plan_cycle(100)
    planner = rule.planner
    snr = np.exp(rule.state.log_exposures[0]) * planner.allocations[0] / planner.couplings[0]
    assert snr > 0.95


@pytest.mark.parametrize(
    ("variance", "fraud_ratio", "is_usable"),
    [(0.1, 0.2, False), (0.1, 0.7, True), (0.01, 0.2, True)],
)
def test_rows_summed_at_a_far_too_high_base_rate_are_discarded(variance, fraud_ratio, is_usable):
    rule = InformationFilter(ScheduleSettings(0.2, 3_000), (1, 8))
    rule.state.log_variances[0] = np.log(variance)
    rule.windows.end_cycle()
    windows = rule.windows.close_windows(0)
    sums = AllianceSums(*np.float32([[8 * (1 - fraud_ratio)], [8], [1]]), 1.0)
    assert rule.end_cycle(windows.select_windows(windows.indexes == 0), sums) == is_usable
