"""Finds ids in a fixed list of segments: probes their filters, and reads the blocks that match."""

from collections.abc import Sequence
from typing import NamedTuple

from meshwell.native._filters import add_to_bloom_filter, find_filter_matches
from meshwell.storage.key_filters import allocate_filter_memory, count_bloom_bytes
from meshwell.storage.key_segments import MAX_KEY, KeySegment
from meshwell.storage.segments import SegmentDirectory
from meshwell.storage.stripes import locate_block

KEY_MULTIPLIER = 0x9E3779B97F4A7C15  # odd, so distinct id hashes have distinct keys
LOOKUP_ID_COUNT = 2_000  # at a time; each may need a block in memory
UNION_BITS_PER_KEY = 8  # A false match costs only the probes of the segments' own filters.


class UnionFilter(NamedTuple):
    """One Bloom filter of many segments' keys. Their own filters are probed only if it matches."""

    segment_ids: frozenset[int] = frozenset()
    filter: memoryview = memoryview(b"")


def build_union_filter(segments: Sequence[KeySegment]) -> UnionFilter:
    """Blocks. A key that this cannot read is in a lost range."""
    key_count = sum(segment.layout.entry_count for segment in segments)
    union = allocate_filter_memory(count_bloom_bytes(key_count, UNION_BITS_PER_KEY))
    for segment in segments:
        for keys, _ in segment.read_entries():
            add_to_bloom_filter(union, keys)
    return UnionFilter(frozenset(segment.layout.segment_id for segment in segments), union)


class _FilterList:
    def __init__(self, segments: list[KeySegment]) -> None:
        self._segments, self._filters = segments, [segment.filter for segment in segments]
        self._column_counts = bytes(segment.column_count for segment in segments)

    def find_matches(self, id_hashes: bytes) -> list[tuple[int, KeySegment]]:
        matches = find_filter_matches(self._filters, self._column_counts, id_hashes, KEY_MULTIPLIER)
        count = len(self._segments)
        return [(match // count, self._segments[match % count]) for match in matches]


class KeyLookup:
    """Any thread may use it."""

    def __init__(
        self, directory: SegmentDirectory, segments: Sequence[KeySegment], union: UnionFilter
    ) -> None:
        covered = [item for item in segments if item.layout.segment_id in union.segment_ids]
        self._directory, self._union_filter = directory, union.filter if covered else None
        self._covered = _FilterList(covered)
        self._uncovered = _FilterList([item for item in segments if item not in covered])

    def read_values(self, id_hashes: bytes) -> dict[int, int]:
        """Return the largest value of each id that has one, by its index. Blocks."""
        hashes, values = memoryview(id_hashes).cast("Q"), dict[int, int]()
        for start in range(0, len(hashes), LOOKUP_ID_COUNT):
            candidates, requests = [], []
            part = id_hashes[8 * start : 8 * (start + LOOKUP_ID_COUNT)]
            for index, segment in self._find_matches(part):
                key = hashes[start + index] * KEY_MULTIPLIER & MAX_KEY
                block_index = segment.find_block_index(key)
                candidates.append((start + index, key, segment, block_index))
                requests.append(locate_block(segment.parts, block_index))
            if not requests:
                continue
            blocks = self._directory.read_scattered_blocks(requests)
            for (index, key, segment, block_index), block in zip(candidates, blocks, strict=True):
                if (value := segment.find_value(key, block_index, block)) > values.get(index, 0):
                    values[index] = value
        return values

    def _find_matches(self, id_hashes: bytes) -> list[tuple[int, KeySegment]]:
        matches = self._uncovered.find_matches(id_hashes)
        if self._union_filter is not None:
            indexes = find_filter_matches([self._union_filter], b"\0", id_hashes, KEY_MULTIPLIER)
            selected = b"".join([id_hashes[8 * index : 8 * index + 8] for index in indexes])
            matches += [
                (indexes[i], segment) for i, segment in self._covered.find_matches(selected)
            ]
        return matches
