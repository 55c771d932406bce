"""Converts times, as exports spell them, to Unix seconds."""

import re
import time
from collections import Counter
from contextlib import suppress
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from functools import lru_cache
from typing import NamedTuple
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError, available_timezones

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshwell.arrays import Float64Array
from meshwell.config.member import DAY_S
from meshwell.features.spelling import MISSING_WORDS
from meshwell.features.transactions import MAX_UNIX_TIME_S
from meshwell.importer.options import DateOrder

SPREADSHEET_EPOCH = np.datetime64("1899-12-30T00:00:00")

# Seconds to nanoseconds since 2001. With an exponent, the digits must reach the seconds.
_UNIX_TIME_PATTERN = r"^\d{10}(\d{3}){0,3}([.,]\d*)?$|^\d[.,]\d{9,}e\+?(0?9|12|15|18)$"
_SPREADSHEET_DAY_PATTERN = r"^[3-6]\d{4}([.,]\d*)?$"
# Patterns and their replacements, applied in order.
_REWRITE_RULES = (
    (r"[\t\n\x{a0}\x{202f}]| +at +", " "),
    (r"\x{2212}", "-"),
    (r"^(\d{4}-\d\d-\d\d)(-\d\d:\d\d)$", r"\1?\2?"),  # An offset or a time of day, so invalid.
    (r"(\dt\d\d)(z|[-+][\d:]+)?$", r"\1:00\2"),
    (
        r" (?:(c)entral|(e)astern|(m)ountain|(p)acific) (?:(s)tandard|(d)aylight) time$",
        r" \1\2\3\4\5\6t",
    ),
    (r"^/date\((\d{13})([-+]\d{4})?\)/$", r"\1"),  # .NET
    (r"^(\d{8}|20\d{10}|20\d{12})[.,]0*$", r"\1"),  # A numeric column.
    (r"^(\d{8})(\d{6})(\d{3}|\d{6})$", r"\1\2.\3"),
    # From 2013 on, neither the century nor the year can be a month.
    (r"^(20(?:1[3-9]|[2-9]\d)\d{4})(\d{4})([a-z].*|[-+].*)?$", r"\1t\2\3"),
    (r"^(\d{8})(\d{6})([^\d].*)?$", r"\1 \2\3"),
    (r"^(\d{8}|\d{4}-\d\d-\d\d)[t _-](\d\d)(\d\d)(\d\d)([^\d].*)?$", r"\1 \2:\3:\4\5"),
    (r"^(\d{8}|\d{4}-\d\d-\d\d)t(\d\d)(\d\d)([^\d].*)?$", r"\1 \2:\3\4"),
    (r"^(\d\d)(\d\d)(\d\d)([t ]\d\d?:)", r"\1-\2-\3\4"),
    (r"( \d\d?)( ?[ap]\.?m\b)", r"\1:00\2"),
    (r"( \d\d?)h(\d\d)$", r"\1:\2"),
    (r"^([a-z ,]+\d\d?) (\d\d?:\d\d.*) (\d{4})$", r"\1 \3 \2"),  # ctime and java.util.Date
    (r"^(\d\d?:[\d:]+(?: ?[ap]m)?),? (\d+[-/. ]\w+[-/. ]\d+)$", r"\2 \1"),
    (r"(:\d\d:\d\d):(\d{3})", r"\1.\2"),  # SQL Server
    (r"([-+]\d\d:?\d\d) (\(.*\)|[a-z]+)$", r"\1"),  # JavaScript and Go also name the zone.
)
_TIME_PATTERN = (
    r"(?s)^(?P<date>.*?)(?:[t ,_:-]+(?P<hour>\d{1,2})[:.](?P<minute>[0-5]\d)"
    r"(?:[:.](?P<second>(?:[0-5]\d|60)(?:[.,]\d+)?))?"
    r" *(?P<suffix>[a-z][^\d]*(?:[-+][\d:]+)?|[-+]\d\d(?::?\d\d)?(?:\[.*\])?)?)?$"
)
_INSTANT_PATTERN = (
    r"(?i)^\W*\d{1,4}[-/.]\w{1,3}[-/.]\d{1,4}[t,\pZ]+\d+:[\d:.,]+\pZ*([ap]\.?m\.?)?\pZ*"
    r"(z|utc|[-+][\d:]+)\W*$"
)
_ZONE_NAME_PATTERN = r"(:\d\d(?:[:.,]\d+)*(?: ?[ap]\.?m\b\.?)?) *[a-z]{1,4}t$"
_ANY_ZONE_PATTERN = r"^([^:]*(?::\d\d)+(?:[.,]\d+)?(?: ?[ap]\.?m\b)?).*$"
_SUFFIX_PATTERN = re.compile(r"(?:([ap])\.?m(?!erica/)\.?)? *(.*?)(?:\[.*\])?", re.DOTALL)
_OFFSET_PATTERN = re.compile(r"(?i)(?:utc|gmt)? ?([-+])(\d{1,2})(?::?([0-5]\d))?")
_MONTH_NAMES = ("%b", "%B")
_DATE_FORMATS = (
    *(f"%Y {month} %d" for month in ("%m", *_MONTH_NAMES)),
    *(f"%d {month} %Y" for month in _MONTH_NAMES),
    *(f"{month} %d {year}" for month in _MONTH_NAMES for year in ("%Y", "%y")),
)
_DAY_FIRST_FORMATS = tuple(f"%d {month} %y" for month in _MONTH_NAMES)
_ORDERED_DATE_FORMATS: dict[DateOrder, tuple[str, ...]] = {
    "dmy": ("%d %m %Y", "%d %m %y", *_DAY_FIRST_FORMATS),
    "mdy": ("%m %d %Y", "%m %d %y", *_DAY_FIRST_FORMATS),
    "ymd": tuple(f"%y {month} %d" for month in ("%m", *_MONTH_NAMES)),
}
# Such as 15-Dec-26, which Oracle and Excel write with the day first.
_NAMED_MONTH_PATTERN = r"^\D*\d\d\W*[a-z]{3,9}\W*\d\d$"


class AmbiguousTimeError(ValueError):
    """The time can be read only with an option that was not given."""


class UndeclaredTimeError(AmbiguousTimeError):
    """That option is the zone or the date order, so the whole file is refused."""


class ParsedTimes(NamedTuple):
    """`times` is NaN for an empty cell and for the row indexes in `errors`."""

    times: Float64Array
    resolutions_s: Float64Array  # The length of the day for a date, and otherwise 0.
    errors: dict[int, ValueError]


def parse_time_zone(text: str) -> tzinfo:
    """Return the zone for an IANA name, UTC or an offset."""
    try:
        return _parse_offset(text) or ZoneInfo(text)
    except (ZoneInfoNotFoundError, ValueError, OSError):
        raise ValueError(
            f"expected a name such as America/Chicago, UTC or an offset, got {text!r}"
        ) from None


def _parse_offset(text: str) -> tzinfo | None:
    if match := _OFFSET_PATTERN.fullmatch(text):
        offset = timedelta(hours=int(match[2]), minutes=int(match[3] or 0))
        return timezone(-offset if match[1] == "-" else offset)
    return UTC if text.lower() in ("z", "utc", "gmt") else None


def find_date_order(cells: pa.Array) -> DateOrder | None:
    """Return the order of day and month if 2 cells fit only that one, and none only another.

    One row more or less then cannot replace an order by another, as the privacy proof requires.
    """
    cell_counts = Counter[DateOrder]()
    for item in pc.value_counts(
        _split_times(normalize_time_cells(cells)).field("date")
    ).to_pylist():
        if len(readings := _list_date_readings(item["values"])) == 1:
            cell_counts.update(dict.fromkeys(readings, item["counts"]))
    return next(iter(cell_counts)) if len(cell_counts) == 1 and cell_counts.total() >= 2 else None


def may_start_with_year(cells: pa.Array) -> bool:
    """Return whether dates such as 26-Dec-15 are more recent with the year first than last."""
    dates = _split_times(normalize_time_cells(cells)).field("date").unique()
    dates = dates.filter(pc.match_substring_regex(dates, _NAMED_MONTH_PATTERN))
    distances_s = [
        [abs(readings[order].timestamp() - time.time()) for order in ("ymd", "dmy")]
        for readings in map(_list_date_readings, dates.to_pylist())
        if len(readings) == len(_ORDERED_DATE_FORMATS)
    ]
    return bool(distances_s) and bool(np.less(*np.max(distances_s, axis=0)))


def parse_times(
    cells: pa.Array, zone: tzinfo | None, order: DateOrder | None, date_zone: tzinfo | None = None
) -> ParsedTimes:
    """Parse a text column. Without `zone`, a date alone is in `date_zone`.

    Python code runs once per distinct hour, and Arrow does the rest.
    """
    cells = normalize_time_cells(cells)
    is_unix_time = pc.match_substring_regex(cells, _UNIX_TIME_PATTERN)
    parts = _split_times(pc.if_else(is_unix_time, "", cells))
    hour_parts = map(parts.field, ("date", "hour", "suffix"))
    hours = pc.binary_join_element_wise(*hour_parts, "\n").dictionary_encode()
    starts, hour_errors = np.full((len(hours.dictionary), 2), (np.nan, 0.0)), {}
    for index, text in enumerate(hours.dictionary.to_pylist()):
        try:
            if text.strip() not in MISSING_WORDS:
                starts[index] = _parse_hour(text, zone, order, date_zone)
        except ValueError as error:
            hour_errors[index] = error
    hour_indexes = hours.indices.to_numpy()
    times, resolutions_s = starts[hour_indexes].T
    times = times + 60 * _parse_floats(parts.field("minute")) + _parse_floats(parts.field("second"))
    unix_times = _parse_floats(cells.filter(is_unix_time))
    times[np.asarray(is_unix_time)] = unix_times / 1e3 ** np.digitize(
        unix_times, [1e11, 1e14, 1e17]
    )
    error_indexes = np.flatnonzero(np.isin(hour_indexes, list(hour_errors))).tolist()
    errors = {index: hour_errors[hour_indexes[index]] for index in error_indexes}
    return ParsedTimes(times, resolutions_s, errors)


def extract_hours(cells: pa.Array, zone: tzinfo | None, order: DateOrder | None) -> ParsedTimes:
    """Return as `times` the hour of day in `zone`, or else in UTC. A date alone has none.

    Without `zone`, a time that states no offset is no instant, and has its hour as written.
    """
    if zone is None:
        cells = pc.replace_substring_regex(normalize_time_cells(cells), _ZONE_NAME_PATTERN, r"\1")
    times, resolutions_s, errors = parse_times(cells, zone or UTC, order)
    hours = np.floor(compute_local_times(times, zone or UTC) / 3_600) % 24
    return ParsedTimes(np.where(resolutions_s == 0, hours, np.nan), resolutions_s, errors)


def parse_written_times(cells: pa.Array, order: DateOrder | None) -> ParsedTimes:
    """Parse each time as if it were in UTC, whichever zone it states."""
    cells = pc.replace_substring_regex(normalize_time_cells(cells), _ANY_ZONE_PATTERN, r"\1")
    return parse_times(cells, UTC, order)


def compute_local_times(times: Float64Array, zone: tzinfo) -> Float64Array:
    """Add the UTC offset of `zone`, which changes only at multiples of a quarter of an hour."""
    quarters = np.nan_to_num(times).clip(0, MAX_UNIX_TIME_S) // 900 * 900
    starts, indexes = np.unique(quarters, return_inverse=True)
    local_starts = [datetime.fromtimestamp(x, zone).replace(tzinfo=UTC).timestamp() for x in starts]
    return np.asarray(times + (np.array(local_starts) - starts)[indexes])


def localize_hours(
    cells: pa.Array, zone: tzinfo, order: DateOrder | None
) -> tuple[pa.Array, dict[int, ValueError]]:
    """Replace each timestamp that has a UTC offset by its hour in `zone`, or report its error."""
    is_instant = pc.match_substring_regex(cells, _INSTANT_PATTERN)
    hours, _, errors = extract_hours(cells.filter(is_instant), zone, order)
    hour_cells = pa.array(hours, from_pandas=True).cast(pa.string()).fill_null("")
    indexes = np.flatnonzero(is_instant).tolist()
    errors = {indexes[index]: error for index, error in errors.items()}
    return pc.replace_with_mask(cells, is_instant, hour_cells), errors


def normalize_time_cells(cells: pa.Array) -> pa.Array:
    """Lower the case, and write the date, the time of day with colons, and the zone in order."""
    cells = pc.ascii_trim(pc.ascii_lower(cells), " =\"'")
    # One pass finds the few columns that need any rule.
    if pc.match_substring_regex(cells, "|".join(x for x, _ in _REWRITE_RULES)).true_count:
        for pattern, replacement in _REWRITE_RULES:
            cells = pc.ascii_trim(pc.replace_substring_regex(cells, pattern, replacement), " ")
    is_day_number = pc.match_substring_regex(cells, _SPREADSHEET_DAY_PATTERN)
    seconds = np.round(DAY_S * _parse_floats(cells.filter(is_day_number))).astype(np.int64)
    text = np.datetime_as_string(SPREADSHEET_EPOCH + seconds, unit="auto")  # Midnight is a date.
    return pc.replace_with_mask(cells, is_day_number, pc.ascii_lower(pa.array(text, pa.string())))


def normalize_separators(cells: pa.Array) -> pa.Array:
    """Write a space before the time of day and colons in it, which SAS, Oracle and DB2 do not."""
    pattern = r"(?i)^(\d+[-/.]\w+[-/.]\d+|\d+[a-z]{3}\d+)[ _:-](\d\d?)[:.](\d\d)[:.](\d\d)"
    return pc.replace_substring_regex(cells, pattern, r"\1 \2:\3:\4")


def _split_times(cells: pa.Array) -> pa.StructArray:
    encoded_cells = cells.dictionary_encode()
    return pc.extract_regex(encoded_cells.dictionary, _TIME_PATTERN).take(encoded_cells.indices)


def _parse_floats(cells: pa.Array) -> Float64Array:
    text = pc.replace_substring(pc.utf8_lpad(cells, 1, "0"), ",", ".")
    return np.asarray(text.cast(pa.float64()))


def _parse_hour(
    text: str, zone: tzinfo | None, order: DateOrder | None, date_zone: tzinfo | None
) -> tuple[float, float]:
    """Return the start of the hour and 0, or for a date alone its start and length.

    An hour that occurs twice when daylight saving ends is its first occurrence. One that is
    skipped has the offset from before the change, as on a terminal whose clock was not yet set.
    """
    date_text, hour_text, suffix = text.split("\n")
    date = _parse_date(date_text, order)
    meridiem, zone_text = _SUFFIX_PATTERN.fullmatch(suffix).groups()  # type: ignore[union-attr]
    if zone_text and (stated_zone := _parse_offset(zone_text) or _find_zone(zone_text)):
        zone, zone_text = stated_zone, ""
    if (zone := zone or (None if hour_text else date_zone)) is None:
        raise UndeclaredTimeError(
            "the time has no UTC offset; pass --time-zone, such as --time-zone America/Chicago"
        )
    hour = int(hour_text or 0)
    if meridiem == "a" and hour > 12:
        raise ValueError("an hour above 12 contradicts AM")
    if meridiem and hour <= 12:
        hour = hour % 12 + 12 * (meridiem == "p")
    start = date.replace(hour=hour, tzinfo=zone)
    if not hour_text:
        return start.timestamp(), (start + timedelta(days=1)).timestamp() - start.timestamp()
    for candidate in (start, start.replace(fold=1)):
        name = str(candidate.tzname()).lower()
        # "CT" is either of "CST" and "CDT".
        if zone_text in ("", name, re.sub("(?<=.)[sd]t$", "t", name), str(zone).lower()):
            return candidate.timestamp(), 0.0
    raise ValueError(f"the time's zone is not that of --time-zone {zone} on this date")


@lru_cache(maxsize=1)
def _get_zone_names() -> dict[str, str]:
    """Abbreviations such as "EST" are left out, because several zones share them."""
    return {name.lower(): name for name in available_timezones() if "/" in name}


def _find_zone(text: str) -> tzinfo | None:
    return ZoneInfo(_get_zone_names()[text]) if "/" in text and text in _get_zone_names() else None


def _parse_date(text: str, order: DateOrder | None) -> datetime:
    if re.fullmatch(r"\d{12}", text):
        raise AmbiguousTimeError(
            "ambiguous digits; pass their layout, such as --time-digits YYMMDDhhmmss"
        )
    if re.fullmatch(r".*\d[-/. ]\w+[-/. ]\d+ \d{1,4}|\d{6,8} \d{1,4}", text):
        raise AmbiguousTimeError("ambiguous time of day; pass --time-digits hhmm or hhmmss")
    if re.search(r" 0[.,]\d\d?\?", text):
        raise AmbiguousTimeError(
            "ambiguous time of day; pass --time-digits days for a fraction of a day, or hhmm"
        )
    readings = _list_date_readings(text)
    if order is None and re.match(_NAMED_MONTH_PATTERN, text):  # See `may_start_with_year`.
        order = "dmy"
    dates = {date for date_order, date in readings.items() if order in (None, date_order)}
    if len(dates) > 1:
        raise UndeclaredTimeError(f"ambiguous date; pass --date-order {' or '.join(readings)}")
    if not dates or max(dates).year == datetime.max.year:
        raise ValueError(
            f"not a date in the order {order}"
            if readings and order
            else "expected a date, a date and time, or Unix time"
        )
    return dates.pop()


@lru_cache(maxsize=4_096)
def _list_date_readings(text: str) -> dict[DateOrder, datetime]:
    """Return the date that `text` is under each order in which it is valid."""
    if len(text) > 40:
        return {}
    text = re.sub(
        r"^(mon|tue|wed|thu|fri|sat|sun)[a-z]*|(?<=\d)(st|nd|rd|th)\b|(?<=sep)t\b", "", text
    )
    text = re.sub(r"^(\d\d)(\d\d)(20\d\d)$", r"\1 \2 \3", text)  # 20 is no month.
    text = re.sub(r"^(\d{4})(\d\d)(\d\d)$", r"\1 \2 \3", text)
    words = " ".join(re.findall(r"\d+|[^\W\d]+", text))
    readings = {}
    for order, formats in _ORDERED_DATE_FORMATS.items():
        for date_format in (*formats, *_DATE_FORMATS):
            with suppress(ValueError):
                readings[order] = datetime.strptime(words, date_format)
                break
    return readings
