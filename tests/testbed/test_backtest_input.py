"""The backtest's clock, and its checks of ids and labels."""

import csv
from dataclasses import replace

import numpy as np
import pytest

from meshwell.features import EncodedBatch, FeatureSpec, Field, LabelCode, RowEncoder
from meshwell.importer import ReadOptions
from meshwell.learning.schedule import CYCLE_ROUND_COUNT
from meshwell_testbed.backtest.clock import create_clock
from meshwell_testbed.backtest.completeness import list_warnings
from meshwell_testbed.backtest.history import (
    DAY_S,
    BacktestError,
    History,
    HistoryFiles,
    create_reports,
    read_history,
)
from meshwell_testbed.backtest.run import Predictions
from meshwell_testbed.backtest.score_file import write_scores
from meshwell_testbed.backtest.split import SplitHistory

FEATURES = FeatureSpec("label", (Field(("merchant_id",), 100),))
START_S, DAY_ROUND_COUNT = 1_700_000_000, 432_000


def create_history(day_count, delay_days, row_count=2_000):
    """The volume rises over the period, so that rows are not evenly spaced."""
    rng, rows = np.random.default_rng(0), np.arange(row_count)
    batch = RowEncoder(FEATURES).encode_columns({"merchant_id": rows, "label": rows % 4 == 0})
    times = START_S + day_count * DAY_S * np.sqrt(rows / (row_count - 1))
    ids = rng.integers(1, 2**63, row_count, np.uint64)
    batch = EncodedBatch(batch.indexes, batch.labels, ids, times)
    return History(FEATURES, batch, create_reports(batch, delay_days * DAY_S))


def write_rows(path, header, rows):
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([header.split(","), *rows])
    return path


def read_labelled_rows(directory, rows, **mapping):
    path = write_rows(directory / "rows.csv", "transaction_id,event_time,amount,is_fraud", rows)
    return read_history(HistoryFiles(path, ReadOptions(column_mapping=mapping)), 0)


def create_rows(row_count=500):
    return [
        [f"t{i}", START_S + 60 * i, 1.5 + i * 37 % 101, int(i % 9 == 0)] for i in range(row_count)
    ]


@pytest.mark.parametrize("round_factor", [1, 4])
@pytest.mark.parametrize(
    ("day_count", "delay_days", "horizon_days", "expected_days"),
    [(90, 7, 1, 18), (90, 0, 1, 1), (365, 2, 30, 30), (10, 7, 1, 10), (90, 7, 0, 69.4)],
)
def test_simulated_time_scale_is_the_real_one(
    day_count, delay_days, horizon_days, expected_days, round_factor
):
    history = create_history(day_count, delay_days)
    clock = create_clock(history, horizon_days * DAY_ROUND_COUNT or None, 5 * DAY_S)
    clock = replace(clock, round_count=round_factor * clock.round_count)
    schedule, cycle_days = (
        clock.compress_schedule(),
        CYCLE_ROUND_COUNT * day_count / clock.round_count,
    )
    last_cycle = clock.round_count // CYCLE_ROUND_COUNT
    cycle_count = schedule.compute_time_scale_cycles(last_cycle, bool(delay_days))
    assert cycle_count * cycle_days == pytest.approx(expected_days, rel=0.01)
    if delay_days:
        assert schedule.label_delay_cycles * cycle_days == pytest.approx(delay_days + 5, rel=0.01)


def test_time_far_from_the_others_is_refused():
    history = create_history(30, 2)
    history.transactions.event_times[0] = 86_400
    with pytest.raises(BacktestError, match="from 1970-01-02"):
        create_clock(history, DAY_ROUND_COUNT, 5 * DAY_S)


def test_rows_are_shared_at_their_time_plus_the_share_delay():
    history = create_history(30, 2)
    clock = create_clock(history, DAY_ROUND_COUNT, 5 * DAY_S)
    schedule = SplitHistory(history, 2, np.random.default_rng(0)).schedule_sharing(clock, 5 * DAY_S)
    ages = {LabelCode.TRANSACTION: [], LabelCode.FRAUD_REPORT: []}
    for index in range(clock.round_count):
        batch, time_s = schedule.get_rows(index), START_S + 30 * DAY_S * index / clock.round_count
        for code, transaction_s in zip(batch.labels.tolist(), batch.transaction_times, strict=True):
            ages[code].append((time_s - transaction_s) / DAY_S)
    assert ages[LabelCode.TRANSACTION] == pytest.approx([0] * 2_000, abs=0.01)
    assert np.quantile(ages[LabelCode.FRAUD_REPORT], [0, 1]) == pytest.approx([7, 8], abs=0.05)


def test_resent_rows_count_once_with_their_last_label(tmp_path):
    rows = create_rows()
    corrections = [[*row[:3], 1] for row in rows[:20]]
    history = read_labelled_rows(tmp_path, rows + rows + corrections)
    expected_labels = [1] * 20 + [row[3] for row in rows[20:]]
    assert history.transactions.labels.tolist() == expected_labels
    assert any("520 rows repeat" in note for note in history.notes)


@pytest.mark.parametrize("change", [(DAY_S, 0), (0, 50)])
def test_id_of_two_transactions_is_refused(tmp_path, change):
    rows = create_rows()
    rows.append([rows[3][0], rows[3][1] + change[0], rows[3][2] + change[1], 0])
    with pytest.raises(BacktestError, match="first row 501 that of row 4"):
        read_labelled_rows(tmp_path, rows)
    assert read_labelled_rows(tmp_path, rows, transaction_id="").transactions.row_count == 501


@pytest.mark.parametrize(("end_day", "is_cut_off"), [(30, True), (60, True), (90, False)])
def test_reports_that_are_cut_off_cause_a_warning(tmp_path, end_day, is_cut_off):
    """The reports have only an id and a time."""
    rng = np.random.default_rng(0)
    rows = [[*row[:1], START_S + 1_728 * i, row[2]] for i, row in enumerate(create_rows(3_000))]
    reports = [(x[0], int(x[1] + 4 * DAY_S * rng.lognormal())) for x in rows[::5]]
    reports = [report for report in reports if report[1] < START_S + end_day * DAY_S]
    files = HistoryFiles(
        write_rows(tmp_path / "rows.csv", "transaction_id,event_time,amount", rows),
        ReadOptions(),
        write_rows(tmp_path / "reports.csv", "transaction_id,dispute_date", reports),
    )
    warnings = list_warnings(read_history(files, 0), 5 * DAY_S)
    assert ["reports are cut off" in warning for warning in warnings] == [True] * is_cut_off


def test_labels_that_are_cut_off_and_a_short_file_cause_warnings():
    history = create_history(60, 2, 10_000)
    assert list_warnings(history, 5 * DAY_S) == []
    history.transactions.labels[-600:] = 0
    assert "labels may be cut off" in list_warnings(history, 5 * DAY_S)[0]
    assert "too short" in list_warnings(create_history(6, 1), 5 * DAY_S)[0]


def test_score_file_keeps_ids_as_text(tmp_path):
    rows = [[f"={index}+1", *row[1:]] for index, row in enumerate(create_rows())]
    history = read_labelled_rows(tmp_path, rows[::-1])
    path = tmp_path / "scores.csv"
    write_scores(path, Predictions(history, slice(499, None), {"local model": np.zeros(1)}))
    assert path.read_text("utf-8-sig").splitlines() == [
        "row,transaction_id,event_time,is_fraud,local_model",
        "1,'=499+1,2023-11-15T06:32:20.000Z,0,0.5",
    ]
    assert path.stat().st_mode & 0o077 == 0
