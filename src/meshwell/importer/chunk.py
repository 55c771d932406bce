"""Consecutive rows of a file: as columns of text, whatever the format, and then encoded."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from meshwell.features import DecimalMark, EncodedBatch

LineNumbers = NDArray[np.int64]

# Placeholders, which are invalid in any column that is read: for a JSON or Parquet value that has
# no text form, and for a value that the rejects file withholds.
UNSUPPORTED_CELL = "[not a number or text]"
REDACTED_CELL = "[redacted]"


@dataclass(frozen=True)
class TableChunk:
    """Consecutive rows. Every column of `cells` is text, in which "" is a missing value.

    `defects` describes, by line number, the rows that could not be split into cells, and
    `summary_line_numbers` lists the totals and footers. Neither kind is in `cells`.
    """

    cells: pa.RecordBatch
    line_numbers: LineNumbers
    defects: dict[int, str] = field(default_factory=dict)
    summary_line_numbers: list[int] = field(default_factory=list)

    @property
    def header(self) -> list[str]:
        return list(self.cells.schema.names)


@dataclass(frozen=True)
class FileChunk:
    """Consecutive rows of a file.

    `rejections` maps the line number of each invalid row to its first defect, in order. `columns`
    and `batch` hold the rows of `source` for which `is_valid`: as JSON, the first encodes to the
    second.
    """

    source: TableChunk
    rejections: dict[int, str]
    invalid_cells: set[str]
    is_valid: NDArray[np.bool_]
    columns: dict[str, list[Any]]
    batch: EncodedBatch


def get_mark_character(decimal_mark: DecimalMark | None) -> str:
    """Return the decimal mark for typed numbers, which must match that of the file's text cells."""
    return "," if decimal_mark is DecimalMark.COMMA else "."
