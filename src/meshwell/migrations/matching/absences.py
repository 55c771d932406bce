"""Drops the reports of a long period in which no control has their value. This needs no ids."""

from collections.abc import Sequence

import numpy as np

from meshwell.arrays import BoolArray, IndexArray, IntArray
from meshwell.features import LabelCode
from meshwell.local_model.sample import (
    JOINED,
    MIN_LARGE_FIELD_SIZE,
    Rows,
    compute_uniforms,
    find_controls,
)

# Such a period has this many reports, which span this share of the controls.
MIN_REPORT_COUNT, MIN_ABSENT_SHARE = 10, 0.125
# A value that only frauds have also lacks controls. So the value must have this many elsewhere,
# and this share, or this many of the reports must be known to lack their transactions.
MIN_COMMON_COUNT, MIN_COMMON_SHARE, MIN_UNJOINED_COUNT = 30, 0.02, 2
# Unless values without an absence have this share of the controls, a field is periodic.
MIN_STEADY_SHARE = 0.2


def drop_reports_of_absent_values(sample: Rows, field_sizes: Sequence[int]) -> Rows:
    indexes = find_reports_of_absent_values(sample, field_sizes, has_joins=True)
    return np.delete(sample, indexes) if len(indexes) else sample


def find_reports_of_absent_values(
    sample: Rows, field_sizes: Sequence[int], has_joins: bool
) -> IntArray:
    """Return their indexes. `has_joins` says whether the JOINED flags are known."""
    controls = np.flatnonzero(find_controls(sample["code"]))
    reports = np.flatnonzero(sample["code"] == LabelCode.FRAUD_REPORT.value)
    if len(controls) < MIN_COMMON_COUNT or len(reports) < MIN_REPORT_COUNT:
        return reports[:0]
    positions, is_dropped = controls.searchsorted(reports), np.zeros(len(reports), bool)
    rates = sample["rate"][controls.take(positions, mode="clip")]
    is_joined = sample["flags"][reports] & JOINED > 0
    votes = has_joins * np.where(is_joined, -1, compute_uniforms(sample.take(reports)) < rates)
    for field in np.flatnonzero(np.array(field_sizes) < MIN_LARGE_FIELD_SIZE):
        column = sample["indexes"][:, field]
        is_dropped |= _find_absent_reports(column[controls], column[reports], positions, votes)
    return np.asarray(reports[is_dropped])


def _find_absent_reports(
    control_values: IndexArray, values: IndexArray, positions: IntArray, votes: IntArray
) -> BoolArray:
    """Each report follows `positions` controls, and has one of `values`.

    Its vote is -1 if it has met its transaction, and 1 if it should have and has not.
    """
    count, is_absent = len(control_values), np.zeros(len(values), bool)
    order = control_values.argsort(kind="stable")
    keys = control_values[order].astype(np.int64) * (count + 1) + order
    runs = values + keys.searchsorted(values.astype(np.int64) * (count + 1) + positions)

    def measure_gaps(value: int) -> IntArray:
        return np.diff(np.flatnonzero(control_values == value), prepend=0, append=count)

    for run in np.flatnonzero(np.bincount(runs) >= MIN_REPORT_COUNT):
        rows = np.flatnonzero(runs == run)
        # Reports from outside the period of the controls say nothing about the value.
        inside = rows[positions[rows] % count > 0]
        if len(inside) < MIN_REPORT_COUNT:
            continue
        span = 2 * (positions[inside[3 * len(inside) // 4]] - positions[inside[len(inside) // 4]])
        if span > MIN_ABSENT_SHARE * count:
            gaps = measure_gaps(values[rows[0]])
            is_common = len(gaps) > max(MIN_COMMON_COUNT, MIN_COMMON_SHARE * (count - gaps.max()))
            is_absent[rows] = votes[inside].sum() >= (0 if is_common else MIN_UNJOINED_COUNT)
    if is_absent.any():  # An hour of the day is absent from most periods in which dates put it.
        all_gaps = map(measure_gaps, np.flatnonzero(np.bincount(control_values)).tolist())
        steady_count = sum(len(gaps) for gaps in all_gaps if gaps.max() < MIN_ABSENT_SHARE * count)
        is_absent &= steady_count > MIN_STEADY_SHARE * count
    return is_absent
