"""The digests that the ingest history keeps. None covers the labels.

Two transactions can encode alike, so one equal row proves nothing. A window of rows does.
"""

from collections.abc import Iterator

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from meshwell.features import EncodedBatch, FeatureSpec
from meshwell.native import _encoder

WINDOW_ROW_COUNT = 24
# A window with fewer distinct rows could recur by chance under a small feature specification.
MIN_DISTINCT_ROW_COUNT = 16
SAMPLE_INTERVAL = 16
# Any so many consecutive rows contain a selected window.
SPAN_ROW_COUNT = WINDOW_ROW_COUNT + SAMPLE_INTERVAL - 1
# A partial window omits one of so many groups of the feature columns.
COLUMN_GROUP_COUNT = 3

Digests = NDArray[np.uint64]
Windows = tuple[NDArray[np.intp], Digests]


def select_founding_fields(spec: FeatureSpec, batch: EncodedBatch) -> EncodedBatch:
    """Return the part of `batch` that digests cover, so that appended fields change none."""
    batch = batch.select_rows(slice(None))
    batch.indexes = np.ascontiguousarray(batch.indexes[:, : spec.founding_field_count])
    return batch


def list_windows(
    spec: FeatureSpec, batch: EncodedBatch, is_lookup: bool = False
) -> Iterator[Windows]:
    """Yield the windows of whole rows, and partial ones, of which some survive a changed column.

    Those also cover their first row's day, because recurring payments differ in one column too. A
    lookup includes the adjacent days, to which another zone or resolution can move a time.
    """
    yield _select_windows(batch.indexes, includes_sample=is_lookup)
    for group_index in range(COLUMN_GROUP_COUNT):
        omitted_names = set(spec.column_names[group_index::COLUMN_GROUP_COUNT])
        is_included = [omitted_names.isdisjoint(field.columns) for field in spec.fields]
        indexes = batch.indexes[
            :, [True, *is_included][: spec.founding_field_count]
        ]  # Field 0 is the bias.
        starts, digests = _select_windows(indexes, includes_sample=False)
        for offset in (0, 1, 2) if is_lookup else (1,):
            yield starts, digests + compute_minutes(batch)[starts] // (24 * 60) + np.uint64(offset)


def _select_windows(indexes: np.ndarray, includes_sample: bool) -> Windows:
    """Return the start and digest of each window that is the least of SAMPLE_INTERVAL in a row.

    Version 1 of the history has the sampled windows instead.
    """
    if len(indexes) < WINDOW_ROW_COUNT:
        return np.empty(0, np.intp), np.empty(0, np.uint64)
    windows = sliding_window_view(row_hashes := _hash_rows(indexes), WINDOW_ROW_COUNT)
    digests = np.empty(len(windows), np.uint64)
    _encoder.hash_rows(row_hashes, row_hashes.itemsize, WINDOW_ROW_COUNT, 1, digests)
    is_selected = is_sampled(digests) & includes_sample
    if len(indexes) >= SPAN_ROW_COUNT:
        offsets = sliding_window_view(digests, SAMPLE_INTERVAL).argmin(axis=1)
        is_selected[offsets + np.arange(len(offsets))] = True
    starts = np.flatnonzero(is_selected)
    distinct_counts = 1 + np.count_nonzero(np.diff(np.sort(windows[starts])), axis=1)
    starts = starts[distinct_counts >= MIN_DISTINCT_ROW_COUNT]
    return starts, digests[starts]


def compute_row_digests(batch: EncodedBatch) -> Digests:
    """A digest covers the features and the minute, because a spreadsheet drops the seconds."""
    return _hash_rows(np.column_stack([compute_minutes(batch), _hash_rows(batch.indexes)]))


def compute_minutes(batch: EncodedBatch) -> NDArray[np.uint64]:
    return (np.nan_to_num(batch.event_times) // 60).astype(np.uint64)


def is_sampled(digests: Digests) -> NDArray[np.bool_]:
    return digests < np.uint64(2**64 // SAMPLE_INTERVAL)


def compute_repeat_share(digests: Digests) -> float:
    return np.count_nonzero(np.diff(np.sort(digests)) == 0) / len(digests)


def _hash_rows(matrix: np.ndarray) -> Digests:
    """Return an order-dependent hash of each row of an unsigned integer matrix."""
    hashes, width = np.empty(len(matrix), np.uint64), matrix.shape[1]
    _encoder.hash_rows(np.ascontiguousarray(matrix), matrix.itemsize, width, width, hashes)
    return hashes
