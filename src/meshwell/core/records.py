"""The contents of the batch log and its checkpoint. Arrays are little-endian bytes."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from meshwell.core.quality import QualityState
from meshwell.core.report_join import JoinState, Report
from meshwell.features import EncodedBatch, LabelCode, RowKind
from meshwell.features.batch import RESEND_PRODUCER_PREFIX
from meshwell.local_features import LocalFeatureState, LocalRows
from meshwell.local_model.formats import State, pack_state
from meshwell.native._storage import pack_table, unpack_table
from meshwell.privacy import SchedulerState, StoredWindows
from meshwell.storage.records import Count, RecordError, UnixTime, encode_record
from meshwell.storage.transaction_segments import Rows

MAP_32_CODE = b"\xdf"  # MessagePack: a map, whose big-endian entry count follows
JOIN_PRODUCER_ID = ""  # of a batch of reports whose transactions arrived after them


class BatchRecord(msgspec.Struct, array_like=True, tag=0):
    producer_id: str
    sequence: int
    cursor: str | None
    digest: bytes
    indexes: bytes
    labels: bytes
    id_hashes: bytes
    share_times: bytes  # This, `arrival_s` and `expiry_limit_s` are as in `TimedBatch`.
    transaction_times: bytes = b""  # empty if equal to `share_times`
    arrival_s: UnixTime = 0.0
    expiry_limit_s: UnixTime = 0.0
    # What `IdMemory`'s reader found, so that a replay reads no segment. Set just before the write.
    stored_id_values: bytes = b""
    report_times: bytes = b""  # `reported_at`, in a batch of reports
    id_times: bytes = b""  # This and `passed_times_s` are as in `TimedBatch`.
    passed_times_s: tuple[UnixTime, ...] = (0.0, 0.0)
    # As in `JoinResult`. The rows above are the joined ones, so that a replay reads no segment.
    waiting_reports: Sequence[Report] = ()
    # The uint32 indexes of the rows whose ids the transaction store has, and its rows for them.
    # None if the ids were not looked up. Set just before the write.
    repeated_rows: tuple[bytes, bytes] | None = None
    local_rows: LocalRows | None = None
    scores: bytes = b""  # As in `BatchRequest`. Reports have those of their transactions.
    transaction_instants: bytes = b""  # This and `unchecked_times` are as in `TimedBatch`.
    unchecked_times: bytes = b""

    @property
    def is_resent(self) -> bool:
        """Whether the producer of the rows has declared them copies."""
        if self.producer_id == JOIN_PRODUCER_ID:
            return any(report.is_resent for report in self.waiting_reports[:1])
        return self.producer_id.startswith(RESEND_PRODUCER_PREFIX)

    def decode_rows(self, field_count: int) -> EncodedBatch:
        """Raises ValueError if the arrays do not have the same number of rows."""
        row_count, times = len(self.labels), self.transaction_times or self.share_times
        is_reports = row_count and self.labels[0] >= LabelCode.FRAUD_REPORT
        # Release 0.3.0 logged `reported_at` only in `share_times`, which is NaN for a fenced row.
        event_times = (self.report_times or self.share_times) if is_reports else times
        return EncodedBatch(
            np.frombuffer(self.indexes, "<u2").reshape(row_count, field_count),
            np.frombuffer(self.labels, np.uint8),
            np.frombuffer(self.id_hashes, "<u8").reshape(row_count),
            np.frombuffer(event_times, "<f8").reshape(row_count),
            np.frombuffer(times, "<f8").reshape(row_count),
        )

    def decode_first_rows(self, start: int, count: int, dtype: np.dtype[np.void]) -> Rows | None:
        """Return the stored row, or one with day 0, for `count` rows from the index `start` on."""
        if self.repeated_rows is None:
            return None
        rows, (index_bytes, row_bytes) = np.zeros(count, dtype), self.repeated_rows
        if index_bytes:
            indexes = np.frombuffer(index_bytes, "<u4")
            part = slice(*indexes.searchsorted([start, start + count]))
            rows[indexes[part] - start] = np.frombuffer(row_bytes, dtype)[part]
        return rows


class SnapshotRecord(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """The parameters in which a snapshot differs from the previous one."""

    indexes: bytes  # uint16
    values: bytes  # float32
    summary: bytes = b""  # `SharedModel.summary`


class BacklogRecord(msgspec.Struct, frozen=True, array_like=True, tag=3):
    """Counts the rows and sums that were only in memory at a ledger record, which has no count."""

    deferred_counts: dict[RowKind, Count]
    open_entry_count: Count = 0  # as in `StoredWindows`


class AppliedRecord(msgspec.Struct, frozen=True, array_like=True, tag=4):
    """The watermarks once the previous write's batches were scheduled; see `count_moved_rows`."""

    watermarks_s: tuple[UnixTime, UnixTime, UnixTime]


class PackedBatchRecord(BatchRecord, tag=2):
    """The stored form of a batch, in which each column is a result of `pack_table`."""

    def unpack_columns(self) -> BatchRecord:
        names = "indexes", "labels", "id_hashes", "share_times", "transaction_times", "report_times"
        fields = msgspec.structs.asdict(self)
        try:
            fields.update({name: unpack_table(fields[name]) for name in names})
        except ValueError as error:
            raise RecordError(f"a stored batch is malformed: {error}") from error
        return BatchRecord(**fields)


def encode_log_record(record: msgspec.Struct) -> bytes:
    if type(record) is not BatchRecord:
        return encode_record(record)
    field_count = len(record.indexes) // (2 * len(record.labels) or 1)
    packed = PackedBatchRecord(
        record.producer_id,
        record.sequence,
        record.cursor,
        record.digest,
        pack_table(record.indexes, b"\2" * (field_count or 1)),
        pack_table(record.labels, b"\1"),
        pack_table(record.id_hashes, b"\x08"),
        pack_table(record.share_times, b"\x08"),
        record.transaction_times and pack_table(record.transaction_times, b"\x08"),
        record.arrival_s,
        record.expiry_limit_s,
        record.stored_id_values,
        record.report_times and pack_table(record.report_times, b"\x08"),
        record.id_times,
        record.passed_times_s,
        record.waiting_reports,
        record.repeated_rows,
        record.local_rows,
        record.scores,
        record.transaction_instants,
        record.unchecked_times,
    )
    return encode_record(packed)


class ProducerEntry(msgspec.Struct, array_like=True):
    next_sequence: int = 0
    cursor: str | None = None
    digests: bytearray = msgspec.field(default_factory=bytearray)  # of the newest batches, in order
    counts: bytearray = msgspec.field(default_factory=bytearray)  # likewise, since version 4
    streamed_period_s: tuple[float, float] | None = None  # of transactions with ids; version 5


class Identity(msgspec.Struct, frozen=True, array_like=True):
    member_id: str
    alliance_id: str
    feature_spec_hash: str


class SharingCheckpoint(NamedTuple):
    """The fields of a checkpoint that neighbors can see after a restart."""

    shared_model: bytes
    windows: StoredWindows
    window_plan: bytes


class Checkpoint(msgspec.Struct, frozen=True, array_like=True):
    identity: Identity
    producers: dict[str, ProducerEntry] = {}  # from the least to the most recently used
    transaction_count: int = 0
    fraud_report_count: int = 0
    local_model: bytes | None = None
    snapshot: bytes = b""  # float32
    shared_model: bytes = b""  # from `SharedModel.encode_checkpoint`; older than `snapshot`
    scheduler: SchedulerState = SchedulerState()
    windows: StoredWindows = StoredWindows()  # as old as `shared_model`
    window_plan: bytes = b""  # from `SharedModel.encode_windows`
    snapshot_summary: bytes = b""
    feed_profile: bytes = b""  # unused; it keeps the position that version 4 gave it
    join: JoinState = JoinState()
    local_features: LocalFeatureState = LocalFeatureState()
    quality: QualityState = QualityState()
    append_times_s: dict[str, UnixTime] = {}  # by appended field, until when rows lacked it
    store_expiry_s: UnixTime | None = None  # `StoreExpiry.limit_s`


def encode_checkpoint(
    checkpoint: Checkpoint, read_local_model: Callable[[], State], field_count: int
) -> bytes:
    """Pack the large tables. This takes milliseconds, so it runs on the writing thread."""
    scheduler = checkpoint.scheduler
    buffers = {kind: state.pack_rows(field_count) for kind, state in scheduler.buffers.items()}
    data = encode_record(
        replace(
            checkpoint,
            producers={},
            local_model=pack_state(read_local_model(), field_count),
            scheduler=replace(scheduler, buffers=buffers),
        )
    )
    # A call of `encode` holds the GIL, and all producers can take longer than a round. A join of
    # `bytes` objects releases it.
    encode = msgspec.msgpack.encode
    head, identity, tail = data.partition(encode(checkpoint.identity))
    parts = [head, identity, MAP_32_CODE + len(checkpoint.producers).to_bytes(4)]
    parts += [encode(key) + encode(entry) for key, entry in checkpoint.producers.items()]
    return b"".join([*parts, tail.removeprefix(encode({}))])


LogRecord = BatchRecord | SnapshotRecord | BacklogRecord | AppliedRecord
LOG_DECODER: msgspec.msgpack.Decoder[LogRecord] = msgspec.msgpack.Decoder(
    LogRecord | PackedBatchRecord
)
CHECKPOINT_DECODER = msgspec.msgpack.Decoder(Checkpoint)
