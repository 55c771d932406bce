"""The status of a healthy learner."""

import msgspec

from meshwell.core import LearnerState, LearnerStatus, NeighborStatus, SharingCounts
from meshwell.node.counters import TransportCounters
from meshwell.node.status_warnings import list_warnings
from meshwell.privacy import RecentRows

NEIGHBOR = NeighborStatus(
    id="lakeside", slot=7, is_mixed=True, is_limited=False, limited_share=0.125, delay_rounds=1.0
)
STATUS = LearnerStatus(
    member_id="riverbend",
    state=LearnerState.ACTIVE,
    round=12_345,
    schedule_round=12_345,
    last_release_round=12_345,
    release_count=12_000,
    transaction_count=1_000_000,
    epsilon_spent=3.99,
    epsilon_cap=4.0,
    delta=1e-9,
    noise_multiplier=1.5,
    neighbors=[NEIGHBOR],
    reachable_member_count=595,
    member_count=600,
    alliance_version=1,
    feature_spec_hash="0" * 64,
    wall_clock_error_s=0.01,
    local_loss=0.0175,
    snapshot_loss=0.0177,
    loss_fraud_count=500,
    row_counts={"labelled": SharingCounts(scheduled=900, shared=800)},
    share_delay_s={"labelled": 60.0, "transactions": 60.0, "fraud_reports": 60.0},
    recent_rows={"labelled": RecentRows({"scheduled": 90, "shared": 80})},
    max_lateness_s={"labelled": 300.0},
    alone_loss=0.02,
    base_rate_loss=0.025,
    is_rollback_unresolved=False,
    fenced_producers=[],
    is_ledger_failing=False,
    is_batch_log_failing=False,
)


def create_recent_rows(kind="labelled", **counts):
    """Return the change of STATUS that gives it these recent rows. Late ones are 300 s late."""
    return {"recent_rows": {kind: RecentRows(counts, max_lateness_s=300.0)}}


def create_status_document(settings_error=None, **changes):
    """Return what /v1/status answers for STATUS with `changes`."""
    status = msgspec.structs.replace(STATUS, **changes)
    additions = {
        "warnings": list_warnings(status),
        "settings_error": settings_error,
        "transport": TransportCounters(),
    }
    return msgspec.to_builtins(msgspec.structs.asdict(status) | additions)
