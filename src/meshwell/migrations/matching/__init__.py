"""Releases up to 0.5.0 matched reports with transactions statistically, at each refit.

They stored no join, so that matching runs a last time on their rows, and its result is stored.
"""

from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from meshwell.local_model.formats import decode_state
from meshwell.local_model.inherited import apply_inherited_retractions
from meshwell.local_model.ordering import (
    date_separate_frauds,
    sort_sample,
    spread_rounded_times,
)
from meshwell.local_model.replaced import restore_first_reports
from meshwell.local_model.sample import (
    TIME_COPIED,
    UNMATCHED,
    create_row_dtype,
    find_controls,
)
from meshwell.migrations.matching.alignment import align_reports


def match_stored_reports(
    data: bytes, field_sizes: Sequence[int], base_rate: float, missing_indexes: Sequence[int]
) -> bytes:
    """Return the state of a local model that has replayed its batch log, and has been refitted.

    A report keeps the time and the values that it was given. One that was left out stays in the
    sample, and waits for its transaction.
    """
    state, dtype = decode_state(data), create_row_dtype(len(field_sizes))
    sample, replaced = (np.frombuffer(item, dtype) for item in (state.sample, state.replaced_rows))
    if not len(indexes := np.flatnonzero(~find_controls(sample["code"]))):
        return data
    lost_until_s = state.arrival_period_s[0] if state.has_lost_rows else None
    rows = apply_inherited_retractions(sample)
    aligned = align_reports(rows, replaced, field_sizes, base_rate, lost_until_s, missing_indexes)
    aligned = aligned[~find_controls(aligned["code"])]
    unjoined_keys = np.setdiff1d(sample["key"][indexes], aligned["key"])
    # The refit repeats these steps, so a row that only they have changed stays as it is.
    rows = spread_rounded_times(
        date_separate_frauds(sort_sample(restore_first_reports(rows, replaced)))
    )
    _, firsts, seconds = np.intersect1d(aligned["key"], rows["key"], return_indices=True)
    is_changed = (aligned[firsts] != rows[seconds]) | (rows["flags"][seconds] & UNMATCHED > 0)
    changed = aligned[firsts[is_changed]]
    changed["flags"] &= ~np.uint8(UNMATCHED | TIME_COPIED)
    _, firsts, seconds = np.intersect1d(changed["key"], sample["key"][indexes], return_indices=True)
    sample, indexes = sample.copy(), indexes[seconds]
    for name in ("time_s", "delay_s", "flags", "indexes"):
        sample[name][indexes] = changed[name][firsts]
    sample = sort_sample(sample) if len(indexes) else sample
    return msgspec.msgpack.encode(
        replace(state, sample=sample.tobytes(), unjoined_keys=unjoined_keys.tobytes())
    )
