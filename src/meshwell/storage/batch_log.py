"""The batch log: one file that holds a checkpoint and the records appended after it.

The first frame is empty, or is one tag byte and the checkpoint. Each later frame is one group
commit, a sequence of `length u32 | record`. A new checkpoint replaces the whole file by a rename.
"""

import struct
from collections.abc import Iterator, Sequence
from pathlib import Path

from meshwell.storage.errors import CorruptionError
from meshwell.storage.file_system import FileSystem
from meshwell.storage.log_file import LogFile, LogFormat

BATCH_LOG_FORMAT = LogFormat("batches.log", b"MWBATCHS", growth_bytes=256 * 1024)

_CHECKPOINT_TAG = b"C"
_LENGTH = struct.Struct("<I")


def _get_checkpoint(first_payload: bytes) -> bytes | None:
    return first_payload.removeprefix(_CHECKPOINT_TAG) if first_payload else None


def read_checkpoint(file_system: FileSystem, directory: Path) -> bytes | None:
    """Read-only, and safe beside the writer."""
    with LogFile(file_system, directory, BATCH_LOG_FORMAT).open_reader() as reader:
        return _get_checkpoint(next(reader.read_frames())[1])


def copy_batch_log(file_system: FileSystem, source_directory: Path, target_directory: Path) -> None:
    LogFile(file_system, source_directory, BATCH_LOG_FORMAT).copy_to(target_directory)


class BatchLog:
    def __init__(self, file_system: FileSystem, directory: Path) -> None:
        self._log = LogFile(file_system, directory, BATCH_LOG_FORMAT)

    @property
    def has_discarded_torn_write(self) -> bool:
        return self._log.has_discarded_torn_write

    def recover_records(self) -> tuple[bytes | None, Iterator[bytes]]:
        """Return the newest checkpoint and the records after it. Call once, before any write."""
        first_payload, *groups = self._log.open()
        checkpoint = _get_checkpoint(first_payload)
        return checkpoint, (record for group in groups for record in self._split_group(group))

    def append(self, records: Sequence[bytes]) -> None:
        """Append all of `records` or none, with one sync. They are durable on return."""
        parts: list[bytes] = []
        for record in records:
            parts += _LENGTH.pack(len(record)), record
        self._log.append(b"".join(parts))

    def write_checkpoint(self, state: bytes) -> None:
        """Atomically replace the checkpoint and all records by `state`, which must cover them."""
        self._log.replace([_CHECKPOINT_TAG + state], is_preallocated=True)

    def close(self) -> None:
        self._log.close()

    def _split_group(self, group: bytes) -> Iterator[bytes]:
        end_offset = 0
        while end_offset < len(group):
            start_offset = end_offset + _LENGTH.size
            end_offset = start_offset + int.from_bytes(group[end_offset:start_offset], "little")
            if end_offset > len(group):
                raise CorruptionError(self._log.path, "a record extends past its frame")
            yield group[start_offset:end_offset]
