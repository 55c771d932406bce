"""examples/queue_consumer.py against a real learner."""

import json
import os
import shutil
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import pytest

from tests.node.support import generate_rows, get_status, run_cluster
from tests.waiting import wait_until

EXAMPLE_PATH = Path(__file__).parents[2] / "examples/queue_consumer.py"


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path / "cluster", 2) as cluster:
        yield cluster


@pytest.fixture
def queue_path(tmp_path):
    return tmp_path / "queue.jsonl"


def encode_messages(row_count, seed):
    return "".join(f"{json.dumps(row)}\n" for row in generate_rows(row_count, seed))


def append_text(queue_path, text):
    with queue_path.open("a") as queue:
        queue.write(text)


@contextmanager
def start_consumer(member, *arguments):
    environment = {**os.environ, "API_URL": member.api_url, "INGEST_TOKEN": member.tokens.ingest}
    command, pipe = [sys.executable, EXAMPLE_PATH, *arguments], subprocess.PIPE
    with subprocess.Popen(command, env=environment, stdout=pipe, stderr=pipe, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def is_unfenced_receipt(line):
    return "rows are durable" in line and "fenced" not in line


def read_receipts(consumer, row_count):
    """Return the output lines that acknowledge the next `row_count` rows."""
    lines = []
    while sum(int(line.split()[0]) for line in lines) < row_count:
        lines.append(consumer.stdout.readline())
    return lines


def count_transactions(member):
    return get_status(member)["transaction_count"]


def test_each_row_counts_once_across_crashes_of_both_sides(cluster, queue_path):
    member, messages = cluster.members[0], encode_messages(20_001, seed=1)
    append_text(queue_path, messages[:-10])  # The last message is still being written.
    for _ in range(2):
        with start_consumer(member, queue_path) as consumer:
            assert "rows are durable" in consumer.stdout.readline() or consumer.wait() == 0
    with start_consumer(member, queue_path, "--follow"):
        wait_until(lambda: count_transactions(member) == 20_000)
        cluster.kill([0])
        append_text(queue_path, messages[-10:] + encode_messages(1_500, seed=2))
        cluster.start([0])
        cluster.wait_until_ready([0])
        wait_until(lambda: count_transactions(member) >= 21_501)
    with start_consumer(member, queue_path) as consumer:
        assert consumer.communicate() == ("", "")
    assert count_transactions(member) == 21_501


def test_rows_that_a_wiped_learner_lost_are_resent_behind_a_fence(cluster, queue_path):
    member = cluster.members[0]
    append_text(queue_path, encode_messages(2_500, seed=1))
    with start_consumer(member, queue_path, "--follow") as consumer:
        assert all(map(is_unfenced_receipt, read_receipts(consumer, 2_500)))
        cluster.kill([0])
        shutil.rmtree(member.data_directory)
        cluster.start([0])
        cluster.wait_until_ready([0])
        append_text(queue_path, encode_messages(1, seed=2))
        assert all("fenced" in line for line in read_receipts(consumer, 2_501))
        assert count_transactions(member) == 2_501
        wait_until(lambda: not get_status(member)["fenced_producers"])
        append_text(queue_path, encode_messages(1, seed=3))
        assert is_unfenced_receipt(consumer.stdout.readline())


def test_invalid_row_stops_the_consumer_and_is_not_skipped(cluster, queue_path):
    member, invalid_row = cluster.members[0], {**generate_rows(1)[0], "amount": "twelve"}
    append_text(queue_path, f"{encode_messages(2_200, seed=1)}{json.dumps(invalid_row)}\n")
    with start_consumer(member, queue_path) as consumer:
        output, error_text = consumer.communicate()
    assert consumer.returncode == 1
    assert "twelve" in error_text
    assert "Traceback" not in error_text
    row_counts = [int(line.split()[0]) for line in output.splitlines()]
    assert 0 < count_transactions(member) == sum(row_counts) <= 2_200
