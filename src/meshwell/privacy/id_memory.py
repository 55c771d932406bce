"""An exact map from each recent transaction id to eight flags, with bounded memory.

It is a log-structured merge tree. New entries are in a hash table, which the batch log and its
checkpoint make durable. A full table is frozen and written as a segment, and segments are merged.
A value is the entry's expiry hour above its flags, so the newest value of an id is its largest.
"""

import math
from collections.abc import Callable, Generator, Sequence
from functools import partial

import msgspec
import numpy as np

from meshwell.native._hash_table import merge_entries
from meshwell.privacy.id_segments import (
    KEY_MULTIPLIER,
    Entries,
    IdSegment,
    IdSegmentLayout,
    write_id_segment,
)
from meshwell.storage.segments import SegmentDirectory, SegmentTask

FLAG_BITS = 8
FREEZE_ENTRY_COUNT = 48_000
MAX_TABLE_LOAD = 0.8
MAX_FROZEN_TABLE_COUNT = 20  # reached if segment writes hang or fail
MIN_MERGE_COUNT = 4  # The smallest segments merge once none of them has most of their entries.
STEPS_PER_TASK = 16  # of a merge, which can take minutes


class IdMemoryState(msgspec.Struct, frozen=True, array_like=True):
    segments: list[IdSegmentLayout] = []
    tables: list[tuple[bytes, bytes]] = []  # sorted keys and values; the last is not frozen


def _encode_hour(time_s: float) -> int:
    return min(max(math.floor(time_s / 3_600), 0), 2 ** (32 - FLAG_BITS) - 1) << FLAG_BITS


def _decode_entries(keys: bytes, values: bytes) -> Entries:
    return Entries(np.frombuffer(keys, "<u8"), np.frombuffer(values, "<u4"))


class IdMemory:
    def __init__(
        self,
        state: IdMemoryState,
        directory: SegmentDirectory,
        create_segment_id: Callable[[], int],
    ) -> None:
        self._directory = directory
        self._create_segment_id = create_segment_id
        self._segments = [IdSegment(directory, layout) for layout in state.segments]
        self._frozen = [_decode_entries(*table) for table in state.tables or [(b"", b"")]]
        self._entry_count = 0
        self._fill_table(self._frozen.pop(), 0)
        self._merge_task: SegmentTask | None = None
        self.obsolete_segment_ids: list[int] = []

    @property
    def is_full(self) -> bool:
        return len(self._frozen) >= MAX_FROZEN_TABLE_COUNT

    def create_reader(self) -> Callable[[bytes], bytes]:
        """Return a blocking function, for any thread, that finds `stored_values` of id hashes.

        Its results are valid for `add_flags` until the next call of this method.
        """
        if self._entry_count >= FREEZE_ENTRY_COUNT:
            self._frozen.append(self._sort_entries())
            self._fill_table(_decode_entries(b"", b""), FREEZE_ENTRY_COUNT)
        return partial(_read_values, [*self._segments, *self._frozen])

    def add_flags(
        self,
        id_hashes: bytes,
        flags: bytes,
        stored_values: bytes,
        expiry_s: float,
        time_s: float,
    ) -> bytes:
        """Set each id's flags, in order, until `expiry_s`. Return those that it had at `time_s`."""
        if self._entry_count + len(flags) > MAX_TABLE_LOAD * len(self._keys):
            self._fill_table(self._sort_entries(), len(flags))
        stored_values = stored_values or bytes(4 * len(flags))
        flag_buffer, hours = bytearray(flags), (_encode_hour(expiry_s), _encode_hour(time_s))
        self._entry_count += merge_entries(
            self._keys, self._values, id_hashes, KEY_MULTIPLIER, stored_values, flag_buffer, *hours
        )
        return bytes(flag_buffer)

    def create_task(self, time_s: float) -> SegmentTask | None:
        """Return the next write. It drops the entries that expired before `time_s`."""
        if self._frozen:
            return self._create_write_task(list(self._frozen), time_s, is_interruptible=False)
        task, self._merge_task = self._merge_task, None
        if task is None and (sources := self._select_merge_sources()):
            return self._create_write_task(sources, time_s, is_interruptible=True)
        return task

    def get_state(self) -> IdMemoryState:
        tables = [*self._frozen, self._sort_entries()]
        return IdMemoryState(
            [segment.layout for segment in self._segments],
            [(keys.tobytes(), values.tobytes()) for keys, values in tables],
        )

    def _sort_entries(self) -> Entries:
        slots = np.flatnonzero(self._keys)
        slots = slots[self._keys[slots].argsort(kind="stable")]  # fast: slots are nearly in order
        return Entries(self._keys[slots], self._values[slots])

    def _fill_table(self, entries: Entries, extra_count: int) -> None:
        size = 2 ** int((entries.entry_count + extra_count) / MAX_TABLE_LOAD).bit_length()
        self._keys, self._values = np.zeros(size, np.uint64), np.zeros(size, np.uint32)
        keys, flags = entries.keys.tobytes(), bytearray(entries.entry_count)
        self._entry_count = merge_entries(
            self._keys, self._values, keys, 1, entries.values.tobytes(), flags, 0, 0
        )

    def _select_merge_sources(self) -> list[IdSegment]:
        smaller_entry_count = source_count = 0
        for index, segment in enumerate(self._segments):
            if index + 1 >= MIN_MERGE_COUNT and smaller_entry_count >= segment.entry_count:
                source_count = index + 1
            smaller_entry_count += segment.entry_count
        return self._segments[:source_count]

    def _create_write_task(
        self, sources: Sequence[Entries | IdSegment], time_s: float, is_interruptible: bool
    ) -> SegmentTask:
        segment_id = self._create_segment_id()
        steps = write_id_segment(self._directory, segment_id, sources, _encode_hour(time_s))
        return partial(self._run_steps, steps, sources, is_interruptible)

    def _run_steps(
        self,
        steps: Generator[None, None, IdSegment],
        sources: Sequence[Entries | IdSegment],
        is_interruptible: bool,
    ) -> Callable[[], None]:
        step_count = 0
        try:
            while not is_interruptible or (step_count := step_count + 1) <= STEPS_PER_TASK:
                next(steps)
        except StopIteration as end:
            return partial(self._replace_sources, sources, end.value)
        return partial(self._continue_merge, partial(self._run_steps, steps, sources, True))

    def _continue_merge(self, task: SegmentTask) -> None:
        self._merge_task = task

    def _replace_sources(self, sources: Sequence[Entries | IdSegment], merged: IdSegment) -> None:
        for source in sources:
            if isinstance(source, IdSegment):
                self._segments.remove(source)
                self.obsolete_segment_ids.append(source.layout.segment_id)
            else:
                del self._frozen[0]
        self._segments = sorted([*self._segments, merged], key=lambda item: item.entry_count)


def _read_values(sources: list[Entries | IdSegment], id_hashes: bytes) -> bytes:
    """Return one uint32 per id, or no bytes if all are 0."""
    matches = [match for source in sources for match in source.find_values(id_hashes)]
    if not matches:
        return b""
    values, (rows, found_values) = np.zeros(len(id_hashes) // 8, "<u4"), np.array(matches, "<u4").T
    np.maximum.at(values, rows, found_values)
    return values.tobytes()
