"""Negative controls: damages a passing record once per check, and requires that check to fail.

Use a record of the fixed scripts. Exits with status 1 if a check has no control or does not fail.
"""

import re
import sys
from pathlib import Path

from check import check_records, load_run
from record import CANARY_PATTERNS

CRASH_LOOP_INDEX = 1


def find_last_index(events, kind, **fields):
    return max(
        index
        for index, event in enumerate(events)
        if event["kind"] == kind and fields.items() <= event.items()
    )


def change_event(kind, changes, **fields):
    """Return a mutation that merges `changes(event)` into the last matching event."""

    def mutate_record(record):
        events = list(record.events)
        index = find_last_index(events, kind, **fields)
        events[index] = events[index] | changes(events[index])
        return record._replace(events=events)

    return mutate_record


def set_fields(kind, **changes):
    return change_event(kind, lambda _: changes)


def change_sync(**changes):
    return change_event("sync", lambda event: {"record": event["record"] | changes})


def map_events(kind, changes):
    """Return a mutation that merges `changes(event)` into every event of `kind`."""
    return lambda record: record._replace(
        events=[item | changes(item) if item["kind"] == kind else item for item in record.events]
    )


def repeat_event(kind, **changes):
    def mutate_record(record):
        event = record.events[find_last_index(record.events, kind)]
        return record._replace(events=[*record.events, event | changes])

    return mutate_record


def append_event(kind, **fields):
    return lambda record: record._replace(events=[*record.events, {"kind": kind, **fields}])


def remove_events(kind):
    return map_events(kind, lambda _: {"kind": "removed"})


def append_log(text):
    return lambda record: record._replace(log=record.log + text)


def change_ledgers(change):
    return lambda record: record._replace(read_ledger=lambda name: change(record.read_ledger(name)))


def raise_chain_error(_):
    raise ValueError("the hash chain breaks")


def lower_cap(record):
    events = list(record.events)
    index = find_last_index(events, "start")
    events.insert(index, {"kind": "cap", "epsilon_cap": 1.0, "time_s": events[index]["time_s"]})
    return record._replace(events=events)


def scale_sync_spend(event):
    return {"record": event["record"] | {"mu_squared": event["record"]["mu_squared"] / 2}}


MUTATIONS = {
    "P1: a canary is in a frame": append_event("canary"),
    "P1: a canary is in the log": append_log(CANARY_PATTERNS[0]),
    "P1: releases differ in size": set_fields("send", size=1),
    "P1: rows entered the residuals twice": map_events("admit", lambda _: {"samples": [1]}),
    "P2: a ledger record is below the previous one": change_sync(reserved_round=1),
    "P2: a release after the cap was reached": lower_cap,
    "P2: a release before its round was synced": remove_events("sync"),
    "P2: a release before its spend was synced": map_events("sync", scale_sync_spend),
    "P2: a synced record is not on the disk": change_ledgers(lambda records: records[:-1]),
    "P2: the ledger is damaged": change_ledgers(raise_chain_error),
    "P2: the ledger lost earlier records": change_ledgers(lambda records: records[-1:]),
    "P2: the ledger on disk does not cover a sent round": change_ledgers(lambda items: items[:1]),
    "P2: the recorded spend exceeds the cap": change_sync(mu_squared=0.46),
    "P2: the reported spend exceeds the cap": set_fields("status", epsilon_spent=4.001),
    "P2: the reported spend fell": set_fields("status", epsilon_spent=3.9),
    "P3: a peer received bytes that were not sent": remove_events("send"),
    "P3: a round was sent again or out of order": repeat_event("send"),
    "P3: peers received two releases of a round": repeat_event("receive", digest="0"),
    "P4: a valid batch was refused": set_fields("response", status=400),
    "P4: an acknowledged sequence is unknown or differs": set_fields(
        "response", status=409, error="sequence_gap"
    ),
    "P4: the count is below the acknowledged or above the sent rows": map_events(
        "status", lambda event: {"transaction_count": event["transaction_count"] - 1}
    ),
    "P4: the final count is not": change_event(
        "status", lambda event: {"transaction_count": event["transaction_count"] + 1}
    ),
    "P4: the local model lost an acknowledged batch": map_events(
        "contrast", lambda event: {"value": float(event["phase"] == "after")}
    ),
    "P5: one round has two snapshots": repeat_event("snapshot", digest="0"),
    "P5: the last snapshot disagrees or is old": change_event(
        "logits", lambda event: {"values": [value + 0.25 for value in event["values"]]}
    ),
    "P5: the snapshot round fell": repeat_event("snapshot", round=1),
    "clock: the schedule is wrong at the end": set_fields("status", schedule_round=1),
    "ledger: the digest differs from the bytes sent": map_events(
        "sync", lambda _: {"sent_digest": "0"}
    ),
    "recovery: a fence did not end by itself": append_event("unfence"),
    "recovery: a rollback was reported without a disk loss": append_log(b"rollback_detected"),
    "recovery: not active and unfenced at the end": set_fields("status", state="isolated"),
    "recovery: rows no longer reach the residuals": remove_events("admit"),
    "roster: a removed member was heard": set_fields("receive", sender=0),
    "run: a command failed": set_fields("command", status=1),
    "run: the learner exited by itself": set_fields("exit", status=1),
    "run: the log has a stack trace": append_log(b"Traceback"),
    "run: the record is incomplete": remove_events("end"),
    "transport: a received TLS stream is corrupt": append_event("corruption"),
}


def list_check_names():
    directory = Path(__file__).parent
    source = "".join((directory / name).read_text() for name in ("check.py", "member_history.py"))
    return {name.strip() for name in re.findall(r'\.report\(f?"([^"{]+)', source)}


def list_violations(records, plan):
    return {name for item in check_records(records, plan)[0] for name, _ in item.violations}


def run_controls():
    records, plan = load_run(__doc__)
    records = list(records)
    if violations := list_violations(records, plan):
        sys.exit(f"the unchanged record has violations: {violations}")
    undetected = list_check_names() - set(MUTATIONS)
    for name, mutate_record in MUTATIONS.items():
        mutated = records.copy()
        mutated[CRASH_LOOP_INDEX] = mutate_record(records[CRASH_LOOP_INDEX])
        if not any(item.startswith(name) for item in list_violations(mutated, plan)):
            undetected.add(name)
    print(f"{len(list_check_names())} checks; not shown to fail: {sorted(undetected)}")
    sys.exit(bool(undetected))


if __name__ == "__main__":
    run_controls()
