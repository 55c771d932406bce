"""Which UTC days the feed covers. A day that it lacks is no idle time of a card."""

from collections import Counter, deque
from functools import lru_cache
from statistics import median_low

import numpy as np

from meshwell.arrays import IntArray
from meshwell.local_features.rows import (
    DAY_LIMIT,
    MIN_USUAL_DAY_SHARE,
    compute_event_days,
)
from meshwell.storage.transaction_segments import Rows

HISTORY_DAY_COUNT = 30


def count_cards(rows: Rows) -> Counter[int]:
    """Return by day the number of cards that have `rows` on it."""
    pairs = (rows["key"] >> 24).view(np.int64) * DAY_LIMIT + compute_event_days(rows)
    pairs.sort()
    pairs = np.concatenate([pairs[:1], pairs[1:][pairs[1:] != pairs[:-1]]])
    return Counter((pairs & DAY_LIMIT - 1).tolist())


def find_covered_days(card_counts: Counter[int], end_day: int = DAY_LIMIT) -> IntArray:
    """Return the days with MIN_USUAL_DAY_SHARE of the median cards of the previous covered days.

    So the rows of a few cards hide no gap, and the result for a day depends on no later day.
    """
    counts = tuple(item for item in card_counts.items() if item[0] < end_day and item[1] > 0)
    return np.array(_select_covered_days(counts), np.int64)


@lru_cache(4)
def _select_covered_days(card_counts: tuple[tuple[int, int], ...]) -> list[int]:
    days, usual_counts = [], deque([0], HISTORY_DAY_COUNT)
    for day, card_count in sorted(card_counts):
        if card_count >= MIN_USUAL_DAY_SHARE * median_low(usual_counts):
            days.append(day)
            usual_counts.append(card_count)
    return days


def count_covered_days(rows: Rows, covered_days: IntArray) -> IntArray:
    """Return how many of the HISTORY_DAY_COUNT days before each row's day are covered."""
    starts, ends = covered_days.searchsorted(
        compute_event_days(rows) - np.array([[HISTORY_DAY_COUNT], [0]])
    )
    return np.asarray(ends - starts)
