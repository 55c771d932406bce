"""Upgrades five real learners one at a time under load, and prints what each scores and shares.

    PYTHONPATH=. python experiments/rolling-upgrade/run.py OLD_MESHWELL ROUND_INTERVAL_S MIXED_S

Two members upgrade first, and the others MIXED_S later. Meanwhile the first two get fraud on the
channel "atm", and the others on "phone". Both models survive if both channels end above "chip".
"""

import itertools
import random
import sys
import tempfile
import threading
import time
from contextlib import closing, suppress
from pathlib import Path

from meshwell.client import ClientError
from meshwell.config.member_edits import update_member_file
from tests.cli.members import MESHWELL, MemberGroup, wait_for_full_mesh, wait_until

CHANNELS = "chip", "online", "atm", "phone"
FEATURES = 'label_column = "is_fraud"\n[[fields]]\ncolumns = ["channel"]\nsize = 64\n'
PROBES = [{"channel": channel} for channel in CHANNELS]
old_program, round_interval_s, mixed_s = sys.argv[1], float(sys.argv[2]), float(sys.argv[3])
is_stopped, extra_channels, acknowledged_counts = threading.Event(), {}, {}


def feed_member(member):
    rng, ids = random.Random(member.id), itertools.count()
    for sequence in itertools.count():
        if is_stopped.wait(0.5):
            return
        channels = rng.choices(
            ["chip", "online", extra_channels.get(member.id, "chip")], [6, 2, 2], k=50
        )
        rows = [
            {
                "transaction_id": f"t{next(ids)}",
                "event_time": time.time(),
                "channel": channel,
                "is_fraud": int(rng.random() < (0.01 if channel == "chip" else 0.5)),
            }
            for channel in channels
        ]
        while not is_stopped.is_set():
            with suppress(ClientError):
                member.call_api("put_batch", "feed", sequence, rows)
                acknowledged_counts[member.id] = len(rows) * (sequence + 1)
                break
            time.sleep(0.2)


def print_members(title, members):
    print(f"--- {title}: snapshot scores of {CHANNELS}")
    for member in members:
        status = member.get_status()
        scores = []
        for model in "snapshot", "local":
            try:
                values = member.call_api("score", PROBES, model).probabilities
                scores.append(" ".join(f"{value:.3f}" for value in values))
            except ClientError:
                scores.append("refused")
        counts = {
            name: status[f"{name}_row_count"] for name in ("shared", "waiting", "skipped", "late")
        }
        release = "new" if member.command is MESHWELL else "old"
        print(
            member.id,
            release,
            status["state"],
            status["pause_reason"],
            " | local ".join(scores),
            counts,
            flush=True,
        )


def upgrade_member(member):
    member.stop()
    update_member_file(member.config_path, {"columns": {"channel": "shared"}})
    member.command = MESHWELL
    member.start()
    wait_until(member.get_status)
    time.sleep(5)


with (
    tempfile.TemporaryDirectory() as name,
    closing(MemberGroup(Path(name), [old_program])) as group,
):
    members = [group.create_member(f"m{index}") for index in range(5)]
    for member in members:
        member.config = update_member_file(member.config_path, {"share_delay_s": {"labelled": 8}})
    (features_path := Path(name, "features.toml")).write_text(FEATURES)
    options = "--features", features_path, "--base-rate", 0.1, "--round-interval", round_interval_s
    group.apply_next_version(members, *(member.card_path for member in members), *options)
    for member in members:
        member.start()
    wait_for_full_mesh(*members)
    for member in members:
        threading.Thread(target=feed_member, args=(member,), daemon=True).start()
    time.sleep(30)
    print_members("before", members)
    for member in members[:2]:
        upgrade_member(member)
    extra_channels.update(
        {member.id: CHANNELS[2 + (index > 1)] for index, member in enumerate(members)}
    )
    time.sleep(mixed_s)
    extra_channels.clear()
    time.sleep(10)
    print_members("two of five upgraded", members)
    for member in members[2:]:
        upgrade_member(member)
    time.sleep(45)
    is_stopped.set()
    time.sleep(12)
    print_members("all upgraded", members)
    for member in members:
        assert member.get_status()["transaction_count"] == acknowledged_counts[member.id]
        member.run("audit")
    print("Every acknowledged row is in its local model, and every audit passes.")
