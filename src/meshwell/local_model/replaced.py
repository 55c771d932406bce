"""Keeps what the sample forgets when a statement replaces an earlier row with its id.

That is the date of the first report, and whether the transaction had no time.
"""

from collections.abc import Sequence

import numpy as np

from meshwell.arrays import BoolArray
from meshwell.features import LabelCode
from meshwell.local_model.sample import RESTATED, UNDATED, UNMATCHED, UNTIMED, Rows

MIN_REPEAT_S = 60.0  # Closer report times are equal, since `delay_s` is rounded.


def select_replaced_rows(
    replaced: Rows, sample: Rows, new_rows: Sequence[bytes], merged: Rows
) -> Rows:
    """Return the first reports and untimed transactions that statements in `merged` replaced.

    `merged` is the merge of `sample` and `new_rows`, and `replaced` is the result for `sample`.
    """
    statements = merged[(merged["code"] > LabelCode.TRANSACTION.value) & (merged["key"] & 1 > 0)]
    if len(statements) == 0:
        return np.empty(0, merged.dtype)
    statements = statements.take(statements["key"].argsort())
    rows = np.frombuffer(b"".join((replaced.tobytes(), sample.tobytes(), *new_rows)), merged.dtype)
    is_report = (rows["code"] == LabelCode.FRAUD_REPORT.value) & (rows["flags"] & UNDATED == 0)
    is_untimed = rows["flags"] & (UNTIMED | RESTATED) == UNTIMED
    transactions = rows.compress(is_untimed & (rows["code"] <= LabelCode.TRANSACTION.value))
    reports = rows.compress(is_report)
    reports = reports.take((reports["time_s"] + reports["delay_s"]).argsort(kind="stable"))
    _, firsts, lasts = np.intersect1d(reports["key"], statements["key"], return_indices=True)
    reports, latest = reports.take(firsts), statements.take(lasts)
    lags = latest["time_s"] + latest["delay_s"] - reports["time_s"] - reports["delay_s"]
    firsts = np.intersect1d(transactions["key"], statements["key"], return_indices=True)[1]
    return np.append(reports.compress(lags > MIN_REPEAT_S), transactions.take(firsts))


def restore_first_reports(sample: Rows, replaced: Rows) -> Rows:
    """Date each repeated report by its first one. A later date counts only against retractions."""
    reports = replaced[replaced["code"] == LabelCode.FRAUD_REPORT.value]
    if len(reports) == 0:
        return sample
    indexes = np.flatnonzero(sample["code"] == LabelCode.FRAUD_REPORT.value)
    _, firsts, lasts = np.intersect1d(reports["key"], sample["key"][indexes], return_indices=True)
    sample, reports, indexes = sample.copy(), reports.take(firsts), indexes[lasts]
    lags = sample["time_s"][indexes] + sample["delay_s"][indexes]
    lags -= reports["time_s"] + reports["delay_s"]
    is_unmatched = sample["flags"][indexes] & UNMATCHED > 0  # Its time is from `reported_at`.
    sample["time_s"][indexes] -= lags * is_unmatched
    sample["delay_s"][indexes] -= lags * ~is_unmatched
    return sample


def find_untimed_transactions(sample: Rows, replaced: Rows) -> BoolArray:
    """Return the statements that have replaced a transaction without a time."""
    return np.isin(sample["key"], replaced["key"][replaced["code"] <= LabelCode.TRANSACTION.value])
