"""Errors raised for rows and feature specifications."""

import re

from meshwell.errors import MeshwellError

MAX_SHOWN_LENGTH = 60
# Nine digits in a row, or the groups of a card number, an SSN or a number with 13 digits.
_LONG_NUMBER_PATTERN = re.compile(
    r"\d{9,}|\d{4,}(?:[\W_]{1,3}\d{3,}){2,}|\d{3}[\W_]\d\d[\W_]\d{4}|\d{1,3}(?:[\W_]\d{3}){4,}"
)


def redact_text(text: str) -> str:
    """Replace the digits of whatever could be a card, account or Social Security number."""
    return _LONG_NUMBER_PATTERN.sub(lambda match: re.sub(r"\d", "*", match[0]), text)


def format_value(value: object) -> str:
    """Return a redacted, truncated, single-line representation of an untrusted value."""
    if isinstance(value, list | tuple | dict | bytes):
        return f"<{type(value).__name__}>"
    if isinstance(value, str):
        text = repr(redact_text(value[: 4 * MAX_SHOWN_LENGTH]))
    elif isinstance(value, int) and abs(value) >= 10**MAX_SHOWN_LENGTH:
        return "<int>"
    else:
        text = redact_text(" ".join(repr(value)[: 4 * MAX_SHOWN_LENGTH].split()))
    return text if len(text) <= MAX_SHOWN_LENGTH else f"{text[:MAX_SHOWN_LENGTH]}..."


class InvalidInputError(MeshwellError):
    """The input cannot be encoded."""


class InvalidValueError(InvalidInputError):
    """One value cannot be encoded. `row_index` counts from 0; the message counts from 1.

    The message omits the value, which may be a cardholder's after a wrong mapping of columns.
    """

    def __init__(self, row_index: int, column: str, reason: str) -> None:
        self.row_index = row_index
        super().__init__(f"row {row_index + 1}, column {column!r}: {reason}")


class AbsentColumnsError(InvalidInputError):
    """A header or an object of columns lacks required columns. No single row causes this."""


class HeaderNotFoundError(InvalidInputError):
    """No line near the start of CSV input has any of the expected column names."""


class InputTooLargeError(InvalidInputError):
    """The input exceeds a limit on bytes, rows or columns."""


class UnsupportedMediaTypeError(InvalidInputError):
    """The content type or charset of a body is not supported."""


class FeatureSpecError(MeshwellError, ValueError):
    """The specification is invalid. As a ValueError, msgspec reports it with its path."""
