import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import ByteArray, Float32Array, Float64Array, IndexArray, IntArray

# Counts the transactions by parameter. Returns the sampled rows.
# Each new fraud adds up to 1 to its `fraud_sums`, and their change to `weights`.
def pack_rows(
    indexes: IndexArray | bytes,
    labels: ByteArray | bytes,
    id_hashes: NDArray[np.uint64] | bytes,
    transaction_times: Float64Array | bytes,  # minus its arrival for a joined row without a time
    report_times: Float64Array | bytes,
    arrival_s: float,
    rate: float,  # the share of the other rows that is sampled
    is_restated: bool,
    row_counts: NDArray[np.uint32],
    weights: Float32Array,
    fraud_sums: Float32Array,  # by half-life and parameter
    coefficients: Float32Array,  # of log(fraud_sums), by half-life and field
    timing: tuple[float, float, float],  # the usual delay, and both half-lives per second of more
    /,
) -> bytes: ...

# Move the sums toward `prior`, and add the change of their logarithms to `weights`. A sum whose
# coefficient is 0 has no effect, and is skipped.
def decay_sums(
    fraud_sums: Float32Array,
    weights: Float32Array,
    coefficients: Float32Array,
    field_sizes: bytes,  # uint32
    factors: tuple[float, float],  # the share that remains, by half-life
    prior: float,
    /,
) -> None: ...

# One step of a diagonal Kalman filter for each labelled row. Legitimate rows with a probability
# below `min_error` share one step per `min_error` of their sum. Returns the next `skipped_error`.
def filter_rows(
    indexes: IndexArray | bytes,
    labels: ByteArray | bytes,
    snapshot: Float32Array,
    snapshot_factor: float,
    weights: Float32Array,  # which are added to the snapshot's share
    variances: Float32Array,
    min_error: float,
    skipped_error: float,
    drop_evidence: Float32Array,  # by parameter, the log likelihood ratio of a drop of its rate
    # The tested field (0 for none), the ratio of a drop, the evidence that applies it, and the
    # parameter's variance afterwards.
    drop_test: tuple[int, float, float, float],
    /,
) -> float: ...

# Block coordinate descent on four ridge regressions, which are the last axis of each Float32Array
# except `labels`. This function and the following ones release the GIL.
def fit_regressions(
    columns: IndexArray,  # by field and row
    field_bounds: IntArray,
    labels: Float32Array,
    row_weights: Float32Array,
    odds: Float32Array,  # by row; they follow `weights`
    weights: Float32Array,
    field_variances: Float32Array,
    variance_range: tuple[float, float],
    sweep_count: int,
    /,
) -> None: ...

# Adds `weights[columns].sum(0)` to `sums`. Both have four lanes.
def sum_weights(columns: IndexArray, weights: Float32Array, sums: Float32Array, /) -> None: ...

# Adds each row's `terms` to the `sums` of its parameters. A query gets its parameters' ratios of
# observed to expected frauds from the first `ends[query]` rows.
def replay_ratios(
    added_columns: IndexArray,
    terms: Float32Array,  # by row: observed at both half-lives, then expected at both
    query_columns: IndexArray,
    ends: IntArray,
    priors: Float32Array,  # by half-life and query; added to both sides of a ratio
    smoothing: Float32Array,  # the factors on each parameter's expected sum, then on the total
    sums: Float32Array,
    ratios: Float32Array,  # by field, half-life and query
    /,
) -> None: ...
