"""Version 1, which release 0.2.0 stored."""

import math
import struct
from collections.abc import Sequence

import numpy as np

from meshwell.arrays import Float32Array
from meshwell.config import Alliance
from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.local_model.inherited import MIN_REFUTING_COUNT
from meshwell.local_model.upgrade_checks import SnapshotCheck
from meshwell.migrations.version_2 import inherit_filters
from meshwell.migrations.version_4 import LocalState
from meshwell.privacy import LedgerRecord

INITIAL_VARIANCE = 0.3  # of a parameter of the filter that trains alone
MAX_SNAPSHOT_ODDS_RATIO = 4.0  # to that filter, on the member's frauds
MAX_STOP_DURATION_S = 5.0  # from the last mixed round to the ledger's last record


def is_snapshot_stale(summary: bytes, record: LedgerRecord, alliance: Alliance) -> bool:
    """Return whether the process was killed. Its checkpoint is then up to 600 rounds old."""
    if not summary:
        return record.last_release_round is not None
    (cycle,) = struct.unpack_from("<d", summary)
    mixed_age_s = (cycle + 0.5) * CYCLE_ROUND_COUNT * alliance.schedule.round_interval_s
    return bool(abs(record.wall_s - alliance.genesis_time_s - mixed_age_s) > MAX_STOP_DURATION_S)


def convert_local_state(
    data: bytes, snapshot: Float32Array, field_sizes: Sequence[int], is_stale: bool
) -> tuple[LocalState, SnapshotCheck | None]:
    """A large file could make the snapshot diverge, which the filter that trained alone shows."""
    means, variances = np.hsplit(np.frombuffer(data, "<f4").reshape(-1, 4).copy(), 2)
    means[0, 1] += snapshot[0]
    # Each expected fraud added about 1 to the precision of one parameter of each field.
    precisions = (1 / variances[:-1, 1].clip(1e-9) - 1 / INITIAL_VARIANCE).clip(0)
    fraud_counts = np.add.reduceat(precisions, np.cumsum(field_sizes) - field_sizes)
    shares = (precisions / fraud_counts.clip(1e-9).repeat(field_sizes)).astype("<f4")
    max_logit = float(shares @ means[:-1, 1]) + math.log(MAX_SNAPSHOT_ODDS_RATIO)
    check = SnapshotCheck(
        snapshot.astype("<f4").tobytes() if is_stale else None,
        shares.tobytes(),
        max_logit if fraud_counts.min() >= MIN_REFUTING_COUNT else math.inf,
    )
    state = inherit_filters(snapshot, means[:-1], means[-1], float(fraud_counts.max()))
    return state, None if check.accepts_snapshot(snapshot) else check
