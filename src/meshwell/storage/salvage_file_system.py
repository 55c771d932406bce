"""Reads a failing disk: what the device cannot read is zeros, which the checksums then reject."""

import errno
import os
import time
from pathlib import Path

from meshwell.storage.file_system import File, LocalFileSystem, OpenMode, _LocalFile

RETRY_TIMEOUT_S = 5.0  # without a successful read, after which a file's sectors count as unreadable
_RETRY_INTERVAL_S = 0.05
_SECTOR_BYTES = 512
# A medium error, and the two codes with which file systems report their own corruption.
_DAMAGE_ERROR_NUMBERS = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)


def is_medium_error(error: BaseException | None) -> bool:
    return isinstance(error, OSError) and error.errno in _DAMAGE_ERROR_NUMBERS


class _SalvageFile(_LocalFile):
    """After its first failed read, it returns parts of one copy of the whole file."""

    def __init__(self, file_system: "SalvageFileSystem", path: Path) -> None:
        super().__init__(os.open(path, os.O_RDONLY))
        self._partial_contents, self._path = file_system.partial_contents, path
        self._content = self._partial_contents.get(path)

    def get_size(self) -> int:
        return super().get_size() if self._content is None else len(self._content)

    def read(self, offset: int, length: int) -> bytes:
        if self._content is None:
            if (data := self._attempt_read(offset, length)) is not None:
                return data
            self._content = self._read_sectors()
        return self._content[offset : offset + length]

    def _attempt_read(self, offset: int, length: int) -> bytes | None:
        try:
            return super().read(offset, length)
        except OSError as error:
            if not is_medium_error(error):
                raise
            return None

    def _read_sectors(self) -> bytes:
        content = bytearray(self.get_size())
        pending_offsets = set(range(0, len(content), _SECTOR_BYTES))
        deadline_s = time.monotonic() + RETRY_TIMEOUT_S
        while pending_offsets and time.monotonic() < deadline_s:
            time.sleep(_RETRY_INTERVAL_S)
            for offset in sorted(pending_offsets):
                if (sector := self._attempt_read(offset, _SECTOR_BYTES)) is not None:
                    content[offset : offset + len(sector)] = sector
                    pending_offsets.remove(offset)
                    deadline_s = time.monotonic() + RETRY_TIMEOUT_S
        if pending_offsets:
            self._partial_contents[self._path] = bytes(content)
        return bytes(content)


class SalvageFileSystem(LocalFileSystem):
    """A command uses one instance, so that all its checks see the same unreadable sectors."""

    def __init__(self) -> None:
        self.partial_contents: dict[Path, bytes] = {}  # of each file that has unreadable sectors

    def open_file(self, path: Path, mode: OpenMode) -> File:
        return _SalvageFile(self, path) if mode == "read" else super().open_file(path, mode)
