"""Orders the sampled rows whose times are rounded or missing.

Each random choice uses its own bits of a row's key: 0 to 15 order the rows of one file, 24 to 31
spread equal times, 32 to 39 break ties, and 40 to 63 sample.
"""

from collections.abc import Sequence

import numpy as np

from meshwell.arrays import BoolArray, Float64Array
from meshwell.features import LabelCode
from meshwell.local_model.replaced import restore_first_reports
from meshwell.local_model.sample import (
    LABELLED_FRAUD,
    TIME_COPIED,
    TIME_FLAGS,
    UNMATCHED,
    UNTIMED,
    Rows,
    compute_flood_factors,
    compute_spreads,
    count_sampled_frauds,
    find_controls,
    find_frauds,
    get_merchants,
)

FILE_S = 60.0  # Reports that are this close in time came together.
MIN_UNSAMPLED_COUNT = 0.01  # per control
MIN_TIED_ROW_COUNT = 4


def order_rows(sample: Rows, replaced_rows: Rows, field_sizes: Sequence[int]) -> Rows:
    """Return `sample` with the times for training, in their order."""
    if len(replaced_rows):
        sample = sort_sample(restore_first_reports(sample, replaced_rows))
    sample = spread_rounded_times(date_separate_frauds(sample))
    # The learner does not join a later label, or a report of a transaction that it did not store.
    codes, flags = sample["code"], sample["flags"]
    is_control, is_moved = find_controls(codes), flags & UNMATCHED > 0
    if (flags[is_control] & UNTIMED).all():
        is_moved |= (codes > LabelCode.TRANSACTION.value) & (flags & UNTIMED == 0)
    if not is_moved.any():
        return sample
    sample, is_open = sample.copy(), codes == LabelCode.TRANSACTION.value
    has_reports = is_open.any() and not (flags[is_moved] & LABELLED_FRAUD).all()
    spread_statements(sample, is_moved, is_open if has_reports else is_control, field_sizes)
    if not (flags & TIME_COPIED).any():  # Nothing tells which belong to untimed rows.
        sample["flags"][flags & UNMATCHED > 0] &= ~np.uint8(UNTIMED)
    return sort_sample(sample)


def sort_sample(sample: Rows) -> Rows:
    return sample.take(np.lexsort((sample["key"] & np.uint64(2**40 - 1), sample["time_s"])))


def date_separate_frauds(sample: Rows) -> Rows:
    """Date a labelled fraud that came without a time and without controls as if it came with some.

    The nearest arrival of a control is a fraud's anchor, and each control has the nearest anchor.
    """
    is_control, is_fraud = find_controls(sample["code"]), find_frauds(sample["code"])
    if (is_legitimate := sample["code"] == LabelCode.LEGITIMATE.value).any():
        is_control = is_legitimate
    is_separate = sample["flags"][is_fraud] & TIME_FLAGS == UNTIMED
    is_separate &= sample["code"][is_fraud] == LabelCode.FRAUD.value
    if not (is_separate.any() and is_control.any()):
        return sample
    spreads, is_untimed = compute_spreads(sample), sample["flags"] & UNTIMED > 0
    arrivals = (sample["time_s"] + spreads * is_untimed).round(3)
    controls = np.flatnonzero(is_control)[arrivals[is_control].argsort(kind="stable")]
    anchors = _find_nearest_values(arrivals[controls], arrivals[is_fraud])
    if not (is_separate := is_separate & (anchors != arrivals[is_fraud])).any():
        return sample
    control_anchors = _find_nearest_values(np.sort(anchors), arrivals[controls])
    sums = np.append(0, np.cumsum(1 / sample["rate"][controls], dtype=float))
    starts = sums[control_anchors.searchsorted(anchors[is_separate])]
    stops = sums[control_anchors.searchsorted(anchors[is_separate], "right")]
    sample, rows = sample.copy(), np.flatnonzero(is_fraud)[is_separate]
    positions = stops - (stops - starts) * sample["key"][rows].astype(np.uint16) / 2**16
    peers = controls[sums[1:].searchsorted(positions)]
    sample["time_s"][rows] = arrivals[peers] - spreads[rows] * is_untimed[peers]
    return sort_sample(sample)


def _find_nearest_values(sorted_values: Float64Array, queries: Float64Array) -> Float64Array:
    middles = (sorted_values[1:] + sorted_values[:-1]) / 2
    return np.asarray(sorted_values[middles.searchsorted(queries)])


def spread_rounded_times(sample: Rows) -> Rows:
    """Spread equal times up to the next. Reports and transactions may differ in resolution."""
    is_statement, is_timed = (
        sample["code"] > LabelCode.TRANSACTION.value,
        sample["flags"] & UNTIMED == 0,
    )
    if not (is_statement & is_timed).any():
        return sample
    spans = np.zeros(len(sample))
    for is_member in (is_timed & is_statement, is_timed & ~is_statement):
        times, counts = np.unique(sample["time_s"][is_member], return_counts=True)
        gaps = np.diff(times, append=sample["time_s"][is_timed][-1]) * (
            counts >= MIN_TIED_ROW_COUNT
        )
        if len(steps := np.sort(gaps[gaps > 0])):
            spans[is_member] = gaps.clip(max=steps[len(steps) // 2]).repeat(counts)
    if not spans.any():
        return sample
    sample, offsets = sample.copy(), spans * sample["key"].astype(np.uint32) / 2**32
    sample["time_s"] += offsets
    sample["delay_s"] -= offsets
    return sort_sample(sample)


def spread_statements(
    sample: Rows, is_moved: BoolArray, is_control: BoolArray, field_sizes: Sequence[int]
) -> None:
    """Give statements the times and UNTIMED flags of the unsampled rows behind `is_control`.

    They are spread at a constant rate and in order of `reported_at`, which is also the latest time.
    """
    if not (is_moved.any() and is_control.any()):
        return
    controls, rows = sample[is_control], np.flatnonzero(is_moved)
    report_times = sample["time_s"][rows] + sample["delay_s"][rows]
    low_bits = sample["key"][rows].astype(np.uint16)
    order = np.lexsort((low_bits, np.round(report_times / FILE_S)))
    rows, report_times = rows[order], report_times[order]
    is_fraud, rates = find_frauds(sample["code"]), sample["rate"]
    flood_factors = compute_flood_factors(
        get_merchants(sample, field_sizes), count_sampled_frauds(rates, is_fraud), ~is_fraud / rates
    )
    sums = np.cumsum(((1 / rates - 1 + MIN_UNSAMPLED_COUNT) * flood_factors)[is_control])
    counts = (flood_factors / rates)[rows]
    quantiles = (counts.cumsum() - counts / 2) / counts.sum()
    timed = np.flatnonzero(controls["flags"] & UNTIMED == 0)
    limits = np.append(sums[timed], sums[-1])[controls["time_s"][timed].searchsorted(report_times)]
    # A report that must be earlier moves all that precede it, so they do not pile up at its time.
    scales = np.minimum.accumulate((limits / quantiles)[::-1])[::-1].clip(max=sums[-1])
    peers = controls.take(sums.searchsorted(quantiles * scales))
    sample["time_s"][rows] = times = peers["time_s"]
    sample["flags"][rows] = sample["flags"][rows] & ~np.uint8(UNTIMED) | peers["flags"] & UNTIMED
    is_label = sample["code"][rows] == LabelCode.FRAUD.value
    sample["delay_s"][rows] = np.where(is_label, 0, report_times - times)
