"""Bounds the level of the fitted model by fraud counts that no exposure factor has changed.

The rows are divided into periods with equal matured exposure. The level must lie between the
counted rates of the median period and of the newest rows. So a burst or missing labels in a
minority of the periods only widen the bounds, and a real change of the rate stays within them.
"""

import math

import numpy as np

from meshwell.arrays import Float32Array, Float64Array
from meshwell.local_model.replay import apply_sigmoid
from meshwell.local_model.training_set import TrainingSet

PERIOD_COUNT = 5
PRIOR_FRAUD_COUNT = 5.0  # is added to the observed and to the expected frauds of each period
LOG_TOLERANCE = 0.1


def compute_bias_bounds(rows: TrainingSet, values: Float32Array) -> tuple[float, float]:
    """Return the lowest and highest change of the bias of `values` that the counts allow."""
    counts = rows.raw_counts * (rows.flood_factors == 1)
    frauds, controls = counts * rows.is_fraud, counts * rows.maturities * ~rows.is_fraud
    if not (frauds.any() and controls.any()):
        return -math.inf, math.inf
    periods = (PERIOD_COUNT * controls.cumsum() / (controls.sum() + 1)).astype(np.int64)
    # After a rise of the rate, the newest rows are fewer than a period.
    is_newest = frauds.cumsum(dtype=float) > (1 - 1 / PERIOD_COUNT) * frauds.sum(dtype=float)
    is_newest &= periods == PERIOD_COUNT - 1

    def sum_periods(terms: Float64Array) -> Float64Array:
        return np.append(np.bincount(periods, terms, PERIOD_COUNT), terms @ is_newest)

    exposures = frauds + controls
    expected = exposures * apply_sigmoid(rows.compute_logits(values))
    # The high score of a burst's source must not lower the others, so the bounds also cover the
    # estimate in which that source has the mean score of the ordinary rows.
    scales = sum_periods(exposures) / (sum_periods(exposures * rows.is_ordinary) + 1e-9)
    estimates = np.array([sum_periods(expected), scales * sum_periods(expected * rows.is_ordinary)])
    errors = np.log((sum_periods(frauds) + PRIOR_FRAUD_COUNT) / (estimates + PRIOR_FRAUD_COUNT))
    # A burst that is shorter than two periods can still raise the counts of three.
    ordered, newest = np.sort(errors[:, :-1]), errors[:, -1]
    lowest = min(ordered[:, PERIOD_COUNT // 2 - 1].min(), newest.min())
    highest = max(ordered[:, PERIOD_COUNT // 2].max(), newest.max())
    return float(lowest - LOG_TOLERANCE), float(highest + LOG_TOLERANCE)
