from numpy import int64
from numpy.typing import NDArray

from meshwell.arrays import ByteArray, Float32Array, Float64Array, IndexArray

def add_rows(
    residuals: Float64Array,
    consensus: Float32Array,
    indexes: IndexArray | bytes,
    labels: ByteArray | bytes,
    field_offsets: NDArray[int64],
    curvature_gain: float,
    /,
) -> None: ...
def mask_and_drain(
    residuals: Float64Array,
    noised_residuals: Float32Array,
    random_bytes: ByteArray,
    couplings: Float32Array,
    field_offsets: NDArray[int64],
    min_deviations: Float64Array,
    max_couplings: Float64Array,
    start: int,
    end: int,
    /,
) -> None: ...
