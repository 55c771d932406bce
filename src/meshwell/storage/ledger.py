"""The ledger: a permanent hash chain of small records.

The payload of a frame is `record index u64 | SHA-256 of the previous payload | record`. The chain
starts from the log's empty first frame.
"""

import hashlib
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path

from meshwell.storage.errors import CorruptionError, StorageError
from meshwell.storage.file_system import FileSystem
from meshwell.storage.log_file import LogFile, LogFormat

LEDGER_FORMAT = LogFormat("ledger.log", b"MWLEDGER", growth_bytes=16 * 1024)
MAX_LEDGER_RECORD_BYTES = 4096

_TAIL_BYTES = 128 * 1024
_LINK = struct.Struct("<Q32s")


def get_ledger_record(payload: bytes) -> bytes:
    return payload[_LINK.size :]


def _encode_next_link(path: Path, payload: bytes) -> bytes:
    """Return the prefix that the successor of `payload` must have."""
    if 0 < len(payload) < _LINK.size:
        raise CorruptionError(path, f"a record of {len(payload)} bytes has no hash")
    next_index = (_LINK.unpack_from(payload)[0] + 1) % 2**64 if payload else 0
    return _LINK.pack(next_index, hashlib.sha256(payload).digest())


def _verify_chain(path: Path, payloads: Iterable[bytes]) -> Iterator[bytes]:
    """Yield the record of every payload but the first, after checking its link."""
    expected_link = None
    for payload in payloads:
        if expected_link is not None:
            if not payload.startswith(expected_link):
                record_index = _LINK.unpack(expected_link)[0]
                raise CorruptionError(path, f"the hash chain breaks at record {record_index}")
            yield get_ledger_record(payload)
        expected_link = _encode_next_link(path, payload)


class Ledger:
    """The writer. Opening reads and verifies only the last 128 KiB, so it takes constant time."""

    def __init__(self, file_system: FileSystem, directory: Path) -> None:
        self._log = LogFile(file_system, directory, LEDGER_FORMAT)
        payloads = self._log.open(_TAIL_BYTES)
        try:
            list(_verify_chain(self._log.path, payloads))
        except CorruptionError:
            self._log.close()
            raise
        self._next_link = _encode_next_link(self._log.path, payloads[-1])
        self.last_record: bytes | None = get_ledger_record(payloads[-1]) if payloads[-1] else None

    @property
    def record_count(self) -> int:
        return int(_LINK.unpack(self._next_link)[0])

    def append(self, record: bytes) -> None:
        """Append `record`. It is durable on return."""
        if len(record) > MAX_LEDGER_RECORD_BYTES:
            raise StorageError(
                f"ledger record of {len(record)} bytes exceeds {MAX_LEDGER_RECORD_BYTES} bytes"
            )
        payload = self._next_link + record
        self._log.append(payload)
        self._next_link = _encode_next_link(self._log.path, payload)
        self.last_record = record

    def close(self) -> None:
        self._log.close()


def read_ledger(file_system: FileSystem, directory: Path) -> Iterator[bytes]:
    """Yield every record and verify the whole chain. Read-only, and safe beside the writer."""
    log = LogFile(file_system, directory, LEDGER_FORMAT)
    with log.open_reader() as reader:
        yield from _verify_chain(log.path, (payload for _, payload in reader.read_frames()))


def copy_ledger(file_system: FileSystem, source_directory: Path, target_directory: Path) -> None:
    LogFile(file_system, source_directory, LEDGER_FORMAT).copy_to(target_directory)


def salvage_ledger(file_system: FileSystem, directory: Path) -> Iterator[bytes]:
    """Yield, in order, each record of a damaged or absent ledger whose checksums are valid."""
    log = LogFile(file_system, directory, LEDGER_FORMAT)
    if file_system.has_file(log.path):
        with log.open_reader(is_header_checked=False) as reader:
            yield from map(get_ledger_record, filter(None, reader.salvage_payloads()))
