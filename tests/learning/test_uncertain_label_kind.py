"""In a small alliance, noise decides which intercept is better known. The scale ignores that."""

import numpy as np
import pytest

from meshwell.learning import SharedModel
from meshwell.learning.rule import InformationFilter
from meshwell.learning.staleness import SCALE_OFFSET
from meshwell.privacy import WindowMechanism
from tests.learning.test_staleness import FIELD_SIZES, SCHEDULE, VALUE_COUNT


def create_rule(log_variances, log_age, scale):
    """`log_variances` are those of the labelled intercept and of the reports' intercept."""
    rule = InformationFilter(SCHEDULE, FIELD_SIZES)
    rule.state.weights[1:-1] = np.random.default_rng(0).normal(0, 0.1, VALUE_COUNT)
    rule.state.log_variances[[0, -1]] = log_variances
    rule.state.calibration[1:] = log_age, scale + SCALE_OFFSET
    return rule


@pytest.mark.parametrize(
    ("log_variances", "log_age", "expected_scale"),
    [
        pytest.param((-1.9, -2.2), 5, 0.25, id="reports are better known"),
        pytest.param((-2.4, -2.3), 5, 0.25, id="neither is better known"),
        pytest.param((-2.5, -1.2), 5, 0.25, id="noise favors prompt labels"),
        pytest.param((-5.0, -2.2), 5, 1.0, id="prompt labels are proven"),
        pytest.param((-5.0, -6.0), 5, 0.25, id="both kinds, mostly reports"),
        pytest.param((-1.0, -0.9), 0, 1.0, id="labels were never late"),
    ],
)
def test_only_proven_prompt_labels_end_the_scaling(log_variances, log_age, expected_scale):
    rule = create_rule(log_variances, log_age, scale=0.25)
    expected = expected_scale * rule.state.weights[1:-1]
    np.testing.assert_allclose(rule.compute_snapshot()[1:], expected, atol=1e-6)


@pytest.mark.parametrize("scale", [0.0, 0.03, 0.5, 1.0])
def test_restart_keeps_the_snapshot_while_noise_favors_prompt_labels(scale):
    arguments = SCHEDULE, FIELD_SIZES, WindowMechanism(FIELD_SIZES, 1.5, None)
    model = SharedModel(*arguments, np.zeros(VALUE_COUNT + 1, np.float32), b"")
    model.rule = rule = create_rule((-2.5, -1.2), 5, scale)
    snapshot = rule.compute_snapshot()
    restarted = SharedModel(*arguments, snapshot, model.encode_checkpoint()).rule
    np.testing.assert_allclose(restarted.state.weights, rule.state.weights, atol=0.003)
    np.testing.assert_allclose(restarted.compute_snapshot(), snapshot, atol=0.003)
