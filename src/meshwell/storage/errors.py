"""Storage failures."""

import errno
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from meshwell.errors import MeshwellError


class StorageError(MeshwellError):
    """An operation on the data directory failed. Nothing that was confirmed is lost."""


class UncertainWriteError(StorageError):
    """An append failed, and its frame could not be erased. The next start may recover it."""


class CorruptionError(StorageError):
    """Confirmed data is damaged or missing."""

    def __init__(self, path: Path, reason: str) -> None:
        super().__init__(path, reason)
        self.path = path
        self.reason = reason

    def __str__(self) -> str:
        return f"{self.path} is corrupt: {self.reason}"


def is_disk_full(error: StorageError) -> bool:
    cause = error.__cause__
    return isinstance(cause, OSError) and cause.errno in (errno.ENOSPC, errno.EDQUOT)


def create_storage_error(operation: str, path: Path, error: OSError) -> StorageError:
    return StorageError(f"cannot {operation} {path}: {error.strerror or error}")


@contextmanager
def convert_os_errors(operation: str, path: Path) -> Iterator[None]:
    """Raise an `OSError` as a `StorageError` that names `operation` and `path`."""
    try:
        yield
    except OSError as error:
        raise create_storage_error(operation, path, error) from error
