from meshwell.arrays import ByteArray, Float32Array, Float64Array, IndexArray

def learn_rows(
    state: Float32Array,
    snapshot: Float32Array,
    indexes: IndexArray | bytes,
    labels: ByteArray | bytes,
    /,
) -> tuple[float, float, float]: ...
def compute_logits(
    logits: Float64Array, state: Float32Array, snapshot: Float32Array, indexes: IndexArray, /
) -> None: ...
def add_drift(
    state: Float32Array,
    elapsed: float,
    means: tuple[float, float],
    variances: tuple[float, float],
    reversions: tuple[float, float],
    /,
) -> None: ...
