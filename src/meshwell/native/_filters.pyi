"""A Bloom filter in lines of 64 bytes, and a homogeneous ribbon filter in shards of 32,768 slots.

A shard has `column_count` vectors of one bit per slot. A key selects some of 64 consecutive slots,
and matches if each vector has even parity in them. Each vector is a random solution of that
equation for all the shard's keys. Zero is a solution, so an overfull shard only matches more keys.
"""

import numpy as np
from numpy.typing import NDArray

def add_to_bloom_filter(filter: memoryview, keys: NDArray[np.uint64], /) -> None: ...
def build_ribbon_shard(shard: memoryview, column_count: int, keys: NDArray[np.uint64], /) -> None:
    """A key belongs to the shard with index `(key >> 32) * shard_count >> 32`."""

def find_filter_matches(
    filters: list[memoryview], column_counts: bytes, ids: bytes, multiplier: int, /
) -> list[int]:
    """Return `id_index * len(filters) + filter_index` wherever the key may have been added.

    The key is `id * multiplier % 2**64`. A Bloom filter's column count is 0.
    """
