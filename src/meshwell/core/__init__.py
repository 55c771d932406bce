"""The learner's state machine and its recovery. Only `LearnerStore` does I/O."""

from meshwell.core.ingest import BatchRequest, BatchResult, Outcome, ProducerStatus
from meshwell.core.learner import Learner, RoundOutput
from meshwell.core.producers import DIGEST_WINDOW
from meshwell.core.publisher import Snapshot
from meshwell.core.settings import LearnerSettings
from meshwell.core.status import (
    Event,
    LearnerState,
    LearnerStatus,
    NeighborStatus,
    PauseReason,
)
from meshwell.core.store import (
    LearnerStore,
    Write,
    WriteQueue,
    copy_rows,
    read_start_marker,
)
from meshwell.gossip import Instant
from meshwell.privacy import LedgerRecord, RowCounts, decode_ledger_record

__all__ = [
    "DIGEST_WINDOW",
    "BatchRequest",
    "BatchResult",
    "Event",
    "Instant",
    "Learner",
    "LearnerSettings",
    "LearnerState",
    "LearnerStatus",
    "LearnerStore",
    "LedgerRecord",
    "NeighborStatus",
    "Outcome",
    "PauseReason",
    "ProducerStatus",
    "RoundOutput",
    "RowCounts",
    "Snapshot",
    "Write",
    "WriteQueue",
    "copy_rows",
    "decode_ledger_record",
    "read_start_marker",
]
