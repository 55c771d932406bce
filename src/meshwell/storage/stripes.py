"""Spreads a segment's blocks over several files, so that damage to any one file loses nothing.

A stripe is `data_file_count` consecutive blocks, each in its own file, and their XOR in one more.
Zero blocks complete the last stripe. Each file has the format of `segments`.
"""

import math
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, closing
from itertools import chain

import numpy as np

from meshwell.storage.errors import StorageError
from meshwell.storage.segments import (
    PART_SHIFT,
    SCAN_BYTES,
    Block,
    ReadResult,
    SegmentDirectory,
    SegmentShape,
    find_read_error,
)


def list_part_shapes(shape: SegmentShape, data_file_count: int) -> list[SegmentShape]:
    """The parity file is last. A `data_file_count` of 0 means one file without parity."""
    segment_id, block_bytes, block_count = shape
    stripe_count = math.ceil(block_count / (data_file_count or 1))
    return [
        SegmentShape(segment_id + (part << PART_SHIFT), block_bytes, stripe_count)
        for part in range(data_file_count + 1)
    ]


def write_stripes(
    directory: SegmentDirectory, parts: Sequence[SegmentShape], chunks: Iterable[bytes]
) -> Iterator[None]:
    """As `SegmentDirectory.write_segment`, but only the last chunk may end inside a block."""
    width, block_bytes = _get_width(parts), parts[0].block_bytes
    stripe_bytes, queue, data = width * block_bytes, deque[bytes | None](), b""
    writers = [
        directory.write_segment(
            part.segment_id, block_bytes, iter(queue.popleft, None), part is parts[-1]
        )
        for part in parts
    ]

    def write_columns(data: bytes) -> None:
        stripes = np.frombuffer(data, np.uint8).reshape(-1, width, block_bytes)
        columns = *stripes.swapaxes(0, 1), np.bitwise_xor.reduce(stripes, axis=1)
        for writer, column in zip(writers, columns, strict=False):
            queue.append(column.tobytes())
            next(writer)

    try:
        with ExitStack() as stack:
            for writer in writers:
                stack.enter_context(closing(writer))
            for chunk in chunks:
                data += chunk
                end = len(data) - len(data) % stripe_bytes
                write_columns(data[:end])
                data = data[end:]
                yield
            write_columns(data + bytes(-len(data) % stripe_bytes))
            for writer in writers:
                queue.append(None)
                list(writer)
    except StorageError:
        for part in parts:
            directory.remove_segment(part.segment_id)
        raise


def locate_block(parts: Sequence[SegmentShape], index: int) -> tuple[SegmentShape, int]:
    """Return the file that has block `index`, and the block's index in that file."""
    stripe_index, part = divmod(index, _get_width(parts))
    return parts[part], stripe_index


def scan_stripes(
    directory: SegmentDirectory,
    parts: Sequence[SegmentShape],
    start: int,
    end: int,
    min_bytes: int = 0,
) -> Iterator[list[Block]]:
    """Yield the blocks from `start` up to `end`. A block that cannot be repaired is None.

    Raises StorageError if a failed read is what keeps a stripe from being repaired.
    """
    width = _get_width(parts)
    step = max(1, max(SCAN_BYTES, min_bytes) // (width * parts[0].block_bytes))
    end_stripe = math.ceil(end / width)
    for first_stripe in range(start // width, end_stripe, step):
        indexes = range(first_stripe, min(first_stripe + step, end_stripe))
        stripes = (stripe[:width] for stripe in _read_stripes(directory, parts, indexes))
        offset = first_stripe * width
        yield list(chain.from_iterable(stripes))[max(0, start - offset) : end - offset]


def scan_part(
    directory: SegmentDirectory, part: SegmentShape, shapes: Iterable[SegmentShape]
) -> Iterator[list[Block]]:
    """Yield the blocks of one file. The segment's other files in `shapes` repair a block."""
    parts = sorted(
        item for item in shapes if not (item.segment_id - part.segment_id) % 2**PART_SHIFT
    )
    step = max(1, SCAN_BYTES // part.block_bytes)
    for start in range(0, part.block_count, step):
        results = directory.read_blocks(part, range(part.block_count)[start : start + step])
        yield [
            next(_read_stripes(directory, parts, range(index, index + 1)))[parts.index(part)]
            if not isinstance(result, bytes)
            else result
            for index, result in enumerate(results, start)
        ]


def _read_stripes(
    directory: SegmentDirectory, parts: Sequence[SegmentShape], indexes: range
) -> Iterator[Sequence[Block]]:
    for results in zip(*(directory.read_blocks(part, indexes) for part in parts), strict=True):
        stripe = _repair_stripe(results)
        if error := find_read_error(results):
            part = parts[results.index(error)]
            if None in stripe:
                raise directory.create_read_error(part, error)
            directory.unreadable_paths.add(directory.get_path(part.segment_id))
        yield stripe


def _get_width(parts: Sequence[SegmentShape]) -> int:
    return len(parts) - 1 or 1


def _repair_stripe(stripe: Sequence[ReadResult]) -> Sequence[Block]:
    intact = [block for block in stripe if isinstance(block, bytes)]
    if len(intact) == len(stripe):
        return intact
    if not intact or len(intact) < len(stripe) - 1:
        return [block if isinstance(block, bytes) else None for block in stripe]
    repaired = np.bitwise_xor.reduce([np.frombuffer(block, np.uint8) for block in intact]).tobytes()
    return [block if isinstance(block, bytes) else repaired for block in stripe]
