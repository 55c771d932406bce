"""The spelling rules: every way to write a value maps to one canonical value.

A canonical value is None (missing), an int, a finite float or case-folded text. The native encoder
handles the plain spellings itself and calls these functions for the others. Each function raises
ValueError with a reason that the caller completes with the row, column and value.
"""

import enum
import math
import re
import unicodedata
from decimal import Decimal
from uuid import UUID

import numpy as np

from meshwell.features.columns import convert_scalar, has_rounded_integers

CanonicalValue = int | float | str | None

MAX_TEXT_LENGTH = 1_024
AMBIGUITY_ADVICE = (
    "remove thousands separators, send JSON numbers, "
    "or state the decimal mark: --decimal-mark for a file, or "
    "Content-Type: text/csv; decimal=point (or comma)"
)

# In a categorical column of version 1, the other MISSING_WORDS are categories.
_MISSING_CATEGORIES = {"", "null", "n/a", "#n/a", "\\n"}
MISSING_WORDS = _MISSING_CATEGORIES | {
    *("na", "n.a", "<na>", "nat", "none", "nil", "(null)", "<null>", "(blank)", "undefined"),
    *("missing", "unknown", "not available", "not applicable", "?", "-", "--", "---"),
}
SUMMARY_WORDS = ("total", "totals", "grand total", "subtotal", "sum")
_BOOLEANS = {"true": 1, "yes": 1, "false": 0, "no": 0}
LABEL_WORDS = {
    **_BOOLEANS,
    **dict.fromkeys(("t", "y", "fraud", "fraudulent"), 1),
    **dict.fromkeys(("f", "n", "legit", "legitimate", "genuine", "not fraud"), 0),
}
# Matched by case, as programs print them, because "NAN" and "INF" can be real codes.
NON_FINITE_SPELLINGS = {"NaN", "nan", "inf", "-inf", "Inf", "-Inf", "Infinity", "-Infinity"}
NON_FINITE_WORDS = set(map(str.lower, NON_FINITE_SPELLINGS))
SPREADSHEET_ERRORS = {"#div/0!", "#name?", "#null!", "#num!", "#ref!", "#value!"}
# The native encoder must not hash these as ordinary text.
RESERVED_WORDS = MISSING_WORDS.union(
    LABEL_WORDS, SUMMARY_WORDS, SPREADSHEET_ERRORS, NON_FINITE_WORDS
)

_CURRENCY = r"(?:[a-z]{0,2}[$\u00a2-\u00a5\u20a0-\u20bf]|usd|eur|gbp|chf|cad|aud|jpy|inr)"
_CURRENCY_PATTERN = re.compile(rf"^([-+(]?) ?{_CURRENCY} ?| ?{_CURRENCY}(?=\)?$)")
_NEGATIVE_PATTERN = re.compile(r"\( ?([0-9.,' ]+?) ?\)|([0-9.,' ]+?) ?-")
_BOOKING_PATTERN = re.compile(rf"(?P<number>[^-+(]*[0-9](?: ?{_CURRENCY})?) ?(?P<side>cr|dr|db|\+)")
# How a cell is made to stay text in a spreadsheet: ="0742" or '0742.
_TEXT_CELL_PATTERN = re.compile(r'="([^"]*)"|\'([^a-z]*[0-9].*)')
# Typographic punctuation becomes ASCII, and NUL padding and zero-width characters are dropped.
CHARACTER_MAP = str.maketrans(
    "\u2212\u2013\u2014\u2018\u2019\u201c\u201d", "---''\"\"", "\0\u200b\u200e\u200f\ufeff"
)


class DecimalMark(enum.Enum):
    """What is known about the decimal mark of an input."""

    POINT = "point"
    COMMA = "comma"
    # No evidence, in a format that implies a point: "1.234" is a fraction, "1,234" is ambiguous.
    ASSUMED_POINT = "assumed point"
    # No evidence, in a semicolon-separated file: "1.234" and "1,234" are both ambiguous.
    UNKNOWN = "unknown"


def _compile_number_pattern(decimal_mark: str, group_mark: str) -> re.Pattern[str]:
    grouped_digits = (
        rf"[1-9][0-9]{{0,2}}(?:[{group_mark} '][0-9]{{2,3}})*[{group_mark} '][0-9]{{3}}"
    )
    return re.compile(
        rf"([-+]?)(?=[{decimal_mark}]?[0-9])({grouped_digits}|[0-9]*)"
        rf"(?:[{decimal_mark}]([0-9]*))?(e[-+]?[0-9]{{1,3}})?"
    )


_POINT_PATTERN = _compile_number_pattern(".", ",")
_COMMA_PATTERN = _compile_number_pattern(",", ".")
_GROUP_MARKS = str.maketrans("", "", ".,' ")
# In a categorical column "12e3" is an identifier, not 12000.
_IDENTIFIER_PATTERN = re.compile(r"[0-9]+e[0-9]+")


def normalize_text(text: str) -> str:
    """Apply Unicode NFKC and case folding, collapse whitespace, and drop trailing periods."""
    if not (text.isascii() and text.isprintable()):
        text = unicodedata.normalize("NFKC", text).translate(CHARACTER_MAP)
    return " ".join(text.casefold().split()).rstrip(". ")


def unwrap_text_cell(text: str) -> str:
    """Remove the formula or apostrophe that keeps a spreadsheet from converting a number."""
    match = _TEXT_CELL_PATTERN.fullmatch(text)
    return (match[2] or match[1]) if match else text


def normalize_column_name(name: str) -> str:
    """Return the key under which "Merchant ID", "merchant-id" and "merchant_id" are equal."""
    if len(name) > MAX_TEXT_LENGTH:  # NFKC takes quadratic time in a run of combining marks.
        return name
    return re.sub(r"[ _-]", "", normalize_text(name))


def _match_number(text: str, pattern: re.Pattern[str]) -> Decimal | None:
    match = pattern.fullmatch(text)
    if match is None:
        return None
    sign, digits, fraction, exponent = match.groups("")
    return Decimal(f"{sign}{digits.translate(_GROUP_MARKS)}.{fraction}{exponent}")


def _parse_number(text: str, decimal_mark: DecimalMark) -> Decimal | None:
    """Return the number, or None if `text` is not one under `decimal_mark`."""
    if decimal_mark is DecimalMark.COMMA:
        return _match_number(text, _COMMA_PATTERN)
    with_point = _match_number(text, _POINT_PATTERN)
    if decimal_mark is DecimalMark.POINT or (
        decimal_mark is DecimalMark.ASSUMED_POINT and "," not in text
    ):
        return with_point
    with_comma = _match_number(text, _COMMA_PATTERN)
    if with_point is not None and with_comma is not None and with_point != with_comma:
        raise ValueError(
            f"ambiguous number, either {with_point} or {with_comma}; {AMBIGUITY_ADVICE}"
        )
    if with_point is None and decimal_mark is DecimalMark.UNKNOWN:
        return with_comma
    return with_point


def _remove_number_formatting(text: str) -> str:
    """Remove a currency sign, and rewrite the negatives "(5)", "5-" and "5 cr" as "-5"."""
    if match := _BOOKING_PATTERN.fullmatch(text):
        return ("-" if match["side"] == "cr" else "") + _remove_number_formatting(match["number"])
    if match := _CURRENCY_PATTERN.search(text):
        text = text[: match.start()] + (match[1] or "") + text[match.end() :]
        if text == "-":  # The accounting format's zero.
            return "0"
    match = _NEGATIVE_PATTERN.fullmatch(text) if text.endswith((")", "-")) else None
    return f"-{match[1] or match[2]}" if match else text


def normalize_scalar(value: object) -> CanonicalValue:
    """Return a value as a built-in type, with text normalized but not parsed."""
    if isinstance(value, UUID):
        value = str(value)
    if isinstance(value, np.generic):
        value = convert_scalar(value)
    if isinstance(value, Decimal):
        value = int(value) if value.is_finite() and value == int(value) else float(value)
    if isinstance(value, str):
        if len(value) > MAX_TEXT_LENGTH:
            raise ValueError(f"text is longer than {MAX_TEXT_LENGTH} characters")
        if value.strip() in NON_FINITE_SPELLINGS:
            raise ValueError("not a finite number; leave a missing value empty or null")
        value.encode()  # Raises a ValueError for a lone surrogate.
        text = normalize_text(value)
        if text.startswith(("=", "'")):
            text = normalize_text(unwrap_text_cell(text))
        if text in SPREADSHEET_ERRORS:
            raise ValueError("a spreadsheet formula error")
        return text
    if isinstance(value, float):
        if not math.isfinite(value):
            raise ValueError("not a finite number; leave a missing value empty or null")
        return float(value)
    if isinstance(value, int):
        return int(value)
    if value is None or type(value).__name__ in ("NAType", "NaTType"):  # The nulls of pandas.
        return None
    raise ValueError(f"expected a number, text or null, got a {type(value).__name__}")


def normalize_number(value: object, decimal_mark: DecimalMark) -> float | None:
    """Return the canonical value for a numeric column."""
    if isinstance(value, bool | np.bool_):
        raise ValueError("expected a number, got a boolean")
    scalar = normalize_scalar(value)
    if scalar is None or scalar in MISSING_WORDS:
        return None
    if isinstance(scalar, str):
        number = _parse_number(_remove_number_formatting(scalar), decimal_mark)
        if number is None:
            mark_name = "comma" if decimal_mark is DecimalMark.COMMA else "point"
            advice = f"; {AMBIGUITY_ADVICE}" if re.search("[0-9][.,][0-9]", scalar) else ""
            raise ValueError(f"expected a number with a decimal {mark_name}{advice}")
    else:
        number = Decimal(scalar)
    if not math.isfinite(float(number)):
        raise ValueError("number is out of range")
    return float(number)


def _may_be_rounded(text: str, number: Decimal) -> bool:
    """Return whether `text` is the notation of a float, in which `number` may have lost digits."""
    _, digits, exponent = number.as_tuple()
    if abs(number) >= 2**53:
        return "e" in text or (exponent != 0 and float(number) == number)
    return abs(number) >= 10**6 and number.adjusted() >= len(digits)  # The units are not written.


def normalize_category(value: object, decimal_mark: DecimalMark) -> CanonicalValue:
    """Return the canonical value for a categorical column."""
    if isinstance(value, np.floating) and has_rounded_integers(value):
        raise ValueError(f"{value.dtype} has rounded this identifier; use an integer or text")
    text = normalize_scalar(value)
    if not isinstance(text, str):
        return text
    if text in _MISSING_CATEGORIES:
        return None
    if text in _BOOLEANS:
        return _BOOLEANS[text]
    if _IDENTIFIER_PATTERN.fullmatch(text):
        return text
    number = _parse_number(text, decimal_mark)
    if number is None:  # "1.5" is the same category in a file with decimal commas.
        number = _match_number(text, _POINT_PATTERN)
    if number is None or not math.isfinite(float(number)):
        return text
    if _may_be_rounded(text, number):
        raise ValueError(
            "a spreadsheet or a float has rounded this identifier; export the column as text"
        )
    return int(number) if number == number.to_integral_value() else float(number)
