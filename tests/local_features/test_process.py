"""Card history through the commands, the API and the clients, on real processes."""

import shutil
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from meshwell.client import Scorer
from meshwell.features import BENCHMARK_FEATURES
from meshwell.features.batch import RESEND_PRODUCER_PREFIX
from meshwell.importer import ReadOptions
from meshwell.local_features.model import MAX_ARRIVAL_COUNT
from meshwell_testbed.backtest.clock import create_clock
from meshwell_testbed.backtest.figures import compute_ranking_quality
from meshwell_testbed.backtest.history import HistoryFiles, read_history
from meshwell_testbed.backtest.run import BacktestSettings, run_backtest
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.local_features.histories import DAY_S, START_S, generate_stolen_cards
from tests.waiting import wait_until

MESHWELL = Path(sys.executable).with_name("meshwell")


def run_command(*arguments):
    result = subprocess.run([MESHWELL, *map(str, arguments)], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout + result.stderr


@pytest.fixture
def table():
    """60 days that end yesterday, with every column of the specification."""
    table = pd.DataFrame(generate_stolen_cards(60, 600, seed=2, fraud_rate=0.02))
    table["event_time"] += (time.time() // DAY_S - 61) * DAY_S - START_S
    table["card_id"] = table["card_id"].map("tok_{:06x}".format)
    return table.assign(**{x: 1 for x in BENCHMARK_FEATURES.column_names if x not in table})


def test_history_and_two_field_reports_across_a_crash_and_a_restore(tmp_path, table):
    earlier, later = table[:-3_000], table[-3_000:]
    rows = later.drop(columns="is_fraud").to_dict("records")
    transactions = earlier.drop(columns="is_fraud").rename(columns={"card_id": "card_token"})
    transactions[::-1].to_csv(tmp_path / "transactions.csv", index=False)  # newest first
    reports = earlier[earlier.is_fraud > 0].assign(reported_at=lambda x: x.event_time + DAY_S)
    for name, part in ("first", reports[::2]), ("second", reports[1::2]):
        part[["transaction_id", "reported_at"]].to_csv(tmp_path / f"{name}.csv", index=False)
    with Cluster(
        tmp_path / "cluster", ClusterSettings(declared_rates=(100.0,) * 2, has_local_features=True)
    ) as cluster:
        member = cluster.members[0]
        with open(member.config, "a") as file:
            file.write('device_score = "number"\n')

        def start_learners(indexes):
            cluster.start(indexes)
            cluster.wait_until_ready()

        def run_member_command(*arguments):
            return run_command(*arguments, "--config", member.config)

        def ingest_reports(name, fraud_count):
            """Return the scores once the trees have these reports, and each row's term."""
            run_member_command("ingest", tmp_path / f"{name}.csv", "--kind", "fraud_reports")
            with member.create_client() as client:
                wait_until(
                    lambda: (
                        client.get_status()["local_features"]["fitted_fraud_count"] == fraud_count
                    )
                )
                scores = client.score(rows)
            assert all(scores.has_local_features)
            return scores

        start_learners([0, 1])
        ingest = "ingest", tmp_path / "transactions.csv", "--kind", "transactions", "--local-only"
        assert "--column card_id='card_token'" in run_member_command(*ingest)
        ingest += "--column", "card_id=card_token"
        assert f"--producer-id {RESEND_PRODUCER_PREFIX}NAME" in run_member_command(*ingest)
        run_member_command(*ingest, "--producer-id", f"{RESEND_PRODUCER_PREFIX}1")
        cluster.kill([0])
        start_learners([0])
        ingest_reports("first", len(reports[::2]))

        cluster.stop([0])
        run_member_command("backup", tmp_path / "backup")
        shutil.rmtree(member.data_directory)
        run_member_command("restore", tmp_path / "backup", "--epsilon", 4)
        start_learners([0])
        scores = ingest_reports("second", len(reports))
        base, full = (
            compute_ranking_quality(np.array(values), later.is_fraud.to_numpy(float), 0.01)[0]
            for values in (scores.base_probabilities, scores.probabilities)
        )
        assert full > base + 0.15

        with member.create_client() as client:
            mixed = client.score([rows[0], rows[1] | {"card_id": None}])
            assert mixed.has_local_features == [True, False]
            assert mixed.probabilities[1] == mixed.base_probabilities[1]
            odds = np.array(client.score(rows, scores.model_id).probabilities)
            odds *= np.exp(scores.local_feature_logits) / (1 - odds)
            assert scores.probabilities == pytest.approx(odds / (1 + odds))
            assert client.score(rows[:1], "snapshot").has_local_features is None
        path = tmp_path / "model.json"
        output = run_member_command("snapshot", "export", "--model", "local", path)
        assert "without card history" in output
        with pytest.warns(UserWarning, match="without card history"):
            assert Scorer(path).score_with_id(rows[:1]).has_local_features == [False]
        cluster.stop()
    assert not any(b"tok_0" in path.read_bytes() for path in Path(member.data_directory).iterdir())


def test_quality_includes_the_terms(tmp_path, table):
    is_old, is_recent = (table.event_time.to_numpy() - time.time() + 6 * DAY_S) * [
        [-1],
        [1],
    ] > DAY_S / 24
    settings = ClusterSettings((25.0,), has_late_reports=True, has_local_features=True)
    with Cluster(tmp_path, settings) as cluster, cluster.members[0].create_client() as client:
        cluster.start()
        cluster.wait_until_ready()
        client.put_batch("history", 0, table[is_old].to_dict("list"))
        wait_until(lambda: not client.get_status()["local_features"]["pending_row_count"])
        rows = table[is_recent].drop(columns="is_fraud").to_dict("list")
        scores = client.score(rows)
        client.put_batch("nightly", 0, rows, kind="transactions")
        assert client.get_status()["local_features"]["recent_score_count"] == is_recent.sum()
        day = client.get_quality(0.3, period="day")["periods"][-2]
        bulk = table[is_recent].sample(20_000, replace=True, random_state=0)
        bulk = bulk.drop(columns="is_fraud").assign(transaction_id=10**9 + np.arange(20_000))
        for _ in range(2):  # The retry is not scored.
            client.put_batch("nightly", 1, bulk.to_dict("list"), kind="transactions")
            assert client.get_quality()["unevaluated_row_count"] == 20_000 - MAX_ARRIVAL_COUNT
    is_in_day = np.array(rows["event_time"]) // DAY_S == day["start_s"] // DAY_S
    full_count, base_count = (
        (np.array(values)[is_in_day] >= day["threshold"]).sum()
        for values in (scores.probabilities, scores.base_probabilities)
    )
    assert full_count == pytest.approx(day["alert_count"], 0.05) != base_count


def test_learner_loads_no_certificate_parser():
    program = "import sys, meshwell.node.daemon; print('cryptography.x509' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "False\n"


def test_infer_proposes_the_card_and_local_columns(tmp_path, table):
    table.assign(gender=np.where(table.index % 2, "F", "M")).to_csv(
        tmp_path / "rows.csv", index=False
    )
    output = run_command("data", "infer", tmp_path / "rows.csv")
    assert "send 'card_id' as card_id" in output
    assert output.endswith('[local_features.columns]\ndevice_score = "number"\n')


def test_backtest_uses_card_history_by_default(tmp_path, table):
    precisions = []
    for omitted in [], ["card_id", "device_score"]:
        table.drop(columns=omitted).to_csv(path := tmp_path / "rows.csv", index=False)
        history = read_history(HistoryFiles(path, ReadOptions()), seed=0)
        assert ("history of 'card_id', 'device_score'" in " ".join(history.notes)) != bool(omitted)
        clock = replace(create_clock(history, None, DAY_S), round_count=100)
        predictions = run_backtest(history, BacktestSettings(2), clock)
        logits = (predictions.logits[name] for name in ("alone", "local model", "pooled"))
        precisions.append([compute_ranking_quality(x, predictions.labels, 0.01)[0] for x in logits])
    assert np.all(np.subtract(*precisions) > 0.1)
