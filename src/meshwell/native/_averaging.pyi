from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

# Returns the codes of `mixed`. tests/learning/averaging_twin.py states the arithmetic.
def mix_step(
    mixed: NDArray[np.float32],  # (channel, column), overwritten
    earlier: NDArray[np.float32],  # the learner's own limited values, replaced by this step's
    scales: NDArray[np.float32],
    sources: Sequence[tuple[object, bytes]],  # a list of int64 columns and codes, own first
    level_start: int,  # the first column of the groups' levels
    probe_count: int,  # the columns of probes and levels
    degree: float,
    momentum: float,
    /,
    *fields: object,  # of payload.CODE_FORMAT, limits.StepLimits and flows.FlowArguments
) -> bytes: ...
def encode_values(values: NDArray[np.float32], unit: float, codes_per_neper: float, /) -> bytes: ...

# Stores the previous cycle's long flows in `history`, and fills the first three arrays.
def start_flows(
    flows: NDArray[np.float32],  # (link, flow, column)
    energy_weights: NDArray[np.float32],  # (flow, column), to be divided by the flows' variances
    peaks: NDArray[np.float32],
    history: NDArray[np.float32],  # (parameter, 1 + link)
    link_count: int,
    old_flows: NDArray[np.float32],
    old_indexes: NDArray[np.int64],
    indexes: NDArray[np.int64],  # the parameters of the last columns
    scales: NDArray[np.float32],  # (channel, column)
    snrs: NDArray[np.float32],  # by index
    durations: NDArray[np.float32],  # by index
    long_flow_time_scales: float,
    min_scale: float,
    min_peak_share: float,
    /,
) -> None: ...

# Adds the median of 0 and of the changes that the score flows of `rows` have had.
def add_median_differences(
    scores: NDArray[np.float32],
    flows: NDArray[np.float32],  # (row, flow, column)
    earlier_score_flows: NDArray[np.float32],  # (row, column)
    rows: bytes,
    /,
) -> None: ...
def compute_correlations(
    flows: NDArray[np.float32],
    column_count: int,
    rows: bytes,
    deviations: NDArray[np.float32],
    sums: Sequence[NDArray[np.float32]],
    snrs: NDArray[np.float32],
    max_snrs: tuple[float, float],
    min_outlier_deviations: float,
    max_result_deviations: float,
    /,
) -> list[tuple[float, float, float]]: ...
