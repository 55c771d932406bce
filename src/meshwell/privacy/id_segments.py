"""Immutable maps from 64-bit keys to nonzero 32-bit values, in memory and on disk.

On disk, entries are sorted by key. A key's block is proportional to the key, and entries that do
not fit there continue in the next block, so a lookup needs no index and about one read. A block is
its keys, then its values, little-endian. A Bloom filter follows the blocks. It only saves reads: a
match is always checked on disk, so no result depends on other keys. It is mapped, so it takes
only page cache, which the kernel can reclaim.
"""

import math
from collections.abc import Generator, Iterator, Sequence
from itertools import chain, compress
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.native._hash_table import add_to_filter, find_filter_matches
from meshwell.storage.records import Count
from meshwell.storage.segments import SegmentDirectory, SegmentReader, SegmentShape

KeyArray = NDArray[np.uint64]
ValueArray = NDArray[np.uint32]

KEY_MULTIPLIER = 0x9E3779B97F4A7C15  # odd, so distinct id hashes have distinct keys
BLOCK_CAPACITY, MEAN_BLOCK_ENTRY_COUNT = 85, 68
BLOCK_DTYPE = np.dtype([("keys", "<u8", BLOCK_CAPACITY), ("values", "<u4", BLOCK_CAPACITY)])
BLOCK_BYTES, VALUES_OFFSET = BLOCK_DTYPE.itemsize, 8 * BLOCK_CAPACITY
STEP_BLOCK_COUNT = 128  # bounds the memory of a merge, and how long it delays other tasks
FILTER_BLOCK_BYTES = 1_024  # BLOCK_BYTES and the segment's checksum
FILTER_BLOCK_ENTRY_COUNT = 315  # gives about 0.03% false matches


class Entries(NamedTuple):
    """Sorted by key."""

    keys: KeyArray
    values: ValueArray

    @property
    def entry_count(self) -> int:
        return len(self.keys)

    def find_values(self, id_hashes: bytes) -> list[tuple[int, int]]:
        """Return the index and the value of each id that is present."""
        keys = np.frombuffer(id_hashes, np.uint64) * np.uint64(KEY_MULTIPLIER)
        indexes = np.minimum(self.keys.searchsorted(keys), len(self.keys) - 1)
        rows = np.flatnonzero(self.keys[indexes] == keys)
        return list(zip(rows.tolist(), self.values[indexes[rows]].tolist(), strict=True))

    def read_entries(self) -> Iterator["Entries"]:
        step = STEP_BLOCK_COUNT * MEAN_BLOCK_ENTRY_COUNT
        for start in range(0, len(self.keys), step):
            yield Entries(self.keys[start : start + step], self.values[start : start + step])


class IdSegmentLayout(msgspec.Struct, array_like=True):
    segment_id: Count
    bucket_count: Count  # the blocks over which the keys are spread
    entry_count: Count = 0
    block_count: Count = 0  # before the filter

    @property
    def filter_block_count(self) -> int:
        return 1 + self.entry_count // FILTER_BLOCK_ENTRY_COUNT

    def get_shape(self) -> SegmentShape:
        return SegmentShape(
            self.segment_id, BLOCK_BYTES, self.block_count + self.filter_block_count
        )


class IdSegment:
    """Every method reads the disk."""

    def __init__(self, directory: SegmentDirectory, layout: IdSegmentLayout) -> None:
        self.layout, self.entry_count = layout, layout.entry_count
        self._directory = directory
        self._filter = directory.map_blocks(layout.get_shape(), layout.block_count)

    def find_values(self, id_hashes: bytes) -> list[tuple[int, int]]:
        """Return the index and the value of each id that is present."""
        is_match = find_filter_matches(self._filter, id_hashes, KEY_MULTIPLIER)
        if 1 not in is_match:
            return []
        candidates = compress(enumerate(memoryview(id_hashes).cast("Q")), is_match)
        with self._directory.open_reader(self.layout.segment_id, BLOCK_BYTES) as reader:
            return [
                (row, value)
                for row, id_hash in candidates
                if (value := self._read_value(reader, id_hash * KEY_MULTIPLIER % 2**64))
            ]

    def read_entries(self) -> Iterator[Entries]:
        return _read_entries(self._directory, self.layout)

    def _read_value(self, reader: SegmentReader, key: int) -> int:
        """Return 0 if `key` is absent."""
        key_bytes, bucket = key.to_bytes(8, "little"), (key >> 32) * self.layout.bucket_count >> 32
        for index in range(bucket, self.layout.block_count if key else 0):
            block = reader.read_blocks(index, index + 1)
            offset = block.find(key_bytes, 0, VALUES_OFFSET)
            while offset > 0 and offset % 8:  # a match across two keys
                offset = block.find(key_bytes, offset + 1, VALUES_OFFSET)
            if offset >= 0:
                start = VALUES_OFFSET + offset // 2
                return int.from_bytes(block[start : start + 4], "little")
            if block.endswith(bytes(4)):  # not full
                break
        return 0


def write_id_segment(
    directory: SegmentDirectory,
    segment_id: int,
    sources: Sequence[Entries | IdSegment],
    min_value: int,
) -> Generator[None, None, IdSegment]:
    """Merge `sources` in short steps. Keep each key's largest value, unless below `min_value`."""
    max_count = sum(source.entry_count for source in sources)
    layout = IdSegmentLayout(segment_id, math.ceil(max_count / MEAN_BLOCK_ENTRY_COUNT))
    chunks = chain(  # The filter is built from the written blocks, so it is never whole in memory.
        _encode_blocks(layout, _merge_sources(sources, min_value)),
        _encode_filter(layout, _read_entries(directory, layout)),
    )
    for _ in directory.write_segment(segment_id, BLOCK_BYTES, chunks):
        yield
    return IdSegment(directory, layout)


def _read_entries(directory: SegmentDirectory, layout: IdSegmentLayout) -> Iterator[Entries]:
    with directory.open_reader(layout.segment_id, BLOCK_BYTES) as reader:
        for start in range(0, layout.block_count, STEP_BLOCK_COUNT):
            data = reader.read_blocks(start, min(start + STEP_BLOCK_COUNT, layout.block_count))
            blocks = np.frombuffer(data, BLOCK_DTYPE)
            if (is_used := blocks["values"] != 0).any():
                yield Entries(blocks["keys"][is_used], blocks["values"][is_used])


def _merge_sources(sources: Sequence[Entries | IdSegment], min_value: int) -> Iterator[Entries]:
    readers = [source.read_entries() for source in sources]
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
        if (is_kept := values >= min_value).any():
            yield Entries(keys[is_kept], values[is_kept])


def _encode_blocks(layout: IdSegmentLayout, parts: Iterator[Entries]) -> Iterator[bytes]:
    """Yield the blocks, and count the entries and blocks in `layout`."""
    open_block, used_slot_count = np.zeros(1, BLOCK_DTYPE), 0
    for keys, values in parts:
        # Each entry takes the first free slot from the start of its bucket.
        ranks = np.arange(len(keys))
        buckets = (keys >> np.uint64(32)).view(np.int64) * layout.bucket_count >> 32
        first_slots = (buckets - layout.block_count) * BLOCK_CAPACITY
        slots = np.maximum.accumulate(np.maximum(first_slots - ranks, used_slot_count)) + ranks
        blocks = np.zeros(slots[-1] // BLOCK_CAPACITY + 1, BLOCK_DTYPE)
        for name, column in (("keys", keys), ("values", values)):
            elements = np.zeros(len(blocks) * BLOCK_CAPACITY, column.dtype)
            elements[:BLOCK_CAPACITY], elements[slots] = open_block[name], column
            blocks[name] = elements.reshape(-1, BLOCK_CAPACITY)
        open_block, used_slot_count = blocks[-1:], slots[-1] % BLOCK_CAPACITY + 1
        layout.entry_count += len(keys)
        layout.block_count += len(blocks) - 1
        yield blocks[:-1].tobytes()
    layout.block_count += 1
    yield open_block.tobytes()


def _encode_filter(layout: IdSegmentLayout, parts: Iterator[Entries]) -> Iterator[bytes]:
    block_count, open_index = layout.filter_block_count, 0
    open_block = np.zeros(FILTER_BLOCK_BYTES, np.uint8)
    for keys, _ in parts:
        last_index = (keys.item(-1) >> 32) * block_count >> 32
        blocks = np.zeros((last_index - open_index + 1, FILTER_BLOCK_BYTES), np.uint8)
        blocks[0] = open_block
        add_to_filter(blocks, open_index, block_count, keys)
        open_block, open_index = blocks[-1], last_index
        yield blocks[:-1, :BLOCK_BYTES].tobytes()
    yield open_block[:BLOCK_BYTES].tobytes() + bytes(BLOCK_BYTES * (block_count - open_index - 1))
