"""A learner on a full disk frees what it no longer needs, and keeps scoring."""

import errno
import os

import numpy as np
import pytest

from meshwell.core import WriteQueue, copy_rows
from meshwell.privacy.id_retention import LONG_RETENTION_S
from meshwell.storage import LocalFileSystem
from tests.core.test_rollback import lose_disk, run_until_published, stop_others
from tests.core.test_storage_faults import (
    use_small_segments,  # noqa: F401
    write_checkpoint,
)

BATCH_ROW_COUNT = 50_000  # so that the parity files of one merge exceed a checkpoint


def count_used_bytes(network):
    return sum(path.stat().st_size for path in (network.directory / "0" / "data").iterdir())


def limit_disk(monkeypatch, network, capacity_bytes):
    """Fail each write that would make the files of member 0 larger than `capacity_bytes`."""
    write_bytes = os.pwrite

    def write_or_fail(descriptor, data, offset):
        added_bytes = offset + len(data) - os.fstat(descriptor).st_size
        is_growing = added_bytes > 0 and "/0/data/" in os.readlink(f"/proc/self/fd/{descriptor}")
        if is_growing and count_used_bytes(network) + added_bytes > capacity_bytes:
            raise OSError(errno.ENOSPC, "No space left on device")
        return write_bytes(descriptor, data, offset)

    monkeypatch.setattr(os, "pwrite", write_or_fail)


def create_batch_rows(network, index):
    return network.create_rows(
        range(1 + index * BATCH_ROW_COUNT, 1 + (index + 1) * BATCH_ROW_COUNT)
    )


def send_until_merged(network):
    """Return the batch count at which a merge has replaced segments of the stored checkpoint."""
    for index in range(20):
        write_checkpoint(network)
        network.send_rows(create_batch_rows(network, index), is_local_only=True)
        if network.learners[0]._gate.scheduler.ids.store.obsolete_segment_ids:
            return index + 1
    raise RuntimeError("20 batches caused no merge")


@pytest.mark.parametrize("cause", ["merge", "expiry"])
def test_obsolete_id_segments_make_room_for_the_checkpoint(network, monkeypatch, cause):
    send_until_merged(network)
    if cause == "expiry":
        write_checkpoint(network)
        ids = network.learners[0]._gate.scheduler.ids
        ids.remove_expired_ids(network.now.wall_s + 2 * LONG_RETENTION_S)
    limit_disk(monkeypatch, network, capacity_bytes := count_used_bytes(network))
    write_checkpoint(network)
    assert not network.learners[0].get_status().is_batch_log_failing
    assert count_used_bytes(network) < capacity_bytes - 10 * BATCH_ROW_COUNT


def test_crash_before_that_checkpoint_loses_no_id(network, monkeypatch):
    batch_count, used_bytes = send_until_merged(network), count_used_bytes(network)
    with monkeypatch.context() as patch:
        limit_disk(patch, network, 0)
        write_checkpoint(network)
    assert count_used_bytes(network) < used_bytes
    network.restart_learner(0)
    for index in range(batch_count):
        network.send_rows(create_batch_rows(network, index), is_local_only=True)
    status = network.learners[0].get_status()
    assert (status.transaction_count, status.lost_id_share) == (batch_count * BATCH_ROW_COUNT, 0)


@pytest.mark.parametrize("cause", ["merge", "expiry"])
def test_files_that_were_removed_for_space_are_not_reported_as_damaged(
    network, monkeypatch, tmp_path, cause
):
    directory, copy_directory = network.directory / "0" / "data", tmp_path / "copy"
    send_until_merged(network)
    if cause == "expiry":
        write_checkpoint(network)
        ids = network.learners[0]._gate.scheduler.ids
        ids.remove_expired_ids(network.now.wall_s + 2 * LONG_RETENTION_S)
    used_bytes = count_used_bytes(network)
    with monkeypatch.context() as patch:
        limit_disk(patch, network, 0)
        write_checkpoint(network)
    assert count_used_bytes(network) < used_bytes
    copy_directory.mkdir()
    assert copy_rows(LocalFileSystem(), directory, copy_directory) == []
    (second_copy_directory := tmp_path / "second-copy").mkdir()
    assert copy_rows(LocalFileSystem(), copy_directory, second_copy_directory) == []
    for _ in range(2):
        learner = network.restart_learner(0)
        network.run_rounds(30)
        assert learner.get_status().damaged_file_count == 0
        write_checkpoint(network)
    assert not list(directory.glob("removed-*"))


@pytest.mark.parametrize("has_neighbors", [False, True])
@pytest.mark.parametrize("queues", [[WriteQueue.LEDGER], [WriteQueue.BATCH_LOG], list(WriteQueue)])
def test_restart_on_a_full_disk_keeps_scoring(network, queues, has_neighbors):
    network.kill_learner(0)
    for index in range(20):  # The others learn, so that the next snapshot needs a write.
        for slot in network.learners:
            ids = range(1 + 200 * index, 201 + 200 * index)
            network.send_rows(network.create_rows(ids, label=np.arange(200) < 4), slot=slot)
        network.run_rounds(7)
    network.failing_queues.update((0, queue) for queue in queues)
    learner = network.start_learner(0)
    if not has_neighbors:
        stop_others(network)
    network.run_rounds(60)
    assert learner.is_ready
    scoring_round = learner.scoring_round
    network.failing_queues.clear()
    assert run_until_published(network).round >= scoring_round


def test_wiped_learner_on_a_full_disk_does_not_score(network):
    learner = lose_disk(network, "wipe")
    network.failing_queues.update((0, queue) for queue in WriteQueue)
    network.run_rounds(100)
    assert not learner.can_score
