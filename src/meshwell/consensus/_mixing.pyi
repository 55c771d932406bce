from numpy import int16, int32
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
