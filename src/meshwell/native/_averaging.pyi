import numpy as np
from numpy.typing import NDArray

def decode_columns(
    values: NDArray[np.float32],
    own_columns: NDArray[np.int64],
    codes: bytes,
    code_columns: NDArray[np.int64],
    table: NDArray[np.float32],
    /,
) -> None: ...
def limit_deviations(
    values: NDArray[np.float32],  # (source, channel, column)
    medians: NDArray[np.float32],  # (channel, column)
    scales: NDArray[np.float32],  # (channel, column)
    limits: NDArray[np.float32],  # (channel, source)
    range_factor: float,
    start_column: int,
    end_column: int,
    /,
) -> None: ...
