"""Segments: immutable files of equal-sized blocks, each followed by its CRC-32.

A segment has no header. The checkpoint that refers to it has its layout, and is written only after
the segment is durable. The checksum also covers the segment's id and the block's index.
"""

from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import closing, suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple
from zlib import crc32

from meshwell.storage.errors import (
    CorruptionError,
    StorageError,
    convert_os_errors,
    create_storage_error,
)
from meshwell.storage.file_system import File, FileSystem

# Blocking work for another thread. It returns a function that applies the result, which the thread
# that created the task calls. If it raises StorageError, nothing has changed.
SegmentTask = Callable[[], Callable[[], None]]

SEGMENT_PATTERN = "segment-*.bin"
_CHECKSUM_BYTES = 4
_COPY_BYTES = 1 << 20


class SegmentShape(NamedTuple):
    segment_id: int
    block_bytes: int
    block_count: int


@lru_cache(maxsize=32)  # Building a path takes longer than reading a block.
def _get_segment_path(directory: Path, segment_id: int) -> Path:
    return directory / f"segment-{segment_id:014x}.bin"


def _compute_checksum(segment_id: int, block_index: int, block: memoryview) -> bytes:
    return crc32(block, (segment_id + block_index) % 2**32).to_bytes(_CHECKSUM_BYTES, "little")


class SegmentReader:
    def __init__(self, file: File, path: Path, segment_id: int, block_bytes: int) -> None:
        self._file, self._path = file, path
        self._segment_id, self._block_bytes = segment_id, block_bytes

    def read_blocks(self, start_index: int, end_index: int) -> bytes:
        """Return the verified content of these blocks."""
        block_bytes, stride = self._block_bytes, self._block_bytes + _CHECKSUM_BYTES
        try:
            data = memoryview(
                self._file.read(start_index * stride, (end_index - start_index) * stride)
            )
        except OSError as error:
            raise create_storage_error("read", self._path, error) from error
        blocks = []
        for index in range(start_index, end_index):
            block, checksum, data = data[:block_bytes], data[block_bytes:stride], data[stride:]
            if checksum != _compute_checksum(self._segment_id, index, block):
                raise CorruptionError(self._path, f"checksum mismatch in block {index}")
            blocks.append(block)
        return b"".join(blocks)

    def close(self) -> None:
        self._file.close()


class SegmentDirectory:
    """Has no state, so any thread may use it."""

    def __init__(self, file_system: FileSystem, directory: Path) -> None:
        self._file_system = file_system
        self._directory = directory

    def write_segment(
        self, segment_id: int, block_bytes: int, chunks: Iterable[bytes]
    ) -> Iterator[int]:
        """Write one chunk per iteration, padded with zeros to whole blocks, and yield the total of
        blocks. The segment is durable when the iteration ends, and is removed after a failure.
        """
        path, block_count = self._get_path(segment_id), 0
        try:
            with (
                convert_os_errors("write", path),
                closing(self._file_system.open_file(path, "create")) as file,
            ):
                for chunk in chunks:
                    view = memoryview(chunk + bytes(-len(chunk) % block_bytes))
                    offset = block_count * (block_bytes + _CHECKSUM_BYTES)
                    parts: list[bytes | memoryview] = []
                    for start in range(0, len(view), block_bytes):
                        block = view[start : start + block_bytes]
                        parts += block, _compute_checksum(segment_id, block_count, block)
                        block_count += 1
                    file.write(offset, b"".join(parts))
                    yield block_count
                file.sync()
                self._file_system.sync_directory(self._directory)
        except StorageError:
            self.remove_segment(segment_id)
            raise

    def open_reader(self, segment_id: int, block_bytes: int) -> closing[SegmentReader]:
        path = self._get_path(segment_id)
        try:
            file = self._file_system.open_file(path, "read")
        except FileNotFoundError:
            raise CorruptionError(path, "the file is missing") from None
        except OSError as error:
            raise create_storage_error("open", path, error) from error
        return closing(SegmentReader(file, path, segment_id, block_bytes))

    def map_blocks(self, shape: SegmentShape, start_index: int) -> memoryview:
        """Return the blocks from `start_index` on, each with its checksum, and not verified."""
        path, stride = self._get_path(shape.segment_id), shape.block_bytes + _CHECKSUM_BYTES
        with (
            convert_os_errors("map", path),
            closing(self._file_system.open_file(path, "read")) as file,
        ):
            if (size := file.get_size()) != shape.block_count * stride:
                raise CorruptionError(
                    path, f"it has {size} bytes, not {shape.block_count * stride}"
                )
            return file.map_content()[start_index * stride :]

    def copy_segment(self, shape: SegmentShape, target: "SegmentDirectory") -> None:
        """Verify a segment, and write a durable copy of it."""
        (segment_id, block_bytes, block_count), step = shape, _COPY_BYTES // shape.block_bytes
        with self.open_reader(segment_id, block_bytes) as reader:
            chunks = (
                reader.read_blocks(start, min(start + step, block_count))
                for start in range(0, block_count, step)
            )
            list(target.write_segment(segment_id, block_bytes, chunks))

    def remove_segment(self, segment_id: int) -> None:
        """Ignore a failure: `retain_segments` removes the file at the next start."""
        with suppress(OSError):
            self._file_system.remove_file(self._get_path(segment_id))

    def retain_segments(self, segment_ids: Collection[int]) -> None:
        """Check that these segments exist, and remove all others."""
        expected_paths = set(map(self._get_path, segment_ids))
        with convert_os_errors("clean", self._directory):
            paths = set(self._file_system.list_files(self._directory))
            if missing_paths := expected_paths - paths:
                raise CorruptionError(min(missing_paths), "the file is missing")
            for path in sorted(paths - expected_paths):
                if path.match(SEGMENT_PATTERN):
                    self._file_system.remove_file(path)

    def _get_path(self, segment_id: int) -> Path:
        return _get_segment_path(self._directory, segment_id)
