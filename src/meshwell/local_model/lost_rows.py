"""Releases 0.2.0 and 0.3.0 did not store most transactions, so their frauds lack controls."""

from collections.abc import Callable

import numpy as np

from meshwell.arrays import BoolArray, Float64Array
from meshwell.features import LabelCode
from meshwell.local_model.sample import (
    JOINED,
    LABELLED_FRAUD,
    RESTATED,
    TIME_COPIED,
    TIME_FLAGS,
    UNMATCHED,
    UNTIMED,
    Rows,
    compute_uniforms,
    find_controls,
    find_frauds,
)
from meshwell.local_model.training_set import MAX_REPORT_LEAD_S

MIN_ID_SHARE = 0.8


def drop_frauds_without_controls(
    sample: Rows,
    lost_until_s: float | None,
    has_other_ids: Callable[[BoolArray], bool] | None = None,
) -> Rows:
    """Drop the frauds of transactions that were never sent, or that an upgrade has lost.

    Below the lowest rate of the controls, such a report is one that has not met its transaction.
    The others are thinned to the same share. This is for reports whose time cannot tell.
    If none has met one, those that `has_other_ids` accepts stay.
    """
    codes, flags, times = sample["code"], sample["flags"], sample["time_s"]
    is_control, is_dropped = find_controls(codes), np.zeros(len(sample), bool)
    first_s = times[is_control].min(initial=np.inf) - MAX_REPORT_LEAD_S
    has_untimed_frauds = (flags & TIME_FLAGS == UNTIMED | TIME_COPIED).any()
    if is_control.any() and not (flags[is_control.argmax()] & UNTIMED or has_untimed_frauds):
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
    if is_uncertain.any() and has_control_ids(sample):
        is_joined = flags & JOINED > 0
        is_decided = compute_uniforms(sample) < sample["rate"][is_control].min(initial=1)
        outcomes = is_joined[is_uncertain & is_decided]
        if outcomes.any() or not (has_other_ids and has_other_ids(is_uncertain)):
            is_thinned = compute_thinning_uniforms(sample) >= np.append(outcomes, True).mean()
            is_thinned &= flags & TIME_COPIED == 0
            is_dropped |= is_uncertain & np.where(is_decided, ~is_joined, is_thinned)
    return sample[~is_dropped] if is_dropped.any() else sample


def compute_thinning_uniforms(rows: Rows) -> Float64Array:
    """They come from bits of the key that have no other use."""
    return np.asarray((rows["key"] >> 16 & 255) / 256)


def has_control_ids(sample: Rows) -> bool:
    """Return whether nearly all controls can be joined with their reports."""
    has_id = sample["key"][find_controls(sample["code"])] & 1
    return bool(has_id.sum() >= MIN_ID_SHARE * len(has_id))
