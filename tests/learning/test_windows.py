"""The windows' kernels against their NumPy twin."""

import numpy as np
import pytest

from meshwell.learning import ScheduleSettings
from meshwell.learning.alarms import Alarm
from meshwell.learning.fields import Fields
from meshwell.learning.rule import InformationFilter
from meshwell.privacy import SystemRandomSource, WindowMechanism
from tests.learning.windows_twin import PlainWindows

FIELD_SIZES = (1, 7, 1, 300)
COUNT = sum(FIELD_SIZES) + 1


def create_rule():
    return InformationFilter(ScheduleSettings(0.2, 3_000, 0.01), FIELD_SIZES)


@pytest.mark.parametrize("first_cycle", [0, 1_000, 2**30 - 20, 2**40])
def test_windows_match_their_twin(first_cycle):
    rng, rule = np.random.default_rng(first_cycle), create_rule()
    twin = PlainWindows(rule.state, Fields(FIELD_SIZES), rule.planner)
    source = WindowMechanism(FIELD_SIZES, 1, SystemRandomSource())
    source.store_windows(1.0 * (rng.random(COUNT) < 0.2))
    for cycle in range(first_cycle, first_cycle + 40):
        rule.state.weights[:] = rng.uniform(-8, 4, COUNT)
        rule.state.log_variances[:] = rng.uniform(-5, 0, COUNT)
        rule.plan_cycle(cycle)
        rule.planner.couplings[:] = rng.random(COUNT) ** 4
        levels = rng.uniform(0.7, 1.2, 30).astype(np.float32)
        alarm = Alarm(rng.permutation(COUNT)[:30], levels) if cycle % 3 else None
        for windows in (rule.windows, twin) * int(rng.integers(3)):
            windows.end_cycle()
        actual, expected = (
            windows.close_windows(cycle, source, alarm) for windows in (rule.windows, twin)
        )
        for values, expected_values in zip(actual, expected, strict=True):
            assert values.dtype == expected_values.dtype
            np.testing.assert_allclose(values, expected_values, rtol=1e-5)


@pytest.mark.parametrize("index", [-1, COUNT])
def test_alarm_outside_the_parameters_is_refused(index):
    with pytest.raises(ValueError, match="alarm_indexes"):
        create_rule().windows.close_windows(0, None, Alarm(np.array([index]), np.ones(1, "f4")))
