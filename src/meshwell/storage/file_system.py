"""The system calls that storage uses, behind a protocol so that a simulator can replace them."""

import errno
import fcntl
import mmap
import os
from contextlib import suppress
from pathlib import Path
from typing import Literal, Protocol

from meshwell.paths import is_present
from meshwell.storage.errors import StorageError, convert_os_errors

OpenMode = Literal["read", "update", "create", "pages"]  # "pages" only writes whole pages

_OPEN_FLAGS = {
    "read": os.O_RDONLY,
    "update": os.O_RDWR,
    "create": os.O_RDWR | os.O_CREAT | os.O_TRUNC,
    "pages": os.O_WRONLY,
}
_DIRECT_BUFFER_BYTES = 64 * 1024  # 600 rows with card history. A larger write allocates its own.


class Closeable(Protocol):
    def close(self) -> None: ...


class ReadableFile(Protocol):
    def get_size(self) -> int: ...

    def read(self, offset: int, length: int) -> bytes:
        """Return `length` bytes, or fewer at the end of the file."""


class File(ReadableFile, Closeable, Protocol):
    def write(self, offset: int, data: bytes | bytearray) -> None:
        """Write all of `data`. It is not durable before `sync` returns."""

    def sync(self) -> None:
        """Make earlier writes durable. After a failure they may never become durable."""

    def prefetch(self, offset: int, length: int) -> None:
        """Start reading a range into the page cache, without waiting. Raises no error."""


class FileSystem(Protocol):
    """Every method, and every method of a `File`, raises `OSError` on failure."""

    def open_file(self, path: Path, mode: OpenMode) -> File: ...

    def has_file(self, path: Path) -> bool: ...

    def list_files(self, directory: Path) -> list[Path]:
        """Return the path of each entry of `directory`, in sorted order."""

    def replace_file(self, source: Path, destination: Path) -> None: ...

    def remove_file(self, path: Path) -> None:
        """Remove `path` if it exists."""

    def sync_directory(self, directory: Path) -> None:
        """Make earlier creations, renames and removals in `directory` durable."""

    def create_directory(self, directory: Path) -> None:
        """Create `directory` durably if it is absent, and restrict it if the caller owns it."""

    def acquire_lock(self, directory: Path) -> Closeable:
        """Lock `directory` exclusively, or raise `BlockingIOError`."""


class _LocalFile:
    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor

    def get_size(self) -> int:
        return os.fstat(self.descriptor).st_size

    def read(self, offset: int, length: int) -> bytes:
        data = part = os.pread(self.descriptor, length, offset)
        while part and len(data) < length:  # An error after the first page shortens a read too.
            data += (part := os.pread(self.descriptor, length - len(data), offset + len(data)))
        return data

    def write(self, offset: int, data: bytes | bytearray | memoryview) -> None:
        written_bytes = os.pwrite(self.descriptor, data, offset)
        while written_bytes < len(data):
            written_bytes += os.pwrite(
                self.descriptor, memoryview(data)[written_bytes:], offset + written_bytes
            )

    def sync(self) -> None:
        os.fdatasync(self.descriptor)

    def prefetch(self, offset: int, length: int) -> None:
        with suppress(OSError):
            os.posix_fadvise(self.descriptor, offset, length, os.POSIX_FADV_WILLNEED)

    def close(self) -> None:
        # A second close must not hit a descriptor that has been reused since the first.
        descriptor, self.descriptor = self.descriptor, -1
        if descriptor >= 0:
            os.close(descriptor)


def _allocate_aligned(byte_count: int) -> mmap.mmap:
    return mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)


class _DirectFile(_LocalFile):
    """Bypasses the page cache, and so the kernel's writeback throttle. See journal/disk-tail.md."""

    def __init__(self, descriptor: int) -> None:
        super().__init__(descriptor)
        self._buffer = _allocate_aligned(_DIRECT_BUFFER_BYTES)
        with suppress(OSError):  # The file system lacks it.
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)

    def write(self, offset: int, data: bytes | bytearray | memoryview) -> None:
        buffer = self._buffer if len(data) <= len(self._buffer) else _allocate_aligned(len(data))
        buffer[: len(data)] = data
        try:
            super().write(offset, memoryview(buffer)[: len(data)])
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            fcntl.fcntl(self.descriptor, fcntl.F_SETFL, 0)  # Its blocks are larger than a page.
            super().write(offset, data)


class LocalFileSystem:
    """The operating system's file system."""

    def open_file(self, path: Path, mode: OpenMode) -> File:
        file_type = _DirectFile if mode == "pages" else _LocalFile
        return file_type(os.open(path, _OPEN_FLAGS[mode], 0o600))

    def has_file(self, path: Path) -> bool:
        return is_present(path)

    def list_files(self, directory: Path) -> list[Path]:
        return sorted(directory.iterdir())

    def replace_file(self, source: Path, destination: Path) -> None:
        source.replace(destination)

    def remove_file(self, path: Path) -> None:
        path.unlink(missing_ok=True)

    def sync_directory(self, directory: Path) -> None:
        descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def create_directory(self, directory: Path) -> None:
        absent_directories = [
            path for path in (directory, *directory.parents) if not is_present(path)
        ]
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with suppress(PermissionError):  # Another user owns the volume. Its files have mode 0600.
            directory.chmod(0o700)
        for path in absent_directories:
            self.sync_directory(path.parent)

    def acquire_lock(self, directory: Path) -> Closeable:
        # The lock is on the directory itself: a lock file could be deleted under a live process.
        handle = _LocalFile(os.open(directory, os.O_RDONLY | os.O_DIRECTORY))
        try:
            fcntl.flock(handle.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError:
            handle.close()
            raise
        return handle


def lock_directory(file_system: FileSystem, directory: Path) -> Closeable:
    """Create `directory` with mode 0700 and exclude other processes until the result is closed."""
    with convert_os_errors("lock data directory", directory):
        file_system.create_directory(directory)
        return _acquire_lock(file_system, directory)


def check_unlocked(file_system: FileSystem, directory: Path) -> None:
    """Raise if a learner is running on `directory`. Changes nothing."""
    with convert_os_errors("lock data directory", directory):
        if file_system.has_file(directory):
            _acquire_lock(file_system, directory).close()


def _acquire_lock(file_system: FileSystem, directory: Path) -> Closeable:
    try:
        return file_system.acquire_lock(directory)
    except BlockingIOError:
        raise StorageError(
            f"data directory {directory} is locked by another process; stop the learner "
            "that is running on it"
        ) from None
