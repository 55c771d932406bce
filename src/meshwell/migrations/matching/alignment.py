"""Places each report among the transactions that it came from, or drops it if they are unknown."""

from collections.abc import Sequence
from functools import partial

import numpy as np

from meshwell.arrays import BoolArray, IndexArray, IntArray
from meshwell.features import LabelCode
from meshwell.local_model.exposure import estimate_risks
from meshwell.local_model.lost_rows import (
    compute_thinning_uniforms,
    drop_frauds_without_controls,
    has_control_ids,
)
from meshwell.local_model.ordering import (
    date_separate_frauds,
    sort_sample,
    spread_rounded_times,
    spread_statements,
)
from meshwell.local_model.replaced import find_untimed_transactions, restore_first_reports
from meshwell.local_model.sample import (
    JOINED,
    LABELLED_FRAUD,
    MIN_LARGE_FIELD_SIZE,
    TIME_COPIED,
    UNMATCHED,
    UNTIMED,
    Rows,
    compute_uniforms,
    find_controls,
    find_frauds,
    get_merchants,
)
from meshwell.migrations.matching.absences import drop_reports_of_absent_values
from meshwell.migrations.matching.blank_periods import replace_values_in_blank_periods

# If no report meets a transaction, up to this multiple of the declared rate may have other ids.
MAX_UNJOINED_RATE_FACTOR = 3.0
# The period of the timed controls excludes this share of them. Statements from outside it belong to
# untimed controls if they are over this share of all statements.
LATE_POSTING_SHARE, MIN_OUTSIDE_SHARE = 0.01, 0.05
# A value is new if, at its later share, this many earlier controls would have had it, and if
# its field's new values have this share of the later controls.
MIN_MISSING_CONTROL_COUNT, MIN_NEW_VALUE_SHARE = 30, 0.2
# Over this range of the share of nearby reports that have a transaction, the others begin to count.
NEARBY_REPORT_COUNT, JOINED_SHARE_RANGE = 10, (0.3, 0.6)
# A block of controls spans a gap if it has this multiple of the median's duration and reports,
# and of that rate.
GAP_BLOCK_COUNT, MIN_GAP_FACTOR = 64, 10
MIN_UNTIMED_ODDS = 10.0  # over the mean odds, for features to place a report without any join
MAX_CHANCE_SQUARED_SCORE = 4.0  # of the number of reports that have met an untimed transaction
# A merchant stands out with this share of those reports, plus this multiple of its share of the
# controls or of the joined reports.
MAX_UNJOINED_MERCHANT_SHARE, ROW_SHARE_FACTOR = 0.1, 3.0


def align_reports(
    sample: Rows,
    replaced_rows: Rows,
    field_sizes: Sequence[int],
    base_rate: float,
    lost_until_s: float | None,
    missing_indexes: Sequence[int],
) -> Rows:
    """An upgrade has lost transactions from before `lost_until_s`, unless that is None."""
    max_unjoined_rate = MAX_UNJOINED_RATE_FACTOR * base_rate
    if len(replaced_rows):
        sample = sort_sample(restore_first_reports(sample, replaced_rows))
    sample = date_separate_frauds(sample)
    is_control = find_controls(sample["code"])
    is_plausible = partial(
        _is_rate_plausible, sample, is_control=is_control, max_rate=max_unjoined_rate
    )
    has_other_ids = is_plausible if lost_until_s is None else None
    sample = drop_frauds_without_controls(sample, lost_until_s, has_other_ids)
    sample = _drop_unjoined_reports(spread_rounded_times(sample), field_sizes, max_unjoined_rate)
    sample = _replace_later_values(sample, field_sizes)
    sample = replace_values_in_blank_periods(sample, field_sizes, missing_indexes)
    sample = _impute_times(sample, replaced_rows, field_sizes, max_unjoined_rate, missing_indexes)
    return drop_reports_of_absent_values(sample, field_sizes)


def _is_rate_plausible(
    sample: Rows, is_report: BoolArray, is_control: BoolArray, max_rate: float
) -> bool:
    counts = 1 / sample["rate"]
    return bool(counts @ is_report - 1 <= max_rate * (counts @ is_control))


def _drop_unjoined_reports(
    sample: Rows, field_sizes: Sequence[int], max_unjoined_rate: float
) -> Rows:
    """Thin the reports of a period in which most have no transaction to the share that has one.

    Below the rate of the controls, a report has met its transaction if that was sent.
    """
    is_control, flags = find_controls(sample["code"]), sample["flags"]
    is_report = (sample["code"] == LabelCode.FRAUD_REPORT.value) & (sample["key"] & 1 > 0)
    is_report &= flags & (UNTIMED | TIME_COPIED | LABELLED_FRAUD) == 0
    rates, indexes = sample["rate"][is_control], np.flatnonzero(is_report)
    if not (len(rates) and len(indexes) and has_control_ids(sample)):
        return _drop_reports_in_gaps(sample, max_unjoined_rate)
    reports, has_untimed_controls = sample.take(indexes), (flags[is_control] & UNTIMED).any()
    limits = (
        rates.min() if has_untimed_controls else rates[(is_control.cumsum()[indexes] - 1).clip(0)]
    )
    is_decided = compute_uniforms(reports) < limits
    is_joined = is_decided & (reports["flags"] & JOINED > 0)
    # Such reports at one merchant are no sign of a gap, so they raise its score outside of gaps.
    merchants, is_unjoined = get_merchants(sample, field_sizes), is_decided & ~is_joined
    excesses = np.bincount(merchants[indexes], is_unjoined, sum(field_sizes)) / (
        is_unjoined.sum() + 1
    )
    excesses -= ROW_SHARE_FACTOR * np.maximum(
        np.bincount(merchants, is_control, sum(field_sizes)) / len(rates),
        np.bincount(merchants[indexes], is_joined, sum(field_sizes)) / (is_joined.sum() + 1),
    )
    is_ordinary = excesses[merchants[indexes]] <= MAX_UNJOINED_MERCHANT_SHARE
    is_ordinary |= np.bincount(merchants[indexes])[merchants[indexes]] < NEARBY_REPORT_COUNT
    is_decided &= is_ordinary
    # Most reports may have other ids, even if some before or after them have met a transaction.
    runs = is_joined.cumsum()
    is_inside = _find_reports_in_period(sample, is_report, max_unjoined_rate)[indexes]
    is_run = is_ordinary & is_inside
    is_run &= runs == np.bincount(runs, is_run).argmax()
    inside_count = (is_decided & is_inside).sum()
    is_long = (is_run & is_decided).sum() > max(NEARBY_REPORT_COUNT, inside_count / 2)
    if (is_long or not is_joined.any()) and len(ordinary := indexes[is_run]):
        # Most reports may lie in a gap, so this counts the transactions beside their middle half.
        middle = slice(ordinary[len(ordinary) // 4], ordinary[3 * len(ordinary) // 4])
        exposure = 2 * (is_control[middle] / sample["rate"][middle]).sum()
        exposure += (1 / rates[flags[is_control] & UNTIMED > 0]).sum()
        if len(ordinary) - 1 <= max_unjoined_rate * exposure:
            return _drop_reports_in_gaps(sample, max_unjoined_rate)
        if is_long and not is_joined.any():
            return np.delete(sample, indexes)  # A remainder would pass for all of the fraud.
    sums, positions = np.append(0, is_joined[is_decided].cumsum()), is_decided.cumsum()
    ends = np.add.outer([-NEARBY_REPORT_COUNT, NEARBY_REPORT_COUNT], positions).clip(
        0, len(sums) - 1
    )
    joined, decided = abs(sums[ends] - sums[positions]), abs(ends - positions)
    # A report that may have a transaction is dropped only if both earlier and later ones lack them.
    shares = (joined + 1) / (decided + 1)
    shares = np.where(is_decided | (positions == 0), shares.min(0), shares.max(0))
    uniforms = compute_thinning_uniforms(reports)
    is_dropped = ~is_joined & (uniforms >= np.interp(shares, JOINED_SHARE_RANGE, (0, 1)))
    is_dropped &= np.where(is_decided, is_unjoined, uniforms * decided.sum(0) >= joined.sum(0))
    if is_unjoined.any():
        is_sent = is_control.copy()
        is_sent[indexes[is_joined]] = True
        is_open = is_ordinary & ~is_joined
        for values in sample["indexes"].T:
            is_dropped[is_open] |= _find_unsent_runs(
                values, is_sent, indexes[is_open], is_unjoined[is_open]
            )
    return np.delete(sample, indexes[is_dropped]) if is_dropped.any() else sample


def _find_reports_in_period(
    sample: Rows, is_report: BoolArray, max_unjoined_rate: float
) -> BoolArray:
    """Return the reports among the timed controls, or all if untimed ones explain the rest."""
    is_control, is_timed = find_controls(sample["code"]), sample["flags"] & UNTIMED == 0
    positions = (is_control & is_timed).cumsum()
    is_inside, is_peer = (
        is_report & (positions > 0) & (positions < positions[-1]),
        is_control & ~is_timed,
    )
    is_explained = _is_rate_plausible(sample, is_report & ~is_inside, is_peer, max_unjoined_rate)
    return is_report if is_peer.any() and (is_explained or not is_inside.any()) else is_inside


def _find_unsent_runs(
    values: IndexArray, is_sent: BoolArray, indexes: IntArray, is_unjoined: BoolArray
) -> BoolArray:
    """Return which reports at `indexes` are from a period without transactions of their value.

    That is a long run between two sampled transactions, with a report that is known to have none.
    """
    order, runs = values.argsort(kind="stable"), values.astype(np.int64)
    runs[order] += is_sent[order].cumsum()
    runs = runs[indexes]
    is_unsent = (np.bincount(runs) >= NEARBY_REPORT_COUNT) & (np.bincount(runs, is_unjoined) > 0)
    return np.asarray(is_unsent[runs])


def _drop_reports_in_gaps(sample: Rows, max_unjoined_rate: float) -> Rows:
    """Where ids cannot tell, drop the reports of periods with hardly any transactions."""
    is_timed = sample["flags"] & UNTIMED == 0
    times = sample["time_s"][is_control := find_controls(sample["code"]) & is_timed]
    is_report = (sample["code"] == LabelCode.FRAUD_REPORT.value) & (sample["flags"] & JOINED == 0)
    if len(times) <= GAP_BLOCK_COUNT or not is_report.any():
        return sample
    is_report &= is_timed
    bounds = np.linspace(0, len(times) - 1, GAP_BLOCK_COUNT + 1).astype(np.int64)
    blocks = bounds[1:-1].searchsorted(is_control.cumsum())
    fraud_counts = np.bincount(blocks, find_frauds(sample["code"]) & is_timed)
    exposures = np.bincount(blocks, find_controls(sample["code"]) / sample["rate"])
    frauds = np.bincount(blocks, is_report / sample["rate"])
    is_report &= (frauds > MIN_GAP_FACTOR * max_unjoined_rate * exposures)[blocks]
    for sizes in (np.diff(times[bounds]), fraud_counts + 1):
        is_report &= sizes[blocks] > MIN_GAP_FACTOR * np.sort(sizes)[len(sizes) // 2]
    return sample.compress(~is_report)


def _replace_later_values(sample: Rows, field_sizes: Sequence[int]) -> Rows:
    """Give a report a control's value in place of one that no transaction had at its time.

    If a member starts to fill a column, reports have it for transactions that were sent without it.
    """
    is_timed = sample["flags"] & UNTIMED == 0
    controls = np.flatnonzero(find_controls(sample["code"]) & is_timed)
    reports = np.flatnonzero((sample["code"] == LabelCode.FRAUD_REPORT.value) & is_timed)
    if not (len(controls) and len(reports)):
        return sample
    sample, positions = sample.copy(), controls.searchsorted(reports)
    for field in np.flatnonzero(np.array(field_sizes) < MIN_LARGE_FIELD_SIZE):
        column = sample["indexes"][:, field]
        values, starts, counts = np.unique(column[controls], return_index=True, return_counts=True)
        is_new = starts * (counts - 1) > MIN_MISSING_CONTROL_COUNT * (len(controls) - starts)
        # A value that only frauds have also looks new, since its older rows have been reported.
        is_new &= counts @ is_new > MIN_NEW_VALUE_SHARE * (len(controls) - starts)
        for value, start in zip(values[is_new], starts[is_new], strict=True):
            is_early = (column[reports] == value) & (positions < start)
            column[reports[is_early]] = column[controls[positions[is_early]]]
    return sample


def _impute_times(
    sample: Rows,
    replaced_rows: Rows,
    field_sizes: Sequence[int],
    max_unjoined_rate: float,
    missing_indexes: Sequence[int],
) -> Rows:
    """Place the statements that have no time, and those whose transactions have none."""
    codes, flags, times = sample["code"], sample["flags"], sample["time_s"]
    if (is_timed := flags & UNTIMED == 0).all():
        return sample
    sample, is_open = sample.copy(), codes == LabelCode.TRANSACTION.value
    is_unmatched = flags & UNMATCHED > 0
    has_reports = is_open.any() and not (flags[is_unmatched] & LABELLED_FRAUD).all()
    is_control = is_open if has_reports else find_controls(codes)
    is_copied = flags & TIME_COPIED > 0
    has_merchant = get_merchants(sample, field_sizes, missing_indexes) > 0

    def spread_by_merchant(is_moved: BoolArray, is_peer: BoolArray) -> None:
        """Rows without a merchant may be from another period than the others."""
        is_split = (
            MIN_OUTSIDE_SHARE
            < (is_peer & has_merchant).sum() / max(1, is_peer.sum())
            < 1 - MIN_OUTSIDE_SHARE
        )
        for part in (has_merchant, ~has_merchant) if is_split else (True,):
            spread_statements(sample, is_moved & part, is_peer & part, field_sizes)

    is_candidate = is_unmatched | is_copied
    is_early = _find_early_statements(
        sample, is_candidate, is_control, field_sizes, max_unjoined_rate
    )
    early_share = is_early.sum() / max(1, is_candidate.sum())
    is_found = is_early | _find_statements_of_untimed_rows(
        sample, replaced_rows, is_candidate & ~is_early, field_sizes, early_share
    )
    if (is_copied | is_found).any() and 0 < is_timed[is_control].sum() < is_control.sum():
        spread_by_merchant(is_unmatched & is_found, is_control & ~is_timed)
        spread_by_merchant(is_unmatched & ~is_found, is_control & is_timed)
    else:
        spread_by_merchant(is_unmatched, is_control)
        if not is_copied.any():  # Nothing tells which belong to untimed rows.
            sample["flags"][is_unmatched] &= ~np.uint8(UNTIMED)

    has_open_peers = (is_open & ~is_timed).any()
    is_control = is_open if has_open_peers else find_controls(codes)
    is_outside = is_statement = is_timed & (codes > LabelCode.TRANSACTION.value)
    if len(control_times := times[is_control & is_timed]):
        start_s = control_times[int(LATE_POSTING_SHARE * len(control_times))]
        stop_s = control_times[-1] if has_open_peers else np.inf  # Labelled rows are a history.
        is_outside = is_statement & ((times < start_s) | (times > stop_s))
        is_outside &= is_outside.sum() > MIN_OUTSIDE_SHARE * is_statement.sum()
    is_peer = is_control & ~is_timed
    is_decided = is_outside & (compute_uniforms(sample) < sample["rate"][is_peer].min(initial=1))
    if 2 * (flags[is_decided] & JOINED > 0).sum() <= is_decided.sum():
        # These may have other ids, but rows with their own labels of 1 need no reports.
        is_outside &= has_open_peers or not (codes[~is_timed] == LabelCode.FRAUD.value).any()
    # JOINED alone is no proof, because every report that release 0.4.0 stored has it.
    if len(control_times) or not has_open_peers:
        is_outside &= _is_rate_plausible(sample, is_outside, is_peer, max_unjoined_rate)
    is_outside |= _find_statements_of_untimed_rows(
        sample, replaced_rows, is_statement & ~is_outside, field_sizes
    )
    spread_by_merchant(is_outside, is_peer)
    return sort_sample(sample)


def _find_early_statements(
    sample: Rows,
    is_candidate: BoolArray,
    is_control: BoolArray,
    field_sizes: Sequence[int],
    max_unjoined_rate: float,
) -> BoolArray:
    """Return the candidates that were reported before the timed controls, so belong to others.

    Older transactions may never have been sent. So one such candidate must have met an untimed
    transaction, and each must have the features of those.
    """
    is_timed = sample["flags"] & UNTIMED == 0
    if not 0 < len(times := sample["time_s"][is_control & is_timed]) < is_control.sum():
        return np.zeros(len(sample), bool)
    start_s = times[int(LATE_POSTING_SHARE * len(times))]
    is_early = is_candidate & (sample["time_s"] + sample["delay_s"] < start_s)
    if not (is_early & ~is_timed & (sample["flags"] & TIME_COPIED > 0)).any():
        return np.zeros(len(sample), bool)
    columns = sample["indexes"].T[np.array(field_sizes) < MIN_LARGE_FIELD_SIZE]
    is_early &= estimate_risks(columns, ~is_timed, is_control.astype(float)) > 1 / MIN_UNTIMED_ODDS
    is_early &= is_early.sum() > MIN_OUTSIDE_SHARE * is_candidate.sum()
    is_early &= _is_rate_plausible(sample, is_early, is_control & ~is_timed, max_unjoined_rate)
    return np.asarray(is_early)


def _find_statements_of_untimed_rows(
    sample: Rows,
    replaced_rows: Rows,
    is_candidate: BoolArray,
    field_sizes: Sequence[int],
    early_share: float = 0.0,
) -> BoolArray:
    """Return the candidates whose transactions had no time, although others of their period had.

    That is known below the rate of the controls. The other candidates are drawn by the odds that a
    control with their features has no time, which are scaled to fit the known ones. `early_share`
    of all statements are no candidates, and already belong to controls without a time.
    """
    is_control = find_controls(sample["code"])
    is_decided = compute_uniforms(sample) < sample["rate"][is_control].min(initial=1)
    is_decided &= sample["flags"] & JOINED > 0
    is_found = is_candidate & is_decided & find_untimed_transactions(sample, replaced_rows)
    is_untimed, is_open = sample["flags"] & UNTIMED > 0, is_candidate & ~is_decided
    if not (is_candidate.any() and 0 < is_untimed[is_control].sum() < is_control.sum()):
        return np.asarray(is_candidate & is_found.any())
    columns = sample["indexes"].T[np.array(field_sizes) < MIN_LARGE_FIELD_SIZE]
    odds = estimate_risks(columns, is_untimed, is_control.astype(float))
    if not is_found.any():
        is_awaited = is_untimed & (sample["code"] == LabelCode.TRANSACTION.value)
        return np.asarray(is_open & (odds > MIN_UNTIMED_ODDS) & is_awaited.any())
    # One candidate with mean odds and either outcome is the prior.
    known_odds, scale = np.append(odds[is_candidate & is_decided], 1), 1.0
    for step in 8 / 2 ** np.arange(10):  # bisection
        expected_count = (1 - 1 / (1 + scale * known_odds)).sum()
        scale *= np.exp(step * np.sign(is_found.sum() + 0.5 - expected_count))
    # Few candidates are known, so the controls' own odds stand unless those refute them.
    timed_count, untimed_count = np.bincount(is_untimed, is_control / sample["rate"])
    untimed_count = max(0, untimed_count - early_share * (timed_count + untimed_count))
    shares = 1 - 1 / (1 + untimed_count / timed_count * known_odds[:-1])
    if (is_found.sum() - shares.sum()) ** 2 < MAX_CHANCE_SQUARED_SCORE * (
        shares @ (1 - shares) + 1
    ):
        scale = untimed_count / timed_count
    uniforms = sample["key"].astype(np.uint32) / 2**32
    return np.asarray(is_found | (is_open & (uniforms > 1 / (1 + scale * odds))))
