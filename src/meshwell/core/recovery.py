"""Rebuilds the producers and the local model. Replayed rows never reach the residuals."""

import msgspec

from meshwell.arrays import Float32Array
from meshwell.core.producers import ProducerTable
from meshwell.core.records import Checkpoint, FenceRecord, Identity, ProducersState, RecordError
from meshwell.core.store import StoredState
from meshwell.learning.local_model import LocalModel


def check_identity(checkpoint: Checkpoint | None, identity: Identity) -> None:
    """Refuse a data directory of another member, alliance or feature specification."""
    if checkpoint is None:
        return
    for name, stored_value in msgspec.structs.asdict(checkpoint.identity).items():
        if stored_value != getattr(identity, name):
            raise RecordError(
                f"the data directory was written with {name}={stored_value!r}, "
                f"but the configuration has {name}={getattr(identity, name)!r}"
            )


def replay_log(
    stored: StoredState, snapshot: Float32Array, field_count: int
) -> tuple[ProducerTable, LocalModel]:
    checkpoint = stored.checkpoint
    table = ProducerTable(checkpoint.producers if checkpoint else ProducersState())
    local_model = LocalModel(len(snapshot), checkpoint.local_model if checkpoint else None)
    for record in stored.log_records:
        if isinstance(record, FenceRecord):
            table.apply_fence(record)
            continue
        table.apply_batch(record)
        try:
            batch = record.decode_batch(field_count)
            local_model.learn_rows(snapshot, batch.indexes, batch.labels)
        except ValueError as error:
            raise RecordError(
                f"the stored batch with sequence={record.sequence} does not fit the features"
            ) from error
    return table, local_model
