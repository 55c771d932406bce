from meshwell.arrays import ByteArray, Float32Array, IndexArray

# Writes each row's logits, and then trains on the row unless `labels` and `weights` are empty.
# Filter 0 adds its logit to the snapshot's, and filter 1 does not.
def run_filters(
    means: Float32Array,  # by parameter and filter
    variances: Float32Array,
    jump_odds: Float32Array,  # by parameter, level and filter
    blend_means: Float32Array,  # by filter
    blend_variances: Float32Array,
    jump_factors: tuple[float, float],  # by level
    jump_end_probability: float,
    min_blend: float,
    snapshot: Float32Array,
    indexes: IndexArray,
    labels: ByteArray,
    weights: Float32Array,  # a negative weight undoes an earlier row
    local_logits: Float32Array,
    snapshot_logits: Float32Array,
    alone_logits: Float32Array,
    /,
) -> None: ...
