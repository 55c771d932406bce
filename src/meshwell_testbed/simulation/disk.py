"""An in-memory file system with a page cache, torn writes, failing I/O and a size limit."""

import errno
import os
import random
import weakref
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from meshwell.storage import BATCH_LOG_FORMAT, Closeable, File, OpenMode, ReadableFile
from meshwell.storage.batch_log import count_used_bytes

PAGE_BYTES = 4096
SECTOR_BYTES = 512
WORD_BYTES = 8


class SimulatedCrash(BaseException):
    """Unwinds a simulated process. Not an `Exception`, so that the product cannot handle it."""


def _create_os_error(error_number: int) -> OSError:
    return OSError(error_number, os.strerror(error_number))


class _Inode:
    def __init__(self, content: bytes = b"") -> None:
        self.cache = bytearray(content)
        self.durable_size = len(content)
        # What the device holds for each page that differs from the cache.
        self.device_pages: dict[int, bytearray] = {}
        # The pages that the next sync writes. A failed sync forgets them, as Linux does.
        self.dirty_pages: set[int] = set()

    def write(self, offset: int, data: bytes | bytearray) -> None:
        end_offset = offset + len(data)
        for page_index in range(offset // PAGE_BYTES, -(-end_offset // PAGE_BYTES)):
            if page_index not in self.device_pages:
                page_offset = page_index * PAGE_BYTES
                self.device_pages[page_index] = self.cache[page_offset : page_offset + PAGE_BYTES]
            self.dirty_pages.add(page_index)
        self.cache.extend(bytes(max(0, offset - len(self.cache))))
        self.cache[offset:end_offset] = data

    def read_device(self, offset: int, length: int) -> bytes:
        """Return the content of a range as the device holds it."""
        content = self.cache[offset : offset + length]
        for page_index, device_page in self.device_pages.items():
            page_start = page_index * PAGE_BYTES - offset
            start, end = max(0, page_start), min(len(content), page_start + PAGE_BYTES)
            if start < end:
                page = device_page.ljust(PAGE_BYTES, b"\0")
                content[start:end] = page[start - page_start : end - page_start]
        return bytes(content)


class _DurableView:
    """The content of a file that is certain to survive a power loss."""

    def __init__(self, inode: _Inode) -> None:
        self._inode = inode

    def get_size(self) -> int:
        return self._inode.durable_size

    def read(self, offset: int, length: int) -> bytes:
        return self._inode.read_device(offset, max(0, min(length, self.get_size() - offset)))


class _SimulatedFile:
    def __init__(self, disk: "SimulatedDisk", inode: _Inode, path: Path) -> None:
        # The disk lists its open files. A cycle would keep its contents until a full collection.
        self._disk: SimulatedDisk = weakref.proxy(disk)
        self._inode, self._path = inode, path
        disk.open_handles.add(self)

    def get_size(self) -> int:
        return len(self._inode.cache)

    def prefetch(self, offset: int, length: int) -> None:
        """Do nothing: every simulated page is cached."""

    def read(self, offset: int, length: int) -> bytes:
        if self._disk.draw_failure(self._disk.read_failure_probability):
            raise _create_os_error(errno.EIO)
        data = bytes(self._inode.cache[offset : offset + length])
        if self._path.suffix == ".log":  # Other files are too many to count each.
            self._disk.read_bytes[self._path] += len(data)
        return data

    def write(self, offset: int, data: bytes | bytearray) -> None:
        self._disk.on_operation("write")
        if self._disk.is_full and offset + len(data) > self.get_size():
            self._inode.write(offset, data[: max(0, self.get_size() - offset)])
            raise _create_os_error(errno.ENOSPC)
        self._inode.write(offset, data)

    def sync(self) -> None:
        self._disk.on_operation("sync")
        inode = self._inode
        dirty_pages, inode.dirty_pages = sorted(inode.dirty_pages), set()
        has_failed = self._disk.draw_failure(self._disk.sync_failure_probability)
        for page_index in dirty_pages:
            if not has_failed or self._disk.rng.random() < 0.5:
                del inode.device_pages[page_index]
        if has_failed:
            raise _create_os_error(errno.EIO)
        inode.durable_size = len(inode.cache)
        self._disk.on_operation("synced")

    def close(self) -> None:
        self._disk.open_handles.discard(self)


class SimulatedDisk:
    """Implements `meshwell.storage.FileSystem` for one machine.

    `on_operation` is called with "write", "sync" or "rename" before each such call, and with
    "synced" after each successful sync. It may raise `SimulatedCrash`.
    """

    def __init__(self, rng: random.Random, image: dict[Path, bytes] | None = None) -> None:
        self.rng = rng
        self.on_operation: Callable[[str], None] = lambda operation: None
        self.is_full = False
        self.sync_failure_probability = self.read_failure_probability = 0.0
        self.open_handles: set[Closeable] = set()
        self.read_bytes: Counter[Path] = Counter()
        self.load_image(image or {})

    def open_file(self, path: Path, mode: OpenMode) -> File:
        if mode == "create":
            self.on_operation("write")
            self._entries[path] = _Inode()
        elif path not in self._entries:
            raise _create_os_error(errno.ENOENT)
        return _SimulatedFile(self, self._entries[path], path)

    def has_file(self, path: Path) -> bool:
        return path in self._entries

    def list_files(self, directory: Path) -> list[Path]:
        return sorted(path for path in self._entries if path.parent == directory)

    def replace_file(self, source: Path, destination: Path) -> None:
        self.on_operation("rename")
        self._entries[destination] = self._entries.pop(source)

    def remove_file(self, path: Path) -> None:
        self._entries.pop(path, None)

    def sync_directory(self, directory: Path) -> None:
        self.on_operation("sync")
        if self.draw_failure(self.sync_failure_probability):
            raise _create_os_error(errno.EIO)
        self._durable_entries = dict(self._entries)
        self.on_operation("synced")

    def create_directory(self, directory: Path) -> None:
        """Do nothing: the simulated disk has a flat namespace."""

    def acquire_lock(self, directory: Path) -> Closeable:
        return _SimulatedFile(self, _Inode(), directory)

    def draw_failure(self, probability: float) -> bool:
        return probability > 0 and self.rng.random() < probability

    def get_file_sizes(self) -> dict[Path, int]:
        return {path: len(inode.cache) for path, inode in self._entries.items()}

    def open_durable_view(self, path: Path) -> ReadableFile:
        return _DurableView(self._durable_entries.get(path) or _Inode())

    def get_durable_image(self) -> dict[Path, bytes]:
        """Return the content of every file that is certain to survive a power loss."""
        return {
            path: inode.read_device(0, inode.durable_size)
            for path, inode in self._durable_entries.items()
        }

    def read_directory(self, directory: Path) -> dict[Path, bytes]:
        """Return the current content of each file in `directory`."""
        entries = self._entries.items()
        return {path: bytes(inode.cache) for path, inode in entries if path.parent == directory}

    def load_image(self, image: dict[Path, bytes]) -> None:
        """Replace all files. An empty `image` wipes the disk."""
        self._entries = {path: _Inode(content) for path, content in image.items()}
        self._durable_entries = dict(self._entries)

    def flip_bit(self, file_pattern: str = "*") -> Path | None:
        """Flip one bit of a random file's data, half of the time near the end of that data."""
        image = self.get_durable_image()
        paths = [path for path in image if path.match(file_pattern) and image[path].strip(b"\0")]
        if paths:
            path = self.rng.choice(sorted(paths))
            content, size = bytearray(image[path]), len(image[path].rstrip(b"\0"))
            if path.name == BATCH_LOG_FORMAT.file_name:  # The pages after its frames are free.
                size = count_used_bytes(SimulatedDisk(self.rng, image), path.parent)
            offset = self.rng.randrange(self.rng.choice([0, max(0, size - 100)]), size)
            content[offset] ^= 1 << self.rng.randrange(8)
            self.load_image({**image, path: bytes(content)})
            return path
        return None

    def damage_file(self, file_pattern: str, is_truncation: bool) -> Path | None:
        """Truncate a random file or flip a bit of it, in place. Return its path."""
        entries = self._durable_entries
        paths = sorted(path for path in entries if path.match(file_pattern) and entries[path].cache)
        if paths:
            inode = entries[path := self.rng.choice(paths)]
            offset = self.rng.randrange(len(inode.cache))
            if is_truncation:
                del inode.cache[offset:]
                inode.durable_size = min(offset, inode.durable_size)
            else:
                inode.cache[offset] ^= 1 << self.rng.randrange(8)
            return path
        return None

    def lose_power(self) -> None:
        """Drop the page cache. Each unsynced change is kept, lost or torn."""
        image = {}
        for path in sorted(self._entries.keys() | self._durable_entries.keys()):
            inode = self.rng.choice([self._entries.get(path), self._durable_entries.get(path)])
            if inode is not None:
                image[path] = self._tear_writes(inode)
        self.load_image(image)

    def _tear_writes(self, inode: _Inode) -> bytes:
        """Persist none of the unsynced data, all of it, a prefix of it, or random sectors."""
        rng = self.rng
        content = bytearray(inode.read_device(0, len(inode.cache)))
        sector_offsets = [
            page_index * PAGE_BYTES + offset
            for page_index in sorted(inode.device_pages)
            for offset in range(0, PAGE_BYTES, SECTOR_BYTES)
        ]
        prefix_bytes = rng.choice(sector_offsets or [0]) + rng.randrange(
            0, SECTOR_BYTES, WORD_BYTES
        )
        sectors = [slice(offset, offset + SECTOR_BYTES) for offset in sector_offsets]
        random_sectors = [sector for sector in sectors if rng.random() < 0.5]
        choices: list[list[slice]] = [[], sectors, [slice(prefix_bytes)], random_sectors]
        for extent in rng.choice(choices):
            content[extent] = inode.cache[extent]
        sizes = (inode.durable_size, len(inode.cache))
        return bytes(content[: rng.choice([*sizes, rng.randint(*sizes)])])
