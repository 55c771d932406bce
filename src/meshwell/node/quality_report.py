"""Turns the counts by score into the `GET /v1/quality` response. See docs/operating/quality.md."""

import math
from typing import Any, Literal

import numpy as np
from msgspec import Struct

from meshwell.arrays import Float64Array
from meshwell.core.quality import (
    CODE_COUNT,
    CODES_PER_LOGIT,
    FRAUDS,
    ROWS,
    ZERO_LOGIT_CODE,
    Counts,
    QualityCounts,
)
from meshwell.privacy.id_memory import DAY_S

DEFAULT_ALERT_RATE = 0.01
PERIOD_LENGTHS_S = {"day": DAY_S, "hour": 3_600, "minute": 60}
MIN_PERIOD_COUNT, RECENT_PERIOD_COUNT = 4, 7
MIN_TREND_FRAUD_COUNT, MIN_RECALL_CHANGE, MIN_CHANGE_DEVIATIONS = 30, 0.02, 3
LABEL_METRIC_NAMES = "precision", "recall", "average_precision", "fraud_rate"

_LOGITS = (np.arange(CODE_COUNT) - ZERO_LOGIT_CODE) / CODES_PER_LOGIT
MEAN_SCORES = 1 / (1 + np.exp(-_LOGITS - 0.5 / CODES_PER_LOGIT))  # by code
THRESHOLDS = np.array([1, *(1 / (1 + np.exp(-_LOGITS[:1:-1]))), 0, 0])  # by alerting code count


Trend = Literal["better", "worse", "unchanged", "unknown"]


class QualityWindow(Struct):
    start_s: int
    end_s: int
    is_mature: bool
    row_count: int
    fraud_count: int
    fraud_weight: int
    threshold: float
    alert_count: int
    precision: float | None
    recall: float | None
    average_precision: float | None
    mean_score: float
    fraud_rate: float | None


class ScoreRange(Struct):
    row_count: int
    mean_score: float
    fraud_rate: float


class QualityReport(Struct):
    period_s: int
    maturity_s: float
    alert_rate: float
    trend: Trend
    recent: QualityWindow | None
    previous: QualityWindow | None
    calibration: list[ScoreRange]
    periods: list[QualityWindow]
    batch_interval: int = 1
    unevaluated_row_count: int = 0  # since the start, for lack of time or of a model


def create_quality_report(
    quality: QualityCounts,
    wall_s: float,
    maturity_s: float,
    alert_rate: float = DEFAULT_ALERT_RATE,
    period_s: int | None = None,
) -> QualityReport:
    """Without `period_s`, use the longest periods of which enough are mature."""

    def list_mature_starts(length_s: int) -> list[int]:
        limit_s = wall_s - maturity_s - length_s if maturity_s else wall_s
        return sorted(start_s for start_s in quality.periods[length_s] if start_s <= limit_s)

    period_s = period_s or max(
        PERIOD_LENGTHS_S.values(), key=lambda x: min(len(list_mature_starts(x)), MIN_PERIOD_COUNT)
    )
    periods, mature_starts_s = quality.periods[period_s], list_mature_starts(period_s)
    size = min(RECENT_PERIOD_COUNT, math.ceil(len(mature_starts_s) / 2))
    groups = [[start_s] for start_s in sorted(periods)]
    groups += mature_starts_s[-2 * size : -size], mature_starts_s[-size:]
    empty = np.zeros((2, CODE_COUNT), int)
    counts = np.array([sum(map(periods.__getitem__, group), empty) for group in groups])
    windows: list[QualityWindow] = []
    for group, metrics in zip(groups, _compute_metrics(counts, alert_rate), strict=True):
        if not group:
            continue
        if not (is_mature := group[0] in mature_starts_s):
            metrics |= dict.fromkeys(LABEL_METRIC_NAMES)
        days = quality.days.get, {start_s // DAY_S * DAY_S for start_s in group}
        metrics["fraud_weight"] = max((x.id_interval for x in map(*days) if x), default=1)
        windows.append(QualityWindow(group[0], group[-1] + period_s, is_mature, **metrics))
    windows, sums = windows[: len(periods)], windows[len(periods) :]
    *_, previous, recent = None, None, *sums
    trend = _compare_recalls(counts[-2:], alert_rate, max([1, *(x.fraud_weight for x in sums)]))
    calibration = _compute_calibration(counts[-1])
    return QualityReport(
        period_s, maturity_s, alert_rate, trend, recent, previous, calibration, windows
    )


def _list_records(columns: dict[str, Float64Array | Counts]) -> list[dict[str, Any]]:
    """A value that is not finite, as after a division by 0, becomes None."""
    lists = [[x if math.isfinite(x) else None for x in item.tolist()] for item in columns.values()]
    return [dict(zip(columns, values, strict=True)) for values in zip(*lists, strict=True)]


def _accumulate_counts(counts: Counts) -> Counts:
    """Return the counts of the highest 0, 1, ... codes, with ROWS and FRAUDS as the first axis."""
    return np.insert(counts[..., ::-1].cumsum(-1), 0, 0, -1).swapaxes(0, 1)


@np.errstate(divide="ignore", invalid="ignore")
def _compute_metrics(counts: Counts, alert_rate: float) -> list[dict[str, Any]]:
    rows, frauds = _accumulate_counts(counts)
    row_counts, fraud_counts = rows[:, -1], frauds[:, -1]
    code_counts = (rows / row_counts[:, None] <= alert_rate).sum(1) - 1
    alerts = np.arange(len(counts)), code_counts
    precisions = np.minimum(frauds / rows, 1)  # Weighted frauds can outnumber their rows.
    return _list_records(
        {
            "row_count": row_counts,
            "fraud_count": fraud_counts,
            "threshold": THRESHOLDS[code_counts],
            "alert_count": rows[alerts],
            "precision": precisions[alerts],
            "recall": frauds[alerts] / fraud_counts,
            "average_precision": np.nansum(np.diff(frauds) * precisions[:, 1:], 1) / fraud_counts,
            "mean_score": (counts[:, ROWS] * MEAN_SCORES).sum(1) / row_counts,
            "fraud_rate": fraud_counts / row_counts,
        }
    )


@np.errstate(divide="ignore", invalid="ignore")
def _compute_calibration(counts: Counts) -> list[ScoreRange]:
    """Each group of scores spans one unit of the logit."""
    table = np.array([counts[ROWS], counts[FRAUDS]]).reshape(2, -1, CODES_PER_LOGIT)
    rows, frauds = table.sum(2)
    mean_scores = (table[ROWS] * MEAN_SCORES.reshape(table[ROWS].shape)).sum(1) / rows
    columns = {"row_count": rows, "mean_score": mean_scores, "fraud_rate": frauds / rows}
    return [ScoreRange(**item) for item in _list_records(columns) if item["row_count"]]


def _compare_recalls(counts: Counts, alert_rate: float, fraud_weight: int) -> Trend:
    """Compare the recalls of two `counts` at exactly `alert_rate`, with ties broken at random."""
    rows, frauds = _accumulate_counts(counts)
    if (sample_sizes := frauds[:, -1] / fraud_weight).min() < MIN_TREND_FRAUD_COUNT:
        return "unknown"
    previous, recent = (
        np.interp(alert_rate * x[-1], x, y) / y[-1] for x, y in zip(rows, frauds, strict=True)
    )
    recall = np.average([previous, recent], weights=sample_sizes)
    deviation = math.sqrt(abs(recall * (1 - recall)) * (1 / sample_sizes).sum())
    if abs(recent - previous) <= max(MIN_RECALL_CHANGE, MIN_CHANGE_DEVIATIONS * deviation):
        return "unchanged"
    return "better" if recent > previous else "worse"
