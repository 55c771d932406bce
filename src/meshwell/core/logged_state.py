"""The state that the batch log defines. A running learner and a replay apply records alike."""

from collections.abc import Iterable
from copy import deepcopy

import msgspec
import numpy as np

from meshwell.arrays import ByteArray, Float32Array
from meshwell.core.producers import ProducerTable
from meshwell.core.records import (
    BatchRecord,
    Checkpoint,
    Identity,
    LogRecord,
    SharingCheckpoint,
    SnapshotRecord,
)
from meshwell.features import EncodedBatch, LabelCode, PackedBatch
from meshwell.features.feed_profile import FeedProfile
from meshwell.local_model import LocalModel
from meshwell.privacy import NOT_TRAINED, RowScheduler, SharingCounts
from meshwell.storage.records import RecordError

FRAUD_REPORT, RETRACTION = LabelCode.FRAUD_REPORT.value, LabelCode.RETRACTION.value


def check_identity(stored: Identity, identity: Identity) -> None:
    """Refuse a data directory of another member, alliance or feature specification."""
    for name, stored_value in msgspec.structs.asdict(stored).items():
        if stored_value != getattr(identity, name):
            raise RecordError(
                f"the data directory was written with {name}={stored_value!r}, "
                f"but the configuration has {name}={getattr(identity, name)!r}"
            )


class LoggedState:
    def __init__(
        self,
        checkpoint: Checkpoint,
        snapshot: Float32Array,
        scheduler: RowScheduler,
        local_model: LocalModel,
    ) -> None:
        self.identity = checkpoint.identity
        self.producers = ProducerTable(checkpoint.producers)
        self.transaction_count = checkpoint.transaction_count
        self.fraud_report_count = checkpoint.fraud_report_count
        self.snapshot, self.snapshot_summary = snapshot.copy(), checkpoint.snapshot_summary
        self.feed = FeedProfile(len(snapshot), checkpoint.feed_profile)
        self.scheduler = scheduler
        self.local_model = local_model
        # The labels and reports, in the batch that is being applied, whose ids were seen before.
        self._restated_rows: EncodedBatch | None = None

    def replay_records(self, records: Iterable[LogRecord], field_count: int) -> None:
        """Rows return to the buffer only if they are later than the ledger's watermarks."""
        try:
            for record in records:
                if isinstance(record, SnapshotRecord):
                    self.apply_snapshot(record)
                else:
                    rows = record.decode_rows(field_count).pack_columns()
                    _, rows = self.start_batch(record, rows)
                    self.learn_rows(record, rows)
                    self.finish_batch(record, rows)
            self.local_model.refit_model(self.snapshot)
        except (ValueError, IndexError) as error:
            raise RecordError(f"a stored record does not fit the features: {error}") from error
        self.scheduler.reset_counts()

    def apply_snapshot(self, record: SnapshotRecord) -> None:
        self.snapshot[np.frombuffer(record.indexes, "<u2")] = np.frombuffer(record.values, "<f4")
        self.snapshot_summary = record.summary

    def start_batch(
        self, record: BatchRecord, rows: PackedBatch
    ) -> tuple[SharingCounts, PackedBatch]:
        """Schedule the record's `rows`, and return those that the local model lacks."""
        counts, labels = self.scheduler.add_batch(record.get_timed_batch(), record.stored_id_values)
        if labels and record.labels[0] < FRAUD_REPORT:
            self.feed.add_rows(rows, record.digest[0])
        if labels != record.labels:
            rows = self._select_new_rows(rows.unpack_columns(), np.frombuffer(labels, np.uint8))
        return counts, rows

    def _select_new_rows(self, rows: EncodedBatch, labels: ByteArray) -> PackedBatch:
        is_restated = (labels != rows.labels) & (rows.labels != LabelCode.TRANSACTION)
        self._restated_rows = rows.select_rows(is_restated) if is_restated.any() else None
        rows.labels = labels
        return rows.select_rows(labels != NOT_TRAINED).pack_columns()

    def learn_rows(self, record: BatchRecord, rows: PackedBatch) -> None:
        self.local_model.learn_rows(rows, record.arrival_s)

    def finish_batch(self, record: BatchRecord, trained_rows: PackedBatch) -> None:
        if self._restated_rows is not None:
            self.local_model.restate_rows(self._restated_rows, record.arrival_s)
            self._restated_rows = None
        self.producers.apply_batch(record)
        labels = trained_rows.labels
        report_count = labels.count(FRAUD_REPORT) + labels.count(RETRACTION)
        self.transaction_count += len(labels) - report_count
        self.fraud_report_count += report_count

    def create_checkpoint(self, sharing: SharingCheckpoint) -> tuple[Checkpoint, list[int]]:
        """Also return the ids of the segments that only earlier checkpoints refer to.

        Only the producers are not copied. They do not change before the next batch is applied.
        """
        scheduler_state, obsolete_segment_ids = self.scheduler.create_checkpoint()
        retention = deepcopy(scheduler_state.retention)
        checkpoint = Checkpoint(
            self.identity,
            self.producers.entries,
            self.transaction_count,
            self.fraud_report_count,
            self.local_model.encode_state(),
            self.snapshot.astype("<f4", copy=False).tobytes(),
            scheduler=msgspec.structs.replace(scheduler_state, retention=retention),
            snapshot_summary=self.snapshot_summary,
            feed_profile=self.feed.encode_state(),
            **sharing._asdict(),
        )
        return checkpoint, obsolete_segment_ids
