"""Segments: immutable files of equal-sized blocks, each followed by its CRC-32.

A segment has no header. The checkpoint that refers to it has its layout, and is written only after
the segment is durable. The checksum also covers the segment's id and the block's index.

A block that is missing or fails its checksum is damaged, and is read as None. One whose read fails
may be intact, and is read as the OSError. No file is mapped or stays open between reads, so damage
raises no signal and segments cost no descriptors.

A file that is removed while the stored checkpoint still names it leaves an empty tombstone, so that
its absence is not reported as damage.
"""

import errno
from collections.abc import Callable, Collection, Generator, Iterable, Iterator, Sequence
from contextlib import closing, suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple, cast
from zlib import crc32

from meshwell.storage.errors import StorageError, convert_os_errors, create_storage_error
from meshwell.storage.file_system import File, FileSystem

# Blocking work for another thread. It returns a function that applies the result, which the thread
# that created the task calls. If it raises StorageError, no stored data has changed.
SegmentTask = Callable[[], Callable[[], None]]
Block = bytes | None
ReadResult = Block | OSError

SEGMENT_PATTERN = "*segment-*.bin"
PART_SHIFT = 56  # The higher bits of an id number the files of a segment that has several.
SCAN_BYTES = 1 << 17  # per read; bounds the memory of a merge
MAX_OPEN_FILE_COUNT = 16  # per lookup
_CHECKSUM_BYTES = 4


class SegmentShape(NamedTuple):
    segment_id: int
    block_bytes: int
    block_count: int


@lru_cache(maxsize=128)  # Building a path takes longer than reading a block.
def _get_segment_path(directory: Path, segment_id: int) -> Path:
    part, segment_id = divmod(segment_id, 1 << PART_SHIFT)
    prefix = f"part-{part}-of-" if part else ""
    return directory / f"{prefix}segment-{segment_id:014x}.bin"


def _get_tombstone_path(path: Path) -> Path:
    return path.with_name(f"removed-{path.name}")


def _compute_checksum(segment_id: int, block_index: int, block: bytes) -> bytes:
    seed = segment_id + (segment_id >> PART_SHIFT << 28) + block_index
    return crc32(block, seed % 2**32).to_bytes(_CHECKSUM_BYTES, "little")


def find_read_error(results: Iterable[ReadResult]) -> OSError | None:
    return next((result for result in results if isinstance(result, OSError)), None)


def _close_segment(file: File | OSError | None) -> None:
    if file is not None and not isinstance(file, OSError):
        file.close()


def _read_range(file: File, shape: SegmentShape, indexes: range) -> list[ReadResult]:
    segment_id, block_bytes, _ = shape
    stride = block_bytes + _CHECKSUM_BYTES
    try:
        data = file.read(indexes.start * stride, len(indexes) * stride)
    except OSError as error:
        if len(indexes) == 1:
            return [error]
        return [_read_range(file, shape, range(index, index + 1))[0] for index in indexes]
    blocks: list[ReadResult] = []
    for index in indexes:
        end = (index - indexes.start + 1) * stride
        block, checksum = (
            data[end - stride : end - _CHECKSUM_BYTES],
            data[end - _CHECKSUM_BYTES : end],
        )
        blocks.append(block if checksum == _compute_checksum(segment_id, index, block) else None)
    return blocks


def _join_consecutive_indexes(indexes: Iterable[int]) -> list[range]:
    spans: list[range] = []
    for index in indexes:
        start = spans.pop().start if spans and spans[-1].stop == index else index
        spans.append(range(start, index + 1))
    return spans


class SegmentDirectory:
    """Any thread may use it."""

    def __init__(self, file_system: FileSystem, directory: Path) -> None:
        self._file_system = file_system
        self._directory = directory
        self.damaged_paths: set[Path] = set()  # found by this object
        # Files whose read failed while the other files of their segment were readable.
        self.unreadable_paths: set[Path] = set()
        # Obsolete files without which the stored checkpoint still has every unexpired entry.
        self.redundant_segment_ids: set[int] = set()
        self._removed_paths: set[Path] = set()  # found to have a tombstone
        self.on_damage: Callable[[Path], object] = lambda path: None  # called once per path
        self.on_read_error: Callable[[StorageError], object] = lambda error: None

    def write_segment(
        self, segment_id: int, block_bytes: int, chunks: Iterable[bytes], is_last_file: bool = True
    ) -> Generator[None, None, None]:
        """Write one chunk per iteration, padded with zeros to whole blocks.

        The file is durable when the iteration of the segment's last file ends, which syncs the
        directory. It is removed after a failure.
        """
        groups = (
            [
                chunk[start : start + block_bytes].ljust(block_bytes, b"\0")
                for start in range(0, len(chunk), block_bytes)
            ]
            for chunk in chunks
        )
        return self._write_blocks(segment_id, block_bytes, groups, is_last_file)

    def read_blocks(self, shape: SegmentShape, indexes: range) -> list[ReadResult]:
        file = self._open_segment(shape)
        try:
            return self._read_checked(file, shape, indexes)
        finally:
            _close_segment(file)

    def create_read_error(self, shape: SegmentShape, error: OSError) -> StorageError:
        return create_storage_error("read", self.get_path(shape.segment_id), error)

    def read_scattered_blocks(
        self, requests: Sequence[tuple[SegmentShape, int]]
    ) -> list[ReadResult]:
        """Return the block with each index. The device reads them concurrently."""
        indexes: dict[SegmentShape, list[int]] = {}
        for shape, index in requests:
            indexes.setdefault(shape, []).append(index)
        shapes, blocks = list(indexes), dict[tuple[SegmentShape, int], ReadResult]()
        for start in range(0, len(shapes), MAX_OPEN_FILE_COUNT):
            files: dict[SegmentShape, File | OSError | None] = {}
            reads = []
            try:
                for shape in shapes[start : start + MAX_OPEN_FILE_COUNT]:
                    file = files[shape] = self._open_segment(shape)
                    stride = shape.block_bytes + _CHECKSUM_BYTES
                    for span in _join_consecutive_indexes(indexes[shape]):
                        reads.append((file, shape, span))
                        if len(requests) > 1 and not (file is None or isinstance(file, OSError)):
                            file.prefetch(span.start * stride, len(span) * stride)
                for file, shape, span in reads:
                    for index, block in enumerate(
                        self._read_checked(file, shape, span), span.start
                    ):
                        blocks[shape, index] = block
            finally:  # With cold caches, an `ExitStack` costs as much as the read.
                for file in files.values():
                    _close_segment(file)
        return [blocks[request] for request in requests]

    def scan_blocks(self, shape: SegmentShape, start: int, end: int) -> Iterator[list[Block]]:
        """Yield the blocks with indexes from `start` up to `end`. A failed read raises."""
        step = max(1, SCAN_BYTES // shape.block_bytes)
        for index in range(start, end, step):
            results = self.read_blocks(shape, range(index, min(index + step, end)))
            if error := find_read_error(results):
                raise self.create_read_error(shape, error)
            yield cast(list[Block], results)

    def copy_segment(self, shape: SegmentShape, groups: Iterable[Sequence[Block]]) -> None:
        """Write another directory's blocks durably. A damaged block is damaged in the copy too."""
        list(self._write_blocks(shape.segment_id, shape.block_bytes, groups, True))

    def remove_segment(self, segment_id: int) -> None:
        """Ignore a failure: `retain_segments` removes the file at the next start."""
        self.redundant_segment_ids.discard(segment_id)
        with suppress(OSError):
            self._file_system.remove_file(self.get_path(segment_id))
            self._file_system.remove_file(_get_tombstone_path(self.get_path(segment_id)))

    def replace_with_tombstone(self, segment_id: int) -> None:
        """The tombstone needs no data block, so a full disk accepts it."""
        self.remove_segment(segment_id)
        with suppress(OSError):
            path = _get_tombstone_path(self.get_path(segment_id))
            self._file_system.open_file(path, "create").close()
            self._file_system.sync_directory(self._directory)

    def has_tombstone(self, path: Path) -> bool:
        with suppress(OSError):
            return self._file_system.has_file(_get_tombstone_path(path))
        return False

    def retain_segments(self, segment_ids: Collection[int]) -> None:
        """Report those of these segments that are missing, and remove all others."""
        expected_paths = set(map(self.get_path, segment_ids))
        with convert_os_errors("clean", self._directory):
            paths = set(self._file_system.list_files(self._directory))
            for path in sorted(missing := expected_paths - paths):
                self.report_damage(path)
            for path in sorted(paths - expected_paths - set(map(_get_tombstone_path, missing))):
                if path.match(SEGMENT_PATTERN):
                    self._file_system.remove_file(path)

    def count_faulty_files(self) -> int:
        return len(self.damaged_paths) + len(self.unreadable_paths) + len(self._removed_paths)

    def is_faulty(self, segment_id: int) -> bool:
        if not self.count_faulty_files():
            return False
        path = self.get_path(segment_id)
        return any(
            path in paths
            for paths in (self.damaged_paths, self.unreadable_paths, self._removed_paths)
        )

    def get_path(self, segment_id: int) -> Path:
        return _get_segment_path(self._directory, segment_id)

    def _open_segment(self, shape: SegmentShape) -> File | OSError | None:
        """Return None if the file is lost. It is not if the whole volume is unavailable."""
        try:
            return self._file_system.open_file(self.get_path(shape.segment_id), "read")
        except OSError as error:
            with suppress(OSError):
                if error.errno == errno.ENOENT and self._file_system.list_files(self._directory):
                    return None
            return error

    def _read_checked(
        self, file: File | OSError | None, shape: SegmentShape, indexes: range
    ) -> list[ReadResult]:
        results: list[ReadResult]
        if file is None or isinstance(file, OSError):
            results = [file] * len(indexes)
        else:
            results = _read_range(file, shape, indexes)
        if None in results:
            self.report_damage(self.get_path(shape.segment_id))
        if error := find_read_error(results):
            self.on_read_error(self.create_read_error(shape, error))
        return results

    def report_damage(self, path: Path) -> None:
        if path in self.damaged_paths or path in self._removed_paths:
            return
        if self.has_tombstone(path):
            self._removed_paths.add(path)
        else:
            self.damaged_paths.add(path)
            self.on_damage(path)

    def _write_blocks(
        self,
        segment_id: int,
        block_bytes: int,
        groups: Iterable[Sequence[Block]],
        is_last_file: bool,
    ) -> Generator[None, None, None]:
        path, index = self.get_path(segment_id), 0
        try:
            with (
                convert_os_errors("write", path),
                closing(self._file_system.open_file(path, "create")) as file,
            ):
                for blocks in groups:
                    offset, parts = index * (block_bytes + _CHECKSUM_BYTES), list[bytes]()
                    for block in blocks:
                        content = block or bytes(block_bytes)
                        checksum = _compute_checksum(segment_id, index, content)
                        # A CRC detects every change of one byte.
                        parts += block or b"\1" + content[1:], checksum
                        index += 1
                    file.write(offset, b"".join(parts))
                    yield
                file.sync()
                if is_last_file:
                    self._file_system.sync_directory(self._directory)
        except StorageError:
            self.remove_segment(segment_id)
            raise
