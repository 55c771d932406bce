"""Version 2 of the known ids, whose values are an expiry hour above 8 flags.

Entries are sorted by key. A block is 85 keys, then their values, and unused slots have the value 0.
A Bloom filter follows the blocks, and is not needed.
"""

import secrets
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshwell.privacy import LedgerRecord
from meshwell.privacy.id_memory import DAY_S, MAX_DAY, IdMemoryState
from meshwell.privacy.id_retention import LONG_RETENTION_S
from meshwell.privacy.ledger_record import MAX_FUTURE_S
from meshwell.storage.key_segments import (
    PAYLOAD_BITS,
    Entries,
    LostRange,
    concatenate_blocks,
    join_intact_blocks,
)
from meshwell.storage.key_store import KeyStore
from meshwell.storage.segments import Block, SegmentDirectory, SegmentShape

_BLOCK_DTYPE = np.dtype([("keys", "<u8", 85), ("values", "<u4", 85)])
_FILTER_BLOCK_ENTRY_COUNT = 315


class _Layout(NamedTuple):
    segment_id: int
    bucket_count: int
    entry_count: int
    block_count: int  # before the filter

    def get_shape(self) -> SegmentShape:
        block_count = self.block_count + 1 + self.entry_count // _FILTER_BLOCK_ENTRY_COUNT
        return SegmentShape(self.segment_id, _BLOCK_DTYPE.itemsize, block_count)


def convert_values(values: NDArray[np.uint32]) -> NDArray[np.uint32]:
    """Round each expiry up to a day. 0 stays 0."""
    days = np.minimum((values >> 8) // 24 + (values != 0), 2 ** (32 - PAYLOAD_BITS) - 1)
    return np.asarray(days << PAYLOAD_BITS | values & 0xFF, np.uint32)


def list_segments(state: IdMemoryState) -> list[SegmentShape]:
    return [_Layout(*fields).get_shape() for fields in state.version_2_segments]


def rewrite_segments(
    state: IdMemoryState, directory: SegmentDirectory, record: LedgerRecord
) -> IdMemoryState:
    """Return `state` with new segments. Keep the old files until a checkpoint has the result."""
    create_segment_id = partial(secrets.randbits, 56)
    store = KeyStore(directory, [], [], create_segment_id)
    max_expiry_s = record.agreed_time_s + MAX_FUTURE_S + LONG_RETENTION_S + DAY_S
    max_expiry_day = min(int(max_expiry_s / DAY_S), MAX_DAY) + 1

    def add_lost_range(first_key: int, last_key: int) -> None:
        store.lost_ranges.add(LostRange(first_key, last_key, max_expiry_day))

    for fields in state.version_2_segments:
        layout = _Layout(*fields)
        read_entries = partial(_read_entries, directory, layout, add_lost_range)
        store.write_segments(read_entries, 0, create_segment_id(), has_parity=False)()
    return IdMemoryState([], (), store.list_layouts(), state.tables, sorted(store.lost_ranges))


def _read_entries(
    directory: SegmentDirectory, layout: _Layout, on_loss: Callable[[int, int], object]
) -> Iterator[Entries]:
    groups = directory.scan_blocks(layout.get_shape(), 0, layout.block_count)
    return join_intact_blocks(map(_decode_blocks, concatenate_blocks(groups)), on_loss)


def _decode_blocks(data: Block) -> Entries | None:
    if data is None:
        return None
    blocks = np.frombuffer(data, _BLOCK_DTYPE)
    is_used = blocks["values"] != 0
    return Entries(blocks["keys"][is_used], convert_values(blocks["values"][is_used]))
