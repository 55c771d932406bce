"""Transaction ids and times, which decide whether and when a row is shared."""

import datetime
import math
import re
import struct
import unicodedata
from decimal import Decimal

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float64Array
from meshwell.features import spelling
from meshwell.features.batch import EarlierIdHash, EncodedBatch, LabelCode
from meshwell.features.rules import ColumnRule, Role
from meshwell.features.spelling import DecimalMark
from meshwell.native import _encoder

DATE_SPREAD_S = 86_400.0
UTC_OFFSET_UNIT_S = 900  # Every zone's offset is a multiple.
DAY_START_MARGIN_S = 5  # exceeds the local model's rounding error of a report's time
# 1973 to 2286, which excludes milliseconds, spreadsheet day numbers and dates written as 20260301.
MIN_UNIX_TIME_S = 1e8
MAX_UNIX_TIME_S = 1e10

_INTEGER_ID_PATTERN = re.compile(
    r"([-+]?)([0-9]{1,3}(?:[,' ][0-9]{3})+|[0-9]{1,3}(?:\.[0-9]{3}){2,}|[0-9]+)(?:[.,]0+)?"
)
_DECIMAL_UUID_PATTERN = re.compile(r"[0-9]{8}(?:-[0-9]{4}){3}-[0-9]{12}")
_PADDED_UUID_PATTERN = re.compile(r"(0[0-9]{7})-?([0-9]{4})-?([0-9]{4})-?([0-9]{4})-?([0-9]{12})")
_ROUNDED_ID_REASON = "a float may have rounded this id; send it as text or an integer"
_DAMAGED_PATTERN = re.compile(r"[0-9](?:[.,][0-9]+e\+?|e\+)[0-9]+|#{3,}|\W*\*{4,}\W*")


class IdRule(ColumnRule):
    """The code is a hash of the id, or 0. Every spelling of an id must have the same hash."""

    role = Role.ID
    is_closed, is_transaction_id = False, True

    def parse_value(self, value: object, decimal_mark: DecimalMark) -> str | None:
        scalar = spelling.normalize_scalar(value)
        if scalar is None or scalar in spelling.MISSING_WORDS:
            self._check_missing_value()
            return None
        if isinstance(value, bool | np.bool_) or scalar in ("true", "false"):
            raise ValueError("expected an id, got a boolean")
        if not isinstance(scalar, str):
            limit = 2**24 if isinstance(value, np.float32) else 2**53
            if isinstance(scalar, float) and (abs(scalar) >= limit or not scalar.is_integer()):
                raise ValueError(_ROUNDED_ID_REASON)
            return str(int(scalar))
        if _DAMAGED_PATTERN.fullmatch(scalar):
            raise ValueError("a spreadsheet has rounded or masked this id; export it as text")
        if scalar in spelling.SUMMARY_WORDS:
            raise ValueError("a row of totals is not a transaction; remove it")
        text = _unwrap_id(value)
        if _DECIMAL_UUID_PATTERN.fullmatch(text):  # It equals its digits, which are an integer.
            text = text.replace("-", "")
        if not text.isascii() and text.islower():  # The hash folds ASCII ids.
            text = unicodedata.normalize("NFKC", text.upper())
        if match := _INTEGER_ID_PATTERN.fullmatch(text):
            number = int(match[1] + re.sub("[^0-9]", "", match[2]))
            if match.end(2) < len(text) and is_rounded_float(number):
                raise ValueError(_ROUNDED_ID_REASON)
            return str(number)
        return text or None

    def compute_code(self, value: str | None) -> int:
        return 0 if value is None else _encoder.compute_id_hash(value)


def _unwrap_id(value: object) -> str:
    text = unicodedata.normalize("NFKC", str(value)).translate(spelling.CHARACTER_MAP).strip()
    text = spelling.unwrap_text_cell(text).lstrip("'").strip()
    return text[1:-1] if text.startswith("{") and text.endswith("}") else text  # A GUID.


def compute_earlier_id_hash(value: object) -> EarlierIdHash | None:
    """Releases up to 0.4.0 kept a hyphenated UUID's leading zeros, and non-ASCII letters' case."""
    text = _unwrap_id(value)
    if match := _PADDED_UUID_PATTERN.fullmatch(text):
        earlier_text = "-".join(match.groups())
    elif not text.isascii() and (text.islower() or text.isupper()):
        earlier_text = unicodedata.normalize("NFKC", text.lower())
    else:
        return None
    return EarlierIdHash(_encoder.compute_id_hash(earlier_text), earlier_text == text)


def is_rounded_float(number: int) -> bool:
    """Return whether `number` is a float64 from 2^53 on, exactly or in its shortest form."""
    if not 2**53 <= abs(number) < 1e308:
        return False
    return number in (int(float(number)), int(Decimal(repr(float(number)))))


class TimeRule(ColumnRule):
    """The code has the bits of the Unix time as a float64, which is NaN for a missing value."""

    role = Role.TIME
    _plain_range = (MIN_UNIX_TIME_S, MAX_UNIX_TIME_S)

    def parse_value(self, value: object, decimal_mark: DecimalMark) -> float | None:
        if isinstance(value, datetime.date | np.datetime64):
            value = str(value)
        time_s = spelling.normalize_scalar(value)
        if time_s is None or time_s in spelling.MISSING_WORDS:
            self._check_missing_value()
            return None
        if isinstance(value, np.float32) or _DAMAGED_PATTERN.fullmatch(str(time_s)):
            raise ValueError("a spreadsheet or float32 has rounded this time; send ISO 8601")
        if isinstance(time_s, str):
            time_s = _parse_time(time_s, decimal_mark)
        if time_s > MAX_UNIX_TIME_S:
            raise ValueError("too large for Unix seconds; if it is in milliseconds, divide by 1000")
        if time_s < MIN_UNIX_TIME_S:
            raise ValueError("before 1973; expected Unix seconds or ISO 8601 with a time zone")
        return float(time_s)

    def compute_code(self, value: float | None) -> int:
        return int.from_bytes(struct.pack(">d", math.nan if value is None else value))


def _parse_time(text: str, decimal_mark: DecimalMark) -> float:
    if isinstance(number := spelling.normalize_category(text, decimal_mark), int | float):
        return number
    text = re.sub(" (?=[-+z])", "", re.sub("(utc|gmt)$", "z", text))
    try:
        if re.search(r"[.,][0-9]++[^-+z]", text):  # `fromisoformat` would skip "pm" here.
            raise ValueError
        time = datetime.datetime.fromisoformat(text.upper())
    except ValueError:
        raise ValueError(
            "expected ISO 8601 with a time zone, such as 2026-03-01T09:15:00Z, or Unix seconds"
        ) from None
    if time.tzinfo is None:
        raise ValueError("no time zone; give a time of day with Z or an offset such as -05:00")
    return time.timestamp()


def spread_times(
    times: Float64Array, id_hashes: NDArray[np.uint64], resolution_s: float | Float64Array
) -> Float64Array:
    """Move each time from the start of its interval to an instant in it that only its id decides.

    Rows that have only a date then enter the mechanism evenly, and at the same instant if resent.
    """
    fractions = (id_hashes >> np.uint64(44)).astype(np.float64) / 2**20
    return times + fractions * resolution_s


def remove_date_spread(
    times: Float64Array, id_hashes: NDArray[np.uint64], margin_s: float = 0.0
) -> Float64Array:
    """Return its day's start plus `margin_s` for a time that `spread_times` spread over a date."""
    starts = spread_times(times, id_hashes, -DATE_SPREAD_S) / UTC_OFFSET_UNIT_S
    starts = starts.round() * UTC_OFFSET_UNIT_S
    is_spread = spread_times(starts, id_hashes, DATE_SPREAD_S) == times
    return np.where(is_spread, starts + margin_s, times)


def separate_days(rows: EncodedBatch) -> Float64Array:
    """As `remove_date_spread`, for a reader that rounds the times of reports and retractions.

    A dated report must follow the previous day's end, but no retraction of its own date. So it is
    DAY_START_MARGIN_S later, and no retraction is within that margin.
    """
    times = remove_date_spread(rows.event_times, rows.id_hashes, DAY_START_MARGIN_S)
    min_times = times // UTC_OFFSET_UNIT_S * UTC_OFFSET_UNIT_S + DAY_START_MARGIN_S
    return np.where(rows.labels == LabelCode.RETRACTION, np.maximum(times, min_times), times)
