"""Exactly-once ingest: sequence checks, group commit and fences.

Nothing is applied or answered as accepted before its record is durable.
"""

from collections import deque
from collections.abc import Callable
from enum import Enum
from hashlib import sha256
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from meshwell.arrays import Float32Array
from meshwell.core._packing import pack_indexes
from meshwell.core.admission import AdmissionQueue
from meshwell.core.producers import DIGEST_BYTES, ProducerTable
from meshwell.core.records import BatchRecord, FenceRecord, LogRecord, encode_record
from meshwell.features import EncodedBatch
from meshwell.learning.local_model import LocalModel

MAX_PRODUCER_COUNT = 100_000
MAX_PENDING_ROW_COUNT = 200_000
MAX_PENDING_REQUEST_COUNT = 1_024
ROWS_PER_ANSWER = 100  # Answering a request takes as long as training on this many rows.


class Outcome(Enum):
    ACCEPTED = "accepted"
    DUPLICATE = "duplicate"
    SEQUENCE_GAP = "sequence_gap"
    CONTENT_CONFLICT = "content_conflict"
    SEQUENCE_EXPIRED = "sequence_expired"  # used, but too old to compare the content
    OVERLOADED = "overloaded"
    TOO_MANY_PRODUCERS = "too_many_producers"
    STORAGE_FAILED = "storage_failed"


ACCEPTED = Outcome.ACCEPTED  # Reading a member from its enum costs several cache misses.


class BatchRequest(Struct, frozen=True, gc=False):
    producer_id: str
    sequence: int  # non-negative, and below 2**63
    cursor: str | None
    batch: EncodedBatch
    is_local_only: bool = False


class BatchResult(Struct, frozen=True, gc=False):
    outcome: Outcome
    next_sequence: int
    is_fenced: bool  # whether the producer's next batch will train the local model only
    # As in `RowCounts`. They sum to the batch's row count if it is acknowledged.
    scheduled_row_count: int = 0
    late_row_count: int = 0
    fenced_row_count: int = 0
    duplicate_row_count: int = 0


class ProducerStatus(NamedTuple):
    next_sequence: int
    cursor: str | None
    is_fenced: bool


ResultCallback = Callable[[BatchResult], object]


class _PendingRecord(Struct):
    record: LogRecord
    waiters: list[tuple[ResultCallback, Outcome]]
    request: BatchRequest | None = None  # None for a fence
    trained_row_count: int = 0


class Ingest:
    def __init__(
        self,
        table: ProducerTable,
        rollback_id: int,
        local_model: LocalModel,
        admission: AdmissionQueue,
    ) -> None:
        self.table = table
        self.has_failed = False
        self.unwritten_records: list[bytes] = []  # The caller takes these by replacing the list.
        self._rollback_id = rollback_id
        self._local_model = local_model
        self._admission = admission
        self._pending: deque[_PendingRecord] = deque()  # in log order: in flight, then unwritten
        self._pending_batches: dict[tuple[str, int], _PendingRecord] = {}  # by producer, sequence
        self._pending_row_count = self._pending_request_count = 0
        self._gap_fences: dict[str, FenceRecord] = {}  # the gaps that this process has seen

    def get_producer(self, producer_id: str) -> ProducerStatus:
        producer = self.table.get_producer(producer_id)
        is_fenced = self.table.is_fenced(producer_id, self._rollback_id)
        return ProducerStatus(producer.next_sequence, producer.cursor, is_fenced)

    def submit_batch(self, request: BatchRequest, on_done: ResultCallback) -> None:
        producer_id, sequence, batch = request.producer_id, request.sequence, request.batch
        labels = bytes(batch.label_buffer)
        indexes = pack_indexes(batch.index_buffer, len(labels))
        digest = sha256(indexes + labels).digest()[:DIGEST_BYTES]
        next_sequence = self.table.get_producer(producer_id).next_sequence
        if sequence < next_sequence:
            stored_digest = self.table.get_digest(producer_id, sequence)
            outcomes = {None: Outcome.SEQUENCE_EXPIRED, digest: Outcome.DUPLICATE}
            self._report_outcome(
                on_done, outcomes.get(stored_digest, Outcome.CONTENT_CONFLICT), producer_id
            )
            return
        if self._admission.is_full and not request.is_local_only:
            self._report_outcome(on_done, Outcome.OVERLOADED, producer_id)
            return
        if not self._admit_request(producer_id, len(labels), on_done):
            return
        batches, key = self._pending_batches, (producer_id, sequence)
        if key in batches:
            record = batches[key].record
            is_same = isinstance(record, BatchRecord) and record.digest == digest
            outcome = Outcome.DUPLICATE if is_same else Outcome.CONTENT_CONFLICT
            batches[key].waiters.append((on_done, outcome))
        elif sequence == next_sequence or (producer_id, sequence - 1) in batches:
            record = BatchRecord(producer_id, sequence, request.cursor, digest, indexes, labels)
            batches[key] = pending = _PendingRecord(record, [(on_done, ACCEPTED)], request)
            self._pending_row_count += len(labels)
            self._queue_record(pending)
        else:
            # The producer is ahead of the log, so this disk may have lost batches up to `sequence`
            # that were released. The fence is durable before the producer is told to resend.
            fence = FenceRecord(producer_id, sequence + 1, self._rollback_id, digest)
            self._gap_fences[producer_id] = fence
            self._queue_record(_PendingRecord(fence, [(on_done, Outcome.SEQUENCE_GAP)]))

    def remove_fence(self, producer_id: str | None, on_done: ResultCallback) -> None:
        if self._admit_request(producer_id, 0, on_done):
            record = FenceRecord(producer_id, 0, self._rollback_id)
            self._queue_record(_PendingRecord(record, [(on_done, ACCEPTED)]))

    def record_rollback(self, rollback_id: int) -> None:
        """Fence every producer. One that has already shown a gap keeps that as its bound."""
        self._rollback_id = rollback_id
        for fence in self._gap_fences.values():
            self._queue_record(_PendingRecord(replace(fence, rollback_id=rollback_id), []))

    def apply_durable_records(self, snapshot: Float32Array, max_row_count: int) -> bool:
        """Apply and answer the records in flight. Return False if `max_row_count` ran out first."""
        self.has_failed = False
        while len(self._pending) > len(self.unwritten_records):
            if max_row_count <= 0:
                return False
            pending = self._pending[0]
            record, request = pending.record, pending.request
            if isinstance(record, FenceRecord):
                self.table.apply_fence(record)
            elif request is not None:
                batch = request.batch
                start, row_count = pending.trained_row_count, len(record.labels)
                pending.trained_row_count = end = start + max_row_count
                if start or end < row_count:
                    batch = EncodedBatch(batch.indexes[start:end], batch.labels[start:end])
                self._local_model.learn_rows(snapshot, batch.index_buffer, batch.label_buffer)
                if end < row_count:
                    return False
                max_row_count = end - row_count
                producer_id = record.producer_id
                if not (
                    request.is_local_only or self.table.is_fenced(producer_id, self._rollback_id)
                ):
                    self._admission.add_batch(request.batch)
                self.table.apply_batch(record)
                del self._pending_batches[producer_id, record.sequence]
                self._pending_row_count -= row_count
            self._pending.popleft()
            # A callback may submit again, so none runs before the state is consistent.
            for on_done, outcome in pending.waiters:
                self._pending_request_count -= 1
                max_row_count -= ROWS_PER_ANSWER
                self._report_outcome(on_done, outcome, record.producer_id)
        return True

    def fail_records(self) -> None:
        """Refuse every pending record: the unwritten sequences follow the failed ones."""
        self.has_failed = True
        failed, self._pending = self._pending, deque()
        self.unwritten_records, self._pending_batches = [], {}
        self._pending_row_count = self._pending_request_count = 0
        for pending in failed:
            for on_done, _ in pending.waiters:
                self._report_outcome(on_done, Outcome.STORAGE_FAILED, pending.record.producer_id)

    def _admit_request(
        self, producer_id: str | None, row_count: int, on_done: ResultCallback
    ) -> bool:
        producers = self.table.state.producers
        if len(producers) >= MAX_PRODUCER_COUNT and producer_id and producer_id not in producers:
            self._report_outcome(on_done, Outcome.TOO_MANY_PRODUCERS, producer_id)
            return False
        if (
            self._pending_row_count + row_count > MAX_PENDING_ROW_COUNT
            or self._pending_request_count >= MAX_PENDING_REQUEST_COUNT
        ):
            self._report_outcome(on_done, Outcome.OVERLOADED, producer_id)
            return False
        self._pending_request_count += 1
        return True

    def _queue_record(self, pending: _PendingRecord) -> None:
        self.unwritten_records.append(encode_record(pending.record))
        self._pending.append(pending)

    def _report_outcome(
        self, on_done: ResultCallback, outcome: Outcome, producer_id: str | None
    ) -> None:
        table, producer_id = self.table, producer_id or ""
        next_sequence = table.get_producer(producer_id).next_sequence
        on_done(
            BatchResult(outcome, next_sequence, table.is_fenced(producer_id, self._rollback_id))
        )
