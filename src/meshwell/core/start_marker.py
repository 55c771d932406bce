"""The start marker: a ledger record outside the data directory, so that the spend outlives it.

It also tells a wipe from a first start, so that a wiped learner serves no untrained model. If
an image of the machine omits it, it also shows the settings of the process that the image lost.
"""

import operator
from pathlib import Path

from meshwell.migrations import decode_ledger_record
from meshwell.privacy import LedgerRecord
from meshwell.storage import CorruptionError, FileSystem
from meshwell.storage.record_file import read_record_file, salvage_record_file, write_record_file
from meshwell.storage.records import encode_record

# Over `agreed_time_s`, at the default round interval. A longer interval only reveals more losses.
MAX_RESERVATION_LEAD_S = 7.0


def get_marked_values(record: LedgerRecord) -> tuple[float, ...]:
    """Return the values that no clock gives back."""
    spends = record.mu_squared, record.compute_max_mu_squared()
    return *spends, record.lost_mu_squared_cap or 0.0, record.round_offset, *record.share_delays_s


def _has_shorter_delay(marker: LedgerRecord, record: LedgerRecord) -> bool:
    """A delay that was raised again has left a watermark beyond the reservation under `record`."""
    end_s = marker.agreed_time_s + MAX_RESERVATION_LEAD_S
    pairs = zip(record.watermarks_s, record.share_delays_s, strict=True)
    max_watermarks_s = (max(watermark_s, end_s - delay_s) for watermark_s, delay_s in pairs)
    is_shorter = any(map(operator.lt, marker.share_delays_s, record.share_delays_s))
    return (is_shorter and any(marker.share_delays_s)) or any(
        map(operator.gt, marker.watermarks_s, max_watermarks_s)
    )


def is_marker_ahead(marker: LedgerRecord, record: LedgerRecord) -> bool:
    """Return whether the ledger's last `record` lacks a spend, offset, cap or delay of `marker`."""
    if marker.reserved_round >= record.reserved_round and _has_shorter_delay(marker, record):
        return True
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


def write_start_marker(file_system: FileSystem, marker_path: Path, record: LedgerRecord) -> None:
    write_record_file(file_system, marker_path, encode_record(record), copy_count=2)
