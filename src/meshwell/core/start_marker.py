"""The start marker: a ledger record outside the data directory, so that the spend outlives it.

It also tells a wipe from a first start, so that a wiped learner serves no untrained model. No row's
privacy needs it.
"""

from pathlib import Path

from meshwell.privacy import LedgerRecord, decode_ledger_record
from meshwell.storage import CorruptionError, FileSystem, StorageError
from meshwell.storage.errors import is_write_protected
from meshwell.storage.record_file import read_record_file, salvage_record_file, write_record_file
from meshwell.storage.records import encode_record


def get_marked_values(record: LedgerRecord) -> tuple[float, ...]:
    """Return the values that no clock gives back."""
    spends = record.mu_squared, record.compute_max_mu_squared()
    return *spends, record.lost_mu_squared_cap or 0.0, record.round_offset, *record.share_delays_s


def is_marker_ahead(marker: LedgerRecord, record: LedgerRecord) -> bool:
    """Return whether the ledger's last `record` lacks the spend, offset or lost cap of `marker`."""
    if marker.reserved_round <= record.reserved_round:
        # Release 0.3.0 wrote the marker when the settings changed, before it charged them.
        return marker.mu_squared > record.mu_squared
    lacks_cap = marker.lost_mu_squared_cap not in (None, record.lost_mu_squared_cap)
    if lacks_cap and marker.wall_s > record.wall_s:  # A later restore ends that cap.
        return True
    spend = marker.compute_max_mu_squared()
    return spend > record.mu_squared or marker.round_offset > record.round_offset


def read_start_marker(file_system: FileSystem, marker_path: Path) -> list[LedgerRecord]:
    """Return the marker's record, if it has one. Raises CorruptionError if no copy is intact."""
    try:
        data = read_record_file(file_system, marker_path)
    except CorruptionError:
        if (data := salvage_record_file(file_system, marker_path)) is None:
            raise
    return [] if data is None else [decode_ledger_record(data)]


def write_start_marker(file_system: FileSystem, marker_path: Path, record: LedgerRecord) -> bool:
    """Return False if the member directory is read-only. Other failures raise StorageError."""
    try:
        write_record_file(file_system, marker_path, encode_record(record), copy_count=2)
    except StorageError as error:
        if not is_write_protected(error):
            raise
        return False
    return True
