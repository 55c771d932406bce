"""The status of a healthy learner."""

from meshwell.core import LearnerState, LearnerStatus, NeighborStatus, SharingCounts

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
    max_lateness_s={"labelled": 300.0},
    alone_loss=0.02,
    base_rate_loss=0.025,
    is_rollback_unresolved=False,
    fenced_producers=[],
    is_ledger_failing=False,
    is_batch_log_failing=False,
)
