"""What a learner asks of its disk under load, where the learners of a host wait for each other."""

import random
from collections import Counter
from contextlib import closing

import pytest

from meshwell.core import LearnerStore, Write, WriteQueue
from meshwell.storage.segments import SegmentDirectory, SegmentShape
from meshwell.storage.stripes import list_part_shapes, scan_stripes, write_stripes
from meshwell_testbed.simulation.disk import SimulatedDisk
from tests.core.test_full_disk import create_batch_rows, send_until_merged
from tests.core.test_storage_faults import (
    list_segments,
    use_small_segments,  # noqa: F401
    write_checkpoint,
)
from tests.storage.test_renewals import DIRECTORY, create_renewals


def test_ledgers_that_start_together_change_metadata_at_different_records():
    member_count, counts = 40, Counter()
    for member_index in range(member_count):
        disk, operations = SimulatedDisk(random.Random(0)), []
        with closing(LearnerStore(disk, DIRECTORY)) as store:
            store.recover_state()
            store.reserve_log()
            disk.on_operation = operations.append
            for index, record in enumerate(create_renewals(700, epsilon_cap=4.0 + member_index)):
                store.execute_write(Write(WriteQueue.LEDGER, [record]))
                counts[index] += index > 0 and operations.count("sync") > 1
                operations.clear()
    assert 0 < max(counts.values()) <= member_count / 3


def test_segment_is_durable_after_one_sync_per_file_and_one_of_the_directory():
    parts, data = list_part_shapes(SegmentShape(1, 64, 20), 4), random.Random(0).randbytes(1_280)
    disk, operations = SimulatedDisk(random.Random(0)), []
    disk.on_operation = operations.append
    list(write_stripes(SegmentDirectory(disk, DIRECTORY), parts, [data]))
    assert operations.count("sync") == len(parts) + 1
    directory = SegmentDirectory(SimulatedDisk(disk.rng, disk.get_durable_image()), DIRECTORY)
    assert b"".join(*scan_stripes(directory, parts, 0, 20)) == data
    assert not directory.damaged_paths


@pytest.mark.parametrize("is_stopping", [False, True])
def test_batches_do_not_wait_for_the_removal_of_obsolete_segments(network, is_stopping):
    send_until_merged(network)
    paths = list_segments(network)
    network.stalled_queues.add((0, WriteQueue.SEGMENTS))
    write_checkpoint(network)
    assert network.send_rows(network.create_rows([10**9], 20)) == (1, 0, 0, 0)
    assert list_segments(network) == paths
    network.stalled_queues.clear()
    if is_stopping:
        network.stores[0].close()
    else:
        network.execute_writes(0)
    assert len(list_segments(network)) < len(paths) - 1
    row_count = network.restart_learner(0).get_status().transaction_count
    network.send_rows(create_batch_rows(network, 0), is_local_only=True)
    assert network.learners[0].get_status().transaction_count == row_count
