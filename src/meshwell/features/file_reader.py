"""The file reader behind `ingest`, `data check` and `backtest`."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import compress
from operator import itemgetter
from pathlib import Path
from typing import Any

import numpy as np

from meshwell.features.errors import InvalidInputError, InvalidValueError
from meshwell.features.spec import FeatureSpec
from meshwell.features.spelling import CanonicalValue, DecimalMark
from meshwell.features.tables import ReadOptions, Table, TableChunk, open_table
from meshwell.features.values import EncodedBatch, ValueEncoder, concatenate_batches

DEFAULT_CHUNK_ROW_COUNT = 2_000
HEAD_ROW_COUNT = 2_000


@dataclass(frozen=True, slots=True)
class FileChunk:
    """Consecutive rows of a file.

    `rejected_rows` maps an index in `source.rows` to its first defect, in order. `batch` and
    `columns` hold the other rows; `columns` is spelled so that, as JSON, it encodes to `batch`.
    """

    source: TableChunk
    rejected_rows: dict[int, str]
    columns: dict[str, list[Any]]
    batch: EncodedBatch


class FileReader:
    """Encodes the labelled rows of an open table and reports the invalid ones.

    `head` previews the first rows, which `read_chunk` also returns. It is None for an empty file.
    """

    def __init__(self, table: Table, spec: FeatureSpec, options: ReadOptions) -> None:
        self.table = table
        # The index in the latest chunk's header of each column that the file has.
        self.positions: dict[str, int] = {}
        self._encoder = ValueEncoder(spec, with_labels=True)
        self._options = options
        # The decimal mark and the columns of JSON Lines come from these rows at any chunk size.
        self._unread_head = table.read_chunk(HEAD_ROW_COUNT)
        self.head = self._encode_chunk(self._unread_head) if self._unread_head else None

    def read_chunk(self, row_count: int) -> FileChunk | None:
        """Return the next 1 to `row_count` rows, or None at the end of the file."""
        head = self._unread_head
        if head is None:
            source = self.table.read_chunk(row_count)
            return self._encode_chunk(source) if source else None
        head_row_count = len(head.rows)
        is_exhausted = head_row_count <= row_count
        self._unread_head = None if is_exhausted else head.slice_rows(row_count, head_row_count)
        return self._encode_chunk(head.slice_rows(0, row_count), is_scanned=True)

    def _locate_columns(self, source: TableChunk) -> None:
        self.positions = self._options.find_positions(source.header, self._encoder.column_names)
        try:
            self._encoder.require_columns(self.positions)
        except InvalidInputError as error:
            raise InvalidInputError(
                f"{error}. The file has {', '.join(map(repr, source.header[:40]))}; "
                "map a column with --column NAME=FILE_COLUMN"
            ) from None

    def read_chunks(self, row_count: int = DEFAULT_CHUNK_ROW_COUNT) -> Iterator[FileChunk]:
        while chunk := self.read_chunk(row_count):
            yield chunk

    def describe_rejection(self, chunk: FileChunk, row_index: int) -> str:
        line_number = chunk.source.line_numbers[row_index]
        return f"{self.table.location_unit} {line_number}, {chunk.rejected_rows[row_index]}"

    def _select_columns(self, source: TableChunk) -> dict[str, list[Any]]:
        self._locate_columns(source)
        rows = list(source.rows)
        for row_index in source.malformed_rows:
            rows[row_index] = [""] * len(source.header)
        return {
            name: list(map(itemgetter(self.positions[name]), rows))
            if name in self.positions
            else [""] * len(rows)
            for name in self._encoder.column_names
        }

    def _encode_chunk(self, source: TableChunk, is_scanned: bool = False) -> FileChunk:
        encoder, columns = self._encoder, self._select_columns(source)
        sources, rejected_rows = list(columns.values()), dict(source.malformed_rows)
        detector = self.table.decimal_detector
        if not is_scanned:
            rows, names = zip(*sources, strict=True), encoder.column_names
            for _ in detector.scan_chunk(rows, source.line_numbers, names, encoder.numeric_columns):
                pass
        normalize_or_raise = encoder.create_normalizer(0, detector.mark)

        def normalize_value(row_index: int, column_index: int, value: object) -> CanonicalValue:
            try:
                canonical_value = normalize_or_raise(row_index, column_index, value)
            except InvalidValueError as error:
                rejected_rows.setdefault(row_index, error.description)
                return 0
            if not isinstance(canonical_value, str):
                sources[column_index][row_index] = canonical_value
            return canonical_value

        # JSON has no decimal commas, so they must reach the callback and be rewritten.
        is_comma = detector.mark is DecimalMark.COMMA
        native_mark = DecimalMark.UNKNOWN if is_comma else detector.mark
        batch = encoder.encode_values(sources, len(source.rows), normalize_value, None, native_mark)
        if rejected_rows:
            is_valid = np.ones(batch.row_count, bool)
            is_valid[list(rejected_rows)] = False
            batch = EncodedBatch(batch.indexes[is_valid], batch.labels[is_valid])
            columns = {name: list(compress(values, is_valid)) for name, values in columns.items()}
        return FileChunk(source, dict(sorted(rejected_rows.items())), columns, batch)


@contextmanager
def open_file_reader(
    path: Path | None, spec: FeatureSpec, options: ReadOptions
) -> Iterator[FileReader]:
    """Open `path`, or standard input if it is None."""
    names = (*spec.column_names, spec.label_column)
    for name in options.column_mapping:
        if name not in names:
            raise InvalidInputError(f"cannot map {name!r}: the columns are {', '.join(names)}")
    with open_table(path, names, options) as table:
        yield FileReader(table, spec, options)


def encode_file(path: Path | None, spec: FeatureSpec, options: ReadOptions) -> EncodedBatch:
    """Encode a whole labelled file in order. The first invalid row raises InvalidInputError."""
    batches = []
    with open_file_reader(path, spec, options) as reader:
        for chunk in reader.read_chunks():
            for row_index in chunk.rejected_rows:
                raise InvalidInputError(reader.describe_rejection(chunk, row_index))
            batches.append(chunk.batch)
    if not batches:
        raise InvalidInputError("the file has no rows")
    return concatenate_batches(batches)
