"""The doctor's checks of a running learner, from its status document."""

import math
from collections.abc import Iterator
from typing import Any

from meshwell.config import Alliance, MemberConfig
from meshwell.config.member import DAY_S, FEED_SHARE_DELAYS_S
from meshwell.operations.findings import FAILURE, OK, WARNING, Finding

MAX_REPORT_SILENCE_S = FEED_SHARE_DELAYS_S["nightly"]  # Reports follow office hours.
STATE_FINDINGS = {
    "isolated": (FAILURE, "it hears no neighbor; see the neighbor checks"),
    "exhausted": (WARNING, "it reached epsilon_cap and sends nothing; see `meshwell audit`"),
    "storage_failed": (FAILURE, "it cannot write its ledger; free space or repair the disk"),
    "superseded": (
        FAILURE,
        "it left the network, because another copy of this member was running; remove this copy, "
        "or stop the other one and run `meshwell backup` and `meshwell restore` here",
    ),
}
PAUSE_ACTIONS = {
    None: "the learner was starting, stopped or isolated then; see its log",
    "not_active": "the learner is not active; see the learner check",
    "settings_unreadable": "its settings are unreadable or refused; see reload_failed in its log",
    "ledger_behind": "ledger writes are too slow; use a faster disk",
    "clock_disagrees": "the clock differs from the neighbors' median; enable NTP",
    "clock_behind_ledger": "the ledger has reserved the present time; check the clock, or wait",
}


def check_running_learner(
    config: MemberConfig, alliance: Alliance, status: dict[str, Any]
) -> Iterator[Finding]:
    if "row_counts" not in status:
        yield Finding(WARNING, "learner", "it still runs release 0.2.0; restart it to upgrade")
        return
    summary = (
        f"{status['state']}, reaches {status['reachable_member_count']} of "
        f"{status['member_count']} members, "
        f"epsilon {status['epsilon_spent']:.3f} under a cap of {status['epsilon_cap']:g}"
    )
    severity, action = STATE_FINDINGS.get(status["state"], (OK, ""))
    yield Finding(severity, "learner", f"{summary}; {action}" if action else summary)
    loaded_values = status["alliance_version"], status["epsilon_cap"]
    if status["settings_error"]:
        yield Finding(WARNING, "learner", f"a change is not applied: {status['settings_error']}")
    elif loaded_values != (alliance.version, config.epsilon_cap):
        message = "it has not loaded the current files; look for reload_failed in its log"
        yield Finding(WARNING, "learner", message)
    if status["is_batch_log_failing"]:
        yield Finding(FAILURE, "learner", "it cannot write batches; free space or repair the disk")
    if status.get("damaged_file_count") or status.get("lost_id_share"):  # absent in release 0.3.0
        message = (
            f"segment files are damaged, so {status['lost_id_share']:.2%} of all ids are fenced "
            "until the lost ones expire; see segment_damaged in its log, and check the disk"
        )
        yield Finding(WARNING, "disk", message)
    if status["is_rollback_unresolved"]:
        message = "it lost its model, and scores nothing until a neighbor has sent it one"
        yield Finding(WARNING, "learner", message)
    if status["pause_reason"] not in (None, "not_active"):
        yield Finding(WARNING, "sharing", f"paused: {PAUSE_ACTIONS[status['pause_reason']]}")
    for kind in status["row_counts"]:
        yield from _check_row_counts(kind, status)
    yield from _check_fraud_reports(status)


def _check_row_counts(kind: str, status: dict[str, Any]) -> Iterator[Finding]:
    """Duplicates are not counted: their first arrival was."""
    counts = status["row_counts"][kind]
    unshared_counts = {cause: counts[cause] for cause in ("late", "fenced", "skipped")}
    unshared_count = sum(unshared_counts.values())
    # Rows that an earlier process scheduled are counted only when they fall due.
    scheduled_count = max(counts["scheduled"], counts["shared"] + counts["skipped"])
    row_count = scheduled_count + counts["late"] + counts["fenced"]
    if 2 * unshared_count > row_count:
        action = _explain_cause(max(unshared_counts, key=unshared_counts.__getitem__), kind, status)
        message = f"{unshared_count:,} of {row_count:,} rows of kind {kind} are not shared"
        yield Finding(WARNING, "sharing", f"{message}: {action}")
    elif row_count:
        message = f"{row_count - unshared_count:,} of {row_count:,} rows of kind {kind}"
        yield Finding(OK, "sharing", f"{message} are shared or scheduled")


def _explain_cause(cause: str, kind: str, status: dict[str, Any]) -> str:
    if cause == "late":
        age_s = math.ceil(status["share_delay_s"][kind] + status["max_lateness_s"][kind])
        return (
            f"they arrive up to {age_s:,} s after their time; send them sooner, check their time "
            f"zone, or raise share_delay_s.{kind} above that"
        )
    if cause == "fenced":
        return (
            "they lack an id or a time, or are older than the first start or the last restore; "
            "send transaction_id and event_time, and for history see `meshwell unfence --help`"
        )
    return f"they fell due while sharing was paused: {PAUSE_ACTIONS[status['pause_reason']]}"


def _check_fraud_reports(status: dict[str, Any]) -> Iterator[Finding]:
    counts, silence_s = status["row_counts"]["transactions"], status["report_silence_s"]
    if not (counts["scheduled"] or counts["shared"]):
        return
    if not status["fraud_report_count"]:
        message = "transactions arrive, but no fraud report; send them with `--kind fraud_reports`"
        yield Finding(WARNING, "fraud reports", message)
    elif silence_s > max(MAX_REPORT_SILENCE_S, status["share_delay_s"]["fraud_reports"]):
        message = (
            f"transactions arrive, but no fraud report was scheduled for {silence_s / DAY_S:.0f} "
            "days; check the job that loads them, and that they are not late"
        )
        yield Finding(WARNING, "fraud reports", message)
