"""The corrections of the level in releases 0.4.0 and 0.5.0."""

import math

import numpy as np

from meshwell.arrays import Float32Array, Float64Array
from meshwell.features import LabelCode
from meshwell.local_model.replay import apply_sigmoid
from meshwell.local_model.training_set import TrainingSet

RECENT_SQUARED_SCORE, LEVEL_SQUARED_SCORE = 8.0, 2.0
MAX_LEVEL_FACTOR, MAX_SCORE_FACTOR, MAX_MERCHANT_SHARE = 1.3, 10.0, 0.01
MAX_MERCHANT_FRAUD_SHARE, MIN_COUNTED_FRAUD_COUNT, MIN_COUNTED_REPORT_COUNT = 0.05, 5.0, 10
MIN_REPORTED_LEVEL, MIN_TRAINED_DEVIATION, DECLARED_REPORT_COUNT = 0.95, 0.3, 20
STEP_COUNT, TOLERANCE = 12, 0.02


def sum_scores(weights: Float32Array | Float64Array, logits: Float32Array) -> float:
    return float(weights @ apply_sigmoid(logits)) + 1e-9


def estimate_level_noise(
    rows: TrainingSet, logits: Float32Array, reference: Float32Array, half_score: float
) -> float:
    """Return how much of the level of `logits` over `reference`, on the last rows, is chance."""
    fitted, expected = (sum_scores(rows.weights[-len(x) :], x) for x in (logits, reference))
    squared_score = (fitted - expected) ** 2 / max(fitted, expected)
    return half_score / (half_score + squared_score) * math.log(fitted / expected)


def bound_level(rows: TrainingSet, logits: Float32Array, snapshot_logits: Float32Array) -> float:
    """Return the bias that keeps the validation `logits` near a rate that no merchant decides."""
    merchants, start = rows.sources, len(snapshot_logits) - len(logits)
    counts = np.bincount(merchants[start:], rows.evidence[start:], merchants.max() + 1)
    is_minor = counts <= MAX_MERCHANT_FRAUD_SHARE * counts.sum()
    weights = (rows.weights * (rows.is_ordinary | is_minor[merchants])).astype(float)
    earlier_shares, shares = (
        np.bincount(merchants[part], weights[part], len(counts)) / (weights[part].sum() + 1e-30)
        for part in (slice(start), slice(start, None))
    )
    weights /= np.maximum(1, shares / earlier_shares.clip(MAX_MERCHANT_SHARE))[merchants]
    frauds, recent_weights, total = weights * rows.is_fraud, weights[start:], weights.sum()
    if not (recent_weights * ~rows.is_fraud[start:]).any():
        return 0.0
    snapshot_rate = sum_scores(weights, snapshot_logits) / total
    has_reports = (rows.codes == LabelCode.FRAUD_REPORT.value).any()
    is_uncertain = has_reports and rows.is_fraud.sum() < MIN_COUNTED_REPORT_COUNT
    prior_weight = min(LEVEL_SQUARED_SCORE / snapshot_rate, math.inf if is_uncertain else total)
    rate = (frauds.sum() + prior_weight * snapshot_rate) / (total + prior_weight)
    recent_total = recent_weights.sum() + RECENT_SQUARED_SCORE / rate
    rates = [rate, (frauds[start:].sum() + RECENT_SQUARED_SCORE) / recent_total]
    rates += [frauds.sum() / total] * (not is_uncertain)
    rates += [snapshot_rate] * bool(snapshot_rate * total < MIN_COUNTED_FRAUD_COUNT)
    low, high, bias = min(rates) / MAX_LEVEL_FACTOR, max(rates) * MAX_LEVEL_FACTOR, 0.0
    for _ in range(STEP_COUNT):
        scores = apply_sigmoid(logits + bias)
        level = np.average(scores, weights=recent_weights)
        capped_level = np.average(scores.clip(max=MAX_SCORE_FACTOR * high), weights=recent_weights)
        bias += (step := math.log(max(1, low / level) * min(1, high / capped_level)))
        if abs(step) < TOLERANCE:
            break
    return bias


def estimate_shortfall(
    rows: TrainingSet, logits: Float32Array, snapshot_logits: Float32Array, version: int
) -> float:
    """Return the bias on the validation `logits` for unreported fraud, which may be negative."""
    start = len(snapshot_logits) - len(logits)
    is_unlabelled = rows.codes[start:] == LabelCode.TRANSACTION.value
    if 2 * is_unlabelled.sum() <= (~rows.is_fraud[start:]).sum():
        return 0.0
    counts = rows.counts[start:] * ~rows.is_flood[start:]
    level, floor = (sum_scores(counts, item) for item in (logits, snapshot_logits[start:]))
    if version == 3:
        ratio = sum_scores(rows.weights, snapshot_logits) / float(
            rows.weights @ rows.is_fraud + 1e-9
        )
        floor = min(floor, ratio * level) if np.ptp(snapshot_logits) else level
    elif snapshot_logits.std() <= MIN_TRAINED_DEVIATION:
        label_count = float(rows.evidence @ (rows.codes == LabelCode.FRAUD.value))
        young_floor = min(
            floor / (1 + label_count / DECLARED_REPORT_COUNT), rows.unseen_factor * level
        )
        floor = max(floor / (1 + float(rows.evidence.sum()) / DECLARED_REPORT_COUNT), young_floor)
    return math.log(MIN_REPORTED_LEVEL * floor / level)
