"""Backups: the logs and segments, a manifest of their hashes, and the member's files.

The logs are not in the layout of a member directory, so a learner cannot be started on a backup
without `meshwell restore`, which fences it.
"""

import hashlib
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from typing import Annotated

import msgspec

from meshwell.config import (
    Alliance,
    ConfigWatcher,
    MemberConfig,
    PeerTls,
    get_card_path,
    get_start_marker_name,
    get_start_marker_path,
    load_member_alliance,
    load_member_config,
    save_alliance,
)
from meshwell.config.card_signing import load_card, verify_alliance
from meshwell.config.checked_alliance import get_applied_copy_path, save_checked_copy
from meshwell.config.claim_keys import get_previous_claim_key_path
from meshwell.config.files import (
    SECRET_MODE,
    read_file,
    read_json_file,
    write_file,
    write_json_file,
)
from meshwell.config.keys import get_key_paths
from meshwell.config.member_edits import update_member_file
from meshwell.config.update_store import UpdateStore, get_update_prefix
from meshwell.core import LedgerRecord, copy_rows
from meshwell.core.start_marker import is_marker_ahead, write_start_marker
from meshwell.errors import MeshwellError
from meshwell.operations.data_checks import (
    FILE_SYSTEM,
    check_owner,
    check_read_errors,
    read_newest_records,
    salvage_start_marker,
    verify_ledger,
)
from meshwell.paths import is_directory, is_present, reserve_path
from meshwell.storage import (
    BATCH_LOG_FORMAT,
    LEDGER_FORMAT,
    RENEWALS_FORMAT,
    CorruptionError,
    copy_ledger,
)
from meshwell.storage.batch_log import CHECKPOINT_FILE_NAME, verify_batch_log
from meshwell.storage.ledger_merge import salvage_chain, salvage_entries, write_entries
from meshwell.storage.record_file import PIN_FILE_NAME, read_pin, write_record_file
from meshwell.storage.records import encode_record
from meshwell.storage.salvage_file_system import SalvageFileSystem
from meshwell.storage.segments import SEGMENT_PATTERN
from meshwell.storage.staging import create_staging_directory

BACKUP_FORMAT = "meshwell-backup/3"
# Both lack `member_hashes`, and the first has no segments.
OLDER_BACKUP_FORMATS = ("meshwell-backup/1", "meshwell-backup/2")
STAGING_PREFIX = "incomplete-meshwell-backup-"
MANIFEST_FILE_NAME = "manifest.json"
LOG_DIRECTORY_NAME = "logs"
MEMBER_DIRECTORY_NAME = "member"
LOG_FILE_NAMES = (LEDGER_FORMAT.file_name, BATCH_LOG_FORMAT.file_name)

FileName = Annotated[str, msgspec.Meta(pattern=r"^[^/\0]+$")]


class BackupError(MeshwellError):
    """A backup cannot be created or restored."""


class BackupManifest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    member_id: str
    alliance_id: str
    time_s: int
    ledger_record_count: int
    log_hashes: dict[FileName, str]  # SHA-256, checked before a restore changes anything.
    member_hashes: dict[FileName, str] = {}


def create_backup(
    config_path: Path,
    backup_directory: Path,
    on_warning: Callable[[str], object] = lambda message: None,
) -> BackupManifest:
    """Create `backup_directory` atomically. The learner may be running.

    `on_warning` gets a message for each damaged file that does not prevent a restore.
    """
    config = load_member_config(config_path)
    alliance = load_member_alliance(config)
    if not any(is_present(config.data_directory / name) for name in LOG_FILE_NAMES):
        raise BackupError(f"{config.data_directory} contains no logs: the learner has never run")
    check_owner(config, config.data_directory)
    verify_batch_log(FILE_SYSTEM, config.data_directory)
    file_system, marker_path = SalvageFileSystem(), get_start_marker_path(config_path, config)
    check_read_errors(file_system, config.data_directory, marker_path)
    markers = salvage_start_marker(marker_path, file_system)
    newest_records = read_newest_records(config.data_directory, file_system) or markers or []
    if not newest_records:
        verify_ledger(config.data_directory)
    watcher = ConfigWatcher(config_path)
    verify_alliance(alliance := watcher.alliance)
    member_paths = _list_member_files(config_path, config, alliance)
    contents = {path.name: read_file(path) for path in member_paths}
    prefix = get_update_prefix(get_start_marker_path(config_path), alliance).name
    for version, paths in UpdateStore(config_path, config, alliance).find_update_paths().items():
        contents[f"{prefix}{version}.json"] = UpdateStore.load_update(paths)
    with stage_output(backup_directory) as staging_directory:
        log_directory = staging_directory / LOG_DIRECTORY_NAME
        member_directory = staging_directory / MEMBER_DIRECTORY_NAME
        for directory in (staging_directory, log_directory, member_directory):
            FILE_SYSTEM.create_directory(directory)
        try:
            copy_pin(config.data_directory, log_directory)
        except CorruptionError as error:
            on_warning(f"{error}; the backup has no pin, so pin the model again")
        # The ledger is last, so that it reserves every round that the batch log contains.
        for path in copy_rows(FILE_SYSTEM, config.data_directory, log_directory):
            on_warning(
                f"{path} is damaged; the backup has the blocks that are intact or repairable"
            )
        try:
            verify_ledger(config.data_directory, file_system)
        except CorruptionError as error:
            on_warning(
                f"{error}; only its readable records are kept. To repair it, restore the previous "
                "backup, which may have the others, and then this one"
            )
            record = msgspec.structs.replace(newest_records[0], unfenced_producers=())
            entries = salvage_chain(file_system, config.data_directory, encode_record(record))
            write_entries(FILE_SYSTEM, log_directory, entries)
            if markers and not is_marker_ahead(markers[0], newest_records[0]):
                markers = []  # The newest record may be a renewal, which only a marker can keep.
        else:
            copy_ledger(file_system, config.data_directory, log_directory)
        check_read_errors(file_system, config.data_directory, marker_path)  # also of later reads
        for name, content in contents.items():
            write_file(member_directory / name, content, SECRET_MODE)
        if (columns := watcher.config.columns) != config.columns:  # Omitted ones stay local.
            update_member_file(member_directory / config_path.name, {"columns": columns})
        if alliance.approvers:  # A signed version may have succeeded the installed file.
            save_alliance(alliance, member_directory / config.alliance_path.name)
        save_checked_copy(
            alliance, member_directory / get_applied_copy_path(config.alliance_path).name
        )
        if markers is None:
            on_warning(f"{marker_path} is damaged; the backup has a new one from the ledger")
        # A learner started from these files without a restore then knows that its logs are lost.
        marker = (markers or newest_records or [LedgerRecord()])[0]
        write_start_marker(
            FILE_SYSTEM, member_directory / get_start_marker_name(config_path), marker
        )
        manifest = BackupManifest(
            member_id=config.member_id,
            alliance_id=alliance.alliance_id,
            time_s=int(time.time()),
            ledger_record_count=sum(1 for _ in salvage_entries(FILE_SYSTEM, log_directory)),
            log_hashes={path.name: _hash_file(path) for path in list_data_files(log_directory)},
            member_hashes={path.name: _hash_file(path) for path in member_directory.iterdir()},
        )
        write_json_file(staging_directory / MANIFEST_FILE_NAME, manifest, BACKUP_FORMAT)
        verify_backup(staging_directory)
    return manifest


@contextmanager
def stage_output(path: Path) -> Iterator[Path]:
    """Yield a path in a private directory, and rename it to `path` unless the block raises."""
    conflict = BackupError(f"{path} already exists; each backup needs a new directory or file")
    if is_present(path):
        raise conflict
    parent = path.absolute().parent
    parent.mkdir(parents=True, exist_ok=True)
    if not os.access(parent, os.W_OK):
        raise BackupError(f"cannot create {path}: {parent} is not writable")
    with create_staging_directory(parent, STAGING_PREFIX) as temporary_directory:
        yield (staged_path := temporary_directory / "backup")
        try:  # A directory replaces only an empty one, but a file would replace another backup.
            with nullcontext() if is_directory(staged_path) else reserve_path(path):
                os.rename(staged_path, path)
        except OSError as error:
            raise (conflict if is_present(path) else error) from None
    FILE_SYSTEM.sync_directory(parent)


def copy_pin(source_directory: Path, destination_directory: Path) -> None:
    if pin := read_pin(FILE_SYSTEM, source_directory):
        write_record_file(FILE_SYSTEM, destination_directory / PIN_FILE_NAME, pin)


def verify_backup(backup_directory: Path) -> None:
    """Raise unless the backup can be restored on a new machine."""
    verify_member_files(backup_directory, verify_logs(backup_directory))


def verify_logs(backup_directory: Path) -> BackupManifest:
    manifest = read_json_file(
        backup_directory / MANIFEST_FILE_NAME, BackupManifest, BACKUP_FORMAT, *OLDER_BACKUP_FORMATS
    )
    log_directory = backup_directory / LOG_DIRECTORY_NAME
    _verify_hashes(log_directory, dict.fromkeys(LOG_FILE_NAMES, "") | manifest.log_hashes)
    return manifest


def verify_member_files(backup_directory: Path, manifest: BackupManifest) -> None:
    member_directory = backup_directory / MEMBER_DIRECTORY_NAME
    _verify_hashes(member_directory, manifest.member_hashes)
    if not (marker_paths := list_start_markers(backup_directory)):
        raise BackupError(f"{member_directory} is incomplete: it has no start marker")
    try:
        config = load_member_config(member_directory / marker_paths[0].stem.removeprefix("."))
        keys = "alliance_path", "key_path", "certificate_path"
        paths = {key: member_directory / getattr(config, key).name for key in keys}
        config = msgspec.structs.replace(config, **paths)
        verify_alliance(alliance := load_member_alliance(config))
        PeerTls(config, alliance)
        check_owner(config, backup_directory / LOG_DIRECTORY_NAME)
        check_manifest(manifest, config)
    except MeshwellError as error:
        raise BackupError(f"no learner can start from {member_directory}: {error}") from None


def check_manifest(manifest: BackupManifest, config: MemberConfig) -> None:
    alliance_id = load_member_alliance(config).alliance_id
    if (manifest.member_id, manifest.alliance_id) != (config.member_id, alliance_id):
        raise BackupError(
            f"the backup is of member {manifest.member_id!r} in alliance {manifest.alliance_id!r}, "
            f"but the member file is of {config.member_id!r} in {alliance_id!r}"
        )


def find_backup_directory(directory: Path) -> Path | None:
    """Return the backup whose logs are in `directory`, even if its manifest is lost."""
    for path in (directory.absolute(), directory.resolve()):
        if path.name == LOG_DIRECTORY_NAME and (
            is_present(path.parent / MANIFEST_FILE_NAME)
            or not is_present(path / CHECKPOINT_FILE_NAME)  # which a data directory has
        ):
            return path.parent
    return None


def list_start_markers(backup_directory: Path) -> list[Path]:
    """A backup has one, which is named after its member file."""
    return sorted((backup_directory / MEMBER_DIRECTORY_NAME).glob(get_start_marker_name(Path("*"))))


def _verify_hashes(directory: Path, expected_hashes: dict[str, str]) -> None:
    for name, expected_hash in sorted(expected_hashes.items()):
        path = directory / name
        try:
            if _hash_file(path) != expected_hash:
                raise BackupError(f"{path} is damaged: its SHA-256 differs from the manifest")
        except OSError as error:
            raise BackupError(f"{path}: {error.strerror}") from None


def list_data_files(directory: Path) -> list[Path]:
    paths = FILE_SYSTEM.list_files(directory)
    names = (*LOG_FILE_NAMES, CHECKPOINT_FILE_NAME, RENEWALS_FORMAT.file_name, PIN_FILE_NAME)
    return [path for path in paths if path.name in names or path.match(SEGMENT_PATTERN)]


def _list_member_files(config_path: Path, config: MemberConfig, alliance: Alliance) -> set[Path]:
    paths = {
        config_path,
        config.alliance_path,
        config.key_path,
        config.certificate_path,
        *filter(None, (config.api_key_path, config.api_certificate_path)),
    }
    paths.update(filter(is_present, [get_previous_claim_key_path(config.key_path)]))
    # During a key rotation, the card and the roster may each list a key that the other lacks.
    certificates = alliance.get_member(config.member_id).certificates
    card_path = get_card_path(config_path.parent, config.member_id)
    if is_present(card_path):
        paths.add(card_path)
        certificates += load_card(card_path).certificates
    for certificate in certificates:
        paths.update(filter(is_present, get_key_paths(config_path.parent, certificate)))
    paths = {path.absolute() for path in paths}
    if len({path.name for path in paths}) < len(paths):
        raise BackupError(f"{config_path}: two of the files that it names have the same base name")
    return paths


def _hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
