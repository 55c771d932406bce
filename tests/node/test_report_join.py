"""Reports of two fields on real processes, across a crash, a backup and a restore."""

import json
import shutil
import time

import numpy as np

from meshwell.storage.transaction_store import FLUSH_ROW_COUNT
from tests.node.support import generate_columns, get_status, run_cluster, send_request
from tests.node.test_sharing import run_command
from tests.waiting import wait_until

ROW_COUNT = FLUSH_ROW_COUNT + 1_000  # so that a segment has them
MERCHANT_ID, MERCHANT_ROW_COUNT = 987_654, 60  # that of the lowest numbers, which are reported


def put_batch(member, kind, columns):
    """Return the receipt."""
    token, path = member.tokens.ingest, f"/v1/producers/{kind}"
    sequence = send_request(member, "GET", path, token).decode_json()["next_sequence"]
    body = json.dumps(columns).encode()
    reply = send_request(member, "PUT", f"{path}/batches/{sequence}?kind={kind}", token, body)
    assert reply.status == 200, reply.body
    return reply.decode_json()


def send_reports(member, numbers, is_retracted=False):
    """Return the number of unmatched rows."""
    ids = [f"t{number}" for number in numbers]
    columns = {"transaction_id": ids, "reported_at": [time.time()] * len(ids)}
    columns |= {"is_retracted": [True] * len(ids)} if is_retracted else {}
    return put_batch(member, "fraud_reports", columns)["unmatched_row_count"]


def create_transactions(numbers):
    columns = generate_columns(len(numbers), seed=abs(numbers[0])) | {
        "transaction_id": [f"t{number}" for number in numbers],
        "event_time": (time.time() - np.linspace(3_600, 0, len(numbers))).tolist(),
    }
    del columns["is_fraud"]
    return columns


def count_reports(member):
    status = get_status(member)
    return status["fraud_report_count"], status["unmatched_report_count"]


def test_reports_count_across_a_crash_and_a_restore(tmp_path):
    numbers = np.random.default_rng(0).permutation(ROW_COUNT)
    with run_cluster(tmp_path / "cluster", 2, has_late_reports=True) as cluster:
        member, columns = cluster.members[0], create_transactions(numbers)
        for index in np.flatnonzero(numbers < MERCHANT_ROW_COUNT):
            columns["merchant_id"][index] = MERCHANT_ID
        probe = [{name: values[index] for name, values in columns.items()}]
        put_batch(member, "transactions", columns)
        assert send_reports(member, [*range(20), -1, -2]) == 2

        cluster.kill([0])
        cluster.start([0])
        cluster.wait_until_ready()
        assert count_reports(member) == (20, 2)
        assert send_reports(member, range(20, 40)) == 0
        put_batch(member, "transactions", create_transactions([-1]))
        wait_until(lambda: count_reports(member) == (41, 1))

        cluster.stop([0])  # Its checkpoint names the segment.
        run_command(cluster, "backup", tmp_path / "backup")
        shutil.rmtree(member.data_directory)
        run_command(cluster, "restore", tmp_path / "backup", "--epsilon", 4)
        cluster.start([0])
        cluster.wait_until_ready()
        assert count_reports(member) == (41, 1)
        assert send_reports(member, range(40, MERCHANT_ROW_COUNT)) == 0
        put_batch(member, "transactions", create_transactions([-2]))
        wait_until(lambda: count_reports(member) == (MERCHANT_ROW_COUNT + 2, 0))

        with member.create_client() as client:
            wait_until(lambda: client.score(probe).probabilities[0] > 0.1)
            assert send_reports(member, range(MERCHANT_ROW_COUNT), is_retracted=True) == 0
            wait_until(lambda: client.score(probe).probabilities[0] < 0.01)
