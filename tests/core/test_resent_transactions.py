"""Frauds and legitimate rows get their features from one source, whatever is resent and when."""

import math

import numpy as np
import pytest

from meshwell.core import BatchRequest, WriteQueue
from meshwell.core.report_join import JoinState
from meshwell.features import LabelCode
from meshwell.local_model.sample import compute_keys, find_frauds, find_uncounted_rows
from meshwell.storage import transaction_store
from tests.core.network import Network, create_batch
from tests.core.test_changed_kinds import send_row
from tests.core.test_open_sharing_bugs import mark_open_bug
from tests.core.test_report_join import (
    DAY_S,
    INDEXES,
    REPORT,
    RETRACTION,
    TRANSACTION,
    count_reports,
    create_reports,
    create_transactions,
    restart_learner,
    send_batch,
)
from tests.core.test_sharing import remove_fence

IDS, FRAUD_IDS = list(range(1, 300)), list(range(10, 300, 10))
OTHER_INDEXES = np.column_stack([INDEXES[:, :-1], np.roll(INDEXES[:, -1], 1)])


@pytest.fixture
def network(tmp_path, monkeypatch):
    monkeypatch.setattr(transaction_store, "FLUSH_ROW_COUNT", 200)
    network = Network(tmp_path, 2, has_transactions=False)
    network.run_rounds(60)
    return network


def upgrade_learner(network):
    """Restart from a checkpoint without a store, like that of release 0.5.0."""
    join = network.learners[0]._logged.join
    join.create_checkpoint = lambda: (JoinState(), [])
    restart_learner(network, has_checkpoint=True)
    network.run_rounds(60)


def resend_batch(network, rows):
    return send_batch(network, rows, "resend-1", is_local_only=True)


def skip_days(network, day_count):
    network.time_s += day_count * DAY_S
    network.run_rounds(200 * bool(day_count))


def change_features(rows):
    rows.indexes = OTHER_INDEXES[rows.id_hashes]
    return rows


def check_sample(network, indexes, fraud_ids=FRAUD_IDS):
    """Assert that each id counts once, with its row of `indexes`, also after a replay."""
    for _ in range(2):
        state = network.learners[0]._logged
        state.local_model.refit_model(state.snapshot)
        keys, sample = compute_keys(np.array(IDS, np.uint64)), state.local_model._sample
        sample = sample[sample["key"].argsort()][keys.argsort().argsort()]
        assert np.array_equal(sample["key"], keys) and len(state.local_model._sample) == len(IDS)
        assert np.array_equal(sample["indexes"], indexes[IDS])
        assert np.array(IDS)[find_frauds(sample["code"])].tolist() == fraud_ids
        assert state.transaction_count == state.local_model._row_counts[0] == len(IDS)
        restart_learner(network)


@pytest.mark.parametrize("day_count", [0, 10])
@pytest.mark.parametrize("resent_ids", [IDS, FRAUD_IDS], ids=["all", "frauds"])
@pytest.mark.parametrize("is_labelled", [False, True])
def test_stored_features_stand_against_a_resend_or_label(
    network, is_labelled, resent_ids, day_count
):
    time_s = network.now.wall_s
    send_batch(network, create_transactions(IDS, time_s))
    skip_days(network, day_count)
    rows = change_features(create_transactions(resent_ids, time_s))
    if is_labelled:
        rows.labels = np.isin(resent_ids, FRAUD_IDS).astype(np.uint8)
    send_batch(network, rows, is_local_only=True)
    if not is_labelled:
        send_batch(network, create_reports(FRAUD_IDS, time_s + 1))
    check_sample(network, INDEXES)


@pytest.mark.parametrize("step_row_count", [7, 1_000])
@pytest.mark.parametrize("batch_count", [1, 2])
def test_first_features_stand_within_one_write(network, batch_count, step_row_count):
    learner, time_s = network.learners[0], network.now.wall_s
    rows = create_transactions(IDS + FRAUD_IDS, time_s)
    rows.indexes[len(IDS) :] = OTHER_INDEXES[FRAUD_IDS]
    parts = np.split(np.arange(rows.row_count), [len(IDS)][: batch_count - 1])
    for sequence, part in enumerate(parts):
        learner.submit_batch(BatchRequest("feed", sequence, None, rows.select_rows(part)), print)
    network.stores[0].execute_write(write := learner.take_write(WriteQueue.BATCH_LOG))
    while not learner.complete_write(write, None, step_row_count):
        pass
    send_batch(network, create_reports(FRAUD_IDS, time_s + 1))
    check_sample(network, INDEXES)


@pytest.mark.parametrize("day_count", [0, 10])
@pytest.mark.parametrize("indexes", [INDEXES, OTHER_INDEXES], ids=["same", "changed"])
@pytest.mark.parametrize("is_large_batch", [False, True])
def test_resend_after_an_upgrade_fills_the_store_and_the_sample(
    network, monkeypatch, is_large_batch, indexes, day_count
):
    if is_large_batch:
        monkeypatch.setattr("meshwell.local_model.model.MAX_QUEUED_BATCH_ROW_COUNT", 100)
    time_s = network.now.wall_s
    send_batch(network, create_transactions(IDS, time_s))
    send_batch(network, create_reports(FRAUD_IDS[:10], time_s + 1))
    skip_days(network, day_count)
    upgrade_learner(network)
    assert send_batch(network, create_reports(FRAUD_IDS[10:20], time_s + 1)).unmatched_row_count
    rows = create_transactions(IDS, time_s)
    rows.indexes = indexes[IDS]
    resend_batch(network, rows)
    send_batch(network, create_transactions(FRAUD_IDS, time_s), is_local_only=True)
    send_batch(network, create_reports(FRAUD_IDS[20:], time_s + 1))
    assert count_reports(network) == (len(FRAUD_IDS), 0)
    check_sample(network, indexes)


@pytest.mark.parametrize("day_count", [0, 10])
def test_resend_with_ids_replaces_the_transactions_that_had_none(network, day_count):
    rows = create_transactions(IDS, time_s := network.now.wall_s)
    rows.id_hashes = np.zeros(len(IDS), np.uint64)
    send_batch(network, rows)
    skip_days(network, day_count)
    upgrade_learner(network)
    resend_batch(network, create_transactions(IDS, time_s))
    state = network.learners[0]._logged
    state.local_model.refit_model(state.snapshot)
    expected_keys = compute_keys(np.array(IDS, np.uint64))
    assert sorted(state.local_model._sample["key"]) == sorted(expected_keys)


@pytest.mark.parametrize("is_timed", [False, True])
def test_declared_resend_of_transactions_without_ids_adds_to_no_count(
    network, monkeypatch, is_timed
):
    monkeypatch.setattr("meshwell.local_model.sample.MIN_CONTROL_COUNT", 500)
    monkeypatch.setattr("meshwell.local_model.sample.CONTROL_BYTES", 0)
    rows = create_batch(1, row_count := 4_000)
    rows.labels[:] = TRANSACTION
    rows.event_times[:] = network.now.wall_s - np.arange(row_count) if is_timed else math.nan
    send_batch(network, rows)
    skip_days(network, 10)
    upgrade_learner(network)
    rows.id_hashes = np.arange(1, row_count + 1, dtype=np.uint64)
    resend_batch(network, rows)
    model = (state := network.learners[0]._logged).local_model
    model.refit_model(state.snapshot)
    assert state.transaction_count == row_count
    assert (1 / model._sample["rate"]).sum() == pytest.approx(row_count, rel=0.2)
    assert (1 / model._sample["rate"][find_uncounted_rows(model._sample)]).sum() < row_count / 50


@pytest.mark.parametrize("day_count", [0, 10])
def test_resend_fills_the_store_once_late_reports_are_enabled(network, day_count):
    restart_learner(network, has_late_reports=False)
    network.run_rounds(60)
    rows = create_transactions(IDS, time_s := network.now.wall_s, LabelCode.LEGITIMATE)
    send_batch(network, rows)
    skip_days(network, day_count)
    restart_learner(network, has_checkpoint=True)
    resend_batch(network, rows)
    assert send_batch(network, create_reports(FRAUD_IDS, time_s + 1)).unmatched_row_count == 0
    check_sample(network, INDEXES)


@pytest.mark.parametrize("lead_s", [0, 3_600])
@pytest.mark.parametrize("has_time", [False, True])
def test_report_after_an_upgrade_waits_whatever_its_features(network, has_time, lead_s):
    time_s = network.now.wall_s + lead_s
    send_batch(network, create_transactions(IDS, time_s))
    upgrade_learner(network)
    reports = create_reports([1, 2, 3, 4, 301, 302], time_s + 1, event_time_s=time_s)
    reports.indexes[[0, 2]] = OTHER_INDEXES[[1, 3]]
    reports.transaction_times += 0 if has_time else math.nan
    assert send_batch(network, reports).unmatched_row_count == 6
    assert send_batch(network, create_reports([4], time_s + 2, RETRACTION)).unmatched_row_count == 1
    check_sample(network, INDEXES, [])
    send_batch(network, create_transactions(IDS, time_s), is_local_only=True)
    assert count_reports(network)[1] == 2
    check_sample(network, INDEXES, [1, 2, 3])


def resend_unstored_rows(network, day_count):
    """With `has_late_reports` false, assert that reports wait for the resend of their rows."""
    restart_learner(network, has_late_reports=False)
    network.run_rounds(60)
    rows = create_transactions(IDS, time_s := network.now.wall_s, LabelCode.LEGITIMATE)
    send_batch(network, rows)
    skip_days(network, day_count)
    reports = create_reports(FRAUD_IDS, time_s + 1, event_time_s=time_s)
    reports.indexes[::2] = OTHER_INDEXES[FRAUD_IDS[::2]]
    send_batch(network, reports)
    assert count_reports(network) == (0, len(FRAUD_IDS))
    resend_batch(network, rows)
    assert count_reports(network) == (len(FRAUD_IDS), 0)


def test_report_joins_a_resent_row_whose_id_has_expired(network):
    resend_unstored_rows(network, 10)


@pytest.mark.parametrize("day_count", [0, 10])
def test_resent_row_counts_once_without_late_reports(network, day_count):
    resend_unstored_rows(network, day_count)
    check_sample(network, INDEXES)


@mark_open_bug("the first stored copy replaces the features of the frauds only")
@pytest.mark.parametrize("is_labelled", [False, True])
def test_changed_copies_of_only_the_unstored_frauds_keep_the_first_features(network, is_labelled):
    send_batch(network, create_transactions(IDS, time_s := network.now.wall_s))
    upgrade_learner(network)
    label = LabelCode.FRAUD if is_labelled else TRANSACTION
    rows = change_features(create_transactions(FRAUD_IDS, time_s, label))
    send_batch(network, rows, is_local_only=True)
    if not is_labelled:
        send_batch(network, create_reports(FRAUD_IDS, time_s + 1))
    check_sample(network, INDEXES)


@pytest.mark.parametrize("day_count", [0, 10])
def test_new_row_from_before_an_upgrade_is_counted(network, day_count):
    send_batch(network, create_transactions(IDS[:-1], time_s := network.now.wall_s))
    skip_days(network, day_count)
    upgrade_learner(network)
    send_batch(network, create_transactions(IDS[-1:], time_s), is_local_only=True)
    check_sample(network, INDEXES, [])


@pytest.mark.parametrize("day_count", [0, 10])
@pytest.mark.parametrize("shift_s", [math.nan, -3_600], ids=["untimed", "shifted"])
def test_resend_without_the_original_times_counts_once(network, shift_s, day_count):
    send_batch(network, create_transactions(IDS, time_s := network.now.wall_s))
    skip_days(network, day_count)
    upgrade_learner(network)
    resend_batch(network, create_transactions(IDS, time_s + shift_s))
    send_batch(network, create_reports(FRAUD_IDS, time_s + 1))
    check_sample(network, INDEXES)


def test_recent_row_of_a_resend_counts_if_its_id_is_unknown(network):
    send_batch(network, create_transactions(IDS[:-1], network.now.wall_s))
    skip_days(network, 10)
    resend_batch(network, create_transactions(IDS[-1:], network.now.wall_s - DAY_S))
    check_sample(network, INDEXES, [])


def test_resend_to_a_learner_without_old_rows_counts(network):
    resend_batch(network, create_transactions(IDS, network.now.wall_s - 10 * DAY_S))
    check_sample(network, INDEXES, [])


@mark_open_bug("nothing links a copy to the row that had another id")
def test_resend_under_other_ids_counts_once(network):
    rows = create_transactions(IDS, time_s := network.now.wall_s)
    rows.id_hashes = rows.id_hashes + np.uint64(len(IDS))
    send_batch(network, rows)
    upgrade_learner(network)
    resend_batch(network, create_transactions(IDS, time_s))
    check_sample(network, INDEXES, [])


@pytest.mark.parametrize("cause", ["expired_id", "no_late_reports"])
def test_report_with_features_waits_if_nothing_shows_its_transaction(network, cause):
    time_s = network.now.wall_s
    if cause == "expired_id":
        send_batch(network, create_transactions(IDS, time_s))
        skip_days(network, 10)
        upgrade_learner(network)
    else:
        restart_learner(network, has_late_reports=False)
    send_batch(network, create_reports(FRAUD_IDS, time_s + 1, event_time_s=time_s))
    assert count_reports(network) == (0, len(FRAUD_IDS))


def test_local_only_resend_of_an_expired_id_keeps_its_report_shared(network):
    send_row(network, TRANSACTION, time_s := network.now.wall_s)
    network.run_rounds(60)
    skip_days(network, 10)
    send_row(network, TRANSACTION, time_s, is_local_only=True)
    assert send_row(network, REPORT, time_s) == (1, 0, 0, 0)


def test_order_of_released_reports_depends_on_no_other_id(tmp_path):
    def count_shared_reports(protected_ids):
        network = Network(tmp_path / str(len(protected_ids)), 2, has_transactions=False)
        network.run_rounds(60)
        remove_fence(network, "history")
        network.send_rows(network.create_rows(FRAUD_IDS, 0, REPORT), "history")
        network.send_rows(network.create_rows(FRAUD_IDS, 3_600, REPORT), "disputes")
        for id_hash in protected_ids:
            send_row(network, REPORT, network.now.wall_s, id_hash, producer_id="disputes")
        network.send_rows(network.create_rows(protected_ids + FRAUD_IDS, 0, TRANSACTION))
        network.run_rounds(100)
        return sum(row_id in FRAUD_IDS and label == REPORT for row_id, label in network.shared_rows)

    assert count_shared_reports([]) == count_shared_reports([1])
