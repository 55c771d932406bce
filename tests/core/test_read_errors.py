"""A failed read delays what needs the data. It is not damage, so nothing is dropped or replaced."""

import errno
import os
import random
from contextlib import contextmanager, suppress

import numpy as np
import pytest

from meshwell.core import copy_rows
from meshwell.features import LabelCode
from meshwell.privacy import row_buffer
from meshwell.storage import LocalFileSystem, StorageError
from tests.core.test_storage_faults import (
    send_batches,
    use_small_segments,  # noqa: F401
    write_checkpoint,
)

FAULTS = "read", "open", "short_read", "unmounted"


@contextmanager
def fail_reads(fault, is_failing=lambda path: "segment-" in path):
    read, open_path = os.pread, os.open

    def read_or_fail(descriptor, length, offset):
        if not is_failing(os.readlink(f"/proc/self/fd/{descriptor}")):
            return read(descriptor, length, offset)
        if fault == "short_read":  # Linux returns the pages before the one that failed.
            return read(descriptor, (length + 1) // 2, offset)
        raise OSError(errno.EIO, "I/O error")

    def open_or_fail(path, flags, *arguments):
        if flags == os.O_RDONLY and is_failing(str(path)):
            raise OSError(errno.EIO if fault == "open" else errno.ENOENT, "I/O error")
        return open_path(path, flags, *arguments)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, *(("pread", read_or_fail) if "read" in fault else ("open", open_or_fail)))
        if fault == "unmounted":
            patch.setattr(LocalFileSystem, "list_files", lambda *_: [])
        yield


def check_rows_are_kept(network, row_count):
    ids = range(1, row_count + 1)
    assert network.send_rows(network.create_rows(ids)) == (0, 0, 0, row_count)
    network.run_rounds(150)
    assert sorted(key for key, _ in network.shared_rows) == list(ids)
    assert network.learners[0].get_status().lost_id_share == 0


@pytest.mark.parametrize("fault", FAULTS)
def test_failed_reads_lose_no_id_and_no_waiting_row(network, fault):
    send_batches(network, range(6), offset_s=10)
    write_checkpoint(network)
    paths = set((network.directory / "0" / "data").glob("*segment-*"))
    with fail_reads(fault):
        for _ in range(10):
            network.send_rows(network.create_rows(range(1, 3_001)))
            network.run_rounds(5)
    write_checkpoint(network)
    assert all(path.exists() for path in paths)
    assert network.learners[0].get_status().transaction_count == 3_000
    check_rows_are_kept(network, 3_000)


@pytest.mark.parametrize("seed", range(9))
def test_random_failed_reads_during_merges_and_starts_lose_nothing(network, seed):
    rng = random.Random(seed)
    with fail_reads(FAULTS[seed % 3], lambda path: "segment-" in path and rng.random() < 0.15):
        for ids in np.arange(1, 5_001).reshape(-1, 500):
            while network.send_rows(network.create_rows(ids, 25)) == (0, 0, 0, 0):
                pass
            write_checkpoint(network)
            network.kill_learner(0)
            while 0 not in network.learners:
                try:
                    network.start_learner(0)
                except StorageError:
                    network.stores.pop(0).close()
    check_rows_are_kept(network, 5_000)


@pytest.mark.parametrize("fault", FAULTS)
def test_copy_fails_or_is_complete(network, tmp_path, fault):
    send_batches(network, range(6))
    write_checkpoint(network)
    (target := tmp_path / "copy").mkdir()
    with fail_reads(fault), suppress(StorageError):
        assert copy_rows(LocalFileSystem(), network.directory / "0" / "data", target) == []


def test_one_unreadable_file_of_each_id_segment_stops_no_batch_start_or_copy(network, tmp_path):
    send_batches(network, range(6))
    write_checkpoint(network)
    (target := tmp_path / "copy" / "data").mkdir(parents=True)
    with fail_reads("read", lambda path: "part-1-" in path):
        network.restart_learner(0)
        assert network.send_rows(network.create_rows(range(1, 3_001))) == (0, 0, 0, 3_000)
        assert copy_rows(LocalFileSystem(), network.directory / "0" / "data", target) == []
    paths = list(target.glob("part-1-*"))
    assert paths
    for path in paths:
        assert path.read_bytes() == (network.directory / "0" / "data" / path.name).read_bytes()


def test_unreadable_file_of_waiting_rows_delays_no_other_rows(network):
    network.send_rows(network.create_rows(range(1_001, 1_501), np.linspace(10, 900, 500)))
    paths = set(map(str, (network.directory / "0" / "data").glob("segment-*")))
    network.send_rows(network.create_rows(range(1, 501), 20, LabelCode.TRANSACTION))
    with fail_reads("read", paths.__contains__):
        check_rows_are_kept(network, 500)


@pytest.mark.parametrize("trigger", ["lookup", "start"])
def test_unreadable_id_file_is_replaced_before_a_second_file_is_lost(network, monkeypatch, trigger):
    monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", 10**6)
    send_batches(network, range(6))
    write_checkpoint(network)
    directory = network.directory / "0" / "data"
    parity_paths = list(directory.glob("part-1-*"))
    with fail_reads("read", set(map(str, directory.glob("segment-*"))).__contains__):
        if trigger == "start":
            network.restart_learner(0)
        else:
            network.send_rows(network.create_rows(range(1, 3_001)))
        network.run_rounds(10)
        for path in parity_paths:
            path.unlink(missing_ok=True)
        check_rows_are_kept(network, 3_000)
