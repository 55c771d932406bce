"""Converts the text columns of a chunk to the canonical values that the learner accepts."""

import re
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from meshwell.features import (
    ID_COLUMN,
    ColumnRule,
    DecimalMark,
    InvalidInputError,
    Role,
    hash_transaction_ids,
    spread_times,
)
from meshwell.features.spelling import MISSING_WORDS
from meshwell.features.summary_rows import SUMMARY_LABEL_PATTERN
from meshwell.importer.chunk import REDACTED_CELL, UNSUPPORTED_CELL
from meshwell.importer.options import DateOrder, ReadOptions
from meshwell.importer.times import extract_hours, find_date_order, parse_times

# A spreadsheet keeps 15 digits of a number. So many longer ids end in 0 by chance once in 1e6.
MIN_ROUNDED_ID_COUNT = 6
MIN_SUMMED_ROW_COUNT = 8  # Fewer amounts can add up to the next one by chance.
_PLACEHOLDER_REASONS = {
    UNSUPPORTED_CELL: "expected a number, text or null",
    REDACTED_CELL: "copy the value from the original file",
}

RowErrors = dict[int, ValueError]


class ConvertedColumn(NamedTuple):
    """`values` is an object array, with an arbitrary entry at each row index in `errors`."""

    values: NDArray[Any]
    errors: RowErrors


class ColumnConverter:
    def __init__(self, rules: Mapping[str, ColumnRule], options: ReadOptions) -> None:
        self._rules = rules
        self._options = options
        self._date_order = options.date_order
        self._number_sum, self._number_count = 0.0, 0

    def convert_columns(
        self,
        columns: Mapping[str, pa.Array],
        decimal_mark: DecimalMark,
        derived_hour_names: list[str],
    ) -> dict[str, ConvertedColumn]:
        """The columns `derived_hour_names` have the cells of the event time."""
        converted: dict[str, ConvertedColumn] = {}
        for name, cells in columns.items():  # The id precedes the times.
            if self._rules[name].role is Role.TIME:
                converted[name] = self.convert_times(name, cells, converted.get(ID_COLUMN))
            elif name in derived_hour_names:
                zone, order = self._options.time_zone, self._find_date_order(cells)
                hours, _, errors = extract_hours(cells, zone, order)
                values = np.array(np.ma.masked_invalid(hours).tolist(), object)
                converted[name] = ConvertedColumn(values, errors)
            else:
                converted[name] = self._convert_values(name, cells, decimal_mark)
        if ID_COLUMN not in columns:
            self._reject_totals(converted)
        return converted

    def _reject_totals(self, converted: Mapping[str, ConvertedColumn]) -> None:
        """Find a last row of totals that has no known label. Without ids, it looks like data."""
        names = [name for name in converted if self._rules[name].role is Role.NUMBER]
        for name in names[:1]:
            values, errors = converted[name]
            numbers = np.where(values.astype(bool), values, 0).astype(float)
            self._number_sum += numbers.sum()
            self._number_count += int(np.count_nonzero(numbers))
            is_total = np.isclose(2 * numbers[-1:], self._number_sum, 0, 1e-3) & (numbers[-1:] != 0)
            last_row = [x for column in converted.values() for x in column.values[-1:]]
            is_sparse = any(x is None or re.match(SUMMARY_LABEL_PATTERN, str(x)) for x in last_row)
            if is_total.any() and self._number_count > (2 if is_sparse else MIN_SUMMED_ROW_COUNT):
                errors[len(values) - 1] = ValueError("the sum of the rows above; remove the totals")

    def convert_times(
        self, name: str, cells: pa.Array, ids: ConvertedColumn | None = None
    ) -> ConvertedColumn:
        """Return Unix seconds. A coarse time is spread over its interval by the row's id."""
        zone, order = self._options.time_zone, self._find_date_order(cells)
        times, resolutions_s, errors = parse_times(cells, zone, order)
        resolutions_s = np.where(resolutions_s, resolutions_s, self._options.time_resolution_s)
        if ids is not None and resolutions_s.any():
            times = spread_times(times, hash_transaction_ids(ids.values.tolist()), resolutions_s)
        time_list = np.ma.masked_invalid(times).tolist()
        values, reasons = self._rules[name].normalize_values(time_list, DecimalMark.POINT)
        range_errors = {index: ValueError(reason) for index, reason in reasons.items()}
        return ConvertedColumn(np.array(values, object), range_errors | errors)

    def _find_date_order(self, cells: pa.Array) -> DateOrder | None:
        if self._date_order is None and pc.match_substring_regex(cells, r"^\D*\d\d?\D").true_count:
            self._date_order = find_date_order(cells)
        return self._date_order

    def _convert_values(
        self, name: str, cells: pa.Array, decimal_mark: DecimalMark
    ) -> ConvertedColumn:
        rule, encoded_cells = self._rules[name], cells.dictionary_encode()
        distinct_cells = encoded_cells.dictionary
        if name in self._options.implied_decimals:
            replacement = rf"\1\3\2e-{self._options.implied_decimals[name]}"
            distinct_cells = pc.replace_substring_regex(
                distinct_cells, r"^\s*([-+]?)0*(\d+)([-+]?)\s*$", replacement
            )
        if rule.role is not Role.NUMBER:
            _check_rounded_ids(name, distinct_cells)
        values, reasons = rule.normalize_values(distinct_cells.to_pylist(), decimal_mark)
        # The rule leaves plain spellings as they are. Later steps need a missing value to be None.
        is_marker = pc.is_in(pc.ascii_lower(distinct_cells), pa.array(MISSING_WORDS))
        for index in pc.indices_nonzero(is_marker).to_pylist():
            values[index] = None if index in reasons else rule.normalize(values[index])
        for placeholder, reason in _PLACEHOLDER_REASONS.items():
            if (index := distinct_cells.index(placeholder).as_py()) >= 0:
                reasons[index] = reason
        if rule.role is Role.ID:
            reason = f"the id is missing; to read the file without ids, pass --column {name}="
            missing_indexes = np.flatnonzero(hash_transaction_ids(values) == 0).tolist()
            reasons = dict.fromkeys(missing_indexes, reason) | reasons
        distinct_values = np.array(values, object)
        distinct_values[list(reasons)] = None
        indexes = encoded_cells.indices.to_numpy()
        invalid_rows = np.flatnonzero(np.isin(indexes, list(reasons))).tolist()
        errors = {row: ValueError(reasons[indexes[row]]) for row in invalid_rows}
        return ConvertedColumn(distinct_values[indexes], errors)


def _check_rounded_ids(name: str, distinct_cells: pa.Array) -> None:
    long_ids = distinct_cells.filter(pc.match_substring_regex(distinct_cells, r"^[1-9]\d{15,}$"))
    is_rounded = pc.match_substring_regex(long_ids, r"^\d{15}0+$")
    if len(long_ids) >= MIN_ROUNDED_ID_COUNT and pc.all(is_rounded).as_py():
        raise InvalidInputError(
            f"column {name!r}: every long identifier has zeros after its 15th digit, so a "
            "spreadsheet has rounded them; export the column as text"
        )
