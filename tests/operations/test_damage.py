"""The operator's commands report damaged segments and pins, and parity repairs what it can."""

import shutil
import threading
from types import SimpleNamespace

import pytest

from meshwell.core import copy_rows
from meshwell.core.store import find_damaged_segments
from meshwell.node import scrubber
from meshwell.operations import Severity, create_backup, doctor, run_checks
from meshwell.storage import LocalFileSystem, transaction_store, write_record_file
from meshwell.storage.record_file import PIN_FILE_NAME, read_pin
from tests.core.test_outages import stop_learner
from tests.core.test_sharing import get_status
from tests.operations.ledgers import flip_bit
from tests.operations.test_forget import SETTINGS, History
from tests.operations.test_restore import restore_backup

FILE_SYSTEM = LocalFileSystem()


def test_unread_damage_is_reported_and_repaired(tmp_path, monkeypatch):
    monkeypatch.setattr(transaction_store, "FLUSH_ROW_COUNT", 400)
    history = History(tmp_path, is_stop_clean=True)
    network, directory = history.network, history.directory
    segment_id = history.read_checkpoint().join.store.segments[0].segment_id
    (path,) = directory.glob(f"segment-*{segment_id:x}.bin")
    assert list(doctor._check_segments(directory)) == []
    flip_bit(path, 100)
    (finding,) = doctor._check_segments(directory)
    assert f"{path} is damaged" in finding.message

    (copy := tmp_path / "copy").mkdir()
    assert copy_rows(FILE_SYSTEM, directory, copy) == [path]
    assert find_damaged_segments(FILE_SYSTEM, copy) == []

    network.start_learner(0, **SETTINGS)
    network.run_rounds(5)
    assert get_status(network).damaged_file_count == 0
    network.stores[0].scrub_segments()
    network.run_rounds(5)
    assert get_status(network).damaged_file_count == 1
    stop_learner(network)
    assert not path.exists() and find_damaged_segments(FILE_SYSTEM, directory) == []


def test_scrubber_repeats(monkeypatch):
    monkeypatch.setattr(scrubber, "FIRST_SCRUB_DELAY_S", 0)
    monkeypatch.setattr(scrubber, "SCRUB_INTERVAL_S", 0.01)
    scrubs = threading.Semaphore(0)
    with scrubber.run_scrubber(SimpleNamespace(scrub_segments=scrubs.release), None):
        assert scrubs.acquire(timeout=60) and scrubs.acquire(timeout=60)


@pytest.mark.parametrize("is_empty", [False, True])
def test_damaged_pin_fails_doctor_but_no_backup(
    config_path, data_directory, backup_directory, is_empty
):
    write_record_file(FILE_SYSTEM, path := data_directory / PIN_FILE_NAME, bytes(4_000))
    path.write_bytes(b"") if is_empty else flip_bit(path, path.stat().st_size - 2_000)
    failures = [x.message for x in run_checks(config_path) if x.severity is Severity.FAILURE]
    assert sum(str(path) in message for message in failures) == 1
    shutil.rmtree(backup_directory)
    create_backup(config_path, backup_directory, (warnings := []).append)
    assert len(warnings) == 1 and "the backup has no pin" in warnings[0]


def test_restore_installs_or_removes_the_pin(config_path, data_directory, backup_directory):
    write_record_file(FILE_SYSTEM, data_directory / PIN_FILE_NAME, b"model")
    create_backup(config_path, pinned_backup := backup_directory.with_name("pinned"))
    for directory, pin in (backup_directory, None), (pinned_backup, b"model"):
        (warning,) = restore_backup(config_path, directory).warnings
        assert read_pin(FILE_SYSTEM, data_directory) == pin and "pin" in warning
