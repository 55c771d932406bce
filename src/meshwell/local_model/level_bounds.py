"""Bounds the level of the fitted model by fraud counts that no exposure factor has changed.

The rows are divided into periods with equal matured exposure. The level must lie between the
counted rates of the median period and of the newest rows. So a burst or missing labels in a
minority of the periods only widen the bounds, and a real change of the rate stays within them.
"""

import math

import numpy as np

from meshwell.arrays import Float32Array, Float64Array
from meshwell.local_model.replay import apply_sigmoid
from meshwell.local_model.sample import MAX_INDEPENDENT_FRAUD_COUNT
from meshwell.local_model.training_set import TrainingSet

PERIOD_COUNT = 5
PRIOR_FRAUD_COUNT = 5.0  # is added to the observed and to the expected frauds of each period
LOG_TOLERANCE, MIN_CERTAIN_RATE = 0.1, 0.25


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
        return np.append(np.bincount(periods, terms, PERIOD_COUNT), terms[is_newest].sum())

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


def raise_certain_values(
    rows: TrainingSet, values: Float32Array, row_counts: Float32Array, recent_start: int
) -> None:
    """Raise each value with a high fraud rate by the exact `row_counts` to that rate.

    A sampled control stands for many rows, so the sample cannot tell such rates apart.
    """
    # The frauds of a flood or burst count only for its source.
    indexes, counts = rows.indexes[rows.is_fraud], rows.counts[rows.is_fraud]
    is_counted = (indexes == rows.sources[rows.is_fraud, None]) & (indexes > 0)
    is_counted |= rows.is_ordinary[rows.is_fraud, None]
    sums = np.bincount(indexes.ravel(), (is_counted * counts[:, None]).ravel(), len(values))
    rates = sums / (np.maximum(sums, row_counts) + PRIOR_FRAUD_COUNT)
    is_certain = (sums > MAX_INDEPENDENT_FRAUD_COUNT) & (rates > MIN_CERTAIN_RATE)
    # At a high fraud rate most values are certain, so one pass groups the rows of all.
    row_numbers, fields = is_certain[rows.indexes[recent_start:]].nonzero()
    keys = rows.indexes[recent_start + row_numbers, fields]
    order = keys.argsort(kind="stable")
    certain_indexes, starts = np.unique(keys[order], return_index=True)
    groups = np.split(recent_start + row_numbers[order], starts)[1:]
    for index, recent in zip(certain_indexes, groups, strict=True):
        exposures, is_fraud = rows.counts[recent] * rows.maturities[recent], rows.is_fraud[recent]
        # Legitimate rows after its last fraud may show that the frauds have ended.
        if (
            is_fraud.any()
            and exposures[np.flatnonzero(is_fraud)[-1] :][1:].sum() < PRIOR_FRAUD_COUNT
        ):
            shares = exposures / exposures.sum()
            rate = min(rates[index], shares[is_fraud].sum())
            logit = (shares * values[rows.indexes[recent]].sum(1)).sum()
            values[index] += max(0.0, math.log(rate / (1 - rate)) - logit)
