import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float64Array

def generate_rows(
    weights: Float64Array,
    table_sizes: NDArray[np.int64],
    merchant_mcc: NDArray[np.int64],
    merchant_country: NDArray[np.int64],
    log_normals: Float64Array,
    bias: float,
    home_region_share: float,
    key: int,
    member_indexes: NDArray[np.int64],
    row_counts: NDArray[np.int64],
    integers: NDArray[np.int64],
    floats: Float64Array,
    /,
) -> None: ...
