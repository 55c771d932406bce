"""The doctor's checks of a running learner, from its status document."""

from collections.abc import Iterator
from typing import Any

from meshwell.config import Alliance, MemberConfig
from meshwell.core import LearnerStatus
from meshwell.operations.findings import FAILURE, OK, WARNING, Finding

STATE_FINDINGS = {
    "isolated": (FAILURE, "it hears no neighbor; see the neighbor checks"),
    "exhausted": (WARNING, "a privacy cap stops it from sharing; see `meshwell audit`"),
    "storage_failed": (FAILURE, "it cannot write its ledger; free space or repair the disk"),
    "superseded": (
        FAILURE,
        "it left the network, because another copy of this member was running; remove this copy, "
        "or stop the other one and run `meshwell backup` and `meshwell restore` here",
    ),
}


def is_current_release(status: dict[str, Any]) -> bool:
    return status.keys() >= {"warnings", *LearnerStatus.__struct_fields__}


def check_running_learner(
    config: MemberConfig, alliance: Alliance, status: dict[str, Any]
) -> Iterator[Finding]:
    if not is_current_release(status):
        message = "it still runs an older release, which the other checks do not cover"
        yield Finding(WARNING, "learner", f"{message}; restart it to upgrade")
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
        message = "it cannot write batches or refit; check the disk, and write_failed in its log"
        yield Finding(FAILURE, "learner", message)
    if status["damaged_file_count"] or status["lost_id_share"]:
        message = (
            f"segment files were damaged, and {status['lost_id_share']:.2%} of all ids are fenced "
            "as a result; see segment_damaged in its log, and check the disk"
        )
        yield Finding(WARNING, "disk", message)
    if status["is_rollback_unresolved"]:
        message = "it lost its model, and scores nothing until a neighbor has sent it one"
        yield Finding(WARNING, "learner", message)
    if down_ids := status["down_neighbor_ids"]:
        message = (
            f"{', '.join(down_ids)}: unreachable, or sharing nothing; if a neighbor check below "
            "passes, ask that member to run `meshwell doctor`"
        )
        yield Finding(WARNING, "neighbors", message)
    for warning in status["warnings"]:
        yield Finding(WARNING, warning["subject"], warning["message"])
    yield from _check_recent_rows(status)


def _check_recent_rows(status: dict[str, Any]) -> Iterator[Finding]:
    warning_subjects = {warning["subject"] for warning in status["warnings"]}
    messages = " ".join(warning["message"] for warning in status["warnings"])
    for kind, rows in status["recent_rows"].items():
        counts = ", ".join(f"{count:,} {name}" for name, count in rows["counts"].items())
        if counts and f"rows of kind {kind}" not in messages:
            yield Finding(OK, "sharing", f"recent rows of kind {kind}: {counts}")
        has_transactions = kind == "transactions" and rows["counts"].keys() & {
            "scheduled",
            "shared",
        }
        if has_transactions and not (
            status["fraud_report_count"] or "fraud reports" in warning_subjects
        ):
            message = (
                "transactions arrive, but no fraud report; send them with `--kind fraud_reports`"
            )
            yield Finding(WARNING, "fraud reports", message)
