import numpy as np
import pytest
from msgspec.structs import astuple

from meshwell.core import BatchRequest, Outcome, WriteQueue, producers
from meshwell.core.ingest import MAX_PENDING_ROW_COUNT
from meshwell.features import concatenate_batches
from meshwell.local_model import LocalModel
from tests.core.network import create_batch


def submit_without_writing(learner, sequence, batch, results):
    learner.submit_batch(BatchRequest("producer", sequence, None, batch), results.append)


def test_sequences_are_checked_across_a_restart(network):
    assert network.submit_batch(0, 0, create_batch(0)).outcome is Outcome.ACCEPTED
    learner = network.restart_learner(0)
    assert astuple(network.submit_batch(0, 0, create_batch(0)))[:2] == (Outcome.DUPLICATE, 1)
    assert astuple(network.submit_batch(0, 0, create_batch(1)))[:2] == (Outcome.CONTENT_CONFLICT, 1)
    assert astuple(network.submit_batch(0, 2, create_batch(2)))[:2] == (Outcome.SEQUENCE_GAP, 1)
    assert learner.get_producer("producer")[:2] == (1, "0")
    assert learner.get_status().transaction_count == 20


def test_retry_past_the_digest_window_is_not_acknowledged(network, monkeypatch):
    monkeypatch.setattr(producers, "DIGEST_WINDOW", 2)
    for sequence in range(3):
        network.submit_batch(0, sequence, create_batch(sequence))
    assert network.submit_batch(0, 0, create_batch(0)).outcome is Outcome.SEQUENCE_EXPIRED
    assert network.submit_batch(0, 1, create_batch(1)).outcome is Outcome.DUPLICATE


def test_nothing_is_answered_or_applied_before_it_is_durable(network):
    learner, results = network.learners[0], []
    for sequence, seed in [(0, 0), (0, 0), (0, 9), (1, 1)]:
        submit_without_writing(learner, sequence, create_batch(seed), results)
    assert results == []
    assert learner.get_status().transaction_count == 0
    network.execute_writes(0)
    expected = [Outcome.ACCEPTED, Outcome.DUPLICATE, Outcome.CONTENT_CONFLICT, Outcome.ACCEPTED]
    assert [result.outcome for result in results] == expected
    assert learner.get_status().transaction_count == 40


def test_failed_write_changes_nothing_and_can_be_retried(network):
    network.failing_queues.add((0, WriteQueue.BATCH_LOG))
    assert astuple(network.submit_batch(0, 0, create_batch(0)))[:2] == (Outcome.STORAGE_FAILED, 0)
    assert network.learners[0].get_status().is_batch_log_failing
    network.failing_queues.clear()
    assert network.submit_batch(0, 0, create_batch(1)).outcome is Outcome.ACCEPTED
    assert network.learners[0].get_status().transaction_count == 20


def test_stalled_batch_log_refuses_input_and_does_not_delay_releases(network):
    network.stalled_queues.add((0, WriteQueue.BATCH_LOG))
    learner, results = network.learners[0], []
    batch = create_batch(0, MAX_PENDING_ROW_COUNT // 4)
    for sequence in range(5):
        submit_without_writing(learner, sequence, batch, results)
    assert [result.outcome for result in results] == [Outcome.OVERLOADED]
    release_count = learner.get_status().release_count
    network.run_rounds(80)
    assert learner.get_status().release_count == release_count + 80


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_acknowledged_rows_stay_in_the_local_model(network, has_checkpoint):
    batch = create_batch(0, 200)
    batch.labels[:] = 1
    network.submit_batch(0, 0, batch)
    if has_checkpoint:
        network.learners[0].request_checkpoint()
        network.execute_writes(0)
    learner = network.restart_learner(0)
    assert np.all(
        learner.score_rows(batch.indexes, False) > 2 * learner.score_rows(batch.indexes, True)
    )


@pytest.mark.parametrize("max_row_count", [1, 7, 20, 130, 10_000])
def test_completion_in_steps_trains_each_row_once_before_its_answer(
    network, monkeypatch, max_row_count
):
    learner, results, trained_rows = network.learners[0], [], []
    monkeypatch.setattr(
        LocalModel,
        "learn_rows",
        lambda _, rows, __: trained_rows.extend(rows.unpack_columns().indexes),
    )
    batches = [create_batch(seed, row_count) for seed, row_count in enumerate((20, 0, 333, 1))]
    for sequence, batch in enumerate(batches):
        submit_without_writing(learner, sequence, batch, results)
    write = learner.take_write(WriteQueue.BATCH_LOG)
    submit_without_writing(learner, len(batches), create_batch(9), results)  # not in `write`
    learner.request_checkpoint()
    network.stores[0].execute_write(write)
    is_complete = False
    while not is_complete:
        assert learner.take_write(WriteQueue.BATCH_LOG) is None
        previous_count = len(trained_rows)
        is_complete = learner.complete_write(write, None, max_row_count)
        assert len(trained_rows) - previous_count <= max_row_count
        answered_count = sum(batch.row_count for batch in batches[: len(results)])
        assert learner.get_status().transaction_count == answered_count <= len(trained_rows)
    assert [result.outcome for result in results] == [Outcome.ACCEPTED] * len(batches)
    np.testing.assert_array_equal(trained_rows, concatenate_batches(batches).indexes)


def test_least_recently_used_producer_is_forgotten(network, monkeypatch):
    monkeypatch.setattr(producers, "MAX_PRODUCER_COUNT", 3)
    for producer_id in "abcad":
        assert network.send_rows(create_batch(0), producer_id) == (0, 0, 20, 0)
    learner = network.restart_learner(0)
    assert [learner.get_producer(name).next_sequence for name in "abcd"] == [2, 0, 1, 1]
