"""A fall of the weights' scale counts as learned only if a measured slope caused it."""

from types import SimpleNamespace

import numpy as np
import pytest

from meshwell.learning import SharedModel
from meshwell.learning.staleness import SCALE_OFFSET, get_weight_scale
from meshwell.privacy import WindowMechanism
from meshwell_testbed.recorder import _RecordingSharedModel
from tests.learning.test_staleness import DELAY_CYCLES, FIELD_SIZES, SCHEDULE, VALUE_COUNT


@pytest.mark.parametrize(
    ("cycle", "is_learned"),
    [
        pytest.param(10 * DELAY_CYCLES, True, id="a slope is measured"),
        pytest.param(2, False, id="the cycle number went back"),
    ],
)
def test_fall_of_the_scale_is_learned_only_from_a_slope(monkeypatch, cycle, is_learned):
    changes = []
    recorder = SimpleNamespace(on_weights_learned=changes.append)
    mechanism, snapshot = WindowMechanism(FIELD_SIZES, 1.5, None), np.zeros(VALUE_COUNT + 1, "f4")
    model = _RecordingSharedModel(recorder, SCHEDULE, FIELD_SIZES, mechanism, snapshot, b"")
    state = model.rule.state
    state.weights[1:-1] = np.random.default_rng(0).normal(0, 0.05, VALUE_COUNT)
    state.log_variances[-1] -= 1
    state.calibration[2] = 0.9 + SCALE_OFFSET
    monkeypatch.setattr(
        SharedModel, "_apply_sums", lambda self, *_: self.rule.staleness.update_scale(cycle)
    )
    model._apply_sums(None, None)
    assert get_weight_scale(state) < 0.1
    expected = is_learned * (get_weight_scale(state) - 0.9) * state.weights
    np.testing.assert_allclose(changes[0], expected, atol=1e-5)
