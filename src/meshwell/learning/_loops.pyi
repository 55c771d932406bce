from numpy import int16, int32, int64
from numpy.typing import NDArray

from meshwell.arrays import Float32Array

def quantize(parameters: Float32Array, blocks: NDArray[int32], seed: int, /) -> bytes: ...
def dequantize(parameters: Float32Array, blocks: NDArray[int32], payload: bytes, /) -> None: ...
def mix(
    consensus: Float32Array,
    own_release: Float32Array,
    blocks: NDArray[int32],
    own_payload: bytes,
    neighbors: tuple[tuple[int, bytes, int, float, float], ...],
    accounts: dict[int, memoryview],
    spreads: NDArray[int16],
    shares: Float32Array,
    limits: bytes,
    round_index: int,
    /,
) -> None: ...
def apply_draw(
    increment: Float32Array,
    couplings: Float32Array,
    state: Float32Array,
    noised_residuals: Float32Array,
    consensus: Float32Array,
    snapshot: Float32Array,
    field_offsets: NDArray[int64],
    table: Float32Array,
    curvature_smoothing: float,
    /,
) -> None: ...
def add_sample(
    totals: Float32Array, consensus: Float32Array, increments: Float32Array, share: float, /
) -> None: ...
def update_average(
    average: Float32Array,
    state: Float32Array,
    sample_count: float,
    min_smoothing: float,
    rate: float,
    jump_variance: float,
    jump_per_noise: float,
    noise_smoothing: float,
    /,
) -> None: ...
def add_arrays(sums: Float32Array, first: Float32Array, second: Float32Array, /) -> None: ...
