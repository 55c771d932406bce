"""Failed checkpoints and segment writes, copies of a data directory, and version 1 records."""

import shutil
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from meshwell.core import LearnerStore, Outcome, WriteQueue, copy_rows, version_1
from meshwell.privacy import id_memory, row_buffer
from meshwell.privacy.id_segments import IdSegment
from meshwell.storage import BatchLog, CorruptionError, LocalFileSystem, StorageError
from meshwell.storage.segments import SegmentDirectory


@pytest.fixture(autouse=True)
def use_small_segments(monkeypatch):
    monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", 500)
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 500)


def send_batches(network, indexes, offset_s=20):
    for index in indexes:
        rows = network.create_rows(1 + 500 * index + np.arange(500), offset_s)
        assert network.send_rows(rows) == (500, 0, 0, 0)


def write_checkpoint(network):
    network.learners[0].request_checkpoint()
    network.execute_writes(0)


def list_segments(network):
    return sorted((network.directory / "0" / "data").glob("segment-*"))


def test_failed_checkpoint_is_reported_until_a_retry_succeeds(network, monkeypatch):
    def fail_checkpoint(*_):
        raise StorageError("the disk is full")

    send_batches(network, range(3))
    write_checkpoint(network)
    with monkeypatch.context() as patch:
        patch.setattr(BatchLog, "write_checkpoint", fail_checkpoint)
        send_batches(network, range(3, 10))
        paths = list_segments(network)
        write_checkpoint(network)
        network.send_rows(network.create_rows([10**6]))
        network.run_rounds(30)
        assert network.learners[0].get_status().is_batch_log_failing
        assert set(paths) <= set(list_segments(network))
    network.run_rounds(30)
    assert not network.learners[0].get_status().is_batch_log_failing
    assert not set(paths) <= set(list_segments(network))


@pytest.mark.parametrize("fault", ["failing_queues", "stalled_queues"])
def test_segment_fault_refuses_batches_and_drops_no_row(network, monkeypatch, fault):
    monkeypatch.setattr(row_buffer, "MAX_UNSTORED_ROW_COUNT", 1_000)
    getattr(network, fault).add((0, WriteQueue.SEGMENTS))
    send_batches(network, range(2))
    assert network.submit_batch(0, 2, network.create_rows([1])).outcome is Outcome.OVERLOADED
    assert network.learners[0].get_status().is_batch_log_failing == (fault == "failing_queues")
    getattr(network, fault).clear()
    network.run_rounds(30)
    send_batches(network, [2], offset_s=0)
    network.run_rounds(100)
    assert len(network.shared_rows) == 1_500
    assert not network.learners[0].get_status().is_batch_log_failing


def test_segments_of_shared_rows_are_removed(network, monkeypatch):
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 10**6)
    send_batches(network, range(3), offset_s=0)
    network.run_rounds(30)
    assert len(list_segments(network)) == 3
    write_checkpoint(network)
    assert list_segments(network) == []


def test_replay_looks_up_no_id_and_still_knows_the_duplicates(network, monkeypatch):
    send_batches(network, range(3))
    write_checkpoint(network)
    assert network.send_rows(network.create_rows([1, 10**6], 20)) == (1, 0, 0, 1)
    monkeypatch.delattr(IdSegment, "find_values")
    status = network.restart_learner(0).get_status()
    assert status.transaction_count == status.waiting_row_count == 1_501


def test_missing_segment_stops_the_start(network):
    send_batches(network, range(3))
    write_checkpoint(network)
    (path := list_segments(network)[0]).unlink()
    with pytest.raises(CorruptionError, match=path.name):
        network.restart_learner(0)


def test_copy_is_complete_although_the_learner_replaces_segments(network, monkeypatch, tmp_path):
    send_batches(network, range(3))
    write_checkpoint(network)
    copy_segment, batch_indexes = SegmentDirectory.copy_segment, iter(range(3, 12))

    def copy_after_merges(*arguments):
        send_batches(network, batch_indexes)
        write_checkpoint(network)
        copy_segment(*arguments)

    monkeypatch.setattr(SegmentDirectory, "copy_segment", copy_after_merges)
    (target := tmp_path / "copy" / "data").mkdir(parents=True)
    copy_rows(LocalFileSystem(), network.directory / "0" / "data", target)
    network.replace_disk(0, target.parent)
    assert network.send_rows(network.create_rows(range(1, 6_001))) == (0, 0, 0, 6_000)
    network.run_rounds(130)
    assert len(network.shared_rows) == 6_000


def test_version_1_batches_have_the_digests_that_were_stored(tmp_path):
    shutil.copytree(Path(__file__).parents[1] / "formats/v1/member/data", tmp_path / "data")
    with closing(LearnerStore(LocalFileSystem(), tmp_path / "data")) as store:
        records = list(store.recover_state().log_records)
    assert records
    for record in records:
        rows = record.decode_rows(len(record.indexes) // 2 // len(record.labels))
        assert version_1.compute_digest(rows)[:8] == record.digest


@pytest.mark.parametrize("segment_index", range(3))
def test_damaged_segment_is_not_copied(network, tmp_path, segment_index):
    send_batches(network, range(2))
    write_checkpoint(network)
    path = list_segments(network)[segment_index]
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(CorruptionError, match=path.name):
        copy_rows(LocalFileSystem(), path.parent, tmp_path)
