"""What a fit reads, and how often it runs."""

from collections import Counter

import numpy as np
import pytest

from meshwell.features import LabelCode, RowKind
from meshwell.features.batch import RESEND_PRODUCER_PREFIX
from meshwell.local_features import card_index, history, labels, model, sampling, schedule
from meshwell.local_features.labels import STATEMENT_DTYPE, LabelTable
from tests.local_features import test_learner
from tests.local_features.histories import DAY_S
from tests.local_features.test_learner import (
    Member,
    assert_equal_terms,
    create_history,
    create_other_export,
    select_rows,
)
from tests.local_features.test_limits import record_row_counts

shrink_limits, member = test_learner.shrink_limits, test_learner.member
FIT_CPU_S, ROWS_PER_S, FRAUDS_PER_S = 1.0, 1_500, 5


def list_fit_times(duration_s, batch_interval_s, count_extra_frauds=lambda _: 0):
    """Return when the fits of a feed start. A fit takes FIT_CPU_S from 100,000 rows on."""
    fits, sizes, fitted_sizes, times_s = schedule.FitSchedule(), np.zeros(2, int), 0, []
    for time_s in range(2, duration_s, 2):
        if time_s % batch_interval_s == 0:
            sizes += batch_interval_s * ROWS_PER_S, batch_interval_s * FRAUDS_PER_S
            sizes[1] += count_extra_frauds(time_s)
        if fits.is_due(2e9 + time_s, sizes - fitted_sizes, sizes):
            fits.start_fit(2e9 + time_s)
            fits.cpu_s, fitted_sizes = FIT_CPU_S * min(1, sizes[0] / 100_000), sizes.copy()
            times_s.append(time_s)
    return np.array(times_s)


@pytest.mark.parametrize("batch_interval_s", [2, 6, 30])
def test_fits_of_a_steady_feed_keep_their_share_of_the_cpu(batch_interval_s):
    times_s = list_fit_times(7_200, batch_interval_s)
    count = schedule.MAX_CPU_SHARE * 3_600 / FIT_CPU_S
    assert 0.8 * count < (times_s > 3_600).sum() < count + 2


@pytest.mark.parametrize("onset_s", range(1_000, 1_400, 50))
def test_rise_of_the_fraud_rate_does_not_wait_for_that_share(onset_s):
    times_s = list_fit_times(2_000, 2, lambda time_s: 4 * FRAUDS_PER_S * (time_s > onset_s))
    assert times_s[times_s > onset_s + 10][0] < onset_s + 70


@pytest.mark.parametrize("producer_id", ["history", f"{RESEND_PRODUCER_PREFIX}history"])
def test_history_beside_a_live_feed_does_not_wait_for_that_share(member, monkeypatch, producer_id):
    monkeypatch.setattr(schedule, "MAX_URGENT_CPU_SHARE", np.inf)
    earlier, later = create_history()
    member.model._schedule.cpu_s, rows = 3_600, select_rows(earlier, slice(5_000))
    rows["transaction_id"] = rows["transaction_id"] + 10**9 * (producer_id == "history")
    member.send_rows(rows, producer_id=producer_id)
    for index in range(30):
        member.send_rows(select_rows(later, [index]))
        member.network.run_rounds(1)
    assert member.model.get_status().pending_row_count <= 30


def test_fit_beside_a_live_feed_reads_each_row_once_and_keeps_the_index(member, monkeypatch):
    earlier, later = create_history()
    member.send_rows(select_rows(later, slice(1_000)))
    read_counts = record_row_counts(monkeypatch, sampling, "select_history", 0)
    indexed_counts = record_row_counts(monkeypatch, model, "select_copies", 0)
    steps = member.model._start_fit()
    member.send_rows(select_rows(later, slice(1_000, None)))
    indexed_counts.clear()
    model._finish_steps(steps)
    assert sum(read_counts) == len(earlier["hour"]) + 1_000
    assert indexed_counts == []


@pytest.mark.parametrize(
    "changes",
    [
        {"row_count": 0},
        {"card_counts": Counter()},
        {"resent_days": [1]},
        {"has_replacements": True},
    ],
    ids=str,
)
def test_wrong_guess_of_the_summary_changes_no_term(member, monkeypatch, changes):
    monkeypatch.setattr(sampling, "MAX_CONTROL_COUNT", 10_000)
    monkeypatch.setattr(sampling, "MAX_FRAUD_COUNT", 300)
    member.model.update_model()
    expected = member.score_rows(create_history()[1])
    monkeypatch.setattr(
        model, "StoreSummary", lambda *x: sampling.StoreSummary(*x)._replace(**changes)
    )
    member.model.update_model()
    assert_equal_terms(member.score_rows(create_history()[1]), expected)


def test_fit_reads_only_the_cards_that_have_enough_frauds(member, monkeypatch):
    earlier, later = create_history()
    expected, fraud_count = member.score_rows(later), earlier["is_fraud"].sum()
    monkeypatch.setattr(sampling, "MAX_FRAUD_COUNT", fraud_count // 2)
    row_counts = record_row_counts(monkeypatch, sampling, "select_history", 0)
    member.model.update_model()
    assert sum(row_counts) < 0.6 * len(earlier["hour"])
    status = member.model.get_status()
    assert status.fitted_row_count == pytest.approx(len(earlier["hour"]), rel=0.2)
    assert status.fitted_fraud_count == pytest.approx(fraud_count, rel=0.3)
    assert np.corrcoef(member.score_rows(later), expected)[0, 1] > 0.7


def test_replaced_row_of_another_card_trains_in_no_sample_of_the_cards(tmp_path, monkeypatch):
    member, earlier, samples = Member(tmp_path), create_history()[0], []
    frauds = select_rows(earlier, earlier["is_fraud"] > 0)
    frauds = create_other_export(create_other_export(frauds, "cards"), "device_score")
    monkeypatch.setattr(sampling, "MAX_FRAUD_COUNT", len(frauds["hour"]) // 2)
    member.send_rows(frauds, RowKind.LABELLED)
    member.send_rows(earlier)
    fit_trees = model.fit_trees
    monkeypatch.setattr(model, "fit_trees", lambda *x: samples.append(x[0]) or fit_trees(*x))
    member.model.update_model()
    assert samples[0].labels.sum() == pytest.approx(len(frauds["hour"]) / 2, rel=0.2)
    assert not np.isnan(samples[0].rows["values"]).any()


def test_no_label_waits_for_a_merge_once_no_row_is_pending(member, monkeypatch):
    monkeypatch.setattr(model, "MIN_MERGE_INTERVAL_S", 3_600)
    member.send_rows(create_history()[1], RowKind.LABELLED)
    member.network.run_rounds(30)
    assert (member.model.get_status().pending_row_count, member.model._labels.new) == (0, b"")


def test_merges_of_labels_resolve_only_the_new_ids_and_equal_one_merge(monkeypatch):
    rng, rows = np.random.default_rng(0), np.zeros(3_000, STATEMENT_DTYPE)
    rows["id"], rows["day"] = rng.integers(1, 1_500, size=3_000), 1
    rows["time_s"] = 1.7e9 + rows["id"] + 20 * DAY_S * rng.integers(2, size=3_000)
    rows["known_s"], rows["merchant"] = rows["time_s"] + rng.integers(3, size=3_000), rows["id"] % 9
    codes = LabelCode.LEGITIMATE, LabelCode.FRAUD, LabelCode.FRAUD_REPORT, LabelCode.RETRACTION
    rows["code"] = rng.choice(codes, 3_000)
    expected, table = LabelTable(rows.tobytes()), LabelTable(b"")
    byte_counts = record_row_counts(monkeypatch, labels, "_resolve_statements", 0)
    for part in np.split(rows, 100):
        table.merge_statements(part.tobytes(), 0)()
    assert table.merged == expected.merged != b""
    assert max(byte_counts) <= 3 * 30 * STATEMENT_DTYPE.itemsize


def test_cards_that_older_rows_displaced_return_with_a_fit_beside_a_live_feed(
    tmp_path, monkeypatch
):
    (earlier, later), member = create_history(), Member(tmp_path)
    monkeypatch.setattr(model, "MAX_FULLY_INDEXED_ROW_COUNT", 1_000)
    for module in card_index, history, model:
        monkeypatch.setattr(module, "MAX_INDEXED_ROW_COUNT", len(earlier["hour"]))
    member.load_history(earlier)
    ids, times_s = earlier["transaction_id"] + 10**9, earlier["event_time"] - 60 * DAY_S
    member.send_rows(earlier | {"transaction_id": ids, "event_time": times_s})
    assert member.model.get_status().indexed_card_share < 0.9
    steps = member.model._start_fit()
    member.send_rows(select_rows(later, slice(1)))
    model._finish_steps(steps)
    assert member.model.get_status().indexed_card_share > 0.9
