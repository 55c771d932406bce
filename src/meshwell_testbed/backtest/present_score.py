"""Combines the member's present score with the snapshot, as the member could have at the time."""

import numpy as np

from meshwell.arrays import BoolArray, Float64Array, IntArray
from meshwell.features import LabelCode, compute_probabilities
from meshwell_testbed.backtest.history import History
from meshwell_testbed.evaluation import compute_row_losses

CALIBRATED, COMBINED = "calibrated score", "score and snapshot"
MATURITY_QUANTILE = 0.9  # A row is fitted once it is older than this share of the reports' delays.
FITTED_SHARE = 0.4  # of the member's rows: the newest that are mature
MAX_CONTROL_COUNT = 30_000  # legitimate rows per fit
RANK_KNOTS = (-2.0, 0.0, 2.0, 4.0, 6.0)  # logits of the present score's rank
MAX_NEWTON_STEP_COUNT = 30


def compute_known_labels(history: History, end_row: int) -> tuple[BoolArray, int]:
    """Return the labels as they were known before row `end_row`, and the count of mature rows."""
    times = history.transactions.event_times
    if (reports := history.reports) is None:
        return history.transactions.labels[:end_row] > 0, end_row
    known = np.flatnonzero(reports.times < times[end_row])
    rows, signs = reports.rows[known], np.where(reports.codes[known] == LabelCode.RETRACTION, -1, 1)
    if len(known) == 0:
        return np.zeros(end_row, bool), 0
    delay_s = np.quantile(reports.times[known] - times[rows], MATURITY_QUANTILE)
    # A transaction's reports and retractions alternate.
    return np.bincount(rows, signs, end_row) > 0, int(times.searchsorted(times[end_row] - delay_s))


def fit_logistic_model(
    inputs: Float64Array, labels: Float64Array, weights: Float64Array, offset: float
) -> Float64Array:
    """Return `x` for the logits `offset + inputs @ x`, under a standard normal prior."""

    def compute_loss(x: Float64Array) -> float:
        return float(weights @ compute_row_losses(offset + inputs @ x, labels) + x @ x / 2)

    x = np.zeros(inputs.shape[1])
    loss = compute_loss(x)
    for _ in range(MAX_NEWTON_STEP_COUNT):
        rates = compute_probabilities(offset + inputs @ x)
        gradient = (weights * (rates - labels)) @ inputs + x
        hessian = (inputs.T * (weights * rates * (1 - rates))) @ inputs + np.eye(len(x))
        step = np.linalg.solve(hessian, gradient)
        if gradient @ step < 1e-3:
            break
        while (new_loss := compute_loss(x - step)) > loss:
            step /= 2
        x, loss = x - step, new_loss
    return x


def combine_scores(
    history: History, snapshot_logits: Float64Array, steps: list[IntArray], base_logit: float
) -> dict[str, Float64Array]:
    """Return the logits of the rows of `steps`, without and with the snapshot as an input.

    `snapshot_logits` has each row's logit under the snapshot that was served before that row.
    Each step has a regression of its own, on the labels that were known before it.
    """
    if (scores := history.present_scores) is None:
        return {}
    own_rows, parts = history.own_rows, []
    for step_rows in filter(len, steps):
        labels, mature_count = compute_known_labels(history, step_rows[0])
        rows = own_rows[own_rows < mature_count][-round(FITTED_SHARE * len(own_rows)) :]
        frauds, controls = rows[labels[rows]], rows[~labels[rows]]
        stride = 1 + len(controls) // MAX_CONTROL_COUNT
        fitted_rows = np.append(frauds, controls[::stride])
        all_rows, sorted_scores = np.append(fitted_rows, step_rows), np.sort(scores[rows])
        lower_counts = sorted_scores.searchsorted(scores[all_rows], "left")
        higher_counts = len(rows) - sorted_scores.searchsorted(scores[all_rows], "right")
        ties = (len(rows) - lower_counts - higher_counts + 1) / 2
        ranks = np.log((lower_counts + ties) / (higher_counts + ties))
        hinges = np.maximum(ranks[:, None] - RANK_KNOTS, 0)
        columns = np.ones(len(ranks)), ranks, hinges, snapshot_logits[all_rows] - base_logit
        inputs, targets = np.column_stack(columns), labels[fitted_rows].astype(np.float64)
        weights, logits = np.where(targets, 1.0, stride), []
        for selected in inputs[:, :-1], inputs:
            x = fit_logistic_model(selected[: len(targets)], targets, weights, base_logit)
            logits.append(base_logit + selected[len(targets) :] @ x)
        parts.append(logits)
    return dict(zip((CALIBRATED, COMBINED), np.hstack(parts), strict=True))
