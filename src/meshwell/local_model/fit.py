"""Fits the local model to a training set. journal/local-refit.md has the measurements.

The parts are the snapshot, a ridge regression that *corrects* it, one that is trained *alone*, and
the recent fraud ratios of the large fields. Their blend is fitted on the newest rows, with each
part limited to what was known before: so a burst that is reported late is not taken for foresight.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from meshwell.arrays import Float32Array, Float64Array, IntArray
from meshwell.features.scores import MAX_LOGIT
from meshwell.local_model.ratios import PRIOR_FRAUD_COUNT, compute_ratios
from meshwell.local_model.training_set import TrainingSet
from meshwell.native import _local_model

# The lanes of the regressions. The last two do not see the validation rows.
CORRECTION, ALONE, PAST_CORRECTION, PAST_ALONE = range(4)
BIAS_VARIANCE, INITIAL_VARIANCE, VARIANCE_RANGE = 4.0, 0.2, (0.01, 4.0)
COLD_SWEEP_COUNT = 12
VALIDATION_SHARE, MAX_VALIDATION_FRAUD_COUNT = 0.25, 1_000
MIN_LARGE_FIELD_SIZE = 100
# Means and precisions for the intercept, the correction, training alone, a large field's further
# share of the correction, and each ratio.
BLEND_PRIORS = ((0.0, 1.0), (0.6, 10.0), (0.15, 10.0), (-0.1, 10.0), (0.05, 20.0))
BLEND_STEP_COUNT, BLEND_TOLERANCE = 12, 0.02
MAX_UPDATED_EXPECTED_COUNT = 1.0


class StreamLosses(NamedTuple):
    """Mean log losses on the newest rows, of models that were fitted without their labels."""

    local: float
    snapshot: float
    alone: float
    base_rate: float
    fraud_count: float  # among those rows


class Regressions(NamedTuple):
    weights: Float32Array  # by parameter and lane
    field_variances: Float32Array


@dataclass
class Fit:
    """The model's weights are `snapshot_factor * snapshot + weights`."""

    snapshot_factor: float
    weights: Float32Array
    # With these, `pack_rows` follows new frauds at rare parameters until the next fit.
    fraud_sums: Float32Array
    ratio_coefficients: Float32Array
    regressions: Regressions | None = None
    blend: Float32Array | None = None
    losses: StreamLosses | None = None


def create_empty_fit(field_sizes: Sequence[int]) -> Fit:
    count = sum(field_sizes)
    sums = np.full((count, 2), np.inf, np.float32)
    return Fit(1.0, np.zeros(count, np.float32), sums, np.zeros((len(field_sizes), 2), np.float32))


def fit_model(
    rows: TrainingSet,
    snapshot: Float32Array,
    field_sizes: Sequence[int],
    base_rate: float,
    row_shares: Float32Array,
    previous: Fit | None,
    change: float,
) -> Fit:
    """Starting from `previous` saves time. `change`, from 0 to 1, is how much it is outdated."""
    labels, frauds = rows.is_fraud.astype(np.float32), np.flatnonzero(rows.is_fraud)
    validation_count = min(math.ceil(VALIDATION_SHARE * len(frauds)), MAX_VALIDATION_FRAUD_COUNT)
    # The period starts just after a fraud: starting with one would bias its rate.
    start = int(frauds[-validation_count - 1]) + 1 if len(frauds) > 1 else 0
    delay_s = float(np.median(rows.delays[frauds[-validation_count:]])) if len(frauds) else 0.0
    past_count = int(rows.times.searchsorted(rows.times[start] - delay_s))
    past_count = max(past_count, start // 2)
    offsets = np.zeros((len(snapshot), 4), np.float32)
    offsets[:, CORRECTION] = offsets[:, PAST_CORRECTION] = snapshot
    offsets[0, [ALONE, PAST_ALONE]] = math.log(base_rate / (1 - base_rate))
    initial = previous.regressions if previous else None
    sweep_count = max(1, round(COLD_SWEEP_COUNT * (change if initial else 1)))
    regressions, logits = _fit_regressions(
        rows, offsets, field_sizes, past_count, initial, sweep_count
    )
    sizes, validation = np.array(field_sizes), slice(start, None)
    fields = np.flatnonzero(sizes >= MIN_LARGE_FIELD_SIZE) if len(frauds) else sizes[:0]
    snapshot_logits = _sum_weights(rows, offsets)[:, CORRECTION].copy()
    parts = np.ascontiguousarray(logits.T) - snapshot_logits
    past_correction = regressions.weights[:, PAST_CORRECTION].copy()
    inputs: list[Float32Array] = [
        np.ones((1, len(labels) - start), np.float32),
        parts[PAST_CORRECTION:, start:],
    ]
    if len(fields):
        corrected = snapshot + regressions.weights[:, CORRECTION]
        probabilities = _apply_sigmoid(parts[[PAST_CORRECTION, CORRECTION]] + snapshot_logits)
        ratios = compute_ratios(
            rows,
            fields,
            probabilities,
            [
                _compute_fraud_shares(row_shares, item, sizes)
                for item in (snapshot + past_correction, corrected)
            ],
            row_shares,
            start,
            delay_s,
        )
        inputs += [past_correction.take(rows.columns[fields, start:]), ratios.past_logs]
    features = np.concatenate(inputs)
    priors = np.repeat(BLEND_PRIORS, [1, 1, 1, len(fields), 2 * len(fields)], axis=0)
    validation_rows = snapshot_logits[validation], labels[validation], rows.weights[validation]
    blend = _fit_blend(features, priors, *validation_rows, previous.blend if previous else None)
    local_logits = snapshot_logits[validation] + blend @ features

    fit = create_empty_fit(field_sizes)
    fit.regressions, fit.blend, fit.snapshot_factor = regressions, blend, 1 - float(blend[2])
    factors = np.full(len(sizes), blend[1])
    factors[fields] += blend[3 : 3 + len(fields)]
    blended = regressions.weights[:, ::2] * factors.repeat(sizes)[:, None]
    blended += blend[2] * regressions.weights[:, 1::2]
    blended[0] += blend[0] + blend[2] * offsets[0, ALONE]
    fit.weights += blended[:, 0]
    # The intercept is that of the past regressions, so the full ones are brought to their level.
    sums = _sum_weights(rows, np.tile(blended, 2))[: past_count or None].T[:2]
    sums = sums + fit.snapshot_factor * snapshot_logits[: past_count or None]
    level, past_level = _apply_sigmoid(sums) @ rows.weights[: past_count or None] + 1e-9
    fit.weights[0] += math.log(past_level / level)
    if len(fields):
        fit.ratio_coefficients[fields] = blend[3 + len(fields) :].reshape(-1, 2)
        coefficients = fit.ratio_coefficients.T.repeat(sizes, axis=1)
        fit.weights += (coefficients * np.log(ratios.observed / ratios.expected)).sum(0)
        is_rare = ratios.expected[0] < MAX_UPDATED_EXPECTED_COUNT + PRIOR_FRAUD_COUNT
        fit.fraud_sums[:] = np.where(is_rare, ratios.observed, np.inf).T
    if len(frauds):
        candidates = local_logits, snapshot_logits[validation], logits[validation, PAST_ALONE]
        fit.losses = _compute_losses(candidates, labels[validation], rows.weights[validation])
    return fit


def _compute_fraud_shares(
    row_shares: Float32Array, weights: Float32Array, sizes: IntArray
) -> Float32Array:
    """Return each parameter's share of the expected frauds, if the fields were independent."""
    shares = row_shares * np.exp(weights.clip(-MAX_LOGIT, MAX_LOGIT))
    totals = np.add.reduceat(shares, sizes.cumsum() - sizes) + 1e-30
    return np.asarray(shares / totals.repeat(sizes))


def _apply_sigmoid(logits: Float32Array) -> Float32Array:
    return np.asarray(1 / (1 + np.exp(-logits.clip(-MAX_LOGIT, MAX_LOGIT))))


def _sum_weights(rows: TrainingSet, weights: Float32Array) -> Float32Array:
    sums = np.zeros((len(rows.times), 4), np.float32)
    _local_model.sum_weights(rows.columns, weights, sums)
    return sums


def _fit_regressions(
    rows: TrainingSet,
    offsets: Float32Array,
    field_sizes: Sequence[int],
    past_count: int,
    previous: Regressions | None,
    sweep_count: int,
) -> tuple[Regressions, Float32Array]:
    """Also return the logits by row and lane."""
    row_weights = rows.weights.repeat(4).reshape(-1, 4)
    row_weights[past_count:, PAST_CORRECTION:] = 0
    labels, bounds = rows.is_fraud.astype(np.float32), np.cumsum([0, *field_sizes])
    if previous:
        weights, variances = previous.weights.copy(), previous.field_variances.copy()
    else:
        weights = np.zeros_like(offsets)
        variances = np.full((len(field_sizes), 4), INITIAL_VARIANCE, np.float32)
        variances[0] = BIAS_VARIANCE
    odds = np.exp(_sum_weights(rows, offsets + weights).clip(-MAX_LOGIT, MAX_LOGIT))
    arguments = labels, row_weights, odds, weights
    if not previous:  # Otherwise the first fields would take up the error of the level.
        _local_model.fit_regressions(
            rows.columns[:1], bounds[:2], *arguments, variances[:1], VARIANCE_RANGE, 8
        )
    _local_model.fit_regressions(
        rows.columns, bounds, *arguments, variances, VARIANCE_RANGE, sweep_count
    )
    return Regressions(weights, variances), np.log(odds.clip(1e-20, 1e20))


def _fit_blend(
    features: Float32Array,
    priors: Float64Array,
    offsets: Float32Array,
    labels: Float32Array,
    weights: Float32Array,
    previous: Float32Array | None,
) -> Float32Array:
    """Return the coefficients of a ridge regression on `features`, by Newton's method."""
    means, precisions = priors.T.astype(np.float32)
    blend = previous if previous is not None and len(previous) == len(means) else means
    for _ in range(BLEND_STEP_COUNT):
        probabilities = _apply_sigmoid(offsets + blend @ features)
        hessian = (features * (weights * probabilities * (1 - probabilities))) @ features.T
        gradient = features @ (weights * (labels - probabilities)) - precisions * (blend - means)
        step = np.linalg.solve(hessian.astype(float) + np.diag(precisions), gradient)
        blend = (blend + step / max(1, np.abs(step).max())).astype(np.float32)
        if np.abs(step).max() < BLEND_TOLERANCE:
            break
    return np.asarray(blend)


def _compute_losses(
    candidates: Sequence[Float32Array], labels: Float32Array, weights: Float32Array
) -> StreamLosses:
    total, fraud_weight = float(weights.sum()), float(weights @ labels)
    logits = np.array(candidates).clip(-MAX_LOGIT, MAX_LOGIT)
    local, snapshot, alone = ((np.log1p(np.exp(logits)) - labels * logits) @ weights).tolist()
    rate = (fraud_weight + 0.5) / (total + 1)
    base_rate = -fraud_weight * math.log(rate) - (total - fraud_weight) * math.log1p(-rate)
    means = (loss / total for loss in (local, snapshot, alone, base_rate))
    return StreamLosses(*means, fraud_count=float(labels.sum()))  # type: ignore[misc]
