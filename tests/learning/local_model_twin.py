"""The plain twin of `_local_model.c`. `filters` has the arrays of `Filters`, as float64."""

import numpy as np
from scipy.special import expit

from meshwell.learning.local_model_filters import JUMP_END_PROBABILITY, JUMP_FACTORS, MIN_BLEND


def compute_likelihoods(logit, label):
    """Return the label's probability without a jump, and at each level."""
    return expit((2 * label - 1) * (np.clip(logit, -30, 30) + np.log([1, *JUMP_FACTORS])))


def take_kalman_step(means, variances, inputs, gradient, curvature):
    covariances = variances * inputs
    gain = 1 / (1 + curvature * (covariances * inputs).sum())
    return means - covariances * gain * gradient, variances - covariances**2 * gain * curvature


def update_jump_odds(odds, likelihoods, exponent):
    updated = []
    for own_odds in odds:
        other_odds = np.append(1, odds.sum(axis=0) - own_odds)
        ratios = likelihoods[1:] / np.average(likelihoods, weights=other_odds)
        factors = 1 + abs(exponent) * (np.maximum(ratios, 1 / ratios) - 1)
        factors **= np.sign(exponent * np.log(ratios))
        updated.append(own_odds * factors / (1 + JUMP_END_PROBABILITY * own_odds @ factors))
    return np.array(updated) + 1e-12


def learn_row(filters, snapshot, row, label, weight):
    """Return the local, snapshot and alone logits from before the update."""
    snapshot_logit, logits = snapshot[row].sum(), np.zeros(2)
    for index, offset in enumerate([snapshot_logit, 0]):
        means, variances = filters.means[:, index], filters.variances[:, index]
        odds = filters.jump_odds[row, :, index]
        level_odds = np.append(1, odds.sum(axis=0))
        likelihoods = [compute_likelihoods(offset + means[row].sum(), value) for value in (0, 1)]
        logits[index] = np.log(level_odds @ likelihoods[1]) - np.log(level_odds @ likelihoods[0])
        posterior = level_odds * likelihoods[label] / (level_odds @ likelihoods[label])
        gradient = weight * posterior @ (likelihoods[1] - label)
        curvature = max(0, weight) * posterior @ (likelihoods[0] * likelihoods[1])
        means[row], variances[row] = take_kalman_step(
            means[row], variances[row], 1, gradient, curvature
        )
        exponent = np.trunc(weight) if label else weight
        filters.jump_odds[row, :, index] = update_jump_odds(odds, likelihoods[label], exponent)
    inputs = logits - snapshot_logit
    local_logit = snapshot_logit + filters.blend_means @ inputs
    probability = expit(local_logit)
    means, filters.blend_variances = take_kalman_step(
        filters.blend_means,
        filters.blend_variances,
        inputs,
        weight * (probability - label),
        max(0, weight) * probability * (1 - probability),
    )
    filters.blend_means = means.clip(MIN_BLEND, 1)
    return np.clip([local_logit, snapshot_logit, logits[1]], -30, 30)
