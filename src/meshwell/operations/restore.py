"""Restores a backup without lowering a reservation or raising the cap, and deletes nothing.

The confirmed cap and the marked ledger are installed before the older batch log, so no interruption
leaves a learner that takes the backup's state for its newest.
"""

import contextlib
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from meshwell.config import (
    MemberConfig,
    get_start_marker_path,
    load_member_alliance,
    load_member_config,
)
from meshwell.config.member import check_privacy_settings
from meshwell.config.member_edits import reinstate_restrictions, update_member_file
from meshwell.core import LearnerSettings, LedgerRecord, copy_rows, decode_ledger_record
from meshwell.core.start_marker import is_marker_ahead, write_start_marker
from meshwell.core.store import create_restore_record
from meshwell.migrations.version_1 import add_round_offset, list_lost_records
from meshwell.operations.backup import (
    LOG_DIRECTORY_NAME,
    BackupError,
    BackupManifest,
    check_manifest,
    copy_pin,
    list_data_files,
    list_start_markers,
    verify_logs,
    verify_member_files,
)
from meshwell.operations.data_checks import (
    FILE_SYSTEM,
    check_owner,
    check_read_errors,
    check_user,
    read_newest_records,
    salvage_start_marker,
    verify_ledger,
)
from meshwell.paths import is_present
from meshwell.storage import (
    BATCH_LOG_FORMAT,
    CorruptionError,
    StorageError,
    lock_directory,
)
from meshwell.storage.file_system import check_unlocked
from meshwell.storage.ledger import get_ledger_record
from meshwell.storage.ledger_merge import (
    append_entry,
    get_entry_index,
    merge_entries,
    salvage_entries,
    unwrap_record,
    write_entries,
)
from meshwell.storage.record_file import PIN_FILE_NAME
from meshwell.storage.records import encode_record
from meshwell.storage.salvage_file_system import SalvageFileSystem
from meshwell.storage.staging import RESTORE_PREFIX, create_staging_directory


class RestoreResult(NamedTuple):
    manifest: BackupManifest
    is_existing_ledger_kept: bool
    replaced_directory: Path | None  # Holds the logs that the data directory had before.
    warnings: list[str]


def restore_backup(
    config_path: Path, backup_directory: Path, request_cap: Callable[[], float]
) -> RestoreResult:
    """Replace the state of a stopped learner, and record the loss in its ledger.

    `request_cap` returns the operator's present epsilon cap. No file can be trusted to have it,
    because the member file may come from the backup too.
    """
    config = load_member_config(config_path)
    manifest, warnings = verify_logs(backup_directory), []
    try:
        verify_member_files(backup_directory, manifest)  # The member may have intact ones.
        verify_ledger(backup_directory / LOG_DIRECTORY_NAME)  # Its readable records are used.
    except (BackupError, CorruptionError) as error:
        warnings.append(str(error))
    file_system = SalvageFileSystem()
    _check_target(file_system, config_path, config, manifest, backup_directory)
    data_directory, marker_path = config.data_directory, get_start_marker_path(config_path, config)
    epsilon_cap, markers = request_cap(), salvage_start_marker(marker_path, file_system)
    check_privacy_settings(epsilon_cap, config.delta, config.noise_multiplier)
    with contextlib.closing(lock_directory(FILE_SYSTEM, data_directory)):
        _check_cap(file_system, data_directory, epsilon_cap)
        entries, records, is_kept = _merge_ledgers(
            file_system, data_directory, backup_directory, markers or []
        )
        check_read_errors(file_system, data_directory, marker_path)  # also of the reads since
        alliance = load_member_alliance(config)
        records += list_lost_records(records, time.time())
        record = create_restore_record(
            [add_round_offset(record, alliance) for record in records],
            LearnerSettings.from_config(replace(config, epsilon_cap=epsilon_cap)),
            time.time(),
        )
        append_entry(entries, encode_record(record, decode_ledger_record))
        with create_staging_directory(data_directory, RESTORE_PREFIX) as staging_directory:
            write_entries(FILE_SYSTEM, staging_directory, entries)
            copy_rows(FILE_SYSTEM, backup_directory / LOG_DIRECTORY_NAME, staging_directory)
            copy_pin(backup_directory / LOG_DIRECTORY_NAME, staging_directory)
            if epsilon_cap != config.epsilon_cap:
                update_member_file(config_path, {"epsilon_cap": epsilon_cap})
            warnings += reinstate_restrictions(config_path)
            replaced_directory = _preserve_files(data_directory)
            if is_present(staging_directory / PIN_FILE_NAME):
                warnings.append("the backup's pinned model scores until `meshwell model unpin`")
            elif is_present(data_directory / PIN_FILE_NAME):
                FILE_SYSTEM.remove_file(data_directory / PIN_FILE_NAME)
                warnings.append("the pin is removed, because the backup has none")
            _install_files(staging_directory, data_directory)
        if markers is None:
            warnings.append(f"{marker_path} was damaged, so the ledgers alone gave the spend")
        # In a rehearsal, a copied start_marker_path names the marker of the live learner.
        if not (markers and config.start_marker_path):
            with contextlib.suppress(StorageError):  # The learner writes it again.
                write_start_marker(FILE_SYSTEM, marker_path, record)
    for path in file_system.partial_contents:
        warnings.append(f"{path} had unreadable sectors, whose records were not used")
    return RestoreResult(manifest, is_kept, replaced_directory, warnings)


def _merge_ledgers(
    file_system: SalvageFileSystem,
    data_directory: Path,
    backup_directory: Path,
    markers: list[LedgerRecord],
) -> tuple[list[bytes], list[LedgerRecord], bool]:
    """Return the merged entries, the records from which a lost process may have continued, and
    whether the data directory has entries that the backup lacks.
    """
    log_directory = backup_directory / LOG_DIRECTORY_NAME
    backup_entries = list(salvage_entries(FILE_SYSTEM, log_directory))
    existing_entries = list(salvage_entries(file_system, data_directory))
    entries = merge_entries(backup_entries, existing_entries)
    is_kept = not set(existing_entries) <= set(backup_entries)
    records = read_newest_records(data_directory, file_system)
    other_records = read_newest_records(log_directory) + markers
    for path in list_start_markers(backup_directory):
        other_records += salvage_start_marker(path) or []
    if is_kept and entries[-1] == existing_entries[-1]:  # so none is embedded
        # The existing ledger continues the backup's, so it shows what earlier settings have cost.
        other_records = [
            record if is_marker_ahead(record, records[0]) else replace(record, noise_multiplier=0.0)
            for record in other_records
        ]
    return entries, records + other_records, is_kept


def _check_cap(file_system: SalvageFileSystem, data_directory: Path, epsilon_cap: float) -> None:
    for record in read_newest_records(data_directory, file_system):
        if 0 < record.epsilon_cap < epsilon_cap:
            raise BackupError(
                f"the ledger in {data_directory} has the cap {record.epsilon_cap:g}, and a "
                f"restore does not raise it to {epsilon_cap:g}; edit epsilon_cap afterwards"
            )


def _install_files(staging_directory: Path, data_directory: Path) -> None:
    """The ledger precedes its renewals. The batch log is last, because it names the segments."""
    paths = list_data_files(staging_directory)
    for path in sorted(paths, key=lambda path: path.name == BATCH_LOG_FORMAT.file_name):
        FILE_SYSTEM.replace_file(path, data_directory / path.name)
        FILE_SYSTEM.sync_directory(data_directory)


def _check_target(
    file_system: SalvageFileSystem,
    config_path: Path,
    config: MemberConfig,
    manifest: BackupManifest,
    backup_directory: Path,
) -> None:
    check_manifest(manifest, config)
    check_user(config_path, config.data_directory)
    check_unlocked(FILE_SYSTEM, config.data_directory)
    log_directory = backup_directory / LOG_DIRECTORY_NAME
    check_owner(config, log_directory)
    try:
        check_owner(config, config.data_directory, file_system)
    except CorruptionError as error:
        if _has_other_origin(file_system, config.data_directory, log_directory):
            raise BackupError(
                f"{error}, and the ledger beside it does not continue the backup's; if it is not "
                f"another member's, move {config.data_directory} away and restore again"
            ) from None
    check_read_errors(
        file_system, config.data_directory, get_start_marker_path(config_path, config)
    )


def _has_other_origin(
    file_system: SalvageFileSystem, data_directory: Path, log_directory: Path
) -> bool:
    """Return whether the two ledgers begin with different first starts, and not with a loss."""
    first_entries = {
        entry
        for directory in (data_directory, log_directory)
        if (entry := next(salvage_entries(file_system, directory), None))
        and get_entry_index(entry) == 0
        and not decode_ledger_record(unwrap_record(get_ledger_record(entry))).rollback_id
    }
    return len(first_entries) > 1


def _preserve_files(data_directory: Path) -> Path | None:
    """Hard-link the current files into a new subdirectory. The copies replace them by rename."""
    paths = list_data_files(data_directory)
    if not paths:
        return None
    prefix = time.strftime("replaced-%Y%m%dT%H%M%SZ-", time.gmtime())
    directory = Path(tempfile.mkdtemp(dir=data_directory, prefix=prefix))
    for path in paths:
        os.link(path, directory / path.name)
    FILE_SYSTEM.sync_directory(directory)
    FILE_SYSTEM.sync_directory(data_directory)
    return directory
