"""What a learner reports to its own operator."""

from enum import StrEnum
from typing import NamedTuple

import msgspec

from meshwell.learning import ScheduleStatus
from meshwell.local_features import LocalFeatureStatus
from meshwell.privacy import RecentRows, SharingCounts


class LearnerState(StrEnum):
    JOINING = "joining"  # collecting the neighbors' state, or waiting for its first round
    WAITING = "waiting"  # before genesis
    ACTIVE = "active"
    ISOLATED = "isolated"  # hears no contributor, or mixes with none
    EXHAUSTED = "exhausted"  # reached its cap; ingests, listens and scores
    STORAGE_FAILED = "storage_failed"  # cannot write its ledger, so it cannot release or publish
    SUPERSEDED = (
        "superseded"  # stopped releasing permanently, because another copy of the member ran
    )


class PauseReason(StrEnum):
    NOT_ACTIVE = "not_active"  # `state` has the cause
    SETTINGS_UNREADABLE = "settings_unreadable"
    LEDGER_BEHIND = "ledger_behind"  # ledger writes are too slow to reserve the present time
    CLOCK_DISAGREES = "clock_disagrees"  # the difference is being waited out
    CLOCK_BEHIND_LEDGER = "clock_behind_ledger"  # after a restart or a raised delay
    NO_QUORUM = "no_quorum"  # Most members have become unreachable. Due rows wait.
    COLUMNS_UNDECIDED = "columns_undecided"  # See `ColumnPolicy`. Due rows wait.


class LogEvent(NamedTuple):
    """A log entry. Its fields never depend on rows."""

    level: str  # "info", "warning" or "error"
    name: str
    fields: dict[str, str | int | float]


class NeighborStatus(msgspec.Struct, frozen=True):
    id: str
    slot: int
    is_mixed: bool  # a release of this neighbor was mixed in the last round
    is_limited: bool  # its releases deviate from the other neighbors' beyond honest noise
    limited_share: float  # of the parameters
    delay_rounds: float
    is_muted: bool = False  # its releases kept biasing the sums, so another member replaces it


class LearnerStatus(msgspec.Struct, frozen=True):
    member_id: str
    state: LearnerState
    round: int | None  # None until the first snapshot, if the clock is not known to be right
    schedule_round: int
    last_release_round: int | None
    release_count: int  # since the process started
    transaction_count: int
    epsilon_spent: float
    epsilon_cap: float
    delta: float
    noise_multiplier: float
    neighbors: list[NeighborStatus]
    reachable_member_count: int
    member_count: int
    alliance_version: int
    feature_spec_hash: str
    wall_clock_error_s: float
    # Mean log loss on recent rows before training on them; None until there is a row.
    local_loss: float | None
    snapshot_loss: float | None
    is_rollback_unresolved: bool  # The disk was restored or wiped, and the model is not caught up.
    fenced_producers: list[str]  # whose last batch in this process had fenced rows
    is_ledger_failing: bool
    is_batch_log_failing: bool
    damaged_file_count: int = 0  # segments in which this process found damage
    lost_id_share: float = 0.0  # of all ids; they are fenced, because their entries may be lost
    # Mean log loss, on the rows of `local_loss`, of training alone and of the base rate.
    alone_loss: float | None = None
    base_rate_loss: float | None = None
    loss_fraud_count: float = 0.0  # among those rows
    loss_age_s: float | None = None  # since the newest of them arrived, if that is known
    fraud_report_count: int = 0  # reports and retractions in the local model
    unmatched_report_count: int = 0  # ids whose reports or retractions wait for their transaction
    # Totals of `row_counts` over the kinds.
    scheduled_row_count: int = 0
    late_row_count: int = 0
    fenced_row_count: int = 0
    duplicate_row_count: int = 0
    shared_row_count: int = 0
    skipped_row_count: int = 0
    discarded_row_count: int = 0  # shared rows whose open windows were lost, also by the last crash
    waiting_row_count: int = 0  # yet to be shared or skipped, including earlier processes' rows
    row_counts: dict[str, SharingCounts] = {}  # by kind
    fenced_counts: dict[str, dict[str, int]] = {}  # by kind and by `RowOutcome`
    recent_rows: dict[str, RecentRows] = {}  # by kind
    max_lateness_s: dict[str, float] = {}  # of `recent_rows`
    report_silence_s: float = 0.0  # since a fraud report was last scheduled, or since the fence
    share_delay_s: dict[str, float] = {}  # by kind
    down_neighbor_ids: list[str] = []  # unreachable, or sharing nothing; others replace them
    local_columns: list[str] = []  # which train only the local model
    undecided_columns: list[str] = []  # those of them that the member file does not name
    is_history_incomplete: bool = False  # An earlier release did not store all that scores need.
    is_snapshot_rejected: bool = False  # It is release 0.2.0's, and stale or diverged.
    schedules: ScheduleStatus | None = None
    pause_reason: PauseReason | None = None  # why rows that fall due now are not shared
    local_features: LocalFeatureStatus | None = None  # None until a row has a local column
