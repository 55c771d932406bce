"""Converts what a learner stored before the alliance appended fields.

Every stored row gets the missing value in each, and every model the weight 0.
As in `migrations`, this happens in memory, until the first checkpoint. Segments are not rewritten.
"""

from collections.abc import Callable
from functools import partial
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from meshwell.config import Alliance
from meshwell.core.records import BatchRecord, Checkpoint, LogRecord
from meshwell.features import FeatureSpec
from meshwell.features.schema import compute_missing_indexes
from meshwell.learning.stored_model import extend_checkpoint
from meshwell.local_features import LocalRows
from meshwell.local_model import formats, sample
from meshwell.local_model.carried import CarriedWeights
from meshwell.local_model.upgrade_checks import SnapshotCheck
from meshwell.privacy.row_buffer import RowBufferState, RowSegmentLayout, create_row_dtype
from meshwell.storage.records import pad_rows
from meshwell.storage.transaction_segments import TransactionSegment, create_transaction_dtype
from meshwell.storage.transaction_store import TransactionStoreState

DIGEST_BYTES = 8
Segment = TypeVar("Segment", RowSegmentLayout, TransactionSegment)


class FieldAppender:
    def __init__(self, alliance: Alliance, stored_hash: str) -> None:
        self._schedule, self._spec = alliance.schedule, alliance.features
        self._missing_indexes = np.array([0, *compute_missing_indexes(self._spec)], "<u2")
        self._field_count = len(self._missing_indexes)
        self._stored_count = self._spec.list_hashes()[stored_hash]
        self._is_converting = self._stored_count < self._field_count
        self.stored_sizes = self._spec.field_sizes[: self._stored_count]

    def convert_record(self, record: LogRecord) -> LogRecord:
        """A crash before the first checkpoint leaves records of several widths in one log."""
        if not (isinstance(record, BatchRecord) and record.labels and self._is_converting):
            return record
        field_count = len(record.indexes) // (2 * len(record.labels))
        pad = partial(self._pad_rows, field_count)
        record = replace(record, indexes=pad(record.indexes, _create_index_dtype))
        if record.repeated_rows:
            row_indexes, rows = record.repeated_rows
            record.repeated_rows = row_indexes, pad(rows, create_transaction_dtype)
        if local := record.local_rows:
            layout = replace(local.layout, field_count=self._field_count)
            record.local_rows = LocalRows(layout, pad(local.data, lambda _: layout.create_dtype()))
        return record

    def convert_checkpoint(self, checkpoint: Checkpoint) -> Checkpoint:
        """Its local model may need a migration first, so `convert_local_model` is separate."""
        sizes, count = self._spec.field_sizes, self._stored_count
        if checkpoint.windows.summed_fields is None:  # Releases up to 0.6.0 may have summed any.
            windows = replace(checkpoint.windows, summed_fields=tuple(range(count)))
            checkpoint = replace(checkpoint, windows=windows)
        if not self._is_converting:
            return checkpoint
        pad, added_count = partial(self._pad_rows, count), sum(sizes[count:])
        scheduler, join, local = checkpoint.scheduler, checkpoint.join, checkpoint.local_features
        buffers = {
            kind: RowBufferState(
                self._pad_segments(count, state.segments),
                pad(bytes(state.unpack_rows()), create_row_dtype),
            )
            for kind, state in scheduler.buffers.items()
        }
        if backlog := scheduler.backlog:
            cycles = [[pad(rows, create_row_dtype) for rows in cycle] for cycle in backlog.cycles]
            backlog = replace(backlog, cycles=cycles)
        arrived = {
            k: pad(x, create_transaction_dtype) for k, x in join.arrived_transactions.items()
        }
        store = self._pad_store(count, join.store, create_transaction_dtype(len(sizes)))
        local_stores = [
            (
                new := replace(x, field_count=len(sizes)),
                self._pad_store(count, y, new.create_dtype()),
            )
            for x, y in local.stores
        ]
        window_indexes = checkpoint.windows.decode_indexes()
        window_indexes[window_indexes == sum(sizes[:count])] += added_count  # the last intercept
        return replace(
            checkpoint,
            identity=replace(checkpoint.identity, feature_spec_hash=self._spec.compute_hash()),
            snapshot=checkpoint.snapshot and checkpoint.snapshot + bytes(4 * added_count),
            shared_model=extend_checkpoint(checkpoint.shared_model, self._schedule, sizes, count),
            scheduler=replace(scheduler, buffers=buffers, backlog=backlog),
            windows=replace(checkpoint.windows, indexes=window_indexes.astype("<u4").tobytes()),
            join=replace(join, store=store, arrived_transactions=arrived),
            local_features=replace(local, stores=local_stores),
            append_times_s=checkpoint.append_times_s
            | dict.fromkeys(self._spec.field_names[count:], 0.0),
        )

    def convert_local_model(self, data: bytes) -> bytes:
        if not self._is_converting:
            return data
        state, count = formats.decode_state(data), self._stored_count
        zeros = bytes(4 * sum(self._spec.field_sizes[count:]))
        row_counts = np.frombuffer(state.row_counts + zeros, "<u4").copy()
        row_counts[self._missing_indexes[count:]] = row_counts[0]
        names = "sample", "new_rows", "replaced_rows"
        rows = {x: self._pad_rows(count, getattr(state, x), sample.create_row_dtype) for x in names}
        if model := state.inherited:
            model = replace(model, weights=model.weights + zeros, snapshot=model.snapshot + zeros)
        if check := state.snapshot_check:
            stale_snapshot = check.stale_snapshot and check.stale_snapshot + zeros
            check = SnapshotCheck(stale_snapshot, check.fraud_shares + zeros, check.max_logit)
        if carried := state.carried:
            weights = carried.earlier_weights + zeros, carried.fitted_weights + zeros
            carried = CarriedWeights(*weights, carried.row_count)
        state = replace(state, inherited=model, snapshot_check=check, carried=carried, **rows)
        state = replace(state, row_counts=row_counts.tobytes())
        return msgspec.msgpack.encode(state)

    def _pad_rows(
        self, count: int, data: bytes, create_dtype: Callable[[int], np.dtype[np.void]]
    ) -> bytes:
        padding = self._missing_indexes[count:].tobytes()
        return pad_rows(data, create_dtype(self._field_count), padding).tobytes()

    def _pad_segments(self, count: int, segments: list[Segment]) -> list[Segment]:
        padding = self._missing_indexes[count:].tobytes()
        return [replace(segment, padding=segment.padding + padding) for segment in segments]

    def _pad_store(
        self, count: int, state: TransactionStoreState, dtype: np.dtype[np.void]
    ) -> TransactionStoreState:
        new_rows = self._pad_rows(count, state.new_rows, lambda _: dtype)
        return TransactionStoreState(self._pad_segments(count, state.segments), new_rows)


def encode_field_digests(spec: FeatureSpec) -> bytes:
    """Return one digest per appended field, which also covers the fields before it."""
    return b"".join(bytes.fromhex(text)[:DIGEST_BYTES] for text in [*spec.list_hashes()][1:])


def count_common_parameters(spec: FeatureSpec, own_digests: bytes, peer_digests: bytes) -> int:
    """Two files with one version number can give the same indexes to different fields."""
    if not peer_digests:  # The peer has no appended field, or runs 0.6.0 and counts our votes.
        return spec.parameter_count
    count = sum(
        own_digests[: DIGEST_BYTES * length] == peer_digests[: DIGEST_BYTES * length]
        for length in range(1, 1 + len(own_digests) // DIGEST_BYTES)
    )
    return sum(spec.field_sizes[: spec.founding_field_count + count])


def _create_index_dtype(field_count: int) -> np.dtype[np.void]:
    return np.dtype([("indexes", "<u2", (field_count,))])
