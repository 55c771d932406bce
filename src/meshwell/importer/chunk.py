"""Consecutive rows of a file: as columns of text, whatever the format, and then encoded."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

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
    `joined_index` is the column, if any, that has been joined into the event time's.
    """

    cells: pa.RecordBatch
    line_numbers: LineNumbers
    defects: dict[int, str] = field(default_factory=dict)
    summary_line_numbers: list[int] = field(default_factory=list)
    joined_index: int | None = None
    unterminated_line: UnterminatedLine | None = None
    key_lists: dict[tuple[str, ...], int] = field(default_factory=dict)  # of JSON, by first line

    @property
    def header(self) -> list[str]:
        return list(self.cells.schema.names)


class ConvertedColumn(NamedTuple):
    """A column in which row `i` has entry `indexes[i]` of each of the `distinct_` arrays.

    A value, as JSON, encodes to its code. `errors` has the invalid entries, whose value is None.
    """

    indexes: NDArray[np.integer[Any]]
    distinct_cells: pa.Array
    distinct_values: NDArray[np.object_]
    distinct_codes: Codes
    errors: dict[int, ValueError]

    @property
    def codes(self) -> Codes:
        return self.distinct_codes.take(self.indexes)

    @property
    def is_missing(self) -> NDArray[np.bool_]:
        return np.asarray(np.equal(self.distinct_values, np.array(None)).take(self.indexes))

    def select_rows(self, rows: slice | NDArray[np.bool_]) -> "ConvertedColumn":
        return self._replace(indexes=self.indexes[rows])


def list_rows(cells: pa.RecordBatch) -> list[list[str]]:
    return list(map(list, zip(*(column.to_pylist() for column in cells.columns), strict=True)))


def format_json_columns(columns: Mapping[str, ConvertedColumn]) -> bytes:
    """Return a request body."""
    return msgspec.json.encode(
        {name: column.distinct_values[column.indexes].tolist() for name, column in columns.items()}
    )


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
