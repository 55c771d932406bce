"""Reads version 2 of the key segments, whose values are an expiry hour above 8 flags.

Entries are sorted by key. A block is 85 keys, then their values, and unused slots have the value 0.
A Bloom filter follows the blocks, and is not needed.
"""

from collections.abc import Callable, Iterator

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.storage.key_segments import (
    PAYLOAD_BITS,
    Entries,
    concatenate_blocks,
    join_intact_blocks,
)
from meshwell.storage.records import Count
from meshwell.storage.segments import Block, SegmentDirectory, SegmentShape

_BLOCK_DTYPE = np.dtype([("keys", "<u8", 85), ("values", "<u4", 85)])
_FILTER_BLOCK_ENTRY_COUNT = 315


class Version2Layout(msgspec.Struct, array_like=True):
    segment_id: Count
    bucket_count: Count
    entry_count: Count
    block_count: Count  # before the filter

    def get_shape(self) -> SegmentShape:
        block_count = self.block_count + 1 + self.entry_count // _FILTER_BLOCK_ENTRY_COUNT
        return SegmentShape(self.segment_id, _BLOCK_DTYPE.itemsize, block_count)


def convert_values(values: NDArray[np.uint32]) -> NDArray[np.uint32]:
    """Round each expiry up to a day. 0 stays 0."""
    days = np.minimum((values >> 8) // 24 + (values != 0), 2 ** (32 - PAYLOAD_BITS) - 1)
    return np.asarray(days << PAYLOAD_BITS | values & 0xFF, np.uint32)


def read_entries(
    directory: SegmentDirectory, layout: Version2Layout, on_loss: Callable[[int, int], object]
) -> Iterator[Entries]:
    groups = directory.scan_blocks(layout.get_shape(), 0, layout.block_count)
    return join_intact_blocks(map(_decode_blocks, concatenate_blocks(groups)), on_loss)


def _decode_blocks(data: Block) -> Entries | None:
    if data is None:
        return None
    blocks = np.frombuffer(data, _BLOCK_DTYPE)
    is_used = blocks["values"] != 0
    return Entries(blocks["keys"][is_used], convert_values(blocks["values"][is_used]))
