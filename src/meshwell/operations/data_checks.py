"""Read-only checks of the logs in a data directory or a backup."""

import collections
from pathlib import Path

from meshwell.config import MemberConfig, load_member_alliance
from meshwell.core import LearnerSettings, LedgerRecord, decode_ledger_record, read_start_marker
from meshwell.core.ownership import check_stored_identity
from meshwell.core.recovery import get_identity
from meshwell.storage import (
    CorruptionError,
    FileSystem,
    LocalFileSystem,
    read_ledger,
    salvage_ledger,
)
from meshwell.storage.ledger_merge import unwrap_record
from meshwell.storage.salvage_file_system import SalvageFileSystem

FILE_SYSTEM, SALVAGE_FILE_SYSTEM = LocalFileSystem(), SalvageFileSystem()


def check_owner(
    config: MemberConfig, directory: Path, file_system: FileSystem = FILE_SYSTEM
) -> None:
    identity = get_identity(LearnerSettings.from_config(config), load_member_alliance(config))
    check_stored_identity(file_system, directory, identity)


def verify_ledger(directory: Path) -> None:
    """Verify the hash chain, and decode every record. An unreadable sector is corruption."""
    renewals: list[bytes] = []
    for data in [*read_ledger(SALVAGE_FILE_SYSTEM, directory, renewals), *renewals]:
        decode_ledger_record(unwrap_record(data))


def read_newest_records(directory: Path) -> list[LedgerRecord]:
    """Return the newest readable record, if any, of a ledger that may be damaged or absent."""
    newest_data = collections.deque(salvage_ledger(SALVAGE_FILE_SYSTEM, directory), maxlen=1)
    return [decode_ledger_record(unwrap_record(data)) for data in newest_data]


def salvage_start_marker(marker_path: Path) -> list[LedgerRecord] | None:
    """Return the marker's record, if it has one, or None if every copy of it is damaged."""
    try:
        return read_start_marker(SALVAGE_FILE_SYSTEM, marker_path)
    except CorruptionError:
        return None
