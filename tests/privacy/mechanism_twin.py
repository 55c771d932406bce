"""native/_mechanism.c in NumPy, for finite inputs."""

import math

import numpy as np
from scipy.special import expit

from meshwell.features import LabelCode
from meshwell.privacy.groups import GROUP_COUNT, GROUP_SHARE, NO_GROUP
from meshwell.privacy.mechanism import (
    COUNT_GAIN,
    GRID_RESOLUTION,
    PROBABILITY_CLIP,
    REPORT_GAIN,
    TRANSACTION_SIDE_NORM,
)


def compute_sums(weighting, indexes, labels, groups):
    """Return the exact (gradient, curvature, count) sums by parameter, and the groups' sums."""
    weights, allocations, gains = (np.float64(values) for values in weighting[:3])
    is_labelled, is_transaction = labels <= LabelCode.FRAUD, labels == LabelCode.TRANSACTION
    indexes = indexes.astype(np.int64)
    indexes[:, 0] = np.where(is_labelled, 0, len(weights) - 1)
    probabilities = expit(weights[indexes].sum(1).clip(-30, 30))
    row_weights = REPORT_GAIN * np.minimum(1, PROBABILITY_CLIP / probabilities)
    kinds = [is_labelled, is_transaction]
    gradients = np.select(
        kinds, [probabilities - labels, row_weights * probabilities], -row_weights
    )
    side_norms = np.select(kinds, [np.sqrt(1 - gradients**2), TRANSACTION_SIDE_NORM], 0)[:, None]
    curvatures = probabilities * (1 - probabilities) * np.where(is_labelled, 1, row_weights)
    max_curvatures = side_norms * np.sqrt(1 - COUNT_GAIN**2)
    channels = (
        gradients[:, None],
        np.clip(curvatures[:, None] * gains[indexes], 0, max_curvatures),
        COUNT_GAIN * side_norms,
    )
    shares = allocations[indexes].clip(1e-6, 1e6)
    shares /= np.linalg.norm(shares, axis=1, keepdims=True)
    is_grouped = (weighting.is_grouped & (groups != NO_GROUP))[indexes]
    counts = is_grouped.sum(1, keepdims=True)
    norms = np.sqrt(1 + GROUP_SHARE * (counts > 0))
    sums = [
        np.bincount(indexes.ravel(), (shares / norms * row).ravel(), len(weights))
        for row in channels
    ]
    group_terms = (is_grouped * np.sqrt(GROUP_SHARE / counts.clip(1)) / norms * gradients[:, None])[
        is_grouped
    ]
    return np.array(sums), np.bincount(groups[indexes[is_grouped]], group_terms, GROUP_COUNT)


def release_sums(sums, random_source, noise_multiplier):
    """Return the noised (channel, window) `sums`."""
    random_bytes = np.empty(24 * math.ceil(sums.size / 2), np.uint8)
    random_source.fill_bytes(random_bytes)
    high, low, turns = random_bytes.view(np.uint64).reshape(3, -1) * 2.0**-64
    radii = np.sqrt(-2 * np.log(np.minimum(1, high + 2.0**-64 * low + 2.0**-128)))
    angles = 2 * np.pi * turns
    normals = np.concatenate([radii * np.cos(angles), radii * np.sin(angles)])[: sums.size]
    grid_step = noise_multiplier / GRID_RESOLUTION
    steps = np.rint(sums / grid_step + GRID_RESOLUTION * normals.reshape(sums.shape))
    return np.float32(steps * grid_step)
