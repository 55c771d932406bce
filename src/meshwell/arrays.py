"""Array type aliases and allocation. Arrays passed between packages are C-contiguous."""

from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

Float32Array = NDArray[np.float32]
Float64Array = NDArray[np.float64]
ByteArray = NDArray[np.uint8]
BoolArray = NDArray[np.bool_]
# Shape (row_count, field_count): the active parameter of each field in each row.
IndexArray = NDArray[np.uint16]
Element = TypeVar("Element", bound=np.generic)


def allocate_array(shape: tuple[int, ...], dtype: type[Element]) -> NDArray[Element]:
    return np.zeros(shape, dtype)


def allocate_copy(array: Float32Array) -> Float32Array:
    return array.astype(np.float32)


def compute_median(values: Float64Array) -> float:
    """np.median would import numpy.ma, which adds 3 MB to every learner."""
    ordered, middle = np.sort(values), len(values) // 2
    return (ordered.item(~middle) + ordered.item(middle)) / 2
