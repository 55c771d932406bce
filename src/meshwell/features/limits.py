"""Limits on input."""

from meshwell.features.errors import InputTooLargeError

# Per request body.
MAX_ROW_COUNT = 50_000
MAX_BODY_BYTES = 32 * 2**20
# For bodies and files. `native/encoder_values.h` also limits a row's length and nesting.
MAX_COLUMN_COUNT = 1_000


def check_row_count(row_count: int) -> None:
    if row_count > MAX_ROW_COUNT:
        raise InputTooLargeError(f"the body has more than {MAX_ROW_COUNT} rows")
