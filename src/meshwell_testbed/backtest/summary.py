"""A backtest's table, plots and explanations."""

from collections.abc import Sequence

import numpy as np

from meshwell.config.member import DAY_S
from meshwell_testbed.backtest.clock import ReplayClock
from meshwell_testbed.backtest.figures import (
    BLOCK_COUNT,
    MIN_RELEVANT_GAIN,
    ModelFigures,
    list_scores,
)
from meshwell_testbed.backtest.history import TEST_SHARE, History
from meshwell_testbed.backtest.present_score import CALIBRATED, COMBINED
from meshwell_testbed.backtest.run import STEP_COUNT, Predictions
from meshwell_testbed.checker import Violation
from meshwell_testbed.evaluation import compute_ranking_quality, compute_row_losses
from meshwell_testbed.report import Plot, Table

CAVEAT = (
    "The simulated alliance has only this file's rows, so each member is a fraction of your size, "
    'and "pooled" is what you could train today. A real alliance adds rows. This shows how much of '
    'the distance from "alone" to "pooled" survives the noise at this volume, not your own gain.'
    " For that, add your peers' files."
)
PEER_CAVEAT = (
    "Each file is one member, and only your rows are scored. An alliance with more members than "
    "these has more rows for the same noise per member."
)
DEFINITIONS = {
    "test period": "The last fifth of your transactions. Every model scores each of its "
    f"{TEST_SHARE * STEP_COUNT:.0f} steps knowing only the labels that arrived before that step.",
    "base rate": "A constant: the fraud rate before the test period.",
    "alone": "Each member's local model, on its own rows, without a snapshot.",
    "snapshot": "The shared model, trained under the privacy cap.",
    "local model": 'The same learner as "alone", with the snapshot. A member scores with it.',
    "pooled": 'The same learner as "alone", on all rows, without privacy.',
    CALIBRATED: "A logistic regression on the rank of your present score, fitted again before each "
    "step on older rows, with the labels that were known by then.",
    COMBINED: "The same regression, with the logit of the snapshot of each row's time as an input.",
    "against alone": "The difference in log loss; lower is better. Its 95% interval comes from "
    f"{BLOCK_COUNT} consecutive blocks. The verdict counts a difference that is outside the "
    f"interval and at least {MIN_RELEVANT_GAIN:.1%} of the loss.",
    "AUC": "The chance that a fraud scores higher than a legitimate transaction.",
    "AP": "Average precision: the mean, over the frauds, of the precision at each one's score.",
    "top cards": "The share of a day's highest-scoring cards that had fraud in those 24 hours.",
    "threshold, recall": "The score above which the chosen share of transactions raises an "
    "alert, and the share of all frauds that those alerts catch. It differs by model.",
}


def describe_timing(history: History, clock: ReplayClock, report_delay_s: float) -> str:
    if not history.has_times:
        return (
            "Rows are replayed without times, each with its label at once, and the drift horizon "
            "is the whole file."
        )
    horizon = f"The drift horizon is {clock.horizon_s / DAY_S:.3g} days."
    if history.reports is None:
        return f"Each label is known at once. {horizon}"
    return (
        f"Fraud is reported after a median of {history.compute_median_delay_s() / DAY_S:.3g} days, "
        f"and shared {report_delay_s / DAY_S:.3g} days later. {horizon}"
    )


def describe_violations(violations: Sequence[Violation]) -> list[str]:
    """Return one warning for each promise that a simulated learner violated."""
    warnings = []
    for promise in sorted({item.promise for item in violations}):
        items = [item for item in violations if item.promise == promise]
        warnings.append(
            f"Warning: the figures include a defect in a simulated learner ({items[0]}; "
            f"violations of this kind: {len(items)})."
        )
    return warnings


def create_table(figures: dict[str, ModelFigures], alert_rate: float, top_card_count: int) -> Table:
    def format_cell(value: float | None, template: str) -> str:
        return "" if value is None else template.format(value)

    alerts = f"at {100 * alert_rate:g}%"
    headings = ["Model", "Log loss", "Against alone", "AUC", "AP", f"Top {top_card_count} cards"]
    rows = [
        [
            name,
            format_cell(item.log_loss, "{:.5f}"),
            f"{item.loss_change:+.5f} ±{item.loss_change_margin:.5f}" if item.loss_change else "",
            f"{item.auc:.3f}",
            f"{item.average_precision:.3f}",
            format_cell(item.card_precision, "{:.3f}"),
            f"{item.recall_at_alert_rate:.3f}",
            f"{item.alert_threshold:.4g}",
        ]
        for name, item in figures.items()
    ]
    return Table([*headings, f"Recall {alerts}", f"Threshold {alerts}"], rows)


def create_plots(predictions: Predictions, alert_rate: float) -> Sequence[Plot]:
    labels = predictions.labels
    alert_rates = np.geomspace(min(alert_rate, 1e-3), 1, 25)
    recall_lines = {
        name: (
            100 * alert_rates,
            [compute_ranking_quality(scores, labels, rate)[1] for rate in alert_rates],
        )
        for name, scores in list_scores(predictions).items()
    }
    rows = np.unique(np.linspace(0, len(labels) - 1, 400).astype(int))
    alone_losses = compute_row_losses(predictions.logits["alone"], labels)
    loss_lines = {
        name: (rows + 1, np.cumsum(alone_losses - compute_row_losses(logits, labels))[rows])
        for name, logits in predictions.logits.items()
    }
    return [
        Plot(
            "Fraud caught",
            "rows that raise an alert (%)",
            "recall",
            recall_lines,
            {"alert rate": 100 * alert_rate},
            is_x_logarithmic=True,
        ),
        Plot("Loss saved against training alone", "test rows", "cumulative log loss", loss_lines),
    ]
