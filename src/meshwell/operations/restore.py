"""Restores a backup without lowering the recorded spend and without deleting anything.

The fenced ledger is installed before the older batch log, so no interruption leaves a directory
from which a learner would release resent rows a second time.
"""

import collections
import contextlib
import itertools
import os
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from meshwell.config import (
    MemberConfig,
    get_start_marker_path,
    load_member_alliance,
    load_member_config,
)
from meshwell.core import (
    LearnerSettings,
    LearnerStore,
    LedgerRecord,
    copy_rows,
    decode_ledger_record,
    read_start_marker,
)
from meshwell.operations.backup import (
    LOG_DIRECTORY_NAME,
    LOG_FILE_NAMES,
    BackupError,
    Manifest,
    verify_backup,
)
from meshwell.paths import is_present
from meshwell.storage import (
    LEDGER_FORMAT,
    CorruptionError,
    LocalFileSystem,
    copy_ledger,
    lock_directory,
    read_ledger,
    salvage_ledger,
)

FILE_SYSTEM = LocalFileSystem()


class RestoreResult(NamedTuple):
    manifest: Manifest
    is_existing_ledger_kept: bool
    replaced_directory: Path | None  # Holds the logs that the data directory had before.


def restore_backup(config_path: Path, backup_directory: Path) -> RestoreResult:
    """Replace the logs of a stopped learner, charge the full limit and fence every producer."""
    config = load_member_config(config_path)
    manifest = verify_backup(backup_directory)
    _check_target(config_path, config, manifest)
    data_directory, log_directory = config.data_directory, backup_directory / LOG_DIRECTORY_NAME
    with (
        contextlib.closing(lock_directory(FILE_SYSTEM, data_directory)),
        tempfile.TemporaryDirectory(dir=data_directory, prefix=".restore.") as name,
    ):
        staging_directory = Path(name)
        is_kept = _has_records_beyond(data_directory, log_directory)
        base_directory, other_directory = (
            (data_directory, log_directory) if is_kept else (log_directory, data_directory)
        )
        other_records = _read_newest_records(other_directory)
        marker_path = get_start_marker_path(config_path)
        other_records += read_start_marker(FILE_SYSTEM, marker_path)
        copy_ledger(FILE_SYSTEM, base_directory, staging_directory)
        with contextlib.closing(LearnerStore(FILE_SYSTEM, staging_directory)) as store:
            store.mark_restored(LearnerSettings.from_config(config), time.time(), other_records)
        replaced_directory = _preserve_logs(data_directory)
        ledger_name = LEDGER_FORMAT.file_name
        FILE_SYSTEM.replace_file(staging_directory / ledger_name, data_directory / ledger_name)
        FILE_SYSTEM.sync_directory(data_directory)
        copy_rows(FILE_SYSTEM, log_directory, data_directory)
    return RestoreResult(manifest, is_kept, replaced_directory)


def _check_target(config_path: Path, config: MemberConfig, manifest: Manifest) -> None:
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


def _has_records_beyond(directory: Path, other_directory: Path) -> bool:
    """Return whether `directory` has an intact ledger that is not a prefix of the other one."""
    pairs = itertools.zip_longest(
        read_ledger(FILE_SYSTEM, directory), read_ledger(FILE_SYSTEM, other_directory)
    )
    try:  # Reads to the end, which verifies the whole chain.
        return sum(record not in (None, other_record) for record, other_record in pairs) > 0
    except CorruptionError:
        return False


def _read_newest_records(directory: Path) -> list[LedgerRecord]:
    """Return the newest readable record, if any, of a ledger that may be damaged or absent."""
    newest_data = collections.deque(salvage_ledger(FILE_SYSTEM, directory), maxlen=1)
    return [decode_ledger_record(data) for data in newest_data]


def _preserve_logs(data_directory: Path) -> Path | None:
    """Hard-link the current logs into a new subdirectory. The copies replace them by rename."""
    names = [name for name in LOG_FILE_NAMES if is_present(data_directory / name)]
    if not names:
        return None
    prefix = time.strftime("replaced-%Y%m%dT%H%M%SZ-", time.gmtime())
    directory = Path(tempfile.mkdtemp(dir=data_directory, prefix=prefix))
    for name in names:
        os.link(data_directory / name, directory / name)
    FILE_SYSTEM.sync_directory(directory)
    FILE_SYSTEM.sync_directory(data_directory)
    return directory
