"""The only path from rows to anything that a learner sends. The proof is in docs/privacy.md."""

from meshwell.privacy.accountant import Accountant, SpendError
from meshwell.privacy.gaussian import (
    DEFAULT_DELTA,
    calibrate_noise_multiplier,
    compute_epsilon,
    compute_mu_limit,
    is_delta_deliverable,
)
from meshwell.privacy.ledger import SpendLedger
from meshwell.privacy.ledger_record import (
    ALL_PRODUCERS,
    LedgerRecord,
    decode_ledger_record,
    merge_records,
)
from meshwell.privacy.mechanism import CURVATURE_GAIN, ResidualMechanism
from meshwell.privacy.random_source import RandomSource, SystemRandomSource, draw_integer
from meshwell.privacy.scheduler import RowCounts, RowScheduler, SchedulerState, TimedBatch
from meshwell.privacy.watermark import RoundTime

__all__ = [
    "ALL_PRODUCERS",
    "CURVATURE_GAIN",
    "DEFAULT_DELTA",
    "Accountant",
    "LedgerRecord",
    "RandomSource",
    "ResidualMechanism",
    "RoundTime",
    "RowCounts",
    "RowScheduler",
    "SchedulerState",
    "SpendError",
    "SpendLedger",
    "SystemRandomSource",
    "TimedBatch",
    "calibrate_noise_multiplier",
    "compute_epsilon",
    "compute_mu_limit",
    "decode_ledger_record",
    "draw_integer",
    "is_delta_deliverable",
    "merge_records",
]
