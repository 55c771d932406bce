"""The figures of each model in a backtest, and the verdict that follows from them."""

from functools import partial

import msgspec
import numpy as np

from meshwell.arrays import Float64Array, IntArray
from meshwell.config.member import DAY_S
from meshwell.features import compute_probabilities
from meshwell_testbed.backtest.present_score import CALIBRATED, COMBINED
from meshwell_testbed.backtest.run import Predictions
from meshwell_testbed.evaluation import compute_ranking_quality, compute_row_losses
from meshwell_testbed.evaluation.measures import compute_auc

# Fraud comes in bursts, so intervals treat consecutive blocks as the samples, and not rows.
BLOCK_COUNT, STUDENT_QUANTILE_95 = 10, 2.262
MIN_RELEVANT_GAIN = 0.005  # of the loss of training alone


class ModelFigures(msgspec.Struct, frozen=True):
    """`loss_change` is log loss minus that of "alone", with the half-width of its 95% interval.

    The present score need not be a probability, so it has no losses.
    """

    auc: float
    average_precision: float
    recall_at_alert_rate: float
    alert_threshold: float
    card_precision: float | None
    log_loss: float | None = None
    loss_change: float | None = None
    loss_change_margin: float | None = None


def compute_day_indexes(times: Float64Array) -> IntArray:
    """Count periods of 24 h from the first time. A remainder under 12 h joins the last period."""
    days = (times - times[0]) / DAY_S
    return np.asarray(np.minimum(days, max(0, round(days[-1]) - 1)), np.int64)


def compute_card_precision(
    scores: Float64Array, labels: Float64Array, days: IntArray, cards: IntArray, top_count: int
) -> float:
    """Return the share of a day's `top_count` highest-scoring cards that had fraud on that day."""
    precisions = []
    for rows in np.split(np.arange(len(days)), np.flatnonzero(np.diff(days)) + 1):
        _, card_indexes = np.unique(cards[rows], return_inverse=True)
        has_fraud = np.bincount(card_indexes, labels[rows]).clip(max=1)
        card_scores = np.full(len(has_fraud), -np.inf)
        np.maximum.at(card_scores, card_indexes, scores[rows])
        alert_count = min(top_count, len(card_scores))
        threshold = np.sort(card_scores)[-alert_count]
        above, tied = has_fraud[card_scores > threshold], has_fraud[card_scores == threshold]
        precisions.append((above.sum() + (alert_count - len(above)) * tied.mean()) / alert_count)
    return float(np.mean(precisions))


def compare_losses(
    logits: Float64Array, other_logits: Float64Array, labels: Float64Array
) -> tuple[float, float]:
    """Return the loss of `logits` minus the other's, and the half-width of its 95% interval."""
    changes = compute_row_losses(logits, labels) - compute_row_losses(other_logits, labels)
    means = [block.mean() for block in np.array_split(changes, BLOCK_COUNT)]
    margin = STUDENT_QUANTILE_95 * np.std(means, ddof=1) / np.sqrt(BLOCK_COUNT)
    return float(changes.mean()), float(margin)


def list_scores(predictions: Predictions) -> dict[str, Float64Array]:
    scores = {name: compute_probabilities(logits) for name, logits in predictions.logits.items()}
    if (present_scores := predictions.history.present_scores) is not None:
        scores["present score"] = present_scores[predictions.rows]
    return scores


def compute_figures(
    predictions: Predictions, alert_rate: float, top_card_count: int
) -> dict[str, ModelFigures]:
    history, rows, labels = predictions.history, predictions.rows, predictions.labels
    days = compute_day_indexes(history.transactions.event_times[rows])
    figures = {}
    for name, scores in list_scores(predictions).items():
        card_precision, losses = None, list[float]()
        if history.has_times and history.cards is not None:
            card_precision = compute_card_precision(
                scores, labels, days, history.cards[rows], top_card_count
            )
        if (logits := predictions.logits.get(name)) is not None:
            losses.append(float(compute_row_losses(logits, labels).mean()))
            losses += compare_losses(logits, predictions.logits["alone"], labels)
        average_precision, recall = compute_ranking_quality(scores, labels, alert_rate)
        threshold = float(np.quantile(scores, 1 - alert_rate))
        figures[name] = ModelFigures(
            compute_auc(scores, labels),
            average_precision,
            recall,
            threshold,
            card_precision,
            *losses,
        )
    return figures


def _is_better(
    candidate: Float64Array, other: Float64Array, labels: Float64Array, min_gain: float
) -> bool:
    change, margin = compare_losses(candidate, other, labels)
    return bool(-change > max(margin, min_gain))


def describe_present_score(predictions: Predictions) -> list[str]:
    """Judge the snapshot as an input to the present score, if the file has one."""
    labels, logits = predictions.labels, predictions.logits
    if COMBINED not in logits:
        return []
    loss = compute_row_losses(logits[CALIBRATED], labels).mean()
    change, margin = compare_losses(logits[COMBINED], logits[CALIBRATED], labels)
    is_gain = _is_better(logits[COMBINED], logits[CALIBRATED], labels, MIN_RELEVANT_GAIN * loss)
    finding = "improves" if is_gain else "does not measurably improve"
    return [
        f"As an input, the snapshot {finding} your present score: the log loss changes by "
        f"{change / loss:+.1%} ±{margin / loss:.1%}."
    ]


def describe_verdict(predictions: Predictions) -> str:
    """Judge the local model, which is the one that a member scores with."""
    labels, logits = predictions.labels, predictions.logits
    min_gain = MIN_RELEVANT_GAIN * compute_row_losses(logits["alone"], labels).mean()
    best_constant = np.full(len(labels), np.log(labels.mean() / (1 - labels.mean())))

    is_better = partial(_is_better, labels=labels, min_gain=min_gain)
    local, alone = logits["local model"], logits["alone"]
    if is_better(local, alone) and is_better(local, best_constant):
        return "Joining helps on this file: the local model has a lower loss than training alone."
    if is_better(local, alone):
        change, margin = compare_losses(local, best_constant, labels)
        finding = (
            "The local model beats training alone, but is not measurably better than a constant "
            f"score of {labels.mean():.4g}, the test period's fraud rate: its log loss differs by "
            f"{change:+.5f} ±{margin:.5f}."
        )
    elif is_better(alone, local):
        finding = "The local model has a higher loss than training alone."
    else:
        finding = "The local model and training alone do not differ measurably."
    cause = "Pooling without privacy is not measurably better than training alone either."
    if is_better(logits["pooled"], alone):
        cause = "Pooling without privacy beats training alone. More rows recover more of that."
    return f"This file shows no gain from joining. {finding} {cause}"
