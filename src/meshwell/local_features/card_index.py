"""Cards' rows in memory. No operation takes time in proportion to all rows, or to one card's."""

import math
from collections.abc import Iterable

import numpy as np

from meshwell.local_features.rows import CARD_MASK, SOURCE_MASK, select_latest_rows
from meshwell.native import _card_index, _local_features
from meshwell.storage.transaction_segments import Rows

# `tag` has more bits of the id, which tell apart two rows with one key.
HISTORY_DTYPE = np.dtype(
    [("key", "<u8"), ("time_s", "<f8"), ("amount", "<f4"), ("merchant", "<u2"), ("tag", "<u2")]
)
BUCKET_SHIFT, BUCKET_COUNT = 48, 2**16  # A bucket has the keys with equal leading bits.
INDEXED_ROW_BYTES = 28  # measured, with the unused capacity of the buckets
MAX_INDEXED_ROW_COUNT = 50_000_000  # 1.4 GB. Further cards are scored without local features.
MAX_CARD_ROW_COUNT = 1_024  # Only a card's latest rows stay.
MIN_CACHED_BUCKET_COUNT = 4_096  # The cache takes 0.5 MB, so a small index has none.
TRIM_INTERVAL_BYTES = 256 * HISTORY_DTYPE.itemsize  # of a bucket's growth


def select_history(rows: Rows, merchant_field: int) -> Rows:
    history = np.empty(len(rows), HISTORY_DTYPE)
    history["key"] = rows["key"] | SOURCE_MASK
    history["time_s"], history["amount"] = rows["time_s"], rows["amount"]
    history["merchant"], history["tag"] = rows["indexes"][:, merchant_field], rows["id"] % 2**16
    return history


def join_rows(parts: Iterable[bytes | bytearray]) -> Rows:
    return np.frombuffer(b"".join(parts), HISTORY_DTYPE)


def select_last_copies(history: Rows) -> Rows:
    identities = history["key"] ^ history["tag"].astype(np.uint64) << 48
    if ((sorted_identities := np.sort(identities))[1:] != sorted_identities[:-1]).all():
        return history  # A stable sort takes ten times as long.
    last_indexes = len(history) - 1 - np.unique(identities[::-1], return_index=True)[1]
    return history.take(np.sort(last_indexes))


def sort_history(history: Rows) -> Rows:
    """Return the rows by card and time. It is fastest if they are almost in that order."""
    rows: Rows = history.take((history["key"] >> 24).argsort(kind="stable"))
    _local_features.sort_cards(rows, CARD_MASK)
    return rows


def list_buckets(rows: Rows) -> set[int]:
    return set((rows["key"] >> BUCKET_SHIFT).tolist())


def get_card_rows(indexes: Iterable["CardIndex"], queries: Rows) -> Rows:
    """Return the rows of the cards of `queries`, each card's copies in the order of arrival."""
    cards, data = queries["key"] >> 24, bytearray()
    cards.sort()
    for index in indexes:
        _card_index.copy_card_rows(index.buckets, cards, data)
    return np.frombuffer(data, HISTORY_DTYPE)


class CardIndex:
    """The rows from `start_s` on in the buckets below `bucket_limit`, as HISTORY_DTYPE."""

    def __init__(self, start_s: float = -math.inf, bucket_limit: int = BUCKET_COUNT) -> None:
        self.buckets: dict[int, bytearray] = {}
        self._cache: list[bytearray | None] = []  # of `buckets`, with fewer memory accesses
        self.row_count, self.start_s, self.bucket_limit = 0, start_s, bucket_limit

    def add_cards(self, history: Rows) -> None:
        """Add all rows of further cards, in the order of their keys."""
        self.add_rows(sort_history(history))
        while self.row_count > MAX_INDEXED_ROW_COUNT:
            self.remove_last_bucket()

    def add_rows(self, history: Rows) -> None:
        if len(self.buckets) >= MIN_CACHED_BUCKET_COUNT and not self._cache:
            self._cache = [None] * BUCKET_COUNT
        row_count, grown_buckets = _card_index.append_rows(
            self.buckets, self._cache, history, self.start_s, self.bucket_limit, TRIM_INTERVAL_BYTES
        )
        self.row_count += row_count
        for bucket in grown_buckets:
            if len(self.buckets[bucket]) > MAX_CARD_ROW_COUNT * HISTORY_DTYPE.itemsize:
                rows = join_rows([self.buckets[bucket]])
                latest_rows = select_latest_rows(select_last_copies(rows), MAX_CARD_ROW_COUNT)
                self.buckets[bucket][:] = latest_rows.tobytes()
                self.row_count -= len(rows) - len(latest_rows)

    def take_rows(self, buckets: Iterable[int]) -> Rows:
        rows = join_rows([self._pop_bucket(bucket) for bucket in buckets if bucket in self.buckets])
        self.row_count -= len(rows)
        return rows

    def remove_last_bucket(self) -> int:
        """Return the number of its rows. No later row enters it."""
        self.bucket_limit -= 1
        return len(self.take_rows([self.bucket_limit]))

    def remove_rows(self) -> None:
        """Free one bucket at a time, so that other threads run meanwhile."""
        self._cache = []
        while self.buckets:
            self.buckets.popitem()

    def _pop_bucket(self, bucket: int) -> bytearray:
        if self._cache:
            self._cache[bucket] = None
        return self.buckets.pop(bucket)
