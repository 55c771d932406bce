"""Features of a row that depend on its card's earlier rows, or on its merchant's known frauds.

Training and scoring call the same functions. The result depends on the set of rows with an earlier
`event_time`, and not on the order of their arrival.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from itertools import islice
from typing import NamedTuple

import numpy as np

from meshwell.arrays import Float32Array, Float64Array, IntArray
from meshwell.local_features.card_index import (
    BUCKET_COUNT,
    BUCKET_SHIFT,
    HISTORY_DTYPE,
    MAX_CARD_ROW_COUNT,
    MAX_INDEXED_ROW_COUNT,
    CardIndex,
    get_card_rows,
    join_rows,
    list_buckets,
    select_last_copies,
    sort_history,
)
from meshwell.local_features.coverage import HISTORY_DAY_COUNT, count_cards, find_covered_days
from meshwell.local_features.rows import CARD_MASK, DAY_S, compute_event_days
from meshwell.native import _local_features
from meshwell.storage.transaction_segments import Rows

HISTORY_ROW_COUNT = 256  # as in _local_features.c
ROW_BYTES = f"V{HISTORY_DTYPE.itemsize}"
# Of the card's latest 256 rows. "usual" is from 30 days to 24 hours earlier, so that a burst
# cannot change it. Amounts are those above 0.
HISTORY_FEATURES = (
    *("count_24h", "usual_count", "count_1h", "gap_s", "previous_amount", "mean_amount_24h"),
    *("usual_amount", "amount_ratio", "amount_ratio_24h", "max_amount_ratio_7d"),
    *("amount_over_usual_max", "amount_deviations", "merchant_count_24h", "usual_merchant_count"),
)
FRAUD_WINDOWS_S = 14 * DAY_S, 30 * DAY_S
MAX_SCORED_ROW_COUNT = 1_000_000
SWEPT_BUCKET_COUNT = 64  # per batch, whose expired scored rows are freed
MAX_STEP_BYTES = 20_000 * HISTORY_DTYPE.itemsize  # of the buckets that a step of a request reads
MAX_FEED_LAG_S = 10 * DAY_S  # A scored row this far behind the newest ingested one expires.
MAX_COPY_LEAD_S = 3_600  # of a scored row's time over that of its ingested copy


def compute_history(
    queries: Rows, history: Rows, covered_days: IntArray, max_later_count: int
) -> Float32Array:
    """Return the HISTORY_FEATURES of `queries`. `history` has each row once, in any order.

    It has only a card's latest rows. So all features are NaN for a query whose card has over
    `max_later_count` rows from its time on.
    """
    features = np.full((len(queries), len(HISTORY_FEATURES)), np.nan, np.float32)
    rows, days = sort_history(history), covered_days.astype(np.int64)
    _local_features.compute_history(queries, rows, days, CARD_MASK, max_later_count, features)
    return features


class MerchantFrauds:
    """Counts a merchant's frauds in each of FRAUD_WINDOWS_S that were known at a row's time."""

    def __init__(self, frauds: Rows) -> None:
        self._bounds = []
        times_s, known_s = frauds["time_s"].copy(), frauds["known_s"].copy()
        bases = frauds["merchant"] * 2.0**34
        for window_s in FRAUD_WINDOWS_S:
            is_counted = known_s < times_s + window_s
            bounds_s = np.maximum(known_s, times_s), times_s + window_s
            self._bounds.append([np.sort((bases + x)[is_counted]) for x in bounds_s])

    def count_frauds(self, merchants: Rows, times_s: Float64Array) -> Float32Array:
        keys = merchants * 2.0**34 + times_s
        keys, counts = keys[order := keys.argsort()], np.empty((2, len(keys)), "f4")
        for window_counts, (starts, ends) in zip(counts, self._bounds, strict=True):
            window_counts[order] = starts.searchsorted(keys) - ends.searchsorted(keys)
        return counts


def select_pending_rows(scored: Rows, ingested: Rows) -> Rows:
    """Return the scored rows that are after their card's last ingested row, and no copy of it."""
    rows = ingested[ingested["time_s"] >= scored["time_s"].min(initial=np.inf) - MAX_COPY_LEAD_S]
    if not len(rows):
        return scored
    rows = rows.take(np.lexsort((rows["time_s"], rows["key"] >> 24)))
    last = rows.take((rows["key"] >> 24).searchsorted(scored["key"] >> 24, "right") - 1)
    end_s = last["time_s"] + MAX_COPY_LEAD_S * (last["amount"] == scored["amount"])
    return scored.compress((last["key"] >> 24 != scored["key"] >> 24) | (scored["time_s"] > end_s))


class ArrivingRows(NamedTuple):
    """The rows of a batch that is scored before it is ingested."""

    card_index: CardIndex
    card_counts: Counter[int]


class CardHistory:
    """What a score sees: the ingested rows, and the scored ones that their card's feed lacks.

    Without the latter, a nightly feed would hide today's burst. They never train a model.
    """

    def __init__(
        self, scored_rows: Rows, newest_time_s: float, card_counts: dict[int, int]
    ) -> None:
        self.newest_time_s = newest_time_s
        # That of the last scan of the store, which has no card before the first. Then later rows.
        self.indexes = [CardIndex(bucket_limit=0), CardIndex()]
        # By day. Until the next scan, an ingested card counts once for each of its batches.
        self.card_counts, self._scored_card_counts = Counter(card_counts), Counter[int]()
        self._scored = CardIndex()
        self._update_scored_rows((), lambda _: scored_rows)

    @property
    def bucket_limit(self) -> int:
        return min(index.bucket_limit for index in self.indexes)

    @property
    def row_count(self) -> int:
        return sum(index.row_count for index in self.indexes)

    def start_index(self) -> None:
        """Call when a scan of the store starts. After a failed one, the last index still serves."""
        self.indexes[2:] = self.indexes[2:] or [CardIndex()]

    def replace_index(self, index: CardIndex) -> None:
        self.indexes[:-1] = [index]

    def limit_newest_time(self, wall_s: float) -> None:
        """Call with the present time, so that a row from a fast clock expires no scored row."""
        self.newest_time_s = min(self.newest_time_s, wall_s)

    def add_rows(self, history: Rows, arrival_s: float) -> None:
        self.newest_time_s = max(self.newest_time_s, float(history["time_s"].max(initial=0)))
        self.limit_newest_time(arrival_s)
        self.indexes[-1].add_rows(history)
        self.card_counts.update(count_cards(history))
        excess_count = min(self.row_count - MAX_INDEXED_ROW_COUNT, 2 * len(history))
        while excess_count > 0:
            excess_count -= max(self.indexes, key=lambda x: x.bucket_limit).remove_last_bucket()
        if buckets := self._scored.buckets:  # Those that changed longest ago are first.
            self._update_scored_rows(
                [*islice(buckets, SWEPT_BUCKET_COUNT), *list_buckets(history)],
                partial(self._select_pending_rows, ingested=history),
            )

    def add_scored_rows(self, history: Rows) -> bool:
        """Return False if no more fit, so that later scores would lack them."""
        history = self._select_pending_rows(history, self._get_ingested_rows(history))
        known_rows = get_card_rows([self._scored], history)
        history = history[~np.isin(history.view(ROW_BYTES), known_rows.view(ROW_BYTES))]
        is_complete = not len(history) or self._scored.row_count < MAX_SCORED_ROW_COUNT
        if is_complete and len(history):
            data = history.tobytes()
            self._update_scored_rows(
                list_buckets(history), lambda x: join_rows([x.tobytes(), data])
            )
        return is_complete

    def encode_scored_rows(self) -> bytes:
        return b"".join(self._scored.buckets.values())

    def count_step_rows(self, queries: Rows) -> int:
        """Return how many of the first `queries` one step can process."""
        indexes, byte_count, previous_bucket = (self._scored, *self.indexes), 0, BUCKET_COUNT
        for row_count, bucket in enumerate((queries["key"] >> BUCKET_SHIFT).tolist()):
            if bucket != previous_bucket:
                if byte_count > MAX_STEP_BYTES:
                    return row_count
                for index in indexes:
                    byte_count += len(index.buckets.get(bucket, b""))
            previous_bucket = bucket
        return len(queries)

    def compute_features(
        self, queries: Rows, *batch: ArrivingRows
    ) -> tuple[Float32Array, IntArray]:
        """Return the result of `compute_history`, and the covered days. `batch` is as if ingested.

        All features are NaN for a row whose history is not in memory.
        """
        ingested = self._get_ingested_rows(queries, *batch)
        scored = self._select_pending_rows(get_card_rows([self._scored], queries), ingested)
        rows = select_last_copies(join_rows([scored.tobytes(), ingested.tobytes()]))
        days = compute_event_days(queries)
        covered_days = self._find_covered_days(int(days.max()), *batch)
        max_later_count = MAX_CARD_ROW_COUNT - HISTORY_ROW_COUNT
        features = compute_history(queries, rows, covered_days, max_later_count)
        first_indexes = np.maximum(0, covered_days.searchsorted(days) - HISTORY_DAY_COUNT + 1)
        is_known = np.append(0, covered_days)[first_indexes] * DAY_S >= self.indexes[0].start_s
        features[~is_known | (queries["key"] >> BUCKET_SHIFT >= self.bucket_limit)] = np.nan
        return features, covered_days

    def _get_ingested_rows(self, queries: Rows, *batch: ArrivingRows) -> Rows:
        return get_card_rows((*(item.card_index for item in batch), *self.indexes), queries)

    def _select_unexpired_rows(self, scored: Rows) -> Rows:
        return scored.compress(scored["time_s"] > self.newest_time_s - MAX_FEED_LAG_S)

    def _select_pending_rows(self, scored: Rows, ingested: Rows) -> Rows:
        is_plausible = ingested["time_s"] <= self.newest_time_s + DAY_S  # not from a fast clock
        return select_pending_rows(
            self._select_unexpired_rows(scored), ingested.compress(is_plausible)
        )

    def _update_scored_rows(self, buckets: Iterable[int], update: Callable[[Rows], Rows]) -> None:
        """Replace the scored rows of `buckets` by the result of `update`."""
        self._scored_card_counts -= count_cards(rows := self._scored.take_rows(buckets))
        self._scored.add_rows(rows := update(rows))
        self._scored_card_counts.update(count_cards(get_card_rows([self._scored], rows)))

    def _find_covered_days(self, end_day: int, *batch: ArrivingRows) -> IntArray:
        counts, first_day = self.card_counts.copy(), (self.newest_time_s - MAX_FEED_LAG_S) // DAY_S
        counts.update({day: x for day, x in self._scored_card_counts.items() if day >= first_day})
        for item in batch:
            counts.update(item.card_counts)
        return find_covered_days(counts, end_day)
