from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

# Returns the codes of `mixed`. tests/learning/averaging_twin.py states the arithmetic.
def mix_step(
    mixed: NDArray[np.float32],  # (channel, column), overwritten
    earlier: NDArray[np.float32],  # the learner's own limited values, replaced by this step's
    scales: NDArray[np.float32],
    sources: Sequence[tuple[NDArray[np.int64], bytes]],  # a list of columns and codes, own first
    level_start: int,  # the first column of the groups' levels
    probe_count: int,  # the columns of probes and levels
    degree: float,
    momentum: float,
    /,
    *fields: object,  # of payload.CODE_FORMAT, limits.StepLimits and flows.FlowArguments
) -> bytes: ...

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
