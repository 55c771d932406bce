"""The learner's state machine and its recovery. Only `LearnerStore` does I/O."""

from meshwell.core.ingest import BatchRequest, BatchResult, Outcome
from meshwell.core.learner import Learner, RoundOutput
from meshwell.core.publisher import Snapshot
from meshwell.core.settings import LearnerSettings
from meshwell.core.start_marker import read_start_marker
from meshwell.core.status import (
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
)
from meshwell.gossip import Instant
from meshwell.migrations import decode_ledger_record
from meshwell.privacy import LedgerRecord, SharingCounts

__all__ = [
    "BatchRequest",
    "BatchResult",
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
    "RoundOutput",
    "SharingCounts",
    "Snapshot",
    "Write",
    "WriteQueue",
    "copy_rows",
    "decode_ledger_record",
    "read_start_marker",
]
