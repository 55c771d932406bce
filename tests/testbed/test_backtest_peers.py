"""Peers' files, and the snapshot as an input to the present score."""

import json
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
from scipy import optimize

from meshwell.features import LabelCode
from meshwell.importer import ReadOptions
from meshwell_testbed.backtest import run
from meshwell_testbed.backtest.figures import describe_present_score, describe_verdict
from meshwell_testbed.backtest.history import HistoryFiles, Reports, read_history
from meshwell_testbed.backtest.peers import merge_histories, read_peer
from meshwell_testbed.backtest.present_score import (
    CALIBRATED,
    COMBINED,
    combine_scores,
    compute_known_labels,
    fit_logistic_model,
)
from meshwell_testbed.evaluation import compute_row_losses
from tests.importer.support import run_command
from tests.testbed.test_backtest import create_history, run_short_backtest
from tests.testbed.test_backtest import run_command as run_process


def create_member(row_count, seed, is_informative=True):
    """The merchant and the present score predict fraud independently. Rows span 10,000 s."""
    rng = np.random.default_rng(seed)
    merchants, scores = rng.integers(200, size=row_count), rng.random(row_count)
    rates = np.where(merchants < 60 if is_informative else merchants >= 140, 0.15, 0.005)
    history = create_history(merchants, rng.random(row_count) < 3 * scores**2 * rates)
    history.transactions.event_times *= 10_000 / row_count
    history.transactions.id_hashes[:] = np.arange(1, row_count + 1)  # equal in every file
    return replace(history, present_scores=scores)


@pytest.mark.parametrize("is_informative", [True, False])
def test_small_member_gains_only_from_peers_with_its_own_fraud_pattern(is_informative):
    own = create_member(5_000, 0)
    peers = [create_member(60_000, seed, is_informative) for seed in (1, 2)]
    predictions = run_short_backtest(merge_histories(own, peers), 3, 600, epsilon=20)
    assert np.array_equal(predictions.labels, own.transactions.labels[4_000:])
    assert describe_verdict(predictions).startswith("Joining helps") == is_informative
    if is_informative:
        assert "the snapshot improves" in describe_present_score(predictions)[0]
    alone = run_short_backtest(merge_histories(own, [create_member(60_000, 3)] * 2), 3, 100)
    for name in "base rate", "alone", CALIBRATED:
        assert predictions.logits[name] == pytest.approx(alone.logits[name]), name


def test_results_do_not_depend_on_refits_of_simulated_learners_or_on_the_cores(monkeypatch):
    history = create_member(10_000, 0)
    expected = run_short_backtest(history, 3, 300)
    create_settings = run.SimulationSettings
    monkeypatch.setattr(run, "count_usable_cores", lambda: 1)
    monkeypatch.setattr(
        run, "SimulationSettings", lambda **x: create_settings(**x | {"has_refits": True})
    )
    assert expected.logits["snapshot"].std() > 0.01
    for name, logits in run_short_backtest(history, 3, 300).logits.items():
        assert np.array_equal(logits, expected.logits[name]), name


@pytest.mark.parametrize("delay_s", [0, 500])
def test_combined_score_uses_no_later_label_score_or_snapshot(delay_s):
    rng, steps = np.random.default_rng(0), np.split(np.arange(8_000, 10_000), 4)
    labels, (scores, snapshot_logits) = rng.random(10_000) < 0.1, rng.normal(size=(2, 10_000))

    def combine_first_steps():
        history = replace(create_history(labels, labels, delay_s), present_scores=scores)
        return combine_scores(history, snapshot_logits, steps, -2.0)[COMBINED][:1_000]

    expected = combine_first_steps()
    labels[8_500 - delay_s :] ^= True
    scores[9_000:], snapshot_logits[9_000:] = 100, 5
    assert np.array_equal(combine_first_steps(), expected)
    labels[8_499 - delay_s] ^= True
    assert not np.array_equal(combine_first_steps(), expected)


def test_known_labels_follow_reports_and_retractions():
    codes = np.uint8([LabelCode.FRAUD_REPORT, LabelCode.RETRACTION, LabelCode.FRAUD_REPORT])
    reports = Reports(np.array([1, 1, 2]), np.array([3.0, 6.0, 4.0]), codes)
    history = replace(create_history(np.zeros(9, int), np.zeros(9, int)), reports=reports)
    frauds = [np.flatnonzero(compute_known_labels(history, row)[0]).tolist() for row in (3, 5, 7)]
    assert frauds == [[], [1, 2], [2]]


def test_logistic_fit_finds_the_minimum():
    rng = np.random.default_rng(0)
    inputs, weights = 5 * rng.normal(size=(500, 3)), rng.integers(1, 50, 500).astype(float)
    labels = (inputs[:, 0] + rng.normal(size=500) > 8).astype(float)
    expected = optimize.minimize(
        lambda x: weights @ compute_row_losses(inputs @ x - 6, labels) + x @ x / 2, np.zeros(3)
    )
    assert fit_logistic_model(inputs, labels, weights, -6) == pytest.approx(expected.x, abs=0.01)


def write_member(path, row_count, start_s=0, has_own_columns=False):
    rng, rows = np.random.default_rng(row_count), np.arange(row_count)
    channels = rng.choice(["web", "store"], row_count)
    is_fraud = rng.random(row_count) < np.where(channels == "web", 0.2, 0.01)
    times = 1_700_000_000 + start_s + 3_000 * rows // row_count
    table = pd.DataFrame({"transaction_id": rows, "event_time": times, "channel": channels})
    if has_own_columns:
        table = table.assign(card_id=rows % 50, risk_score=is_fraud + rng.normal(size=row_count))
    table.to_csv(path, index=False)
    reports = pd.DataFrame({"transaction_id": rows, "reported_at": times + 100})[is_fraud]
    reports.to_csv(path.with_suffix(".reports"), index=False)
    return table.assign(is_fraud=is_fraud)


def test_peers_keep_their_reports_and_get_distinct_ids(tmp_path):
    own_table = write_member(own_path := tmp_path / "own.csv", 1_000, has_own_columns=True)
    peer_table = write_member(path := tmp_path / "peer.csv", 3_000, start_s=1_000)
    files = HistoryFiles(own_path, ReadOptions(), own_path.with_suffix(".reports"))
    own = read_history(files, 0)
    history = merge_histories(own, [read_peer(files, own, path, path.with_suffix(".reports"))])
    batch, reports = history.transactions, history.reports
    peer_table = peer_table[peer_table.event_time <= own_table.event_time.max()]
    for member, table in enumerate([own_table, peer_table]):
        assert batch.labels[history.members == member].tolist() == table.is_fraud.tolist()
    assert len(set(batch.id_hashes)) == batch.row_count
    assert sorted(reports.rows) == np.flatnonzero(batch.labels).tolist()
    assert np.all(reports.times == batch.event_times[reports.rows] + 100)
    assert np.array_equal(history.local_codes[:, history.own_rows], own.local_codes)


def test_command_scores_only_the_first_file_and_shows_progress(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    table = write_member(tmp_path / "own.csv", 2_000, has_own_columns=True)
    write_member(tmp_path / "peer.csv", 4_000, start_s=-100)
    options = "--fraud-reports own.reports --fraud-reports peer.reports --scores scores.csv --json"
    result = run_command("backtest", "own.csv", "peer.csv", *options.split())
    output, written = json.loads(result.stdout), pd.read_csv("scores.csv")
    assert (output["members"], output["test_rows"]) == (2, 400)
    assert "your present score" in output["verdict"]
    assert written.transaction_id.tolist() == list(range(1_600, 2_000))
    assert written.present_score.to_numpy() == pytest.approx(table.risk_score[1_600:])
    assert {"calibrated_score", "score_and_snapshot"} < set(written)
    assert result.stderr.count("Simulating") >= 10


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("peer.csv --members 3", "--members"),
        ("peer.csv --fraud-reports own.reports", "once for each of the 2 files"),
        ("own.csv", "given twice"),
        ("peer.csv --scores peer.csv", "would overwrite"),
        ("peer.csv", "peer file peer.csv: required columns are absent: 'is_fraud'"),
        ("late.csv", "peer file late.csv: every row is later"),
        ("timeless.csv", "needs an event_time"),
    ],
)
def test_unusable_peer_is_explained(tmp_path, monkeypatch, arguments, message):
    monkeypatch.chdir(tmp_path)
    table = write_member(tmp_path / "own.csv", 500)
    write_member(tmp_path / "peer.csv", 500)
    table.to_csv("own.csv", index=False)
    table.assign(event_time=table.event_time + 9_000).to_csv("late.csv", index=False)
    table.drop(columns="event_time").assign(hour=1).to_csv("timeless.csv", index=False)
    result = run_process(tmp_path, "backtest", "own.csv", *arguments.split())
    assert result.returncode != 0
    assert message in result.stderr
