import numpy as np
import pytest
from scipy.special import expit

from meshwell.features.scores import MAX_LOGIT, compute_probabilities, sum_terms

LOGITS = np.array([[0, -1.5, 29.9, 31], [-1e9, np.inf, -np.inf, np.nan]])


@pytest.mark.parametrize(
    "logits", [LOGITS, LOGITS.T, LOGITS[:, ::2], LOGITS[:0], LOGITS.astype(np.float32)]
)
def test_probabilities_equal_scipy_for_any_layout(logits):
    original = logits.astype(np.float64)
    expected = expit(original.clip(-MAX_LOGIT, MAX_LOGIT))
    np.testing.assert_allclose(compute_probabilities(logits), expected, rtol=1e-15)
    np.testing.assert_array_equal(logits, original)


@pytest.mark.parametrize("row_count", [0, 1, 300])
def test_summed_terms_equal_numpy(row_count):
    rng = np.random.default_rng(row_count)
    parameters, offsets = rng.normal(size=(2, 50)).astype(np.float32)
    indexes = rng.integers(50, size=(row_count, 26), dtype=np.uint16)[:, ::2]
    expected = (0.7 * parameters + offsets)[indexes].sum(1, dtype=np.float64)
    np.testing.assert_allclose(sum_terms(indexes, parameters, 0.7, offsets), expected, atol=1e-5)
    with pytest.raises(ValueError, match="requires"):
        sum_terms(np.full((1, 3), 50, np.uint16), parameters, 0.7, offsets)
