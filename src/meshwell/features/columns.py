"""Columns that are given as Python objects."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from meshwell.features.errors import InvalidInputError

ColumnValues = Sequence[Any] | NDArray[Any]
Columns = Mapping[str, ColumnValues]


def has_rounded_integers(values: NDArray[Any] | np.generic) -> bool:
    """Return whether `values` is narrower than float64, and beyond its range of exact integers."""
    array = np.asanyarray(values)
    is_narrow_float = array.dtype.kind == "f" and array.itemsize < 8
    return is_narrow_float and bool((abs(array) >= 2 ** (np.finfo(array.dtype).nmant + 1)).any())


def convert_column(name: str, values: Any, is_exact: bool) -> ColumnValues:
    """Return a NumPy, pandas, Arrow or Polars column as a list, an int64 or a float64 array.

    A library's nulls become None. `is_exact` refuses a float type too narrow for the values.
    """
    if isinstance(values, list | tuple):
        return values
    if isinstance(values, range):
        return list(values)
    if not hasattr(values, "__array__") or (array := np.asanyarray(values)).ndim != 1:
        raise InvalidInputError(
            f"column {name!r} must be an array of values, got a {type(values).__name__}; "
            "put a single row in an array"
        )
    kind = array.dtype.kind
    if is_exact and has_rounded_integers(array):
        raise InvalidInputError(
            f"column {name!r} is {array.dtype}, which has rounded its values; "
            "use integers, float64 or text"
        )
    # The conversion to NumPy turns nulls into NaN or other values, and drops time zones.
    if array is not values:
        items = values.to_pylist() if hasattr(values, "to_pylist") else list(values)
        for index in np.flatnonzero(values.isna()) if hasattr(values, "isna") else ():
            items[index] = None
        return list(items)
    if type(array) is np.ndarray:  # A subclass may have a mask, which tolist() turns into None.
        if kind == "f":
            return np.ascontiguousarray(array, np.float64)
        if kind == "i" or (kind == "u" and array.max(initial=0) < 2**63):
            return np.ascontiguousarray(array, np.int64)
    return list(array.astype(str).tolist() if kind == "M" else array.tolist())
