from meshwell.arrays import ByteArray, Float32Array, Float64Array, IndexArray

def train_batch(
    parameters: Float64Array,
    variances: Float64Array,
    sums: Float64Array,
    indexes: IndexArray,
    labels: ByteArray,
    field_count: int,
    drift_variance: float,
    max_newton_fraction: float,
    /,
) -> None: ...
def sum_losses(
    table: Float32Array,
    indexes: IndexArray,
    targets: Float64Array,
    mean_logits: Float64Array,
    field_count: int,
    sums: Float64Array,
    /,
) -> None: ...
