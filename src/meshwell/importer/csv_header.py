"""Finds the delimiter, the header and the row width at the start of a CSV file."""

import csv
import re
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice
from typing import NamedTuple

from meshwell.features import ID_COLUMN, InputTooLargeError, InvalidInputError
from meshwell.features.csv_layout import (
    DELIMITERS,
    MAX_TITLE_LINE_COUNT,
    MIN_TABLE_WIDTH,
    check_title_rows,
    describe_joined_rows,
    is_summary_row,
)
from meshwell.features.errors import HeaderNotFoundError
from meshwell.features.limits import MAX_COLUMN_COUNT
from meshwell.features.spelling import normalize_column_name
from meshwell.importer.options import ReadOptions

MAX_HEADER_LENGTH = 65_536


class CsvLayout(NamedTuple):
    """Data follows the first `line_count` lines. The widths include unnamed trailing cells."""

    delimiter: str
    header: list[str]
    header_width: int
    row_width: int
    line_count: int
    first_id: str | None = None  # The first cell of the first data row.


def split_line(line: str, delimiter: str) -> list[str]:
    """Return the stripped cells of the first MAX_HEADER_LENGTH characters."""
    reader = csv.reader([line[:MAX_HEADER_LENGTH]], delimiter=delimiter, skipinitialspace=True)
    return [cell.strip() for cell in next(reader, [])]


def find_layout(text: str, names: Sequence[str], options: ReadOptions) -> CsvLayout:
    """Find the header by the column `names`, in the `text` at the start of a file."""
    lines = re.findall(".*\n", text)
    index, delimiter = _find_header_line(lines[: MAX_TITLE_LINE_COUNT + 1], names, options)
    reader = csv.reader(lines[index:], delimiter=delimiter, skipinitialspace=True)
    try:
        header = [name.strip() for name in next(reader)]
        header_width, line_count = len(header), index + reader.line_num
        if header_width > MAX_COLUMN_COUNT:
            raise InputTooLargeError(f"the file has more than {MAX_COLUMN_COUNT} columns")
        while not header[-1]:
            header.pop()
        check_quoted_line_breaks(lines[index:line_count], index + 1, delimiter, len(header))
        check_title_rows([split_line(line, delimiter) for line in lines[:index]], header)
        rows = list(islice(_list_data_rows(reader, header, header_width), 2))
    except csv.Error as error:
        raise InvalidInputError(f"malformed CSV ({error}); check the quotation marks") from None
    widths = set(map(len, rows))
    if min(widths, default=0) > header_width and not options.has_trailing_delimiters:
        raise InvalidInputError(
            f"the first rows have {min(widths)} cells, and the header has {header_width}; quote "
            "the cells that contain a delimiter, or pass --trailing-delimiters if every row ends "
            "with one"
        )
    if len(widths) > 1:
        raise InvalidInputError(
            f"the first rows have {min(widths)} and {max(widths)} cells; quote the cells that "
            "contain a delimiter, and give all rows the same trailing delimiters"
        )
    row_width, first_id = max(widths, default=header_width), rows[0][0] if rows else None
    return CsvLayout(delimiter, header, header_width, row_width, line_count, first_id)


def check_quoted_line_breaks(
    lines: Sequence[str], line_number: int, delimiter: str, column_count: int
) -> None:
    defect = describe_joined_rows(lines, delimiter, column_count)
    # A stray quotation mark can also be closed by one in a footer.
    whole_lines = [line for line in lines if line.count(delimiter) + 1 >= column_count]
    pattern = f'(?:^|[{delimiter}]) *"((?:[^"]|"")*+)" *([^{delimiter}\n]?)'
    is_malformed = any("\n" in cell and rest for cell, rest in re.findall(pattern, "".join(lines)))
    if not defect and whole_lines and (is_malformed or len(whole_lines) > 2):
        defect = describe_joined_rows(whole_lines, delimiter, column_count)
    if defect:
        raise InvalidInputError(f"line {line_number}: {defect}")


def _find_header_line(
    lines: Sequence[str], names: Sequence[str], options: ReadOptions
) -> tuple[int, str]:
    """Return the index and delimiter of the first line that has the most of `names`.

    A line with one of `names` below a table row of its width is a data row, whose value equals a
    name by coincidence, as the merchant "Target" equals the label name "target".
    """
    keys = set(options.list_column_keys(names))
    ratings = {}
    for delimiter in DELIMITERS:
        table_width = 0
        for index, line in enumerate(lines):
            cells = split_line(line, delimiter)[:MAX_COLUMN_COUNT]
            filled_count = sum(map(bool, cells))
            match_count = len(keys.intersection(map(normalize_column_name, cells)))
            if match_count >= min(MIN_TABLE_WIDTH, len(names) + 1) or (
                match_count and len(cells) > table_width
            ):
                ratings[index, delimiter] = (match_count, filled_count > 1, -index)
            if filled_count >= MIN_TABLE_WIDTH and 2 * filled_count > len(cells):
                table_width = max(table_width, len(cells))
    if not ratings:
        raise HeaderNotFoundError(
            f"the file has no header with the columns {', '.join(names)}, separated by commas, "
            f"semicolons, tabs or bars, in its first {MAX_TITLE_LINE_COUNT + 1} lines, and its "
            "first line is not a JSON object"
        )
    header_index, delimiter = max(ratings, key=ratings.__getitem__)
    id_keys = set(options.list_column_keys([ID_COLUMN]))
    for index in range(header_index - 1):
        first_cells, next_cells = (split_line(line, delimiter) for line in lines[index : index + 2])
        match_count = ratings.get((index, delimiter), (0,))[0]
        # A summary has some of the names too, but no ids.
        has_ids = not id_keys.isdisjoint(map(normalize_column_name, first_cells))
        if (
            match_count > 1
            and (has_ids or 2 * match_count > ratings[header_index, delimiter][0])
            and len(first_cells) == len(next_cells)
            and any(next_cells)
        ):
            raise InvalidInputError(describe_second_header(header_index + 1))
    return header_index, delimiter


def describe_second_header(line_number: int) -> str:
    return (
        f"line {line_number} is a second header with other columns, or in another order; "
        "split the file there"
    )


def _list_data_rows(
    records: Iterable[list[str]], header: list[str], header_width: int
) -> Iterator[list[str]]:
    """Yield each data row that fits the header, apart from trailing delimiters."""
    for record in records:
        cells = [cell.strip() for cell in record]
        is_padded = len(cells) >= len(header) and not any(cells[len(header) :])
        if (
            (is_padded or len(cells) == header_width)
            and any(cells)
            and cells[: len(header)] != header
            and not is_summary_row(cells, header)
        ):
            yield cells
