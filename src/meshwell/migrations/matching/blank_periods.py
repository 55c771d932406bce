"""Removes from reports the values of a large field that the transactions of their period lacked.

If a member starts to fill a column, reports have it for transactions that were sent without it.
"""

from collections.abc import Sequence

import numpy as np

from meshwell.features import LabelCode
from meshwell.local_model.sample import MIN_LARGE_FIELD_SIZE, UNTIMED, Rows, find_controls

# A column is blank for this many consecutive controls, if this share of the others has a value.
MIN_BLANK_COUNT, MIN_FILLED_SHARE = 200, 0.2
# A field depends on that column if the others have this multiple of the blank controls' values.
MIN_DISTINCT_FACTOR = 10


def replace_values_in_blank_periods(
    sample: Rows, field_sizes: Sequence[int], missing_indexes: Sequence[int]
) -> Rows:
    """Give such a report a control's values, in that field and in its crosses."""
    is_timed = sample["flags"] & UNTIMED == 0
    controls = np.flatnonzero(find_controls(sample["code"]) & is_timed)
    reports = np.flatnonzero((sample["code"] == LabelCode.FRAUD_REPORT.value) & is_timed)
    if len(controls) <= MIN_BLANK_COUNT or len(reports) == 0:
        return sample
    positions = controls[:-1].searchsorted(reports)
    fields = np.flatnonzero(np.array(field_sizes) >= MIN_LARGE_FIELD_SIZE)
    for field in fields:
        is_filled = ~np.isin(sample["indexes"][controls, field], missing_indexes)
        runs = is_filled.cumsum()
        is_blank = ~is_filled & (np.bincount(runs)[runs] > MIN_BLANK_COUNT)
        # A value that only frauds have is in a few controls, whose reports are still to come.
        min_filled_count = MIN_FILLED_SHARE * (np.sum(~is_blank) + MIN_BLANK_COUNT)
        if not is_blank.any() or is_filled.sum() <= min_filled_count:
            continue
        sample = sample.copy()
        for index in fields:
            column = sample["indexes"][:, index]
            values, others = (
                np.bincount(column[controls], mask, sum(field_sizes)) > 0
                for mask in (is_blank, ~is_blank)
            )
            if index == field or others.sum() >= MIN_DISTINCT_FACTOR * values.sum():
                is_new = is_blank[positions] & ~values[column[reports]]
                column[reports[is_new]] = column[controls[positions[is_new]]]
    return sample
