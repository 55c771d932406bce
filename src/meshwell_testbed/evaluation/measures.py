"""Measures of a model on held-out rows."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float64Array, IndexArray
from meshwell.errors import MeshwellError
from meshwell.features.scores import MAX_LOGIT
from meshwell_testbed.cores import count_usable_cores
from meshwell_testbed.native import _evaluation

ALERT_RATE = 0.005
# A distance between sketches has a relative standard error of 1 / sqrt(2 * SKETCH_SIZE).
SKETCH_SIZE = 400
_GROUP_SIZE = 16

# Shape (model_count, parameter_count), or (parameter_count,) for one model.
Models = NDArray[np.floating[Any]]


@dataclass(frozen=True)
class Holdout:
    """`targets` are labels, or true probabilities, which give each measure's expected value."""

    indexes: IndexArray
    targets: Float64Array


def create_thread_pool(thread_count: int | None) -> ThreadPoolExecutor:
    """Default to the usable cores, up to the 12 past which the interpreter lock is the limit."""
    return ThreadPoolExecutor(thread_count or min(12, count_usable_cores()))


def compute_logits(parameters: Models, indexes: IndexArray) -> Float64Array:
    logits: Float64Array = parameters.take(indexes).sum(axis=1, dtype=np.float64)
    return logits


def compute_row_losses(logits: Float64Array, targets: Float64Array) -> Float64Array:
    logits = np.clip(logits, -MAX_LOGIT, MAX_LOGIT)
    losses: Float64Array = np.logaddexp(0, logits) - targets * logits
    return losses


def compute_log_loss(logits: Float64Array, targets: Float64Array) -> float:
    return float(compute_row_losses(logits, targets).mean())


def compute_base_loss(targets: Float64Array, prediction: float | None = None) -> float:
    """Return the log loss of a constant `prediction`, by default the best one."""
    rate = targets.mean()
    prediction = rate if prediction is None else prediction
    return float(-rate * np.log(prediction) - (1 - rate) * np.log1p(-prediction))


def compute_auc(scores: Float64Array, labels: NDArray[Any]) -> float:
    """Return the probability that label 1 scores higher than label 0. A tie counts half."""
    negatives, positives = np.sort(scores[labels == 0]), scores[labels == 1]
    ranks = negatives.searchsorted(positives) + negatives.searchsorted(positives, "right")
    return float(ranks.mean() / (2 * len(negatives)))


def compute_ranking_quality(
    scores: Float64Array, targets: Float64Array, alert_rate: float = ALERT_RATE
) -> tuple[float, float]:
    """Return average precision, and recall when the top `alert_rate` of the rows raise an alert.

    Rows with equal scores count as one threshold, so the order of the rows has no effect.
    """
    order = np.argsort(-scores)
    threshold_ends = np.append(np.flatnonzero(np.diff(scores[order])), len(order) - 1)
    alert_counts = np.append(0, threshold_ends + 1)
    hit_counts = np.append(0.0, targets[order].cumsum()[threshold_ends])
    recalls = hit_counts / hit_counts[-1]
    average_precision = np.sum(np.diff(recalls) * hit_counts[1:] / alert_counts[1:])
    recall = np.interp(alert_rate * len(order), alert_counts, recalls)
    return float(average_precision), float(recall)


def sketch_models(models: Models, indexes: IndexArray) -> bytes:
    """Return a count sketch of each model's logits, which preserves their RMS distances.

    The rows are random, so their order can assign the buckets. The signs have a fixed seed.
    """
    row_count, parameter_count = len(indexes), models.shape[1]
    signs = np.random.default_rng(0).choice([-1.0, 1.0], row_count) / np.sqrt(row_count)
    cells = indexes + (np.arange(row_count) % SKETCH_SIZE * parameter_count)[:, None]
    sums = np.bincount(cells.ravel(), signs.repeat(indexes.shape[1]), SKETCH_SIZE * parameter_count)
    return bytes((models @ sums.reshape(SKETCH_SIZE, -1).T).astype("<f2"))


def estimate_disagreements(sketches: bytes) -> Float64Array:
    """Return each sketched model's RMS logit distance from the mean model."""
    values = np.frombuffer(sketches, "<f2").astype(np.float64).reshape(-1, SKETCH_SIZE)
    distances: Float64Array = np.linalg.norm(values - values.mean(axis=0), axis=1)
    return distances


def evaluate_models(
    models: Models, holdout: Holdout, thread_count: int | None = None
) -> tuple[Float64Array, Float64Array]:
    """Return each model's log loss and its RMS logit distance from the mean model."""
    # The native kernel clips logits, which would hide a NaN.
    if not np.isfinite(models).all():
        index = np.flatnonzero(~np.isfinite(models).all(axis=1))[0]
        raise MeshwellError(f"model {index} has a parameter that is not finite")
    indexes = np.ascontiguousarray(holdout.indexes, np.uint16)
    targets = np.ascontiguousarray(holdout.targets, np.float64)
    mean_logits = compute_logits(models.mean(axis=0, dtype=np.float64), indexes)

    def evaluate_group(start: int) -> Float64Array:
        group = models[start : start + _GROUP_SIZE]
        table = np.zeros((models.shape[1], _GROUP_SIZE), np.float32)
        table[:, : len(group)] = group.T
        sums = np.zeros((2, _GROUP_SIZE))
        _evaluation.sum_losses(table, indexes, targets, mean_logits, indexes.shape[1], sums)
        return sums[:, : len(group)] / len(targets)

    with create_thread_pool(thread_count) as pool:
        means = np.hstack(list(pool.map(evaluate_group, range(0, len(models), _GROUP_SIZE))))
    return means[0], np.sqrt(means[1])
