"""Predicts the disk and the peak memory that a learner needs at its declared rate."""

import shutil
from contextlib import suppress
from typing import Any

from meshwell.config import Alliance, MemberConfig
from meshwell.config.member import DAY_S
from meshwell.features import RowKind
from meshwell.local_features.card_index import INDEXED_ROW_BYTES, MAX_INDEXED_ROW_COUNT
from meshwell.local_features.model import INDEXED_DAY_COUNT, MAX_FULLY_INDEXED_ROW_COUNT
from meshwell.local_features.rows import Layout
from meshwell.local_features.sampling import MAX_CONTROL_COUNT
from meshwell.node.served_models import HISTORY_FILE_NAME
from meshwell.operations.findings import OK, WARNING, Finding
from meshwell.privacy.id_retention import IdRetention
from meshwell.privacy.row_buffer import create_row_dtype
from meshwell.storage.segments import SEGMENT_PATTERN
from meshwell.storage.transaction_segments import MAX_DATA_FILE_COUNT, create_transaction_dtype

# From `benchmarks/id_store.py replay`, per id of the retention period and one more day.
DISK_BYTES_PER_ID, MEMORY_BYTES_PER_ID = 16.4, 1.42
# From `benchmarks/card_costs.py`: a learner without card history, and a row of the trees' sample.
PROCESS_BYTES, BYTES_PER_FITTED_ROW = 1e8, 500


def check_disk_forecast(
    config: MemberConfig, alliance: Alliance, status: dict[str, Any]
) -> Finding:
    """The feed is of the kind of which the running learner has received most rows."""
    kinds = RowKind.TRANSACTIONS, RowKind.LABELLED
    kind = max(kinds, key=lambda kind: sum(status["row_counts"][kind].values()))
    rate, delay_s = (
        alliance.get_member(config.member_id).declared_rate,
        status["share_delay_s"][kind],
    )
    retention_s = IdRetention(not config.has_late_reports).get_retention_s(kind)
    id_count = rate * (retention_s + DAY_S + delay_s)
    field_count = len(alliance.features.field_sizes)
    disk_bytes = (
        DISK_BYTES_PER_ID * id_count + create_row_dtype(field_count).itemsize * rate * delay_s
    )
    if is_stored := config.has_late_reports or kind is RowKind.TRANSACTIONS:
        row_bytes = create_transaction_dtype(field_count).itemsize * (1 + 1 / MAX_DATA_FILE_COUNT)
        # The horizon ends with a day, and a merge copies up to one more.
        disk_bytes += row_bytes * rate * ((config.dispute_horizon_days + 2) * DAY_S + delay_s)
    memory_bytes = PROCESS_BYTES + MEMORY_BYTES_PER_ID * id_count
    if status.get("local_features"):
        row_bytes = Layout(b"", config.local_columns[1:], field_count).create_dtype().itemsize
        day_count = max(config.dispute_horizon_days, INDEXED_DAY_COUNT) + 2
        stored_count = rate * day_count * DAY_S
        disk_bytes += row_bytes * (1 + 1 / MAX_DATA_FILE_COUNT) * stored_count
        memory_bytes += BYTES_PER_FITTED_ROW * min(stored_count, MAX_CONTROL_COUNT)
        row_count = max(
            min(rate * INDEXED_DAY_COUNT * DAY_S, MAX_INDEXED_ROW_COUNT),
            min(stored_count, MAX_FULLY_INDEXED_ROW_COUNT),
        )
        memory_bytes += 2 * INDEXED_ROW_BYTES * row_count  # A fit builds a second copy.
    message = (
        f"{rate:g} rows/s of kind {kind} will need {disk_bytes / 1e9:.2f} GB of disk and "
        f"{memory_bytes / 1e9:.2f} GB of memory"
    )
    if is_stored:
        message += f" with dispute_horizon_days = {config.dispute_horizon_days}"
    message += f"; the model history takes up to {config.model_history_mb} MB more"
    if kind is RowKind.LABELLED and config.has_late_reports:
        message += "; a feed without fraud reports needs far less with has_late_reports = false"
    directory = config.data_directory
    available_bytes = max(0, shutil.disk_usage(directory).free - config.model_history_mb * 10**6)
    for path in (*directory.glob(SEGMENT_PATTERN), directory / HISTORY_FILE_NAME):
        with suppress(FileNotFoundError):  # The learner has removed it meanwhile.
            available_bytes += path.stat().st_size
    if disk_bytes > available_bytes:
        return Finding(
            WARNING, "capacity", f"{available_bytes / 1e9:.1f} GB are available, but {message}"
        )
    return Finding(OK, "capacity", message)
