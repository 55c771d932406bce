import numpy as np
from numpy.typing import NDArray

def add_cycle(
    sums: NDArray[np.float32],  # (cycles, volume, odds, odds times gain) by parameter, updated
    allocations: NDArray[np.float32],
    weights: NDArray[np.float32],
    curvature_gains: NDArray[np.float32],
    total_exposure: float,
    /,
) -> None: ...

# Returns the increasing int64 indexes of the relayed windows, then a byte for each: the number of
# `thresholds` that it reaches.
def find_windows(
    couplings: NDArray[np.float32],
    first_phase: int,
    thresholds: tuple[float, float, float],  # relayed, due and certain
    alarm_indexes: NDArray[np.int64],
    alarm_levels: NDArray[np.float32],
    /,
) -> bytearray: ...

# Fills the first three arrays, and resets the `sums` of the windows that are due.
def close_windows(
    outputs: NDArray[np.float32],  # (field of CycleWindows from cycle_counts on, window)
    masks: NDArray[np.bool_],  # is_intercept and is_long
    field_indexes: NDArray[np.int64],
    is_due: NDArray[np.bool_],  # becomes False where a window has no cycle
    sums: NDArray[np.float32],
    indexes: NDArray[np.int64],  # increasing
    field_offsets: NDArray[np.int64],
    allocations: NDArray[np.float32],
    exposures: NDArray[np.float32],
    odds: NDArray[np.float32],
    weights: NDArray[np.float32],
    is_grouped: NDArray[np.bool_],
    intercept_odds: float,
    /,
) -> None: ...
