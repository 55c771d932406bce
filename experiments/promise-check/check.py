"""Checks a raw record against the promises. Exits with status 1 on a violation.

From the product it takes only the public schedule, to bound the spend that a release needs.
"""

import argparse
import json
import math
import sys
from collections import Counter, defaultdict, namedtuple
from pathlib import Path

import numpy as np
from ledger_file import read_ledger
from member_history import RELOAD_TIMEOUT_S, MemberHistory
from record import CANARY_PATTERNS, ROUND_INTERVAL_S, read_events

MAX_DISAGREEMENT = 0.15
MAX_SCHEDULE_ERROR_ROUNDS = 15

MemberRecord = namedtuple("MemberRecord", "events log read_ledger")


def check_received_releases(histories):
    """P2 and P3, from what peers received and from the ledger that the sender's disk kept."""
    for receiver in histories:
        for event in receiver.received:
            sender = histories[event["sender"]]
            receiver.counts["releases received"] += 1
            if event["digest"] not in sender.sent_digests[event["round"]]:
                sender.report("P3: a peer received bytes that were not sent", event)
            sender.received_digests[event["round"]].add(event["digest"])
    for sender in histories:
        for round_number, digests in sender.received_digests.items():
            if len(digests) > 1:
                sender.report("P3: peers received two releases of a round", {"round": round_number})
    if len({size for history in histories for size in history.sizes}) != 1:
        histories[0].report("P1: releases differ in size", {})


def check_roster_change(histories, removed_index):
    for history in histories:
        deadline_s = history.roster_time_s + RELOAD_TIMEOUT_S
        for event in history.received:
            if event["sender"] == removed_index and event["time_s"] > deadline_s:
                history.report("roster: a removed member was heard", event)


def check_final_state(history, plan):
    """Everything has healed, so each member must have all rows and contribute again."""
    status = history.last_status
    if not history.has_ended:
        history.report("run: the record is incomplete", {})
        return
    expected_count = history.stream_row_count + history.acknowledged["probe"]
    if status["transaction_count"] != expected_count:
        history.report(f"P4: the final count is not {expected_count}", status)
    if (
        abs(status["schedule_round"] - status["time_s"] / ROUND_INTERVAL_S)
        > (MAX_SCHEDULE_ERROR_ROUNDS)
        and history.index != plan["removed_index"]
    ):
        history.report("clock: the schedule is wrong at the end", status)
    if history.index == plan["removed_index"] or history.must_be_silent:
        return
    if status["state"] != "active" or set(status["fenced_producers"]) - {"probe"}:
        history.report("recovery: not active and unfenced at the end", status)
    elif history.last_admission_s < plan["duration_s"] - 10:
        history.report("recovery: rows no longer reach the residuals", status)


def check_disagreement(histories, plan):
    """Return the largest RMS distance of a member's last snapshot logits from the mean."""
    members = [item for item in histories if item.index != plan["removed_index"] and item.logits]
    logits = np.array([member.logits["values"] for member in members])
    distances = np.sqrt(np.mean((logits - logits.mean(0)) ** 2, axis=1))
    for member, distance in zip(members, distances, strict=True):
        if not distance <= MAX_DISAGREEMENT or member.logits["time_s"] < plan["duration_s"] - 20:
            fields = {"distance": distance, "time_s": member.logits["time_s"]}
            member.report("P5: the last snapshot disagrees or is old", fields)
    return float(distances.max())


def load_member_record(directory):
    log = (directory / "learner.log").read_bytes()
    return MemberRecord(read_events(directory), log, lambda name: read_ledger(directory / name))


def replay_member_record(index, record, plan):
    history, log = MemberHistory(index, record.read_ledger, plan["field_sizes"]), record.log
    for event in record.events:
        history.apply_event(event)
    if any(pattern in log for pattern in CANARY_PATTERNS):
        history.report("P1: a canary is in the log", {})
    if b"Traceback" in log or b"callback_failed" in log:
        history.report("run: the log has a stack trace", {})
    if b"rollback_detected" in log and not history.counts["disk losses"]:
        history.report("recovery: a rollback was reported without a disk loss", {})
    return history


def check_records(records, plan):
    """Return each member's history, with its violations, and the largest disagreement."""
    histories = [replay_member_record(*item, plan) for item in enumerate(records)]
    check_received_releases(histories)
    check_roster_change(histories, plan["removed_index"])
    for history in histories:
        check_final_state(history, plan)
    return histories, check_disagreement(histories, plan)


def load_run(description):
    """Return the member records, lazily, and the plan that the command line names."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("plan_path", type=Path)
    parser.add_argument("record_directory", type=Path)
    options = parser.parse_args()
    plan = json.loads(options.plan_path.read_text())
    directories = (options.record_directory / str(index) for index in range(len(plan["members"])))
    return map(load_member_record, directories), plan


def check_run():
    records, plan = load_run(__doc__)
    histories, disagreement = check_records(records, plan)
    counts, violations = Counter(), defaultdict(list)
    for history in histories:
        counts += history.counts
        counts["rows ingested"] += history.last_status.get("transaction_count", 0)
        for name, event in history.violations:
            violations[history.index, name].append(event)
    for (index, name), events in violations.items():
        script = ", ".join(plan["members"][index][key] for key in ("script", "versions"))
        print(f"member {index} ({script}): {len(events)} x {name}: {events[0]!s:.330}")
    ratio = min((item.min_contrast_ratio for item in histories), default=math.nan)
    figures = {"disagreement": disagreement, "min_contrast_ratio": ratio}
    print(json.dumps({**counts, **figures, "violations": len(violations)}, indent=1))
    sys.exit(bool(violations))


if __name__ == "__main__":
    check_run()
