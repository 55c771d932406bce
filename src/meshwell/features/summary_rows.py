"""Recognizes the totals and footers that reports and spreadsheets add to a table."""

import re
from collections.abc import Sequence

# Valid for both `re` and Arrow.
SUMMARY_LABEL_PATTERN = (
    r"(?i)^[^\w]*(grand |sub-? ?|page |daily |batch |report )?"
    r"(totals?|totale|totaal|totaux|sum|summe|gesamt(summe|ergebnis)?|count|average|trailer|trl|eof"
    r"|(number of )?(records?|rows?|transactions))"
    r"( (count|records|rows|transactions|amount))?([^\w][^a-z]*)?$"
)
_NUMBER_PATTERN = re.compile(r"(?i)[\W\d]*+(e[-+]?\d+|usd|eur|gbp|cad|cr|dr)?[\W\d]*")
_NAME_COLUMN_PATTERN = re.compile(r"(?i)merch|name|shop|store|payee|vendor|seller|brand|descr")
# Text with a space or colon, or a comment. A truncated id or date is none.
_FOOTER_PATTERN = re.compile(r"#.*|(?=.*[^\W\d_]{3}).*[ :].*", re.DOTALL)
_UNIT_PATTERN = re.compile(r"(?i)\W*+(usd|eur|gbp|cad|km|mi|miles|days?|h|hours?|utc)?\W*")
MIN_TABLE_WIDTH = 3
MAX_CELL_LENGTH = 300


def is_summary_row(cells: Sequence[str], header: Sequence[str]) -> bool:
    """Return whether the stripped `cells` are a footer, units, or a label and totals."""
    indexes = [index for index, cell in enumerate(cells) if cell]
    first_cell, *other_cells = (cells[index][:MAX_CELL_LENGTH] for index in indexes)
    if re.match(SUMMARY_LABEL_PATTERN, first_cell):
        # "Total" is also a merchant.
        is_transaction = len(indexes) == len(header) and _NAME_COLUMN_PATTERN.search(header[0])
        return not is_transaction and all(map(_is_summary_cell, other_cells))
    if all(map(_UNIT_PATTERN.fullmatch, [first_cell, *other_cells])):  # Or a rule of dashes.
        return True
    # A row that was written with another delimiter is also a single cell.
    has_delimiters = len(re.findall(r"[;\t|]|,\S", first_cell)) + 1 >= len(header)
    return (
        not (other_cells or has_delimiters)
        and len(header) >= MIN_TABLE_WIDTH
        and _FOOTER_PATTERN.fullmatch(first_cell) is not None
    )


def _is_summary_cell(cell: str) -> bool:
    is_number = _NUMBER_PATTERN.fullmatch(cell) and not re.search(r"\d[-/:]\d", cell)
    return bool(is_number or re.match(SUMMARY_LABEL_PATTERN, cell))
