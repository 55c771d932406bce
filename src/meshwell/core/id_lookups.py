"""Completes the records of a group commit with what the disk holds about their ids.

It runs before the write, so that a replay reads no segment. A lookup that may be slow runs on its
own queue, as a `BulkLookup`, so that the batches of other producers do not wait for it.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

import numpy as np
from msgspec.structs import replace

from meshwell.arrays import BoolArray, ByteArray, IntArray
from meshwell.core.copy_sources import UNLABELLED
from meshwell.core.logged_state import FRAUD_REPORT, BatchProgress
from meshwell.core.records import BatchRecord
from meshwell.core.report_join import ReportJoin, get_day
from meshwell.native._rows import find_time_range
from meshwell.privacy.id_memory import MAX_DAY, IdMemory
from meshwell.privacy.id_retention import SHORT_RETENTION_S
from meshwell.storage import StorageError
from meshwell.storage.transaction_segments import Rows

MAX_QUICK_SEARCH_COUNT = 32  # ids of a batch that are found in a segment, or searched in the store


class BulkLookup:
    """One lookup for several batches, which are then committed in order, between other commits.

    Until the last, all lookups share `read_values`, and no segment may be deleted.
    """

    def __init__(
        self, ids: IdMemory, join: ReportJoin, read_values: Callable[[bytes], bytes]
    ) -> None:
        self.read_values, self.is_started, self.is_complete = read_values, False, False
        self.other_id_hashes: list[bytes] = []  # of the other commits since the lookup
        self._look_up_ids = partial(look_up_ids, ids, join, read_values, None)
        self._has_results = False

    def run_lookup(self, batches: Sequence[BatchProgress]) -> Callable[[], None]:
        with suppress(StorageError):
            self._look_up_ids(batches)
            self._has_results = True
        return partial(setattr, self, "is_complete", True)

    def update_results(self, batches: Sequence[BatchProgress]) -> None:
        """Call before each write, with the unwritten `batches`. A commit affects only its ids."""
        other_ids = np.frombuffer(b"".join(self.other_id_hashes), np.uint64)
        own_ids = np.frombuffer(b"".join(batch.record.id_hashes for batch in batches), np.uint64)
        if not self._has_results or np.isin(own_ids, other_ids[other_ids != 0]).any():
            self._look_up_ids(batches)
        self.other_id_hashes, self._has_results = [], True


def look_up_ids(
    ids: IdMemory,
    join: ReportJoin,
    read_values: Callable[[bytes], bytes],
    select_hashes: Callable[[bytes, dict[int, int], bytes, float], bytes] | None,
    batches: Sequence[BatchProgress],
) -> None:
    """An id that an earlier release stored under another hash is logged with that hash."""
    transaction_batches, is_store_needed = [], False
    for batch in batches:
        record = batch.record
        if select_hashes and batch.rows.earlier_id_hashes:
            hashes = {index: item.value for index, item in batch.rows.earlier_id_hashes.items()}
            record.id_hashes = select_hashes(
                record.id_hashes, hashes, batch.rows.labels, record.expiry_limit_s
            )
            batch.rows = replace(batch.rows, id_hashes=record.id_hashes)
        record.stored_id_values = read_values(record.id_hashes)
        if record.labels and record.labels[0] < FRAUD_REPORT:
            if values := record.stored_id_values:
                found_count = np.count_nonzero(np.frombuffer(values, np.uint32, len(record.labels)))
                batch.is_lookup_slow = bool(found_count > MAX_QUICK_SEARCH_COUNT)
            transaction_batches.append(batch)
            is_store_needed = is_store_needed or join.is_lookup_needed(batch.rows)
    if is_store_needed:
        _find_repeated_rows(ids, join, transaction_batches)


def _find_repeated_rows(ids: IdMemory, join: ReportJoin, batches: Sequence[BatchProgress]) -> None:
    """Log the rows whose ids are in the store, or in an earlier row of `batches` that enters it."""
    id_hashes = np.frombuffer(b"".join(batch.record.id_hashes for batch in batches), np.uint64)
    flags = b"".join(_find_flags(ids, batch.record).tobytes() for batch in batches)
    sorted_ids = np.sort(id_hashes)
    has_equal_ids = (sorted_ids[1:] == sorted_ids[:-1]).any()
    if not (has_equal_ids or flags.strip(b"\0") or any(map(_may_have_expired_ids, batches))):
        for batch in batches:
            batch.record.repeated_rows = b"", b""
        return
    all_rows = [join.create_rows(x.rows, x.record.arrival_s, x.record.scores) for x in batches]
    rows = np.frombuffer(bytearray().join(item.tobytes() for item in all_rows), join.dtype)
    sizes = list(map(len, all_rows))
    is_known = np.frombuffer(flags, np.uint8) > 0
    rows["score"] *= ~is_known  # Only an id's first row is evaluated.
    # A row of an unknown id can only repeat one that arrived before the ids' retention.
    limits_s = np.repeat([batch.record.expiry_limit_s for batch in batches], sizes)
    limits_s -= SHORT_RETENTION_S
    is_resent = np.repeat([batch.record.is_resent for batch in batches], sizes) & (id_hashes != 0)
    is_old = ~is_known & ((rows["time_s"] >= 0) | is_resent) & (rows["time_s"] < limits_s)
    first_rows = np.zeros(len(rows), join.dtype)
    for is_selected, last_day in (is_known, MAX_DAY), (is_old, get_day(limits_s.max())):
        if is_selected.any():
            first_rows[is_selected] = join.find_rows(id_hashes[is_selected], last_day)
    if has_equal_ids:
        is_stored = np.repeat([join.is_stored(batch.rows) for batch in batches], sizes)
        _copy_earlier_rows(rows, is_stored & (id_hashes != 0), first_rows)
        # An earlier transaction may replace the stored row, and no preferred copy may undo that.
        is_transaction = (rows["source"] == UNLABELLED) & (id_hashes != 0)
        indexes = _find_later_rows(rows, is_transaction)[0]
        first_rows["source"][indexes], first_rows["instant_index"][indexes] = UNLABELLED, 0
    is_searched, end = is_known | is_old, 0
    for batch, size in zip(batches, sizes, strict=True):
        part = slice(end, end := end + size)
        batch.is_lookup_slow |= bool(is_searched[part].sum() > MAX_QUICK_SEARCH_COUNT)
        indexes = np.flatnonzero((found_rows := first_rows[part])["day"])
        batch.record.repeated_rows = indexes.astype("<u4").tobytes(), found_rows[indexes].tobytes()


def _may_have_expired_ids(batch: BatchProgress) -> bool:
    first_s, record = find_time_range(batch.rows.transaction_times)[0], batch.record
    return record.is_resent or first_s < record.expiry_limit_s - SHORT_RETENTION_S


def _find_flags(ids: IdMemory, record: BatchRecord) -> ByteArray:
    return ids.find_flags(record.id_hashes, record.stored_id_values, record.expiry_limit_s)


def _find_later_rows(rows: Rows, is_source: BoolArray) -> tuple[IntArray, IntArray]:
    """Return the indexes of the rows that follow a source with their key, and of the first such."""
    keys, groups = np.unique(rows["key"], return_inverse=True)
    sources = np.full(len(keys), len(rows))
    np.minimum.at(sources, groups[is_source], np.flatnonzero(is_source))
    indexes = np.flatnonzero(sources[groups] < np.arange(len(rows)))
    return indexes, sources[groups[indexes]]


def _copy_earlier_rows(rows: Rows, is_stored: BoolArray, first_rows: Rows) -> None:
    """Set the absent `first_rows` to the first earlier stored row with each key."""
    indexes, sources = _find_later_rows(rows, is_stored)
    found_rows = np.where(first_rows["day"][sources] == 0, rows[sources], first_rows[sources])
    first_rows[indexes] = np.where(first_rows["day"][indexes] == 0, found_rows, first_rows[indexes])
