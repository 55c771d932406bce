"""Looks up the ids of fraud reports among the remembered ids. Nothing is stored."""

import sys
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from meshwell.core.logged_state import LoggedState
from meshwell.features import EncodedBatch
from meshwell.features.batch import EarlierIdHash
from meshwell.privacy.id_memory import compute_fingerprints
from meshwell.storage import StorageError
from meshwell.storage.segments import SegmentTask

MAX_LOOKUP_COUNT = 128


class ReportCheck(NamedTuple):
    known_row_count: int  # among at most MAX_LOOKUP_COUNT evenly spaced rows
    changed_rows: dict[int, int]  # by row index, the other fingerprint that its id has


ReportCallback = Callable[[ReportCheck | None], None]  # gets None if a read of stored ids failed


def create_report_task(
    state: LoggedState,
    reports: EncodedBatch,
    on_done: ReportCallback,
    earlier_id_hashes: dict[int, EarlierIdHash],
) -> SegmentTask:
    """The result reads from the disk, and returns the call of `on_done`."""
    row_indexes = range(0, reports.row_count, -(-reports.row_count // MAX_LOOKUP_COUNT) or 1)
    samples = [
        (index, reports.id_hashes[index].tobytes(), reports.indexes[index].tobytes())
        for index in row_indexes
    ]

    def check_reports() -> Callable[[], None]:
        known_count, changed_rows = 0, {}
        for index, id_hash, content in samples:
            try:
                fingerprint = state.scheduler.ids.read_fingerprint(id_hash)
                if not fingerprint and index in earlier_id_hashes:
                    earlier_hash = earlier_id_hashes[index].value.to_bytes(8, sys.byteorder)
                    fingerprint = state.scheduler.ids.read_fingerprint(earlier_hash)
            except StorageError:
                return partial(on_done, None)
            known_count += bool(fingerprint)
            if fingerprint not in (
                0,
                *compute_fingerprints(state.scheduler.select_contents(content), 1),
            ):
                changed_rows[index] = fingerprint
        return partial(on_done, ReportCheck(known_count, changed_rows))

    return check_reports
