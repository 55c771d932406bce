"""A map from id hashes to the time and parameter indexes of transactions, which expire by day.

New rows are in memory, where the batch log and its checkpoint make them durable, until they are
written to a segment. Segments of one day are merged. Of several rows with one id, a lookup returns
the last among those with the largest day, whichever segments have them.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import accumulate, count, groupby, islice
from weakref import WeakSet

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from meshwell.storage.errors import StorageError
from meshwell.storage.key_lookup import KEY_MULTIPLIER
from meshwell.storage.segments import PART_SHIFT, SegmentDirectory, SegmentShape, SegmentTask
from meshwell.storage.transaction_segments import (
    Rows,
    TransactionSegment,
    count_data_files,
    create_transaction_dtype,
    merge_rows,
    read_rows,
    search_segment,
    sort_rows,
    write_rows,
)

FLUSH_ROW_COUNT = 48_000
WRITTEN_ROW_COUNT = 4_096  # at a time. Larger temporary copies cause page faults.
MAX_CHECKPOINT_ROW_COUNT = 2_048  # More are flushed, so that only one checkpoint copies them.
MAX_MEMORY_ROW_COUNT = 20 * FLUSH_ROW_COUNT  # reached if segment writes hang or fail
FAN_IN, FINAL_TIER = 48, 2
STEPS_PER_TASK = 32  # of a merge, which can take minutes and must not delay a lookup
READ_BUFFER_BYTES = 8_000_000  # of `create_readers`, for all segments
MERGE_RETRY_FLUSH_COUNT = 16  # until a merge as large as a failed one is tried again


class TransactionStoreState(msgspec.Struct, frozen=True, array_like=True):
    segments: list[TransactionSegment] = []  # oldest first
    new_rows: bytes = b""  # of `create_transaction_dtype`, in the order of arrival

    def list_segments(self) -> list[SegmentShape]:
        return [shape for segment in self.segments for shape in segment.list_shapes()]

    def generate_segment_ids(self, start_s: float) -> Iterator[int]:
        """Yield ids for a process that starts on this state at `start_s`.

        Rows decide how many are needed, so they do not come from the source of the noise.
        """
        seed = xxh3_64_intdigest(msgspec.msgpack.encode((start_s, self.segments)))
        for number in count():
            yield xxh3_64_intdigest(number.to_bytes(8), seed) % 2**PART_SHIFT


class Search:
    """A lookup of some ids in the segments."""

    def __init__(self, id_hashes: NDArray[np.uint64], dtype: np.dtype[np.void]) -> None:
        keys, self.row_indexes = np.unique(_compute_keys(id_hashes), return_inverse=True)
        self.rows = np.zeros(len(keys), dtype)
        self.rows["key"] = keys
        self.is_complete = self.has_failed = False

    def add_newer_rows(self, rows: Rows) -> None:
        """`rows` is in the order of arrival, or sorted."""
        keys, all_keys = self.rows["key"].copy(), rows["key"].copy()
        if len(keys):
            matches = rows.compress(keys.take(keys.searchsorted(all_keys), mode="clip") == all_keys)
            self.rows = sort_rows(np.append(self.rows, matches))


def _compute_keys(id_hashes: NDArray[np.uint64]) -> NDArray[np.uint64]:
    return id_hashes * np.uint64(KEY_MULTIPLIER)


def _count_rows(segments: list[TransactionSegment]) -> int:
    return sum(segment.row_count for segment in segments)


def _find_longest_run(
    segments: list[TransactionSegment], max_row_count: float
) -> list[TransactionSegment]:
    """Return the most adjacent `segments` that have at most `max_row_count` rows together."""
    runs = []
    for start in range(len(segments)):
        totals = accumulate(segment.row_count for segment in segments[start:])
        runs.append(segments[start : start + sum(total <= max_row_count for total in totals)])
    return max(runs, key=len)


class TransactionStore:
    def __init__(
        self,
        state: TransactionStoreState,
        directory: SegmentDirectory,
        row_type: int | np.dtype[np.void],
        create_segment_id: Callable[[], int],
    ) -> None:
        """`row_type` is a transaction's number of fields, or any type with `key` and `day`."""
        self._directory, self._create_segment_id = directory, create_segment_id
        self.dtype = create_transaction_dtype(row_type) if isinstance(row_type, int) else row_type
        self._segments, self._new_rows = list(state.segments), bytearray(state.new_rows)
        self._flush_row_count = FLUSH_ROW_COUNT
        self._obsolete_segment_ids: list[int] = []
        self._searches: WeakSet[Search] = WeakSet()  # complete ones, which a flush updates
        self._merge_task: SegmentTask | None = None
        self._merge_row_count = 0  # of the merge in progress
        self._max_merge_row_count, self._flushes_until_retry = math.inf, 0
        # The first day and the number of damaged files at which these segments needed no task.
        self._idle_state: tuple[int, int] | None = None

    @property
    def is_full(self) -> bool:
        return len(self._new_rows) >= MAX_MEMORY_ROW_COUNT * self.dtype.itemsize

    @property
    def is_empty(self) -> bool:
        return not (self._new_rows or self._segments)

    def create_rows(
        self,
        id_hashes: NDArray[np.uint64],
        times_s: NDArray[np.float64],
        indexes: NDArray[np.uint16],
        day: int,
    ) -> Rows:
        rows = np.zeros(len(id_hashes), self.dtype)
        rows["key"], rows["time_s"] = _compute_keys(id_hashes), times_s
        rows["day"], rows["indexes"] = day, indexes
        return rows

    def add_rows(self, rows: Rows) -> None:
        self._new_rows += rows.tobytes()

    def count_rows(self) -> int:
        return _count_rows(self._segments) + len(self._new_rows) // self.dtype.itemsize

    def create_readers(self, first_day: int) -> list[Iterator[Rows]]:
        """Return the arguments of `merge_rows` for the present rows, at least from `first_day`."""
        new_rows = [np.frombuffer(bytes(self._new_rows), self.dtype)] if self._new_rows else []
        segments = [item for item in self._segments if item.last_day >= first_day]
        share = READ_BUFFER_BYTES / max(1, _count_rows(segments))  # Each read has as many keys.
        return [
            *(
                read_rows(self._directory, x, self.dtype, int(share * x.row_count))
                for x in segments
            ),
            map(sort_rows, new_rows),
        ]

    def start_search(self, id_hashes: NDArray[np.uint64]) -> Search:
        """Unless the result is complete, it needs `create_search_task`."""
        search = Search(id_hashes, self.dtype)
        if not self._segments:
            self._complete_search(search)
        return search

    def create_search_task(self, search: Search) -> SegmentTask:
        """Run it in sequence with the results of `create_write_task`."""
        return partial(self._run_search, search, self._segments.copy())

    def finish_search(self, search: Search) -> Rows:
        """Return the present row of each id of a complete `search`. An absent id's day is 0."""
        self._searches.discard(search)
        search.add_newer_rows(np.frombuffer(self._new_rows, self.dtype))
        return search.rows.take(search.row_indexes)

    def find_rows(self, id_hashes: NDArray[np.uint64], last_day: int) -> Rows:
        """Return the row of each id, none of which is from after `last_day`, or one with day 0.

        Blocks. Any thread may call it, but not during the deletion of segments. It may miss the
        rows of a concurrent `add_rows`.
        """
        search, new_rows = Search(id_hashes, self.dtype), bytes(self._new_rows)
        for segment in self._segments[::-1]:  # A flush adds its segment before it removes rows.
            if segment.first_day <= last_day:
                search_segment(self._directory, segment, search.rows)
        search.add_newer_rows(np.frombuffer(new_rows, self.dtype))
        return search.rows.take(search.row_indexes)

    def create_write_task(self, first_day: int) -> SegmentTask | None:
        """Return a flush or the next steps of a merge. Call only while no other task is running.

        Segments whose rows are all from before `first_day` are removed.
        """
        if len(self._new_rows) >= self._flush_row_count * self.dtype.itemsize:
            return partial(self._flush_rows, bytes(self._new_rows), self._create_segment_id())
        if (task := self._merge_task) is not None:
            self._merge_task = None
            return task
        if self._merge_row_count:  # The merge failed, perhaps for lack of space.
            self._max_merge_row_count, self._merge_row_count = self._merge_row_count // 2, 0
            self._flushes_until_retry = MERGE_RETRY_FLUSH_COUNT
        if (state := (first_day, self._directory.count_faulty_files())) == self._idle_state:
            return None
        if expired := [item for item in self._segments if item.last_day < first_day]:
            self._replace_segments(expired, [])
            shapes = (shape for segment in expired for shape in segment.list_shapes())
            self._directory.redundant_segment_ids.update(shape.segment_id for shape in shapes)
        sources, tier = self._select_merge()
        if not sources:
            self._idle_state = state
            return None
        merged = self._create_segment(
            self._create_segment_id(), sources[0].last_day, tier, _count_rows(sources)
        )
        merged.first_day = min(item.first_day for item in sources)
        readers = [read_rows(self._directory, item, self.dtype) for item in sources]
        steps = write_rows(self._directory, merged, merge_rows(readers, self.dtype))
        self._merge_row_count = _count_rows(sources)
        return partial(self._run_merge_steps, steps, sources, merged)

    def erase_rows(
        self, find_erased: Callable[[Rows], Rows], id_hashes: NDArray[np.uint64] | None = None
    ) -> None:
        """Blocks. With `id_hashes`, only the segments that have one of those are scanned.

        A faulty segment is also rewritten, because a damaged block may have such a row.
        """
        rows = np.frombuffer(self._new_rows, self.dtype)
        self._new_rows = bytearray(rows[~find_erased(rows)].tobytes())
        for old in self._segments.copy():
            parts: Iterable[Rows] = read_rows(self._directory, old, self.dtype)
            if id_hashes is not None:
                search_segment(self._directory, old, rows := Search(id_hashes, self.dtype).rows)
                parts = [rows[rows["day"] > 0]]
            if any(find_erased(rows).any() for rows in parts) or self._is_faulty(old):
                new = replace(old, segment_id=self._create_segment_id(), row_count=0)
                new.row_bytes, new.padding = self.dtype.itemsize, b""
                parts = merge_rows([read_rows(self._directory, old, self.dtype)], self.dtype)
                list(write_rows(self._directory, new, (x[~find_erased(x)] for x in parts)))
                self._replace_segments([old], [new] if new.row_count else [])

    def create_checkpoint(self) -> tuple[TransactionStoreState, list[int]]:
        """Return the state, and the ids of the segments that only earlier states refer to."""
        if len(self._new_rows) >= MAX_CHECKPOINT_ROW_COUNT * self.dtype.itemsize:
            self._flush_row_count = MAX_CHECKPOINT_ROW_COUNT
        obsolete_ids, self._obsolete_segment_ids = self._obsolete_segment_ids, []
        return self.get_state(), obsolete_ids

    def get_state(self) -> TransactionStoreState:
        return TransactionStoreState(self._segments.copy(), bytes(self._new_rows))

    def _complete_search(self, search: Search) -> None:
        search.is_complete = True
        self._searches.add(search)

    def _run_search(self, search: Search, segments: list[TransactionSegment]) -> Callable[[], None]:
        try:
            for segment in reversed(segments):
                search_segment(self._directory, segment, search.rows)
        except StorageError:
            search.has_failed = True
        return partial(self._complete_search, search)

    def _create_segment(
        self, segment_id: int, last_day: int, tier: int, max_row_count: int
    ) -> TransactionSegment:
        file_count = count_data_files(max_row_count)
        return TransactionSegment(segment_id, last_day, tier, self.dtype.itemsize, file_count)

    def _flush_rows(self, data: bytes, segment_id: int) -> Callable[[], None]:
        rows = sort_rows(np.frombuffer(data, self.dtype))
        segment = self._create_segment(segment_id, int(rows["day"].max()), 0, len(rows))
        segment.first_day = int(rows["day"].min())
        parts = np.split(rows, range(WRITTEN_ROW_COUNT, len(rows), WRITTEN_ROW_COUNT))
        list(write_rows(self._directory, segment, parts))

        def add_segment() -> None:
            for search in self._searches:
                search.add_newer_rows(rows)
            self._segments.append(segment)
            del self._new_rows[: len(data)]
            self._flush_row_count, self._idle_state = FLUSH_ROW_COUNT, None
            self._flushes_until_retry -= 1
            if self._flushes_until_retry == 0:
                self._max_merge_row_count = math.inf

        return add_segment

    def _select_merge(self) -> tuple[list[TransactionSegment], int]:
        """Return the sources and the result's tier. A repair is first, then the smallest merge.

        A merge that exceeds the row limit is reduced to a part, whose result keeps its tier.
        """
        for segment in filter(self._is_faulty, self._segments):
            if segment.row_count <= self._max_merge_row_count:
                return [segment], segment.tier
        for group in sorted(self._list_merges(), key=_count_rows):
            if len(sources := _find_longest_run(group, self._max_merge_row_count)) > 1:
                return sources, max(item.tier for item in sources) + (sources == group)
        return [], 0

    def _list_merges(self) -> Iterator[list[TransactionSegment]]:
        """Only adjacent segments merge, which keeps the order of the rows with one id.

        While a day's rows arrive, FAN_IN segments of one tier merge. Afterwards, the rest does.
        """
        segments = self._segments
        for (day, is_final), group in groupby(
            segments, lambda item: (item.last_day, item.tier >= FINAL_TIER)
        ):
            if is_final:
                continue
            run = list(group)
            if day != segments[-1].last_day and len(run) > 1:
                yield run[-2 * FAN_IN :]
                continue
            for _, tier_group in groupby(run, lambda item: item.tier):
                if len(sources := list(tier_group)) >= FAN_IN:
                    yield sources[:FAN_IN]

    def _is_faulty(self, segment: TransactionSegment) -> bool:
        """A segment with a faulty file is rewritten, because a second fault would lose rows."""
        return bool(self._directory.count_faulty_files()) and any(
            self._directory.is_faulty(shape.segment_id) for shape in segment.list_shapes()
        )

    def _run_merge_steps(
        self, steps: Iterator[None], sources: list[TransactionSegment], merged: TransactionSegment
    ) -> Callable[[], None]:
        is_complete = len(list(islice(steps, STEPS_PER_TASK))) < STEPS_PER_TASK

        def apply_result() -> None:
            if is_complete:
                self._replace_segments(sources, [merged])
                self._merge_row_count = 0
            else:
                self._merge_task = partial(self._run_merge_steps, steps, sources, merged)

        return apply_result

    def _replace_segments(
        self, old: list[TransactionSegment], new: list[TransactionSegment]
    ) -> None:
        index = self._segments.index(old[0])
        self._segments[index:] = new + [item for item in self._segments[index:] if item not in old]
        shapes = (shape for segment in old for shape in segment.list_shapes())
        self._obsolete_segment_ids += [shape.segment_id for shape in shapes]
