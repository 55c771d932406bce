"""A state may undo what the learner's own variances leave uncertain, and nothing else."""

import numpy as np
import pytest

from meshwell.learning import ScheduleSettings
from meshwell.learning.plausibility import Plausibility, assess_part
from meshwell.learning.rule import InformationFilter

SETTINGS, FIELD_SIZES = ScheduleSettings(0.2, 3_000), (1, 4, 4, 200)


@pytest.mark.parametrize("factor", [0.3, 0.0, -0.3])
@pytest.mark.parametrize(
    ("indexes", "size", "variance", "expected"),
    [
        pytest.param(slice(1, 9), 0.15, 0.2, Plausibility.PLAUSIBLE, id="noise"),
        pytest.param(slice(1, -1), 1.0, 0.2, Plausibility.WRONG_WEIGHTS, id="learned"),
    ],
)
def test_state_may_unlearn_only_uncertain_weights(indexes, size, variance, expected, factor):
    rule, other = (InformationFilter(SETTINGS, FIELD_SIZES) for _ in range(2))
    weights = np.resize([size, -size], len(rule.state.weights[indexes]))
    for model, model_factor in ((rule, 1), (other, factor)):
        model.state.weights[indexes] = model_factor * weights
        model.state.log_variances[1:-1] = np.log(variance)
    part = other.state.decode_part(other.state.encode_part())
    assert assess_part(SETTINGS, FIELD_SIZES, rule, part) is expected


@pytest.mark.parametrize(
    ("cycle_count", "expected"), [(0, Plausibility.WRONG_RATE), (100, Plausibility.PLAUSIBLE)]
)
def test_limit_on_the_change_of_the_rate_grows_with_the_separation(cycle_count, expected):
    rule = InformationFilter(SETTINGS, FIELD_SIZES)
    rule.state.log_variances[0] = -7
    old_part = rule.state.decode_part(rule.state.encode_part())
    rule.state.weights[0] += 2.5
    part = rule.state.decode_part(rule.state.encode_part())
    assert assess_part(SETTINGS, FIELD_SIZES, rule, part, old_part, cycle_count) is expected
