"""Finds ids in a fixed list of segments: probes their filters, and reads the blocks that match."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from meshwell.native._filters import add_to_bloom_filter, find_filter_matches
from meshwell.storage.key_filters import allocate_filter_memory, count_bloom_bytes
from meshwell.storage.key_segments import MAX_KEY, KeySegment
from meshwell.storage.segments import SegmentDirectory
from meshwell.storage.stripes import locate_block

KEY_MULTIPLIER = 0x9E3779B97F4A7C15  # odd, so distinct id hashes have distinct keys
LOOKUP_ID_COUNT, MAX_READ_BLOCK_COUNT = 5_000, 2_000  # in memory at a time
UNION_BITS_PER_KEY = 8  # A false match costs only the probes of the segments' own filters.


class UnionFilter(NamedTuple):
    """One Bloom filter of many segments' keys. Their own filters are probed only if it matches."""

    segment_ids: frozenset[int] = frozenset()
    filter: memoryview = memoryview(b"")


def build_union_filter(segments: Sequence[KeySegment]) -> UnionFilter:
    """Blocks. A key of a damaged block is in a lost range."""
    key_count = sum(segment.layout.entry_count for segment in segments)
    union = allocate_filter_memory(count_bloom_bytes(key_count, UNION_BITS_PER_KEY))
    for segment in segments:
        for keys, _ in segment.read_entries():
            add_to_bloom_filter(union, keys)
    return UnionFilter(frozenset(segment.layout.segment_id for segment in segments), union)


class KeyLookup:
    """Any thread may use it."""

    def __init__(
        self, directory: SegmentDirectory, segments: Sequence[KeySegment], union: UnionFilter
    ) -> None:
        covered = [item for item in segments if item.layout.segment_id in union.segment_ids]
        self._directory = directory
        self._covered = KeyLookup(directory, covered, UnionFilter()) if covered else None
        self._segments = [item for item in segments if item not in covered]
        # The union filter is last, and stands for all covered segments.
        self._filters = [item.filter for item in self._segments] + [union.filter] * bool(covered)
        column_counts = bytes(segment.column_count for segment in self._segments)
        self._column_counts = column_counts.ljust(len(self._filters), b"\0")

    def read_values(self, id_hashes: bytes) -> dict[int, int]:
        """Return the largest value of each id that has one, by its index. Blocks."""
        values: dict[int, int] = {}
        for start in range(0, len(id_hashes) // 8, LOOKUP_ID_COUNT):
            part = id_hashes[8 * start : 8 * (start + LOOKUP_ID_COUNT)]
            matches = find_filter_matches(self._filters, self._column_counts, part, KEY_MULTIPLIER)
            if matches:
                for index, value in self._read_matches(part, matches):
                    if value > values.get(start + index, 0):
                        values[start + index] = value
        return values

    def _read_matches(self, id_hashes: bytes, matches: list[int]) -> Iterator[tuple[int, int]]:
        """Yield an id's index and a value, or 0, for each segment that may have the id."""
        hashes, segments = memoryview(id_hashes).cast("Q"), self._segments
        # By segment and block. The ids of a resent file share blocks, and each is read once.
        candidates = defaultdict[tuple[int, int], list[tuple[int, int]]](list)
        union_indexes = []
        for match in matches:
            index, filter_index = divmod(match, len(self._filters))
            if filter_index == len(segments):
                union_indexes.append(index)
                continue
            key = hashes[index] * KEY_MULTIPLIER & MAX_KEY
            block_index = segments[filter_index].find_block_index(key)
            candidates[filter_index, block_index].append((index, key))
        locations = sorted(candidates)
        for start in range(0, len(locations), MAX_READ_BLOCK_COUNT):
            group = locations[start : start + MAX_READ_BLOCK_COUNT]
            blocks = self._directory.read_scattered_blocks(
                [locate_block(segments[item].parts, block_index) for item, block_index in group]
            )
            for (filter_index, block_index), block in zip(group, blocks, strict=True):
                for index, key in candidates[filter_index, block_index]:
                    yield index, segments[filter_index].find_value(key, block_index, block)
        if self._covered is not None:
            selected = b"".join([id_hashes[8 * index : 8 * index + 8] for index in union_indexes])
            for index, value in self._covered.read_values(selected).items():
                yield union_indexes[index], value
