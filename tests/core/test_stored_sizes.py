"""Neither a start nor a step of the event loop does work for each stored id or waiting report."""

import errno
from collections import Counter
from functools import partial

import numpy as np
import pytest

from meshwell.core import BatchRequest, Outcome, WriteQueue, report_join
from meshwell.core.pacing import WritePacer
from meshwell.local_model import model
from meshwell.privacy import id_memory
from meshwell.privacy.id_memory import DAY_S
from meshwell.storage import LocalFileSystem, StorageError, key_segments, key_store
from meshwell.storage.segments import SegmentDirectory
from tests.core.network import Network
from tests.core.test_report_join import TRANSACTION, count_reports, create_reports, send_batch
from tests.core.test_steps import apply_batch, start_network
from tests.privacy.test_id_memory import add_ids, create_memory, run_tasks, store_ids


@pytest.fixture(autouse=True)
def read_counts(monkeypatch):
    """Return the number of reads by segment. No store is small enough for a start to load it."""
    monkeypatch.setattr(key_store, "MAX_START_BYTES", 0, raising=False)
    counts, read_blocks = Counter(), SegmentDirectory.read_blocks

    def count_read(directory, shape, indexes):
        counts[shape.segment_id] += 1
        return read_blocks(directory, shape, indexes)

    monkeypatch.setattr(SegmentDirectory, "read_blocks", count_read)
    return counts


@pytest.mark.parametrize("small_entry_count", [1_000, 2**20])
@pytest.mark.parametrize("is_lookup_first", [False, True])
def test_start_reads_no_filter_and_forgets_no_id(
    tmp_path, monkeypatch, read_counts, small_entry_count, is_lookup_first
):
    monkeypatch.setattr(key_segments, "SMALL_ENTRY_COUNT", small_entry_count)
    memory, ids = store_ids(tmp_path)
    read_counts.clear()
    memory = create_memory(tmp_path, memory.get_state())
    assert not read_counts
    if is_lookup_first:
        assert set(add_ids(memory, ids[:100])) == {4}
    run_tasks(memory)
    assert not memory.store.is_loading
    assert set(add_ids(memory, ids)) == {4}


def test_failed_load_fails_lookups_until_it_is_repeated(tmp_path, monkeypatch):
    def fail_open(*_):
        raise OSError(errno.EIO, "failed")

    memory, ids = store_ids(tmp_path)
    memory = create_memory(tmp_path, memory.get_state())
    with monkeypatch.context() as patch:
        patch.setattr(LocalFileSystem, "open_file", fail_open)
        for function in lambda: run_tasks(memory), lambda: add_ids(memory, ids[:1]):
            with pytest.raises(StorageError):
                function()
    run_tasks(memory)
    assert set(add_ids(memory, ids)) == {4}


@pytest.mark.parametrize("is_task_running", [False, True])
def test_segment_expires_only_while_no_task_loads_it(tmp_path, is_task_running):
    memory = create_memory(tmp_path, store_ids(tmp_path)[0].get_state())
    task = memory.create_task(0) if is_task_running else None
    memory.remove_expired_ids(10 * DAY_S)
    assert memory.store.is_loading == is_task_running == (not memory.store.obsolete_segment_ids)
    if task:
        task()()
        assert not memory.store.is_loading


def test_batches_are_refused_only_while_the_filters_load(tmp_path, monkeypatch):
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 50)
    network = start_network(tmp_path)
    for start in 1, 101:
        network.send_rows(rows := network.create_rows(start + np.arange(100), 100.0))
    network.run_rounds(700)  # until a checkpoint
    network.kill_learner(0)
    with monkeypatch.context() as patch:
        patch.setattr(network, "execute_writes", lambda _: None)
        learner, results = network.start_learner(0), []
    learner.submit_batch(BatchRequest("other", 0, None, rows), results.append)
    assert results[0].outcome is Outcome.OVERLOADED
    network.run_rounds(60)
    assert network.send_rows(network.create_rows(range(1, 101), 100.0)) == (0, 0, 0, 100)


@pytest.mark.parametrize("step_row_count", [1, 37, 299])
def test_each_step_adds_or_removes_few_waiting_reports(tmp_path, monkeypatch, step_row_count):
    network, sizes, ids = Network(tmp_path, 2, has_transactions=False), [], range(1, 301)
    network.run_rounds(60)
    join = network.learners[0]._logged.join

    def record_size(apply_reports, reports):
        sizes.append(len(reports))
        apply_reports(reports)

    for name in "add_waiting_reports", "remove_waiting_reports":
        monkeypatch.setattr(join, name, partial(record_size, getattr(join, name)))
    result = apply_batch(network, create_reports(ids, network.now.wall_s), step_row_count)
    assert (result.unmatched_row_count, count_reports(network)) == (300, (0, 300))
    apply_batch(network, network.create_rows(ids, 0, TRANSACTION), step_row_count)
    assert count_reports(network) == (300, 0)
    assert (sum(sizes), max(sizes)) == (600, step_row_count)


def test_released_reports_fill_bounded_commits_that_no_batch_overtakes(tmp_path, monkeypatch):
    monkeypatch.setattr(report_join, "MAX_RELEASED_ID_COUNT", 40, raising=False)
    network, ids, commits = Network(tmp_path, 2, has_transactions=False), range(1, 101), []
    network.run_rounds(60)
    send_batch(network, create_reports(ids, network.now.wall_s))
    learner, rows = network.learners[0], network.create_rows(ids, 0, TRANSACTION)
    learner.submit_batch(BatchRequest("first", 0, None, rows), lambda _: None)
    while write := learner.take_write(WriteQueue.BATCH_LOG):
        if not commits:
            request = BatchRequest("second", 0, None, network.create_rows([100]))
            learner.submit_batch(request, lambda _: None)
        commits.append([len(item.labels) for item in write.records if hasattr(item, "labels")])
        network.stores[0].execute_write(write)
        assert learner.complete_write(write, None, 10**6)
    assert commits == [[100], [40], [40], [20, 1]]
    assert count_reports(network) == (100, 0)


def test_only_a_task_merges_new_rows_even_in_an_overload(tmp_path, monkeypatch):
    monkeypatch.setattr(model, "MAX_NEW_BYTES", 1_000)
    monkeypatch.setattr(model, "MERGE_BYTES", 1_000)
    monkeypatch.setattr(WritePacer, "may_refit", False)
    network = start_network(tmp_path)
    learner, store, rows = network.learners[0], network.stores[0], network.create_rows(range(2_000))
    learner.submit_batch(BatchRequest("p", 0, None, rows), lambda _: None)
    for queue, is_merged in (WriteQueue.BATCH_LOG, False), (WriteQueue.REFITS, True):
        store.execute_write(write := learner.take_write(queue))
        assert learner.complete_write(write, None, 10**6)
        assert (not learner._logged.local_model._new_rows) == is_merged
