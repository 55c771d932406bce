"""Compares fraud reports with the transactions that the learner has received. Nothing is stored."""

from collections.abc import Generator
from typing import NamedTuple

from meshwell.core.logged_state import LoggedState
from meshwell.features import EncodedBatch, FeatureSpec

MAX_LOOKUP_COUNT = 128
MIN_VERIFIED_ROW_COUNT = 8  # So many equal rows show that the reports have the feed's format.
SUSPECTED_COLUMN_COUNT = 3


class ReportCheck(NamedTuple):
    known_row_count: int  # among at most MAX_LOOKUP_COUNT evenly spaced rows
    changed_row_count: int  # among the known rows
    differences: dict[str, str]  # by column


def check_reports(
    state: LoggedState, spec: FeatureSpec, reports: EncodedBatch
) -> Generator[None, None, ReportCheck]:
    """Fingerprints decide where ids are known, and the feed's profile otherwise.

    The generator yields after each id, whose lookup may read a block from the disk.
    """
    if not reports.row_count:
        return ReportCheck(0, 0, {})
    sample = reports.select_rows(slice(0, None, -(-reports.row_count // MAX_LOOKUP_COUNT)))
    results = []
    for id_hash, indexes in zip(sample.id_hashes, sample.indexes, strict=True):
        results.append(state.scheduler.ids.compare_content(id_hash.tobytes(), indexes.tobytes()))
        yield
    equal_count, changed_count, profile = results.count(True), results.count(False), state.feed
    differences = {}
    if changed_count or equal_count < min(sample.row_count, MIN_VERIFIED_ROW_COUNT):
        differences = profile.compare_features(spec, reports)
    if changed_count and not differences:
        names = profile.rank_columns(spec, reports)[:SUSPECTED_COLUMN_COUNT]
        differences = dict.fromkeys(names, "may differ")
    differences = profile.compare_times(reports) | differences
    return ReportCheck(equal_count + changed_count, changed_count, differences)
