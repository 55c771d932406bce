import numpy as np
from numpy.typing import NDArray

def add_rows(
    sums: NDArray[np.float64],
    group_sums: NDArray[np.float64],
    row_counts: NDArray[np.int64],  # of each parameter but the intercepts
    weights: NDArray[np.float32],
    allocations: NDArray[np.float32],
    curvature_gains: NDArray[np.float32],
    is_grouped: NDArray[np.bool_],
    indexes: NDArray[np.uint16],
    labels: NDArray[np.uint8],
    field_offsets: NDArray[np.int64],
    groups: NDArray[np.int16],
    group_share: float,
    count_gain: float,
    report_gain: float,
    probability_clip: float,
    transaction_side_norm: float,
    log_exposures: NDArray[np.float32],
    cuts: NDArray[np.float64],  # by label code
    half_cut_log_exposure: float,
    /,
) -> None: ...
def compute_normals(normals: NDArray[np.float64], random_bytes: NDArray[np.uint8], /) -> None: ...

# Adds noise to the sums at `indexes`, rounds them to the grid, and resets them to zero.
def release_sums(
    outputs: NDArray[np.float32],  # (channel, index), overwritten
    sums: NDArray[np.float64],  # (window, channel)
    window_count: int,
    indexes: NDArray[np.int64],
    normals: NDArray[np.float64],  # one for each output
    noise_multiplier: float,
    grid_resolution: float,
    /,
) -> None: ...
