"""The update's and the contribution's kernels against their NumPy twins."""

import numpy as np
import pytest

from meshwell.learning import ScheduleSettings
from meshwell.learning.averaging import AllianceSums
from meshwell.learning.common_errors import SHRINKAGE
from meshwell.learning.contribution import MemberWeighting
from meshwell.learning.rule import InformationFilter
from meshwell.learning.windows import CycleWindows
from meshwell.native import _update
from meshwell.privacy import NoisedSums
from tests.learning import update_twin

PARAMETER_COUNT = 2_000
pytestmark = pytest.mark.parametrize("count", [0, 1, 1_001])


def draw_values(rng, count, low=1e-3, high=1e3):
    return np.exp(rng.uniform(np.log(low), np.log(high), count)).astype(np.float32)


def draw_signed_values(rng, count):
    return draw_values(rng, count) * rng.choice(np.float32([-1, 1]), count)


def draw_windows(rng, count):
    indexes = np.sort(rng.permutation(PARAMETER_COUNT)[:count])
    masks, values = rng.random((3, count)) < 0.3, draw_values(rng, (7, count))
    probabilities, alarm_levels = draw_values(rng, count, 1e-5, 0.9), np.zeros(count, np.float32)
    return CycleWindows(indexes, 0 * indexes, *masks, *values, probabilities, alarm_levels)


def create_rule():
    return InformationFilter(ScheduleSettings(0.2, 3_000, 0.01), (1, PARAMETER_COUNT - 1))


@pytest.mark.parametrize("log_variance", [-5, 5])
def test_observations_match_their_twin(count, log_variance):
    rng, rule = np.random.default_rng(count), create_rule()
    rule.state.log_variances[-1], windows = log_variance, draw_windows(rng, count)
    sums = AllianceSums(*draw_signed_values(rng, (2, count)), draw_values(rng, count), 1.5, 0.2)
    expected = update_twin.create_observations(sums, windows, rule.state.intercept_index)
    np.testing.assert_allclose(rule.updater._create_observations(sums, windows), expected, 1e-4)


def test_exposures_match_their_twin(count):
    rng, rule = np.random.default_rng(count), create_rule()
    expected = rule.state.log_exposures.copy()
    for _ in range(3):
        arguments = (
            draw_windows(rng, count),
            draw_signed_values(rng, count),
            rng.random(count) < 0.8,
        )
        update_twin.update_exposures(expected, *arguments)
        rule.updater.exposures.update_exposures(*arguments)
        np.testing.assert_allclose(rule.state.log_exposures, expected, atol=1e-4)


def test_common_ratios_match_their_twin(count):
    rng, outputs = np.random.default_rng(count), np.empty((2, count), np.float32)
    windows, totals = draw_windows(rng, count), np.full(3, 100.0)
    start_totals = totals - draw_values(rng, (PARAMETER_COUNT, 3))
    start_totals[::2, 0] = 200 - start_totals[::2, 0]
    start_totals[::5] = totals
    expected_totals = start_totals.copy()
    expected = update_twin.take_common_ratios(expected_totals, totals, windows)
    arguments = start_totals, totals, windows.indexes, windows.is_intercept, SHRINKAGE
    _update.take_common_ratios(*outputs, *arguments)
    np.testing.assert_allclose(outputs, expected, rtol=1e-6)
    np.testing.assert_array_equal(start_totals, expected_totals)
    expected = update_twin.shrink_excesses(np.float64(count), np.float64(0.1))
    assert _update.shrink_excess(count, 0.1, SHRINKAGE) == pytest.approx(expected)


def test_weighted_sums_match_their_twin(count):
    rng, weighting = np.random.default_rng(count), MemberWeighting(PARAMETER_COUNT, 1.5)
    count_sums = np.zeros((2, PARAMETER_COUNT + 1), np.float32)
    for _ in range(3):
        noised, windows = NoisedSums(*draw_signed_values(rng, (3, count))), draw_windows(rng, count)
        expected = update_twin.compute_weighted_sums(count_sums, noised, windows, 1.5, 0.01)
        actual = weighting._compute_weighted_sums(noised, windows, 0.01)
        np.testing.assert_allclose(actual, expected, rtol=1e-3, atol=1e-30)
