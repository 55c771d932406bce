"""Compares two columns that could each hold one time. A disagreement refuses the file."""

from collections.abc import Iterator, Sequence
from datetime import UTC
from typing import NamedTuple, get_args

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from meshwell.arrays import Float64Array
from meshwell.config.member import DAY_S
from meshwell.features import InvalidInputError, format_value
from meshwell.importer.chunk import TableChunk
from meshwell.importer.digit_times import expand_digit_times
from meshwell.importer.options import DateOrder, ReadOptions
from meshwell.importer.times import compute_local_times, parse_times, parse_written_times

TOLERANCE_S = 60  # One column may lack the seconds.
MAX_UTC_OFFSET_S = 14 * 3_600

RowMask = NDArray[np.bool_]


class WallTimes(NamedTuple):
    """Seconds since 1970 on three clocks, or NaN. A date alone is the same on all of them."""

    utc: Float64Array
    local: Float64Array  # in `ReadOptions.time_zone`
    written: Float64Array
    is_date: RowMask


def list_wall_times(cells: pa.Array, options: ReadOptions) -> Iterator[WallTimes]:
    """Yield the reading under each date order that `options` allow."""
    cells, zone = expand_digit_times(cells, options), options.time_zone or UTC
    for order in [options.date_order] if options.date_order else get_args(DateOrder):
        written, resolutions_s, _ = parse_written_times(cells, order)
        times, is_date = parse_times(cells, zone, order).times, resolutions_s > 0
        is_as_written = is_date | np.isnan(times)
        local_times = np.where(is_as_written, written, compute_local_times(times, zone))
        yield WallTimes(np.where(is_as_written, written, times), local_times, written, is_date)


def find_time_conflicts(
    first: pa.Array, second: pa.Array, options: ReadOptions, is_any_zone_allowed: bool = False
) -> RowMask:
    """Mark the rows that have two different instants, or a date and a time on another day."""
    is_comparable, is_equal = np.zeros((2, len(first)), bool)
    for a, b in zip(list_wall_times(first, options), list_wall_times(second, options), strict=True):
        is_same_day = np.equal(*np.floor(np.divide([a[:3], b[:3]], DAY_S))).any(axis=0)
        differences_s = np.abs(a.utc - b.utc)
        if is_any_zone_allowed and options.time_zone is None:
            is_local = np.isnan(parse_times(first, None, options.date_order).times)
            offsets_s = np.minimum(np.round(differences_s / 900) * 900, MAX_UTC_OFFSET_S)
            differences_s = np.abs(differences_s - offsets_s * is_local)
        if is_any_zone_allowed:
            distances_s = np.abs(a.utc + a.is_date * DAY_S / 2 - b.utc - b.is_date * DAY_S / 2)
            is_same_day |= distances_s < DAY_S / 2 + MAX_UTC_OFFSET_S
        is_comparable |= np.isfinite(a.utc + b.utc)
        is_equal |= np.where(a.is_date | b.is_date, is_same_day, differences_s < TOLERANCE_S)
        if is_equal.all():
            break
    return np.asarray(is_comparable & ~is_equal)


def find_clock_conflicts(timestamps: pa.Array, clocks: pa.Array, options: ReadOptions) -> RowMask:
    """Mark the rows whose timestamp has another time of day than `clocks`."""
    dated_clocks = pc.binary_join_element_wise("1970-01-01 ", clocks, "")
    seconds, resolutions_s, _ = parse_written_times(dated_clocks, None)
    is_comparable, is_equal = np.zeros((2, len(clocks)), bool)
    for times in list_wall_times(timestamps, options):
        is_comparable |= np.isfinite(times.utc + seconds) & (resolutions_s == 0)
        is_equal |= (np.abs(np.mod(times[:3], DAY_S) - seconds) < TOLERANCE_S).any(axis=0)
        if is_equal.all():
            break
    return np.asarray(is_comparable & ~is_equal)


def check_conflicts(
    name: str, chunk: TableChunk, column_indexes: Sequence[int], is_conflict: RowMask
) -> None:
    for row in np.flatnonzero(is_conflict)[:1]:
        columns = " and ".join(format_value(chunk.header[i]) for i in column_indexes)
        cells = " and ".join(format_value(chunk.cells[i][row].as_py()) for i in column_indexes)
        raise InvalidInputError(
            f"ambiguous {name}: columns {columns} disagree, first in the values {cells}; "
            f"pass --column {name}=FILE_COLUMN+ for one column alone, or "
            f"--column {name}=DATE_COLUMN+TIME_COLUMN"
        )
