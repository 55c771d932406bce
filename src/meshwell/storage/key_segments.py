"""Immutable maps on disk from 64-bit keys to 16-bit payloads. A map's entries expire together.

Entries are sorted by key, and fill whole blocks but the last. A block is its keys, then its
payloads, little-endian. A summary follows, which stays in memory: a Bloom filter, then each block's
first key. The filter only saves reads: a match is checked on disk, so no result depends on it.
"""

import math
from bisect import bisect_right
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.native._hash_table import add_to_filter
from meshwell.storage.records import Count
from meshwell.storage.segments import SCAN_BYTES, Block, SegmentDirectory, SegmentShape

KeyArray = NDArray[np.uint64]

MAX_KEY = 2**64 - 1
PAYLOAD_BITS = 16  # A value is the expiry day above the payload.
BLOCK_CAPACITY = 204
BLOCK_DTYPE = np.dtype(
    [("keys", "<u8", BLOCK_CAPACITY), ("payloads", "<u2", BLOCK_CAPACITY), ("padding", "<u4")]
)
BLOCK_BYTES, PAYLOADS_OFFSET = BLOCK_DTYPE.itemsize, 8 * BLOCK_CAPACITY
FILTER_LINE_BYTES = 64
# Bits per key, by the segment's entry count. Small segments are many, and large ones fill memory.
FILTER_BITS = {2**20: 24, 2**25: 14, math.inf: 10}

# A block of a small segment spans many keys, so its lost range keeps the filter.
MAX_LOST_FILTER_BYTES = 32 * 1_024


class Entries(NamedTuple):
    """Sorted by key."""

    keys: KeyArray
    values: NDArray[np.uint32]


class LostRange(NamedTuple):
    """Entries with keys from `first_key` to `last_key` may have been in damaged blocks."""

    first_key: int
    last_key: int
    expiry_day: int
    filter: bytes = b""  # If not empty, it matches each of those keys.


class KeySegmentLayout(msgspec.Struct, array_like=True):
    segment_id: Count
    expiry_day: Count  # since 1970; the entries expire when it begins
    flush_day: Count  # when its newest entry left memory
    filter_bytes: Count
    entry_count: Count = 0

    def count_entry_blocks(self) -> int:
        return math.ceil(self.entry_count / BLOCK_CAPACITY)

    def count_summary_bytes(self) -> int:
        return self.filter_bytes + 8 * self.count_entry_blocks()

    def get_shape(self) -> SegmentShape:
        summary_block_count = math.ceil(self.count_summary_bytes() / BLOCK_BYTES)
        block_count = self.count_entry_blocks() + summary_block_count
        return SegmentShape(self.segment_id, BLOCK_BYTES, block_count)


def compute_filter_bytes(entry_count: int) -> int:
    bit_count = next(bits for limit, bits in FILTER_BITS.items() if entry_count < limit)
    return FILTER_LINE_BYTES * (1 + entry_count * bit_count // (8 * FILTER_LINE_BYTES))


def join_intact_blocks(
    groups: Iterable[Sequence[Entries | None]], on_loss: Callable[[int, int], object]
) -> Iterator[Entries]:
    """Pass `on_loss` the first and last key that each run of damaged blocks (None) may have had."""
    next_key, is_damaged = 0, False
    for entries in chain.from_iterable(groups):
        if entries is None:
            is_damaged = True
        elif len(entries.keys):
            if is_damaged:
                on_loss(next_key, entries.keys.item(0) - 1)
            next_key, is_damaged = entries.keys.item(-1) + 1, False
            yield entries
    if is_damaged:
        on_loss(min(next_key, MAX_KEY), MAX_KEY)


class KeySegment:
    def __init__(
        self,
        directory: SegmentDirectory,
        layout: KeySegmentLayout,
        on_loss: Callable[[LostRange], object],
        max_entry_count: int = 0,
    ) -> None:
        """The summary is empty until `load_summary`, or `write_entries` of `max_entry_count`."""
        self.layout, self._directory, self._on_loss = layout, directory, on_loss
        self.shape, self._entry_block_count = layout.get_shape(), layout.count_entry_blocks()
        size = layout.count_summary_bytes() + 8 * math.ceil(max_entry_count / BLOCK_CAPACITY)
        memory = np.zeros(FILTER_LINE_BYTES + size + BLOCK_BYTES, np.uint8)
        self._summary = memory[-memory.ctypes.data % FILTER_LINE_BYTES :].data  # cache-aligned
        self._is_filter_complete = True
        self.filter = self._summary[: layout.filter_bytes]
        self._first_keys = self._summary[layout.filter_bytes : size].cast("Q")

    def load_summary(self) -> None:
        """Read the summary in order. Compute it from the entries if it is damaged."""
        start, offset = self.layout.count_entry_blocks(), 0
        for blocks in self._directory.scan_blocks(self.shape, start, self.shape.block_count):
            if None in blocks:
                self._compute_summary()
                return
            data = b"".join(filter(None, blocks))
            self._summary[offset : offset + len(data)] = data
            offset += len(data)

    def find_block_index(self, key: int) -> int:
        return bisect_right(self._first_keys, key, 1, self._entry_block_count) - 1

    def find_value(self, key: int, index: int, block: Block) -> int:
        """Return 0 if `key` is absent, or if its block, which has `index`, is damaged."""
        if block is None:
            is_last = index + 1 >= self._entry_block_count
            last_key = MAX_KEY if is_last else self._first_keys[index + 1] - 1
            self._report_loss(self._first_keys[index], last_key)
            return 0
        key_bytes = key.to_bytes(8, "little")
        offset = block.find(key_bytes, 0, PAYLOADS_OFFSET)
        while offset > 0 and offset % 8:  # a match across two keys
            offset = block.find(key_bytes, offset + 1, PAYLOADS_OFFSET)
        if offset < 0 or not key:  # 0 is the padding of the last block
            return 0
        start = PAYLOADS_OFFSET + offset // 4
        payload = int.from_bytes(block[start : start + 2], "little")
        return self.layout.expiry_day << PAYLOAD_BITS | payload

    def read_entries(self) -> Iterator[Entries]:
        groups = (
            list(map(self._decode_blocks, blocks))
            if None in blocks
            else [self._decode_blocks(b"".join(filter(None, blocks)))]
            for blocks in self._scan_entry_blocks()
        )
        return join_intact_blocks(groups, self._report_loss)

    def write_entries(self, parts: Iterable[Entries]) -> Iterator[None]:
        """Write one of `parts` per iteration. The segment is usable when the iteration ends."""
        chunks = self._encode_entries(parts)
        return self._directory.write_segment(self.layout.segment_id, BLOCK_BYTES, chunks)

    def _report_loss(self, first_key: int, last_key: int) -> None:
        is_kept = self._is_filter_complete and len(self.filter) <= MAX_LOST_FILTER_BYTES
        key_filter = self.filter.tobytes() if is_kept else b""
        self._on_loss(LostRange(first_key, last_key, self.layout.expiry_day, key_filter))

    def _scan_entry_blocks(self) -> Iterator[list[Block]]:
        return self._directory.scan_blocks(self.shape, 0, self.layout.count_entry_blocks())

    def _decode_blocks(self, data: Block) -> Entries | None:
        if data is None:
            return None
        blocks = np.frombuffer(data, BLOCK_DTYPE)
        keys, values = blocks["keys"].ravel(), blocks["payloads"].ravel().astype(np.uint32)
        count = np.count_nonzero(keys)
        values |= np.uint32(self.layout.expiry_day << PAYLOAD_BITS)
        return Entries(keys[:count], values[:count])

    def _compute_summary(self) -> None:
        self._is_filter_complete = False  # It will lack the keys of damaged blocks.
        for keys, _ in self.read_entries():
            add_to_filter(self.filter, keys)
        next_key = 0
        for index, block in enumerate(chain.from_iterable(self._scan_entry_blocks())):
            self._first_keys[index] = next_key
            if (entries := self._decode_blocks(block)) is not None:
                self._first_keys[index] = entries.keys.item(0)
                next_key = min(entries.keys.item(-1) + 1, MAX_KEY)

    def _encode_entries(self, parts: Iterable[Entries]) -> Iterator[bytes]:
        keys, values = np.zeros(0, np.uint64), np.zeros(0, np.uint32)
        for part in parts:
            add_to_filter(self.filter, part.keys)
            keys, values = np.append(keys, part.keys), np.append(values, part.values)
            end = len(keys) - len(keys) % BLOCK_CAPACITY
            yield self._encode_blocks(keys[:end], values[:end])
            keys, values = keys[end:], values[end:]
        yield self._encode_blocks(keys, values)
        self.shape = self.layout.get_shape()
        self._entry_block_count = self.layout.count_entry_blocks()
        summary = self._summary[: self.layout.count_summary_bytes()]
        step = BLOCK_BYTES * max(1, SCAN_BYTES // BLOCK_BYTES)
        for start in range(0, len(summary), step):
            yield summary[start : start + step].tobytes()

    def _encode_blocks(self, keys: KeyArray, values: NDArray[np.uint32]) -> bytes:
        blocks = np.zeros(math.ceil(len(keys) / BLOCK_CAPACITY), BLOCK_DTYPE)
        for name, column in (("keys", keys), ("payloads", values.astype(np.uint16))):
            padding = np.zeros(-len(keys) % BLOCK_CAPACITY, column.dtype)
            blocks[name] = np.append(column, padding).reshape(-1, BLOCK_CAPACITY)
        start = self.layout.count_entry_blocks()
        np.asarray(self._first_keys)[start : start + len(blocks)] = keys[::BLOCK_CAPACITY]
        self.layout.entry_count += len(keys)
        return blocks.tobytes()


def merge_entries(readers: Iterable[Iterator[Entries]]) -> Generator[Entries, None, None]:
    """Yield the entries of all `readers` in order, with each key's largest value."""
    heads = {reader: head for reader in readers if (head := next(reader, None))}
    while heads:
        # No reader has a key up to `last_key` outside its head.
        last_key, parts = min(head.keys[-1] for head in heads.values()), []
        for reader, (keys, values) in list(heads.items()):
            end = keys.searchsorted(last_key, "right")
            parts.append((keys[:end], values[:end]))
            if head := Entries(keys[end:], values[end:]) if end < len(keys) else next(reader, None):
                heads[reader] = head
            else:
                del heads[reader]
        keys, values = map(np.concatenate, zip(*parts, strict=True))
        order = keys.argsort(kind="stable")
        keys, values = keys[order], values[order]
        if not (is_first := np.append(True, keys[1:] != keys[:-1])).all():
            keys, values = keys[is_first], np.maximum.reduceat(values, np.flatnonzero(is_first))
        yield Entries(keys, values)
