"""Collects a learner's status from its parts."""

import math
from copy import copy

from meshwell.core.logged_state import LoggedState
from meshwell.core.peers import Peers
from meshwell.core.status import LearnerState, LearnerStatus, PauseReason
from meshwell.learning import ScheduleStatus
from meshwell.privacy import LedgerView, compute_epsilon


def create_status(
    logged: LoggedState,
    ledger: LedgerView,
    peers: Peers,
    *,
    state: LearnerState,
    pause_reason: PauseReason | None,
    round_number: int | None,
    schedule_round: int,
    schedules: ScheduleStatus,
    wall_clock_error_s: float,
    fenced_producers: list[str],
    local_columns: list[str],
    undecided_columns: list[str],
    discarded_row_count: int,
    is_batch_log_failing: bool,
) -> LearnerStatus:
    losses, draft = logged.local_model.get_losses(), ledger.draft
    counters = logged.scheduler.get_counters()
    counts = {kind: copy(counter.totals) for kind, counter in counters.items()}
    share_delays_s = dict(zip(counters, draft.share_delays_s, strict=True))
    recent_rows = {
        kind: counter.get_recent_rows(ledger.wall_s, share_delays_s[kind], watermark_s)
        for (kind, counter), watermark_s in zip(
            counters.items(), ledger.used_watermarks_s, strict=True
        )
    }
    arrival_s = logged.local_model.get_last_arrival_s()
    unjoined_count = logged.local_model.unjoined_report_count
    return LearnerStatus(
        member_id=logged.identity.member_id,
        state=state,
        round=round_number,
        schedule_round=schedule_round,
        schedules=schedules,
        last_release_round=ledger.last_release_round,
        release_count=ledger.release_count,
        transaction_count=logged.transaction_count,
        epsilon_spent=compute_epsilon(math.sqrt(ledger.durable.mu_squared), draft.delta),
        epsilon_cap=draft.epsilon_cap,
        delta=draft.delta,
        noise_multiplier=draft.noise_multiplier,
        neighbors=peers.list_neighbors(),
        reachable_member_count=peers.reachability.count_members(),
        member_count=len(peers.member_ids),
        alliance_version=peers.alliance_version,
        feature_spec_hash=logged.identity.feature_spec_hash,
        wall_clock_error_s=wall_clock_error_s,
        local_loss=losses.local if losses else None,
        snapshot_loss=losses.snapshot if losses else None,
        is_rollback_unresolved=draft.is_state_lost,
        fenced_producers=fenced_producers,
        is_ledger_failing=ledger.is_failing,
        is_batch_log_failing=is_batch_log_failing,
        damaged_file_count=len(logged.scheduler.damaged_paths),
        lost_id_share=logged.scheduler.ids.store.compute_lost_share(),
        alone_loss=losses.alone if losses else None,
        base_rate_loss=losses.base_rate if losses else None,
        loss_fraud_count=losses.fraud_count if losses else 0.0,
        loss_age_s=arrival_s and max(0.0, ledger.wall_s - arrival_s),
        fraud_report_count=max(0, logged.fraud_report_count - unjoined_count),
        unmatched_report_count=logged.join.unmatched_id_count + unjoined_count,
        scheduled_row_count=sum(item.scheduled for item in counts.values()),
        late_row_count=sum(item.late for item in counts.values()),
        fenced_row_count=sum(item.fenced for item in counts.values()),
        duplicate_row_count=sum(item.duplicate for item in counts.values()),
        shared_row_count=sum(item.shared for item in counts.values()),
        skipped_row_count=sum(item.skipped for item in counts.values()),
        discarded_row_count=discarded_row_count,
        waiting_row_count=logged.scheduler.count_waiting_rows(),
        row_counts=counts,
        fenced_counts={kind: dict(counter.fenced_totals) for kind, counter in counters.items()},
        recent_rows=recent_rows,
        max_lateness_s={kind: rows.max_lateness_s for kind, rows in recent_rows.items()},
        report_silence_s=max(
            0.0, ledger.wall_s - max(logged.scheduler.last_report_s, ledger.fence_s)
        ),
        share_delay_s=share_delays_s,
        down_neighbor_ids=[
            peers.member_ids[slot]
            for slot in peers.overlay.list_failed_slots()
            if slot in peers.member_ids
        ],
        is_history_incomplete=logged.local_model.is_history_incomplete,
        is_snapshot_rejected=logged.local_model.is_snapshot_rejected,
        pause_reason=pause_reason,
        local_features=logged.local_features.get_status(),
        local_columns=local_columns,
        undecided_columns=undecided_columns,
    )
