"""Converts the text columns of a chunk to the canonical values that the learner accepts."""

import math
import re
from collections.abc import Mapping
from datetime import UTC
from functools import lru_cache

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshwell.arrays import Float64Array
from meshwell.features import (
    ID_COLUMN,
    REPORT_TIME_COLUMN,
    RETRACTION_COLUMN,
    ColumnRule,
    DecimalMark,
    InvalidInputError,
    Role,
    spread_times,
)
from meshwell.features.batch import CARD_COLUMN
from meshwell.features.csv_layout import SUMMARY_LABEL_PATTERN
from meshwell.features.rules import DEFERRED_CODE, Codes
from meshwell.features.transactions import DATE_SPREAD_S, UTC_OFFSET_UNIT_S, is_rounded_float
from meshwell.importer.chunk import REDACTED_CELL, UNSUPPORTED_CELL, ConvertedColumn
from meshwell.importer.digit_times import (
    MIN_PLAIN_TIME_S,
    check_day_numbers,
    check_unix_times,
    expand_digit_times,
)
from meshwell.importer.implied_decimals import imply_decimals
from meshwell.importer.options import ReadOptions
from meshwell.importer.times import (
    extract_hours,
    find_date_order,
    localize_hours,
    may_start_with_year,
    parse_times,
)
from meshwell.native import _encoder

# A spreadsheet keeps 15 digits of a number. So many longer ids end in 0 by chance once in 1e6.
MIN_ROUNDED_ID_COUNT = 6
MAX_TESTED_ID_COUNT = 64
MIN_ROUNDING_ODDS = 1e9  # An integer is a float64 by chance once in the spacing of floats near it.
MIN_SUMMED_ROW_COUNT = 8  # Fewer amounts can add up to the next one by chance.
EXACT_RETRACTION_DEFECT = (
    "a retraction's time is finer than --time-resolution, so its order against a report is "
    "ambiguous; omit the option, and date the retraction that much later if release 0.4.0 "
    "ingested its report"
)
_PLACEHOLDER_REASONS = {
    UNSUPPORTED_CELL: "expected a number, text or null",
    REDACTED_CELL: "copy the value from the original file",
}


class ColumnConverter:
    def __init__(self, rules: Mapping[str, ColumnRule], options: ReadOptions) -> None:
        self._rules = rules
        self._options = options
        self.date_order, self._is_first_chunk = options.date_order, True
        self._checked_time_names: set[str] = set()
        self._number_sum, self._number_count = 0.0, 0

    def convert_columns(
        self,
        columns: Mapping[str, pa.Array],
        decimal_mark: DecimalMark,
        derived_hour_names: list[str],
    ) -> dict[str, ConvertedColumn]:
        """The columns `derived_hour_names` have the cells of the event time."""
        converted: dict[str, ConvertedColumn] = {}
        time_names = [name for name in columns if self._rules[name].role is Role.TIME]
        hour_names = [name for name in columns if self._rules[name].format == "hour"]
        self._find_date_order([columns[name] for name in time_names or hour_names])
        for name in time_names or derived_hour_names:
            digits = columns[name].filter(pc.invert(pc.match_substring(columns[name], ":")))
            if time_names:
                check_day_numbers(name, digits, self._options)
            if name not in self._checked_time_names and check_unix_times(
                name, digits, self._options
            ):
                self._checked_time_names.add(name)
        for name, cells in columns.items():
            if name in derived_hour_names:
                converted[name] = self._derive_hours(name, cells)
            elif name not in time_names:
                converted[name] = self._convert_values(name, cells, decimal_mark)
        for name in time_names:
            flags = converted.get(RETRACTION_COLUMN) if name == REPORT_TIME_COLUMN else None
            ids = converted.get(ID_COLUMN)
            converted[name] = self.convert_times(name, columns[name], ids, flags)
        return {name: converted[name] for name in columns}

    def ends_with_totals(self, converted: Mapping[str, ConvertedColumn]) -> bool:
        """Return whether the last row sums those of all chunks so far, without a known label."""
        names = [name for name in converted if self._rules[name].role is Role.NUMBER]
        for name in names[:1]:
            numbers = np.nan_to_num(converted[name].parse_numbers())
            self._number_sum += numbers.sum()
            self._number_count += int(np.count_nonzero(numbers))
            is_total = np.isclose(2 * numbers[-1:], self._number_sum, 0, 1e-3) & (numbers[-1:] != 0)
            last_row = [x.get_value(-1) for x in converted.values() if len(numbers)]
            is_sparse = any(x is None or re.match(SUMMARY_LABEL_PATTERN, str(x)) for x in last_row)
            if is_total.any() and self._number_count > (2 if is_sparse else MIN_SUMMED_ROW_COUNT):
                return True
        return False

    def convert_times(
        self,
        name: str,
        cells: pa.Array,
        ids: ConvertedColumn | None = None,
        retraction_flags: ConvertedColumn | None = None,
    ) -> ConvertedColumn:
        """Return Unix seconds. A coarse event time is spread over its interval by the row's id.

        A coarse report is ordered by the start of its interval, and a retraction by the end. So
        overlapping intervals are a tie, which the retraction wins. `remove_date_spread` gives that
        start for a report with only a date, which is spread so that it is shared evenly.
        """
        rule, errors = self._rules[name], {}
        expanded_cells = expand_digit_times(cells, self._options)
        times = _convert_plain_cells(rule, expanded_cells, ord("."))[0].view(np.float64)
        resolutions_s = np.full(len(cells), self._options.time_resolution_s, np.float64)
        # DEFERRED_CODE is a negative float.
        if len(rows := np.flatnonzero(times < MIN_PLAIN_TIME_S)):
            zone, order = self._options.time_zone, self.date_order
            date_zone = UTC if name == REPORT_TIME_COLUMN else None
            times[rows], lengths_s, row_errors = parse_times(
                expanded_cells.take(rows), zone, order, date_zone
            )
            resolutions_s[rows] = np.where(lengths_s, lengths_s, resolutions_s[rows])
            errors = {int(rows[index]): error for index, error in row_errors.items()}
        spreads_s = resolutions_s
        is_exact = times % np.clip(resolutions_s, 1, UTC_OFFSET_UNIT_S) > 0
        if name == REPORT_TIME_COLUMN:  # It can be exact in a file whose event times are coarse.
            spreads_s = np.where(
                ~is_exact & (resolutions_s > DATE_SPREAD_S / 2), DATE_SPREAD_S, 0.0
            )
        instants = times if ids is None else spread_times(times, ids.codes, spreads_s)
        if retraction_flags is not None:
            is_retraction = retraction_flags.codes == 1
            for row in np.flatnonzero(is_retraction & is_exact & (resolutions_s > 1)).tolist():
                errors[row] = ValueError(EXACT_RETRACTION_DEFECT)
            lengths_s = np.max([resolutions_s, 60 * (times % 60 == 0), times % 1 == 0], axis=0)
            instants = np.where(is_retraction, np.nextafter(times + lengths_s, times), instants)
            instants[list(errors)] = np.nan
        return _convert_floats(rule, cells, instants, errors)

    def _derive_hours(self, name: str, cells: pa.Array) -> ConvertedColumn:
        zone, order = self._options.time_zone, self.date_order
        hours, _, errors = extract_hours(expand_digit_times(cells, self._options), zone, order)
        return _convert_floats(self._rules[name], cells, hours, errors)

    def _find_date_order(self, time_columns: list[pa.Array]) -> None:
        """Only the first chunk decides, or one row could select the chunk that does."""
        if self._is_first_chunk and self.date_order is None and time_columns:
            cells = pa.concat_arrays([column.cast(pa.string()) for column in time_columns])
            if pc.match_substring_regex(cells, r"^\D*\d\d?\D|^\d{4}20\d\d\b").true_count:
                self.date_order = find_date_order(cells)
                if self.date_order != "ymd" and may_start_with_year(cells):
                    raise InvalidInputError(
                        "ambiguous dates, in which either number can be the year; "
                        "pass --date-order dmy or ymd"
                    )
        self._is_first_chunk = False

    def _convert_values(
        self, name: str, cells: pa.Array, decimal_mark: DecimalMark
    ) -> ConvertedColumn:
        rule, texts = self._rules[name], cells
        errors: dict[int, ValueError] = {}
        if (digit_count := self._options.implied_decimals.get(name)) is not None:
            texts, errors = imply_decimals(texts, digit_count, decimal_mark)
        if rule.format == "hour" and (zone := self._options.time_zone):
            texts, errors = localize_hours(texts, zone, self.date_order)
        if rule.role is not Role.NUMBER:
            _check_rounded_ids(name, texts)
        if errors:
            texts = pc.if_else(np.isin(np.arange(len(texts)), list(errors)), "", texts)
        # A plain cell is sent as it is. JSON has no decimal comma, so no number with one is plain.
        has_point = decimal_mark in (DecimalMark.POINT, DecimalMark.ASSUMED_POINT)
        codes, needs_quotes = _convert_plain_cells(rule, texts, ord(".") if has_point else -1)
        is_missing, missing_code = np.zeros(len(codes), bool), rule.compute_code(None)
        is_deferred = codes == missing_code
        if rule.role is Role.LABEL:  # A missing flag has the code of 0.
            is_deferred &= np.asarray(pc.not_equal(texts, "0"))
        is_deferred |= codes == DEFERRED_CODE
        if not len(rows := np.flatnonzero(is_deferred)):
            return ConvertedColumn(cells, texts, needs_quotes, codes, is_missing, errors)
        deferred = texts.take(rows).dictionary_encode()
        indexes = deferred.indices.to_numpy()
        results: list[tuple[str, int, ValueError | None]] = []
        for cell in deferred.dictionary.to_pylist():
            try:
                results.append((*_convert_cell(rule, cell, decimal_mark), None))
            except ValueError as error:
                results.append(("null", missing_code, error))
        values, value_codes, value_errors = zip(*results, strict=True)
        codes[rows] = np.array(value_codes, np.uint64)[indexes]
        json_values = pa.array(values, pa.string()).take(indexes)
        is_missing[rows] = pc.equal(json_values, "null")
        for position in np.flatnonzero(np.array(value_errors, bool)[indexes]).tolist():
            errors[int(rows[position])] = value_errors[indexes[position]]
        if needs_quotes:
            texts = pc.binary_join_element_wise('"', texts, '"', "")
        texts = pc.replace_with_mask(texts, is_deferred, json_values)
        return ConvertedColumn(cells, texts, False, codes, is_missing, errors)


def _convert_plain_cells(
    rule: ColumnRule, cells: pa.Array, decimal_mark: int
) -> tuple[Codes, bool]:
    """Return the code of each plain cell or else DEFERRED_CODE, and whether JSON must quote any."""
    codes, (_, offsets, data) = np.empty(len(cells), np.uint64), cells.buffers()
    if not len(cells):
        return codes, False
    offsets = np.frombuffer(offsets, np.int32, len(cells) + 1, 4 * cells.offset)
    return codes, _encoder.convert_texts(
        rule.native_column, codes, offsets, data or b"", decimal_mark
    )


@lru_cache(maxsize=2**16)
def _convert_cell(rule: ColumnRule, cell: str, decimal_mark: DecimalMark) -> tuple[str, int]:
    """Return the value to send, as JSON, and its code."""
    if cell in _PLACEHOLDER_REASONS:
        raise ValueError(_PLACEHOLDER_REASONS[cell])
    value = rule.parse_value(cell, decimal_mark)
    if value is None and rule.role is Role.ID and rule.name != CARD_COLUMN:
        raise ValueError(f"the id is missing; if no row has one, pass --column {rule.name}=")
    # Case folding can turn a category into a reserved word, as "NAN" into "nan".
    text = msgspec.json.encode(cell if isinstance(value, str) else value).decode()
    return text, rule.compute_code(value)


def _convert_floats(
    rule: ColumnRule, cells: pa.Array, numbers: Float64Array, errors: dict[int, ValueError]
) -> ConvertedColumn:
    """Convert one number per row, which is NaN for a missing value and for a row in `errors`."""
    codes, is_missing = rule.convert_plain_values(numbers), np.isnan(numbers)
    codes[is_missing] = rule.compute_code(None)
    for row in np.flatnonzero((codes == DEFERRED_CODE) | (is_missing & rule.is_required)).tolist():
        try:
            value = None if is_missing[row] else float(numbers[row])
            codes[row] = rule.compute_code(rule.parse_value(value, DecimalMark.POINT))
        except ValueError as error:
            is_missing[row], errors[row] = True, errors.get(row, error)
    texts = pa.array(numbers, mask=is_missing).cast(pa.string()).fill_null("null")
    return ConvertedColumn(cells, texts, False, codes, is_missing, errors)


def _check_rounded_ids(name: str, cells: pa.Array) -> None:
    lengths = np.asarray(pc.binary_length(cells))
    if lengths.max(initial=0) < 16:
        return
    cells = cells.filter((lengths >= 16) & np.asarray(pc.ascii_is_decimal(cells)))
    cells = cells.filter(pc.invert(pc.starts_with(cells, "0")))
    if lengths.max() == 16 and pc.ends_with(cells, "0").false_count:
        return  # Neither refusal below applies.
    long_ids = cells.unique()
    if len(long_ids) < MIN_ROUNDED_ID_COUNT:
        return
    if pc.all(pc.match_substring_regex(long_ids, r"^\d{15}0+$")).as_py():
        raise InvalidInputError(
            f"column {name!r}: every long identifier has zeros after its 15th digit, so a "
            "spreadsheet has rounded them; export the column as text"
        )
    long_ids = long_ids.filter(pc.match_substring_regex(long_ids, r"^\d{17,40}$"))
    if _are_rounded_floats(list(map(int, long_ids[:MAX_TESTED_ID_COUNT].to_pylist()))):
        raise InvalidInputError(
            f"column {name!r}: every long identifier is the value of a float64, which has "
            "rounded them; export the column as text or as integers, without a float in between"
        )


def _are_rounded_floats(ids: list[int]) -> bool:
    """Return whether each id is a float64, exactly or in its shortest form, and not by chance.

    Ids that end in zero bits or zero digits by design leave some of a float's precision unused.
    """
    ids = [x for x in ids if x >= 2**54]
    return (
        len(ids) >= MIN_ROUNDED_ID_COUNT
        and all(map(is_rounded_float, ids))
        and math.prod(math.ulp(x) for x in ids) >= MIN_ROUNDING_ODDS
        and any(float(x) / math.ulp(x) % 2 for x in ids)
        and any(len(str(x).rstrip("0")) >= 17 for x in ids)
    )
