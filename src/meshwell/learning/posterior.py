"""What one window's noised sums say about the error of its weight.

The prior has heavy tails: a weight drifts, and now and then it shifts, or a fraud campaign starts
or ends. A surprising sum therefore moves the weight far and raises its variance, which shortens its
next window and draws budget. The posterior is integrated numerically.
"""

from typing import NamedTuple

import numpy as np

from meshwell.arrays import Float32Array
from meshwell.learning import constants
from meshwell.learning.fields import Fields
from meshwell.learning.windows import CycleWindows

MAX_ERROR = 4.5  # logits
NODES = np.linspace(-1, 1, 25, dtype=np.float32)[:, None]
NODE_SPACING = 2 / (len(NODES) - 1)
MIN_LOG_LIKELIHOOD = -25  # relative to the best node: no single window is trusted more


class Observations(NamedTuple):
    excesses: Float32Array  # observed over predicted frauds, minus 1
    noise_variances: Float32Array


class Prior(NamedTuple):
    weights: Float32Array  # 0 for an intercept, which has no preferred value
    variances: Float32Array  # with the drift during the window
    durations: Float32Array  # of the window, in time scales


def compute_posterior(
    prior: Prior, observations: Observations, windows: CycleWindows, fields: Fields
) -> tuple[Float32Array, Float32Array]:
    """Return the steps that make the predicted fraud rates unbiased, and the new variances."""
    deviations = np.sqrt(prior.variances)
    spans = np.arcsinh(MAX_ERROR / deviations)
    growths = np.exp(NODES * spans)
    errors = deviations / 2 * (growths - 1 / growths)  # dense near zero, and reaching MAX_ERROR
    widths = NODE_SPACING / 2 * spans * deviations * (growths + 1 / growths)
    masses, odds_ratios = (
        widths * _compute_prior_density(errors, prior, windows, fields),
        np.exp(errors),
    )
    prior_steps = np.log((masses * odds_ratios).sum(0) / masses.sum(0))

    ratios = odds_ratios * windows.odds_ratios
    excesses = (ratios - 1) / (1 + windows.probabilities * (ratios - 1))
    noise_variances = observations.noise_variances
    interferences = fields.interferences[windows.field_indexes] * np.minimum(prior.variances, 0.3)
    curvature_variances = constants.CURVATURE_VARIANCE + np.minimum(
        windows.curvature_units**2 * noise_variances, 1
    )
    variances = (
        noise_variances
        + ratios * (interferences + constants.MIN_OBSERVATION_VARIANCE)
        + np.square(ratios * widths) / 12
        + np.minimum(np.square(excesses), np.square(np.maximum(observations.excesses, -1)))
        * curvature_variances
    )
    exponents = np.square(observations.excesses - excesses) / (-2 * variances)
    masses *= np.exp(np.maximum(exponents - exponents.max(0), MIN_LOG_LIKELIHOOD))
    masses /= np.sqrt(variances)
    masses /= masses.sum(0)

    steps = np.log((masses * odds_ratios).sum(0))
    # Without this, a weight that gets no information would rise in every window.
    ignorances = noise_variances / (noise_variances + 1 + prior.variances)
    steps -= prior_steps * ignorances ** (1 / constants.PRIOR_MEAN_CORRECTION)
    means = (masses * errors).sum(0)
    # The grid cuts off the prior's tails, which must not count as information.
    min_variances = prior.variances * noise_variances / (noise_variances + 100 * prior.variances)
    variances = np.maximum((masses * np.square(errors - means)).sum(0), min_variances)
    return np.where(windows.is_intercept, means, steps), variances


def _compute_prior_density(
    errors: Float32Array, prior: Prior, windows: CycleWindows, fields: Fields
) -> Float32Array:
    true_weights, field_indexes = prior.weights + errors, windows.field_indexes
    end_rates = constants.CAMPAIGN_END_RATE / (
        1 + np.exp(3 * (constants.CAMPAIGN_THRESHOLD - prior.weights))
    )
    excess_variances = windows.is_intercept * np.maximum(
        prior.variances - constants.INTERCEPT_CORE_VARIANCE, 0
    )
    error_probabilities = np.minimum(excess_variances / constants.INTERCEPT_ERROR_VARIANCE, 0.6)
    density = _compute_density(
        errors + prior.variances / 2 * ~windows.is_intercept,
        prior.variances - excess_variances,
        1 - error_probabilities,
    )
    for distances, variances, probabilities in (
        (
            errors,
            prior.variances + constants.SHIFT_VARIANCE,
            fields.shift_rates[field_indexes] * prior.durations,
        ),
        (
            true_weights - constants.CAMPAIGN_WEIGHT,
            constants.CAMPAIGN_VARIANCE,
            fields.campaign_rates[field_indexes] * prior.durations,
        ),
        (
            true_weights,
            fields.reset_variances[field_indexes],
            end_rates * prior.durations + error_probabilities,
        ),
    ):
        density += _compute_density(distances, variances, probabilities)
    return density


def _compute_density(
    distances: Float32Array, variances: Float32Array | float, probabilities: Float32Array | float
) -> Float32Array:
    """Return a normal density times `probabilities`. The floor avoids slow subnormal numbers."""
    exponents = np.maximum(np.square(distances) * (-0.5 / variances), -30)
    return np.asarray(np.exp(exponents) * (probabilities / variances**0.5), np.float32)
