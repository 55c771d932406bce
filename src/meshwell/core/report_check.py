"""Compares fraud reports with the transactions that the learner has received. Nothing is stored."""

import sys
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from meshwell.core.logged_state import LoggedState
from meshwell.features import EncodedBatch, FeatureSpec
from meshwell.features.batch import EarlierIdHash
from meshwell.privacy.id_memory import compute_fingerprints
from meshwell.storage import StorageError
from meshwell.storage.segments import SegmentTask

MAX_LOOKUP_COUNT = 128
MIN_VERIFIED_ROW_COUNT = 8  # So many equal rows show that the reports have the feed's format.


class ReportCheck(NamedTuple):
    known_row_count: int  # among at most MAX_LOOKUP_COUNT evenly spaced rows
    changed_rows: dict[int, int]  # by row index, the other fingerprint that its id has
    differences: dict[str, str]  # by column


ReportCallback = Callable[[ReportCheck | None], None]  # gets None if a read of stored ids failed


def create_report_task(
    state: LoggedState,
    spec: FeatureSpec,
    reports: EncodedBatch,
    on_done: ReportCallback,
    earlier_id_hashes: dict[int, EarlierIdHash],
) -> SegmentTask:
    """Fingerprints decide where ids are known, and the feed's profile otherwise.

    The result reads from the disk, and returns the call of `on_done`.
    """
    row_indexes = range(0, reports.row_count, -(-reports.row_count // MAX_LOOKUP_COUNT) or 1)
    samples = [
        (index, reports.id_hashes[index].tobytes(), reports.indexes[index].tobytes())
        for index in row_indexes
    ]
    time_differences = state.feed.compare_times(reports) if samples else {}
    feature_differences = state.feed.compare_features(spec, reports) if samples else {}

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
            if fingerprint not in (0, *compute_fingerprints(content, 1)):
                changed_rows[index] = fingerprint
        is_verified = not changed_rows and known_count >= min(len(samples), MIN_VERIFIED_ROW_COUNT)
        differences = time_differences | ({} if is_verified else feature_differences)
        return partial(on_done, ReportCheck(known_count, changed_rows, differences))

    return check_reports
