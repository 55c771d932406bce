"""Array type aliases. Arrays passed between packages are C-contiguous."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

# NumPy's stubs widen float32 to float64 in arithmetic, so the type does not state the width.
Float32Array = NDArray[np.floating[Any]]
Float64Array = NDArray[np.float64]
ByteArray = NDArray[np.uint8]
IntArray = NDArray[np.int64]
BoolArray = NDArray[np.bool_]
# Shape (row_count, field_count): the active parameter of each field in each row.
IndexArray = NDArray[np.uint16]


def compute_median(values: Float64Array) -> float:
    """np.median would import numpy.ma, which adds 3 MB to every learner."""
    ordered, middle = np.sort(values), len(values) // 2
    return (ordered.item(~middle) + ordered.item(middle)) / 2
