"""Turns the sample into weighted, labelled rows."""

from typing import NamedTuple

import numpy as np

from meshwell.arrays import BoolArray, ByteArray, Float32Array, Float64Array, IndexArray, IntArray
from meshwell.features import LabelCode
from meshwell.local_model.sample import (
    MAX_FLAT_ROW_COUNT,
    Rows,
    compute_control_rates,
    compute_ranks,
    compute_uniforms,
    find_frauds,
)

MIN_LARGE_FIELD_SIZE = 100
MAX_REPORT_LEAD_S = 60.0
MIN_FEED_LAG_S = 3_600.0
MIN_OBSERVABLE_SHARE = 0.1
FILE_S = 60.0  # Reports that are this close in time came together.
# A row's weight halves within this multiple of all rows.
WEIGHT_HALVING_SHARE = 1.5
# One merchant has at most this many independent frauds, plus this multiple of the mean rate.
MAX_INDEPENDENT_FRAUD_COUNT, MAX_INDEPENDENT_RATE_FACTOR = 20, 3


class TrainingSet(NamedTuple):
    """Rows in order of time."""

    columns: IndexArray  # by field and row
    is_fraud: BoolArray
    times: Float64Array
    delays: Float32Array  # until a fraud was reported
    ranks: Float64Array  # the number of newer transactions
    counts: Float32Array  # the transactions that a row stands for
    weights: Float32Array  # `counts`, reduced for age and for reports that are still to come
    codes: ByteArray


def create_training_set(
    sample: Rows, row_count: int, arrival_period_s: tuple[float, float]
) -> TrainingSet | None:
    """Return None while no row has a known outcome. Batches arrived during `arrival_period_s`."""
    codes, times, rates = sample["code"].copy(), sample["time_s"].copy(), sample["rate"].copy()
    is_used = np.ones(len(sample), bool)
    if len(retracted := np.flatnonzero(codes == LabelCode.RETRACTION.value)):
        # These are sampled like frauds, but must count like transactions that nobody reported.
        ranks = compute_ranks(1 / rates)
        limits = compute_control_rates(
            ranks[retracted] * row_count / (ranks[0] + 1), row_count, sample.itemsize
        )
        rates[retracted] = np.minimum(rates[retracted], limits)
        is_used[retracted] = compute_uniforms(sample[retracted]) < rates[retracted]
    if len(own := np.flatnonzero(codes <= LabelCode.TRANSACTION.value)) == 0:
        return None
    # A report from outside the period of the transactions has no controls.
    margin_s = MAX_REPORT_LEAD_S + 8 * (times[own[-1]] - times[own[0]]) / len(own)
    is_used &= (times[own[0]] - margin_s <= times) & (times <= times[own[-1]] + margin_s)
    if not is_used.all():
        sample, codes, times, rates = (item[is_used] for item in (sample, codes, times, rates))
    is_fraud, counts, delays = find_frauds(codes), 1 / rates, sample["delay_s"].clip(0)
    ranks, is_report = compute_ranks(counts), codes == LabelCode.FRAUD_REPORT.value
    is_open = codes == LabelCode.TRANSACTION.value
    is_open[codes == LabelCode.RETRACTION.value] = 2 * is_open.sum() > len(own)  # like most rows
    maturities = np.ones(len(sample))
    if is_report.any():
        if not (codes == LabelCode.FRAUD.value).any():  # Then a label of 0 is only a default.
            is_open = ~is_fraud
        maturities[is_open] = _estimate_maturities(times, delays, counts, is_report)[is_open]
    else:
        maturities[is_open] = 0
    halving_rank = min(WEIGHT_HALVING_SHARE * (ranks[0] + 1), 2 * MAX_FLAT_ROW_COUNT)
    weights = counts * maturities / (1 + ranks / halving_rank)
    if not weights.any():
        return None
    if is_fraud.any():  # A sampled fraud is the evidence of at most one fraud.
        weights /= max(weights[is_fraud].mean(), weights[is_fraud][-1])
    # Labelled rows do not say when their label was known, so their delay is that of the whole feed.
    # A feed cannot have lagged for longer than it has run, which tells it from a load of history.
    first_s, last_s = arrival_period_s
    if (lag_s := last_s - max(first_s, float(times[-1]))) > MIN_FEED_LAG_S:
        delays = np.maximum(delays, np.float32(lag_s))
    columns = np.ascontiguousarray(sample["indexes"].T)
    weights = weights.astype(np.float32)
    return TrainingSet(columns, is_fraud, times, delays, ranks, counts, weights, codes)


def compute_flood_factors(rows: TrainingSet, field_sizes: IntArray) -> Float32Array:
    """Return factors on `rows.weights` that count a flood at one merchant as few frauds.

    The largest field stands for merchants. A merchant's rows share a factor, which keeps its rate.
    """
    if field_sizes.max() < MIN_LARGE_FIELD_SIZE:
        return np.ones_like(rows.weights)
    indexes = rows.columns[field_sizes.argmax()]
    control_counts = np.bincount(indexes, rows.counts * ~rows.is_fraud)
    fraud_counts = np.bincount(indexes[rows.is_fraud], minlength=len(control_counts))
    mean_odds = fraud_counts.sum() / (control_counts.sum() + 1)
    limits = MAX_INDEPENDENT_FRAUD_COUNT + MAX_INDEPENDENT_RATE_FACTOR * mean_odds * control_counts
    return np.asarray((limits / np.maximum(limits, fraud_counts)).take(indexes), np.float32)


def _estimate_maturities(
    times: Float64Array, delays: Float32Array, counts: Float32Array, is_report: BoolArray
) -> Float64Array:
    """Return for each row the probability that a fraud at its time has been reported."""
    delays, report_times = delays[is_report], times[is_report] + delays[is_report]
    # A report that waited for the next file was ready at some time since the previous one.
    file_times, files = np.unique(np.round(report_times / FILE_S), return_inverse=True)
    gaps = FILE_S * (np.diff(file_times, prepend=-np.inf) - 1)
    delays = delays - np.minimum(delays, gaps[files]) / 2
    last_report_s, order = report_times.max(), delays.argsort()
    older_counts = np.cumsum(counts, dtype=np.float64)
    # Only old transactions can show a long delay, so each such report stands for several.
    ends = times.searchsorted(last_report_s - delays[order]).clip(max=len(times) - 1)
    shares = (older_counts[ends] / older_counts[-1]).clip(MIN_OBSERVABLE_SHARE)
    sums = np.append(0, np.cumsum(counts[is_report][order] / shares))
    known_times = (last_report_s - delays[order])[::-1]
    maturities = (sums[::-1] / sums[-1])[known_times.searchsorted(times)]
    # Reports that come in one file have long delays, although those of new rows are complete.
    # The rate of reports among newer rows, against that in the older half, is a lower bound.
    report_counts, middle = counts * is_report, older_counts.searchsorted(older_counts[-1] / 2)
    old_rate = (report_counts[: middle + 1].sum() + 1) / older_counts[middle]
    confidences = 1 - 2 / np.sqrt(compute_ranks(is_report) + 4)
    rates = confidences * compute_ranks(report_counts) / (older_counts[-1] - older_counts + 1)
    return np.asarray(np.maximum(maturities, np.minimum(1, rates / old_rate)))
