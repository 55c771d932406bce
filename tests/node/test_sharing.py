"""What a member that is not a test member sees of its rows' fate, and after losing its disk."""

import json
import shutil
import time

import pytest
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell.client import ApiError, RowCounts, Scorer
from meshwell.config.member_edits import update_member_file
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.node.support import generate_rows
from tests.waiting import wait_until


@pytest.fixture
def cluster(tmp_path):
    settings = ClusterSettings(declared_rates=(1500.0,) * 3, share_delay_s=1.0)
    with Cluster(tmp_path / "cluster", settings) as cluster:
        update_member_file(cluster.members[0].config, {"is_test_member": False})
        cluster.start()
        cluster.wait_until_ready()
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.members[0].create_client() as client:
        yield client


def run_command(cluster, *arguments):
    arguments = [*map(str, arguments), "--config", str(cluster.members[0].config)]
    assert CliRunner().invoke(root_command, arguments, catch_exceptions=False).exit_code == 0


def send_rows(producer, rows, **options):
    return RowCounts() + producer.send(rows, **options)


def test_receipts_status_and_metrics_account_for_every_row(client):
    producer, past_s = client.create_producer("p"), time.time()
    wait_until(lambda: client.get_status()["pause_reason"] is None and time.time() > past_s + 8)
    future_s = time.time() + 5
    rows = [
        {**row, "is_fraud": None, "transaction_id": f"t{index}", "event_time": future_s}
        for index, row in enumerate(generate_rows(40))
    ]
    reports = [{**row, "reported_at": future_s} for row in rows[:3]]
    transactions = [
        *rows[:20],
        *rows[:4],
        *({**row, "event_time": past_s + 4} for row in rows[20:27]),
        *({**row, "event_time": past_s - 86_400} for row in rows[27:]),
    ]
    assert send_rows(producer, transactions, kind="transactions") == RowCounts(
        scheduled_row_count=27, duplicate_row_count=4, fenced_row_count=13
    )
    assert send_rows(producer, reports, kind="fraud_reports") == RowCounts(scheduled_row_count=3)
    assert send_rows(producer, reports, kind="fraud_reports") == RowCounts(duplicate_row_count=3)
    wait_until(lambda: client.get_status()["waiting_row_count"] == 0)
    retractions = [{**reports[0], "is_retracted": True}]
    assert send_rows(producer, retractions, kind="fraud_reports") == RowCounts(fenced_row_count=1)
    status, metrics = client.get_status(), client.get_metrics()
    expected_counts = {"scheduled": 30, "late": 0, "fenced": 14, "duplicate": 7, "shared": 30}
    assert {name: status[f"{name}_row_count"] for name in expected_counts} == expected_counts
    assert 'meshwell_rows_total{kind="transactions",outcome="shared"} 27.0' in metrics
    assert 'meshwell_rows_total{kind="fraud_reports",outcome="shared"} 3.0' in metrics


def test_rows_without_a_time_are_shared_only_between_unfence_and_a_restart(cluster, client):
    producer, other = client.create_producer("p"), client.create_producer("other")
    assert send_rows(producer, generate_rows(10, seed=1)) == RowCounts(fenced_row_count=10)
    assert client.get_status()["transaction_count"] == 10
    run_command(cluster, "unfence", "p", "--yes")
    assert send_rows(producer, generate_rows(10, seed=2)) == RowCounts(scheduled_row_count=10)
    assert send_rows(other, generate_rows(10, seed=3)) == RowCounts(fenced_row_count=10)
    cluster.kill([0])
    cluster.start([0])
    assert send_rows(producer, generate_rows(10, seed=4)) == RowCounts(fenced_row_count=10)
    assert producer.is_fenced


def test_file_without_times_is_spread_like_history(cluster, client, tmp_path):
    path, rows = tmp_path / "history.jsonl", generate_rows(2_000, seed=1)
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    run_command(cluster, "ingest", path, "--unfence")
    run_command(cluster, "unfence", "live", "--yes")
    send_rows(client.create_producer("live"), generate_rows(2_000, seed=2))
    wait_until(lambda: client.get_status()["waiting_row_count"] < 2_000)
    assert client.get_status()["waiting_row_count"] > 1_500


def test_wiped_learner_ingests_but_serves_no_model_until_it_has_caught_up(
    cluster, client, tmp_path
):
    path, rows = tmp_path / "snapshot.json", generate_rows(10)
    run_command(cluster, "snapshot", "export", path)
    exported_content, exported_round = path.read_bytes(), Scorer(path).round
    cluster.kill([0, 1, 2])
    shutil.rmtree(cluster.members[0].data_directory)
    cluster.start([0])
    client.create_producer("p").send(rows)
    wait_until(lambda: client.get_status()["transport"]["round_count"] > 50)
    assert not client.is_ready()
    for call in (
        client.get_snapshot,
        lambda: client.score(rows),
        lambda: client.score(rows, "snapshot"),
        lambda: run_command(cluster, "snapshot", "export", path),
    ):
        with pytest.raises(ApiError, match=r"HTTP 503.*waiting for a neighbor"):
            call()
    assert path.read_bytes() == exported_content
    cluster.start([1, 2])
    cluster.wait_until_ready()
    run_command(cluster, "snapshot", "export", path)
    assert Scorer(path).round > exported_round
