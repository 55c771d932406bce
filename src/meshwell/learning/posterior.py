"""What one window's noised sums say about the error of its weight.

The prior has heavy tails: a weight drifts, and now and then a fraud campaign starts or ends. A
surprising sum therefore moves the weight far and raises its variance, which shortens its next
window and raises its share of a row's norm. The posterior is integrated numerically.
"""

from typing import NamedTuple

import numpy as np

from meshwell.arrays import Float32Array
from meshwell.learning import constants
from meshwell.learning.windows import CycleWindows

MAX_ERROR = 4.5  # logits, unless a campaign's end is farther
NODES = np.linspace(-1, 1, 25, dtype=np.float32)[:, None]
NODE_SPACING = 2 / (len(NODES) - 1)
MIN_LOG_LIKELIHOOD = -25  # relative to the best node: no single window is trusted more


class Observations(NamedTuple):
    excesses: Float32Array  # observed over predicted frauds, minus 1
    noise_variances: Float32Array  # if the prediction is right
    fraud_sizes: Float32Array  # the excess of one fraud, which is the variance per unit of excess


class Prior(NamedTuple):
    """A mixture: the weight has drifted, has jumped, or is a new draw from its field."""

    weights: Float32Array  # 0 for an intercept, which has no preferred value
    variances: Float32Array  # with the drift during the window
    durations: Float32Array  # of the window, in time scales
    jump_rates: Float32Array
    jump_weights: Float32Array
    jump_variances: Float32Array
    field_variances: Float32Array


def compute_posterior(
    prior: Prior, observations: Observations, windows: CycleWindows
) -> tuple[Float32Array, Float32Array]:
    """Return the steps that make the predicted fraud rates unbiased, and the new variances."""
    deviations = np.sqrt(prior.variances)
    spans = np.arcsinh(np.maximum(MAX_ERROR, prior.weights + 1) / deviations)
    growths = np.exp(NODES * spans)
    errors = deviations / 2 * (growths - 1 / growths)  # dense near zero, and reaching MAX_ERROR
    widths = NODE_SPACING / 2 * spans * deviations * (growths + 1 / growths)
    masses, odds_ratios = widths * _compute_prior_density(errors, prior, windows), np.exp(errors)
    ratios = odds_ratios * windows.odds_ratios
    # The probability of a legitimate row, relative to the predicted one.
    legitimate_ratios = 1 / (1 + windows.probabilities * (ratios - 1))
    fraud_ratios = odds_ratios * legitimate_ratios
    prior_steps = np.log((masses * fraud_ratios).sum(0) / (masses * legitimate_ratios).sum(0))

    excesses, noise_variances = (ratios - 1) * legitimate_ratios, observations.noise_variances
    observed_excesses = np.maximum(observations.excesses, -1)
    # A Poisson count plus Gaussian noise, by the generalized Anscombe transform.
    count_deviations = np.sqrt(
        noise_variances + observations.fraud_sizes * np.maximum(excesses, -1)
    )
    count_deviations += np.sqrt(noise_variances + observations.fraud_sizes * observed_excesses)
    # An uncertain intercept also shows the errors of the other weights.
    model_variances = constants.MIN_OBSERVATION_VARIANCE + (
        windows.is_intercept * np.minimum(prior.variances, 0.3) * np.minimum(ratios, 1)
    )
    variances = (
        np.square(count_deviations) / 4
        + ratios * model_variances
        + np.square(ratios * widths) / 12
        + np.minimum(np.square(excesses), np.square(observed_excesses))
        * (
            constants.CURVATURE_VARIANCE
            + np.minimum(windows.curvature_units**2 * noise_variances, 1)
        )
    )
    exponents = np.square(observations.excesses - excesses) / (-2 * variances)
    masses *= np.exp(np.maximum(exponents - exponents.max(0), MIN_LOG_LIKELIHOOD))
    masses *= count_deviations / np.sqrt(variances)
    masses /= masses.sum(0)

    steps = np.log((masses * fraud_ratios).sum(0) / (masses * legitimate_ratios).sum(0))
    # Without this, a weight that gets no information would rise in every window.
    steps -= prior_steps * np.square(noise_variances / (noise_variances + 1 + prior.variances))
    means = (masses * errors).sum(0)
    # The grid cuts off the prior's tails, which must not count as information.
    min_variances = prior.variances * noise_variances / (noise_variances + 100 * prior.variances)
    variances = np.maximum((masses * np.square(errors - means)).sum(0), min_variances)
    return np.where(windows.is_intercept, means, steps), variances


def _compute_prior_density(
    errors: Float32Array, prior: Prior, windows: CycleWindows
) -> Float32Array:
    true_weights = prior.weights + errors
    end_rates = constants.CAMPAIGN_END_RATE / (
        1 + np.exp(3 * (constants.CAMPAIGN_THRESHOLD - prior.weights))
    )
    excess_variances = windows.is_intercept * np.maximum(
        prior.variances - constants.INTERCEPT_CORE_VARIANCE, 0
    )
    error_probabilities = np.minimum(excess_variances / constants.INTERCEPT_ERROR_VARIANCE, 0.6)
    # A weight is the logit of a mean probability, which is above the mean logit.
    offsets = prior.variances * (0.5 - windows.probabilities) * ~windows.is_intercept
    density = _compute_density(
        errors + offsets, prior.variances - excess_variances, 1 - error_probabilities
    )
    density += _compute_density(
        true_weights - prior.jump_weights, prior.jump_variances, prior.jump_rates * prior.durations
    )
    density += _compute_density(
        true_weights, prior.field_variances, end_rates * prior.durations + error_probabilities
    )
    return density


def _compute_density(
    distances: Float32Array, variances: Float32Array, probabilities: Float32Array
) -> Float32Array:
    """Return a normal density times `probabilities`. The floor avoids slow subnormal numbers."""
    exponents = np.maximum(np.square(distances) * (-0.5 / variances), -30)
    return np.asarray(np.exp(exponents) * (probabilities / variances**0.5), np.float32)
