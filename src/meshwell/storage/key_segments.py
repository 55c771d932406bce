"""Immutable maps on disk from 64-bit keys to 16-bit payloads. A map's entries expire together.

Entries are sorted by key, and fill whole blocks but the last. A block is its keys, then its
payloads, little-endian. A summary follows, which stays in memory: a filter, then each block's
first key. A small segment's summary is not stored, but computed after a start. The filter only
saves reads: a match is checked on disk, so no result depends on it.

The blocks are stored in `stripes`, so entries are lost only if two files of a segment are damaged.
"""

import math
import threading
from bisect import bisect_right
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.storage.key_filters import (
    FilterWriter,
    allocate_filter_memory,
    select_filter_size,
)
from meshwell.storage.records import Count
from meshwell.storage.segments import SCAN_BYTES, Block, ReadResult, SegmentDirectory, SegmentShape
from meshwell.storage.stripes import list_part_shapes, scan_stripes, write_stripes

KeyArray = NDArray[np.uint64]

MAX_KEY = 2**64 - 1
PAYLOAD_BITS = 16  # A value is the expiry day above the payload.
BLOCK_CAPACITY = 204
BLOCK_DTYPE = np.dtype(
    [("keys", "<u8", BLOCK_CAPACITY), ("payloads", "<u2", BLOCK_CAPACITY), ("padding", "<u4")]
)
BLOCK_BYTES, PAYLOADS_OFFSET = BLOCK_DTYPE.itemsize, 8 * BLOCK_CAPACITY
SMALL_ENTRY_COUNT = 2**20
MAX_DATA_FILE_COUNT, MIN_ENTRIES_PER_FILE = 4, 1_000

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
    filter: bytes = b""  # If not empty, a Bloom filter of each of those keys.


class KeySegmentLayout(msgspec.Struct, array_like=True):
    segment_id: Count
    expiry_day: Count  # since 1970; the entries expire when it begins
    flush_day: Count  # when its newest entry left memory
    filter_bytes: Count
    entry_count: Count = 0
    data_file_count: Count = 0  # as in `list_part_shapes`
    ribbon_column_count: Count = 0  # 0 for a Bloom filter

    @property
    def is_summary_stored(self) -> bool:
        return self.entry_count >= SMALL_ENTRY_COUNT or not self.data_file_count

    def count_entry_blocks(self) -> int:
        return math.ceil(self.entry_count / BLOCK_CAPACITY)

    def count_summary_bytes(self) -> int:
        return self.filter_bytes + 8 * self.count_entry_blocks()

    def count_stored_summary_bytes(self) -> int:
        return self.count_summary_bytes() if self.is_summary_stored else 0

    def count_loaded_bytes(self) -> int:
        """Return how much `load_summary` reads."""
        return self.count_stored_summary_bytes() or BLOCK_BYTES * self.count_entry_blocks()

    def count_blocks(self) -> int:
        summary_block_count = math.ceil(self.count_stored_summary_bytes() / BLOCK_BYTES)
        return self.count_entry_blocks() + summary_block_count

    def list_shapes(self) -> list[SegmentShape]:
        shape = SegmentShape(self.segment_id, BLOCK_BYTES, self.count_blocks())
        return list_part_shapes(shape, self.data_file_count)


def create_layout(
    segment_id: int, expiry_day: int, flush_day: int, max_entry_count: int
) -> KeySegmentLayout:
    """Return the layout of an empty segment."""
    file_count = min(MAX_DATA_FILE_COUNT, 1 + max_entry_count // MIN_ENTRIES_PER_FILE)
    filter_bytes, column_count = select_filter_size(max_entry_count)
    return KeySegmentLayout(
        segment_id, expiry_day, flush_day, filter_bytes, 0, file_count, column_count
    )


def concatenate_blocks(groups: Iterable[Sequence[Block]]) -> Iterator[Block]:
    """Yield each intact group as one item, and the blocks of any other group singly."""
    for blocks in groups:
        yield from blocks if None in blocks else [b"".join(filter(None, blocks))]


def join_intact_blocks(
    parts: Iterable[Entries | None], on_loss: Callable[[int, int], object]
) -> Iterator[Entries]:
    """Pass `on_loss` the first and last key that each run of damaged blocks (None) may have had."""
    next_key, is_damaged = 0, False
    for entries in parts:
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
        self.parts, self._entry_block_count = layout.list_shapes(), layout.count_entry_blocks()
        size = layout.count_summary_bytes() + 8 * math.ceil(max_entry_count / BLOCK_CAPACITY)
        self._summary = allocate_filter_memory(size + BLOCK_BYTES)
        self._is_filter_complete, self._is_loaded, self._load_lock = True, False, threading.Lock()
        self.filter = self._summary[: layout.filter_bytes]
        self.column_count = layout.ribbon_column_count
        self._first_keys = self._summary[layout.filter_bytes : size].cast("Q")

    def load_summary(self) -> None:
        """Blocks, unless an earlier call has succeeded. Any thread may call it."""
        with self._load_lock:
            if not self._is_loaded:
                self._read_summary()
                self._is_loaded = True

    def _read_summary(self) -> None:
        """Read the summary in order. Compute it from the entries if it is damaged."""
        if not self.layout.is_summary_stored:
            self._compute_summary()
            return
        start, offset = self.layout.count_entry_blocks(), 0
        for blocks in scan_stripes(self._directory, self.parts, start, self.layout.count_blocks()):
            if None in blocks:
                self._compute_summary()
                return
            data = b"".join(filter(None, blocks))
            self._summary[offset : offset + len(data)] = data
            offset += len(data)

    def needs_rewrite(self) -> bool:
        """Return whether damage to one more file could lose entries."""
        is_faulty = any(self._directory.is_faulty(part.segment_id) for part in self.parts)
        return is_faulty or not self.layout.data_file_count

    def find_block_index(self, key: int) -> int:
        return bisect_right(self._first_keys, key, 1, self._entry_block_count) - 1

    def find_value(self, key: int, index: int, block: ReadResult) -> int:
        """Return 0 if `key` is absent, or if its block, which has `index`, is lost."""
        if not isinstance(block, bytes):
            ((block,),) = scan_stripes(self._directory, self.parts, index, index + 1)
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
        return join_intact_blocks(self._scan_entries(), self._report_loss)

    def write_entries(self, parts: Iterable[Entries]) -> Iterator[None]:
        """Write one of `parts` per iteration. The segment is usable when the iteration ends."""
        return write_stripes(self._directory, self.parts, self._encode_entries(parts))

    def _report_loss(self, first_key: int, last_key: int) -> None:
        is_kept = self._is_filter_complete and len(self.filter) <= MAX_LOST_FILTER_BYTES
        key_filter = self.filter.tobytes() if is_kept and not self.column_count else b""
        self._on_loss(LostRange(first_key, last_key, self.layout.expiry_day, key_filter))

    def _scan_entries(self) -> Iterator[Entries | None]:
        groups = scan_stripes(self._directory, self.parts, 0, self.layout.count_entry_blocks())
        return map(self._decode_blocks, concatenate_blocks(groups))

    def _decode_blocks(self, data: Block) -> Entries | None:
        if data is None:
            return None
        blocks = np.frombuffer(data, BLOCK_DTYPE)
        keys, values = blocks["keys"].ravel(), blocks["payloads"].ravel().astype(np.uint32)
        count = np.count_nonzero(keys)
        values |= np.uint32(self.layout.expiry_day << PAYLOAD_BITS)
        return Entries(keys[:count], values[:count])

    def _compute_summary(self) -> None:
        self._is_filter_complete = False  # It will lack the keys of lost blocks.
        first_keys, index, next_key = np.asarray(self._first_keys), 0, 0

        def index_blocks(parts: Iterable[Entries | None]) -> Iterator[Entries | None]:
            nonlocal index, next_key
            for entries in parts:
                keys = np.array([next_key], np.uint64) if entries is None else entries.keys
                block_keys = keys[::BLOCK_CAPACITY]
                first_keys[index : index + len(block_keys)] = block_keys
                index += len(block_keys)
                if entries is not None:
                    next_key = min(keys.item(-1) + 1, MAX_KEY)
                yield entries

        entry_count, writer = 0, FilterWriter(self.filter, self.column_count)
        for keys, _ in join_intact_blocks(index_blocks(self._scan_entries()), self._report_loss):
            writer.add_keys(keys)
            entry_count += len(keys)
        writer.complete_filter()
        self._is_filter_complete = entry_count == self.layout.entry_count

    def _encode_entries(self, parts: Iterable[Entries]) -> Iterator[bytes]:
        keys, values = np.zeros(0, np.uint64), np.zeros(0, np.uint32)
        writer = FilterWriter(self.filter, self.column_count)
        for part in parts:
            writer.add_keys(part.keys)
            keys, values = np.append(keys, part.keys), np.append(values, part.values)
            end = len(keys) - len(keys) % BLOCK_CAPACITY
            yield self._encode_blocks(keys[:end], values[:end])
            keys, values = keys[end:], values[end:]
        writer.complete_filter()
        yield self._encode_blocks(keys, values)
        self.parts = self.layout.list_shapes()
        self._entry_block_count = self.layout.count_entry_blocks()
        summary = self._summary[: self.layout.count_stored_summary_bytes()]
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
