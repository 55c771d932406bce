"""Writes the sample files that test_samples.py opens: `make samples`.

Two real learners run for some seconds. The first one is restarted and finally killed, so its batch
log has a checkpoint and later records. After a release, change SAMPLE_DIRECTORY: that release's
samples stand for the files that its users have.
"""

import itertools
import json
import random
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

import click
import pytest

from meshwell.client import ClientError
from meshwell.client.scorer import save_snapshot
from meshwell.config import load_member_config
from meshwell.config.member_edits import update_member_file
from meshwell.features import FeatureSpec, Field, RowKind, format_feature_spec
from tests import waiting
from tests.cli.members import MemberGroup, wait_for_full_mesh, wait_until
from tests.features.samples import format_csv

SAMPLE_DIRECTORY = Path(__file__).parent / "v6"
VERSION_1_FEATURES = FeatureSpec(
    "is_fraud",
    (
        Field(("amount",), edges=(10.0, 100.0, 1_000.0)),
        Field(("channel",), 16),
        Field(("channel", "amount"), 32),
    ),
)
FEATURES = FeatureSpec(
    "is_fraud",
    (
        Field(("amount",), edges=(10.0, 100.0, 1_000.0), format="amount"),
        *VERSION_1_FEATURES.fields[1:],
    ),
    version=2,
)
FRAUD_RATES = {"chip": 0.01, "online": 0.6}
PROBE_ROWS = [{"amount": 50, "channel": channel} for channel in FRAUD_RATES]
# Each batch is (producer_id, sequence, row_count, cursor, local_only).
CHECKPOINT_BATCHES = [("queue", 0, 300, "offset-300", False), ("history", 0, 2_000, None, True)]
LOG_BATCHES = [("queue", 1, 200, "offset-500", False)]
FILE_ROW_COUNT = 200
REFIT_TIMEOUT_S = 65
# Rows with ids, which wait for their time. The first batch moves to segments, the second stays in
# the checkpoint, and the third in the log. Each is (kind, ids).
TIMED_BATCHES = [
    (RowKind.LABELLED, range(300)),
    (RowKind.TRANSACTIONS, range(300, 340)),
    (RowKind.FRAUD_REPORTS, range(300, 304)),
]
SMALL_SEGMENT_PROGRAM = """
from meshwell import cli
from meshwell.privacy import id_memory, row_buffer
id_memory.FREEZE_ENTRY_COUNT = row_buffer.FLUSH_ROW_COUNT = 200
cli.main()
"""
TEST_TOKENS = {scope: f"test-only-{scope}-token" for scope in ("ingest", "score", "monitor")}
KEY_NOTICE = "TEST KEY. It is public and protects nothing. Never use it for a real member.\n"


def generate_rows(row_count):
    """Return the same rows for the same `row_count` in every Python version."""
    rng = random.Random(row_count)
    channels = ["online" if rng.random() < 0.2 else "chip" for _ in range(row_count)]
    return [
        {
            "amount": round(5_000 ** rng.random(), 2),
            "channel": channel,
            "is_fraud": int(rng.random() < FRAUD_RATES[channel]),
        }
        for channel in channels
    ]


def mark_secrets(member):
    key_path = member.config.key_path
    key_path.write_text(KEY_NOTICE + key_path.read_text())
    delays_s = {kind.value: 86_400 for kind in RowKind}
    update_member_file(member.config_path, {"tokens": TEST_TOKENS, "share_delay_s": delays_s})
    member.config = load_member_config(member.config_path)


def send_batches(member, batches):
    for producer_id, sequence, row_count, *options in batches:
        member.call_api("put_batch", producer_id, sequence, generate_rows(row_count), *options)


def send_timed_batch(member, producer_id, kind, ids):
    rows = []
    for row, transaction_id in zip(generate_rows(len(ids)), ids, strict=True):
        if kind is not RowKind.LABELLED:
            del row["is_fraud"]
        times = dict.fromkeys(("event_time", "reported_at"), time.time())
        if kind is RowKind.TRANSACTIONS:
            del times["reported_at"]
        rows.append(row | times | {"transaction_id": f"t{transaction_id}"})
    return member.call_api("put_batch", f"{producer_id}-{kind}", 0, rows, None, False, kind)


def train_shared_model(member, neighbor):
    """Move the stored shared model off its prior, so that a reset to the prior is detected."""
    neighbor.run("unfence", "--all", "--yes")
    sequences = itertools.count()

    def send_batch_and_check():
        neighbor.call_api("put_batch", "training", next(sequences), generate_rows(500))
        chip_score, online_score = member.call_api("score", PROBE_ROWS, "snapshot").probabilities
        return online_score > 3 * chip_score

    waiting.wait_until(send_batch_and_check, 400, ignored_errors=[ClientError])


def populate_member(member, neighbor, directory):
    train_shared_model(member, neighbor)
    send_timed_batch(member, "feed", *TIMED_BATCHES[0])
    send_timed_batch(member, "feed", *TIMED_BATCHES[1])
    wait_until(lambda: len(list(member.config.data_directory.glob("segment-*"))) == 2)
    send_batches(member, CHECKPOINT_BATCHES)
    member.stop()
    member.start()
    wait_for_full_mesh(member, neighbor)
    send_batches(member, LOG_BATCHES)
    send_timed_batch(member, "feed", *TIMED_BATCHES[2])
    rows = [{**row, "channel": f"c{i % 13}"} for i, row in enumerate(generate_rows(FILE_ROW_COUNT))]
    (directory / "rows.csv").write_text(format_csv(rows, lineterminator="\n"))
    member.run("ingest", directory / "rows.csv", "--allow-overlap")
    wait_until(lambda: member.call_api("is_ready") and member.get_status()["release_count"] > 10)


def wait_for_final_refit(member):
    """A restart refits, so the writer's scores must be from a refit to nearly its last snapshot."""
    previous, scores = [], member.call_api("score", PROBE_ROWS, "snapshot").probabilities
    while scores != pytest.approx(previous, rel=0.03):
        time.sleep(REFIT_TIMEOUT_S)
        previous, scores = scores, member.call_api("score", PROBE_ROWS, "snapshot").probabilities


def export_snapshot(member, path):
    """Return the learner's own scores at the round of the exported snapshot."""
    while True:
        snapshot = member.call_api("get_snapshot")
        scores = member.call_api("score", PROBE_ROWS, "snapshot")
        if scores.round == snapshot.round:
            save_snapshot(snapshot, FEATURES, path)
            return scores


def generate_samples(group, directory):
    member, neighbor = group.create_member("test-alder"), group.create_member("test-birch")
    mark_secrets(member)
    update_member_file(neighbor.config_path, {"share_delay_s": {"labelled": 1, "transactions": 1}})
    (directory / "features.toml").write_text(format_feature_spec(FEATURES))
    cards = (member.card_path, neighbor.card_path)
    options = "--features", directory / "features.toml", "--base-rate", 0.1, "--label-delay", 3_600
    group.apply_next_version(group.members, *cards, *options)
    for item in (member, neighbor):
        update_member_file(item.config_path, {"columns": {"channel": "shared"}})
    member.start([sys.executable, "-c", SMALL_SEGMENT_PROGRAM])
    neighbor.start()
    wait_for_full_mesh(member, neighbor)
    populate_member(member, neighbor, directory)
    wait_for_final_refit(member)
    scores = export_snapshot(member, directory / "snapshot.json")
    member.run("backup", directory / "backup")
    status = member.get_status()
    local_probabilities = member.call_api("score", PROBE_ROWS).probabilities
    member.stop(signal.SIGKILL)
    expected = {
        "fingerprint": member.run("alliance", "fingerprint", "alliance.json").stdout.strip(),
        "transaction_count": status["transaction_count"],
        "waiting_row_count": status["waiting_row_count"],
        "snapshot_round": scores.round,
        "snapshot_probabilities": scores.probabilities,
        "local_probabilities": local_probabilities,
        "last_release_round": status["last_release_round"],
        "audit": json.loads(member.run("audit", "--json").stdout),
    }
    shutil.copytree(member.directory, directory / "member")
    (directory / "expected.json").write_text(json.dumps(expected, indent=2) + "\n")
    (directory / "README").write_text(
        "Generated by tests/formats/generate.py from synthetic rows.\n"
        "Every key and token here is a public test key. Never use one for a real member.\n"
    )


@click.command()
def main():
    """Replace the sample directory."""
    with tempfile.TemporaryDirectory() as name:
        group, directory = MemberGroup(Path(name)), Path(name, "samples")
        directory.mkdir()
        try:
            generate_samples(group, directory)
        finally:
            group.close()
        shutil.rmtree(SAMPLE_DIRECTORY, ignore_errors=True)
        shutil.move(directory, SAMPLE_DIRECTORY)


if __name__ == "__main__":
    main()
