"""Read-only checks of the logs in a data directory or a backup."""

import collections
import os
import stat
from contextlib import suppress
from pathlib import Path

from meshwell.config import MemberConfig, load_member_alliance
from meshwell.core import LearnerSettings, LedgerRecord, decode_ledger_record, read_start_marker
from meshwell.core.ownership import check_stored_identity
from meshwell.core.recovery import get_identity
from meshwell.errors import MeshwellError
from meshwell.paths import is_present
from meshwell.storage import (
    BATCH_LOG_FORMAT,
    LEDGER_FORMAT,
    CorruptionError,
    FileSystem,
    LocalFileSystem,
    StorageError,
    read_ledger,
    salvage_ledger,
)
from meshwell.storage.batch_log import CHECKPOINT_FILE_NAME
from meshwell.storage.ledger_merge import unwrap_record
from meshwell.storage.salvage_file_system import SalvageFileSystem

FILE_SYSTEM = LocalFileSystem()


def check_owner(
    config: MemberConfig, directory: Path, file_system: FileSystem = FILE_SYSTEM
) -> None:
    alliance = load_member_alliance(config)
    identity = get_identity(LearnerSettings.from_config(config), alliance)
    check_stored_identity(file_system, directory, identity, alliance.features)


def check_user(config_path: Path, directory: Path) -> None:
    """Raise unless the learner can read the files, of mode 0600, that this user would write.

    Its logs show the learner's user. The owner of `directory` does not: it may be a volume that the
    learner reaches by its group. Without logs, only root is refused, since it ignores permissions.
    """
    names = CHECKPOINT_FILE_NAME, BATCH_LOG_FORMAT.file_name, LEDGER_FORMAT.file_name
    paths = [directory / name for name in names if is_present(directory / name)][:1]
    if not paths and os.geteuid() == 0:
        paths = list(filter(is_present, (directory, config_path)))
    for path in paths:
        if (metadata := path.stat()).st_uid != os.geteuid():
            raise MeshwellError(
                f"{path} belongs to user {metadata.st_uid}, who could not read the files of user "
                f"{os.geteuid()}; run this as that user"
            )
        if (
            path == directory
            and metadata.st_mode & stat.S_IWGRP
            and metadata.st_gid != os.getegid()
        ):
            raise MeshwellError(
                f"{path} is a volume of group {metadata.st_gid}, which could not read the files of "
                "root; run this as the learner's user"
            )


def verify_ledger(directory: Path, file_system: FileSystem = FILE_SYSTEM) -> None:
    """Verify the hash chain, and decode every record."""
    renewals: list[bytes] = []
    for data in [*read_ledger(file_system, directory, renewals), *renewals]:
        decode_ledger_record(unwrap_record(data))


def read_newest_records(
    directory: Path, file_system: FileSystem = FILE_SYSTEM
) -> list[LedgerRecord]:
    """Return the newest readable record, if any, of a ledger that may be damaged or absent."""
    newest_data = collections.deque(salvage_ledger(file_system, directory), maxlen=1)
    return [decode_ledger_record(unwrap_record(data)) for data in newest_data]


def salvage_start_marker(
    marker_path: Path, file_system: FileSystem = FILE_SYSTEM
) -> list[LedgerRecord] | None:
    """Return the marker's record, if it has one, or None if every copy of it is damaged."""
    try:
        return read_start_marker(file_system, marker_path)
    except CorruptionError:
        return None


def check_read_errors(file_system: SalvageFileSystem, directory: Path, marker_path: Path) -> None:
    """Raise if failed reads indicate an outage and not a bad sector, or may hide the spend."""
    has_spend = bool(salvage_start_marker(marker_path, file_system))
    if read_newest_records(directory, file_system) and not has_spend:
        with suppress(CorruptionError):
            verify_ledger(directory, file_system)
            has_spend = True
    contents, ledger_path = file_system.partial_contents, directory / LEDGER_FORMAT.file_name
    is_outage = len(contents) > 1 or (ledger_path in contents and not any(contents[ledger_path]))
    if is_outage or (contents.keys() & {ledger_path, marker_path} and not has_spend):
        raise StorageError(
            f"cannot read {', '.join(map(str, contents))}: I/O error; try again, and if the error "
            "is permanent, move each of these files away, which gives up its records"
        )
