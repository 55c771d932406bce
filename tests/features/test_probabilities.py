import numpy as np
import pytest
from scipy.special import expit

from meshwell.features.scores import MAX_LOGIT, compute_probabilities

LOGITS = np.array([[0, -1.5, 29.9, 31], [-1e9, np.inf, -np.inf, np.nan]])


@pytest.mark.parametrize(
    "logits", [LOGITS, LOGITS.T, LOGITS[:, ::2], LOGITS[:0], LOGITS.astype(np.float32)]
)
def test_probabilities_equal_scipy_for_any_layout(logits):
    original = logits.astype(np.float64)
    expected = expit(original.clip(-MAX_LOGIT, MAX_LOGIT))
    np.testing.assert_allclose(compute_probabilities(logits), expected, rtol=1e-15)
    np.testing.assert_array_equal(logits, original)
