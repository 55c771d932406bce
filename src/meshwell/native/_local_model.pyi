import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import ByteArray, Float32Array, Float64Array, IndexArray, IntArray

# Counts the transactions by parameter. Returns the sampled rows.
def pack_rows(
    indexes: IndexArray | bytes,
    labels: ByteArray | bytes,
    id_hashes: NDArray[np.uint64] | bytes,
    transaction_times: Float64Array | bytes,  # minus its arrival for a joined row without a time
    report_times: Float64Array | bytes,
    arrival_times: Float64Array,
    rate: float,  # the share of the other rows that is sampled
    is_restated: bool,
    row_counts: NDArray[np.uint32],
    /,
) -> bytes: ...

# One step of a diagonal Kalman filter for each labelled row. Legitimate rows with a probability
# below `min_error` share one step per `min_error` of their sum. Returns the next sum.
# `drop_evidence[0]` is that of the rows since the last fraud. Over the threshold, none is used.
def filter_rows(
    indexes: IndexArray | bytes,
    labels: ByteArray | bytes,
    snapshot: Float32Array,
    weights: Float32Array,  # which are added to the snapshot
    variances: Float32Array,
    min_error: float,
    skipped_error: float,  # that sum
    drop_evidence: Float32Array,  # by parameter, the log likelihood ratio of a drop of its rate
    drop_test: tuple[int, float, float, float, float],  # the field (0 for none), and DROP_TEST
    /,
) -> float: ...

# Two passes of eight diagonal Kalman filters, which are the last axis of the last three arrays.
# An index of 0 in a field other than the first stands for no parameter.
# local_model/replay.py describes the rest. This function releases the GIL.
def replay_rows(
    indexes: IndexArray,
    sources: IndexArray,
    terms: NDArray[np.void],
    others_shares: Float32Array,
    field_bounds: IntArray,
    groups: IntArray,
    ends: IntArray,  # for each of the last rows, how many rows its forecast uses
    constants: tuple[float, ...],
    drop_test: tuple[int, float, float, float, float],
    priors: Float32Array,  # by field, the variance and the decay rate; the variances are fitted
    estimates: Float32Array,  # by parameter, the mean and the variance
    forecasts: Float32Array,  # by group and row; group 0 has the sum of all fields
    /,
) -> None: ...
