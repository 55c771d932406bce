"""A rise of the volume of all rows raises the total exposure, and not the relative ones."""

import numpy as np
import pytest

from meshwell.learning import ScheduleSettings
from meshwell.learning.averaging import AllianceSums
from meshwell.learning.rule import InformationFilter


def measure_exposure_ratios(volume_ratios):
    """Return the changes of the total and the closed exposures. No intercept's window closes."""
    rule = InformationFilter(ScheduleSettings(), (1, 200))
    rule.set_declared_snr(30_000)
    rule.plan_cycle(0)
    rule.windows.end_cycle()
    windows = rule.windows.close_windows(0)
    windows = windows.select_windows(windows.is_due & ~windows.is_intercept)
    ones, previous = np.ones_like(windows.snrs), rule.state.log_exposures.copy()
    curvatures = windows.snrs * np.resize(np.float32(volume_ratios), len(ones))
    rule.end_cycle(windows, AllianceSums(0 * ones, curvatures, ones, 1.0))
    ratios = np.exp(rule.state.log_exposures - previous)
    return ratios[0], ratios[windows.indexes]


@pytest.mark.parametrize("volume_ratio", [10, 300])
def test_surplus_in_all_windows_raises_the_total_exposure(volume_ratio):
    total_ratio, ratios = measure_exposure_ratios([volume_ratio])
    assert total_ratio == pytest.approx(volume_ratio, rel=0.2)
    assert ratios == pytest.approx(1, rel=0.2)


def test_surplus_in_one_window_raises_only_its_exposure():
    total_ratio, ratios = measure_exposure_ratios([300] + [1] * 200)
    assert total_ratio == 1
    assert ratios[0] > 100
