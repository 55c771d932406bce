"""Array type aliases. Arrays passed between packages are C-contiguous."""

import statistics
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

Float32Array = NDArray[np.float32]
Float64Array = NDArray[np.float64]
ByteArray = NDArray[np.uint8]
BoolArray = NDArray[np.bool_]
# Shape (row_count, field_count): the active parameter of each field in each row.
IndexArray = NDArray[np.uint16]


def compute_median(values: Float64Array) -> float:
    """np.median would import numpy.ma, which adds 3 MB to every learner."""
    return float(statistics.median(values.tolist()))


def create_resident_zeros(shape: int | tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """np.zeros would defer the page faults to the first use, which is during a round."""
    return np.full(shape, 0, dtype)
