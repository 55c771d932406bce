"""Columns that are given as Python objects."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from meshwell.features.errors import InvalidInputError

ColumnValues = Sequence[Any] | NDArray[Any]
Columns = Mapping[str, ColumnValues]


def _is_narrow_float(values: NDArray[Any] | np.generic) -> bool:
    return values.dtype.kind == "f" and values.itemsize < 8


def has_rounded_integers(values: NDArray[Any] | np.generic) -> bool:
    """Return whether `values` is narrower than float64, and beyond its range of exact integers."""
    array = np.asanyarray(values)
    return _is_narrow_float(array) and bool(
        (abs(array) >= 2 ** (np.finfo(array.dtype).nmant + 1)).any()
    )


def widen_floats(values: NDArray[Any]) -> NDArray[np.float64]:
    """Return the float64 of each value's decimal, as a text export would have it.

    The float32 19.99 is 19.989999771 in binary, which is in the bucket below an edge at 19.99.
    """
    type_info, numbers = np.finfo(values.dtype), values.astype(str).astype(np.float64)
    is_rounded = abs(values) >= 2.0 ** (type_info.nmant + 1)
    numbers[is_rounded] = list(map(float, format_rounded_floats(values[is_rounded])))
    return numbers


def format_rounded_floats(values: NDArray[Any]) -> list[str]:
    """Write only the digits that the type keeps of any number, so that none passes for an id."""
    return [f"{x:.{np.finfo(values.dtype).precision - 1}e}" for x in values.tolist()]


def convert_scalar(value: np.generic) -> Any:
    return widen_floats(np.array([value])).item() if _is_narrow_float(value) else value.item()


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
        if _is_narrow_float(array):
            numbers = widen_floats(array).tolist()
            return [None if x is None else y for x, y in zip(items, numbers, strict=True)]
        return list(items)
    if _is_narrow_float(array):
        numbers = widen_floats(np.asarray(array))
        array = (
            numbers
            if type(array) is np.ndarray
            else np.ma.array(numbers, mask=np.ma.getmask(array))
        )
    if type(array) is np.ndarray:  # A subclass may have a mask, which tolist() turns into None.
        if kind == "f":
            return np.ascontiguousarray(array, np.float64)
        if kind == "i" or (kind == "u" and array.max(initial=0) < 2**63):
            return np.ascontiguousarray(array, np.int64)
    return list(array.astype(str).tolist() if kind == "M" else array.tolist())
