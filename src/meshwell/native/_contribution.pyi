import numpy as np
from numpy.typing import NDArray

def compute_weighted_sums(
    outputs: NDArray[np.float32],  # (score or curvature or variance, window), overwritten
    count_sums: NDArray[np.float32],  # (parameter, 2), updated at `indexes`
    indexes: NDArray[np.int64],
    inputs: NDArray[np.float32],  # (row, window). _contribution.c names the rows.
    /,
    *settings: float,  # the fields of `Settings`
) -> None: ...
