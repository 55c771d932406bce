"""Immutable segments of transactions, sorted by key and stored in `stripes`.

A block has BLOCK_ROW_COUNT little-endian rows, and the last row is repeated to fill the last block.
Keys are uniform, so a lookup finds its block by interpolation. No index or filter is in memory.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, count
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.storage.key_segments import MAX_KEY, KeyArray
from meshwell.storage.records import Count, pad_rows
from meshwell.storage.segments import SegmentDirectory, SegmentShape
from meshwell.storage.stripes import list_part_shapes, locate_block, scan_stripes, write_stripes

Rows = NDArray[Any]  # of `create_transaction_dtype`

BLOCK_ROW_COUNT = 256
MAX_DATA_FILE_COUNT, MIN_ROWS_PER_FILE = 4, 1_000
MAX_INTERPOLATION_COUNT = 6  # Bisection follows, which bounds the reads for any keys.
LOOKUP_KEY_COUNT = 256  # at a time, which bounds the blocks in memory


def create_transaction_dtype(field_count: int) -> np.dtype[np.void]:
    """`day` is that of the row's arrival, since 1970. It is 0 in a row that was not found.

    `instant_index` counts the instants that the row missed, or shows that it got none. `score` is
    the code of its score on arrival, or 0. `source` is the kind of feed that it came from.
    """
    features = ("source", "u1"), ("indexes", "<u2", (field_count,))
    columns = ("key", "<u8"), ("time_s", "<f8"), ("day", "<u2"), ("instant_index", "u1")
    return np.dtype([*columns, ("score", "u1"), *features])


def sort_rows(rows: Rows) -> Rows:
    """Sort by key, and keep each key's last row among those with its largest day.

    Rows of a type with an `id` are copies only if that is equal too.
    """
    keys = rows["key"].copy()
    keys = keys.take(order := keys.argsort())
    if not (is_last := np.append(keys[1:] != keys[:-1], True)[: len(keys)]).all():
        ties = np.flatnonzero(~is_last | np.append(False, ~is_last[:-1]))
        ids = rows["id" if "id" in (rows.dtype.names or ()) else "key"]
        indexes = order[ties]
        order[ties] = indexes[np.lexsort((indexes, rows["day"][indexes], ids[indexes], keys[ties]))]
        is_last[ties[:-1]] |= np.diff(ids[order[ties]]) != 0
        order = order[is_last]
    return rows.take(order)


def _update_found_rows(found_rows: Rows, older_rows: Rows) -> None:
    """Replace each of `found_rows` by the row of `older_rows` with its key and a larger day.

    `older_rows` is sorted by key.
    """
    if len(older_rows):
        rows = older_rows.take(older_rows["key"].searchsorted(found_rows["key"]), mode="clip")
        is_match = (rows["key"] == found_rows["key"]) & (rows["day"] > found_rows["day"])
        found_rows[is_match] = rows[is_match]


class TransactionSegment(msgspec.Struct, array_like=True):
    segment_id: Count
    last_day: Count  # the largest `day` of a row
    tier: Count  # how often its rows were merged
    row_bytes: Count
    data_file_count: Count
    row_count: Count = 0
    first_day: Count = 0  # a lower bound of the rows' `day`
    padding: bytes = b""  # the indexes of the fields that were appended since it was written

    def count_blocks(self) -> int:
        return math.ceil(self.row_count / BLOCK_ROW_COUNT)

    def list_shapes(self) -> list[SegmentShape]:
        shape = SegmentShape(self.segment_id, BLOCK_ROW_COUNT * self.row_bytes, self.count_blocks())
        return list_part_shapes(shape, self.data_file_count)


def count_data_files(row_count: int) -> int:
    return min(MAX_DATA_FILE_COUNT, 1 + row_count // MIN_ROWS_PER_FILE)


def write_rows(
    directory: SegmentDirectory, segment: TransactionSegment, parts: Iterable[Rows]
) -> Iterator[None]:
    """Write one of `parts` per iteration, and count its rows in `segment`."""

    def encode_parts() -> Iterator[bytes]:
        last_row = b""
        for rows in parts:
            segment.row_count += len(rows)
            last_row = rows[-1:].tobytes() or last_row
            yield rows.tobytes()
        yield last_row * (-segment.row_count % BLOCK_ROW_COUNT)

    return write_stripes(directory, segment.list_shapes(), encode_parts())


def read_rows(
    directory: SegmentDirectory,
    segment: TransactionSegment,
    dtype: np.dtype[np.void],
    min_bytes: int = 0,
) -> Iterator[Rows]:
    """Yield the rows in order, without those of lost blocks. The last row may repeat."""
    for blocks in scan_stripes(
        directory, segment.list_shapes(), 0, segment.count_blocks(), min_bytes
    ):
        if data := b"".join(filter(None, blocks)):
            yield pad_rows(data, dtype, segment.padding)


def merge_rows(readers: Sequence[Iterator[Rows]], dtype: np.dtype[np.void]) -> Iterator[Rows]:
    """Yield what `sort_rows` returns for the concatenation of `readers`, in parts."""
    heads: dict[Iterator[Rows], tuple[KeyArray, Rows]] = {}

    def read_head(reader: Iterator[Rows]) -> None:
        if (rows := next(reader, None)) is None:
            heads.pop(reader, None)
        else:
            heads[reader] = rows["key"].copy(), rows

    for reader in readers:
        read_head(reader)
    while heads:
        # No reader has a key up to `last_key` outside its head.
        last_key, parts = min(keys[-1] for keys, _ in heads.values()), []
        for reader, (keys, rows) in list(heads.items()):
            end = keys.searchsorted(last_key, "right")
            parts.append(rows[:end].view(np.uint8).data)
            heads[reader] = keys[end:], rows[end:]
            if end == len(keys):
                read_head(reader)
        yield sort_rows(np.frombuffer(b"".join(parts), dtype))


def search_segment(
    directory: SegmentDirectory, segment: TransactionSegment, found_rows: Rows
) -> None:
    """Apply `_update_found_rows` with the rows of `segment`. `found_rows` is sorted by key.

    Blocks. Raises StorageError if a block can be neither read nor repaired.
    """
    indexes = np.flatnonzero(found_rows["day"] < segment.last_day)
    if len(indexes) >= segment.count_blocks():  # Most blocks are needed, so a scan is faster.
        keys = found_rows["key"].copy()
        for rows in read_rows(directory, segment, found_rows.dtype):
            start, end = (
                keys.searchsorted(rows["key"][0]),
                keys.searchsorted(rows["key"][-1], "right"),
            )
            _update_found_rows(found_rows[start:end], rows)
        return
    for start in range(0, len(indexes), LOOKUP_KEY_COUNT):
        selected = indexes[start : start + LOOKUP_KEY_COUNT]
        rows = found_rows.take(selected)
        _search_blocks(directory, segment, rows)
        found_rows[selected] = rows


def _search_blocks(
    directory: SegmentDirectory, segment: TransactionSegment, found_rows: Rows
) -> None:
    parts, block_count = segment.list_shapes(), segment.count_blocks()
    # By key: the blocks that may have it, from `start` up to `end`, and bounds of their keys.
    ranges = dict.fromkeys(found_rows["key"].tolist(), (0, block_count, 0, MAX_KEY))
    for probe_count in count():
        if not ranges:
            break
        probes = {
            key: start + (end - start) * (key - low) // (high - low + 1)
            if probe_count < MAX_INTERPOLATION_COUNT
            else (start + end) // 2
            for key, (start, end, low, high) in ranges.items()
        }
        blocks = _read_blocks(directory, parts, sorted(set(probes.values())), block_count)
        matches: dict[int, bytes] = {}  # in the order of the keys
        for key, index in probes.items():
            (start, end, low, high), (next_index, block) = ranges.pop(key), blocks[index]
            first_key = int.from_bytes(block[:8], "little") if block else high + 1
            last_key = int.from_bytes(block[-segment.row_bytes :][:8], "little")
            if key < first_key:
                end, high = index, first_key - 1
            elif key > last_key:
                start, low = next_index, last_key + 1
            else:
                matches[next_index] = block
                continue
            if start < end:
                ranges[key] = start, end, low, high
        data = b"".join(matches.values())
        _update_found_rows(found_rows, pad_rows(data, found_rows.dtype, segment.padding))


def _read_blocks(
    directory: SegmentDirectory, parts: Sequence[SegmentShape], indexes: list[int], end: int
) -> dict[int, tuple[int, bytes]]:
    """Return for each index the first block from there on that is not lost, and the next index.

    The block is empty if all up to `end` are lost.
    """
    blocks: dict[int, tuple[int, bytes]] = {}
    results = directory.read_scattered_blocks([locate_block(parts, index) for index in indexes])
    for index, result in zip(indexes, results, strict=True):
        if isinstance(result, bytes):
            blocks[index] = index + 1, result
        else:
            repaired = enumerate(chain.from_iterable(scan_stripes(directory, parts, index, end)))
            intact = ((index + offset + 1, block) for offset, block in repaired if block)
            blocks[index] = next(intact, (end, b""))
    return blocks
