"""Times are float64, ids uint64 and indexes uint16. journal/watermark.md has the measured gain."""

def mask_times(
    times: bytes, start_times: bytes, ids: bytes, after: float, until: float, /
) -> tuple[bytes, int]:
    """Return `times` with a NaN for each masked row (see `encode_fenced_time`), and their number.

    A row is kept if its id is not 0, `after < start_time` and `after < time <= until`.
    """

def classify_rows(labels: bytes, times: bytes, limit: float, /) -> bytes:
    """Return `3 * label`, plus 0 for a time after `limit`, 1 for another time, and 2 for NaN."""

def find_time_range(times: bytes, /) -> tuple[float, float, bool]:
    """Return the earliest and the latest time that is not NaN, and whether any is NaN."""

def count_outcomes(groups: bytes, times: bytes, /) -> tuple[tuple[int, ...], float]:
    """Return the row count of each `RowOutcome`, and the earliest late time, or infinity."""

def apply_rules(
    rules: bytes,
    classes: bytes,
    flags: bytes,
    times: bytes,
    ids: bytes,
    indexes: bytes,
    labels: bytes,
    field_count: int,
    /,
) -> tuple[bytes, bytes, bytes, int]:
    """Return the groups, the training labels, the scheduled rows as packed records, and the number
    of rows with `CONTENT_CHANGED`.

    `rules[row_class, flags % FLAG_SET_COUNT]` is a row's group and training label.
    """

def are_rows_sorted(rows: bytes | memoryview, row_bytes: int, /) -> bool:
    """Return whether the times with which the packed records begin never decrease."""
