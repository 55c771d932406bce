"""A copy of the newest ledger record, kept outside the data directory.

A ledger that is behind its witness was rolled back. Unlike a neighbor's echo, this evidence cannot
be withheld. The copy is written after the record is durable, so it is never ahead of an intact
ledger, and before the rows of the record's epoch are admitted. It is not synced: that would add a
disk operation to each reservation. After a power loss it may be older or torn.

Layout: CRC-32 of the record u32 | record length u16 | record | zeros, up to a fixed size.
"""

import struct
import zlib
from contextlib import closing, suppress
from pathlib import Path

from meshwell.core.records import LedgerRecord, decode_ledger_record
from meshwell.storage import File, FileSystem, convert_os_errors

_HEADER = struct.Struct("<IH")
_FILE_BYTES = 256  # Within one sector, and a later write needs no more space than the first.


def get_witness_path(marker_path: Path) -> Path:
    return marker_path.with_suffix(".witness")


def read_witness(file_system: FileSystem, marker_path: Path) -> list[LedgerRecord]:
    """Return the witness's record, unless the file is absent, empty or torn."""
    path = get_witness_path(marker_path)
    with convert_os_errors("read", path):
        if not file_system.has_file(path):
            return []
        with closing(file_system.open_file(path, "read")) as file:
            data = file.read(0, file.get_size()).ljust(_HEADER.size, b"\0")
    checksum, length = _HEADER.unpack_from(data)
    record = data[_HEADER.size : _HEADER.size + length]
    return [decode_ledger_record(record)] if record and zlib.crc32(record) == checksum else []


class WitnessWriter:
    """Ignores I/O errors, so that a learner with a read-only member directory still runs."""

    def __init__(self) -> None:
        self._file: File | None = None

    def open_file(self, file_system: FileSystem, marker_path: Path) -> None:
        path = get_witness_path(marker_path)
        with suppress(OSError):
            has_file = file_system.has_file(path)
            self._file = file_system.open_file(path, "update" if has_file else "create")

    def write_record(self, record: bytes) -> None:
        if self._file is not None:
            data = _HEADER.pack(zlib.crc32(record), len(record)) + record
            with suppress(OSError):
                self._file.write(0, data.ljust(_FILE_BYTES, b"\0"))

    def close(self) -> None:
        if self._file is not None:
            self._file.close()
