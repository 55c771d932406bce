"""Titles, totals, footers and stray quotation marks, in CSV files and bodies alike."""

import re
from collections.abc import Sequence

from meshwell.features.errors import InvalidInputError

DELIMITERS = ",;\t|"
MAX_TITLE_LINE_COUNT = 30
# Valid for both `re` and Arrow.
SUMMARY_LABEL_PATTERN = (
    r"(?i)^[^\w]*(grand |sub-? ?|page |daily |batch |report )?"
    r"(totals?|totale|totaal|totaux|sum|summe|gesamt(summe|ergebnis)?|count|average|trailer|trl|eof"
    r"|(number of )?(records?|rows?|transactions))"
    r"( (count|records|rows|transactions|amount))?([^\w][^a-z]*)?$"
)
REPORT_FOOTER_PATTERN = (
    r"(?i)^\W*(page \d+ ?(of|/) ?\d+|\d+ rows?( affected| selected)?|end of (report|file))\W*$"
)
_NUMBER_PATTERN = re.compile(r"(?i)[\W\d]*+(e[-+]?\d+|usd|eur|gbp|cad|cr|dr)?[\W\d]*")
_ID_PATTERN = re.compile(r"(?i)(\w+[-/#.]|(record|row|transaction)\W+)\d\S*")
_NAME_COLUMN_PATTERN = re.compile(r"(?i)merch|name|shop|store|payee|vendor|seller|brand|descr")
_ID_COLUMN_PATTERN = re.compile(r"(?i)(id|num|number|ref|reference)$")
_LONE_ID_PATTERN = re.compile(r"\S+|[^\s:]+ \w*\d\w*")  # such as "txn:7", "#7" and "TXN 7"
# Text with a space or colon, or a comment. A truncated id or date is none.
_FOOTER_PATTERN = re.compile(r"#.*|(?=.*[^\W\d_]{3}).*[ :].*", re.DOTALL)
_UNIT_PATTERN = re.compile(r"(?i)\W*+(usd|eur|gbp|cad|km|mi|miles|days?|h|hours?|utc)?\W*")
MIN_TABLE_WIDTH = 3
MAX_CELL_LENGTH = 300


def count_numeric_cells(cells: Sequence[str]) -> int:
    return sum(cell[:1].isdigit() for cell in cells)


def check_title_rows(rows: Sequence[Sequence[str]], header: Sequence[str]) -> None:
    """Refuse a data row above the header, as after sorting a sheet with its header."""
    for line_number, cells in enumerate(rows, 1):
        is_filled = 2 * sum(map(bool, cells)) > len(header)
        if is_filled and count_numeric_cells(cells) > count_numeric_cells(header):
            raise InvalidInputError(
                f"line {line_number}: a data row precedes the header in line {len(rows) + 1}; "
                "move the header to the first line, and delete any titles"
            )


def describe_joined_rows(lines: Sequence[str], delimiter: str, column_count: int) -> str | None:
    """Return the defect of a record whose `lines` may be rows between two stray quotation marks."""
    delimiter_count = min(lines[0].count(delimiter), lines[-1].count(delimiter))
    if len(lines) == 1 or delimiter_count + 1 < column_count:
        return None
    return (
        "a quoted cell joins lines that each have the delimiters of a whole row; "
        "check the quotation marks, or remove the cell's line breaks"
    )


def is_summary_row(
    cells: Sequence[str], header: Sequence[str], first_id: str | None = None
) -> bool:
    """Return whether the stripped `cells` are a footer, units, or a label and totals.

    For a line that is narrower than the header, pass the first cell of a data row as `first_id`.
    Its lone cell is then an id only if both have the same punctuation.
    """
    indexes = [index for index, cell in enumerate(cells) if cell]
    first_cell, *other_cells = (cells[index][:MAX_CELL_LENGTH] for index in indexes)
    is_sparse = 2 * len(indexes) <= len(header)
    footer_cells = [first_cell, *other_cells] if is_sparse and len(indexes) <= 2 else []
    if any(re.match(REPORT_FOOTER_PATTERN, cell) for cell in footer_cells):
        return True
    if re.match(SUMMARY_LABEL_PATTERN, first_cell):
        # "Total" is also a merchant.
        is_transaction = len(indexes) == len(header) and _NAME_COLUMN_PATTERN.search(header[0])
        # "TRL-17" and "row 17" are also ids.
        has_id = not is_sparse and _ID_PATTERN.fullmatch(first_cell)
        return not (is_transaction or has_id) and all(map(_is_summary_cell, other_cells))
    if all(map(_UNIT_PATTERN.fullmatch, [first_cell, *other_cells])):  # Or a rule of dashes.
        return True
    # A row that was written with another delimiter is also a single cell.
    has_delimiters = len(re.findall(r"[;\t|]|,\S", first_cell)) + 1 >= len(header)
    is_id = _ID_COLUMN_PATTERN.search(
        header[min(indexes[0], len(header) - 1)]
    ) and _LONE_ID_PATTERN.fullmatch(first_cell)
    if first_id is not None and not indexes[0]:
        is_id = is_id if re.sub(r"\w", "", first_cell) == re.sub(r"\w", "", first_id) else None
    return (
        not (other_cells or has_delimiters or is_id)
        and len(header) >= MIN_TABLE_WIDTH
        and _FOOTER_PATTERN.fullmatch(first_cell) is not None
    )


def _is_summary_cell(cell: str) -> bool:
    is_number = _NUMBER_PATTERN.fullmatch(cell) and not re.search(r"\d[-/:]\d", cell)
    return bool(is_number or re.match(SUMMARY_LABEL_PATTERN, cell))
