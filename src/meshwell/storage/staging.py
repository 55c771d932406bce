"""Temporary directories that a later process removes if their own process was killed."""

import shutil
import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from meshwell.storage.file_system import LocalFileSystem

RESTORE_PREFIX = ".restore."


@contextmanager
def create_staging_directory(parent: Path, prefix: str) -> Iterator[Path]:
    """The directory is private, and is locked until its removal."""
    remove_orphaned_directories(parent, prefix)
    with (
        tempfile.TemporaryDirectory(dir=parent, prefix=prefix) as name,
        closing(LocalFileSystem().acquire_lock(Path(name))),
    ):
        yield Path(name)


def remove_orphaned_directories(parent: Path, prefix: str) -> None:
    """Keep a directory that is locked, belongs to another user, or is empty and so may be new."""
    for directory in parent.glob(f"{prefix}*"):
        with suppress(OSError):
            if any(directory.iterdir()):
                with closing(LocalFileSystem().acquire_lock(directory)):
                    shutil.rmtree(directory)
