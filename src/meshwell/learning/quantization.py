"""The encoding of a release's parameters.

Each field is split into blocks of at most 128 parameters. A block is one byte that gives its step,
then its values as multiples of that step, centered on zero. A field that fits in one block is
active in many rows, so it gets 8 bits per value. The others get 4. Rounding is stochastic and
unbiased. Every byte string of the right length decodes to finite values.
"""

from collections.abc import Sequence

import numpy as np

from meshwell.arrays import Float32Array
from meshwell.learning import _loops

BLOCK_SIZE = 128
MAX_WIDE_FIELD_SIZE = BLOCK_SIZE


class Quantizer:
    def __init__(self, field_sizes: Sequence[int]) -> None:
        self.field_sizes = field_sizes
        blocks = []
        start = self.payload_bytes = 0
        for field_size in field_sizes:
            is_wide = field_size <= MAX_WIDE_FIELD_SIZE
            for remaining_count in range(field_size, 0, -BLOCK_SIZE):
                count = min(remaining_count, BLOCK_SIZE)
                blocks.append((start, count, is_wide, self.payload_bytes))
                start += count
                self.payload_bytes += 1 + (count if is_wide else (count + 1) // 2)
        self._parameter_count = start
        self.blocks = np.array(blocks, np.int32)  # the Block struct of quantization.h

    def encode_parameters(self, parameters: Float32Array, rounding_seed: int) -> bytes:
        return _loops.quantize(parameters, self.blocks, rounding_seed)

    def decode_parameters(self, payload: bytes) -> Float32Array:
        parameters = np.empty(self._parameter_count, np.float32)
        _loops.dequantize(parameters, self.blocks, payload)
        return parameters
