from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

# Returns the float32 changes of row 0. The table stands in for the votes that `parts` lack.
def merge_parts(
    table: NDArray[np.float32],  # (row, column), updated
    parts: Sequence[tuple[NDArray[np.int64], NDArray[np.int16]]],  # a list
    quorum: int,
    vote_count: int,
    trimmed_count: int,  # at each end
    codes_per_unit: NDArray[np.float32],
    min_codes: NDArray[np.float32],  # as in learning.state
    max_codes: NDArray[np.float32],
    /,
) -> bytes: ...

# Returns an int32 index and a float32 distance for each weight in `parts` beyond `min_distance`.
def list_disputes(
    weights: NDArray[np.float32],  # Later columns of `parts` are ignored.
    parts: Sequence[tuple[NDArray[np.int64], NDArray[np.int16]]],  # a list
    codes_per_unit: float,
    min_distance: float,
    /,
) -> bytes: ...

# Returns the uint16 `indexes`, then the (row, column) int16 codes of those and of `extra_columns`.
def encode_part(
    table: NDArray[np.float32],
    indexes: NDArray[np.int64],
    extra_columns: NDArray[np.int64],
    codes_per_unit: NDArray[np.float32],
    /,
) -> bytes: ...
