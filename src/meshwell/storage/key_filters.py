"""Filters that match every key of a segment, and few other keys.

A small segment has a Bloom filter, whose probe reads one cache line. Large segments fill the
memory, so they have a ribbon filter, which at 10 bits per key has a fifth of the false matches.
"""

import math
import mmap
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from meshwell.native._filters import add_to_bloom_filter, build_ribbon_shard

FILTER_LINE_BYTES = 64
BLOOM_BITS_PER_KEY = 24
# By the key count that a segment is below. Each column halves the false matches; 0 selects Bloom.
RIBBON_COLUMN_COUNTS = {2**20: 0, 2**25: 11, math.inf: 9}
SHARD_SLOT_COUNT, SLOTS_PER_KEY = 32_768, 1.1
MIN_MAPPED_BYTES = 2**17


def allocate_filter_memory(byte_count: int) -> memoryview:
    """Return zeros that begin a cache line. Most of a probe's time is its address translation."""
    if byte_count < MIN_MAPPED_BYTES:
        memory = np.zeros(FILTER_LINE_BYTES + byte_count, np.uint8)
        return memory[-memory.ctypes.data % FILTER_LINE_BYTES :].data
    mapping = mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE)
    with suppress(OSError):  # a kernel without huge pages
        mapping.madvise(mmap.MADV_HUGEPAGE)  # Adjacent mappings share them.
    return memoryview(mapping)


def count_bloom_bytes(key_count: int, bits_per_key: int) -> int:
    return FILTER_LINE_BYTES * (1 + key_count * bits_per_key // (8 * FILTER_LINE_BYTES))


def select_filter_size(key_count: int) -> tuple[int, int]:
    """Return the byte count and the ribbon's column count."""
    column_count = next(count for limit, count in RIBBON_COLUMN_COUNTS.items() if key_count < limit)
    if column_count:
        shard_count = 1 + int(key_count * SLOTS_PER_KEY / SHARD_SLOT_COUNT)
        return shard_count * column_count * SHARD_SLOT_COUNT // 8, column_count
    return count_bloom_bytes(key_count, BLOOM_BITS_PER_KEY), 0


class FilterWriter:
    """Takes keys in ascending order. A ribbon's shard is built once all its keys are known."""

    def __init__(self, key_filter: memoryview, column_count: int) -> None:
        self._filter, self._column_count = key_filter, column_count
        self._shard_bytes = column_count * SHARD_SLOT_COUNT // 8
        self._shard_count = column_count and len(key_filter) // self._shard_bytes
        self._shard_index = 0
        self._pending_keys: list[NDArray[np.uint64]] = [np.zeros(0, np.uint64)]

    def add_keys(self, keys: NDArray[np.uint64]) -> None:
        if not self._column_count:
            add_to_bloom_filter(self._filter, keys)
        elif len(keys):
            self._pending_keys.append(keys)
            self._build_shards(self._find_shard_indexes(keys[-1:]).item())

    def complete_filter(self) -> None:
        self._build_shards(self._shard_count)

    def _find_shard_indexes(self, keys: NDArray[np.uint64]) -> NDArray[np.uint64]:
        return (keys >> np.uint64(32)) * np.uint64(self._shard_count) >> np.uint64(32)

    def _build_shards(self, end_index: int) -> None:
        if end_index > self._shard_index:
            keys = np.concatenate(self._pending_keys)
            indexes = np.arange(self._shard_index, end_index, dtype=np.uint64)
            ends = self._find_shard_indexes(keys).searchsorted(indexes, "right")
            *shards, remaining_keys = np.split(keys, ends)
            for index, shard_keys in zip(indexes.tolist(), shards, strict=True):
                shard = self._filter[index * self._shard_bytes : (index + 1) * self._shard_bytes]
                build_ribbon_shard(shard, self._column_count, shard_keys)
            self._shard_index, self._pending_keys = end_index, [remaining_keys]
