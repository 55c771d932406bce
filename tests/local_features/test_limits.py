"""No step, start or stop grows with the stored rows or with those of one card."""

import numpy as np
import pytest

from meshwell.core import WriteQueue
from meshwell.features import RowKind
from meshwell.local_features import card_index, history, model, sampling, store
from meshwell.local_features.card_index import MAX_CARD_ROW_COUNT
from tests.local_features import test_learner
from tests.local_features.test_learner import (
    Member,
    assert_equal_terms,
    create_history,
    select_rows,
)

shrink_limits, member = test_learner.shrink_limits, test_learner.member


def record_row_counts(monkeypatch, module, name, argument_index):
    """Return a list that gets the length of that argument in each call."""
    function, row_counts = getattr(module, name), []

    def call_function(*arguments):
        row_counts.append(len(arguments[argument_index]))
        return function(*arguments)

    monkeypatch.setattr(module, name, call_function)
    return row_counts


def create_frequent_cards(card_count):
    """Return copies of the earlier rows with other ids, in random order, and no fraud."""
    earlier = create_history()[0]
    rows = select_rows(earlier, np.random.default_rng(0).permutation(len(earlier["hour"])))
    ids = rows["transaction_id"] + 10**9
    return rows | {"transaction_id": ids, "card_id": 1 + ids % card_count, "is_fraud": 0 * ids}


def test_start_reads_no_row_and_gives_no_term_until_the_index_is_loaded(member, monkeypatch):
    later = create_history()[1]
    first, second = select_rows(later, slice(300)), select_rows(later, slice(300, None))
    expected = member.score_rows(later)[300:]
    member.write_checkpoint()
    monkeypatch.setattr(model, "MAX_START_ROW_COUNT", 1_000)
    monkeypatch.setattr(model, "STEPS_PER_TASK", 1)
    row_counts = record_row_counts(monkeypatch, model, "select_copies", 0)
    member.network.stalled_queues.add((0, WriteQueue.REFITS))
    member.restart_learner()
    assert row_counts == []
    assert np.isnan(member.score_rows(later)).all()
    assert "loaded" in member.list_warnings()[-1]
    member.send_rows(first)
    while member.model.get_status().indexed_card_share < 1:
        member.model.create_refit_task(2e9)()()
    assert_equal_terms(member.score_rows(second), expected)


def test_load_ends_at_the_limit_of_the_index(member, monkeypatch):
    member.write_checkpoint()
    monkeypatch.setattr(card_index, "MAX_INDEXED_ROW_COUNT", 5_000)
    row_counts = record_row_counts(monkeypatch, model, "select_copies", 0)
    member.restart_learner()
    assert 4_000 < member.model.get_status().history_row_count <= 5_000
    assert sum(row_counts) < len(create_history()[0]["hour"]) / 2


def test_rows_between_fits_count_toward_the_limit(member, monkeypatch):
    later, max_count = create_history()[1], member.model.get_status().history_row_count + 100
    expected = member.score_rows(later)
    monkeypatch.setattr(history, "MAX_INDEXED_ROW_COUNT", max_count)
    member.send_rows(later)
    status, terms = member.model.get_status(), member.score_rows(later)
    assert status.history_row_count <= max_count
    assert 0.8 < status.indexed_card_share < 1
    assert 0 < np.isnan(terms).mean() < 0.3
    assert_equal_terms(terms[~np.isnan(terms)], expected[~np.isnan(terms)])


@pytest.mark.parametrize("card_count", [1, 25])
@pytest.mark.parametrize("is_ingested", [False, True])
def test_frequent_cards_take_bounded_steps_and_get_exact_terms(
    tmp_path, monkeypatch, card_count, is_ingested
):
    rows, (earlier, later), results = create_frequent_cards(card_count), create_history(), []
    later = select_rows(later, slice(100)) | {"card_id": 1 + np.arange(100) % card_count}
    rows["event_time"] = earlier["event_time"][-1] - rows["transaction_id"] % 10**9 * 9
    monkeypatch.setattr(card_index, "MIN_CACHED_BUCKET_COUNT", 1)
    monkeypatch.setattr(history, "MAX_STEP_BYTES", 3_000 * card_index.HISTORY_DTYPE.itemsize)
    for max_count in 10**6, MAX_CARD_ROW_COUNT:
        monkeypatch.setattr(card_index, "MAX_CARD_ROW_COUNT", max_count)
        member = Member(tmp_path / str(max_count))
        member.load_history(earlier)
        (member.send_rows if is_ingested or not results else member.score_rows)(rows)
        row_counts = record_row_counts(monkeypatch, history, "compute_history", 1)
        results.append(member.score_rows(later))
    assert max(row_counts) < 3_000 + 2 * MAX_CARD_ROW_COUNT
    assert_equal_terms(*results)


def test_row_before_the_indexed_rows_of_its_card_gets_no_term(member):
    member.send_rows(rows := create_frequent_cards(1))
    terms = member.score_rows(select_rows(rows, rows["event_time"].argsort()[-2_000:]))
    assert np.isnan(terms[:1_200]).all()
    assert not np.isnan(terms[-700:]).any()


def test_fit_reads_a_frequent_card_in_bounded_steps(tmp_path, monkeypatch):
    monkeypatch.setattr(sampling, "MAX_TRAINED_CARD_ROW_COUNT", 1_000)
    (earlier, later), results = create_history(), []
    for max_count in 10**6, 3_000:
        monkeypatch.setattr(store, "MAX_READ_CARD_ROW_COUNT", max_count)
        member = Member(tmp_path / str(max_count))
        for rows in earlier, create_frequent_cards(1):
            member.send_rows(rows, RowKind.LABELLED)
        row_counts = record_row_counts(monkeypatch, sampling, "select_history", 0)
        member.model.update_model()
        results.append(member.score_rows(later))
    assert max(row_counts) < len(earlier["hour"]) / 2
    assert_equal_terms(*results)


def test_batches_free_the_expired_scored_rows_of_other_cards(tmp_path):
    member, (earlier, later) = Member(tmp_path), create_history()
    member.score_rows(select_rows(earlier, slice(3_000)))
    for index in range(10):
        member.send_rows(select_rows(later, [index]))
    assert member.model._history._scored.row_count == 0
