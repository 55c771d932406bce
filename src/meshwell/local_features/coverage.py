"""Which UTC days the feed covers. A day that it lacks is no idle time of a card."""

from collections import Counter, deque
from collections.abc import Generator, Iterable
from functools import lru_cache
from statistics import median_low

import numpy as np

from meshwell.arrays import IntArray
from meshwell.local_features.rows import (
    DAY_LIMIT,
    MIN_USUAL_DAY_SHARE,
    compute_event_days,
    find_resent_days,
    find_resent_rows,
)
from meshwell.storage.transaction_segments import Rows

HISTORY_DAY_COUNT = 30


def count_cards(rows: Rows) -> Counter[int]:
    """Return by day the number of cards that have `rows` on it."""
    pairs = (rows["key"] >> 24).view(np.int64) * DAY_LIMIT + compute_event_days(rows)
    pairs.sort()
    pairs = np.concatenate([pairs[:1], pairs[1:][pairs[1:] != pairs[:-1]]])
    return Counter((pairs & DAY_LIMIT - 1).tolist())


def count_stored_rows(
    parts: Iterable[Rows],
) -> Generator[None, None, tuple[int, list[int], Counter[int]]]:
    """Return the number of rows, the days that were resent whole, and each day's cards.

    No card may be split between two of `parts`.
    """
    # Of original and of resent rows.
    row_counts, card_counts = np.zeros((2, DAY_LIMIT), int), (Counter[int](), Counter[int]())
    for rows in parts:
        is_resent = find_resent_rows(rows)
        np.add.at(row_counts, (1 * is_resent, compute_event_days(rows)), 1)
        for counts, is_counted in zip(card_counts, (~is_resent, is_resent), strict=True):
            counts.update(count_cards(rows.compress(is_counted & rows["has_card"])))
        yield
    days = find_resent_days(*row_counts)
    row_counts[0, days] = row_counts[:, days].max(0)
    resent_card_counts = Counter({day: card_counts[1][day] for day in days})
    return int(row_counts[0].sum()), days, card_counts[0] | resent_card_counts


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
