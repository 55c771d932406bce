import numpy as np
from numpy.typing import NDArray

# Replaces the links' deviations by their pulls, sets `factors`, and adds the products to `flows`.
def admit_pulls(
    deviations: NDArray[np.float32],  # (the learner and then each link, channel, column)
    factors: NDArray[np.float32],  # (admitted part and pull's energy over the median's, link)
    flows: NDArray[np.float32],  # (row, flow, column)
    rows: bytes,  # (link)
    energy_weights: NDArray[np.float32],  # (flow, column)
    peaks: NDArray[np.float32],  # (column)
    limits: NDArray[np.float32],  # (energy and factor of the peaks, link)
    median_factor: float,
    /,
) -> None: ...
