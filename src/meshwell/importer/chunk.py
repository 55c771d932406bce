"""Consecutive rows of a file: as columns of text, whatever the format, and then encoded."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from meshwell.arrays import Float64Array
from meshwell.features import EncodedBatch
from meshwell.features.rules import Codes

LineNumbers = NDArray[np.int64]

# Placeholders, which are invalid in any column that is read: for a JSON or Parquet value that has
# no text form, and for a value that the rejects file withholds.
UNSUPPORTED_CELL = "[not a number or text]"
REDACTED_CELL = "[redacted]"


class UnterminatedLine(NamedTuple):
    """A file's last row, if no line break follows it. In CSV, its last cell could continue."""

    number: int
    last_cell_index: int | None = None
    is_quoted: bool = False


@dataclass(frozen=True)
class TableChunk:
    """Consecutive rows. Every column of `cells` is text, in which "" is a missing value.

    `defects` describes, by line number, the rows that could not be split into cells, and
    `summary_line_numbers` lists the totals and footers. Neither kind is in `cells`.
    `joined_indexes` has, by the name of a time, the column that has been joined into its own.
    """

    cells: pa.RecordBatch
    line_numbers: LineNumbers
    defects: dict[int, str] = field(default_factory=dict)
    summary_line_numbers: list[int] = field(default_factory=list)
    joined_indexes: dict[str, int] = field(default_factory=dict)
    unterminated_line: UnterminatedLine | None = None
    key_lists: dict[tuple[str, ...], int] = field(default_factory=dict)  # of JSON, by first line

    @property
    def header(self) -> list[str]:
        return list(self.cells.schema.names)


class ConvertedColumn(NamedTuple):
    """Arrays with one entry per row. `errors` has the invalid rows, which count as missing.

    `texts` are JSON values that encode to `codes`, or with `needs_quotes` the contents of strings.
    """

    cells: pa.Array
    texts: pa.Array
    needs_quotes: bool
    codes: Codes
    is_missing: NDArray[np.bool_]
    errors: dict[int, ValueError]

    def select_rows(self, rows: slice | NDArray[Any]) -> "ConvertedColumn":
        """`rows` is a slice or indexes. The result has no `errors`."""
        cells, texts = (x[rows] if isinstance(rows, slice) else x.take(rows) for x in self[:2])
        is_missing = self.is_missing[rows]
        return ConvertedColumn(cells, texts, self.needs_quotes, self.codes[rows], is_missing, {})

    def format_json(self) -> bytes:
        quote = b'"' if self.needs_quotes and len(self.texts) else b""
        lists = pa.ListArray.from_arrays([0, len(self.texts)], self.texts)
        items = pc.binary_join(lists, '","' if self.needs_quotes else ",")[0].as_buffer()
        return b"".join([b"[", quote, items, quote, b"]"])

    def get_value(self, row_index: int) -> Any:
        text = self.texts[row_index].as_py()
        return text if self.needs_quotes else msgspec.json.decode(text)

    def parse_numbers(self) -> Float64Array:
        """For a numeric column. A missing value is NaN."""
        texts = pc.if_else(self.is_missing, "nan", pc.ascii_trim(self.texts, '"'))
        return np.asarray(texts.cast(pa.float64()))


def list_rows(cells: pa.RecordBatch) -> list[list[str]]:
    return list(map(list, zip(*(column.to_pylist() for column in cells.columns), strict=True)))


def format_json_columns(columns: Mapping[str, ConvertedColumn]) -> bytes:
    """Return a request body."""
    items = (msgspec.json.encode(name) + b":" + x.format_json() for name, x in columns.items())
    return b"{%b}" % b",".join(items)


@dataclass(frozen=True)
class FileChunk:
    """Consecutive rows of a file.

    `rejections` maps the line number of each invalid row to its first defect, in order. `columns`
    and `batch` hold the rows of `source` for which `is_valid`. `file_cells` are its cells before
    the time columns were joined.
    """

    source: TableChunk
    file_cells: pa.RecordBatch
    rejections: dict[int, str]
    invalid_cells: set[str]
    is_valid: NDArray[np.bool_]
    columns: dict[str, ConvertedColumn]
    batch: EncodedBatch

    def select_valid_rows(self) -> "ValidRows":
        source, is_valid = self.source, self.is_valid
        cells, file_cells = (
            x if is_valid.all() else x.filter(is_valid) for x in (source.cells, self.file_cells)
        )
        return ValidRows(source.line_numbers[is_valid], cells, file_cells, self.columns, self.batch)


class ValidRows(NamedTuple):
    """The same rows as text, as they are sent, and encoded."""

    line_numbers: LineNumbers
    cells: pa.RecordBatch
    file_cells: pa.RecordBatch
    columns: dict[str, ConvertedColumn]
    batch: EncodedBatch

    def slice_rows(self, start: int, stop: int | None) -> "ValidRows":
        rows = slice(start, stop)
        columns = {name: column.select_rows(rows) for name, column in self.columns.items()}
        return ValidRows(
            self.line_numbers[rows],
            self.cells[rows],
            self.file_cells[rows],
            columns,
            self.batch.select_rows(rows),
        )
