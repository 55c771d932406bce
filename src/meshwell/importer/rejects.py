"""The rejects file of `meshwell ingest`: CSV that is safe to open in a spreadsheet.

It has only the columns that are read, because any other may identify a cardholder. For the same
reason it has no cell of a row whose cells cannot be assigned to columns.
"""

import csv
import os
import re
import shutil
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TextIO

import numpy as np
import pyarrow as pa

from meshwell.config.files import SECRET_MODE
from meshwell.features import redact_text
from meshwell.features.cardholders import has_card_number, is_cardholder_key
from meshwell.importer.chunk import REDACTED_CELL, FileChunk
from meshwell.paths import is_present, is_regular_file

REJECT_COLUMNS = ("reject_line", "reject_reason")

# A spreadsheet that splits on another delimiter starts a cell after each of ",;|", tab and newline.
_CELL_START = r"(^|[,;|\t\r\n])"
_FORMULA_START = "[-=+@\uff1d\uff0b\uff0d\uff20]"
_SSN_PATTERN = re.compile(r"\b\d{3}[-. ]\d\d[-. ]\d{4}\b")
_SIGNED_NUMBER_PATTERN = re.compile(r"[-+]\.?[0-9][0-9.,]*")


def escape_cell(text: str) -> str:
    """Put an apostrophe before anything that a spreadsheet could evaluate as a formula."""
    if _SIGNED_NUMBER_PATTERN.fullmatch(text):
        return text
    return re.sub(f'{_CELL_START}(?=[\\s"]*{_FORMULA_START})', r"\1'", text)


def unescape_cells(cells: pa.Array) -> pa.Array:
    pattern = re.compile(f"{_CELL_START}'(?=[\\s\"']*{_FORMULA_START})")
    return pa.array([pattern.sub(r"\1", cell) for cell in cells.to_pylist()], pa.string())


def _redact_cell(column_name: str, cell: str, is_invalid: bool) -> str:
    """A valid cell keeps a long number, such as an id, that is no card number or SSN."""
    if redact_text(cell) == cell:
        return cell
    is_identity = (
        is_cardholder_key(column_name) or has_card_number(cell) or _SSN_PATTERN.search(cell)
    )
    return REDACTED_CELL if is_invalid or is_identity else cell


class RejectsWriter:
    """Collects each rejected row with its line and reason, under the input's own column names."""

    def __init__(self, buffer: TextIO, delimiter: str) -> None:
        self._buffer = buffer
        self._delimiter = delimiter
        self._names_by_index: dict[int, str] = {}

    def add_rows(self, chunk: FileChunk, column_indexes: Iterable[int]) -> None:
        source, rejections = chunk.source, chunk.rejections
        self._names_by_index |= {index: source.header[index] for index in sorted(column_indexes)}
        is_rejected = np.isin(source.line_numbers, list(rejections))
        columns = (source.cells[i].filter(is_rejected).to_pylist() for i in self._names_by_index)
        rows = dict(zip(source.line_numbers[is_rejected], zip(*columns, strict=True), strict=True))
        for line_number, reason in rejections.items():
            row = rows.get(line_number, [""] * len(self._names_by_index))
            cells = (
                _redact_cell(name, cell, cell in chunk.invalid_cells)
                for name, cell in zip(self._names_by_index.values(), row, strict=True)
            )
            self._write_row(self._buffer, [str(line_number), reason, *cells])

    def write_file(self, path: Path) -> None:
        """Write the collected rows. Only the owner can read the file, as it holds transactions."""
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, SECRET_MODE)
        with open(descriptor, "w", encoding="utf-8-sig", newline="") as file:
            if is_regular_file(path):
                os.fchmod(descriptor, SECRET_MODE)
            self._write_row(file, [*REJECT_COLUMNS, *self._names_by_index.values()])
            self._buffer.seek(0)
            shutil.copyfileobj(self._buffer, file)

    def _write_row(self, file: TextIO, cells: Iterable[str]) -> None:
        csv.writer(file, delimiter=self._delimiter).writerow(map(escape_cell, cells))


@contextmanager
def open_rejects(path: Path, delimiter: str) -> Iterator[RejectsWriter]:
    """Write `path` when the block succeeds. A failed run leaves an earlier run's file intact."""
    is_device = is_present(path) and not is_regular_file(path)  # Such as /dev/null.
    directory = None if is_device else path.parent.resolve(strict=True)
    with tempfile.TemporaryFile("w+", encoding="utf-8", newline="", dir=directory) as buffer:
        writer = RejectsWriter(buffer, delimiter)
        yield writer
        writer.write_file(path)
