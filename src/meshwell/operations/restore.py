"""Restores a backup without lowering a reservation or raising the cap, and deletes nothing.

The confirmed cap and the marked ledger are installed before the older batch log, so no interruption
leaves a learner that takes the backup's state for its newest.
"""

import collections
import contextlib
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from meshwell.config import (
    MemberConfig,
    get_start_marker_path,
    load_member_alliance,
    load_member_config,
)
from meshwell.config.member import check_privacy_settings
from meshwell.config.member_edits import update_member_file
from meshwell.core import (
    LearnerSettings,
    LearnerStore,
    LedgerRecord,
    copy_rows,
    decode_ledger_record,
    read_start_marker,
)
from meshwell.operations.backup import (
    FILE_SYSTEM,
    LOG_DIRECTORY_NAME,
    BackupError,
    BackupManifest,
    list_data_files,
    verify_backup,
)
from meshwell.paths import is_present
from meshwell.storage import (
    BATCH_LOG_FORMAT,
    CorruptionError,
    copy_ledger,
    lock_directory,
    read_ledger,
    salvage_ledger,
)


class RestoreResult(NamedTuple):
    manifest: BackupManifest
    is_existing_ledger_kept: bool
    replaced_directory: Path | None  # Holds the logs that the data directory had before.


def restore_backup(
    config_path: Path, backup_directory: Path, request_cap: Callable[[], float]
) -> RestoreResult:
    """Replace the state of a stopped learner, and record the loss in its ledger.

    `request_cap` returns the operator's present epsilon cap. No file can be trusted to have it,
    because the member file may come from the backup too.
    """
    config = load_member_config(config_path)
    manifest = verify_backup(backup_directory)
    _check_target(config_path, config, manifest)
    data_directory, log_directory = config.data_directory, backup_directory / LOG_DIRECTORY_NAME
    with (
        contextlib.closing(lock_directory(FILE_SYSTEM, data_directory)),
        tempfile.TemporaryDirectory(dir=data_directory, prefix=".restore.") as name,
    ):
        staging_directory, epsilon_cap = Path(name), request_cap()
        check_privacy_settings(epsilon_cap, config.delta, config.noise_multiplier)
        # The short ledger of a learner that restarted on an empty disk must not end the history.
        is_kept = _count_intact_records(data_directory) > manifest.ledger_record_count
        records = _read_newest_records(data_directory)
        if records and 0 < records[0].epsilon_cap < epsilon_cap:
            raise BackupError(
                f"the ledger in {data_directory} has the cap {records[0].epsilon_cap:g}, and a "
                f"restore does not raise it to {epsilon_cap:g}; edit epsilon_cap afterwards"
            )
        records += _read_newest_records(log_directory)
        records += read_start_marker(FILE_SYSTEM, get_start_marker_path(config_path))
        copy_ledger(FILE_SYSTEM, data_directory if is_kept else log_directory, staging_directory)
        copy_rows(FILE_SYSTEM, log_directory, staging_directory)
        if epsilon_cap != config.epsilon_cap:
            config = update_member_file(config_path, {"epsilon_cap": epsilon_cap})
        with contextlib.closing(LearnerStore(FILE_SYSTEM, staging_directory)) as store:
            store.mark_restored(LearnerSettings.from_config(config), time.time(), records)
        replaced_directory = _preserve_files(data_directory)
        _install_files(staging_directory, data_directory)
    return RestoreResult(manifest, is_kept, replaced_directory)


def _install_files(staging_directory: Path, data_directory: Path) -> None:
    """The ledger precedes its renewals. The batch log is last, because it names the segments."""
    paths = list_data_files(staging_directory)
    for path in sorted(paths, key=lambda path: path.name == BATCH_LOG_FORMAT.file_name):
        FILE_SYSTEM.replace_file(path, data_directory / path.name)
        FILE_SYSTEM.sync_directory(data_directory)


def _check_target(config_path: Path, config: MemberConfig, manifest: BackupManifest) -> None:
    alliance_id = load_member_alliance(config).alliance_id
    if (manifest.member_id, manifest.alliance_id) != (config.member_id, alliance_id):
        raise BackupError(
            f"the backup is of member {manifest.member_id!r} in alliance {manifest.alliance_id!r}, "
            f"but {config_path} is of {config.member_id!r} in {alliance_id!r}"
        )
    owned_path = config.data_directory if is_present(config.data_directory) else config_path
    if os.geteuid() == 0 and (owner_id := owned_path.stat().st_uid) != 0:
        raise BackupError(
            f"{owned_path} belongs to user {owner_id}, who could not read logs written by root; "
            "run the restore as that user"
        )


def _count_intact_records(directory: Path) -> int:
    """Return 0 for a damaged or absent ledger."""
    try:
        return sum(1 for _ in read_ledger(FILE_SYSTEM, directory))
    except CorruptionError:
        return 0


def _read_newest_records(directory: Path) -> list[LedgerRecord]:
    """Return the newest readable record, if any, of a ledger that may be damaged or absent."""
    newest_data = collections.deque(salvage_ledger(FILE_SYSTEM, directory), maxlen=1)
    return [decode_ledger_record(data) for data in newest_data]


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
