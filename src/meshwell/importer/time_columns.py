"""Joins the two columns of a time that a file splits into a date and a time of day."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshwell.config.member import DAY_S
from meshwell.features import EVENT_TIME_COLUMN, InvalidInputError, format_value
from meshwell.features.spelling import MISSING_WORDS, normalize_column_name
from meshwell.importer.chunk import TableChunk
from meshwell.importer.digit_times import MIN_PLAIN_TIME_S, check_day_numbers, expand_digit_times
from meshwell.importer.options import (
    COLUMN_ALIASES,
    TIME_COLUMNS,
    TRANSACTION_TIME_ALIASES,
    ReadOptions,
)
from meshwell.importer.time_agreement import (
    check_conflicts,
    find_clock_conflicts,
    find_time_conflicts,
    list_wall_times,
)
from meshwell.importer.times import normalize_separators, normalize_time_cells, parse_times

PREVIEW_ROW_COUNT = 100

_NAME_PAIRS = (("date", "time"), ("date", "timeofday"), ("dt", "tm"), ("dt", "time"))
_ALIAS_KEYS = list(
    map(normalize_column_name, (EVENT_TIME_COLUMN, *COLUMN_ALIASES[EVENT_TIME_COLUMN]))
)
_TRANSACTION_KEYS = set(map(normalize_column_name, TRANSACTION_TIME_ALIASES))
_TIMESTAMP_KEYS = [key for key in _ALIAS_KEYS if key.endswith(("stamp", "datetime", "at"))]
_TIME_KEYS = sorted(
    [*(key for key in _ALIAS_KEYS if "time" in key), "timeofday", "localtime"],
    key=_TIMESTAMP_KEYS.__contains__,
)
_DATE_KEYS = [key for key in _ALIAS_KEYS if key.endswith("date")]
# A date alone, or with the midnight that spreadsheets and databases append to one.
_DATE_PATTERN = (
    r"(?i)^(?P<date>[^:]{5,}?\d)"
    r"(?:[t ,]+(?:00?:00(?::00(?:[.,:]0+)?)?|12:00(?::00(?:[.,:]0+)?)? ?am)"
    r" ?(?P<zone>z|utc|[-+][\d:]+)?)?\s*$"
)
_DATED_PATTERN = (
    r"(?i)^[^:]*(\d{8}|\d[-/]\w+[-/]\d|\d\.\d+\.\d{4}|[a-z]{3})|^[^:]{6,}:|^\d{5}[.,]\d*[1-9]"
)
# An instant that is midnight in some zone.
_ROUND_TIME_PATTERN = r"(?i)[t ]\d\d:(00|15|30|45)(:00([.,]0+)?)? ?(z|utc|[-+][\d:]+)\s*$"
_CLOCK_PATTERN = r"(?i)^\s*(\d\d?(:\d\d.*| ?[ap]\.?m\.?)|([01]?\d|2[0-3])(\.?[0-5]\d){1,2})\s*$"


def join_time_columns(
    chunk: TableChunk, options: ReadOptions, names: Sequence[str] = (EVENT_TIME_COLUMN,)
) -> TableChunk:
    """Return `chunk` with both parts of each of the times `names` in that time's column."""
    for name, index in options.find_column_indexes(chunk.header, names).items():
        chunk = _join_column(name, chunk, index, options)
    return chunk


def check_time_aliases(
    name: str, source: TableChunk, joined: TableChunk, options: ReadOptions
) -> None:
    """Refuse `source` if another column that could be the time `name` disagrees with `joined`."""
    index = options.find_column_indexes(source.header, [name]).get(name)
    keys = list(map(normalize_column_name, source.header))
    if index is None or keys[index] == normalize_column_name(name):
        return
    used_indexes = [index]
    if name in joined.joined_indexes:
        used_indexes.append(joined.joined_indexes[name])
    alias_keys = set(options.list_column_keys([name]))
    if all(keys[i] in _TRANSACTION_KEYS for i in used_indexes) or (
        keys[index] in _TRANSACTION_KEYS and "time" in keys[index]
    ):
        alias_keys &= _TRANSACTION_KEYS
    for other_index, key in enumerate(keys):
        if key in alias_keys and other_index not in used_indexes:
            other_cells = _join_column(name, source, other_index, options).cells[other_index]
            is_conflict = find_time_conflicts(joined.cells[index], other_cells, options)
            check_conflicts(name, source, [*used_indexes, other_index], is_conflict)


def find_instant_column(
    source: TableChunk, joined: TableChunk, index: int, options: ReadOptions
) -> str | None:
    """Return another alias of the event time that, unlike column `index`, needs no time zone."""
    alias_keys = options.list_column_keys([EVENT_TIME_COLUMN])
    for other_index, name in enumerate(source.header):
        if other_index == index or normalize_column_name(name) not in alias_keys:
            continue
        cells = source.cells[other_index]
        if np.isfinite(parse_times(cells, None, options.date_order or "dmy").times).any():
            is_conflict = find_time_conflicts(joined.cells[index], cells, options, True)
            check_conflicts(EVENT_TIME_COLUMN, source, (index, other_index), is_conflict)
            return name
    return None


def list_time_indexes(header: list[str], options: ReadOptions) -> set[int]:
    """Return the columns whose names suggest the event time, the report time or a part of one."""
    indexes = set[int]()
    for name in TIME_COLUMNS:
        keys = options.list_column_keys([name])
        for index, key in enumerate(map(normalize_column_name, header)):
            if key in keys:
                indexes.update([index], _find_time_columns(name, header, index, options) or ())
    return indexes


def check_unjoined_time(
    name: str,
    chunk: TableChunk,
    index: int,
    unread_columns: Mapping[str, pa.Array],
    options: ReadOptions,
) -> None:
    """Refuse dates alone in column `index`, if an unread column can be their times of day."""
    is_declared = "+" in options.column_mapping.get(name, "")
    if name in chunk.joined_indexes or is_declared or options.time_resolution_s == DAY_S:
        return
    dates = normalize_time_cells(chunk.cells[index][:PREVIEW_ROW_COUNT])
    if not _has_pattern(dates, _DATE_PATTERN) or _has_pattern(dates, r"\d{9}"):
        return
    for clock_name, column in unread_columns.items():
        if name != EVENT_TIME_COLUMN and normalize_column_name(clock_name) in _TRANSACTION_KEYS:
            continue
        cells = column[:PREVIEW_ROW_COUNT]
        # Beside a dispute's date, a plain number is more often a fee or a case number.
        is_named = name == EVENT_TIME_COLUMN or re.search(r"(?i)time|tm$|clock|hh", clock_name)
        if not (is_named or pc.match_substring_regex(cells, r"(?i)[:m]").true_count):
            continue
        # A numeric column has lost its leading zeros, but not in every time of day.
        has_hour = pc.match_substring_regex(cells, _CLOCK_PATTERN).true_count
        if has_hour and _has_pattern(cells, rf"{_CLOCK_PATTERN}|^[0-5]?\d([0-5]\d)?$"):
            option = f"{name}={chunk.header[index]}+"
            raise InvalidInputError(
                f"{name} has only dates. If column {format_value(clock_name)} is its time of day, "
                f"pass --column {format_value(option + clock_name)}. If it is not, or these rows "
                f"were already ingested without it, pass --column {format_value(option)}"
            )


def _find_time_columns(
    name: str, header: list[str], index: int, options: ReadOptions
) -> tuple[int, int] | None:
    """Return the indexes of the date and the time of day. Only names decide, and no row does."""
    keys = list(map(normalize_column_name, header))
    key, mapped_name = keys[index], options.column_mapping.get(name, "")
    if mapped_name and normalize_column_name(mapped_name) != key:
        if not (time_name := mapped_name.partition("+")[2]):
            return None
        if normalize_column_name(time_name) not in keys:
            raise InvalidInputError(f"the file has no column {time_name!r} for the time of day")
        return index, keys.index(normalize_column_name(time_name))
    if "date" in key and "time" in key:
        return None
    is_time = bool(re.search("time|tm$", key))
    pairs = [pair[::-1] if is_time else pair for pair in _NAME_PAIRS]
    candidates = [new.join(key.rsplit(old, 1)) for old, new in pairs]
    if name == EVENT_TIME_COLUMN and (is_time or key in _DATE_KEYS):
        candidates += _DATE_KEYS if is_time else _TIME_KEYS
    if not mapped_name and key in _TRANSACTION_KEYS and key.endswith("time"):
        candidates += _TIMESTAMP_KEYS
    for candidate in candidates:
        if candidate != key and candidate in keys:
            if candidate == "localtime" and "localdate" in keys and not mapped_name:
                index = keys.index("localdate")  # The other date can be that of another zone.
            return (keys.index(candidate), index) if is_time else (index, keys.index(candidate))
    return None


def _join_column(name: str, chunk: TableChunk, index: int, options: ReadOptions) -> TableChunk:
    if (indexes := _find_time_columns(name, chunk.header, index, options)) is None:
        return chunk
    date_index, time_index = indexes
    date_key, time_key = (normalize_column_name(chunk.header[i]) for i in indexes)
    dates, times = chunk.cells[date_index], chunk.cells[time_index]
    mapped_name = options.column_mapping.get(name, name)
    is_named = normalize_column_name(mapped_name) == normalize_column_name(chunk.header[index])
    has_date = np.array(pc.match_substring_regex(times, _DATED_PATTERN))
    if has_date.any() and not (is_named and index == time_index):
        # A time of day can have a placeholder for a date, such as 1899-12-30.
        readings = list_wall_times(times.filter(has_date), options)
        has_date[has_date] = np.any([x.utc >= MIN_PLAIN_TIME_S for x in readings], axis=0)
    check_day_numbers(chunk.header[date_index], dates.filter(~has_date), options)
    dates, clocks = expand_digit_times(dates, options), normalize_clocks(times, options)
    joined_cells = join_cells(_convert_local_midnights(dates, options), clocks)
    # Midnight is an ordinary time in a column that is named as a timestamp.
    is_timestamp = date_key in _TIMESTAMP_KEYS and index == time_index
    is_whole = pc.match_substring_regex(dates, r"\d{10}|:" if is_timestamp else r"\d{10}")
    joined_cells = pc.if_else(pc.or_(is_whole, pc.equal(clocks, "")), None, joined_cells)
    has_clock = np.array(pc.and_(joined_cells.is_null(), pc.match_substring_regex(dates, r"\d")))
    # A whole time in a column that the user or its name assigns to the transaction needs no other.
    is_preferred = is_named or (time_key in _TRANSACTION_KEYS and date_key not in _TRANSACTION_KEYS)
    is_sufficient = (has_date if index == time_index else has_clock) & is_preferred
    is_conflict = np.zeros(len(dates), bool)
    if (rows := has_date & ~is_sufficient).any():
        is_pair = date_key.removesuffix("date") == time_key.removesuffix("time")
        is_conflict[rows] = find_time_conflicts(
            dates.filter(rows), times.filter(rows), options, is_pair
        )
    if (rows := has_clock & ~has_date).any():
        is_conflict[rows] = find_clock_conflicts(dates.filter(rows), clocks.filter(rows), options)
    check_conflicts(name, chunk, indexes, is_conflict)
    is_time_used = has_date & (~has_clock | (index == time_index))
    cells = pc.if_else(is_time_used, times, pc.coalesce(joined_cells, dates))
    return replace(
        chunk,
        cells=chunk.cells.set_column(index, chunk.header[index], cells),
        joined_indexes=chunk.joined_indexes | {name: date_index + time_index - index},
    )


def _convert_local_midnights(dates: pa.Array, options: ReadOptions) -> pa.Array:
    """Write as a date each instant that starts a local day, which Parquet stores in UTC."""
    is_candidate = pc.match_substring_regex(dates, _ROUND_TIME_PATTERN)
    if options.time_zone is None or not is_candidate.true_count:
        return dates
    cells = dates.filter(is_candidate)
    local_times = np.nan_to_num(next(list_wall_times(cells, options)).local, nan=1)
    days, seconds = np.divmod(local_times, DAY_S)
    local_dates = pa.array(days.astype(np.int32)).cast(pa.date32()).cast(pa.string())
    return pc.replace_with_mask(dates, is_candidate, pc.if_else(seconds == 0, local_dates, cells))


def join_cells(dates: pa.Array, clocks: pa.Array) -> pa.Array:
    """Complete each date alone with its time of day, even an invalid one. Other cells give null."""
    is_day_number = pc.match_substring_regex(dates, r"^\d{5}([.,]0*)?$")
    parts = pc.extract_regex(
        pc.if_else(is_day_number, normalize_time_cells(dates), normalize_separators(dates)),
        _DATE_PATTERN,
    )
    date_cells, zones = parts.flatten()
    zones = pc.if_else(pc.match_substring_regex(clocks, r"(?i)^[\d:., apm]*$"), zones, "")
    joined = pc.binary_join_element_wise(date_cells, " ", clocks, zones, "")
    is_missing = pc.is_in(pc.ascii_lower(clocks), pa.array(sorted(MISSING_WORDS)))
    return pc.if_else(is_missing, dates, joined)


def normalize_clocks(cells: pa.Array, options: ReadOptions) -> pa.Array:
    """Write digits and fractions of a day with colons, and drop the date of a timestamp."""
    cells = pc.ascii_trim(cells, " \t=\"'")
    # A numeric column has lost its leading zeros, so 1500 is 15:00 or 00:15:00.
    if options.time_digits in ("hhmm", "hhmmss"):
        is_digits = pc.match_substring_regex(cells, r"^\d+$")
        cells = pc.if_else(is_digits, pc.utf8_lpad(cells, len(options.time_digits), "0"), cells)
    if options.time_digits == "hhmm":
        cells = pc.replace_substring_regex(cells, r"^(\d\d)(\d\d)$", r"\1:\2")
        cells = pc.replace_substring_regex(cells, r"^(\d\d?)[.,](\d)$", r"\1.\20")
        cells = pc.replace_substring_regex(cells, r"^(\d\d?)[.,](\d\d)$", r"\1:\2")
    else:
        cells = pc.replace_substring_regex(cells, r"^(\d\d?)(\d\d)(\d\d)$", r"\1:\2:\3")
    if options.time_digits != "days":  # 0.25 is 06:00 or 00:25, so it is made invalid.
        cells = pc.replace_substring_regex(cells, r"^0[.,]([1-5]\d?|0[1-9])$", r"\0?")
    is_fraction = pc.match_substring_regex(cells, r"^0([.,]\d+)?$")
    fractions = pc.replace_substring(cells.filter(is_fraction), ",", ".").cast(pa.float64())
    seconds = np.round(DAY_S * np.asarray(fractions)).clip(0, DAY_S - 1).astype(np.int32)
    clocks = pa.array(seconds).cast(pa.time32("s")).cast(pa.string())
    cells = pc.replace_with_mask(cells, is_fraction, clocks)
    return pc.coalesce(pc.extract_regex(cells, r"(?P<clock>\d\d?:\d\d.*)").flatten()[0], cells)


def _has_pattern(cells: pa.Array, pattern: str) -> bool:
    """Return whether there is a value, and every value matches."""
    values = cells.filter(pc.not_equal(cells, ""))
    return bool(pc.all(pc.match_substring_regex(values, pattern)).as_py())
