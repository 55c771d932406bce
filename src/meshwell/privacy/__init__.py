"""The only path from rows to anything that a learner sends. Proof: docs/proof/privacy.md."""

from meshwell.privacy.deferred_rows import MAX_DEFERRED_CYCLE_COUNT
from meshwell.privacy.gate import ReleaseGate
from meshwell.privacy.gaussian import (
    DEFAULT_DELTA,
    calibrate_noise_multiplier,
    compute_epsilon,
    compute_mu_limit,
    is_delta_deliverable,
)
from meshwell.privacy.groups import GROUP_COUNT, NO_GROUP, assign_groups
from meshwell.privacy.id_rules import NOT_TRAINED, RETRACTED_FRAUD
from meshwell.privacy.ledger import ReservationError
from meshwell.privacy.ledger_record import (
    ALL_PRODUCERS,
    LedgerRecord,
    merge_records,
)
from meshwell.privacy.mechanism import (
    COUNT_GAIN,
    NoisedSums,
    RowWeighting,
    StoredWindows,
    WindowMechanism,
    WindowSource,
)
from meshwell.privacy.random_source import RandomSource, SystemRandomSource, draw_integer
from meshwell.privacy.row_counts import FENCED_OUTCOMES, RecentRows, RowOutcome, SharingCounts
from meshwell.privacy.scheduler import SchedulerState, TimedBatch
from meshwell.privacy.views import LedgerView, SchedulerView
from meshwell.privacy.watermark import RoundTime
from meshwell.storage.key_segments import KeyArray

__all__ = [
    "ALL_PRODUCERS",
    "COUNT_GAIN",
    "DEFAULT_DELTA",
    "FENCED_OUTCOMES",
    "GROUP_COUNT",
    "MAX_DEFERRED_CYCLE_COUNT",
    "NOT_TRAINED",
    "NO_GROUP",
    "RETRACTED_FRAUD",
    "KeyArray",
    "LedgerRecord",
    "LedgerView",
    "NoisedSums",
    "RandomSource",
    "RecentRows",
    "ReleaseGate",
    "ReservationError",
    "RoundTime",
    "RowOutcome",
    "RowWeighting",
    "SchedulerState",
    "SchedulerView",
    "SharingCounts",
    "StoredWindows",
    "SystemRandomSource",
    "TimedBatch",
    "WindowMechanism",
    "WindowSource",
    "assign_groups",
    "calibrate_noise_multiplier",
    "compute_epsilon",
    "compute_mu_limit",
    "draw_integer",
    "is_delta_deliverable",
    "merge_records",
]
