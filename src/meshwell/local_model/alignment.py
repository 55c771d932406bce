"""Places each report among the transactions that it came from, or drops it if they are unknown.

Each random choice uses its own bits of a row's key: 0 to 15 order the reports of one file, 16 to 23
thin them, 24 to 31 spread equal times, 32 to 39 break ties, and the others sample.
"""

from collections.abc import Sequence

import numpy as np

from meshwell.features import LabelCode
from meshwell.local_model.sample import (
    JOINED,
    LABELLED_FRAUD,
    RESTATED,
    TIME_COPIED,
    UNMATCHED,
    UNTIMED,
    Rows,
    compute_flood_factors,
    compute_uniforms,
    count_sampled_frauds,
    find_controls,
    find_frauds,
    get_merchants,
)

MAX_REPORT_LEAD_S = 60.0
FILE_S = 60.0  # Reports that are this close in time came together.
MIN_UNSAMPLED_COUNT = 0.01  # per control, for reports whose transactions were never sent
MIN_TIED_ROW_COUNT, MIN_ID_SHARE = 4, 0.8
# Over this range of the share of nearby reports that have a transaction, the others begin to count.
NEARBY_REPORT_COUNT, JOINED_SHARE_RANGE = 10, (0.3, 0.6)
# If no report meets a transaction, up to this many per transaction may just have other ids.
MAX_UNJOINED_RATE = 0.3
# A merchant stands out with this share of those reports, plus this multiple of its share of rows.
MAX_UNJOINED_MERCHANT_SHARE, ROW_SHARE_FACTOR = 0.1, 3.0


def align_reports(sample: Rows, field_sizes: Sequence[int], lost_until_s: float | None) -> Rows:
    """An upgrade has lost transactions from before `lost_until_s`, unless that is None."""
    sample = _spread_rounded_times(_drop_frauds_without_controls(sample, lost_until_s))
    return _impute_times(_drop_unjoined_reports(sample, field_sizes), field_sizes)


def _has_ids(sample: Rows) -> bool:
    """Return whether nearly all controls can be joined with their reports."""
    has_id = sample["key"][find_controls(sample["code"])] & 1
    return bool(has_id.sum() >= MIN_ID_SHARE * len(has_id))


def _sort_sample(sample: Rows) -> Rows:
    return sample.take(np.lexsort((sample["key"] & np.uint64(2**40 - 1), sample["time_s"])))


def _spread_rounded_times(sample: Rows) -> Rows:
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
    return _sort_sample(sample)


def _drop_unjoined_reports(sample: Rows, field_sizes: Sequence[int]) -> Rows:
    """Thin the reports of a period in which most have no transaction to the share that has one.

    Below the rate of the controls, a report has met its transaction if that was sent.
    """
    is_control, flags = find_controls(sample["code"]), sample["flags"]
    is_report = (sample["code"] == LabelCode.FRAUD_REPORT.value) & (sample["key"] & 1 > 0)
    is_report &= flags & (UNTIMED | TIME_COPIED | LABELLED_FRAUD) == 0
    rates, indexes = sample["rate"][is_control], np.flatnonzero(is_report)
    if not (len(rates) and len(indexes) and _has_ids(sample)):
        return sample
    reports, has_untimed_controls = sample.take(indexes), (flags[is_control] & UNTIMED).any()
    limits = (
        rates.min() if has_untimed_controls else rates[(is_control.cumsum()[indexes] - 1).clip(0)]
    )
    is_decided = compute_uniforms(reports) < limits
    is_joined = is_decided & (reports["flags"] & JOINED > 0)
    # Most reports may lie in a gap, so this counts the transactions beside their middle half.
    middle = slice(indexes[len(indexes) // 4], indexes[3 * len(indexes) // 4])
    exposure = 2 * (is_control[middle] / sample["rate"][middle]).sum()
    if not is_joined.any() and len(reports) - 1 <= MAX_UNJOINED_RATE * exposure:
        return sample
    # Such reports at one merchant still raise its score.
    merchants, is_unjoined = get_merchants(sample, field_sizes), is_decided & ~is_joined
    excesses = np.bincount(merchants[indexes], is_unjoined, sum(field_sizes)) / (
        is_unjoined.sum() + 1
    )
    excesses -= ROW_SHARE_FACTOR * np.bincount(merchants, is_control, sum(field_sizes)) / len(rates)
    is_ordinary = excesses[merchants[indexes]] <= MAX_UNJOINED_MERCHANT_SHARE
    is_decided &= is_ordinary
    sums, positions = np.append(0, is_joined[is_decided].cumsum()), is_decided.cumsum()
    ends = np.add.outer([-NEARBY_REPORT_COUNT, NEARBY_REPORT_COUNT], positions).clip(
        0, len(sums) - 1
    )
    joined, decided = abs(sums[ends] - sums[positions]), abs(ends - positions)
    # A report that may have a transaction is dropped only if both earlier and later ones lack them.
    shares = (joined + 1) / (decided + 1)
    shares = np.where(is_decided, shares.min(0), shares.max(0))
    uniforms = (reports["key"] >> 16 & 255) / 256
    is_dropped = is_ordinary & (uniforms >= np.interp(shares, JOINED_SHARE_RANGE, (0, 1)))
    is_dropped &= np.where(is_decided, is_unjoined, uniforms * decided.sum(0) >= joined.sum(0))
    return np.delete(sample, indexes[is_dropped]) if is_dropped.any() else sample


def _drop_frauds_without_controls(sample: Rows, lost_until_s: float | None) -> Rows:
    """Drop the frauds of transactions that were never sent, or that an upgrade has lost.

    Below the lowest rate of the controls, such a report is one that has not met its transaction.
    The others are thinned to the same share. This is for reports whose time cannot tell.
    """
    codes, flags, times = sample["code"], sample["flags"], sample["time_s"]
    is_control, is_dropped = find_controls(codes), np.zeros(len(sample), bool)
    first_s = times[is_control].min(initial=np.inf) - MAX_REPORT_LEAD_S
    if is_control.any() and not flags[is_control.argmax()] & UNTIMED:
        is_dropped = (flags & UNMATCHED > 0) & (codes > LabelCode.TRANSACTION.value)
        is_dropped &= times + sample["delay_s"] < first_s
    is_uncertain = (flags & (UNMATCHED | TIME_COPIED) > 0) & ~is_dropped
    if lost_until_s is not None:
        is_dropped |= find_frauds(codes) & (times < first_s) & ~(is_uncertain & is_control.any())
        is_uncertain |= ~is_dropped & (times < lost_until_s)
        # In a labelled file that is resent, a corrected label is its own transaction.
        is_labelled = is_uncertain & (codes == LabelCode.LEGITIMATE.value)
        if 2 * (flags[codes == LabelCode.LEGITIMATE.value] & RESTATED).sum() > is_labelled.sum():
            is_uncertain &= flags & LABELLED_FRAUD == 0
    is_uncertain &= (codes == LabelCode.FRAUD_REPORT.value) & (sample["key"] & 1 > 0)
    if is_uncertain.any() and _has_ids(sample):
        is_joined = flags & JOINED > 0
        is_decided = compute_uniforms(sample) < sample["rate"][is_control].min(initial=1)
        outcomes = is_joined[is_uncertain & is_decided]
        if lost_until_s is not None or outcomes.any():
            is_thinned = (sample["key"] >> 16 & 255) >= 256 * (outcomes.sum() + 1) / (
                len(outcomes) + 1
            )
            is_thinned &= flags & TIME_COPIED == 0
            is_dropped |= is_uncertain & np.where(is_decided, ~is_joined, is_thinned)
    return sample[~is_dropped] if is_dropped.any() else sample


def _impute_times(sample: Rows, field_sizes: Sequence[int]) -> Rows:
    """Give statements without a time those of the transactions that are not in the sample.

    They are spread at a constant rate and in order of `reported_at`, which is also the latest time.
    """
    is_unmatched = sample["flags"] & UNMATCHED > 0
    is_control, is_timed = (
        sample["code"] == LabelCode.TRANSACTION.value,
        sample["flags"] & UNTIMED == 0,
    )
    if is_control.any() and not (is_control & is_timed).any():  # A report's time cannot place it.
        is_unmatched |= is_timed & (sample["code"] > LabelCode.TRANSACTION.value)
    if not is_unmatched.any():
        return sample
    if not is_control.any() or (sample["flags"][is_unmatched] & LABELLED_FRAUD).all():
        is_control |= sample["code"] == LabelCode.LEGITIMATE.value
    if not is_control.any():
        return sample
    controls, rows = sample[is_control], np.flatnonzero(is_unmatched)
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
    times = controls["time_s"][sums.searchsorted(quantiles * scales)]
    sample = sample.copy()
    sample["time_s"][rows] = times
    is_label = sample["code"][rows] == LabelCode.FRAUD.value
    sample["delay_s"][rows] = np.where(is_label, 0, report_times - times)
    return _sort_sample(sample)
