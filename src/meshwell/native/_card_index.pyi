"""Rows have HISTORY_DTYPE. journal/arrival-path.md has the measured gain."""

from meshwell.storage.transaction_segments import Rows

def append_rows(
    buckets: dict[int, bytearray],
    cache: list[bytearray | None],
    history: Rows,
    start_s: float,
    bucket_limit: int,
    interval_bytes: int,
    /,
) -> tuple[int, set[int]]:
    """Append each row from `start_s` on to its bucket, if that is below `bucket_limit`.

    Return their number, and the buckets whose size has reached a multiple of `interval_bytes`.
    An item of `cache` is None or the object in `buckets`. This call fills the items that it uses.
    """

def copy_card_rows(buckets: dict[int, bytearray], cards: Rows, result: bytearray, /) -> None:
    """Append to `result` the rows of each of the sorted uint64 `cards`, in their bucket's order."""
