"""Compares fraud reports with the transactions that the learner has received. Nothing is stored."""

from collections.abc import Generator
from typing import NamedTuple

from meshwell.core.logged_state import LoggedState
from meshwell.features import EncodedBatch, FeatureSpec
from meshwell.privacy.id_memory import compute_fingerprints

MAX_LOOKUP_COUNT = 128
MIN_VERIFIED_ROW_COUNT = 8  # So many equal rows show that the reports have the feed's format.


class ReportCheck(NamedTuple):
    known_row_count: int  # among at most MAX_LOOKUP_COUNT evenly spaced rows
    changed_rows: dict[int, int]  # by row index, the other fingerprint that its id has
    differences: dict[str, str]  # by column


def check_reports(
    state: LoggedState, spec: FeatureSpec, reports: EncodedBatch
) -> Generator[None, None, ReportCheck]:
    """Fingerprints decide where ids are known, and the feed's profile otherwise.

    The generator yields after each id, whose lookup may read a block from the disk.
    """
    if not reports.row_count:
        return ReportCheck(0, {}, {})
    row_indexes = range(0, reports.row_count, -(-reports.row_count // MAX_LOOKUP_COUNT))
    known_count, changed_rows = 0, {}
    for index in row_indexes:
        fingerprint = state.scheduler.ids.read_fingerprint(reports.id_hashes[index].tobytes())
        known_count += bool(fingerprint)
        if fingerprint not in (0, *compute_fingerprints(reports.indexes[index].tobytes(), 1)):
            changed_rows[index] = fingerprint
        yield
    differences = state.feed.compare_times(reports)
    if changed_rows or known_count < min(len(row_indexes), MIN_VERIFIED_ROW_COUNT):
        differences |= state.feed.compare_features(spec, reports)
    return ReportCheck(known_count, changed_rows, differences)
