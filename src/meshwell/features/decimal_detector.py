"""Finds the decimal mark of CSV input, such that no single row decides how another is read.

The privacy proof needs that property. A row shows a mark if its numeric cells are valid under that
mark only. The mark in use depends on how many rows have shown one:

    0: The default mark of the format.
    1: That row's mark. The input is refused if another row reads differently than by default.
    2: Their mark, for the rest of the input. The input is refused if they disagree.

One added or removed row changes that count by at most one, and leaves one of any two agreeing rows.
Rows above the second one can rely on it only in the first chunk: in a later one, removing a row
could move them to the preceding chunk, and so from a count of 2 to 0.
"""

import re
import unicodedata
from collections.abc import Container, Iterable, Iterator, Sequence

from meshwell.features.errors import InvalidInputError, format_value
from meshwell.features.spelling import (
    AMBIGUITY_ADVICE,
    DecimalMark,
    detect_decimal_mark,
    normalize_category,
    normalize_number,
)

STEP_CELL_COUNT = 32  # Under a millisecond of work.
_DIGIT_PATTERN = re.compile("[0-9]")
_LETTER_PATTERN = re.compile("[a-df-zA-DF-Z]")  # A category with one is text under any mark.


class DecimalMarkDetector:
    """`mark` applies to the latest chunk. Once `is_fixed`, it no longer changes."""

    def __init__(self, default_mark: DecimalMark, is_fixed: bool) -> None:
        self.mark = self._default_mark = default_mark
        self.is_fixed = is_fixed
        self._is_first_chunk = True
        self._mark_line_number = 0
        # The location of the first cell that each mark reads differently than the default does.
        self._ambiguous_cells: dict[DecimalMark, str] = {}

    def scan_chunk(
        self,
        rows: Iterable[Sequence[str]],
        line_numbers: Iterable[int],
        column_names: Sequence[str],
        numeric_columns: Container[str],
    ) -> Iterator[None]:
        """Update `mark` or raise InvalidInputError, yielding between steps."""
        if self.is_fixed:
            return
        cell_count = 0
        for line_number, row in zip(line_numbers, rows, strict=False):
            if not _has_digit_and_mark("".join(row)):
                continue
            cells = [
                (name, cell)
                for name, cell in zip(column_names, row, strict=True)
                if (name in numeric_columns or not _LETTER_PATTERN.search(cell))
                and _has_digit_and_mark(cell)
            ]
            if cells:
                self._scan_row(cells, line_number, numeric_columns)
            if self.is_fixed:
                break
            cell_count += len(cells) or 1
            if cell_count >= STEP_CELL_COUNT:
                cell_count = 0
                yield
        if self.mark in self._ambiguous_cells and not (self.is_fixed and self._is_first_chunk):
            raise InvalidInputError(
                f"{self._ambiguous_cells[self.mark]}: ambiguous number, because fewer than 2 of "
                f"the first rows have a decimal {self.mark.value} as line "
                f"{self._mark_line_number} does; {AMBIGUITY_ADVICE}"
            )
        self._is_first_chunk = False

    def _scan_row(
        self, cells: list[tuple[str, str]], line_number: int, numeric_columns: Container[str]
    ) -> None:
        row_mark = detect_decimal_mark(cell for name, cell in cells if name in numeric_columns)
        if row_mark is None:
            for name, cell in cells:
                self._record_ambiguity(line_number, name, cell, name in numeric_columns)
        elif self.mark is self._default_mark:
            self.mark, self._mark_line_number = row_mark, line_number
        elif self.mark is row_mark:
            self.is_fixed = True
        else:
            raise InvalidInputError(
                f"line {line_number} has a decimal {row_mark.value}, but line "
                f"{self._mark_line_number} has a decimal {self.mark.value}; correct one of them, "
                "or state the decimal mark of a file with --decimal-mark"
            )

    def _record_ambiguity(self, line_number: int, name: str, cell: str, is_numeric: bool) -> None:
        default_value = _read_cell(cell, is_numeric, self._default_mark)
        for mark in {DecimalMark.POINT, DecimalMark.COMMA}.difference(self._ambiguous_cells):
            if _read_cell(cell, is_numeric, mark) != default_value:
                location = f"line {line_number}, column {name!r}, value {format_value(cell)}"
                self._ambiguous_cells[mark] = location


def _has_digit_and_mark(text: str) -> bool:
    """Return False for most text whose value cannot depend on the decimal mark."""
    text = unicodedata.normalize("NFKC", text)
    return ("." in text or "," in text) and _DIGIT_PATTERN.search(text) is not None


def _read_cell(cell: str, is_numeric: bool, mark: DecimalMark) -> object:
    """Return the canonical value, or the class ValueError if `cell` is invalid."""
    try:
        return normalize_number(cell, mark) if is_numeric else normalize_category(cell, mark)
    except ValueError:
        return ValueError
