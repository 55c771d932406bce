"""The ledger: a permanent hash chain of small records.

The payload of a frame is `record index u64 | SHA-256 of the previous payload | record`. The chain
starts from the log's empty first frame.

A *renewal* matters only until the next record. Renewals are in a second log, which starts again
once enough are obsolete. They have the link that the next permanent record will have, so one with
another link is obsolete.
"""

import hashlib
import struct
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path

from meshwell.storage.errors import CorruptionError, StorageError
from meshwell.storage.file_system import FileSystem
from meshwell.storage.log_file import LogFile, LogFormat

LEDGER_FORMAT = LogFormat("ledger.log", b"MWLEDGER", growth_bytes=16 * 1024)
RENEWALS_FORMAT = LogFormat("renewals.log", b"MWRENEWS", growth_bytes=4 * 1024)
MAX_LEDGER_RECORD_BYTES = 4096

_MIN_OBSOLETE_COUNT = 8  # of renewals; replacing their file commits the file system's journal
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


def select_renewals(last_payload: bytes, payloads: Iterable[bytes]) -> list[bytes]:
    """Return those of the renewals' `payloads` that follow the ledger's `last_payload`."""
    link = _encode_next_link(Path(LEDGER_FORMAT.file_name), last_payload)
    return [payload for payload in payloads if payload.startswith(link)]


class Ledger:
    """The writer. Opening reads and verifies only the last 128 KiB, so it takes constant time."""

    def __init__(self, file_system: FileSystem, directory: Path) -> None:
        self._log = LogFile(file_system, directory, LEDGER_FORMAT)
        self._renewals = LogFile(file_system, directory, RENEWALS_FORMAT)
        with ExitStack() as stack:
            stack.enter_context(closing(self))
            payloads = self._log.open(_TAIL_BYTES)
            list(_verify_chain(self._log.path, payloads))
            self._next_link = _encode_next_link(self._log.path, payloads[-1])
            self._has_renewals_log = self._renewals.was_created()
            renewals = self._renewals.open() if self._has_renewals_log else []
            stack.pop_all()
        self._stored_renewal_count = len(renewals)
        renewals = select_renewals(payloads[-1], renewals)
        self.renewal_count = len(renewals)  # since the last permanent record
        last_payload = (renewals or payloads)[-1]
        self.last_record: bytes | None = get_ledger_record(last_payload) if last_payload else None
        self._has_failed = False

    @property
    def record_count(self) -> int:
        return int(_LINK.unpack(self._next_link)[0])

    @property
    def phase(self) -> float:
        """From 0 to under 1, by the last permanent record's hash.

        With it, learners that start together on one disk replace their renewals at other times.
        """
        return self._next_link[-1] / 256

    def append(self, record: bytes, is_renewal: bool = False) -> None:
        """Append `record`. It is durable on return.

        After a failure it is permanent, because a failed record may still reach the disk.
        """
        if len(record) > MAX_LEDGER_RECORD_BYTES:
            raise StorageError(
                f"ledger record of {len(record)} bytes exceeds {MAX_LEDGER_RECORD_BYTES} bytes"
            )
        payload = self._next_link + record
        is_renewal, self._has_failed = is_renewal and not self._has_failed, True
        if not is_renewal:
            self._log.append(payload)
            self._next_link = _encode_next_link(self._log.path, payload)
        else:
            self._append_renewal(payload)
        self.renewal_count = self.renewal_count + 1 if is_renewal else 0
        self.last_record, self._has_failed = record, False

    def create_renewals_log(self) -> None:
        """This takes six syncs, so a start does it ahead of the first renewal."""
        if not self._has_renewals_log:
            self._renewals.open()
            self._has_renewals_log = True

    def close(self) -> None:
        with closing(self._renewals):
            self._log.close()

    def _append_renewal(self, payload: bytes) -> None:
        self.create_renewals_log()
        max_count = _MIN_OBSOLETE_COUNT + int(32 * self.phase)
        if self._stored_renewal_count > max_count and not self.renewal_count:
            self._renewals.replace([payload])
            self._stored_renewal_count = 0
        else:
            self._renewals.append(payload)
        self._stored_renewal_count += 1


def read_ledger(
    file_system: FileSystem, directory: Path, renewals: list[bytes] | None = None
) -> Iterator[bytes]:
    """Yield every permanent record and verify the whole chain. Read-only, and safe beside the
    writer. At the end, the renewals that follow the last record are added to `renewals`.
    """
    log, last_payload = LogFile(file_system, directory, LEDGER_FORMAT), b""
    renewal_payloads = _read_renewals(file_system, directory)  # first, so that none is missed

    def read_payloads() -> Iterator[bytes]:
        nonlocal last_payload
        for _, payload in reader.read_frames():
            yield (last_payload := payload)

    with log.open_reader() as reader:
        yield from _verify_chain(log.path, read_payloads())
    if renewals is not None:
        renewals += map(get_ledger_record, select_renewals(last_payload, renewal_payloads))


def _read_renewals(file_system: FileSystem, directory: Path) -> list[bytes]:
    log = LogFile(file_system, directory, RENEWALS_FORMAT)
    if not log.was_created():
        return []
    with log.open_reader() as reader:
        return [payload for _, payload in reader.read_frames()]


def copy_ledger(file_system: FileSystem, source_directory: Path, target_directory: Path) -> None:
    renewals = _read_renewals(file_system, source_directory)
    LogFile(file_system, source_directory, LEDGER_FORMAT).copy_to(target_directory)
    LogFile(file_system, target_directory, RENEWALS_FORMAT).create_copy(renewals or [b""])


def salvage_ledger(file_system: FileSystem, directory: Path) -> Iterator[bytes]:
    """Yield, in order, each record of a damaged or absent ledger whose checksums are valid."""
    last_index = -1
    for log_format in (LEDGER_FORMAT, RENEWALS_FORMAT):
        log = LogFile(file_system, directory, log_format)
        if file_system.has_file(log.path):
            with log.open_reader(is_header_checked=False) as reader:
                for payload in filter(None, reader.salvage_payloads()):
                    index = int.from_bytes(payload[:8], "little")
                    if log_format is LEDGER_FORMAT:
                        last_index = index
                    elif index <= last_index:
                        continue
                    yield get_ledger_record(payload)
