"""CSV, JSON Lines and Parquet files as chunks of rows under a header."""

import io
import os
import sys
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import chain, islice
from pathlib import Path
from typing import Any, BinaryIO, Literal, TextIO

from meshwell.features.csv_table import CsvChunk, CsvTable, find_column_positions, read_line_blocks
from meshwell.features.decimal_detector import DecimalMarkDetector
from meshwell.features.errors import InputTooLargeError, InvalidInputError, format_value
from meshwell.features.json_text import decode_json, find_chunk_end
from meshwell.features.limits import MAX_COLUMN_COUNT
from meshwell.features.spelling import DecimalMark

FileFormat = Literal["csv", "jsonl", "parquet"]

_FORMAT_BY_FIRST_BYTES: dict[bytes, FileFormat] = {b"{": "jsonl", b"PAR1": "parquet"}
_ADVICE_BY_FIRST_BYTES = {
    b"[{": "a JSON array; write one object per line, for example with jq -c '.[]'",
    b"PK\x03\x04": "a spreadsheet workbook or ZIP archive; save it as CSV",
    b"\xd0\xcf\x11\xe0": "a spreadsheet workbook; save it as CSV",
    b"\x1f\x8b": "compressed; pipe it through gzip -dc",
}


@dataclass(frozen=True)
class ReadOptions:
    """`column_mapping` maps a column of the specification to its name in the file.

    `file_format` and `decimal_mark` are found from the content if they are None.
    """

    file_format: FileFormat | None = None
    column_mapping: Mapping[str, str] = field(default_factory=dict)
    decimal_mark: DecimalMark | None = None
    encoding: str = "utf-8"

    def find_positions(self, header: tuple[str, ...], names: tuple[str, ...]) -> dict[str, int]:
        """Map each of `names` that the file has to its index in `header`."""
        file_columns = self.get_file_columns(names)
        positions = find_column_positions(header, file_columns)
        for name, file_column in self.column_mapping.items():
            if name in names and file_column not in positions:
                raise InvalidInputError(
                    f"the file has no column {file_column!r} to map to {name!r}"
                )
        return {
            name: positions[file_column]
            for name, file_column in zip(names, file_columns, strict=True)
            if file_column in positions
        }

    def get_file_columns(self, names: tuple[str, ...]) -> tuple[str, ...]:
        return tuple(self.column_mapping.get(name, name) for name in names)


@dataclass(slots=True)
class TableChunk:
    """`records` are the rows as the file has them: lists, or dicts for JSON Lines.

    Each of `rows` has a value per name in `header`, unless its index is in `malformed_rows`.
    """

    header: tuple[str, ...]
    records: Sequence[Any]
    rows: Sequence[Sequence[Any]]
    line_numbers: Sequence[int]
    malformed_rows: dict[int, str] = field(default_factory=dict)

    def slice_rows(self, start: int, stop: int) -> "TableChunk":
        return TableChunk(
            self.header,
            self.records[start:stop],
            self.rows[start:stop],
            self.line_numbers[start:stop],
            {i - start: defect for i, defect in self.malformed_rows.items() if start <= i < stop},
        )


class Table(ABC):
    """An open file. A later chunk's header may extend an earlier one's."""

    location_unit = "line"
    delimiter = ","

    def __init__(self, stream: BinaryIO, options: ReadOptions) -> None:
        self._stream = stream
        self._options = options
        self.decimal_detector = DecimalMarkDetector(
            options.decimal_mark or DecimalMark.ASSUMED_POINT, is_fixed=True
        )

    @abstractmethod
    def read_chunk(self, row_count: int) -> TableChunk | None:
        """Return the next 1 to `row_count` rows, or None at the end of the file."""

    def get_progress(self) -> float | None:
        """Return the fraction that has been read, or None for a pipe."""
        file_size = os.fstat(self._stream.fileno()).st_size
        return self._stream.tell() / file_size if file_size and self._stream.seekable() else None

    def _open_text(self) -> TextIO:
        encoding = self._options.encoding
        try:
            encoding = "utf-8-sig" if encoding.lower() in ("utf-8", "utf8") else encoding
            return io.TextIOWrapper(self._stream, encoding, newline="")
        except LookupError:
            raise InvalidInputError(f"{encoding!r} is not a text encoding") from None


class _CsvFile(Table):
    def __init__(self, stream: BinaryIO, options: ReadOptions, names: tuple[str, ...]) -> None:
        super().__init__(stream, options)
        self._text = self._open_text()
        self._table = CsvTable(self._text, names, options.decimal_mark)
        self.delimiter, self.decimal_detector = self._table.delimiter, self._table.decimal_detector

    def read_chunk(self, row_count: int) -> TableChunk | None:
        # Counts rows, not lines, so that an added row moves only one other to the next chunk.
        chunk = CsvChunk()
        while lines := self._table.read_lines(row_count - len(chunk.rows)):
            self._table.parse_lines(lines, chunk)
        if not chunk.rows:
            return None
        header, rows = self._table.header, chunk.rows
        return TableChunk(header, rows, rows, chunk.line_numbers, chunk.malformed_rows)


class _JsonLinesFile(Table):
    def __init__(self, stream: BinaryIO, options: ReadOptions) -> None:
        super().__init__(stream, options)
        self._text = self._open_text()
        numbered_lines = enumerate(chain.from_iterable(read_line_blocks(self._text)), start=1)
        self._lines = (item for item in numbered_lines if not item[1].isspace())
        self._names: dict[str, None] = {}

    def read_chunk(self, row_count: int) -> TableChunk | None:
        lines, names = list(islice(self._lines, row_count)), self._names
        if not lines:
            return None
        records: list[dict[str, Any]] = []
        malformed_rows = {}
        for _, line in lines:
            try:
                records.append(_decode_json_line(line))
            except InvalidInputError as error:
                malformed_rows[len(records)] = f"{error}: {format_value(line.strip())}"
                records.append({})
        names.update(dict.fromkeys(chain.from_iterable(records)))
        if len(names) > MAX_COLUMN_COUNT:
            raise InputTooLargeError(f"more than {MAX_COLUMN_COUNT} columns")
        if not names and malformed_rows:
            index, defect = next(iter(malformed_rows.items()))
            raise InvalidInputError(
                f"expected one JSON object per line; line {lines[index][0]}: {defect}"
            )
        rows = [list(map(record.get, names)) for record in records]
        line_numbers = [line_number for line_number, _ in lines]
        return TableChunk(tuple(names), records, rows, line_numbers, malformed_rows)


def _decode_json_line(line: str) -> dict[str, Any]:
    text = line.lstrip("\ufeff").encode()
    find_chunk_end(text, 0, len(text), key_depth=1)
    record: object = decode_json(text)
    if not isinstance(record, dict):
        raise InvalidInputError("not a JSON object")
    return record


class _ParquetFile(Table):
    location_unit = "row"
    _BATCH_ROW_COUNT = 8_192

    def __init__(self, stream: BinaryIO, options: ReadOptions) -> None:
        super().__init__(stream, options)
        self._header: tuple[str, ...] = ()
        self._read_row_count = self._total_row_count = 0
        self._rows = chain.from_iterable(self._read_batches())

    def _read_batches(self) -> Iterator[Iterable[tuple[Any, ...]]]:
        try:
            import pyarrow.parquet
        except ImportError:
            raise InvalidInputError("reading Parquet needs pyarrow: pip install pyarrow") from None
        if not self._stream.seekable():
            raise InvalidInputError("Parquet cannot be read from a pipe; pass the file's path")
        try:
            file = pyarrow.parquet.ParquetFile(self._stream)
            self._header = tuple(file.schema_arrow.names)
            self._total_row_count = file.metadata.num_rows
            for batch in file.iter_batches(self._BATCH_ROW_COUNT, use_threads=False):
                yield zip(*map(_convert_arrow_column, batch.columns), strict=True)
        except (pyarrow.ArrowException, ValueError, OverflowError) as error:
            raise InvalidInputError(f"cannot read the Parquet file: {error}") from None

    def read_chunk(self, row_count: int) -> TableChunk | None:
        rows = list(islice(self._rows, row_count))
        row_numbers = range(self._read_row_count + 1, self._read_row_count + 1 + len(rows))
        self._read_row_count += len(rows)
        return TableChunk(self._header, rows, rows, row_numbers) if rows else None

    def get_progress(self) -> float | None:
        return self._read_row_count / max(1, self._total_row_count)


def _convert_arrow_column(column: Any) -> list[Any]:
    import pyarrow.types

    if pyarrow.types.is_temporal(column.type):  # Python's datetime has no nanoseconds.
        column = column.cast("string")
    values: list[Any] = column.to_pylist()
    return values


def _detect_format(first_bytes: bytes) -> FileFormat:
    first_bytes = b"".join(first_bytes[:256].removeprefix(b"\xef\xbb\xbf").split())
    for prefix, advice in _ADVICE_BY_FIRST_BYTES.items():
        if first_bytes.startswith(prefix):
            raise InvalidInputError(f"the file is {advice}")
    for prefix, file_format in _FORMAT_BY_FIRST_BYTES.items():
        if first_bytes.startswith(prefix):
            return file_format
    return "csv"


@contextmanager
def open_table(path: Path | None, names: tuple[str, ...], options: ReadOptions) -> Iterator[Table]:
    """Open `path`, or standard input if it is None. A CSV header is found by the column `names`."""
    with open(path or sys.stdin.fileno(), "rb", closefd=path is not None) as stream:
        file_format = options.file_format or _detect_format(stream.peek())
        if file_format == "csv":
            yield _CsvFile(stream, options, options.get_file_columns(names))
        else:
            yield (_JsonLinesFile if file_format == "jsonl" else _ParquetFile)(stream, options)
