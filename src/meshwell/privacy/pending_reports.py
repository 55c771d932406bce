"""Scheduled reports whose condition for entering is decided after their arrival.

A report enters only if its transaction has entered, and if no unknown process can have shared it
under another spread. Each is decided before the report's own instant is passed.
"""

from collections.abc import Iterator

import msgspec
import numpy as np

from meshwell.arrays import BoolArray, Float64Array
from meshwell.privacy.id_table import Entries, IdRun, IdTable, remove_ids
from meshwell.privacy.skipped_ranges import SkippedRanges
from meshwell.storage.key_segments import KeyArray

# `instant_s` is the report's. The other two are the first and the actual instant of its
# transaction, or both are its `reported_at`.
ENTRY_DTYPE = np.dtype([("start_s", "<f8"), ("end_s", "<f8"), ("instant_s", "<f8")])


class PendingState(msgspec.Struct, frozen=True, array_like=True):
    early_reports: list[IdRun] = []  # whose transactions still wait
    unchecked_reports: list[IdRun] = []  # from before the process had an own range

    def remove_ids(self, id_hashes: KeyArray) -> "PendingState":
        tables = self.early_reports, self.unchecked_reports
        return PendingState(*(remove_ids(runs, ENTRY_DTYPE, id_hashes) for runs in tables))


def _add_entries(
    table: IdTable, id_hashes: KeyArray, is_added: BoolArray, *columns: Float64Array
) -> None:
    entries: Entries = np.column_stack(columns)[is_added].view(ENTRY_DTYPE)[:, 0]
    table.add_entries(id_hashes[is_added], entries)


class PendingReports:
    def __init__(self, state: PendingState, skipped_ranges: SkippedRanges) -> None:
        self._early = IdTable(state.early_reports, ENTRY_DTYPE)
        self._unchecked = IdTable(state.unchecked_reports, ENTRY_DTYPE)
        self._skipped_ranges = skipped_ranges

    def add_early_reports(
        self,
        id_hashes: KeyArray,
        instants_s: Float64Array,
        transaction_times_s: Float64Array,
        transaction_instants_s: Float64Array,
    ) -> None:
        """Keep those whose transactions are not known to have entered."""
        columns = transaction_times_s, transaction_instants_s
        is_added = transaction_instants_s > self._skipped_ranges.position_s
        is_added |= self._skipped_ranges.find_skipped(*columns)
        _add_entries(self._early, id_hashes, is_added, *columns, instants_s)

    def add_unchecked_reports(
        self, id_hashes: KeyArray, instants_s: Float64Array, reported_at_s: Float64Array
    ) -> None:
        """Keep those whose `reported_at_s` is not NaN."""
        columns = reported_at_s, reported_at_s, instants_s
        _add_entries(self._unchecked, id_hashes, ~np.isnan(reported_at_s), *columns)

    def take_refused_reports(
        self, foreign_until_s: float | None
    ) -> Iterator[tuple[KeyArray, Float64Array]]:
        """Remove the decided reports, and yield the ids and instants of those that must not enter.

        `foreign_until_s` precedes the own range of reports. It is None while there is none.
        """
        for id_hashes, entries in self._early.take_expired_entries(self._skipped_ranges.position_s):
            is_refused = self._skipped_ranges.find_skipped(entries["start_s"], entries["end_s"])
            yield id_hashes[is_refused], entries["instant_s"][is_refused]
        if foreign_until_s is not None:
            for id_hashes, entries in self._unchecked.take_expired_entries(foreign_until_s):
                yield id_hashes, entries["instant_s"]
            self._unchecked.runs.clear()

    def find_early_reports(self, id_hashes: KeyArray) -> BoolArray:
        return np.asarray(self._early.find_entries(id_hashes)["end_s"] > 0)

    def get_state(self) -> PendingState:
        return PendingState(self._early.runs.copy(), self._unchecked.runs.copy())
