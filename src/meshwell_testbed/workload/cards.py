"""One member's card history in real time, with the two kinds of fraud that come in clusters."""

from typing import NamedTuple

import numpy as np

from meshwell.arrays import BoolArray, Float64Array, IndexArray

DAY_S, START_S = 86_400.0, 1.6e9
CARD_COUNT, TERMINAL_COUNT, CITY_COUNT, CATEGORY_COUNT = 1_000, 5_000, 700, 14
# The bias, amount, hour, category, city, card and terminal.
FIELD_SIZES = (1, 20, 24, CATEGORY_COUNT, CITY_COUNT, CARD_COUNT, TERMINAL_COUNT)
BURST_ROW_COUNT, BURST_S, COMPROMISE_S = 10, 2 * DAY_S, 28 * DAY_S


class CardHistory(NamedTuple):
    indexes: IndexArray
    is_fraud: BoolArray
    times: Float64Array


def generate_card_history(
    row_count: int, day_count: int, burst_count: int, terminal_count: int, seed: int
) -> CardHistory:
    """A stolen card makes a burst of large payments, mostly at night and in a few categories.

    Each of `terminal_count` terminals is wholly fraudulent for four weeks.
    """
    rng, duration_s = np.random.default_rng(seed), day_count * DAY_S
    stolen_count = burst_count * BURST_ROW_COUNT
    is_fraud = np.arange(row_count) < stolen_count
    times, activities = rng.uniform(0, duration_s, row_count), rng.gamma(2, size=CARD_COUNT)
    cards = rng.choice(CARD_COUNT, row_count, p=activities / activities.sum())
    amounts, terminals = rng.normal(7, 2.5, row_count), rng.integers(TERMINAL_COUNT, size=row_count)
    cards[is_fraud] = rng.integers(CARD_COUNT, size=burst_count).repeat(BURST_ROW_COUNT)
    starts = rng.uniform(0, duration_s - BURST_S, burst_count).repeat(BURST_ROW_COUNT)
    burst_times = starts + rng.uniform(0, BURST_S, stolen_count)
    night_times = burst_times // DAY_S * DAY_S + rng.uniform(0, DAY_S / 5, stolen_count)
    times[is_fraud] = np.where(rng.random(stolen_count) < 0.85, night_times, burst_times)
    amounts[is_fraud] = rng.normal(rng.choice([5, 13, 15], stolen_count), 1)
    favorites = np.flatnonzero(is_fraud & (rng.random(row_count) < 0.7))
    terminals[favorites] = terminals[favorites] // CATEGORY_COUNT * CATEGORY_COUNT + favorites % 2
    compromise_times = np.full(TERMINAL_COUNT, np.inf)
    compromised = rng.choice(TERMINAL_COUNT, terminal_count, replace=False)
    compromise_times[compromised] = rng.uniform(-COMPROMISE_S, duration_s, terminal_count)
    ages = times - compromise_times[terminals]
    is_fraud |= (ages >= 0) & (ages < COMPROMISE_S)
    values = amounts.clip(0, 19), times % DAY_S // 3_600, terminals % CATEGORY_COUNT
    columns = np.stack([0 * cards, *values, cards % CITY_COUNT, cards, terminals], axis=1)
    indexes, order = columns.astype(int) + np.cumsum([0, *FIELD_SIZES[:-1]]), times.argsort()
    return CardHistory(indexes[order].astype(np.uint16), is_fraud[order], START_S + times[order])
