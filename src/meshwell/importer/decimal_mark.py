"""Finds the decimal mark of a CSV file, such that no single row decides how another is read.

The privacy proof needs that property. A row shows a mark if its numeric cells are valid under that
mark only. The mark in use depends on how many rows have shown one:

    0: The default mark of the format.
    1: That row's mark. The file is refused if another row reads differently than by default.
    2: Their mark, for the rest of the file. The file is refused if they disagree.

One added or removed row changes that count by at most one, and leaves one of any two agreeing rows.
Rows above the second one can rely on it only if it is in the first chunk. Otherwise the file is
refused when it is reached, and those rows keep their default reading.
"""

from collections.abc import Iterator, Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshwell.features import ColumnRule, DecimalMark, InvalidInputError, Role, format_value
from meshwell.importer.chunk import LineNumbers

_MARKS = (DecimalMark.POINT, DecimalMark.COMMA)
_MARK_PATTERN = "[.,\uff0e\uff0c]\\pN"
_ADVICE = "state the decimal mark with --decimal-mark"


class DecimalMarkDetector:
    """`mark` applies to the latest chunk."""

    def __init__(
        self, rules: Mapping[str, ColumnRule], declared_mark: DecimalMark | None, delimiter: str
    ) -> None:
        default_mark = DecimalMark.UNKNOWN if delimiter == ";" else DecimalMark.ASSUMED_POINT
        self.mark = self._default_mark = declared_mark or default_mark
        self._rules = rules
        self._is_fixed = declared_mark is not None
        self._is_first_chunk = True
        self._mark_line_number = 0
        # The location of the first cell that each mark reads differently than the default does.
        self._ambiguous_cells: dict[DecimalMark, str] = {}

    def scan_chunk(self, columns: Mapping[str, pa.Array], line_numbers: LineNumbers) -> None:
        """Update `mark`, or raise InvalidInputError."""
        if self._is_fixed:
            return
        for row_index, cells in self._list_marked_rows(columns, len(line_numbers)):
            self._scan_row(cells, int(line_numbers[row_index]))
            if self._is_fixed:
                break
        if self.mark in self._ambiguous_cells and not (self._is_fixed and self._is_first_chunk):
            raise InvalidInputError(
                f"{self._ambiguous_cells[self.mark]}: ambiguous number, because fewer than 2 of "
                f"the first rows have a decimal {self.mark.value} as line "
                f"{self._mark_line_number} does; {_ADVICE}"
            )
        self._is_first_chunk = False

    def _list_marked_rows(
        self, columns: Mapping[str, pa.Array], row_count: int
    ) -> Iterator[tuple[int, dict[str, str]]]:
        """Yield each row's index and those of its cells that have a mark before a digit."""
        names = [name for name in columns if self._rules[name].role not in (Role.ID, Role.TIME)]
        has_mark = np.zeros((row_count, len(names)), bool)
        for index, name in enumerate(names):
            has_mark[:, index] = pc.match_substring_regex(columns[name], _MARK_PATTERN)
        for row_index in np.flatnonzero(has_mark.any(axis=1)).tolist():
            marked_names = (names[index] for index in np.flatnonzero(has_mark[row_index]))
            yield row_index, {name: columns[name][row_index].as_py() for name in marked_names}

    def _scan_row(self, cells: dict[str, str], line_number: int) -> None:
        numbers = [item for item in cells.items() if self._rules[item[0]].role is Role.NUMBER]
        required_marks = set()
        for name, cell in numbers:
            marks = [mark for mark in _MARKS if self._read_cell(name, cell, mark) is not ValueError]
            if len(marks) == 1:
                required_marks.update(marks)
        if len(required_marks) != 1:
            self._record_ambiguity(cells, line_number)
        elif self.mark is self._default_mark:
            self.mark, self._mark_line_number = required_marks.pop(), line_number
        elif self.mark in required_marks:
            self._is_fixed = True
        else:
            raise InvalidInputError(
                f"line {line_number} has a decimal {required_marks.pop().value}, but line "
                f"{self._mark_line_number} has a decimal {self.mark.value}; correct one of them, "
                f"or {_ADVICE}"
            )

    def _record_ambiguity(self, cells: dict[str, str], line_number: int) -> None:
        for name, cell in cells.items():
            default_value = self._read_cell(name, cell, self._default_mark)
            for mark in set(_MARKS).difference(self._ambiguous_cells):
                if self._read_cell(name, cell, mark) != default_value:
                    location = f"line {line_number}, column {name!r}, value {format_value(cell)}"
                    self._ambiguous_cells[mark] = location

    def _read_cell(self, name: str, cell: str, mark: DecimalMark) -> object:
        """Return the canonical value, or the class ValueError if `cell` is invalid."""
        try:
            return self._rules[name].parse_value(cell, mark)
        except ValueError:
            return ValueError
