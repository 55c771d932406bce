from array import array

import numpy as np
from numpy.typing import NDArray

def compute_plan(
    # Exposures, allocations, couplings, odds, root demands, gains, and a copy of the weights.
    output: NDArray[np.float32],
    is_grouped: NDArray[np.bool_],  # overwritten too
    weights: NDArray[np.float32],
    log_variances: NDArray[np.float32],
    log_exposures: NDArray[np.float32],
    is_ungrouped: NDArray[np.bool_],
    field_sizes: NDArray[np.int64],
    field_allocations: NDArray[np.float32],
    field_couplings: NDArray[np.float32],
    campaign_counts: NDArray[np.float32],
    settings: array[float],  # a planning.PlanSettings, in single precision
    /,
) -> None: ...
def compute_mean_logit(
    weights: NDArray[np.float32],
    log_exposures: NDArray[np.float32],
    field_sizes: NDArray[np.int64],
    scaled_weights: NDArray[np.float32],
    noise_floor_factor: float,
    /,
) -> float: ...
