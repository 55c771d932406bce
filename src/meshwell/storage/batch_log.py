"""The batch log: a checkpoint file, and a paged log of the records appended after it.

The checkpoint file holds `base position u64 | head`. The head is empty, or is one tag byte and the
checkpoint. Each frame of the log is one group commit, a sequence of `length u32 | record`.

A copy, a new log, and a log of version 1 or 2 is a single file of `frames`, whose first is the
head. Opening converts it, and replaces any checkpoint file beside it.
"""

import struct
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, suppress
from pathlib import Path

from meshwell.storage.errors import CorruptionError, StorageError, convert_os_errors
from meshwell.storage.file_system import FileSystem, check_unlocked
from meshwell.storage.frames import CONFIRMED_FIELD_OFFSET, PAGE_BYTES, encode_file_header
from meshwell.storage.log_file import LogFile, LogFormat
from meshwell.storage.paged_log import PagedLog
from meshwell.storage.pages import PAGED_FORMAT_VERSION, decode_pages
from meshwell.storage.record_file import read_record_file, write_record_file

BATCH_LOG_FORMAT = LogFormat("batches.log", b"MWBATCHS", growth_bytes=256 * 1024)
CHECKPOINT_FILE_NAME = "checkpoint.log"
READ_ATTEMPT_COUNT = 20  # beside a running writer

_CHECKPOINT_TAG = b"C"
_LENGTH = struct.Struct("<I")
_POSITION_BYTES = 8


def _get_checkpoint(head: bytes) -> bytes | None:
    return head.removeprefix(_CHECKPOINT_TAG) if head else None


def _read_log_bytes(file_system: FileSystem, directory: Path, length: int | None = None) -> bytes:
    path = directory / BATCH_LOG_FORMAT.file_name
    with convert_os_errors("read", path), closing(file_system.open_file(path, "read")) as file:
        return file.read(0, length or file.get_size())


def _is_paged(file_system: FileSystem, directory: Path) -> bool:
    with convert_os_errors("open", path := directory / BATCH_LOG_FORMAT.file_name):
        if not file_system.has_file(path):
            return False
    header = _read_log_bytes(file_system, directory, CONFIRMED_FIELD_OFFSET)
    return header == encode_file_header(BATCH_LOG_FORMAT.magic, PAGED_FORMAT_VERSION)


def _read_head(file_system: FileSystem, directory: Path) -> tuple[int, bytes]:
    """Also return the base position."""
    data = read_record_file(file_system, path := directory / CHECKPOINT_FILE_NAME)
    if data is None:
        raise CorruptionError(path, "the file is missing or empty")
    return int.from_bytes(data[:_POSITION_BYTES], "little"), data[_POSITION_BYTES:]


def _write_head(file_system: FileSystem, directory: Path, position: int, *parts: bytes) -> None:
    data = b"".join((position.to_bytes(_POSITION_BYTES, "little"), *parts))
    write_record_file(file_system, directory / CHECKPOINT_FILE_NAME, data)


def read_checkpoint(file_system: FileSystem, directory: Path) -> bytes | None:
    """Read-only, and safe beside the writer."""
    if _is_paged(file_system, directory):
        return _get_checkpoint(_read_head(file_system, directory)[1])
    with LogFile(file_system, directory, BATCH_LOG_FORMAT).open_reader() as reader:
        return _get_checkpoint(next(reader.read_frames())[1])


def _read_payloads(file_system: FileSystem, directory: Path) -> list[bytes]:
    """Return the head and the groups. A concurrent write can look like corruption."""
    path = directory / BATCH_LOG_FORMAT.file_name
    base_position, head = _read_head(file_system, directory)
    content = _read_log_bytes(file_system, directory)
    if _read_head(file_system, directory)[0] != base_position:
        raise StorageError(f"cannot copy {path}: a checkpoint replaced it during each attempt")
    found = decode_pages(path, content, BATCH_LOG_FORMAT.magic, base_position)
    if not found.is_confirmed:
        # A running writer may still refuse that frame. After a power loss it may be acknowledged.
        try:
            check_unlocked(file_system, directory)
        except StorageError:
            return [head, *found.payloads[:-1]]
    return [head, *found.payloads]


def count_used_bytes(file_system: FileSystem, directory: Path) -> int:
    """Return the offset at which the frames of a stopped log end."""
    path, content = directory / BATCH_LOG_FORMAT.file_name, _read_log_bytes(file_system, directory)
    with suppress(CorruptionError):
        base_position, _ = _read_head(file_system, directory)
        return (
            decode_pages(path, content, BATCH_LOG_FORMAT.magic, base_position).end_page * PAGE_BYTES
        )
    return len(content.rstrip(b"\0"))


def copy_batch_log(file_system: FileSystem, source_directory: Path, target_directory: Path) -> None:
    """Write a durable copy in one file. Safe beside the writer."""
    if not _is_paged(file_system, source_directory):
        return LogFile(file_system, source_directory, BATCH_LOG_FORMAT).copy_to(target_directory)
    payloads = _read_stable_payloads(file_system, source_directory)
    return LogFile(file_system, target_directory, BATCH_LOG_FORMAT).create_copy(payloads)


def replace_batch_log(
    file_system: FileSystem, directory: Path, state: bytes, records: Iterable[bytes]
) -> None:
    """Atomically replace the checkpoint, the records and the free pages, which have old records."""
    groups = (_LENGTH.pack(len(record)) + record for record in records)
    LogFile(file_system, directory, BATCH_LOG_FORMAT).create_copy(
        [_CHECKPOINT_TAG + state, *groups]
    )


def verify_batch_log(file_system: FileSystem, directory: Path) -> None:
    """Verify every checksum, if there is a log. Read-only, and safe beside the writer."""
    if _is_paged(file_system, directory):
        _read_stable_payloads(file_system, directory)
    elif (log := LogFile(file_system, directory, BATCH_LOG_FORMAT)).was_created():
        with log.open_reader() as reader:
            list(reader.read_frames())


def _read_stable_payloads(file_system: FileSystem, directory: Path) -> list[bytes]:
    for _ in range(READ_ATTEMPT_COUNT - 1):
        with suppress(StorageError):
            return _read_payloads(file_system, directory)
    return _read_payloads(file_system, directory)


class BatchLog:
    def __init__(self, file_system: FileSystem, directory: Path) -> None:
        self._file_system, self._directory = file_system, directory
        self._log = PagedLog(file_system, directory, BATCH_LOG_FORMAT, 0)
        self._has_failed_checkpoint = False  # which may have replaced the previous one
        self.has_discarded_torn_write = False

    def recover_records(
        self, free_space: Callable[[bytes | None], object] = lambda checkpoint: None
    ) -> tuple[bytes | None, Iterator[bytes]]:
        """Return the newest checkpoint and the records after it. Call once, before any write.

        A conversion copies the checkpoint, so `free_space` first removes what that does not need.
        """
        file_system, directory, log = self._file_system, self._directory, self._log
        if not _is_paged(file_system, directory):
            with closing(LogFile(file_system, directory, BATCH_LOG_FORMAT)) as single_file:
                head, *groups = single_file.open()
            self.has_discarded_torn_write = single_file.has_discarded_torn_write
            if head:
                with convert_os_errors("sync", directory):  # The single file's rename is durable.
                    file_system.sync_directory(directory)
                free_space(_get_checkpoint(head))
                _write_head(file_system, directory, 0)  # which frees the obsolete checkpoint
            _write_head(file_system, directory, 0, head)
            log.create(groups)
        log.base_position, head = _read_head(file_system, directory)
        groups = log.open()
        self.has_discarded_torn_write |= log.has_discarded_torn_write
        records = (record for group in groups for record in self._split_group(group))
        return _get_checkpoint(head), records

    def append(self, records: Iterable[bytes]) -> int:
        """Append all of `records` or none, with one sync. Return the bytes that they occupy."""
        if self._has_failed_checkpoint:
            self._resolve_checkpoint()
        parts: list[bytes] = []
        for record in records:
            parts += _LENGTH.pack(len(record)), record
        return self._log.append(b"".join(parts))

    def reserve_bytes(self, byte_count: int) -> None:
        self._log.reserve_bytes(byte_count)

    def write_checkpoint(self, state: bytes) -> None:
        """Atomically replace the checkpoint and all records by `state`, which must cover them."""
        position, self._has_failed_checkpoint = self._log.end_position, True
        _write_head(self._file_system, self._directory, position, _CHECKPOINT_TAG, state)
        self._log.restart(position)
        self._has_failed_checkpoint = False

    def close(self) -> None:
        self._log.close()

    def _resolve_checkpoint(self) -> None:
        with convert_os_errors("sync", self._directory):
            self._file_system.sync_directory(self._directory)
        position, _ = _read_head(self._file_system, self._directory)
        if position != self._log.base_position:
            self._log.restart(position)
        self._has_failed_checkpoint = False

    def _split_group(self, group: bytes) -> Iterator[bytes]:
        end_offset = 0
        while end_offset < len(group):
            start_offset = end_offset + _LENGTH.size
            end_offset = start_offset + int.from_bytes(group[end_offset:start_offset], "little")
            if end_offset > len(group):
                raise CorruptionError(self._log.path, "a record extends past its frame")
            yield group[start_offset:end_offset]
