"""Orders the writes to the batch log: group commits and checkpoints, one in flight at a time."""

from collections.abc import Callable

from meshwell.arrays import Float32Array
from meshwell.core.ingest import Ingest
from meshwell.core.store import BATCH_LOG_LANE, Write


class BatchLogLane:
    """A checkpoint is written on request, or once `max_log_bytes` follow the previous one."""

    def __init__(
        self, ingest: Ingest, encode_checkpoint: Callable[[], bytes], max_log_bytes: int
    ) -> None:
        self._ingest = ingest
        self._encode_checkpoint = encode_checkpoint
        self._max_log_bytes = max_log_bytes
        self._log_bytes = 0
        self._is_write_in_flight = self._is_checkpoint_due = False

    def request_checkpoint(self) -> None:
        self._is_checkpoint_due = True

    def take_write(self) -> Write | None:
        if self._is_write_in_flight:
            return None
        if self._is_checkpoint_due or self._log_bytes >= self._max_log_bytes:
            self._is_write_in_flight, self._is_checkpoint_due, self._log_bytes = True, False, 0
            return Write(BATCH_LOG_LANE, [], self._encode_checkpoint())
        records = self._ingest.unwritten_records
        if not records:
            return None
        self._is_write_in_flight, self._ingest.unwritten_records = True, []
        for record in records:
            self._log_bytes += len(record)
        return Write(BATCH_LOG_LANE, records)

    def complete_write(
        self, write: Write, is_durable: bool, snapshot: Float32Array, max_row_count: int
    ) -> bool:
        """The write stays in flight until its rows are trained, so no checkpoint splits a batch."""
        if write.checkpoint is None:
            if not is_durable:
                self._ingest.fail_records()
            elif not self._ingest.apply_durable_records(snapshot, max_row_count):
                return False
        self._is_write_in_flight = False
        return True
