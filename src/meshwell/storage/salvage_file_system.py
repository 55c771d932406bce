"""Reads a failing disk: what the device cannot read is zeros, which the checksums then reject."""

import errno
import os
from pathlib import Path

from meshwell.storage.file_system import File, LocalFileSystem, OpenMode, _LocalFile

_SECTOR_BYTES = 512
# A medium error, and the two codes with which file systems report their own corruption.
_DAMAGE_ERROR_NUMBERS = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)


class _SalvageFile(_LocalFile):
    def read(self, offset: int, length: int) -> bytes:
        try:
            return super().read(offset, length)
        except OSError as error:
            if error.errno not in _DAMAGE_ERROR_NUMBERS:
                raise
        end_offset = min(offset + length, self.get_size())
        boundaries = range((offset // _SECTOR_BYTES + 1) * _SECTOR_BYTES, end_offset, _SECTOR_BYTES)
        if not boundaries:
            return bytes(max(0, end_offset - offset))
        spans = zip([offset, *boundaries], [*boundaries, end_offset], strict=True)
        return b"".join(self.read(start, end - start) for start, end in spans)


class SalvageFileSystem(LocalFileSystem):
    """Opens every file read-only. A file whose inode is damaged is empty."""

    def open_file(self, path: Path, mode: OpenMode) -> File:
        try:
            return _SalvageFile(os.open(path, os.O_RDONLY))
        except OSError as error:
            if error.errno not in _DAMAGE_ERROR_NUMBERS:
                raise
        return super().open_file(Path(os.devnull), "read")
