"""Limits on input."""

from collections.abc import Iterable

from meshwell.features.errors import InputTooLargeError
from meshwell.features.spelling import MAX_TEXT_LENGTH

# Per request body.
MAX_ROW_COUNT = 50_000
MAX_BODY_BYTES = 32 * 2**20
# Per title line, header or JSON row, which one step normalizes. NFKC expands up to 18-fold.
MAX_NON_ASCII_NAME_LENGTH = 16_384
# For bodies and files. `native/encoder_values.h` also limits a row's length and nesting.
MAX_COLUMN_COUNT = 1_000


def check_row_count(row_count: int) -> None:
    if row_count > MAX_ROW_COUNT:
        raise InputTooLargeError(f"the body has more than {MAX_ROW_COUNT} rows")


def check_name_lengths(names: Iterable[str]) -> None:
    """A name over MAX_TEXT_LENGTH does not count, because it is never normalized."""
    lengths = (len(name) for name in names if not name.isascii())
    if sum(x for x in lengths if x <= MAX_TEXT_LENGTH) > MAX_NON_ASCII_NAME_LENGTH:
        raise InputTooLargeError(
            f"the non-ASCII column names or titles of one row have more than "
            f"{MAX_NON_ASCII_NAME_LENGTH} characters"
        )
