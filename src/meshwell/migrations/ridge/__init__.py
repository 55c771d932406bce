"""Releases 0.4.0 and 0.5.0 stored rows but no weights, and fitted ridge regressions at each start.

That fit runs a last time, so that the scores continue from its weights. Its constants are those of
the releases, and must not change. journal/local-refit.md explains the fit.
"""

import math
from collections.abc import Sequence

import numpy as np

from meshwell.arrays import Float32Array, Float64Array, IntArray
from meshwell.features.scores import MAX_LOGIT
from meshwell.local_model.fit import add_shortfall, fit_blend
from meshwell.local_model.replay import apply_sigmoid, count_simultaneous_floods
from meshwell.local_model.sample import MIN_LARGE_FIELD_SIZE
from meshwell.local_model.training_set import TrainingSet
from meshwell.migrations.ridge import levels
from meshwell.migrations.ridge.regressions import compute_log_ratios, fit_regression

CORRECTION_VARIANCE, ALONE_VARIANCE = 0.05, 0.15
VALIDATION_SHARE, MAX_VALIDATION_FRAUD_COUNT, MIN_EXPOSURE_FACTOR = 0.2, 1_000, 0.5
# Of the intercept, the correction, training alone, a large field's correction, and a ratio.
BLEND_PRIORS = (
    (0, 1, 0, -math.inf),
    (0.6, 20, 0, 0.6),
    (0.15, 20, 0, 0),
    (-0.1, 20, 0, -math.inf),
    (0.06, 50, 25, 0),
)
MAX_BLEND_MERCHANT_SHARE, SOURCE_HALF_LIFE_SHARE, BISECTION_STEP_COUNT = 0.1, 0.1, 12


def fit_earlier_weights(
    version: int,
    field_sizes: Sequence[int],
    base_rate: float,
    rows: TrainingSet,
    snapshot: Float32Array,
    row_shares: Float32Array,
) -> Float32Array:
    """Return the parameters with which the release that stored `version` would start."""
    sizes, snapshot = np.array(field_sizes), snapshot.clip(-MAX_LOGIT, MAX_LOGIT)
    arguments = snapshot, sizes, math.log(base_rate / (1 - base_rate)), row_shares, version
    weights = _fit_rows(rows, *arguments)
    if version == 3 or not (is_major := (factors := _limit_merchant_evidence(rows)) < 1).any():
        return weights
    # A merchant with a flood keeps its level from that fit, and a second one gives all else.
    limited_rows = rows._replace(weights=rows.weights * factors, evidence=rows.evidence * factors)
    limited = _fit_rows(limited_rows, *arguments)
    logits, targets = (rows.compute_logits(item)[is_major] for item in (limited, weights))
    counts = rows.counts * np.exp2(-rows.ranks / (SOURCE_HALF_LIFE_SHARE * (rows.ranks[0] + 1)))
    counts, sources = counts[is_major], rows.sources[is_major]
    expected = np.bincount(sources, counts * apply_sigmoid(targets), len(limited))
    terms = np.zeros_like(limited)
    for step in MAX_LOGIT / 2 ** np.arange(1, BISECTION_STEP_COUNT + 1):
        scores = apply_sigmoid(logits + terms[sources])
        terms += step * np.sign(expected - np.bincount(sources, counts * scores, len(limited)))
    return limited + terms


def _limit_merchant_evidence(rows: TrainingSet) -> Float32Array:
    others = min(VALIDATION_SHARE * (rows.evidence @ rows.is_ordinary), MAX_VALIDATION_FRAUD_COUNT)
    counts = np.bincount(rows.sources, rows.evidence * ~rows.is_ordinary)
    flood_counts = count_simultaneous_floods(rows)
    others += VALIDATION_SHARE * (counts.sum() - flood_counts * counts).clip(0)
    limits = (1 + MAX_BLEND_MERCHANT_SHARE * others) / flood_counts
    return np.asarray(limits / np.maximum(limits, counts), np.float32)[rows.sources]


def _split_rows(rows: TrainingSet, version: int) -> tuple[int, int, float]:
    """Return the number of rows with labels before the validation, its first row, and the delay."""
    if len(frauds := np.flatnonzero(rows.is_fraud)) == 0:
        return 0, 0, 0.0
    sums = rows.evidence[frauds[::-1]].cumsum(dtype=float)
    share = min(VALIDATION_SHARE, MAX_VALIDATION_FRAUD_COUNT / sums[-1])
    count = 1 + int(sums.searchsorted(share * sums[-1]))
    start = int(frauds[-count - 1]) + 1 if len(frauds) > count else 0
    if version > 3:
        exposures = (rows.weights * ~rows.is_fraud).cumsum(dtype=float)
        limit = (1 - MIN_EXPOSURE_FACTOR * share) * exposures[-1]
        start = min(start, int(exposures.searchsorted(limit)))
    delay_s = float(np.median(rows.delays[frauds[frauds >= start]]))
    return (
        max(int(rows.times.searchsorted(rows.times[start] - delay_s)), start // 2),
        start,
        delay_s,
    )


def _compute_fraud_shares(
    row_shares: Float32Array, weights: Float64Array, sizes: IntArray
) -> Float64Array:
    shares = row_shares * np.exp(weights.clip(-MAX_LOGIT, MAX_LOGIT))
    return np.asarray(shares / np.add.reduceat(shares, sizes.cumsum() - sizes).repeat(sizes))


def _fit_rows(
    rows: TrainingSet,
    snapshot: Float32Array,
    sizes: IntArray,
    base_logit: float,
    row_shares: Float32Array,
    version: int,
) -> Float32Array:
    """Blend regressions and ratios by how well those of the past predict the newest rows."""
    (past_count, start, delay_s), offsets = (
        _split_rows(rows, version),
        rows.compute_logits(snapshot),
    )
    (past, past_alone), (full, full_alone) = (
        (
            fit_regression(rows, sizes, offsets, count, CORRECTION_VARIANCE),
            fit_regression(rows, sizes, 0 * offsets + base_logit, count, ALONE_VARIANCE),
        )
        for count in (past_count, len(offsets))
    )
    fields = np.flatnonzero((sizes >= MIN_LARGE_FIELD_SIZE) & rows.is_fraud.any())
    shares = [_compute_fraud_shares(row_shares, snapshot + x.weights, sizes) for x in (past, full)]
    ratios = [
        compute_log_ratios(rows, field, (past, full), shares, row_shares, start, delay_s)
        for field in fields.tolist()
    ]
    inputs = [np.ones_like(offsets), past.logits - offsets, past_alone.logits - offsets]
    inputs += list(past.weights[rows.indexes[:, fields].T])
    features = np.vstack([np.array(inputs)[:, start:], *(x for x, _ in ratios)], dtype=np.float32)
    priors = np.repeat(BLEND_PRIORS, [1, 1, 1, len(fields), 2 * len(fields)], axis=0)
    labels = rows.is_fraud[start:].astype(np.float32)
    blend = fit_blend(features, priors, offsets[start:], labels, rows.weights[start:])

    factors = np.full(len(sizes), blend[1])
    factors[fields] += blend[3 : 3 + len(fields)]
    values, past_values = (
        np.asarray((1 - blend[2]) * snapshot + factors.repeat(sizes) * x.weights, np.float32)
        + blend[2] * y.weights.astype(np.float32)
        for x, y in ((full, full_alone), (past, past_alone))
    )
    bias, period = blend[0] + blend[2] * base_logit, slice(past_count or None)
    level, past_level = (
        levels.sum_scores(rows.weights[period], rows.compute_logits(item)[period] + bias)
        for item in (values, past_values)
    )
    values[0] += bias + math.log(past_level / level)
    for logits, reference, half_score in (
        (offsets[start:] + blend @ features, full.logits[start:], levels.RECENT_SQUARED_SCORE),
        (full.logits, offsets, levels.LEVEL_SQUARED_SCORE),
    ):
        values[0] -= levels.estimate_level_noise(rows, logits, reference, half_score)
    ratio_factors = blend[3 + len(fields) :].reshape(-1, 2)
    for field, coefficients, (_, logs) in zip(fields, ratio_factors, ratios, strict=True):
        values += coefficients @ logs * (np.arange(len(sizes)) == field).repeat(sizes)
    if version > 3:
        values[0] += levels.bound_level(rows, rows.compute_logits(values, start), offsets)
    shortfall = levels.estimate_shortfall(
        rows, rows.compute_logits(values, start), offsets, version
    )
    if shortfall > 0:
        add_shortfall(rows, values, offsets, shortfall)
    return np.asarray(values)
