"""Batches whose lookup runs beside the commits of other producers."""

import random
from functools import partial

import numpy as np
import pytest
from msgspec.structs import astuple

from meshwell.core import BatchRequest, Outcome, WriteQueue, id_lookups, ingest
from meshwell.core.records import JOIN_PRODUCER_ID, BatchRecord
from meshwell.privacy import id_memory
from meshwell.storage import StorageError, transaction_store
from meshwell.storage.key_lookup import KeyLookup
from tests.core.network import Network
from tests.core.test_report_join import (
    INDEXES,
    create_reports,
    create_transactions,
    restart_learner,
    send_batch,
)

LOOKUPS = 0, WriteQueue.LOOKUPS


@pytest.fixture(autouse=True)
def use_small_limits(monkeypatch):
    monkeypatch.setattr(transaction_store, "FLUSH_ROW_COUNT", 40)
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 40)
    monkeypatch.setattr(id_lookups, "MAX_QUICK_SEARCH_COUNT", 5)
    monkeypatch.setattr(ingest, "MAX_QUICK_ROW_COUNT", 20)
    monkeypatch.setattr(ingest, "MAX_BULK_ROW_COUNT", 60)


def start_network(directory):
    network = Network(directory, 2, has_transactions=False)
    network.run_rounds(60)
    return network


def submit_rows(network, producer_id, sequence, ids):
    results, rows = [], create_transactions(ids, network.now.wall_s)
    network.learners[0].submit_batch(
        BatchRequest(producer_id, sequence, None, rows), results.append
    )
    return results


def test_other_producers_do_not_wait_for_a_bulk_lookup(tmp_path, monkeypatch):
    monkeypatch.setattr(ingest, "MAX_PENDING_ROW_COUNT", 50)
    network = start_network(tmp_path)
    network.stalled_queues.add(LOOKUPS)
    bulk, follower = submit_rows(network, "a", 0, range(1, 51)), submit_rows(network, "a", 1, [51])
    network.execute_writes(0)
    assert submit_rows(network, "b", 0, range(100, 150))[0].outcome is Outcome.OVERLOADED
    assert send_batch(network, create_transactions([52], network.now.wall_s)).scheduled_row_count
    copy = submit_rows(network, "b", 0, [50])
    network.execute_writes(0)
    assert bulk == follower == copy == []
    network.stalled_queues.clear()
    network.execute_writes(0)
    assert (astuple(*bulk)[3:7], follower[0].next_sequence) == ((50, 0, 0, 0), 2)
    assert copy[0].duplicate_row_count == 1


@pytest.mark.parametrize("row_count", [20, 21])
def test_report_follows_its_transaction_whatever_the_size_of_that_batch(tmp_path, row_count):
    network, results = start_network(tmp_path), []
    submit_rows(network, "a", 0, range(1, 1 + row_count))
    reports = create_reports([1], network.now.wall_s)
    network.learners[0].submit_batch(BatchRequest("b", 0, None, reports), results.append)
    network.execute_writes(0)
    assert (results[0].scheduled_row_count, results[0].unmatched_row_count) == (1, 0)


def test_released_reports_precede_the_commit_of_a_complete_lookup(tmp_path):
    network = start_network(tmp_path)
    learner = network.learners[0]
    send_batch(network, create_reports([100], network.now.wall_s))
    submit_rows(network, "a", 0, range(1, 51))
    submit_rows(network, "b", 0, [100])
    producer_ids = []
    for queue in WriteQueue.BATCH_LOG, WriteQueue.LOOKUPS, *[WriteQueue.BATCH_LOG] * 2:
        network.stores[0].execute_write(write := learner.take_write(queue))
        learner.complete_write(write, None)
        producer_ids += [x.producer_id for x in write.records if isinstance(x, BatchRecord)]
    assert producer_ids == ["b", JOIN_PRODUCER_ID, "a"]


def test_resend_in_small_batches_leaves_the_log_queue_until_it_ends(tmp_path):
    network = start_network(tmp_path)
    for start in 1, 101:
        send_batch(network, create_transactions(range(start, start + 100), network.now.wall_s))
    is_waiting = []
    for sequence, start in enumerate([1, 11, 301, 311]):
        network.stalled_queues.add(LOOKUPS)
        results = submit_rows(network, "a", sequence, range(start, start + 10))
        network.execute_writes(0)
        is_waiting.append(not results)
        network.stalled_queues.clear()
        network.execute_writes(0)
        assert results[0].duplicate_row_count == 10 * (start < 300)
    assert is_waiting == [False, True, True, False]


def test_failed_bulk_lookup_is_repeated_before_the_write(tmp_path, monkeypatch):
    def fail_once(*_):
        raise StorageError("read failed")

    network, read_values = start_network(tmp_path), KeyLookup.read_values
    for start in 1, 101:
        send_batch(network, create_transactions(range(start, start + 100), network.now.wall_s))
    calls = iter([fail_once])
    monkeypatch.setattr(KeyLookup, "read_values", lambda *x: next(calls, read_values)(*x))
    results = submit_rows(network, "a", 0, range(1, 101))
    network.execute_writes(0)
    assert results[0].duplicate_row_count == 100 and not list(calls)


@pytest.mark.parametrize("seed", range(12))
def test_first_submitted_row_of_each_id_stands_in_any_order_of_writes(tmp_path, seed):
    """Flushes, merges and checkpoints run between a lookup's creation, execution and commits."""
    network, rng = start_network(tmp_path), random.Random(seed)
    learner, first_indexes = network.learners[0], {}
    sequences, writes, unanswered_count = dict.fromkeys("abcd", 0), {}, 0

    def check_result(expected_counts, result):
        nonlocal unanswered_count
        unanswered_count -= 1
        assert (result.outcome, astuple(result)[3:7]) == (Outcome.ACCEPTED, expected_counts)

    for step in range(10_000):
        if step < 1_500 and rng.random() < 0.03:
            producer_id, size = rng.choice("abcd"), rng.choice([1, 3, 30, 60])
            rows = create_transactions(rng.choices(range(1, 400), k=size), network.now.wall_s)
            rows.indexes = INDEXES[rng.choices(range(len(INDEXES)), k=size)]
            request = BatchRequest(producer_id, sequences[producer_id], None, rows)
            sequences[producer_id] += 1
            unanswered_count, known_count = unanswered_count + 1, len(first_indexes)
            for id_hash, indexes in zip(rows.id_hashes, rows.indexes.tolist(), strict=True):
                first_indexes.setdefault(id_hash, indexes)
            new_count = len(first_indexes) - known_count
            learner.submit_batch(
                request, partial(check_result, (new_count, 0, 0, size - new_count))
            )
        elif rng.random() < 0.02:
            learner.request_checkpoint()
        elif (queue := rng.choice(list(WriteQueue))) not in writes:
            if queue is not WriteQueue.REFITS and (write := learner.take_write(queue)):
                writes[queue] = write, False
        elif not writes[queue][1]:
            if queue is not WriteQueue.LOOKUPS or rng.random() < 0.2:
                network.stores[0].execute_write(writes[queue][0])
                writes[queue] = writes[queue][0], True
        elif learner.complete_write(writes[queue][0], None, 25):
            del writes[queue]
        if step > 1_500 and not (unanswered_count or writes):
            break
    assert not unanswered_count and not learner._gate.scheduler.damaged_paths
    for _ in range(2):
        state, ids = network.learners[0]._logged, np.array(list(first_indexes), np.uint64)
        assert state.transaction_count == len(ids)
        assert state.join.find_rows(ids, 2**16)["indexes"].tolist() == [*first_indexes.values()]
        restart_learner(network)
