"""Features of a row that depend on its card's earlier rows, or on its merchant's known frauds.

Training and scoring call the same functions. The result depends on the set of rows with an earlier
`event_time`, and not on the order of their arrival.
"""

import math
from collections.abc import Iterable
from itertools import pairwise

import numpy as np

from meshwell.arrays import Float32Array, Float64Array
from meshwell.local_features.rows import CARD_MASK, DAY_S, SOURCE_MASK
from meshwell.native import _local_features
from meshwell.storage.transaction_segments import Rows

HISTORY_DAY_COUNT = 30
# `tag` has more bits of the id, which tell apart two rows with one key.
HISTORY_DTYPE = np.dtype(
    [("key", "<u8"), ("time_s", "<f8"), ("amount", "<f4"), ("merchant", "<u2"), ("tag", "<u2")]
)
ROW_BYTES = f"V{HISTORY_DTYPE.itemsize}"
# Of the card's latest 256 rows. "usual" is from 30 days to 24 hours earlier, so that a burst
# cannot change it. Amounts are those above 0.
HISTORY_FEATURES = (
    *("count_24h", "usual_count", "count_1h", "gap_s", "previous_amount", "mean_amount_24h"),
    *("usual_amount", "amount_ratio", "amount_ratio_24h", "max_amount_ratio_7d"),
    *("amount_over_usual_max", "amount_deviations", "merchant_count_24h", "usual_merchant_count"),
)
FRAUD_WINDOWS_S = 14 * DAY_S, 30 * DAY_S
MAX_INDEXED_ROW_COUNT = 50_000_000  # 1.2 GB. Further cards are scored without local features.
MAX_SCORED_ROW_COUNT, MAX_SCORED_CARD_ROW_COUNT = 1_000_000, 512
MAX_FEED_LAG_S = 10 * DAY_S  # A scored row this far behind the newest ingested one expires.
MAX_COPY_LEAD_S = 3_600  # of a scored row's time over that of its ingested copy


def select_history(rows: Rows, merchant_field: int) -> Rows:
    history = np.empty(len(rows), HISTORY_DTYPE)
    history["key"] = rows["key"] | SOURCE_MASK
    history["time_s"], history["amount"] = rows["time_s"], rows["amount"]
    history["merchant"], history["tag"] = rows["indexes"][:, merchant_field], rows["id"] % 2**16
    return history


def compute_history(queries: Rows, history: Rows) -> Float32Array:
    """Return the HISTORY_FEATURES of `queries`. `history` has each row once, in any order."""
    features = np.empty((len(queries), len(HISTORY_FEATURES)), np.float32)
    order = np.lexsort((history["key"], history["time_s"], history["key"] >> 24))
    _local_features.compute_history(queries, history.take(order), CARD_MASK, features)
    return features


def count_covered_days(times_s: Float64Array, days: Iterable[float]) -> Float64Array:
    """Return how many of the 30 days before each time are among the `days` that have rows."""
    starts, ends = np.searchsorted(sorted(days), times_s // DAY_S - [[HISTORY_DAY_COUNT], [0]])
    return np.asarray(ends - starts, np.float64)


class MerchantFrauds:
    """Counts a merchant's frauds in each of FRAUD_WINDOWS_S that were known at a row's time."""

    def __init__(self, frauds: Rows) -> None:
        self._bounds = []
        for window_s in FRAUD_WINDOWS_S:
            rows = frauds[frauds["known_s"] < frauds["time_s"] + window_s]
            times_s = np.maximum(rows["known_s"], rows["time_s"]), rows["time_s"] + window_s
            self._bounds.append([np.sort(rows["merchant"] * 2.0**34 + x) for x in times_s])

    def count_frauds(self, merchants: Rows, times_s: Float64Array) -> list[Float64Array]:
        keys = merchants * 2.0**34 + times_s
        return [
            1.0 * starts.searchsorted(keys) - ends.searchsorted(keys)
            for starts, ends in self._bounds
        ]


class CardIndex:
    """The rows from `start_s` on with keys below `key_limit`, by card, as HISTORY_DTYPE."""

    def __init__(self, start_s: float = -math.inf) -> None:
        self.cards: dict[int, bytes] = {}
        self.days: set[float] = set()  # on which there are rows
        self.row_count, self.start_s, self.key_limit = 0, start_s, 2**64

    def add_cards(self, history: Rows) -> None:
        """Add all rows of further cards, in the order of their keys."""
        if self.row_count < MAX_INDEXED_ROW_COUNT:
            self.add_rows(history[history["time_s"] >= self.start_s])
        elif len(history):
            self.key_limit = min(self.key_limit, int(history["key"][0]) & CARD_MASK)

    def add_rows(self, history: Rows, max_earlier_row_count: int = 2**32) -> None:
        history = history.take((history["key"] >> 24).argsort(kind="stable"))
        cards, starts = np.unique(history["key"] >> 24, return_index=True)
        data, size = history.tobytes(), HISTORY_DTYPE.itemsize
        bounds = pairwise([*(size * starts).tolist(), len(data)])
        for card, (start, end) in zip(cards.tolist(), bounds, strict=True):
            if not (old := self.cards.get(card, b"")).endswith(data[start:end]):
                self.cards[card] = new = old[-max_earlier_row_count * size :] + data[start:end]
                self.row_count += (len(new) - len(old)) // size
        self.days.update((history["time_s"] // DAY_S).tolist())

    def get_rows(self, cards: Iterable[int]) -> Rows:
        return np.frombuffer(b"".join([self.cards.get(card, b"") for card in cards]), HISTORY_DTYPE)


def select_pending_rows(scored: Rows, ingested: Rows) -> Rows:
    """Return the scored rows that are after their card's last ingested row, and no copy of it."""
    rows = ingested[ingested["time_s"] >= scored["time_s"].min(initial=np.inf) - MAX_COPY_LEAD_S]
    if not len(rows):
        return scored
    rows = rows.take(np.lexsort((rows["time_s"], rows["key"] >> 24)))
    last = rows.take((rows["key"] >> 24).searchsorted(scored["key"] >> 24, "right") - 1)
    end_s = last["time_s"] + MAX_COPY_LEAD_S * (last["amount"] == scored["amount"])
    return scored.compress((last["key"] >> 24 != scored["key"] >> 24) | (scored["time_s"] > end_s))


class CardHistory:
    """What a score sees: the ingested rows, and the scored ones that their card's feed lacks.

    Without the latter, a nightly feed would hide today's burst. They never train a model.
    """

    def __init__(self, scored_rows: Rows, newest_time_s: float) -> None:
        self.newest_time_s = newest_time_s
        self.indexes = [CardIndex()]  # that of the last fit, and then those of later rows
        self._scored = CardIndex()
        self._scored.add_rows(scored_rows)

    def start_index(self) -> None:
        """Call when a scan of the store starts. After a failed one, the last index still serves."""
        self.indexes[2:] = self.indexes[2:] or [CardIndex()]

    def replace_index(self, index: CardIndex) -> None:
        self.indexes[:-1] = [index]

    def add_rows(self, history: Rows, arrival_s: float) -> None:
        newest_time_s = min(arrival_s, float(history["time_s"].max(initial=0)))
        self.newest_time_s = max(self.newest_time_s, newest_time_s)
        self.indexes[-1].add_rows(history)
        if cards := self._scored.cards.keys() & (history["key"] >> 24).tolist():
            scored = self._scored.get_rows(cards)
            self._scored.row_count -= len(scored)
            for card in cards:
                del self._scored.cards[card]
            self._scored.add_rows(select_pending_rows(scored, history))

    def add_scored_rows(self, history: Rows) -> bool:
        """Return False if no more fit, so that later scores would lack them."""
        history = history[history["time_s"] > self.newest_time_s - MAX_FEED_LAG_S]
        history = select_pending_rows(history, self._get_ingested_rows(history))
        known_rows = self._scored.get_rows(set((history["key"] >> 24).tolist()))
        history = history[~np.isin(history.view(ROW_BYTES), known_rows.view(ROW_BYTES))]
        if is_complete := not len(history) or self._scored.row_count < MAX_SCORED_ROW_COUNT:
            self._scored.add_rows(history, MAX_SCORED_CARD_ROW_COUNT)
        return is_complete

    def remove_scored_rows(self) -> Rows:
        """Free the scored rows that have expired, and return the others."""
        rows = np.frombuffer(b"".join(self._scored.cards.values()), HISTORY_DTYPE)
        rows = rows[rows["time_s"] > self.newest_time_s - MAX_FEED_LAG_S]
        if 2 * len(rows) < self._scored.row_count:
            self._scored = CardIndex()
            self._scored.add_rows(rows)
        return rows

    def _get_ingested_rows(self, queries: Rows, *batch: CardIndex) -> Rows:
        cards = set((queries["key"] >> 24).tolist())
        parts = [index.get_rows(cards).tobytes() for index in (*batch, *self.indexes)]
        return np.frombuffer(b"".join(parts), HISTORY_DTYPE)

    def compute_features(
        self, queries: Rows, *batch: CardIndex
    ) -> tuple[Float32Array, Float64Array]:
        """Return the results of `compute_history`, and of `count_covered_days` or -1 if unknown.

        The rows of `batch` count as ingested.
        """
        cards, times_s = set((queries["key"] >> 24).tolist()), queries["time_s"]
        scored, first = self._scored.get_rows(cards), self.indexes[0]
        ingested = self._get_ingested_rows(queries, *batch)
        scored = scored[scored["time_s"] > self.newest_time_s - MAX_FEED_LAG_S]
        scored = select_pending_rows(scored, ingested)
        rows = np.frombuffer(scored.tobytes() + ingested.tobytes(), HISTORY_DTYPE)[::-1]
        identities = rows["key"] ^ rows["tag"].astype(np.uint64) << 48
        rows = rows.take(np.unique(identities, return_index=True)[1])  # the last copy of each
        is_recent = rows["time_s"] > times_s.min() - HISTORY_DAY_COUNT * DAY_S
        features = compute_history(queries, rows.compress(is_recent))
        days = self._scored.days.union(*(index.days for index in (*batch, *self.indexes)))
        day_counts = count_covered_days(times_s, days)
        is_known = times_s - HISTORY_DAY_COUNT * DAY_S >= first.start_s
        return features, np.where(is_known & (queries["key"] < first.key_limit), day_counts, -1)
