"""The learner's data directory: executes the writes that the state machine asks for."""

import secrets
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, suppress
from enum import Enum
from pathlib import Path
from typing import NamedTuple

import msgspec

from meshwell.core.records import (
    CHECKPOINT_DECODER,
    LOG_DECODER,
    Checkpoint,
    LedgerRecord,
    LogRecord,
    charge_rollback,
    decode_ledger_record,
    decode_record,
    encode_record,
)
from meshwell.core.settings import LearnerSettings
from meshwell.core.witness import WitnessWriter, read_witness
from meshwell.storage import (
    BatchLog,
    FileSystem,
    Ledger,
    StorageError,
    lock_directory,
    read_record_file,
    write_record_file,
)

# Each restart skips rounds, so the schedule does not bound a lost disk's round numbers. They grow
# more slowly than this rate, so the Unix time multiplied by it is above all of them.
MAX_ROUNDS_PER_S = 1_000


class Lane(Enum):
    """Independent sequences of writes, so that spend never waits for ingest."""

    LEDGER = "ledger"
    BATCH_LOG = "batch_log"


# For the paths of every round: reading a member from its enum costs several cache misses.
LEDGER_LANE, BATCH_LOG_LANE = Lane.LEDGER, Lane.BATCH_LOG


class Write(msgspec.Struct, frozen=True, gc=False):
    lane: Lane
    records: Sequence[bytes]
    checkpoint: bytes | None = None  # covers all earlier writes; never combined with `records`


class StoredState(NamedTuple):
    ledger_record: LedgerRecord
    checkpoint: Checkpoint | None
    log_records: Iterator[LogRecord]


class LearnerStore:
    def __init__(self, file_system: FileSystem, directory: Path) -> None:
        self._file_system = file_system
        with ExitStack() as stack:
            stack.enter_context(closing(lock_directory(file_system, directory)))
            self._ledger = stack.enter_context(closing(Ledger(file_system, directory)))
            self._batch_log = stack.enter_context(closing(BatchLog(file_system, directory)))
            self._witness = stack.enter_context(closing(WitnessWriter()))
            self._resources = stack.pop_all()

    def recover(self) -> StoredState:
        checkpoint, records = self._batch_log.recover()
        return StoredState(
            self._read_last_record(),
            None if checkpoint is None else decode_record(checkpoint, CHECKPOINT_DECODER),
            (decode_record(record, LOG_DECODER) for record in records),
        )

    def execute(self, write: Write) -> None:
        """Make `write` durable or raise StorageError. Lanes may run concurrently."""
        if write.lane is LEDGER_LANE:
            self._ledger.append(*write.records)
            self._witness.write_record(*write.records)
        elif write.checkpoint is not None:
            self._batch_log.write_checkpoint(write.checkpoint)
        else:
            self._batch_log.append(write.records)

    def mark_restored(
        self, settings: LearnerSettings, wall_s: float, other_records: Sequence[LedgerRecord] = ()
    ) -> None:
        """Fence every producer, charge the full limit, and skip every round that may be used.

        The lost process may have run with `settings`, or with those of any known record.
        `other_records` come from other ledgers of this member, which this one must not undercut.
        """
        rollback_id = secrets.randbits(63) + 1
        settings_record = msgspec.structs.replace(
            _create_first_record(settings, wall_s),
            reserved_round=max(0, int(wall_s * MAX_ROUNDS_PER_S)),
        )
        records = [
            charge_rollback(record, rollback_id)
            for record in (self._read_last_record(), settings_record, *other_records)
        ]
        marked_record = msgspec.structs.replace(
            max(records, key=lambda record: record.mu_squared),
            epoch=max(record.epoch for record in records),
            reserved_round=max(record.reserved_round for record in records),
            exhausted_mu_squared=max(record.exhausted_mu_squared for record in records),
            last_release_round=max(
                (record.last_release_round for record in records), key=lambda value: value or -1
            ),
            release_digest=b"",
            wall_s=int(wall_s),
        )
        self._ledger.append(encode_record(marked_record))

    def detect_disk_loss(self, marker_path: Path, settings: LearnerSettings, wall_s: float) -> bool:
        """Mark the ledger as restored if it is empty beside the marker, or behind its witness.

        `marker_path` is outside the data directory. It keeps the settings with the highest spend
        limit that the member has started with. On a read-only file system it cannot be written,
        nor can the witness beside it, and a loss is detected by the neighbors' evidence alone.
        """
        has_marker = self._file_system.has_file(marker_path)
        marker_records = read_start_marker(self._file_system, marker_path)
        settings_record = _create_first_record(settings, wall_s)
        witness_records = read_witness(self._file_system, marker_path)
        # Each record that admits rows or permits a release also raises `reserved_round`.
        reserved_round = self._read_last_record().reserved_round
        is_lost = (has_marker and self._ledger.last_record is None) or any(
            record.reserved_round > reserved_round for record in witness_records
        )
        if is_lost:
            self.mark_restored(settings, wall_s, marker_records + witness_records)
        elif self._ledger.last_record is None:  # Or a crash now would look like a wipe.
            self._ledger.append(encode_record(settings_record))
        highest_record = max(
            [*marker_records, settings_record],
            key=lambda record: charge_rollback(record, 0).mu_squared,
        )
        self._witness.open_file(self._file_system, marker_path)
        with suppress(OSError, StorageError):
            if highest_record is settings_record:
                write_record_file(self._file_system, marker_path, encode_record(settings_record))
            self._file_system.sync_directory(marker_path.parent)
        return is_lost

    def close(self) -> None:
        self._resources.close()

    def _read_last_record(self) -> LedgerRecord:
        data = self._ledger.last_record
        return LedgerRecord() if data is None else decode_ledger_record(data)


def read_start_marker(file_system: FileSystem, marker_path: Path) -> list[LedgerRecord]:
    """Return the marker's record, if it has one."""
    data = read_record_file(file_system, marker_path)
    return [] if data is None else [decode_ledger_record(data)]


def _create_first_record(settings: LearnerSettings, wall_s: float) -> LedgerRecord:
    return LedgerRecord(
        wall_s=int(wall_s),
        epsilon_cap=settings.epsilon_cap,
        delta=settings.delta,
        noise_multiplier=settings.select_noise_multiplier(),
    )
