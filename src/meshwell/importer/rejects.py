"""The rejects file of `meshwell ingest`: CSV that is safe to open in a spreadsheet.

It has only the columns that are read, because any other may identify a cardholder. For the same
reason it has no cell of a row whose cells cannot be assigned to columns.
"""

import codecs
import csv
import json
import os
import re
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from itertools import chain
from pathlib import Path
from typing import TextIO, get_args

import numpy as np
import pyarrow as pa

from meshwell.config.files import SECRET_MODE
from meshwell.features import DecimalMark, redact_text
from meshwell.features.cardholders import has_card_number, is_cardholder_key
from meshwell.importer.chunk import REDACTED_CELL, FileChunk
from meshwell.importer.options import DateOrder, ReadOptions
from meshwell.paths import is_present, is_regular_file

REJECT_COLUMNS = ("reject_line", "reject_reason")
# Starts the name of an empty column, which states what the input's other rows have shown.
_OPTIONS_COLUMN = "reject_options"

# A spreadsheet that splits on another delimiter starts a cell after each of ",;|", tab and newline.
_CELL_START = r"(^|[,;|\t\r\n])"
_FORMULA_START = "[-=+@\uff1d\uff0b\uff0d\uff20]"
_SSN_PATTERN = re.compile(r"\b\d{3}[-. ]\d\d[-. ]\d{4}\b")
_GROUP_PATTERN = re.compile(r"\d[.,\uff0e\uff0c]\d{3}(?!\d)")
_SIGNED_NUMBER_PATTERN = re.compile(r"[-+]\.?[0-9][0-9.,]*")


def is_rejects_text(text: str) -> bool:
    return text[:64].lstrip('\ufeff"').startswith(REJECT_COLUMNS[0])


def add_recorded_options(options: ReadOptions, header: list[str]) -> ReadOptions:
    """Complete `options` from the header of a rejects file, which has too few rows to show them."""
    if header[:1] != [REJECT_COLUMNS[0]]:
        return options
    words = " ".join(name for name in header if name.startswith(_OPTIONS_COLUMN)).split()
    orders = (order for order in get_args(DateOrder) if order in words)
    marks = (mark for mark in DecimalMark if mark.value in words)
    return replace(
        options,
        date_order=options.date_order or next(orders, None),
        decimal_mark=options.decimal_mark or next(marks, None),
        has_signed_amounts=True,
    )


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

    def __init__(self, buffer: TextIO, delimiter: str, encoding: str) -> None:
        self._buffer = buffer  # One JSON array per row.
        self._delimiter = delimiter
        self._encoding = "utf-8-sig" if codecs.lookup(encoding).name == "utf-8" else encoding
        self._names_by_index: dict[int, str] = {}
        self._option_values: dict[str, str] = {}
        self.card_index: int | None = None  # of the column whose every value is withheld
        self.omitted_names: list[str] = []  # JSON Lines need no key for these, but CSV a column.

    def add_rows(
        self,
        chunk: FileChunk,
        column_indexes: Iterable[int],
        date_order: DateOrder | None,
        decimal_mark: DecimalMark,
    ) -> None:
        source, rejections = chunk.source, chunk.rejections
        indexes = (*column_indexes, *source.joined_indexes.values())
        self._names_by_index |= {index: source.header[index] for index in sorted(indexes)}
        is_rejected = np.isin(source.line_numbers, list(rejections))
        columns = [
            chunk.file_cells[i].filter(is_rejected).to_pylist() for i in self._names_by_index
        ]
        if date_order:
            self._option_values["--date-order"] = date_order
        has_ambiguous_number = any(map(_GROUP_PATTERN.search, chain.from_iterable(columns)))
        if has_ambiguous_number and decimal_mark in (DecimalMark.POINT, DecimalMark.COMMA):
            self._option_values["--decimal-mark"] = decimal_mark.value
        rows = dict(zip(source.line_numbers[is_rejected], zip(*columns, strict=True), strict=True))
        for line_number, reason in rejections.items():
            row = rows.get(line_number, [""] * len(self._names_by_index))
            cells = (
                REDACTED_CELL
                if cell and index == self.card_index
                else _redact_cell(name, cell, cell in chunk.invalid_cells)
                for (index, name), cell in zip(self._names_by_index.items(), row, strict=True)
            )
            print(json.dumps([str(line_number), reason, *cells]), file=self._buffer)

    def write_file(self, path: Path) -> None:
        """Write the collected rows. Only the owner can read the file, as it holds transactions."""
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, SECRET_MODE)
        with open(descriptor, "w", encoding=self._encoding, errors="replace", newline="") as file:
            if is_regular_file(path):
                os.fchmod(descriptor, SECRET_MODE)
            header = [*REJECT_COLUMNS, *self._names_by_index.values(), *self.omitted_names]
            if self._option_values:
                header.append(" ".join([_OPTIONS_COLUMN, *chain(*self._option_values.items())]))
            self._buffer.seek(0)
            # A later chunk of JSON Lines can add columns.
            csv.writer(file, delimiter=self._delimiter).writerows(
                [*map(escape_cell, row), *[""] * (len(header) - len(row))]
                for row in chain([header], map(json.loads, self._buffer))
            )


@contextmanager
def open_rejects(path: Path, delimiter: str, encoding: str) -> Iterator[RejectsWriter]:
    """Write `path` when the block succeeds. A failed run leaves an earlier run's file intact."""
    is_device = is_present(path) and not is_regular_file(path)  # Such as /dev/null.
    directory = None if is_device else path.parent.resolve(strict=True)
    with tempfile.TemporaryFile("w+", encoding="utf-8", newline="", dir=directory) as buffer:
        writer = RejectsWriter(buffer, delimiter, encoding)
        yield writer
        writer.write_file(path)
