"""CSV as spreadsheets save it. Request bodies and files share this reader."""

import _csv
import csv
import functools
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import chain, islice
from typing import NamedTuple, TextIO

import numpy as np
from numpy.typing import NDArray

from meshwell.features import _encode
from meshwell.features.decimal_detector import DecimalMarkDetector
from meshwell.features.errors import (
    HeaderNotFoundError,
    InputTooLargeError,
    InvalidInputError,
    format_value,
)
from meshwell.features.limits import MAX_COLUMN_COUNT, MAX_ROW_BYTES
from meshwell.features.spelling import DecimalMark, normalize_column_name

DELIMITERS = ",;\t|"
MAX_TITLE_LINE_COUNT = 30
MAX_HEADER_LENGTH = 65_536
MIN_TABLE_WIDTH = 3  # A title often has one comma.
READ_BLOCK_LENGTH = 16_384


@dataclass(slots=True)
class CsvChunk:
    """Consecutive data rows. `malformed_rows` maps an index in `rows` to the defect."""

    rows: list[list[str]] = field(default_factory=list)
    line_numbers: list[int] = field(default_factory=list)
    malformed_rows: dict[int, str] = field(default_factory=dict)


class CellSpans(NamedTuple):
    """`spans[column, row]` is the offset and length of a cell in `text`.

    `marks[column]` is 0 if the column is ASCII without a point or comma.
    """

    text: bytes
    spans: NDArray[np.uint32]
    marks: bytearray

    def decode_rows(self, positions: list[int]) -> Iterator[list[str]]:
        """Yield the cells at `positions` of each row, or nothing if `positions` is empty."""
        for row in self.spans.take(positions, axis=0).swapaxes(0, 1) if positions else ():
            yield [self.text[offset : offset + length].decode() for offset, length in row.tolist()]


@functools.lru_cache(maxsize=8)
def find_column_positions(header: tuple[str, ...], names: tuple[str, ...]) -> dict[str, int]:
    """Map each of `names` that `header` has, in any case and spacing, to its index there."""
    header_keys = [normalize_column_name(name) for name in header]
    positions = {}
    for name in names:
        key = normalize_column_name(name)
        if header_keys.count(key) > 1:
            raise InvalidInputError(f"column {name!r} appears twice")
        if key in header_keys:
            positions[name] = header_keys.index(key)
    return positions


class _LineSplit(NamedTuple):
    """A line under one delimiter. `width` counts its cells up to the last non-empty one."""

    match_count: int
    non_empty_count: int
    width: int
    delimiter: str

    def get_rating(self) -> tuple[int, bool]:
        return self.match_count, self.non_empty_count > 1


def _count_numeric_cells(cells: Sequence[str]) -> int:
    """Count the cells that start with a digit."""
    return sum(cell[:1].isdigit() for cell in cells)


def _parse_line(line: str, delimiter: str) -> list[str]:
    return next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])


@functools.lru_cache(maxsize=8)
def _split_line(line: str, names: tuple[str, ...]) -> tuple[_LineSplit, ...]:
    """Split `line` by each delimiter, and count the `names` among its cells."""
    keys = set(map(normalize_column_name, names))
    splits = []
    for delimiter in DELIMITERS:
        cells = _parse_line(line, delimiter)
        texts = {number: cell for number, cell in enumerate(cells[:MAX_COLUMN_COUNT], 1) if cell}
        match_count = len(keys.intersection(map(normalize_column_name, texts.values())))
        splits.append(_LineSplit(match_count, len(texts), max(texts, default=0), delimiter))
    return tuple(splits)


def _find_header(lines: Sequence[str], names: tuple[str, ...]) -> tuple[int, str]:
    """Return the index and delimiter of the first line that has the most of `names`.

    A line with few of `names` below a table row of its width is a data row, whose values equal a
    name by coincidence, as the merchant "Target" equals the label name "target".
    """
    if not lines:
        raise InvalidInputError("the input is empty")
    best_rating, best_index, best_delimiter = (0, True), None, ""
    table_widths = dict.fromkeys(DELIMITERS, 0)
    for index, line in enumerate(lines):
        splits = _split_line(line[:MAX_HEADER_LENGTH], names)
        split = max(splits, key=_LineSplit.get_rating)
        if 2 * split.match_count > len(names) and split.non_empty_count > 1:
            return index, split.delimiter
        is_data_row = split.width <= table_widths[split.delimiter]
        if split.get_rating() > best_rating and not is_data_row:
            best_rating, best_index, best_delimiter = split.get_rating(), index, split.delimiter
        for _, non_empty_count, width, delimiter in splits:
            if non_empty_count >= MIN_TABLE_WIDTH and 2 * non_empty_count > width:
                table_widths[delimiter] = max(table_widths[delimiter], width)
    if best_index is None:
        raise HeaderNotFoundError(
            f"the CSV input has no header with the columns {', '.join(names)}, separated by "
            f"commas, semicolons, tabs or bars; it starts with {format_value(lines[0])}"
        )
    return best_index, best_delimiter


def read_line_blocks(stream: TextIO) -> Iterator[list[str]]:
    """Yield the lines of `stream` in blocks, reporting invalid text and overlong lines."""
    try:
        while lines := stream.readlines(READ_BLOCK_LENGTH):
            if len(lines[-1]) > MAX_ROW_BYTES:
                raise InputTooLargeError(f"a line is longer than {MAX_ROW_BYTES} characters")
            yield lines
    except UnicodeError as error:
        raise InvalidInputError(
            f"the input is not {stream.encoding.removesuffix('-sig')} text ({error}); "
            "save it as UTF-8 or state its encoding"
        ) from None


class CsvTable:
    """Finds the delimiter and the header by the expected column `names`, then reads data rows.

    Title lines, blank rows and repeated headers are skipped.
    """

    def __init__(
        self, stream: TextIO, names: tuple[str, ...], decimal_mark: DecimalMark | None = None
    ) -> None:
        lines = chain.from_iterable(read_line_blocks(stream))
        head_lines = list(islice(lines, MAX_TITLE_LINE_COUNT + 1))
        title_line_count, self.delimiter = _find_header(head_lines, names)
        self._lines = chain(head_lines[title_line_count:], lines)
        reader = self._create_reader([])
        try:
            header = next(reader)
        except csv.Error as error:
            raise InvalidInputError(f"malformed CSV header: {error}") from None
        if len(header) > MAX_COLUMN_COUNT:
            raise InputTooLargeError(f"more than {MAX_COLUMN_COUNT} columns")
        self._header_width = len(header)  # Includes trailing columns without a name.
        self.header = tuple(name.strip() for name in header)
        while not self.header[-1]:
            self.header = self.header[:-1]
        self.line_count = title_line_count + reader.line_num
        self._row_width = 0
        self._is_row_width_fixed = False
        # A row with more cells that start with a digit is neither blank nor a repeated header.
        self._header_number_count = _count_numeric_cells(self.header)
        self._check_title_lines(head_lines[:title_line_count])
        if reader.line_num > 1:
            self._check_multiline_record(header, title_line_count + 1)
        default_mark = DecimalMark.UNKNOWN if self.delimiter == ";" else DecimalMark.ASSUMED_POINT
        self.decimal_detector = DecimalMarkDetector(
            decimal_mark or default_mark, is_fixed=decimal_mark is not None
        )

    def _check_title_lines(self, lines: list[str]) -> None:
        """Refuse a data row above the header, as after sorting a sheet with its header."""
        for line_number, line in enumerate(lines, 1):
            cells = _parse_line(line[:MAX_HEADER_LENGTH], self.delimiter)
            if (
                len(cells) >= len(self.header)
                and 2 * sum(map(bool, cells)) > len(self.header)
                and _count_numeric_cells(cells) > self._header_number_count
            ):
                raise InvalidInputError(
                    f"line {line_number}: a data row precedes the header in line "
                    f"{len(lines) + 1}: {format_value(line.strip())}; move the header to the "
                    "first line, and delete any titles"
                )

    def _check_multiline_record(self, cells: list[str], line_number: int) -> None:
        """Refuse the valid CSV in which two stray quotation marks enclose the rows between them."""
        first_line, *_, last_line = re.split("[\r\n]", self.delimiter.join(cells))
        delimiter_count = min(first_line.count(self.delimiter), last_line.count(self.delimiter))
        if delimiter_count + 1 >= len(self.header):
            raise InvalidInputError(
                f"line {line_number}: a quoted cell joins lines that each have the delimiters of "
                "a whole row; check the quotation marks, or remove the cell's line breaks"
            )

    def _create_reader(self, lines: list[str]) -> "_csv.Reader":
        return csv.reader(
            chain(lines, self._lines), delimiter=self.delimiter, skipinitialspace=True, strict=True
        )

    def read_lines(self, max_line_count: int) -> list[str]:
        """Return the next lines, to be passed to `split_lines` or `parse_lines`."""
        return list(islice(self._lines, max_line_count))

    def split_lines(self, lines: list[str]) -> CellSpans | None:
        """Locate the cells if every line is a regular row. Otherwise call `parse_lines`."""
        row_width = self._row_width or len(self.header)
        text = "".join(lines).encode()
        text += b"" if text.endswith((b"\n", b"\r")) else b"\n"
        spans, marks = np.empty((row_width, len(lines), 2), np.uint32), bytearray(row_width)
        if not _encode.split_lines(text, self.delimiter, self._header_number_count, spans, marks):
            return None
        if (
            len(self.header) < row_width != self._header_width
            and spans[len(self.header) :, :, 1].any()
        ):
            return None
        self._is_row_width_fixed = self._row_width > 0 or len(lines) > 1
        self._row_width = row_width
        self.line_count += len(lines)
        return CellSpans(text, spans, marks)

    def parse_lines(self, lines: list[str], chunk: CsvChunk) -> None:
        """Add the records that start in `lines` to `chunk`, reading on if the last continues."""
        reader = self._create_reader(lines)
        suspect_first_cells = {"", self.header[0], f"\ufeff{self.header[0]}"}
        first_line_number, parsed_line_count = self.line_count + 1, 0
        try:
            while parsed_line_count < len(lines):
                cells = next(reader)
                is_regular = (
                    self._is_row_width_fixed
                    and len(cells) == self._row_width
                    and cells[0].strip() not in suspect_first_cells
                    and (len(cells) == self._header_width or not any(cells[len(self.header) :]))
                )
                line_number = first_line_number + parsed_line_count
                if reader.line_num > parsed_line_count + 1:
                    self._check_multiline_record(cells, line_number)
                if is_regular or self._inspect_record(cells, line_number, chunk):
                    chunk.rows.append(cells)
                    chunk.line_numbers.append(line_number)
                parsed_line_count = reader.line_num
        except csv.Error as error:
            raise InvalidInputError(
                f"line {first_line_number + parsed_line_count}: malformed CSV ({error}); "
                "check the quotation marks"
            ) from None
        self.line_count += parsed_line_count

    def _inspect_record(self, cells: list[str], line_number: int, chunk: CsvChunk) -> bool:
        """Return whether `cells` is a data row, and record it if it is malformed."""
        column_count = len(self.header)
        stripped_cells = [cell.strip("\ufeff\x1a").strip() for cell in cells[:MAX_COLUMN_COUNT]]
        if not any(stripped_cells) or tuple(stripped_cells[:column_count]) == self.header:
            return False
        # Trailing delimiters count only if every row has them. In one row alone they can be the
        # last, empty cell after an unquoted delimiter has shifted the others.
        # The first two rows that fit the header must agree, or one could invalidate all others.
        fits_header = len(cells) == self._header_width or (
            len(cells) >= column_count and not any(stripped_cells[column_count:])
        )
        if fits_header and self._row_width in (0, len(cells)):
            self._is_row_width_fixed = self._row_width > 0
            self._row_width = len(cells)
            return True
        expected_width = column_count if self._row_width in (0, len(cells)) else self._row_width
        defect = (
            f"{len(cells)} cells, expected {expected_width}: "
            f"{format_value(self.delimiter.join(cells))}"
        )
        if fits_header and not self._is_row_width_fixed:
            raise InvalidInputError(
                f"line {line_number}: {defect}; give the first rows the same trailing delimiters"
            )
        chunk.malformed_rows[len(chunk.rows)] = defect
        return True
