"""No command takes a read that fails for a while for damage."""

import errno
import math
import os
import random
import shutil
import time
from contextlib import contextmanager, suppress

import pytest

from meshwell.config import get_start_marker_path
from meshwell.errors import MeshwellError
from meshwell.operations import audit_ledger, create_backup
from meshwell.operations.doctor import run_checks
from meshwell.storage.staging import RESTORE_PREFIX
from tests.operations.ledgers import append_records, create_records, read_records, read_tree
from tests.operations.test_ledger_merge import append_unfence, check_anchors, start_store
from tests.operations.test_restore import HIGHER_SPEND, LIMIT, check_restored, restore_backup


@contextmanager
def fail_reads(path_part, duration_s=math.inf, probability=1.0):
    """Sleeps advance the monotonic clock without waiting, and nothing else advances it."""
    read_bytes, rng, slept_s = os.pread, random.Random(0), []

    def read_or_fail(descriptor, length, offset):
        path = os.readlink(f"/proc/self/fd/{descriptor}")
        is_selected = path_part in path and RESTORE_PREFIX not in path  # New files are cached.
        if is_selected and sum(slept_s) < duration_s and rng.random() < probability:
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(descriptor, length, offset)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "pread", read_or_fail)
        patch.setattr(time, "sleep", slept_s.append)
        patch.setattr(time, "monotonic", lambda: sum(slept_s))
        yield


@pytest.fixture
def anchor(config_path, data_directory, backup_directory):
    """Of a ledger that has a higher spend and a declaration after the backup."""
    append_records(data_directory, create_records(1, first_index=10, **HIGHER_SPEND))
    start_store(config_path)
    return append_unfence(data_directory, "loader")


def check_nothing_is_lost(directory, anchor):
    check_anchors(directory, [anchor])
    assert read_records(directory)[-1].mu_squared >= 2 * LIMIT


@pytest.mark.parametrize("fault", [{"duration_s": 4}, {"probability": 0.5}], ids=str)
def test_restore_waits_for_reads_that_recover(
    config_path, data_directory, backup_directory, anchor, fault
):
    with fail_reads("/alder/", **fault):
        assert restore_backup(config_path, backup_directory).warnings == []
    check_nothing_is_lost(data_directory, anchor)


@pytest.mark.parametrize("path_part", ["/alder/", "/alder/data/", "/data/ledger.log", "/backup/"])
def test_restore_during_a_long_outage_changes_nothing(
    tmp_path, config_path, backup_directory, anchor, path_part
):
    expected_tree = read_tree(tmp_path)
    with fail_reads(path_part), pytest.raises(MeshwellError, match="cannot read"):
        restore_backup(config_path, backup_directory)
    assert read_tree(tmp_path) == expected_tree


def test_unreadable_marker_with_the_only_spend_stops_a_restore_until_it_is_removed(
    config_path, data_directory, backup_directory, anchor
):
    shutil.rmtree(data_directory)
    marker_path = get_start_marker_path(config_path)
    with fail_reads(str(marker_path)):
        with pytest.raises(MeshwellError, match=f"cannot read {marker_path}"):
            restore_backup(config_path, backup_directory)
        assert not data_directory.exists()
        marker_path.unlink()
        restore_backup(config_path, backup_directory)


@pytest.mark.parametrize("fault", [{}, {"duration_s": 4}, {"probability": 0.5}], ids=str)
@pytest.mark.parametrize("path_part", ["/data/ledger.log", "/alder/.member.toml.started"])
def test_backup_is_complete_or_names_the_read_error(
    tmp_path, config_path, anchor, path_part, fault
):
    try:
        with fail_reads(path_part, **fault):
            create_backup(config_path, tmp_path / "second")
    except MeshwellError as error:
        assert "cannot read" in str(error) and not fault
    else:
        check_nothing_is_lost(tmp_path / "second/logs", anchor)


def test_audit_does_not_pass_an_old_ledger_beside_an_unreadable_marker(
    config_path, data_directory, backup_directory, anchor
):
    shutil.copy(backup_directory / "logs/ledger.log", data_directory)
    marker_path = get_start_marker_path(config_path)
    with fail_reads(str(marker_path)), suppress(MeshwellError):
        assert audit_ledger(data_directory, None, marker_path).violations


def test_doctor_does_not_call_an_unreadable_ledger_corrupt(config_path, anchor):
    with fail_reads("/data/ledger.log"):
        message = next(item.message for item in run_checks(config_path) if "ledger.log" in item[2])
    assert "cannot read" in message and "corrupt" not in message


@pytest.mark.parametrize("is_new_machine", [False, True])
def test_backup_keeps_rows_and_spend_after_the_ledger_is_moved_away(
    tmp_path, config_path, data_directory, anchor, is_new_machine
):
    for name in "ledger.log", "renewals.log":
        (data_directory / name).unlink(missing_ok=True)
    create_backup(config_path, tmp_path / "second")
    if is_new_machine:
        shutil.rmtree(data_directory)
        get_start_marker_path(config_path).unlink()
    restore_backup(config_path, tmp_path / "second")
    check_restored(data_directory, 2 * LIMIT, 150, [b"first", b"second"])


def test_doctor_reports_an_unreadable_marker(config_path, anchor):
    with fail_reads(str(marker_path := get_start_marker_path(config_path))):
        assert any(f"cannot read {marker_path}" in item.message for item in run_checks(config_path))
