import math

import numpy as np
import pytest
from autodp.dp_bank import get_eps_ana_gaussian
from hypothesis import given
from hypothesis import strategies as st

from meshwell.privacy import (
    calibrate_noise_multiplier,
    compute_epsilon,
    compute_mu_limit,
)


@pytest.mark.parametrize("delta", [1e-5, 1e-9, 1e-12])
@pytest.mark.parametrize("epsilon", np.geomspace(0.01, 50, 12))
def test_calibration_matches_autodp(epsilon, delta):
    noise_multiplier = calibrate_noise_multiplier(epsilon, delta)
    limit = compute_epsilon(1 / noise_multiplier, delta)
    assert limit == pytest.approx(get_eps_ana_gaussian(noise_multiplier, delta), rel=1e-5)
    assert epsilon * 0.9999 < limit < epsilon
    assert compute_epsilon(compute_mu_limit(epsilon, delta), delta) <= epsilon


@given(st.floats(0, 1_000), st.floats(1.001, 2))
def test_epsilon_is_finite_non_negative_and_monotonic(mu, factor):
    assert 0 <= compute_epsilon(mu, 1e-9) <= compute_epsilon(mu * factor, 1e-9) < math.inf


@pytest.mark.parametrize("relative_step", [2e-16, 1e-13, 1e-10])
@pytest.mark.parametrize("epsilon", [0.01, 0.5, 4, 50])
def test_epsilon_never_falls_as_the_spend_approaches_its_limit(epsilon, relative_step):
    mus = compute_mu_limit(epsilon, 1e-9) * (1 - relative_step * np.arange(200, -1, -1))
    epsilons = [compute_epsilon(float(mu), 1e-9) for mu in mus]
    assert epsilons == sorted(epsilons)
    assert epsilons[-1] <= epsilon
