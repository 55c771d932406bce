import numpy as np
from numpy.typing import NDArray

def compute_posterior(
    outputs: NDArray[np.float32],  # (step or variance, window), overwritten
    inputs: NDArray[np.float32],  # (field of `Inputs`, window)
    /,
    *settings: float,  # the fields of `Settings`
) -> None: ...
