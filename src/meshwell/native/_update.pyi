import numpy as np
from numpy.typing import NDArray

# `inputs` is a (row, window) matrix. Each function in _update.c names its rows.
def create_observations(
    outputs: NDArray[np.float32],  # (field of Observations, window), overwritten
    inputs: NDArray[np.float32],
    inflation: float,
    fraud_snr: float,  # per unit of allocation
    fraud_deviations: tuple[float, float],
    max_significant_excess: float,
    max_excess: float,
    doubt_factor: float,
    /,
) -> None: ...
def update_exposures(
    log_exposures: NDArray[np.float32],
    indexes: NDArray[np.int64],
    inputs: NDArray[np.float32],
    noise_deviations: float,
    smoothing: float,
    max_log_exposure: float,
    /,
) -> None: ...

# `shrinkage` has the significant deviations, and the lowest and the highest result.
def shrink_excess(excess: float, variance: float, shrinkage: tuple[float, ...], /) -> float: ...

# Fills the first two arrays, and sets the `start_totals` at `indexes` to `totals`.
def take_common_ratios(
    ratios: NDArray[np.float32],
    max_volumes: NDArray[np.float32],  # the predicted frauds plus their deviation, or infinity
    start_totals: NDArray[np.float64],  # (parameter, 3)
    totals: NDArray[np.float64],
    indexes: NDArray[np.int64],
    is_intercept: NDArray[np.bool_],
    shrinkage: tuple[float, ...],
    /,
) -> None: ...
