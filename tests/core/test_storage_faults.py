"""Failed checkpoints and segment writes, copies of a data directory, and version 1 records."""

import shutil
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from meshwell.core import LearnerStore, Outcome, WriteQueue, copy_rows
from meshwell.migrations import version_1
from meshwell.privacy import id_memory, row_buffer
from meshwell.storage import BatchLog, LocalFileSystem, StorageError, key_segments
from meshwell.storage.key_segments import KeySegment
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
    monkeypatch.delattr(KeySegment, "find_value")
    status = network.restart_learner(0).get_status()
    assert status.transaction_count == status.waiting_row_count == 1_501


def damage_file(path, damage):
    content = bytearray(path.read_bytes())
    if damage == "missing":
        path.unlink()
    elif damage == "truncated":
        path.write_bytes(content[: len(content) // 2])
    else:
        content[{"first_bit": 0, "last_bit": -1}[damage]] ^= 1
        path.write_bytes(content)


def damage_ids(network, monkeypatch, tmp_path, damage, recovery, file_count):
    """Share 1,000 rows, and damage `file_count` of the two files that have 500 of their ids."""
    monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", 10**6)
    send_batches(network, range(2), offset_s=0)
    network.run_rounds(30)
    write_checkpoint(network)
    (first_path,) = list_segments(network)
    paths = sorted(first_path.parent.glob(f"*{first_path.name}"))[-file_count:]
    for path in paths:
        damage_file(path, damage)
    if recovery == "copy":
        (target := tmp_path / "copy" / "data").mkdir(parents=True)
        assert copy_rows(LocalFileSystem(), first_path.parent, target) == paths
        network.replace_disk(0, target.parent)
    elif recovery == "restart":
        network.restart_learner(0)
    network.run_rounds(60)


@pytest.mark.parametrize("recovery", ["none", "restart", "copy"])
@pytest.mark.parametrize("damage", ["missing", "truncated", "first_bit", "last_bit"])
def test_damaged_id_file_trains_no_row_twice_and_fences_none(
    network, monkeypatch, tmp_path, damage, recovery
):
    damage_ids(network, monkeypatch, tmp_path, damage, recovery, 1)
    assert network.send_rows(network.create_rows(range(1, 1_001))) == (0, 0, 0, 1_000)
    send_batches(network, range(2, 4), offset_s=0)
    network.run_rounds(30)
    status = network.learners[0].get_status()
    assert status.damaged_file_count == (recovery != "copy")  # The copy is repaired.
    assert status.lost_id_share == 0
    assert status.transaction_count == len(network.shared_rows) == 2_000
    write_checkpoint(network)
    assert network.restart_learner(0).get_status().damaged_file_count == 0


@pytest.mark.parametrize("recovery", ["none", "restart", "copy"])
@pytest.mark.parametrize("damage", ["missing", "truncated", "first_bit", "last_bit"])
def test_two_damaged_id_files_refuse_no_batch_and_share_no_id_twice(
    network, monkeypatch, tmp_path, damage, recovery
):
    monkeypatch.setattr(key_segments, "SMALL_ENTRY_COUNT", 0)  # The summary is stored.
    damage_ids(network, monkeypatch, tmp_path, damage, recovery, 2)
    for label in (0, 2, 3):
        assert network.send_rows(network.create_rows(range(1, 1_001), label=label))[:2] == (0, 0)
    for start in range(1_001, 7_000, 500):  # These make the damaged segment merge.
        assert sum(network.send_rows(network.create_rows(range(start, start + 500)))) == 500
    assert network.send_rows(network.create_rows(range(1, 1_001)))[:2] == (0, 0)
    network.run_rounds(30)
    status = network.learners[0].get_status()
    # Only a start reads the summary at the end of the file.
    assert status.damaged_file_count == 2 * ((damage, recovery) != ("last_bit", "none"))
    assert not status.is_batch_log_failing
    assert len({id_hash for id_hash, _ in network.shared_rows}) == len(network.shared_rows)
    expected_share = {"missing": 1, "truncated": 0.18, "first_bit": 0, "last_bit": 0}[damage]
    expected_share *= recovery != "none"  # A running learner still has the filter.
    assert status.lost_id_share == pytest.approx(expected_share, abs=0.03)
    assert len(network.shared_rows) == pytest.approx(7_000 - 6_000 * expected_share, abs=200)
    write_checkpoint(network)
    assert network.restart_learner(0).get_status().lost_id_share == status.lost_id_share
    network.run_rounds(60)
    assert network.send_rows(network.create_rows(range(1, 1_001)))[:2] == (0, 0)


@pytest.mark.parametrize("damage", ["missing", "truncated", "first_bit", "last_bit"])
def test_rows_of_a_damaged_block_are_counted_as_skipped(network, monkeypatch, damage):
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 10**6)
    monkeypatch.setattr(row_buffer, "BLOCK_ROW_COUNT", 50)
    send_batches(network, range(2))
    damage_file(list_segments(network)[0], damage)
    network.run_rounds(130)
    status = network.learners[0].get_status()
    assert status.skipped_row_count == {"missing": 500, "truncated": 250}.get(damage, 50)
    assert len(network.shared_rows) == 1_000 - status.skipped_row_count
    assert (status.waiting_row_count, status.damaged_file_count) == (0, 1)


def test_stalled_segment_write_skips_no_row(network):
    send_batches(network, range(2))
    network.stalled_queues.add((0, WriteQueue.SEGMENTS))
    send_batches(network, range(2, 4))
    network.run_rounds(130)
    assert len(network.shared_rows) == 2_000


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
