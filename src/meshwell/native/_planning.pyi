import numpy as np
from numpy.typing import NDArray

def compute_plan(
    output: NDArray[np.float32],  # exposures, allocations, couplings, odds, root demands and gains
    field_exposures: NDArray[np.float32],  # overwritten too
    weights: NDArray[np.float32],
    log_variances: NDArray[np.float32],
    log_exposures: NDArray[np.float32],
    field_sizes: NDArray[np.int64],
    field_allocations: NDArray[np.float32],
    field_couplings: NDArray[np.float32],
    campaign_counts: NDArray[np.float32],
    settings: tuple[float, ...],  # a planning.PlanSettings
    /,
) -> None: ...
