"""Backups: the logs and segments, a manifest of their hashes, and the member's files.

The logs are not in the layout of a member directory, so a learner cannot be started on a backup
without `meshwell restore`, which fences it.
"""

import hashlib
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from meshwell.config import (
    MemberConfig,
    get_card_path,
    get_start_marker_name,
    get_start_marker_path,
    load_member_alliance,
    load_member_config,
)
from meshwell.config.card_signing import load_card
from meshwell.config.files import (
    SECRET_MODE,
    read_file,
    read_json_file,
    write_file,
    write_json_file,
)
from meshwell.config.keys import get_key_paths
from meshwell.core import copy_rows
from meshwell.errors import MeshwellError
from meshwell.paths import is_present
from meshwell.storage import (
    BATCH_LOG_FORMAT,
    LEDGER_FORMAT,
    RENEWALS_FORMAT,
    LocalFileSystem,
    copy_ledger,
    read_ledger,
)
from meshwell.storage.batch_log import CHECKPOINT_FILE_NAME
from meshwell.storage.segments import SEGMENT_PATTERN

BACKUP_FORMAT = "meshwell-backup/2"
BACKUP_FORMAT_1 = "meshwell-backup/1"  # has no segments
MANIFEST_FILE_NAME = "manifest.json"
LOG_DIRECTORY_NAME = "logs"
MEMBER_DIRECTORY_NAME = "member"
LOG_FILE_NAMES = (LEDGER_FORMAT.file_name, BATCH_LOG_FORMAT.file_name)
FILE_SYSTEM = LocalFileSystem()


class BackupError(MeshwellError):
    """A backup cannot be created or restored."""


class BackupManifest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    member_id: str
    alliance_id: str
    time_s: int
    ledger_record_count: int
    log_hashes: dict[str, str]  # SHA-256 by file name, checked before a restore changes anything.


def create_backup(
    config_path: Path,
    backup_directory: Path,
    on_damage: Callable[[Path], object] = lambda path: None,
) -> BackupManifest:
    """Create `backup_directory` atomically. The learner may be running.

    `on_damage` gets each segment of which only the intact blocks could be copied.
    """
    config = load_member_config(config_path)
    alliance = load_member_alliance(config)
    if is_present(backup_directory):
        raise BackupError(f"{backup_directory} already exists; each backup needs a new directory")
    if not any(is_present(config.data_directory / name) for name in LOG_FILE_NAMES):
        raise BackupError(f"{config.data_directory} contains no logs: the learner has never run")
    parent = backup_directory.absolute().parent
    parent.mkdir(parents=True, exist_ok=True)
    if not os.access(parent, os.W_OK):
        raise BackupError(f"cannot create {backup_directory}: {parent} is not writable")
    with tempfile.TemporaryDirectory(dir=parent, prefix=f".{backup_directory.name}.") as name:
        staging_directory = Path(name) / "backup"
        log_directory = staging_directory / LOG_DIRECTORY_NAME
        member_directory = staging_directory / MEMBER_DIRECTORY_NAME
        for directory in (staging_directory, log_directory, member_directory):
            FILE_SYSTEM.create_directory(directory)
        # The ledger is last, so that it reserves every round that the batch log contains.
        for path in copy_rows(FILE_SYSTEM, config.data_directory, log_directory):
            on_damage(path)
        copy_ledger(FILE_SYSTEM, config.data_directory, log_directory)
        for path in _list_member_files(config_path, config):
            write_file(member_directory / path.name, read_file(path), SECRET_MODE)
        # A learner started from these files without a restore then knows that its logs are lost.
        marker_path = get_start_marker_path(config_path)
        marker = marker_path.read_bytes() if is_present(marker_path) else b""
        write_file(member_directory / get_start_marker_name(config_path), marker, SECRET_MODE)
        manifest = BackupManifest(
            member_id=config.member_id,
            alliance_id=alliance.alliance_id,
            time_s=int(time.time()),
            ledger_record_count=sum(1 for _ in read_ledger(FILE_SYSTEM, log_directory)),
            log_hashes={path.name: _hash_file(path) for path in list_data_files(log_directory)},
        )
        write_json_file(staging_directory / MANIFEST_FILE_NAME, manifest, BACKUP_FORMAT)
        os.rename(staging_directory, backup_directory)
    FILE_SYSTEM.sync_directory(parent)
    return manifest


def verify_backup(backup_directory: Path) -> BackupManifest:
    manifest = read_json_file(
        backup_directory / MANIFEST_FILE_NAME, BackupManifest, BACKUP_FORMAT, BACKUP_FORMAT_1
    )
    for name in sorted({*LOG_FILE_NAMES, *manifest.log_hashes}):
        path = backup_directory / LOG_DIRECTORY_NAME / name
        if _hash_file(path) != manifest.log_hashes.get(name):
            raise BackupError(f"{path} is damaged: its SHA-256 differs from the manifest")
    return manifest


def list_data_files(directory: Path) -> list[Path]:
    paths = FILE_SYSTEM.list_files(directory)
    names = (*LOG_FILE_NAMES, CHECKPOINT_FILE_NAME, RENEWALS_FORMAT.file_name)
    return [path for path in paths if path.name in names or path.match(SEGMENT_PATTERN)]


def _list_member_files(config_path: Path, config: MemberConfig) -> set[Path]:
    paths = {
        config_path,
        config.alliance_path,
        config.key_path,
        config.certificate_path,
        *filter(None, (config.api_key_path, config.api_certificate_path)),
    }
    card_path = get_card_path(config_path.parent, config.member_id)
    if is_present(card_path):
        paths.add(card_path)
        for certificate in load_card(card_path).certificates:  # Two during a key rotation.
            paths.update(filter(is_present, get_key_paths(config_path.parent, certificate)))
    paths = {path.absolute() for path in paths}
    if len({path.name for path in paths}) < len(paths):
        raise BackupError(f"{config_path}: two of the files that it names have the same base name")
    return paths


def _hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
