"""A map on disk from 64-bit keys to 32-bit values, whose entries expire by whole days.

A value is its expiry day above a 16-bit payload, and a key has the largest of its stored values.
Each segment holds one expiry day, so expiry is a deletion and no merge exceeds a day's entries.
A segment with a damaged or unreadable file is written again, by a merge of that segment alone.
"""

import math
from bisect import bisect_left, bisect_right
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import islice

import numpy as np

from meshwell.native._filters import find_filter_matches
from meshwell.storage.errors import StorageError
from meshwell.storage.key_lookup import KEY_MULTIPLIER, KeyLookup, UnionFilter, build_union_filter
from meshwell.storage.key_segments import (
    MAX_KEY,
    PAYLOAD_BITS,
    SMALL_ENTRY_COUNT,
    Entries,
    KeySegment,
    KeySegmentLayout,
    LostRange,
    create_layout,
    merge_entries,
)
from meshwell.storage.merge_policy import count_entries, select_merge_sources
from meshwell.storage.segments import SegmentDirectory, SegmentTask

STEPS_PER_TASK = 16  # of a merge, which can take minutes and must not delay a flush
MERGE_RETRY_FLUSH_COUNT = 64  # until a merge as large as a failed one is tried again
MAX_START_BYTES = 2**26  # A start reads so much for the summaries itself, and tasks read more.
MIN_UNION_GROWTH = 8  # segments that a new union filter adds


class KeyStore:
    def __init__(
        self,
        directory: SegmentDirectory,
        layouts: Iterable[KeySegmentLayout],
        lost_ranges: Iterable[LostRange],
        create_segment_id: Callable[[], int],
    ) -> None:
        self._directory, self._create_segment_id = directory, create_segment_id
        self.lost_ranges = set(lost_ranges)  # Any thread may add to it.
        self._segments = [KeySegment(directory, item, self.lost_ranges.add) for item in layouts]
        self._unloaded = self._segments.copy()  # whose summaries may not be in memory yet
        if sum(layout.count_loaded_bytes() for layout in self.list_layouts()) <= MAX_START_BYTES:
            while self._unloaded:
                self._unloaded.pop().load_summary()
        self._union = UnionFilter()
        self._union_sources: list[KeySegment] = []  # or the segment whose summary a task loads
        self._lookup = KeyLookup(directory, self._segments, self._union)
        self.obsolete_segment_ids: list[int] = []
        self._merge_sources: list[KeySegment] = []
        self._merge_task: SegmentTask | None = None
        self._max_merge_entry_count, self._flushes_until_retry = math.inf, 0
        # The day and the number of damaged files at which no merge was due for these segments.
        self._idle_state: tuple[int, int] | None = None

    @property
    def is_loading(self) -> bool:
        """Whether a lookup would first have to load summaries."""
        return bool(self._unloaded)

    def list_layouts(self) -> list[KeySegmentLayout]:
        return [segment.layout for segment in self._segments]

    def create_reader(self) -> Callable[[bytes], dict[int, int]]:
        """Return a blocking function, for any thread, that finds id hashes' values by index."""
        if self._unloaded:
            return partial(_load_and_read_values, self._unloaded.copy(), self._lookup)
        return self._lookup.read_values

    def find_lost_ids(self, id_hashes: bytes) -> dict[int, int]:
        """Return, by index, the latest expiry day that each id's lost entry may have had."""
        if not self.lost_ranges:
            return {}
        keys = [id_hash * KEY_MULTIPLIER & MAX_KEY for id_hash in memoryview(id_hashes).cast("Q")]
        indexes, days = sorted(range(len(keys)), key=keys.__getitem__), dict[int, int]()
        keys.sort()
        for first_key, last_key, expiry_day, key_filter in self.lost_ranges.copy():
            found = set(indexes[bisect_left(keys, first_key) : bisect_right(keys, last_key)])
            if key_filter:
                filters = [memoryview(key_filter)]
                found &= set(find_filter_matches(filters, b"\0", id_hashes, KEY_MULTIPLIER))
            for index in found:
                days[index] = max(days.get(index, 0), expiry_day)
        return days

    def compute_lost_share(self) -> float:
        """Return the share of all possible keys that lie in a lost range without a filter."""
        key_count = next_key = 0
        ranges = [item[:2] for item in self.lost_ranges.copy() if not item.filter]
        for first_key, last_key in sorted(ranges):
            key_count += max(0, last_key + 1 - max(first_key, next_key))
            next_key = max(next_key, last_key + 1)
        return key_count / (MAX_KEY + 1)

    def write_segments(
        self,
        read_entries: Callable[[], Iterable[Entries]],
        day: int,
        segment_id: int,
        has_parity: bool = True,
    ) -> Callable[[], None]:
        """Write a segment per expiry day after `day`, with ids from `segment_id` on. Blocks.

        Return the function that adds them. `read_entries` yields in order, and is called for each
        segment. Without `has_parity`, one call writes all segments, and merges add it later.
        """
        counts = Counter[int]()
        for _, values in read_entries():
            days, day_counts = np.unique(values >> PAYLOAD_BITS, return_counts=True)
            counts.update(dict(zip(days.tolist(), day_counts.tolist(), strict=True)))
        segments = [
            self._create_segment(segment_id + index, expiry_day, day, count, has_parity)
            for index, (expiry_day, count) in enumerate(sorted(counts.items()))
            if expiry_day > day
        ]
        try:
            for group in [[segment] for segment in segments] if has_parity else [segments]:
                _write_by_day(group, read_entries())
        except StorageError:
            for segment in segments:
                for part in segment.parts:
                    self._directory.remove_segment(part.segment_id)
            raise
        return partial(self._add_segments, segments)

    def create_merge_task(self, day: int) -> SegmentTask | None:
        """Return a load, or steps of a merge or union. Call only while no other task is running."""
        self._union_sources = self._unloaded[:1]
        if self._unloaded:
            return partial(self._load_segment, self._unloaded[0])
        if (task := self._merge_task) is not None:
            self._merge_task = None
            return task
        if self._merge_sources:  # The merge failed, perhaps for lack of space.
            entry_count = count_entries(segment.layout for segment in self._merge_sources)
            self._max_merge_entry_count, self._merge_sources = entry_count // 2, []
            self._flushes_until_retry = MERGE_RETRY_FLUSH_COUNT
        if (state := (day, self._directory.count_faulty_files())) == self._idle_state:
            return None
        if not (layouts := self._select_sources(day)):
            if (task := self._create_union_task(day)) is None:
                self._idle_state = state
            return task
        self._merge_sources = [item for item in self._segments if item.layout in layouts]
        flush_day = max(layout.flush_day for layout in layouts)
        merged = self._create_segment(
            self._create_segment_id(), layouts[0].expiry_day, flush_day, count_entries(layouts)
        )
        parts = merge_entries([source.read_entries() for source in self._merge_sources])
        return partial(self._run_merge_steps, merged.write_entries(parts), merged)

    def remove_expired_segments(self, day: int) -> None:
        self.lost_ranges -= {item for item in self.lost_ranges.copy() if item.expiry_day <= day}
        expired = [item for item in self._segments if item.layout.expiry_day <= day]
        sources = self._merge_sources + self._union_sources  # A task may be reading them.
        if expired := [item for item in expired if item not in sources]:
            self._replace_segments(expired, [])
            parts = (part for segment in expired for part in segment.parts)
            self._directory.redundant_segment_ids.update(part.segment_id for part in parts)

    def _load_segment(self, segment: KeySegment) -> Callable[[], None]:
        segment.load_summary()
        return partial(self._unloaded.remove, segment)

    def _select_sources(self, day: int) -> list[KeySegmentLayout]:
        max_count = self._max_merge_entry_count
        rewrites = (
            [layout]
            for segment, layout in zip(self._segments, self.list_layouts(), strict=True)
            if segment.needs_rewrite() and layout.expiry_day > day
            if layout.entry_count <= max_count
        )
        return select_merge_sources(self.list_layouts(), day, max_count) or next(rewrites, [])

    def _create_union_task(self, day: int) -> SegmentTask | None:
        """The small segments of earlier days are many, and seldom change."""
        segments = [
            segment
            for segment, layout in zip(self._segments, self.list_layouts(), strict=True)
            if layout.flush_day < day < layout.expiry_day and layout.entry_count < SMALL_ENTRY_COUNT
        ]
        added_ids = {segment.layout.segment_id for segment in segments} - self._union.segment_ids
        if len(added_ids) < MIN_UNION_GROWTH:
            return None
        self._union_sources = segments
        return lambda: partial(self._set_union, build_union_filter(segments))

    def _set_union(self, union: UnionFilter) -> None:
        self._union, self._lookup = union, KeyLookup(self._directory, self._segments, union)

    def _create_segment(
        self,
        segment_id: int,
        expiry_day: int,
        flush_day: int,
        entry_count: int,
        has_parity: bool = True,
    ) -> KeySegment:
        layout = create_layout(segment_id, expiry_day, flush_day, entry_count)
        layout.data_file_count *= has_parity
        return KeySegment(self._directory, layout, self.lost_ranges.add, entry_count)

    def _add_segments(self, segments: list[KeySegment]) -> None:
        self._replace_segments([], segments)
        self._flushes_until_retry -= 1
        if self._flushes_until_retry <= 0:
            self._max_merge_entry_count = math.inf

    def _replace_segments(self, old: list[KeySegment], new: list[KeySegment]) -> None:
        """Readers keep the previous lookup."""
        self._segments = [item for item in self._segments if item not in old] + new
        self._unloaded[:] = [item for item in self._unloaded if item not in old]
        self._set_union(self._union)
        self.obsolete_segment_ids += [part.segment_id for segment in old for part in segment.parts]
        self._idle_state = None

    def _run_merge_steps(self, steps: Iterator[None], merged: KeySegment) -> Callable[[], None]:
        is_complete = len(list(islice(steps, STEPS_PER_TASK))) < STEPS_PER_TASK

        def apply_result() -> None:
            if is_complete:
                self._replace_segments(self._merge_sources, [merged])
                parity_parts = (x.parts[-1] for x in self._merge_sources if not x.needs_rewrite())
                self._directory.redundant_segment_ids.update(x.segment_id for x in parity_parts)
                self._merge_sources = []
            else:
                self._merge_task = partial(self._run_merge_steps, steps, merged)

        return apply_result


def _load_and_read_values(
    segments: Sequence[KeySegment], lookup: KeyLookup, id_hashes: bytes
) -> dict[int, int]:
    for segment in segments:
        segment.load_summary()
    return lookup.read_values(id_hashes)


def _write_by_day(segments: Sequence[KeySegment], entries: Iterable[Entries]) -> None:
    parts = deque[Entries | None]()
    writers = [item.write_entries(iter(parts.popleft, None)) for item in segments]
    for keys, values in entries:
        for segment, writer in zip(segments, writers, strict=True):
            is_selected = values >> PAYLOAD_BITS == segment.layout.expiry_day
            parts.append(Entries(keys[is_selected], values[is_selected]))
            next(writer)
    for writer in writers:
        parts.append(None)
        list(writer)
