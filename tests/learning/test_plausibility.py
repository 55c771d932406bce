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
    assert assess_part(rule, part) is expected


@pytest.mark.parametrize("indexes", [None, np.arange(0, 200, 7)])
def test_assessment_builds_no_filter_and_leaves_the_state_unchanged(monkeypatch, indexes):
    rule, other = (InformationFilter(SETTINGS, FIELD_SIZES) for _ in range(2))
    rule.state.weights[1:-1] = np.random.default_rng(0).normal(0, 0.3, sum(FIELD_SIZES) - 1)
    part, table = (
        other.state.decode_part(other.state.encode_part(indexes)),
        rule.state._table.copy(),
    )
    monkeypatch.delattr(InformationFilter, "__init__")
    assess_part(rule, part)
    assert np.array_equal(rule.state._table, table)
