"""Times that consist of digits, which can be Unix time or a date and time without separators."""

import re
import time
from datetime import UTC

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshwell.arrays import Float64Array
from meshwell.config.member import DAY_S
from meshwell.features import InvalidInputError
from meshwell.importer.options import DIGIT_LAYOUTS, ReadOptions
from meshwell.importer.times import parse_times

# At most 60% of Unix times end in a valid minute, so 90% of this many rarely fit a layout.
MIN_CONCLUSIVE_COUNT = 32
MIN_FITTING_FRACTION = 0.9
RECENT_PERIOD_S = 366 * DAY_S
LIVE_PERIOD_S = 2 * DAY_S
MIN_PLAIN_TIME_S = 1e9  # A number with fewer than 10 digits is not taken for Unix seconds.

_FIELD_PATTERNS = {
    "C": "1",  # The century of IBM i.
    "YYYY": r"20\d\d",
    "YY": r"\d\d",
    "MM": r"0[1-9]|1[0-2]",
    "DD": r"0[1-9]|[12]\d|3[01]",
    "hh": r"[01]\d|2[0-3]",
    "mm": r"[0-5]\d",
    "ss": r"[0-5]\d",
    "ff": r"\d\d",
}
_YEARLESS_LAYOUT = "MMDDhhmmss"  # Field 7 of ISO 8583.
_TWELVE_DIGIT_LAYOUTS = {
    "ymd": ("YYMMDDhhmmss", "YYYYMMDDhhmm"),
    "dmy": ("DDMMYYhhmmss", "DDMMYYYYhhmm"),
    "mdy": ("MMDDYYhhmmss", "MMDDYYYYhhmm"),
}


def expand_digit_times(cells: pa.Array, options: ReadOptions) -> pa.Array:
    """Write as ISO 8601 the digits whose layout `time_digits` or `date_order` determines."""
    if (layout := options.time_digits) and "DD" in layout:
        # A numeric column has lost its leading zero.
        digits = pc.replace_substring_regex(
            _trim_digits(cells), rf"^\d{{{len(layout) - 1}}}$", r"0\0"
        )
        has_length = pc.match_substring_regex(digits, rf"^\d{{{len(layout)}}}$")
        # With the layout's name appended, digits that do not fit it cannot pass for Unix time.
        invalid_cells = pc.binary_join_element_wise(digits, layout, " as ")
        return pc.if_else(
            has_length, pc.coalesce(_format_digits(digits, layout), invalid_cells), cells
        )
    if options.time_digits == "hhmm":
        cells = pc.replace_substring_regex(cells, r"^(\S{5,}\d \d\d?)(\d\d)$", r"\1:\2")
    if options.date_order is None:
        return cells
    digits = _trim_digits(cells)
    first, second = (_format_digits(digits, x) for x in _TWELVE_DIGIT_LAYOUTS[options.date_order])
    return pc.if_else(
        pc.xor(first.is_valid(), second.is_valid()), pc.coalesce(first, second), cells
    )


def check_unix_times(name: str, cells: pa.Array, options: ReadOptions) -> bool:
    """Refuse digits that would be read as Unix time, but fit a layout. Return whether any exist."""
    if options.time_digits and options.time_digits not in ("hhmm", "hhmmss"):
        return True
    digits = _trim_digits(cells)
    digits = digits.filter(pc.match_substring_regex(digits, r"^(\d{9,10}|\d{13}|\d{16})$")).unique()
    if not len(digits):
        return False
    digits = pc.utf8_lpad(digits, 10, "0")
    layouts = _list_fitting_layouts(digits)
    if layouts and (
        len(digits) >= MIN_CONCLUSIVE_COUNT
        or options.date_order
        or not _is_only_unix_time_plausible(digits, layouts)
    ):
        choices = " or ".join(["unix", *(x for x in layouts if x != _YEARLESS_LAYOUT)])
        advice = f", or export {_YEARLESS_LAYOUT} with the year" * (_YEARLESS_LAYOUT in layouts)
        raise InvalidInputError(
            f"column {name!r}: ambiguous digits, either Unix time or {' or '.join(layouts)}; "
            f"pass --time-digits {choices}{advice}"
        )
    if _parse_unix_times(digits).min() > time.time() + RECENT_PERIOD_S:
        raise InvalidInputError(
            f"column {name!r}: as Unix times, the digits are all over a year ahead, so they may "
            "have a layout such as YYYYDDDhhmmss; export ISO 8601, or pass --time-digits unix"
        )
    return True


def check_day_numbers(name: str, cells: pa.Array, options: ReadOptions) -> None:
    """Refuse a spreadsheet's day numbers that are also dates without their leading zero.

    No day number from May 2018 to 2036 is one.
    """
    if options.time_digits == "days" or "DD" in (options.time_digits or ""):
        return
    cells = cells.filter(pc.match_substring_regex(cells, r"^\W*[3-6]\d{4}([.,]0*)?\W*$"))
    if not len(cells):
        return
    digits = pc.utf8_lpad(_trim_digits(cells.unique()), 6, "0")
    if layouts := [x for x in _list_fitting_layouts(digits) if x != "YYMMDD"]:
        raise InvalidInputError(
            f"column {name!r}: ambiguous digits, either a spreadsheet's day numbers or "
            f"{' or '.join(layouts)}; pass --time-digits {' or '.join(['days', *layouts])}"
        )


def _list_fitting_layouts(digits: pa.Array) -> list[str]:
    return [
        layout
        for layout in (*DIGIT_LAYOUTS, _YEARLESS_LAYOUT)
        if "DD" in layout
        and pc.match_substring_regex(digits, _get_pattern(layout)).true_count
        >= MIN_FITTING_FRACTION * len(digits)
    ]


def _is_only_unix_time_plausible(digits: pa.Array, layouts: list[str]) -> bool:
    """A few Unix times can fit `layouts` by chance, as in a small file of a live feed."""
    times = _parse_unix_times(digits)
    if (distance_s := np.abs(times - time.time()).max()) < LIVE_PERIOD_S:
        return True
    for layout in set(layouts) - {_YEARLESS_LAYOUT}:
        times = parse_times(_format_digits(digits, layout).drop_null(), UTC, None).times
        if (np.abs(times - time.time()) < RECENT_PERIOD_S).any():
            return False
    return bool(distance_s < RECENT_PERIOD_S)


def _parse_unix_times(digits: pa.Array) -> Float64Array:
    return np.asarray(pc.utf8_slice_codeunits(digits, 0, 10).cast(pa.float64()))


def _trim_digits(cells: pa.Array) -> pa.Array:
    return pc.replace_substring_regex(pc.ascii_trim(cells, " \t=\"'"), r"^(\d+)[.,]0*$", r"\1")


def _list_fields(layout: str) -> list[str]:
    return re.findall("|".join(_FIELD_PATTERNS), layout)


def _get_pattern(layout: str) -> str:
    return f"^{''.join(f'({_FIELD_PATTERNS[field]})' for field in _list_fields(layout))}$"


def _format_digits(digits: pa.Array, layout: str) -> pa.Array:
    """Return ISO 8601, or null for `digits` that do not fit `layout`."""
    groups = {field: f"\\{index}" for index, field in enumerate(_list_fields(layout), 1)}
    replacement = f"{groups.get('YYYY') or '20' + groups['YY']}-{groups['MM']}-{groups['DD']}"
    if "hh" in groups:
        replacement += f" {groups['hh']}:{groups.get('mm', '00')}:{groups.get('ss', '00')}"
        replacement += f".{groups.get('ff', '0')}"
    pattern = _get_pattern(layout)
    text = pc.replace_substring_regex(digits, pattern, replacement)
    return pc.if_else(pc.match_substring_regex(digits, pattern), text, None)
