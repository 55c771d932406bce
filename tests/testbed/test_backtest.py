import json
import subprocess
import sys
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
from scipy import stats

from meshwell.features import EncodedBatch, FeatureSpec, Field, LabelCode, RowEncoder
from meshwell.importer import ReadOptions
from meshwell_testbed.backtest.clock import create_clock
from meshwell_testbed.backtest.figures import (
    compare_losses,
    compute_card_precision,
    compute_day_indexes,
    compute_figures,
    describe_verdict,
)
from meshwell_testbed.backtest.history import (
    DAY_S,
    History,
    HistoryFiles,
    create_reports,
    match_reports,
    read_history,
)
from meshwell_testbed.backtest.run import BacktestSettings, Predictions, run_backtest
from meshwell_testbed.backtest.split import SplitHistory
from meshwell_testbed.evaluation.measures import compute_auc
from meshwell_testbed.sample_files import generate_sample_files, write_sample_files

FEATURES = FeatureSpec("label", (Field(("merchant_id",), 1_000),))


def run_command(directory, *arguments):
    command = [sys.executable, "-m", "meshwell", *map(str, arguments)]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True)


def write_file(path, row_count, is_sorted_by_label=False):
    """A semicolon-separated export with its own column names, in which `Channel` predicts fraud."""
    rng = np.random.default_rng(0)
    channels = rng.choice(["web", "store", "phone", "atm"], row_count)
    labels = rng.random(row_count) < np.where(channels == "web", 0.2, 0.01)
    order = np.argsort(labels) if is_sorted_by_label else range(row_count)
    lines = (f"{i};{channels[i]};{i % 89},50;{int(labels[i])}\n" for i in order)
    path.write_text("Row;Channel;<b>Total</b>;Chargeback\n" + "".join(lines))


def create_history(merchants, labels, delay_s=0.0, cards=None):
    """Rows are one second apart."""
    batch = RowEncoder(FEATURES).encode_columns({"merchant_id": merchants, "label": labels})
    batch = EncodedBatch(batch.indexes, batch.labels, None, np.arange(batch.row_count, dtype=float))
    return History(FEATURES, batch, create_reports(batch, delay_s), cards)


def run_short_backtest(history, member_count, round_count, epsilon=4):
    """Uses fewer rounds than the command, and no share delay."""
    clock = replace(create_clock(history, None, 0), round_count=round_count)
    settings = BacktestSettings(member_count, epsilon, report_delay_s=0)
    predictions = run_backtest(history, settings, clock)
    assert not predictions.violations
    return predictions


@pytest.mark.parametrize("row_count", [7, 5_000])
def test_split_keeps_each_card_at_one_member_and_delays_its_reports(row_count):
    rows = np.arange(row_count)
    history = create_history(rows % 9, rows % 2, delay_s=2.5, cards=rows % 5)
    split = SplitHistory(history, 3, np.random.default_rng(0))
    parts = [
        split.schedule_arrivals(np.array([0, row_count])).get_rows(0, member) for member in range(3)
    ]
    cards = [card for part in parts for card in set(part.transaction_times % 5)]
    assert sorted(cards) == list(range(5))
    arrivals = split.schedule_arrivals(np.linspace(0, row_count, 101).astype(int))
    batches = [arrivals.get_rows(step) for step in range(100)]
    times = np.concatenate([batch.event_times for batch in batches])
    assert times.tolist() == sorted([*rows, *np.arange(3.5, row_count - 1, 2)])


def test_reports_and_retractions_determine_the_final_labels():
    indexes, report, retraction = (
        np.zeros((7, 1), np.uint16),
        LabelCode.FRAUD_REPORT,
        LabelCode.RETRACTION,
    )
    transactions = EncodedBatch(
        indexes[:4], np.uint8([2] * 4), np.uint64([1, 2, 3, 4]), np.arange(4.0)
    )
    entries = [
        (1, retraction, 9),
        (1, report, 5),
        (2, report, 6),
        (2, report, 7),
        (3, retraction, 8),
        (4, report, 0),
        (99, report, 5),
    ]
    ids, codes, times = np.transpose(entries)
    reports = EncodedBatch(indexes, np.uint8(codes), np.uint64(ids), np.float64(times))
    labelled, matched = match_reports(transactions, reports)
    assert labelled.labels.tolist() == [0, 1, 0, 1]
    assert sorted(zip(*matched, strict=True)) == [
        (0, 5, report),
        (0, 9, retraction),
        (1, 6, report),
        (3, 3, report),
    ]


@pytest.mark.parametrize(("burst_row_count", "delay_s"), [(20, 0), (200, 200)])
def test_no_model_sees_a_label_before_it_is_known(burst_row_count, delay_s):
    """Each merchant has one burst of rows with one label. A burst of 200 spans several steps."""
    merchants = np.arange(20_000) // burst_row_count
    labels = (np.random.default_rng(0).permutation(1_000) % 5 == 0)[merchants]
    predictions = run_short_backtest(create_history(merchants, labels, delay_s), 2, 200)
    assert len(predictions.labels) == 4_000
    for name, figures in compute_figures(predictions, 0.1, 10).items():
        assert figures.auc < 0.7, name


def run_merchant_backtest(epsilon, are_labels_shuffled, delay_s, seed=0):
    rng = np.random.default_rng(seed)
    merchants = rng.integers(200, size=100_000)
    labels = rng.random(100_000) < np.where(merchants < 60, 0.05, 0.003)
    history = create_history(
        merchants, rng.permutation(labels) if are_labels_shuffled else labels, delay_s
    )
    return run_short_backtest(history, 16, 600, epsilon)


def test_joining_helps_at_epsilon_8():
    assert describe_verdict(run_merchant_backtest(8, False, 0)).startswith("Joining helps")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/restored-tests.md")
def test_joining_with_late_labels_helps_at_epsilon_8():
    for seed in range(5):
        verdict = describe_verdict(run_merchant_backtest(8, False, 1_000, seed))
        assert verdict.startswith("Joining helps")


def test_joining_with_late_labels_at_epsilon_8_beats_training_alone_and_release_0_3():
    """The gain is about MIN_RELEVANT_GAIN, so the verdict itself may fall on either side."""
    figures = compute_figures(run_merchant_backtest(8, False, 1_000), 0.1, 10)["local model"]
    assert -figures.loss_change > figures.loss_change_margin
    assert figures.log_loss < 0.0827


@pytest.mark.parametrize("delay_s", [0, 1_000])
@pytest.mark.parametrize(
    ("epsilon", "are_labels_shuffled", "is_helpful"),
    [(20, False, True), (0.01, False, False), (8, True, False), (20, True, False)],
)
def test_joining_helps_only_if_the_snapshot_has_information(
    epsilon, are_labels_shuffled, is_helpful, delay_s
):
    predictions = run_merchant_backtest(epsilon, are_labels_shuffled, delay_s)
    assert describe_verdict(predictions).startswith("Joining helps") == is_helpful
    figures = compute_figures(predictions, 0.1, 10)
    assert figures["pooled"].loss_change < figures["pooled"].loss_change_margin


def test_interval_covers_bursty_fraud():
    """Both models are equally wrong, in opposite directions. Labels come in bursts of 50."""
    rng, covered_count = np.random.default_rng(0), 0
    for _ in range(400):
        labels = np.repeat(rng.integers(2, size=100), 50).astype(float)
        change, margin = compare_losses(np.ones(5_000), -np.ones(5_000), labels)
        covered_count += abs(change) <= margin
    assert covered_count / 400 == pytest.approx(0.95, abs=0.04)


def test_auc_equals_the_rank_statistic():
    rng = np.random.default_rng(0)
    labels = rng.integers(2, size=500).astype(float)
    scores = rng.integers(5, size=500) + labels
    statistic = stats.mannwhitneyu(scores[labels == 1], scores[labels == 0]).statistic
    assert compute_auc(scores, labels) == pytest.approx(
        statistic / labels.sum() / (500 - labels.sum())
    )


def test_card_precision_counts_each_card_once_a_day_and_averages_ties():
    days, cards = np.array([0, 0, 0, 0, 1, 1, 1, 1]), np.array([1, 1, 2, 3, 1, 2, 3, 4])
    scores, labels = np.array([9.0, 8, 7, 1, 5, 5, 5, 5]), np.array([0.0, 1, 0, 1, 0, 0, 0, 1])
    assert compute_card_precision(scores, labels, days, cards, 2) == (1 / 2 + 1 / 4) / 2


@pytest.mark.parametrize(
    ("days", "expected"),
    [([0.99], [0]), ([0.99, 1.5, 2.5, 3.01], [0, 0, 1, 1]), ([0, 1.1, 1.7], [0, 1, 1])],
)
def test_short_remainder_does_not_count_as_a_day(days, expected):
    assert compute_day_indexes(DAY_S * np.array(days)).tolist() == expected


@pytest.mark.parametrize("file_order", ["by time", "reversed", "random"])
def test_labels_of_the_test_period_do_not_change_the_features(tmp_path, file_order):
    rng, rows, path = np.random.default_rng(0), np.arange(10_000), tmp_path / "rows.csv"
    amounts = rng.integers(1, 1_000, len(rows))
    order = {"by time": rows, "reversed": rows[::-1], "random": rng.permutation(rows)}[file_order]

    def infer_features(is_affected):
        labels = (rows % 500 == 0) | (is_affected & (amounts > 637) & (amounts < 683))
        lines = (f"{i},{1_700_000_000 + i},{amounts[i]},{int(labels[i])}\n" for i in order)
        path.write_text("transaction_id,event_time,amount,is_fraud\n" + "".join(lines))
        return read_history(HistoryFiles(path, ReadOptions()), 0).features

    assert infer_features(rows >= 8_000) == infer_features(False)
    assert infer_features(rows < 2_000) != infer_features(False)


def test_command_finds_the_signal_in_a_file_with_its_own_columns(tmp_path):
    write_file(tmp_path / "export.csv", 60_000)
    arguments = (
        "backtest",
        "export.csv",
        "--label-column",
        "Chargeback",
        "--members",
        4,
    )
    result = run_command(tmp_path, *arguments, "--json")
    assert result.returncode == 0, result.stderr
    output = json.loads(result.stdout)
    assert "defect" not in output["verdict"]
    assert (output["rows"], output["test_rows"]) == (60_000, 12_000)
    models = output["models"]
    for name in ("alone", "snapshot", "local model", "pooled"):
        assert models[name]["log_loss"] < 0.9 * models["base rate"]["log_loss"], name
        assert models[name]["average_precision"] > 2.5 * models["base rate"]["average_precision"]
    report = (tmp_path / "meshwell-backtest.html").read_text()
    assert "<b>" not in report
    assert all(text in report for text in ("&lt;b&gt;", "not your own gain", "<dt>pooled"))
    text_result = run_command(tmp_path, *arguments, "--rounds", 200)
    assert f"{models['snapshot']['log_loss']:.5f}" in text_result.stdout
    assert "defect" not in text_result.stdout


def test_command_replays_a_pair_of_files_in_any_row_order(tmp_path):
    write_sample_files(tmp_path, generate_sample_files(20_000, 20_000 * DAY_S, 30 * DAY_S, 0))
    files = HistoryFiles(
        tmp_path / "transactions.csv", ReadOptions(), tmp_path / "fraud_reports.csv"
    )
    expected = read_history(files, 0)
    header, *lines = files.path.read_text().splitlines()
    files.path.write_text("\n".join([header, *reversed(lines), ""]))
    history = read_history(files, 0)
    assert np.array_equal(history.transactions.event_times, expected.transactions.event_times)
    assert np.array_equal(history.reports.times, expected.reports.times)
    arguments = (
        "--fraud-reports",
        files.reports_path,
        "--members",
        2,
        "--drift-horizon",
        0,
        "--scores",
        "scores.csv",
        "--top-cards",
        10,
    )
    result = run_command(
        tmp_path, "backtest", files.path, *arguments, "--alert-rate", 0.1, "--json"
    )
    assert result.returncode == 0, result.stderr
    output = json.loads(result.stdout)
    assert output["label_delay_s"] == pytest.approx(2 * DAY_S, rel=0.3)
    assert "score" not in output["fields"]
    present, constant = output["models"]["present score"], output["models"]["base rate"]
    rows = slice(-output["test_rows"], None)
    assert present["auc"] == compute_auc(
        history.present_scores[rows], history.transactions.labels[rows]
    )
    assert constant["auc"] == 0.5
    assert "the reports are cut off" in output["verdict"] and "defect" not in output["verdict"]
    written = pd.read_csv(tmp_path / "scores.csv")
    source = pd.read_csv(files.path).iloc[written["row"] - 1]
    assert written["transaction_id"].tolist() == source["transaction_id"].tolist()
    for name, figures in output["models"].items():
        scores = written[name.replace(" ", "_")].to_numpy()
        auc = compute_auc(scores, written["is_fraud"].to_numpy(float))
        assert auc == pytest.approx(figures["auc"], abs=1e-3)
    fraud_rate = output["test_fraud_rows"] / output["test_rows"]
    assert constant["card_precision"] == pytest.approx(fraud_rate, rel=0.4)
    is_alert = history.present_scores[rows] > present["alert_threshold"]
    assert is_alert.mean() == pytest.approx(0.1, abs=0.002)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ((), "is_fraud"),
        (("--label-column", "Chargeback"), "--shuffle"),
        (("--label-column", "Channel"), "Channel"),
        (("--label-column", "Chargeback", "--label-delay", "7d"), "have no time"),
        (("--label-column", "Chargeback", "--card-column", "pan"), "no column named 'pan'"),
        (("--label-column", "Chargeback", "--score-column", "Channel"), "score column 'Channel'"),
        (("--label-delay", "a week"), "such as 7d"),
        (("--label-delay", "1d", "--shuffle"), "only one of"),
        (("--report", "export.csv"), "would overwrite"),
        (("--scores", "export.csv"), "would overwrite"),
        (("--scores", "meshwell-backtest.html"), "would overwrite"),
        (("--report", "missing/report.html"), "cannot write"),
    ],
)
def test_unusable_input_is_explained(tmp_path, arguments, message):
    write_file(tmp_path / "export.csv", 500, is_sorted_by_label=True)
    result = run_command(tmp_path, "backtest", "export.csv", *arguments)
    assert result.returncode != 0
    assert message in result.stderr
    assert "Traceback" not in result.stderr


@pytest.mark.parametrize(
    ("strengths", "expected_text"),
    [
        ((0.5, 1.0, 1.0), "Joining helps"),
        ((0.5, 0.501, 1.0), "do not differ measurably. Pooling without privacy beats"),
        ((1.0, 0.5, 1.0), "higher loss than training alone. Pooling without privacy is not"),
        ((-1.0, -0.5, 0.0), "not measurably better than a constant"),
        ((-1.0, -0.5, 0.0), "0.5, the test period's fraud rate: its log loss differs by +0.28093"),
        ((0.0, 0.0, 0.0), "and training alone do not differ measurably"),
    ],
)
def test_verdict_requires_a_relevant_gain_over_alone_and_over_a_constant(strengths, expected_text):
    labels = np.arange(1_000) % 2
    logits = np.outer(strengths, 2 * labels - 1)
    models = dict(zip(("alone", "local model", "pooled"), logits, strict=True))
    assert expected_text in describe_verdict(
        Predictions(create_history(labels, labels), slice(None), models)
    )


def test_excluded_columns_are_neither_the_card_nor_the_score(tmp_path):
    rng, path, row_count = np.random.default_rng(0), tmp_path / "rows.csv", 5_000
    cards, labels = rng.integers(500, size=row_count), rng.random(row_count) < 0.1
    columns = {"card_last4": cards % 7, "card_token": [f"c{card}" for card in cards]}
    columns |= {"risk_score": labels * 990, "channel": rng.choice(["a", "b"], row_count)}
    pd.DataFrame(columns | {"is_fraud": labels * 1}).to_csv(path, index=False)
    files = HistoryFiles(path, ReadOptions(), excluded_columns=["Card Last4", "risk_score"])
    history = read_history(files, 0)
    assert "The cards are in 'card_token'." in history.notes
    assert "risk_score" not in " ".join(history.notes)
