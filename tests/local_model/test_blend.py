"""The blend is the optimum within its bounds, also for parts that are nearly collinear."""

import numpy as np
import pytest
from scipy.optimize import minimize
from scipy.special import expit

from meshwell.local_model.fit import BLEND_PRIORS, fit_blend


@pytest.mark.parametrize("seed", range(40))
def test_blend_has_the_loss_of_a_reference_optimizer(seed):
    rng, priors = np.random.default_rng(seed), np.array(BLEND_PRIORS[:4])
    signal = rng.normal(size=4_000)
    features = np.float32(rng.uniform(0.5, 2, (4, 1)) * signal + rng.normal(0, 0.2, (4, 4_000)))
    features[0], offsets = 1, np.full(4_000, rng.uniform(-6, -1), np.float32)
    labels = np.float32(rng.random(4_000) < expit(rng.uniform(0, 2) * signal - 2))

    def compute_loss(blend):
        logits = offsets + blend.astype(float) @ features
        penalty = priors[:, 1] @ (blend - priors[:, 0]) ** 2 / 2
        return (np.logaddexp(0, logits) - labels * logits).sum() + penalty

    expected = minimize(compute_loss, priors[:, 0], bounds=[(x, None) for x in priors[:, 3]])
    blend = fit_blend(features, priors, offsets, labels, np.ones_like(labels))
    assert (blend >= priors[:, 3] - 1e-6).all()
    assert compute_loss(blend) < expected.fun + 0.1
