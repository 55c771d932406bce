"""Tests of a path that raise every OSError other than "no such file".

From Python 3.14, `Path.exists()` and `Path.is_file()` return False on any OSError. A caller would
then replace a file that is only unreadable.
"""

import os
import stat
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


def is_present(path: Path) -> bool:
    """A link to an absent target, such as an unmounted volume, is present: opening it fails."""
    return _read_status(path, follow_symlinks=False) is not None


def is_regular_file(path: Path) -> bool:
    status = _read_status(path, follow_symlinks=True)
    return status is not None and stat.S_ISREG(status.st_mode)


def is_directory(path: Path) -> bool:
    status = _read_status(path, follow_symlinks=True)
    return status is not None and stat.S_ISDIR(status.st_mode)


@contextmanager
def reserve_path(path: Path) -> Iterator[None]:
    """Create an empty file for the block to replace, or raise FileExistsError.

    A rename after `is_present` would replace a file that another process created in between.
    """
    path.touch(0o600, exist_ok=False)
    try:
        yield
    except BaseException:
        path.unlink()
        raise


def _read_status(path: Path, follow_symlinks: bool) -> os.stat_result | None:
    try:
        return path.stat(follow_symlinks=follow_symlinks)
    except (FileNotFoundError, NotADirectoryError):
        return None
