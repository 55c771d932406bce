"""Cards' rows in memory. No operation takes time in proportion to all rows, or to one card's."""

import math
from collections.abc import Iterable
from itertools import pairwise

import numpy as np

from meshwell.local_features.rows import SOURCE_MASK, select_latest_rows
from meshwell.storage.transaction_segments import Rows

# `tag` has more bits of the id, which tell apart two rows with one key.
HISTORY_DTYPE = np.dtype(
    [("key", "<u8"), ("time_s", "<f8"), ("amount", "<f4"), ("merchant", "<u2"), ("tag", "<u2")]
)
BUCKET_SHIFT, BUCKET_COUNT = 48, 2**16  # A bucket has the keys with equal leading bits.
MAX_INDEXED_ROW_COUNT = 50_000_000  # 1.2 GB. Further cards are scored without local features.
MAX_CARD_ROW_COUNT = 1_024  # Only a card's latest rows stay.
TRIM_INTERVAL_BYTES = 256 * HISTORY_DTYPE.itemsize  # of a bucket's growth


def select_history(rows: Rows, merchant_field: int) -> Rows:
    history = np.empty(len(rows), HISTORY_DTYPE)
    history["key"] = rows["key"] | SOURCE_MASK
    history["time_s"], history["amount"] = rows["time_s"], rows["amount"]
    history["merchant"], history["tag"] = rows["indexes"][:, merchant_field], rows["id"] % 2**16
    return history


def join_rows(parts: Iterable[bytes]) -> Rows:
    return np.frombuffer(b"".join(parts), HISTORY_DTYPE)


def select_last_copies(history: Rows) -> Rows:
    identities = history["key"] ^ history["tag"].astype(np.uint64) << 48
    return history.take(len(history) - 1 - np.unique(identities[::-1], return_index=True)[1])


def list_buckets(rows: Rows) -> set[int]:
    return set((rows["key"] >> BUCKET_SHIFT).tolist())


class CardIndex:
    """The rows from `start_s` on in the buckets below `bucket_limit`, as HISTORY_DTYPE."""

    def __init__(self, start_s: float = -math.inf, bucket_limit: int = BUCKET_COUNT) -> None:
        self.buckets: dict[int, bytes] = {}
        self.row_count, self.start_s, self.bucket_limit = 0, start_s, bucket_limit

    def add_cards(self, history: Rows) -> None:
        """Add all rows of further cards, in the order of their keys."""
        self.add_rows(history)
        while self.row_count > MAX_INDEXED_ROW_COUNT:
            self.remove_last_bucket()

    def add_rows(self, history: Rows) -> None:
        buckets, size = history["key"] >> BUCKET_SHIFT, HISTORY_DTYPE.itemsize
        order = np.flatnonzero((buckets < self.bucket_limit) & (history["time_s"] >= self.start_s))
        order = order[buckets[order].astype(np.uint16).argsort(kind="stable")]
        buckets, starts = np.unique(buckets[order], return_index=True)
        data = history.take(order).tobytes()
        bounds = pairwise([*(size * starts).tolist(), len(data)])
        for bucket, (start, end) in zip(buckets.tolist(), bounds, strict=True):
            new = (old := self.buckets.get(bucket, b"")) + data[start:end]
            is_trim_due = len(new) // TRIM_INTERVAL_BYTES > len(old) // TRIM_INTERVAL_BYTES
            if is_trim_due and len(new) > MAX_CARD_ROW_COUNT * size:
                rows = select_last_copies(join_rows([new]))
                new = select_latest_rows(rows, MAX_CARD_ROW_COUNT).tobytes()
            self.buckets[bucket] = new
            self.row_count += (len(new) - len(old)) // size

    def get_rows(self, queries: Rows) -> Rows:
        """Return the rows of the cards of `queries`, each card's copies in the order of arrival."""
        rows = join_rows([self.buckets.get(bucket, b"") for bucket in list_buckets(queries)])
        if not len(rows):
            return rows
        cards, row_cards = np.sort(queries["key"] >> 24), rows["key"] >> 24
        return rows.compress(cards.take(cards.searchsorted(row_cards), mode="clip") == row_cards)

    def take_rows(self, buckets: Iterable[int]) -> Rows:
        rows = join_rows([self.buckets.pop(bucket, b"") for bucket in buckets])
        self.row_count -= len(rows)
        return rows

    def remove_last_bucket(self) -> int:
        """Return the number of its rows. No later row enters it."""
        self.bucket_limit -= 1
        row_count = len(self.buckets.pop(self.bucket_limit, b"")) // HISTORY_DTYPE.itemsize
        self.row_count -= row_count
        return row_count
