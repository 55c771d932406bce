"""Draws the training sample from the stored rows. It depends only on their set and their labels."""

import math
from collections import Counter
from collections.abc import Callable, Generator, Iterator
from typing import NamedTuple

import numpy as np

from meshwell.arrays import BoolArray, Float32Array, Float64Array, IntArray
from meshwell.local_features.card_index import select_history
from meshwell.local_features.coverage import count_cards, find_covered_days
from meshwell.local_features.history import compute_history
from meshwell.local_features.labels import LabelTable
from meshwell.local_features.rows import (
    DAY_LIMIT,
    REPLACING_SOURCE,
    SOURCE_MASK,
    compute_event_days,
    find_resent_days,
    find_resent_rows,
    select_copies,
)
from meshwell.storage.transaction_segments import Rows

MAX_CONTROL_COUNT, MAX_FRAUD_COUNT = 300_000, 30_000
MAX_TRAINED_CARD_ROW_COUNT = 10_000  # the latest. A read has three copies of their history.
RATE_STEP = 2**0.125  # A rate is a power of it, so that a guess of the row count is enough.
CARD_LIMIT, ID_PREFIX_SHIFT = 2**40, 42


class Sample(NamedTuple):
    """In the order of the rows' times."""

    rows: Rows
    history: Float32Array
    labels: BoolArray
    weights: Float64Array

    def take_rows(self, indexes: IntArray) -> "Sample":
        return Sample._make(column.take(indexes, 0) for column in self)


class StoreSummary(NamedTuple):
    """A read of only some cards estimates the counts."""

    row_count: int  # without copies
    resent_days: list[int]  # of `find_resent_days`
    card_counts: Counter[int]  # by day
    # Such a copy may replace a row of another card, so that a sample must read all cards.
    has_replacements: bool = False


class _Plan(NamedTuple):
    card_share: float  # those with the lowest hashes, which are first in each segment
    rates: tuple[float, float]  # at which their legitimate rows and their frauds are sampled
    resent_days: list[int]
    covered_days: list[int]


def draw_sample(
    read_cards: Callable[[], Iterator[Rows]],
    labels: LabelTable,
    merchant_field: int,
    guess: StoreSummary,
) -> Generator[None, None, tuple[Sample, StoreSummary]]:
    """Read the cards that have about MAX_FRAUD_COUNT frauds, and select rows by their ids.

    The sample depends on the summary of the rows, so a wrong `guess` costs a second read.
    """
    card_share = MAX_FRAUD_COUNT / max(MAX_FRAUD_COUNT, len(labels.fraud_ids))
    plan = _create_plan(guess, card_share)
    has_fraud = np.zeros(2 ** (64 - ID_PREFIX_SHIFT), bool)
    has_fraud[labels.fraud_ids >> ID_PREFIX_SHIFT] = True
    while True:
        counts, buffers = _StoreCounts(card_share), [bytearray() for _ in Sample._fields]
        for rows in read_cards():
            cards = rows["key"] >> 24
            counts.add_cards(rows[: cards.searchsorted(int(card_share * CARD_LIMIT))])
            end = cards.searchsorted(int(plan.card_share * CARD_LIMIT))
            rows = rows.take(select_copies(rows[:end], plan.resent_days))
            is_fraud = has_fraud.take(rows["id"] >> ID_PREFIX_SHIFT)
            is_fraud[is_fraud] = labels.find_frauds(rows.compress(is_fraud))
            part = _sample_cards(rows, is_fraud, merchant_field, plan)
            for buffer, column in zip(buffers, part, strict=True):
                buffer.extend(column.tobytes())
            if end < len(cards):
                break
            yield
        summary, used_plan = counts.create_summary(), plan
        if (plan := _create_plan(summary, card_share)) == used_plan:
            break
    columns: list[Rows] = [
        np.frombuffer(buffers.pop(0), x.dtype).reshape(-1, *x.shape[1:]) for x in part
    ]
    indexes = select_copies(columns[0], plan.resent_days, is_by_card=False)
    indexes = indexes[columns[0]["time_s"][indexes].argsort(kind="stable")]
    return Sample._make(columns.pop(0).take(indexes, 0) for _ in part), summary


def _create_plan(summary: StoreSummary, card_share: float) -> _Plan:
    read_share = 1 if summary.has_replacements else card_share
    interval = max(1, read_share * summary.row_count / MAX_CONTROL_COUNT)
    rates = RATE_STEP ** -round(math.log(interval, RATE_STEP)), card_share / read_share
    days = find_covered_days(summary.card_counts).tolist()
    return _Plan(read_share, rates, summary.resent_days, days)


def _sample_cards(rows: Rows, labels: BoolArray, merchant_field: int, plan: _Plan) -> Sample:
    """`rows` has all rows of its cards. Only a day's resent rows train, or only the others."""
    rates = np.where(labels, plan.rates[1], plan.rates[0])
    indexes = np.flatnonzero(rows["id"].astype(np.uint32) < rates * 2**32)
    kept, history = rows.take(indexes), select_history(rows, merchant_field)
    arguments = history.compress(rows["has_card"]), np.array(plan.covered_days)
    features = compute_history(history.take(indexes), *arguments, MAX_TRAINED_CARD_ROW_COUNT)
    is_trained = find_resent_rows(kept) == np.isin(compute_event_days(kept), plan.resent_days)
    sample = Sample(kept, features, labels[indexes], 1 / (plan.card_share * rates[indexes]))
    return sample.take_rows(np.flatnonzero(is_trained & ~np.isnan(features[:, 0])))


class _StoreCounts:
    """By day, of the original and of the resent rows."""

    def __init__(self, card_share: float) -> None:
        self._card_share, self._has_replacements = card_share, False
        self._row_counts = np.zeros((2, DAY_LIMIT), int)
        self._card_counts = Counter[int](), Counter[int]()

    def add_cards(self, rows: Rows) -> None:
        is_resent, days = find_resent_rows(rows), compute_event_days(rows)
        self._has_replacements |= bool((rows["key"] & SOURCE_MASK == REPLACING_SOURCE).any())
        for index, is_counted in enumerate((~is_resent, is_resent)):
            if is_counted.any():
                self._row_counts[index] += np.bincount(days[is_counted], minlength=DAY_LIMIT)
                self._card_counts[index].update(
                    count_cards(rows.compress(is_counted & rows["has_card"]))
                )

    def create_summary(self) -> StoreSummary:
        row_counts, (original, resent) = self._row_counts.copy(), self._card_counts
        days = find_resent_days(*row_counts)
        row_counts[0, days] = row_counts[:, days].max(0)
        card_counts = original | Counter({day: resent[day] for day in days})
        return StoreSummary(
            round(row_counts[0].sum() / self._card_share),
            days,
            Counter({day: round(x / self._card_share) for day, x in card_counts.items()}),
            self._has_replacements,
        )
