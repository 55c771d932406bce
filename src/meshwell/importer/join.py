"""Gives each fraud report the features and the time of its transaction, found by id.

The transaction files are read once per block of reports, so memory depends on neither's length.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from datetime import UTC
from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from meshwell.features import (
    EVENT_TIME_COLUMN,
    ID_COLUMN,
    FeatureSpec,
    InvalidInputError,
    RowKind,
    format_value,
)
from meshwell.importer.chunk import ConvertedColumn, FileChunk
from meshwell.importer.identity import read_anonymous_chunks
from meshwell.importer.options import ReadOptions
from meshwell.importer.reader import FEATURELESS_REPORT_DEFECT, FileReader, open_file_reader

BLOCK_ROW_COUNT = 100_000
MAX_BLOCK_BYTES = 64 * 2**20  # of the reports' cells
MAX_LISTED_ID_COUNT = 5


class _Matches:
    """The first valid transaction of each of the sorted `id_hashes`."""

    def __init__(self, id_hashes: NDArray[np.uint64], reports: FileReader) -> None:
        count, spec = len(id_hashes), reports.spec
        names = (*spec.column_names, EVENT_TIME_COLUMN)
        self.id_hashes = id_hashes
        self.is_found, self.is_ambiguous = np.zeros(count, bool), np.zeros(count, bool)
        self.is_featureless = np.zeros(count, bool)
        self.indexes = np.zeros((count, len(spec.fields) + 1), np.uint16)
        self.times = np.full(count, np.nan)
        self.values = {name: np.full(count, None, object) for name in names}
        self.codes = {
            name: np.full(count, reports.rules[name].compute_code(None), np.uint64)
            for name in names
        }

    def add_transactions(self, chunk: FileChunk, is_featureless: NDArray[np.bool_]) -> None:
        batch = chunk.batch
        rows = np.flatnonzero(np.isin(batch.id_hashes, self.id_hashes))
        slots = self.id_hashes.searchsorted(batch.id_hashes[rows])
        _, first = np.unique(slots, return_index=True)
        first = first[~self.is_found[slots[first]]]
        new_rows, new_slots = rows[first], slots[first]
        self.is_found[new_slots], self.is_featureless[new_slots] = True, is_featureless[new_rows]
        self.indexes[new_slots] = batch.indexes[new_rows]
        self.times[new_slots] = batch.transaction_times[new_rows]
        for name in self.values.keys() & chunk.columns.keys():
            column = chunk.columns[name]
            self.values[name][new_slots] = column.distinct_values[column.indexes[new_rows]]
            self.codes[name][new_slots] = column.distinct_codes[column.indexes[new_rows]]
        self.is_ambiguous[slots[(self.indexes[slots] != batch.indexes[rows]).any(axis=1)]] = True


class ReportJoin:
    """Of a report, only the id, `reported_at`, `is_retracted` and the label are read."""

    def __init__(
        self, reports: FileReader, transaction_paths: Sequence[Path], options: ReadOptions
    ) -> None:
        self.reports, self._paths, self._options = reports, transaction_paths, options
        self.unmatched_row_count = 0
        self._first_unmatched_reasons: list[str] = []

    def read_chunks(
        self, is_anonymity_required: bool, rejects_unmatched: bool
    ) -> Iterator[FileChunk]:
        """Yield the reports that have exactly one transaction, and count the others."""
        for block in self._read_blocks():
            id_hashes = np.unique(np.concatenate([chunk.batch.id_hashes for chunk in block]))
            matches = _Matches(id_hashes, self.reports)
            for path in self._paths:
                try:
                    for chunk in self._read_transactions(path, is_anonymity_required):
                        matches.add_transactions(
                            chunk, self.reports.find_featureless_rows(chunk.columns)
                        )
                except InvalidInputError as error:
                    raise InvalidInputError(f"{path}: {error}") from None
            for chunk in block:
                yield self._join_chunk(chunk, matches, rejects_unmatched)

    def describe_unmatched(self) -> str:
        return (
            f"{self.unmatched_row_count} fraud reports were not joined, and are left out. First "
            f"{'; '.join(self._first_unmatched_reasons)}."
        )

    def _read_blocks(self) -> Iterator[list[FileChunk]]:
        block, row_count, byte_count = [], 0, 0
        for chunk in self.reports.read_chunks():
            block.append(chunk)
            row_count += len(chunk.source.cells) + len(chunk.source.defects)
            byte_count += chunk.source.cells.nbytes
            if row_count >= BLOCK_ROW_COUNT or byte_count >= MAX_BLOCK_BYTES:
                yield block
                block, row_count, byte_count = [], 0, 0
        if block:
            yield block

    def _read_transactions(self, path: Path, is_anonymity_required: bool) -> Iterator[FileChunk]:
        """An invalid transaction is skipped, as it was not ingested either."""
        spec, options = self.reports.spec, self._options.remove_report_mapping()
        options = replace(options, column_mapping={**options.column_mapping, spec.label_column: ""})
        with open_file_reader(path, spec, options, RowKind.TRANSACTIONS) as reader:
            if ID_COLUMN not in reader.column_indexes:
                raise InvalidInputError(
                    f"no {ID_COLUMN} to join on; pass --column {ID_COLUMN}=FILE_COLUMN"
                )
            yield from (
                read_anonymous_chunks(reader) if is_anonymity_required else reader.read_chunks()
            )
        warning, notes = reader.table.unread_line_warning, self.reports.table.notes
        if warning and (note := f"{path}: {warning}") not in notes:
            notes.append(note)

    def _join_chunk(
        self, chunk: FileChunk, matches: _Matches, rejects_unmatched: bool
    ) -> FileChunk:
        slots = matches.id_hashes.searchsorted(chunk.batch.id_hashes)
        is_joined = (
            matches.is_found[slots] & ~(matches.is_ambiguous | matches.is_featureless)[slots]
        )
        line_numbers, ids = chunk.source.line_numbers[chunk.is_valid], chunk.columns[ID_COLUMN]
        unmatched = {}
        for row in np.flatnonzero(~is_joined).tolist():
            defect = "rows that differ" if matches.is_found[slots[row]] else "no valid row"
            id_text = format_value(ids.distinct_cells[ids.indexes[row]].as_py())
            reason = f"{ID_COLUMN} {id_text}: the transaction files have {defect} with it"
            if matches.is_featureless[slots[row]]:
                reason = f"{ID_COLUMN} {id_text}: {FEATURELESS_REPORT_DEFECT}"
            unmatched[int(line_numbers[row])] = reason
            if len(self._first_unmatched_reasons) < MAX_LISTED_ID_COUNT:
                location = f"{self.reports.table.location_unit} {line_numbers[row]}"
                self._first_unmatched_reasons.append(f"{location}, {reason}")
        self.unmatched_row_count += len(unmatched)
        slots, is_valid = slots[is_joined], chunk.is_valid.copy()
        is_valid[chunk.is_valid] = is_joined
        columns = {name: column.select_rows(is_joined) for name, column in chunk.columns.items()}
        cells = pa.repeat("", len(matches.id_hashes))
        for name, values in matches.values.items():
            columns[name] = ConvertedColumn(slots, cells, values, matches.codes[name], {})
        batch = chunk.batch.select_rows(is_joined)
        batch.indexes, batch.transaction_times = matches.indexes[slots], matches.times[slots]
        rejections = chunk.rejections | (unmatched if rejects_unmatched else {})
        return replace(
            chunk,
            rejections=dict(sorted(rejections.items())),
            is_valid=is_valid,
            columns=columns,
            batch=batch,
        )


@contextmanager
def open_report_join(
    reports_path: Path | None,
    transaction_paths: Sequence[Path],
    spec: FeatureSpec,
    options: ReadOptions,
    report_id_column: str | None = None,
) -> Iterator[ReportJoin]:
    """`options` apply to all files. `report_id_column` names the id in the reports alone."""
    mapping = {**options.column_mapping, EVENT_TIME_COLUMN: ""}
    mapping |= dict.fromkeys(spec.column_names, "")
    mapping |= {ID_COLUMN: report_id_column} if report_id_column else {}
    report_options = replace(
        options,
        column_mapping=mapping,
        optional_columns=[spec.label_column],
        time_zone=options.time_zone or UTC,
    )
    with open_file_reader(reports_path, spec, report_options, RowKind.FRAUD_REPORTS) as reports:
        if options.time_zone is None:  # To demand one would shift the transactions' derived hours.
            reports.table.notes.append("A report time without a UTC offset is read as UTC.")
        yield ReportJoin(reports, transaction_paths, options)
