"""The start marker beside an older data directory, and the answer after a failed sync."""

import errno
import os
import random
import shutil
from pathlib import Path

import pytest

from meshwell.core import Outcome, read_start_marker
from meshwell.storage import BatchLog, LocalFileSystem, StorageError, UncertainWriteError
from meshwell_testbed.simulation.disk import SimulatedDisk
from tests.core.network import create_batch
from tests.core.test_rollback import lose_disk


def get_status(network):
    return network.learners[0].get_status()


@pytest.mark.parametrize("epsilon_cap", [4.0, 6.0, 8.0])
def test_older_data_directory_does_not_lower_the_spend(network, tmp_path, epsilon_cap):
    data_directory = network.directory / "0" / "data"
    shutil.copytree(data_directory, tmp_path / "image")
    network.restart_learner(0, epsilon_cap=8.0)
    network.run_rounds(60)
    epsilon_spent = get_status(network).epsilon_spent
    assert epsilon_spent > 7.9
    for _ in range(2):
        network.kill_learner(0)
        shutil.copytree(tmp_path / "image", data_directory, dirs_exist_ok=True)
        network.start_learner(0, epsilon_cap=epsilon_cap)
        network.run_rounds(60)
        assert get_status(network).epsilon_spent >= epsilon_spent
        assert (get_status(network).release_count > 0) == (epsilon_cap == 8.0)


@pytest.mark.parametrize("error_number", [errno.EIO, errno.ENOSPC, errno.EROFS, errno.EACCES])
def test_higher_spend_waits_for_a_writable_marker(network, monkeypatch, error_number):
    open_file = LocalFileSystem.open_file

    def fail_marker_write(self, path, mode):
        if path.name == "started.tmp":
            raise OSError(error_number, os.strerror(error_number))
        return open_file(self, path, mode)

    with monkeypatch.context() as patch:
        patch.setattr(LocalFileSystem, "open_file", fail_marker_write)
        for _ in range(2):
            network.restart_learner(0, epsilon_cap=8.0)
            network.run_rounds(60)
            assert get_status(network).release_count == 0
    network.run_rounds(60)
    assert get_status(network).release_count > 0


def test_damaged_marker_beside_an_intact_ledger_is_replaced(network):
    (path := network.directory / "0" / "started").write_bytes(b"damaged")
    assert not network.restart_learner(0).get_status().is_rollback_unresolved
    network.run_rounds(60)
    assert path.read_bytes().startswith(b"MWRECORD")


def test_marker_keeps_its_record_after_a_flipped_bit_in_any_byte(network):
    path, file_system = network.directory / "0" / "started", LocalFileSystem()
    data, (expected_record,) = path.read_bytes(), read_start_marker(file_system, path)
    for offset in range(len(data)):
        damaged_data = bytearray(data)
        damaged_data[offset] ^= 1 << offset % 8
        path.write_bytes(damaged_data)
        assert read_start_marker(file_system, path) == [expected_record]


@pytest.mark.parametrize("damage", ["emptied", "overwritten", "deleted", "outdated"])
def test_start_repairs_the_marker_before_it_reports_a_spend(network, damage):
    path = network.directory / "0" / "started"
    contents = {"emptied": b"", "overwritten": b"damaged", "outdated": path.read_bytes()}
    network.restart_learner(0, epsilon_cap=8.0)
    network.run_rounds(60)
    path.unlink()
    if damage in contents:
        path.write_bytes(contents[damage])
    epsilon_spent = network.restart_learner(0, epsilon_cap=8.0).get_status().epsilon_spent
    lose_disk(network, "wipe", epsilon_cap=1.0)
    assert get_status(network).epsilon_spent >= epsilon_spent > 7.9


def test_unwritable_marker_that_has_the_spend_does_not_stop_releases(network):
    (network.directory / "0" / "started.tmp").mkdir()
    network.restart_learner(0)
    network.run_rounds(60)
    assert get_status(network).release_count > 0


@pytest.mark.parametrize("failure_count", [1, 2])
def test_refusal_states_whether_a_restart_can_recover_the_batch(
    network, monkeypatch, failure_count
):
    errors = [OSError(errno.EIO, "I/O error")] * failure_count

    def fail_sync(_):
        if errors:
            raise errors.pop()

    monkeypatch.setattr(os, "fdatasync", fail_sync)
    outcome = network.submit_batch(0, 0, create_batch(0)).outcome
    assert outcome is (Outcome.STORAGE_FAILED if failure_count == 1 else Outcome.OUTCOME_UNKNOWN)
    transaction_count = network.restart_learner(0).get_status().transaction_count
    assert transaction_count == 0 or outcome is Outcome.OUTCOME_UNKNOWN
    network.submit_batch(0, 0, create_batch(0))
    assert get_status(network).transaction_count == 20


def test_retries_stay_unknown_while_a_restart_can_recover_the_batch(network, monkeypatch):
    def fail_call(*_):
        raise OSError(errno.EIO, "I/O error")

    def fail_sync(_):  # The file system is read-only from now on.
        patch.setattr(os, "pwrite", fail_call)
        fail_call()

    with monkeypatch.context() as patch:
        patch.setattr(os, "fdatasync", fail_sync)
        patch.setattr(os, "fsync", fail_call)
        outcomes = {network.submit_batch(0, 0, create_batch(0)).outcome}
        for _ in range(15):  # A checkpoint fails meanwhile.
            network.run_rounds(50)
            outcomes.add(network.submit_batch(0, 0, create_batch(0)).outcome)
    assert outcomes == {Outcome.OUTCOME_UNKNOWN}
    assert network.restart_learner(0).get_status().transaction_count == 20


def test_only_an_uncertain_append_is_ever_recovered():
    recovered_count = refused_count = 0
    for seed in range(400):
        disk = SimulatedDisk(rng := random.Random(seed))
        log, confirmed, uncertain = BatchLog(disk, Path("/data")), [], []
        log.recover_records()
        disk.sync_failure_probability = 0.5
        for index in range(rng.randint(1, 5)):
            record = bytes([index]) * rng.choice([5, 5_000])
            try:
                log.append([record])
                confirmed, uncertain = [*confirmed, record], []
            except UncertainWriteError:
                uncertain.append(record)
            except StorageError:
                refused_count += 1
                uncertain = []
        disk.sync_failure_probability = 0
        if seed % 2:
            disk.lose_power()
        records = list(BatchLog(disk, Path("/data")).recover_records()[1])
        assert records in [confirmed, *([*confirmed, record] for record in uncertain)]
        recovered_count += records != confirmed
    assert recovered_count and refused_count
