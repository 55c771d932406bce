"""Validation of columns and rows that are given as Python objects."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import repeat
from operator import itemgetter
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.features.errors import InvalidInputError, format_value
from meshwell.features.values import Row, ValueEncoder

ColumnValues = Sequence[Any] | NDArray[Any]
Columns = Mapping[str, ColumnValues]


def _convert_column(name: str, values: object, is_numeric: bool) -> ColumnValues:
    """Return the values as a type that the native encoder reads."""
    if isinstance(values, list | tuple):
        return values
    if isinstance(values, range):
        return list(values)
    if not hasattr(values, "__array__") or (array := np.asanyarray(values)).ndim != 1:
        raise InvalidInputError(
            f"column {name!r} must be an array of values, got {format_value(values)}; "
            "put a single row in an array"
        )
    if type(array) is np.ndarray:  # A subclass may have a mask, which tolist() turns into None.
        if array.dtype.kind == "f":
            return np.ascontiguousarray(array, np.float64)
        integer_kinds = "i" if is_numeric else "ib"
        if array.dtype.kind in integer_kinds or (array.dtype.kind == "u" and array.itemsize < 8):
            return np.ascontiguousarray(array, np.int64)
    return list(array.tolist())


def select_columns(encoder: ValueEncoder, columns: Mapping[str, object]) -> list[ColumnValues]:
    """Return equally long values for each of `encoder.column_names`."""
    selected = {
        name: _convert_column(name, columns[name], name in encoder.numeric_columns)
        for name in encoder.column_names
        if name in columns
    }
    if len(selected) < len(encoder.column_names):
        encoder.require_columns(selected)
    if not selected:
        raise InvalidInputError("the input has none of the columns of the feature specification")
    first_name, first_values = next(iter(selected.items()))
    row_count = len(first_values)
    for name, values in selected.items():
        if len(values) != row_count:
            raise InvalidInputError(
                f"column {name!r} has {len(values)} values, but {first_name!r} has {row_count}"
            )
    return [
        selected[name] if name in selected else [None] * row_count for name in encoder.column_names
    ]


def select_rows(encoder: ValueEncoder, rows: Sequence[Mapping[str, Any]]) -> list[Row]:
    """Return each row's value, or UNSET, for each of `encoder.column_names`."""
    if len(encoder.column_names) > 1 and set(map(type, rows)) == {dict}:
        with suppress(KeyError):
            return list(map(itemgetter(*encoder.column_names), rows))
    selected_rows = []
    for row_number, row in enumerate(rows, start=1):
        if not isinstance(row, dict | Mapping):
            raise InvalidInputError(f"row {row_number} must be a mapping, got {format_value(row)}")
        selected_rows.append(tuple(map(row.get, encoder.column_names, repeat(msgspec.UNSET))))
    if selected_rows:
        absent_columns = encoder.find_absent_columns(selected_rows, encoder.column_indexes)
        encoder.reject_absent_columns(absent_columns)
    return selected_rows
