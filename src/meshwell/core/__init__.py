"""The learner's state machine and its recovery. Only `LearnerStore` does I/O."""

from meshwell.core.ingest import (
    ACCEPTED,
    BatchRequest,
    BatchResult,
    Outcome,
    ProducerStatus,
)
from meshwell.core.learner import Learner, RoundOutput, Snapshot
from meshwell.core.producers import DIGEST_WINDOW
from meshwell.core.records import LedgerRecord, decode_ledger_record
from meshwell.core.settings import LearnerSettings
from meshwell.core.status import (
    Event,
    LearnerState,
    LearnerStatus,
    NeighborStatus,
    PauseReason,
    RowCounts,
)
from meshwell.core.store import Lane, LearnerStore, StoredState, Write, read_start_marker
from meshwell.core.witness import get_witness_path, read_witness
from meshwell.gossip import Instant

__all__ = [
    "ACCEPTED",
    "DIGEST_WINDOW",
    "BatchRequest",
    "BatchResult",
    "Event",
    "Instant",
    "Lane",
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
    "StoredState",
    "Write",
    "decode_ledger_record",
    "get_witness_path",
    "read_start_marker",
    "read_witness",
]
