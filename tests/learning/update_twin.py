"""native/_update.c and _contribution.c in NumPy."""

import numpy as np

from meshwell.learning import constants
from meshwell.learning.common_errors import MAX_RATIO, MIN_RATIO, SIGNIFICANCE_DEVIATIONS
from meshwell.learning.contribution import MIN_FLOOD_WEIGHT
from meshwell.learning.exposures import MAX_LOG_EXPOSURE
from meshwell.learning.posterior import Observations
from meshwell.learning.update import MAX_EXCESS, MAX_SIGNIFICANT_EXCESS
from meshwell.privacy import COUNT_GAIN


def create_observations(sums, windows, intercept_index):
    scores, curvatures, variances, inflation, row_snr = sums
    deviations = np.sqrt(inflation * variances)
    curvatures = np.maximum(curvatures, scores - 4 * deviations)
    low, high = constants.FRAUD_DEVIATIONS
    row_shares = ((-scores / deviations - low) / (high - low)).clip(0, windows.volumes > 1)
    curvatures = np.maximum(curvatures, row_shares * -scores / MAX_SIGNIFICANT_EXCESS)
    curvatures = np.maximum(curvatures, (np.abs(scores) + deviations) / MAX_EXCESS)
    variances = np.square(deviations / curvatures)
    fraud_snrs = (
        constants.FRAUD_SIZE_FACTOR * row_snr * windows.allocation_sums / windows.cycle_counts
    )
    fraud_sizes = np.minimum(fraud_snrs * deviations / curvatures, 0.9 * variances)
    factor = 2 if intercept_index else 10
    doubts = np.square(np.minimum(factor * windows.curvature_units**2 * variances, 30))
    variances /= row_shares + (1 - row_shares) / (1 + doubts)
    return Observations(-scores / curvatures, variances, fraud_sizes)


def update_exposures(log_exposures, windows, snrs, is_measured):
    noises = windows.curvature_units
    snrs = np.maximum(snrs, 0)
    upper_bounds = np.hypot(snrs, constants.EXPOSURE_NOISE_DEVIATIONS * noises)
    volumes = (
        np.where(windows.is_intercept, windows.allocation_sums, windows.volumes)
        / windows.odds_ratios
    )
    log_ratios = np.log(upper_bounds / volumes) - log_exposures[windows.indexes]
    signals = np.square(np.maximum(np.minimum(windows.snrs, 1e6), snrs))
    gains = 1 - (1 - constants.EXPOSURE_SMOOTHING) / (1 + np.square(log_ratios))
    gains *= is_measured * signals / (signals + np.square(noises))
    log_exposures[windows.indexes] = np.clip(
        log_exposures[windows.indexes] + gains * log_ratios, -MAX_LOG_EXPOSURE, MAX_LOG_EXPOSURE
    )


def take_common_ratios(start_totals, totals, windows):
    sums = (totals - start_totals[windows.indexes]).T
    max_volumes = np.where(sums[2] > 0, sums[1] + np.sqrt(sums[2]), np.inf)
    start_totals[windows.indexes], sums = totals, sums + 1e-9
    excesses = shrink_excesses(sums[0] / sums[1], sums[2] / sums[1] ** 2)
    return np.float32([1 + excesses * ~windows.is_intercept, max_volumes])


def shrink_excesses(excesses, variances):
    signals = np.maximum(excesses**2 - SIGNIFICANCE_DEVIATIONS**2 * variances, 0)
    excesses = excesses * signals / (signals + variances) / (1 + variances**2)
    return np.asarray(excesses.clip(MIN_RATIO - 1, MAX_RATIO))


def compute_weighted_sums(count_sums, noised, windows, noise_multiplier, min_weight):
    errors = np.maximum(np.abs(noised.gradients) - 3 * noise_multiplier, 0)
    counts = estimate_counts(
        count_sums, noised.counts / COUNT_GAIN + errors, windows, noise_multiplier
    )
    expected = counts * windows.probabilities * (1 - windows.probabilities)
    noise_variance = noise_multiplier**2
    weights = expected / (noise_variance + constants.LABEL_VARIANCE * expected)
    has_floor = windows.is_long | windows.is_intercept | (windows.weights > MIN_FLOOD_WEIGHT)
    np.maximum(weights, min_weight, out=weights, where=has_floor)
    curvatures = noised.curvatures * windows.curvature_units
    variances = noise_variance + constants.LABEL_VARIANCE * np.maximum(curvatures, 0)
    return weights * np.stack([noised.gradients, curvatures, weights * variances])


def estimate_counts(count_sums, counts, windows, noise_multiplier):
    volumes = windows.volumes
    sums = constants.COUNT_RETENTION * count_sums.take(windows.indexes, axis=1)
    sums += volumes * counts, volumes * volumes + 1e-30
    count_sums[:, windows.indexes] = sums
    gains = volumes / sums[1]
    estimates = np.maximum(gains * sums[0], 1e-6)
    variances = (noise_multiplier / COUNT_GAIN) ** 2 * gains * volumes
    return np.asarray(estimates / (1 + constants.COUNT_SHRINKAGE * variances / estimates**2))
