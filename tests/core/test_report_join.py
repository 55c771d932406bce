"""A report counts for its own transaction only, in any order and across crashes."""

import errno
import math
import random

import numpy as np
import pytest

from meshwell.core import BatchRequest, Outcome, WriteQueue, report_join
from meshwell.features import EncodedBatch, LabelCode, PackedBatch
from meshwell.local_model import LocalModel
from meshwell.privacy.id_memory import MAX_DAY
from meshwell.storage import LocalFileSystem, transaction_store
from tests.core.network import Network, create_batch

TRANSACTION, REPORT, RETRACTION = (
    LabelCode.TRANSACTION,
    LabelCode.FRAUD_REPORT,
    LabelCode.RETRACTION,
)
DAY_S = 86_400
INDEXES = create_batch(0, 400).indexes  # by id


@pytest.fixture
def network(tmp_path, monkeypatch):
    monkeypatch.setattr(transaction_store, "FLUSH_ROW_COUNT", 20)
    monkeypatch.setattr(transaction_store, "FAN_IN", 3)
    network = Network(tmp_path, 2, has_transactions=False)
    network.run_rounds(60)
    return network


@pytest.fixture
def trained_reports(monkeypatch):
    """The id, label, report time, transaction time and indexes that any local model received."""
    reports = set()

    def record_calls(name):
        def add_rows(model, rows, *arguments):
            batch = rows.unpack_columns() if isinstance(rows, PackedBatch) else rows
            batch = batch.select_rows(batch.labels >= REPORT)
            columns = batch.id_hashes, batch.labels, batch.event_times, batch.transaction_times
            indexes = map(bytes, batch.indexes)
            reports.update(zip(*(column.tolist() for column in columns), indexes, strict=True))
            method(model, rows, *arguments)

        method = getattr(LocalModel, name)
        monkeypatch.setattr(LocalModel, name, add_rows)

    record_calls("learn_rows")
    record_calls("restate_rows")
    return reports


def create_transactions(ids, times_s, label=TRANSACTION):
    ids = np.array(ids, np.uint64)
    labels = np.full(len(ids), label, np.uint8)
    return EncodedBatch(INDEXES[ids], labels, ids, np.zeros(len(ids)) + times_s)


def create_reports(ids, reported_at_s, label=REPORT, event_time_s=None):
    """With `event_time_s`, the reports have features."""
    rows = create_transactions(ids, reported_at_s, label)
    rows.indexes = rows.indexes * (event_time_s is not None)
    rows.transaction_times = np.full(len(ids), event_time_s or math.nan)
    return rows


def send_batch(network, rows, producer_id="producer", **options):
    sequence = network.learners[0].get_producer(producer_id).next_sequence
    return network.submit_batch(0, sequence, rows, producer_id, **options)


def count_reports(network):
    """Return the numbers of trained and of unmatched reports."""
    status = network.learners[0].get_status()
    return status.fraud_report_count, status.unmatched_report_count


def restart_learner(network, has_checkpoint=False, **settings):
    if has_checkpoint:
        network.learners[0].request_checkpoint()
        network.execute_writes(0)
    network.restart_learner(0, **settings)
    network.execute_writes(0)


@pytest.mark.parametrize("seed", range(6))
def test_join_equals_a_dictionary(network, trained_reports, seed):
    """Three producers pipeline their batches, while the writes of the queues interleave."""
    rng, start_s = random.Random(seed), network.now.wall_s
    transaction_ids, statements = set(), set()
    for _ in range(25):
        learner, results, row_counts = network.learners[0], {}, {}
        sequences = {name: learner.get_producer(name).next_sequence for name in "abc"}
        for _ in range(rng.randint(1, 6)):
            ids, name = rng.choices(range(1, 400), k=rng.randint(1, 15)), rng.choice("abc")
            label = rng.choice([TRANSACTION, LabelCode.LEGITIMATE, REPORT, RETRACTION])
            if label >= REPORT:
                rows = create_reports(ids, time_s := start_s + rng.randint(1, 3), label)
                statements.update((id_hash, label, time_s) for id_hash in ids)
            else:
                rows = create_transactions(ids, start_s + np.array(ids) / 1_000, label)
                transaction_ids.update(ids)
            key = name, sequences[name]
            sequences[name], row_counts[key] = key[1] + 1, len(ids)
            request = BatchRequest(*key, None, rows)
            learner.submit_batch(
                request, lambda result, key=key, x=results: x.update({key: result})
            )
            if write := learner.take_write(rng.choice([WriteQueue.BATCH_LOG, WriteQueue.SEGMENTS])):
                network.stores[0].execute_write(write)
                while not learner.complete_write(write, None, 7):
                    pass
        network.execute_writes(0)
        while len(results) < len(row_counts):
            network.execute_writes(0)
        assert {result.outcome for result in results.values()} == {Outcome.ACCEPTED}
        if rng.random() < 0.4:
            restart_learner(network, has_checkpoint=rng.random() < 0.5)
        assert trained_reports == {
            (id_hash, label, time_s, start_s + id_hash / 1_000, bytes(INDEXES[id_hash]))
            for id_hash, label, time_s in statements
            if id_hash in transaction_ids
        }
        assert count_reports(network)[1] == len({item[0] for item in statements} - transaction_ids)


@pytest.mark.parametrize("is_one_write", [False, True])
@pytest.mark.parametrize("kinds", ["LT", "TL", "LLT", "LTT", "LTL", "LTLT", "LL"])
@pytest.mark.parametrize("stated_label", [LabelCode.LEGITIMATE, LabelCode.FRAUD])
def test_first_copy_of_the_kind_with_more_controls_stands(
    network, trained_reports, kinds, is_one_write, stated_label
):
    learner, time_s = network.learners[0], network.now.wall_s
    for number, kind in enumerate(kinds):
        label = TRANSACTION if kind == "T" else stated_label
        rows = create_transactions([1], time_s + number, label)
        rows.indexes = INDEXES[[number]]
        learner.submit_batch(BatchRequest("producer", number, None, rows), lambda _: None)
        if not is_one_write:
            network.execute_writes(0)
    network.execute_writes(0)
    trained_reports.clear()  # A label 1 after its transaction is a report too.
    send_batch(network, create_reports([1], time_s + 9))
    number = max(0, kinds.find("T")) if stated_label == LabelCode.FRAUD else 0
    assert trained_reports == {(1, REPORT, time_s + 9, time_s + number, bytes(INDEXES[number]))}


def create_two_exports(time_s, feed_label, disputed_label):
    """Return a feed of ids 1 to 99, and copies of its disputed ids 1 to 3 with other features."""
    feed = create_transactions(range(1, 100), time_s, feed_label)
    feed.labels[:3] = max(feed_label, LabelCode.FRAUD)
    disputed = create_transactions([1, 2, 3], time_s, disputed_label)
    disputed.indexes = INDEXES[[101, 102, 103]]
    return feed, disputed


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("is_local_only", [False, True])
@pytest.mark.parametrize("step", [1, -1], ids=["feed-first", "disputed-first"])
@pytest.mark.parametrize("disputed_label", [TRANSACTION, LabelCode.FRAUD])
@pytest.mark.parametrize("feed_label", [TRANSACTION, LabelCode.LEGITIMATE])
def test_reports_get_the_features_of_the_whole_feed(
    request,
    network,
    trained_reports,
    feed_label,
    disputed_label,
    step,
    is_local_only,
    has_checkpoint,
):
    if (
        step < 0
        and disputed_label == TRANSACTION
        and (feed_label == TRANSACTION or not is_local_only)
    ):
        reason = "a first transaction stands against its own kind, and if its report can be shared"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    time_s = network.now.wall_s
    for rows in create_two_exports(time_s, feed_label, disputed_label)[::step]:
        send_batch(network, rows, is_local_only=is_local_only)
        restart_learner(network, has_checkpoint)
    send_batch(network, create_reports([1, 2, 3], time_s + 9))
    assert {(item[0], item[-1]) for item in trained_reports} >= {
        (id_hash, bytes(INDEXES[id_hash])) for id_hash in (1, 2, 3)
    }


@pytest.mark.parametrize("seed", range(12))
def test_other_ids_change_no_stored_row_whose_report_can_be_shared(tmp_path, seed):
    """Two runs differ in the kind of their controls, which decides the preferred copies."""
    results = []
    for control_label in TRANSACTION, LabelCode.LEGITIMATE:
        network, rng = (
            Network(tmp_path / control_label.name, 2, has_transactions=False),
            random.Random(seed),
        )
        network.run_rounds(60)
        learner, time_s, shared_reports = network.learners[0], network.now.wall_s, []
        for sequence in range(6):
            label = rng.choice([TRANSACTION, LabelCode.LEGITIMATE, LabelCode.FRAUD])
            ids = rng.sample(range(1, 40), 15)
            if (label == TRANSACTION) == (control_label == TRANSACTION):
                ids += range(100 + 40 * sequence, 140 + 40 * sequence)
            rows = create_transactions(ids, time_s, label)
            rows.indexes = INDEXES[np.array(ids) + sequence]
            request = BatchRequest("producer", sequence, None, rows, rng.random() < 0.6)
            learner.submit_batch(request, lambda _: None)
            if rng.random() < 0.6:
                network.execute_writes(0)
        network.execute_writes(0)
        for id_hash in range(1, 40):
            if send_batch(network, create_reports([id_hash], time_s + 9)).scheduled_row_count:
                row = learner._logged.join.find_rows(np.uint64([id_hash]), MAX_DAY)
                shared_reports.append((id_hash, row["indexes"].tobytes(), row["day"].item()))
        results.append(shared_reports)
    assert results[0] == results[1]


@pytest.mark.parametrize("has_features", [False, True])
@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_report_waits_for_its_transaction_across_a_crash(network, has_features, has_checkpoint):
    time_s = network.now.wall_s + 30
    reports = create_reports([1, 2], time_s, event_time_s=time_s if has_features else None)
    send_batch(network, create_transactions([1], time_s))
    receipt = send_batch(network, reports)
    assert (receipt.scheduled_row_count, receipt.unmatched_row_count) == (1, 1)
    restart_learner(network, has_checkpoint)
    retry = network.submit_batch(0, 1, reports)
    assert (retry.outcome, retry.unmatched_row_count) == (Outcome.DUPLICATE, 1)
    assert count_reports(network) == (1, 1)
    send_batch(network, create_transactions([2], time_s))
    assert count_reports(network) == (2, 0)
    restart_learner(network)
    network.run_rounds(250)
    assert count_reports(network) == (2, 0)
    assert sorted(network.shared_rows) == [(1, 2), (1, 3), (2, 2), (2, 3)]


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_crash_between_a_transaction_and_its_waiting_report_loses_neither(network, has_checkpoint):
    learner, time_s = network.learners[0], network.now.wall_s
    send_batch(network, create_reports([1], time_s))
    learner.submit_batch(BatchRequest("other", 0, None, create_transactions([1], time_s)), print)
    for _ in range(1 + has_checkpoint):
        network.stores[0].execute_write(write := learner.take_write(WriteQueue.BATCH_LOG))
        learner.complete_write(write, None)
        learner.request_checkpoint()
    assert count_reports(network) == (0, 1)
    restart_learner(network)
    assert count_reports(network) == (1, 0)


def test_released_report_is_written_again_after_a_failed_write(network):
    learner, time_s = network.learners[0], network.now.wall_s
    send_batch(network, create_reports([1], time_s))
    learner.submit_batch(BatchRequest("other", 0, None, create_transactions([1], time_s)), print)
    network.stores[0].execute_write(write := learner.take_write(WriteQueue.BATCH_LOG))
    learner.complete_write(write, None)
    network.failing_queues.add((0, WriteQueue.BATCH_LOG))
    network.run_rounds(10)
    assert count_reports(network) == (0, 1)
    network.failing_queues.clear()
    network.run_rounds(40)
    assert count_reports(network) == (1, 0)


@pytest.mark.parametrize("order", ["trx", "txr", "rtx", "rxt", "xtr", "xrt"])
def test_retracted_report_is_not_shared_in_any_order(network, order):
    time_s = network.now.wall_s + 1
    batches = {
        "t": create_transactions([1], time_s),
        "r": create_reports([1], time_s),
        "x": create_reports([1], time_s + 1, RETRACTION),
    }
    for name in order:
        send_batch(network, batches[name])
    network.run_rounds(100)
    assert network.shared_rows == [(1, TRANSACTION)] and count_reports(network)[1] == 0


def test_report_takes_the_features_and_time_of_its_transaction(network, trained_reports):
    time_s = network.now.wall_s
    send_batch(network, create_transactions([1], time_s))
    reports = create_reports([1], time_s + 1, event_time_s=time_s - DAY_S)
    reports.indexes = INDEXES[[2]]
    assert send_batch(network, reports).scheduled_row_count == 1
    assert trained_reports == {(1, REPORT, time_s + 1, time_s, bytes(INDEXES[1]))}


@pytest.mark.parametrize("is_report_first", [False, True])
@pytest.mark.parametrize(
    ("offset_s", "is_local_only"), [(-DAY_S, False), (math.nan, False), (1, True)]
)
def test_fences_apply_to_the_joined_report(network, is_report_first, offset_s, is_local_only):
    time_s = network.now.wall_s
    batches = [
        (create_transactions([1], time_s + offset_s), False),
        (create_reports([1], time_s + 1), is_local_only),
    ]
    for rows, is_local in batches[:: -1 if is_report_first else 1]:
        send_batch(network, rows, is_local_only=is_local)
    network.run_rounds(100)
    assert count_reports(network) == (1, 0) and (1, REPORT) not in network.shared_rows


@pytest.mark.parametrize("has_restarted", [False, True])
def test_declaration_covers_a_waiting_report_until_the_process_ends(network, has_restarted):
    def remove_fence(producer_id):
        network.learners[0].remove_fence(producer_id, print, is_history=True)
        network.run_rounds(2)

    time_s = network.now.wall_s - DAY_S
    remove_fence("reports")
    send_batch(network, create_reports([1], time_s), "reports")
    if has_restarted:
        restart_learner(network)
        remove_fence("reports")
    remove_fence("producer")
    send_batch(network, create_transactions([1], time_s))
    counts = network.learners[0].get_status().row_counts["fraud_reports"]
    assert (counts.scheduled, counts.fenced) == (not has_restarted, has_restarted)


def test_full_table_refuses_a_batch_and_evicts_no_report(network, monkeypatch):
    monkeypatch.setattr(report_join, "MAX_WAITING_REPORT_COUNT", 3)
    time_s, results = network.now.wall_s, []
    send_batch(network, create_transactions([9], time_s))
    assert send_batch(network, create_reports([1, 2, 3], time_s)).unmatched_row_count == 3
    for sequence, rows in enumerate([create_reports([4, 9], time_s), create_batch(0)], 2):
        network.learners[0].submit_batch(
            BatchRequest("producer", sequence, None, rows), results.append
        )
    network.execute_writes(0)
    assert [(result.outcome, result.next_sequence) for result in results] == [
        (Outcome.TOO_MANY_UNMATCHED_REPORTS, 2),
        (Outcome.SEQUENCE_GAP, 2),
    ]
    assert send_batch(network, create_reports([3, 9], time_s)).outcome is Outcome.ACCEPTED
    send_batch(network, create_transactions([1, 2, 3], time_s))
    assert count_reports(network) == (4, 0)


def test_failed_search_refuses_only_its_batch(network, monkeypatch):
    def open_file(file_system, path, mode):
        if "segment" in path.name:
            raise OSError(errno.EIO, "failed read")
        return open_intact_file(file_system, path, mode)

    time_s, open_intact_file = network.now.wall_s, LocalFileSystem.open_file
    send_batch(network, create_transactions(range(1, 100), time_s))
    with monkeypatch.context() as patch:
        patch.setattr(LocalFileSystem, "open_file", open_file)
        assert send_batch(network, create_reports([1], time_s)).outcome is Outcome.STORAGE_FAILED
        assert send_batch(network, create_transactions([100], time_s)).outcome is Outcome.ACCEPTED
    assert send_batch(network, create_reports([1], time_s)).scheduled_row_count == 1


def test_slow_search_delays_no_other_producer(network):
    time_s, results = network.now.wall_s, []
    send_batch(network, create_transactions(range(1, 100), time_s))
    network.stalled_queues.add((0, WriteQueue.SEGMENTS))
    request = BatchRequest("reports", 0, None, create_reports([1, 100], time_s))
    network.learners[0].submit_batch(request, results.append)
    assert send_batch(network, create_transactions([100], time_s)).scheduled_row_count == 1
    assert not results
    network.stalled_queues.clear()
    network.execute_writes(0)
    assert results[0].scheduled_row_count == 2


@pytest.mark.parametrize(("day_count", "is_expired"), [(2, False), (4, True)])
def test_transactions_and_reports_expire_after_the_horizon(network, day_count, is_expired):
    restart_learner(network, dispute_horizon_days=3)
    send_batch(network, create_transactions(range(1, 100), network.now.wall_s))
    send_batch(network, create_reports([100], network.now.wall_s))
    network.run_rounds(60)
    network.time_s += (day_count + 0.01) * DAY_S
    network.run_rounds(200)
    assert count_reports(network) == (0, not is_expired)
    receipt = send_batch(network, create_reports([1], network.now.wall_s))
    assert receipt.unmatched_row_count == is_expired


def test_member_without_late_reports_stores_only_unlabelled_transactions(network):
    restart_learner(network, has_late_reports=False)
    time_s = network.now.wall_s
    send_batch(network, create_transactions(range(1, 100), time_s, LabelCode.LEGITIMATE))
    assert not list(network.directory.glob("0/data/*segment-*"))
    send_batch(network, create_transactions([100], time_s))
    assert send_batch(network, create_reports([1, 100], time_s)).unmatched_row_count == 1


def test_report_of_an_unstored_labelled_row_waits_for_its_resend(network, trained_reports):
    restart_learner(network, has_late_reports=False)
    old_s = network.now.wall_s
    send_batch(network, create_transactions([1, 2], old_s, LabelCode.LEGITIMATE))
    network.run_rounds(5)
    restart_learner(network, has_checkpoint=True)
    network.run_rounds(5)
    new_s = network.now.wall_s
    send_batch(network, create_reports([1, 2], new_s))
    send_batch(network, create_reports([3], new_s, event_time_s=new_s))
    assert count_reports(network) == (0, 3)
    send_batch(network, create_reports([1], new_s, event_time_s=old_s))
    assert count_reports(network) == (0, 3)
    rows = create_transactions([1, 2], old_s, LabelCode.LEGITIMATE)
    send_batch(network, rows, is_local_only=True)
    assert count_reports(network) == (2, 1)
    restart_learner(network)
    assert send_batch(network, create_reports([1, 2], new_s, RETRACTION)).unmatched_row_count == 0
    assert trained_reports == {
        (id_hash, label, new_s, old_s, bytes(INDEXES[id_hash]))
        for id_hash in (1, 2)
        for label in (REPORT, RETRACTION)
    }
