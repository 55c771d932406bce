"""The warnings that the status page and the doctor both show. They judge recent rows only."""

import math
from collections.abc import Iterator

import msgspec

from meshwell.config.certificate_expiry import describe_expiry
from meshwell.config.member import DAY_S, FEED_SHARE_DELAYS_S
from meshwell.core import LearnerState, LearnerStatus, PauseReason
from meshwell.features.column_policy import describe_undecided_columns
from meshwell.local_features import LocalFeatureStatus
from meshwell.privacy import RecentRows, RowOutcome, compute_mu_limit
from meshwell.privacy.id_retention import LONG_RETENTION_S
from meshwell.privacy.ledger_record import MAX_FUTURE_S
from meshwell.privacy.row_counts import MAX_CLOCK_LEAD_S, MIN_RECENT_ROW_COUNT, RECENT_PERIOD_S

MAX_REPORT_SILENCE_S = FEED_SHARE_DELAYS_S["nightly"]  # Reports follow office hours.
MAX_DUPLICATE_SHARE = 0.9  # A daily export of the last week has 86%.
MAX_CHANGED_SHARE = 0.1  # Some amounts change between authorization and posting.
MAX_UNMATCHED_SHARE = 0.1  # as in MeshwellReportsUnmatched
MAX_DELAYED_SHARE = 0.5  # as in MeshwellFeedLagging
MAX_MALFORMED_SHARE = 0.1  # Unlike old rows, these are in no correct export.
MIN_JUDGED_SCORE_COUNT, MAX_BASE_SCORE_SHARE, MAX_NEW_CARD_SHARE = 100, 0.1, 0.3
MALFORMED_OUTCOMES = RowOutcome.NO_ID, RowOutcome.NO_TIME, RowOutcome.FUTURE_TIME
PAUSE_CAUSES = {
    PauseReason.SETTINGS_UNREADABLE: (
        "the member file or the alliance file is unreadable or refused; "
        "see reload_failed in the learner's log"
    ),
    PauseReason.COLUMNS_UNDECIDED: (
        "[columns] in the member file lacks a decision, or does not share the label; rows wait"
    ),
    PauseReason.LEDGER_BEHIND: (
        "the ledger has not reserved the present time, as after a pause of the process; if that "
        "lasts, ledger writes are too slow: use a faster disk"
    ),
    PauseReason.CLOCK_DISAGREES: (
        "the learner started or resumed with a clock that differed from its neighbors', and waits "
        "out the difference; if a clock is still ahead, correct it to end the wait"
    ),
    PauseReason.NO_QUORUM: (
        "half or more of the members are unreachable or run another release; rows wait until they "
        "return, upgrade or leave the alliance file, and at most 256 cycles for silent hosts"
    ),
    PauseReason.CLOCK_BEHIND_LEDGER: (
        "the ledger has reserved the present time, as after a restart, a pause of the process or a "
        "raised share_delay_s; wait, and check the clock if that lasts"
    ),
}
UNSHARED_CAUSES = {
    RowOutcome.NO_ID: "they have no id; send transaction_id",
    RowOutcome.NO_TIME: "they have no time; send event_time",
    RowOutcome.BEFORE_FENCE: (
        "they are too old, from before genesis, the first start or the last restore, or from the "
        "26 hours after an upgrade from 0.2.0; check event_time, "
        "and send history with --local-only or see `meshwell unfence --help`"
    ),
    RowOutcome.FUTURE_TIME: (
        f"their time is over {MAX_FUTURE_S // 3_600} hours ahead; check the format of event_time"
    ),
    RowOutcome.OLD_TRANSACTION: (
        "their transactions are too old for their ids to be remembered; send reports within "
        f"{LONG_RETENTION_S / DAY_S:.0f} days, and check has_late_reports in the member file"
    ),
    RowOutcome.LOST_ID: "a damaged segment may have had their ids; see segment_damaged in the log",
    RowOutcome.LATE: (
        "they are late by up to {lateness}; send them sooner, check their time zone, "
        "or raise share_delay_s.{kind} above {age_s}"
    ),
}
INCOMPLETE_HISTORY_MESSAGE = (
    "local scores are approximate, because an earlier release did not store all that they need; "
    "resend the transactions, labels and reports from before the upgrade with `meshwell ingest "
    "--local-only` and a new --producer-id that starts with resend-"
)
REJECTED_SNAPSHOT_MESSAGE = (
    "the snapshot of release 0.2.0 is not served, because it is older than one that was, or scores "
    "your rows far too high; score with the local model until upgraded neighbors or shared rows "
    "have replaced it"
)


class StatusWarning(msgspec.Struct, frozen=True):
    subject: str
    message: str


def list_warnings(
    status: LearnerStatus, certificate_expiry_s: float | None = None
) -> list[StatusWarning]:
    """`certificate_expiry_s` is the Unix time at which the API's certificate expires, if any."""
    warnings = []
    if status.pause_reason in PAUSE_CAUSES:
        message = f"sharing is paused: {PAUSE_CAUSES[status.pause_reason]}"
        warnings.append(StatusWarning("sharing", message))
    if status.undecided_columns:
        is_paused = status.pause_reason is PauseReason.COLUMNS_UNDECIDED
        message = describe_undecided_columns(status.undecided_columns, is_paused)
        warnings.append(StatusWarning("columns", message))
    if _is_exhausted_by_lost_cap(status):
        message = (
            "nothing is shared, because epsilon_cap was lower before the disk went back, and that "
            "cap still applies; to share again, lower epsilon_cap, and set it back once the status "
            "shows the lower value"
        )
        warnings.append(StatusWarning("privacy", message))
    if status.is_history_incomplete:
        warnings.append(StatusWarning("upgrade", INCOMPLETE_HISTORY_MESSAGE))
    if status.is_snapshot_rejected:
        warnings.append(StatusWarning("upgrade", REJECTED_SNAPSHOT_MESSAGE))
    for kind, rows in status.recent_rows.items():
        warnings += (StatusWarning("sharing", text) for text in _check_rows(kind, rows, status))
    if _have_reports_stopped(status):
        message = (
            "transactions arrive, but no fraud report was scheduled for "
            f"{_format_duration(status.report_silence_s)}; check the job that loads them"
        )
        warnings.append(StatusWarning("fraud reports", message))
    unmatched_count = status.unmatched_report_count
    if unmatched_count > MAX_UNMATCHED_SHARE * (
        count := unmatched_count + status.fraud_report_count
    ):
        message = (
            f"{unmatched_count:,} of {count:,} reports have no transaction, so scores may be too "
            "low; ingest those transactions (history with --local-only, and with a --producer-id "
            "that starts with resend- if the learner has had it), and check that both feeds have "
            "the same transaction_id, and dispute_horizon_days in the member file"
        )
        warnings.append(StatusWarning("fraud reports", message))
    if status.local_features:
        texts = _check_local_features(status.local_features)
        warnings += (StatusWarning("local features", text) for text in texts)
    if certificate_expiry_s is not None and (text := describe_expiry(certificate_expiry_s)):
        warnings.append(StatusWarning("certificate", f"the API certificate in use {text}"))
    return warnings


def _check_local_features(status: LocalFeatureStatus) -> Iterator[str]:
    count = max(status.recent_score_count, MIN_JUDGED_SCORE_COUNT)
    if status.base_score_count > MAX_BASE_SCORE_SHARE * count:
        yield (
            f"{status.base_score_count:,} of {status.recent_score_count:,} recent rows were scored "
            "without card history and local columns; send card_id, event_time and each local "
            "column with them, and keep the feed of transactions running"
        )
    if status.new_card_score_count > MAX_NEW_CARD_SHARE * count:
        yield (
            f"{status.new_card_score_count:,} of {status.recent_score_count:,} recent rows were "
            "scored as those of new cards; send the same card_id as with the transactions"
        )
    if status.indexed_card_share < 1:
        share = status.indexed_card_share
        yield f"only {share:.0%} of the cards are loaded, readable and within the memory limit"


def list_model_warnings(pinned_id: str | None, history_error: str | None) -> list[StatusWarning]:
    messages = (
        pinned_id
        and f"the pinned model {pinned_id} scores in place of the local model, which keeps "
        "training; end that with `meshwell model unpin`",
        history_error
        and f"recent scores may not be reproducible: {history_error}; free the disk, or remove "
        "that file if it is damaged",
    )
    return [StatusWarning("model", message) for message in messages if message]


def _is_exhausted_by_lost_cap(status: LearnerStatus) -> bool:
    """Only `lost_mu_squared_cap` exhausts a learner whose cap covers the spend and a release."""
    return (
        status.state is LearnerState.EXHAUSTED
        and status.epsilon_spent <= status.epsilon_cap
        and status.noise_multiplier**-2 <= compute_mu_limit(status.epsilon_cap, status.delta) ** 2
    )


def _check_rows(kind: str, rows: RecentRows, status: LearnerStatus) -> Iterator[str]:
    """Local-only rows are never a fault, nor are late ones once their remedy has taken effect."""
    is_lateness_past = not rows.max_lateness_s and rows.age_s > RECENT_PERIOD_S

    def get_count(name: str) -> int:
        return 0 if name == RowOutcome.LATE and is_lateness_past else rows.counts.get(name, 0)

    def format_share(count: int, total_count: int) -> str:
        return f"{count:,} of {total_count:,} recent rows of kind {kind}"

    unshared_count = sum(map(get_count, UNSHARED_CAUSES))
    new_count = unshared_count + get_count(RowOutcome.SCHEDULED)
    malformed_count = sum(map(get_count, MALFORMED_OUTCOMES))
    if 2 * unshared_count > new_count or malformed_count > MAX_MALFORMED_SHARE * new_count:
        causes = ". ".join(
            f"For {get_count(outcome):,}, {_describe_cause(outcome, kind, status)}"
            for outcome in sorted(filter(get_count, UNSHARED_CAUSES), key=get_count, reverse=True)
        )
        yield (
            f"{format_share(unshared_count, new_count)} are not shared. {causes}. This clears when "
            f"{MIN_RECENT_ROW_COUNT} valid rows have arrived over {RECENT_PERIOD_S} s after those"
        )
    if get_count("ahead") > MAX_MALFORMED_SHARE * new_count:
        yield (
            f"{format_share(get_count('ahead'), new_count)} have a time over "
            f"{_format_duration(MAX_CLOCK_LEAD_S)} after their arrival, and are shared that much "
            "later; check their time zone and the producer's clock"
        )
    if rows.delayed_share > MAX_DELAYED_SHARE and rows.max_lateness_s:
        yield (
            f"{format_share(get_count('delayed'), new_count)} needed a later instant, which the "
            f"feed's backlog loses in a crash: {_describe_cause(RowOutcome.LATE, kind, status)}"
        )
    duplicate_count = get_count(RowOutcome.DUPLICATE)
    row_count = duplicate_count + new_count
    changed_count = get_count("changed") - get_count(RowOutcome.LOCAL_ONLY)
    if changed_count > MAX_CHANGED_SHARE * row_count:
        yield (
            f"{format_share(changed_count, row_count)} have a known id with other features; check "
            "that ids are not reused"
        )
    elif duplicate_count > MAX_DUPLICATE_SHARE * row_count:
        yield (
            f"{format_share(duplicate_count, row_count)} are duplicates; unless "
            "you resent them, check that the export advances and that transaction_id is unique"
        )
    if (skipped_count := get_count("skipped")) > get_count("shared"):
        yield (
            f"{format_share(skipped_count, skipped_count + get_count('shared'))} were skipped: "
            "they fell due while the learner was stopped or sharing was paused; see its log of "
            "that time"
        )


def _describe_cause(outcome: RowOutcome, kind: str, status: LearnerStatus) -> str:
    rows = status.recent_rows[kind]
    if outcome is RowOutcome.LATE and not rows.max_lateness_s:
        pause = f"; sharing resumes in {_format_duration(rows.pause_s)}" if rows.pause_s else ""
        return f"they were late, but share_delay_s.{kind} is now enough{pause}"
    return UNSHARED_CAUSES[outcome].format(
        kind=kind,
        lateness=_format_duration(rows.max_lateness_s),
        age_s=math.ceil(status.share_delay_s[kind] + rows.max_lateness_s),
    )


def _have_reports_stopped(status: LearnerStatus) -> bool:
    counts = status.recent_rows.get("transactions", RecentRows()).counts
    max_silence_s = max(MAX_REPORT_SILENCE_S, status.share_delay_s["fraud_reports"])
    return bool(counts.keys() & {"scheduled", "shared"}) and status.report_silence_s > max_silence_s


def _format_duration(duration_s: float) -> str:
    for unit, unit_s in (("days", DAY_S), ("hours", 3_600), ("minutes", 60)):
        if duration_s >= 2 * unit_s:
            return f"{duration_s / unit_s:.3g} {unit}"
    return f"{math.ceil(duration_s)} s"
