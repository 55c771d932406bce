import contextlib
import itertools
import os
import shutil
import stat
import time

import pytest

from meshwell.config import get_start_marker_path, load_member_config
from meshwell.errors import MeshwellError
from meshwell.operations import BackupError, audit_ledger, create_backup, restore
from meshwell.privacy import calibrate_noise_multiplier
from meshwell.storage import LocalFileSystem, StorageError, write_record_file
from meshwell.storage.records import encode_record
from tests.config.support import get_config_path
from tests.operations.ledgers import (
    NOISE_MULTIPLIER,
    append_batches,
    append_records,
    create_records,
    flip_bit,
    read_records,
)

LIMIT = 1 / NOISE_MULTIPLIER**2
# A later process that ran under a higher cap, and spent more than the backup's settings allow.
HIGHER_SPEND = {"epsilon_cap": 8.0, "noise_multiplier": 0.9, "mu_squared": 2 * LIMIT}


def restore_backup(config_path, backup_directory, epsilon_cap=4.0):
    return restore.restore_backup(config_path, backup_directory, lambda: epsilon_cap)


def check_restored(data_directory, min_mu_squared, min_reserved_round, batches=(b"first",)):
    record = read_records(data_directory)[-1]
    assert record.rollback_id != 0
    assert record.mu_squared >= min_mu_squared
    assert record.reserved_round >= min_reserved_round
    assert append_batches(data_directory, []) == list(batches)
    assert audit_ledger(data_directory).violations == []


def test_backup_is_private(backup_directory):
    assert stat.S_IMODE(backup_directory.stat().st_mode) == 0o700
    assert (backup_directory / "member/member.toml").stat().st_mode & 0o077 == 0


def test_newer_ledger_is_kept_and_replaced_batches_are_preserved(
    config_path, data_directory, backup_directory
):
    append_records(data_directory, create_records(5, first_index=10, **HIGHER_SPEND))
    records = read_records(data_directory)
    result = restore_backup(config_path, backup_directory)
    assert result.is_existing_ledger_kept
    assert read_records(data_directory)[:-1] == records
    check_restored(data_directory, 2 * LIMIT, records[-1].reserved_round)
    assert append_batches(result.replaced_directory, []) == [b"first", b"second"]


def test_lost_disk_is_charged_under_settings_that_only_the_start_marker_knows(
    config_path, data_directory, backup_directory
):
    (record,) = create_records(
        1, epsilon_cap=6.0, noise_multiplier=calibrate_noise_multiplier(6, 1e-9)
    )
    write_record_file(LocalFileSystem(), get_start_marker_path(config_path), encode_record(record))
    shutil.rmtree(data_directory)
    restore_backup(config_path, backup_directory)
    check_restored(data_directory, 1 / calibrate_noise_multiplier(6, 1e-9) ** 2, 140)


def test_lost_disk_is_charged_under_the_current_settings(
    config_path, data_directory, backup_directory
):
    shutil.rmtree(data_directory)
    assert restore_backup(config_path, backup_directory, 6.0).replaced_directory is None
    check_restored(data_directory, 1 / calibrate_noise_multiplier(6, 1e-9) ** 2, 140)


@pytest.mark.parametrize("is_backup_higher", [False, True])
def test_diverged_ledgers_give_the_larger_spend_and_round(
    tmp_path, config_path, data_directory, backup_directory, is_backup_higher
):
    """The learner ran on an empty disk before the operator restored the backup."""
    high_records = create_records(2, reserved_round=9_000, **HIGHER_SPEND)
    if is_backup_higher:
        shutil.rmtree(backup_directory)
        shutil.rmtree(data_directory)
        append_records(data_directory, high_records)
        append_batches(data_directory, [b"first"])
        create_backup(config_path, backup_directory)
    shutil.rmtree(data_directory)
    append_records(data_directory, create_records(3) if is_backup_higher else high_records)
    restore_backup(config_path, backup_directory)
    check_restored(data_directory, 2 * LIMIT, 9_000)


def test_anchors_pass_when_the_service_restarted_on_an_empty_disk_before_the_restore(
    config_path, data_directory, backup_directory
):
    backup_anchor = audit_ledger(data_directory).anchor
    shutil.rmtree(data_directory)
    append_records(data_directory, create_records(3, rollback_id=7))
    interim_anchor = audit_ledger(data_directory).anchor
    replaced_directory = restore_backup(config_path, backup_directory).replaced_directory
    result = audit_ledger(data_directory, backup_anchor)
    assert (result.violations, result.anchor_note) == ([], "")
    result = audit_ledger(data_directory, interim_anchor)
    assert (result.violations, result.anchor_note) == ([], "")
    result = audit_ledger(replaced_directory, interim_anchor)
    assert (result.violations, result.anchor_note) == ([], "")


@pytest.mark.parametrize("damaged_offset", [5, 500, 3_000])
def test_damaged_ledger_is_preserved_and_its_readable_spend_counts(
    config_path, data_directory, backup_directory, damaged_offset
):
    append_records(data_directory, create_records(30, first_index=10, **HIGHER_SPEND))
    flip_bit(data_directory / "ledger.log", damaged_offset)
    content = (data_directory / "ledger.log").read_bytes()
    result = restore_backup(config_path, backup_directory)
    assert (result.replaced_directory / "ledger.log").read_bytes() == content
    check_restored(data_directory, 2 * LIMIT, 440)


def test_lowered_cap_stays_when_all_files_come_from_the_backup(
    config_path, data_directory, backup_directory
):
    shutil.rmtree(data_directory)
    restore_backup(config_path, backup_directory, 1.0)
    result = audit_ledger(data_directory)
    assert (result.epsilon_cap, result.is_exhausted, result.violations) == (1.0, True, [])
    assert load_member_config(config_path).epsilon_cap == 1.0


@pytest.mark.parametrize("epsilon_cap", [4.0, 0.0, float("nan")])
def test_invalid_cap_or_one_above_the_surviving_ledger_changes_nothing(
    config_path, data_directory, backup_directory, epsilon_cap
):
    append_records(data_directory, create_records(1, first_index=10, epsilon_cap=1.0))
    contents = {path: path.read_bytes() for path in data_directory.iterdir()}
    with pytest.raises(MeshwellError, match="cap"):
        restore_backup(config_path, backup_directory, epsilon_cap)
    assert contents == {path: path.read_bytes() for path in data_directory.iterdir()}


@pytest.mark.parametrize("clock_errors_s", [(0, -3_600), (1e8, 0), (-1e8, -1e9)])
def test_wrong_clock_changes_no_reservation(
    config_path, data_directory, backup_directory, clock_errors_s, monkeypatch
):
    reservation = {"reserved_round": 9_000, "round_offset": 70, "watermarks_s": (3e9, 2e9, 1e9)}
    append_records(data_directory, create_records(1, first_index=10, **reservation))
    now_s = time.time()
    for error_s in clock_errors_s:
        monkeypatch.setattr(time, "time", lambda error_s=error_s: now_s + error_s)
        restore_backup(config_path, backup_directory)
        record = read_records(data_directory)[-1]
        assert {name: getattr(record, name) for name in reservation} == reservation
        assert record.is_state_lost


def test_interruption_never_leaves_an_unmarked_old_batch_log(
    tmp_path, config_path, data_directory, backup_directory, monkeypatch
):
    shutil.copytree(data_directory, tmp_path / "original")
    for failing_call_index in itertools.count():
        shutil.rmtree(data_directory)
        shutil.copytree(tmp_path / "original", data_directory)
        call_indexes = itertools.count()

        def sync_or_fail(_, call_indexes=call_indexes, failing_call_index=failing_call_index):
            if next(call_indexes) >= failing_call_index:
                raise OSError(5, "Input/output error")

        is_complete = False
        with monkeypatch.context() as patch, contextlib.suppress(OSError, StorageError):
            patch.setattr(os, "fsync", sync_or_fail)
            patch.setattr(os, "fdatasync", sync_or_fail)
            is_complete = bool(restore_backup(config_path, backup_directory))
        records = read_records(data_directory)
        assert records[:10] == create_records(10)
        assert records[-1].rollback_id or append_batches(data_directory, [])[-1] == b"second"
        if is_complete:
            break
    assert failing_call_index > 5


def test_truncated_or_foreign_backup_changes_nothing(
    tmp_path, config_path, data_directory, backup_directory
):
    with pytest.raises(BackupError, match="is of member 'alder'"):
        restore_backup(get_config_path(tmp_path, "birch"), backup_directory)
    os.truncate(backup_directory / "logs/ledger.log", 400)
    with pytest.raises(BackupError, match=r"ledger\.log is damaged"):
        restore_backup(config_path, backup_directory)
    assert read_records(data_directory) == create_records(10)
    with pytest.raises(BackupError, match="already exists"):
        create_backup(config_path, backup_directory)


def test_failure_while_copying_leaves_no_backup(
    tmp_path, config_path, backup_directory, monkeypatch
):
    def fail_copy(*_):
        raise StorageError("the disk is full")

    monkeypatch.setattr("meshwell.operations.backup.copy_rows", fail_copy)
    with pytest.raises(StorageError, match="full"):
        create_backup(config_path, tmp_path / "backups/second")
    assert list(tmp_path.glob("backups/*")) == []


def test_damaged_source_leaves_no_backup(tmp_path, config_path, data_directory, backup_directory):
    flip_bit(data_directory / "batches.log", 500)
    with pytest.raises(StorageError, match=r"batches\.log"):
        create_backup(config_path, tmp_path / "backups/second")
    assert not (tmp_path / "backups").exists()


def test_rehearsal_leaves_the_live_learners_external_marker(
    config_path, data_directory, backup_directory, tmp_path
):
    marker_path = tmp_path / "external-marker"
    config_path.write_text(f'start_marker_path = "{marker_path}"\n{config_path.read_text()}')
    (record,) = create_records(1, **HIGHER_SPEND)
    write_record_file(LocalFileSystem(), marker_path, encode_record(record))
    marker_data = marker_path.read_bytes()
    shutil.rmtree(data_directory)
    restore_backup(config_path, backup_directory)
    check_restored(data_directory, 2 * LIMIT, record.reserved_round)
    assert marker_path.read_bytes() == marker_data
