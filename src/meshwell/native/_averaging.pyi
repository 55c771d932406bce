from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

# Decodes each source's (columns, codes) into the first source's columns. One that it lacks is zero.
def decode_sources(
    values: NDArray[np.float32],  # (source, channel, column)
    sources: Sequence[tuple[NDArray[np.int64], bytes]],  # a list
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

# Replaces each of `values`, which also stands in for the votes that `parts` lack.
def compute_trimmed_means(
    values: NDArray[np.float32],  # (channel, column)
    columns: NDArray[np.int64],
    parts: Sequence[tuple[NDArray[np.int64], NDArray[np.int16]]],  # a list
    vote_count: int,
    trimmed_count: int,  # at each end
    /,
) -> None: ...
