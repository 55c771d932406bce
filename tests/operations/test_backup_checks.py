"""A backup that `backup` or `audit` confirms can be restored, and a kill leaves no second copy."""

import itertools
import os
import shutil
import signal
from contextlib import ExitStack, closing

import pytest
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell.config import ConfigWatcher
from meshwell.errors import MeshwellError
from meshwell.operations import audit_ledger, create_backup
from meshwell.storage import BatchLog, Ledger, lock_directory
from meshwell.storage.records import encode_record
from tests.operations.ledgers import (
    FILE_SYSTEM,
    NOISE_MULTIPLIER,
    append_batches,
    create_records,
    flip_bit,
)
from tests.operations.test_ledger_merge import append_unfence, list_unfenced_ids, start_store
from tests.operations.test_restore import check_restored, restore_backup

ALL_BATCHES = b"first", b"second"
FAULTS = {
    "zeroed": lambda path: path.write_bytes(bytes(path.stat().st_size)),
    "truncated": lambda path: os.truncate(path, path.stat().st_size // 2),
    "deleted": lambda path: path.unlink(),
}


def list_files(directory):
    return sorted(path for path in directory.rglob("*") if path.is_file() and path.stat().st_size)


@pytest.mark.parametrize("fault", FAULTS)
def test_audit_detects_damage_to_any_file_of_a_backup(backup_directory, fault):
    log_directory = backup_directory / "logs"
    for path in set(list_files(backup_directory)) - {log_directory / "ledger.log"}:
        assert audit_ledger(log_directory).violations == []
        content = path.read_bytes()
        FAULTS[fault](path)
        assert path.name in "".join(audit_ledger(log_directory).violations)
        path.write_bytes(content)


@pytest.mark.parametrize("fault", FAULTS)
def test_backup_of_a_member_with_any_damaged_file_fails_or_restores_on_a_new_machine(
    tmp_path, config_path, data_directory, backup_directory, fault
):
    start_store(config_path)
    original_directory = shutil.copytree(config_path.parent, tmp_path / "original")
    restored_names = []
    for index, path in enumerate(list_files(config_path.parent)):
        shutil.rmtree(config_path.parent)
        shutil.copytree(original_directory, config_path.parent)
        FAULTS[fault](path)
        try:
            create_backup(config_path, directory := tmp_path / f"backup-{index}")
        except MeshwellError:
            continue
        shutil.rmtree(config_path.parent)
        shutil.copytree(directory / "member", config_path.parent)
        restore_backup(config_path, directory)
        ConfigWatcher(config_path)
        check_restored(data_directory, NOISE_MULTIPLIER**-2, 140, ALL_BATCHES)
        restored_names.append(path.name)
    assert ".member.toml.started" in restored_names


def run_until_signal(arguments, signal_number, sync_index):
    """Run a command in a child that gets the signal at that sync. Return whether it completed."""
    if (process_id := os.fork()) == 0:
        try:
            indexes = itertools.count()
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            os.fsync = os.fdatasync = lambda _: (
                next(indexes) == sync_index and signal.raise_signal(signal_number)
            )
            os._exit(CliRunner().invoke(root_command, list(map(str, arguments))).exit_code)
        finally:
            os._exit(1)
    return os.waitpid(process_id, 0)[1] == 0


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
@pytest.mark.parametrize("command", ["backup", "restore"])
def test_command_that_is_killed_at_any_sync_can_be_repeated_and_leaves_no_copy(
    tmp_path, config_path, data_directory, backup_directory, command, signal_number
):
    arguments, parent, expected_pattern = {
        "backup": ([tmp_path / "backups/new"], tmp_path / "backups", "new"),
        "restore": ([backup_directory, "--epsilon", 4], data_directory, "replaced-*"),
    }[command]
    for sync_index in range(200):
        is_complete = run_until_signal(
            [command, *arguments, "--config", config_path], signal_number, sync_index
        )
        is_complete |= (parent / "new").exists()
        if is_complete or signal_number == signal.SIGTERM:
            directories = {path for path in parent.iterdir() if path.is_dir()}
            assert directories == set(parent.glob(expected_pattern))
        if is_complete:
            break
    assert is_complete and sync_index > 5
    batches = ALL_BATCHES if command == "backup" else ALL_BATCHES[:1]
    if command == "backup":
        restore_backup(config_path, parent / "new")
    check_restored(data_directory, NOISE_MULTIPLIER**-2, 140, batches)


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize("damaged_offset", [5, 60, 500])
def test_backup_and_restore_repair_a_damaged_ledger_and_lose_no_batch(
    tmp_path, config_path, data_directory, backup_directory, damaged_offset, is_wiped
):
    append_unfence(data_directory, "a")
    flip_bit(data_directory / "ledger.log", damaged_offset)
    warnings = []
    create_backup(config_path, tmp_path / "second", warnings.append)
    assert "ledger.log is corrupt" in warnings[0]
    if is_wiped:
        shutil.rmtree(data_directory)
    for _ in range(2):
        restore_backup(config_path, tmp_path / "second")
        check_restored(data_directory, NOISE_MULTIPLIER**-2, 140, ALL_BATCHES)
        assert list_unfenced_ids(data_directory) == ["a"]


@pytest.mark.parametrize("is_running", [True, False])
def test_batch_whose_sync_has_not_returned_is_copied_only_from_a_stopped_learner(
    tmp_path, config_path, data_directory, backup_directory, is_running
):
    """After a power loss, an acknowledged batch looks the same."""
    with ExitStack() as stack, (data_directory / "batches.log").open("r+b", 0) as file:
        log = stack.enter_context(closing(BatchLog(FILE_SYSTEM, data_directory)))
        list(log.recover_records()[1])
        log.append([b"third"])
        first_page = file.read(4_096)
        log.append([b"unconfirmed"])
        os.pwrite(file.fileno(), first_page, 0)
        if is_running:
            stack.enter_context(closing(lock_directory(FILE_SYSTEM, data_directory)))
        create_backup(config_path, tmp_path / "second")
    restore_backup(config_path, tmp_path / "second")
    assert append_batches(data_directory, [])[-1] == (b"third" if is_running else b"unconfirmed")


@pytest.mark.parametrize("has_previous_backup", [False, True])
@pytest.mark.parametrize("damage", ["deleted", "emptied", "truncated", "zeroed_tail"])
def test_lost_end_of_the_ledger_stays_visible_in_backup_and_restore(
    tmp_path, config_path, data_directory, backup_directory, damage, has_previous_backup
):
    anchor, path = append_unfence(data_directory, "a"), data_directory / "ledger.log"
    create_backup(config_path, tmp_path / "previous")
    with closing(Ledger(FILE_SYSTEM, data_directory)) as ledger:
        ledger.append(encode_record(*create_records(1, first_index=9)), is_renewal=True)
    content = path.read_bytes()
    contents = {"truncated": content[:600], "zeroed_tail": content[:600].ljust(len(content), b"\0")}
    path.write_bytes(contents.get(damage, b""))
    if damage == "deleted":
        path.unlink()
    create_backup(config_path, tmp_path / "newest")
    assert audit_ledger(tmp_path / "newest/logs").violations
    for name in ["previous"] * has_previous_backup + ["newest"]:
        restore_backup(config_path, tmp_path / name)
    check_restored(data_directory, NOISE_MULTIPLIER**-2, 140, ALL_BATCHES)
    result = audit_ledger(data_directory, anchor)
    assert result.violations == [] and bool(result.anchor_note) != has_previous_backup
    assert any("damaged" in event.description for event in result.events)
    assert list_unfenced_ids(data_directory) == ["a"] * has_previous_backup
