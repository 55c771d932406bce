"""The native buckets and the counts of cards, against lists of rows."""

from collections import Counter

import numpy as np
import pytest

from meshwell.local_features import card_index
from meshwell.local_features.card_index import HISTORY_DTYPE, CardIndex, get_card_rows, sort_history
from meshwell.local_features.coverage import count_cards
from meshwell.local_features.rows import DAY_LIMIT, DAY_S, compute_keyed_hashes
from meshwell.native import _card_index


def generate_history(rng, row_count):
    """Three cards share each bucket. The buckets include the first and the last."""
    rows = np.frombuffer(bytearray(rng.bytes(row_count * HISTORY_DTYPE.itemsize)), HISTORY_DTYPE)
    buckets = rng.choice([0, 1, 7, 2**15, 2**16 - 1], row_count).astype(np.uint64)
    cards = buckets << 24 | rng.choice([0, 5, 2**24 - 1], row_count).astype(np.uint64)
    rows["key"], rows["amount"] = cards << 24 | rows["key"] >> 40, 1
    rows["time_s"] = rng.choice([np.nan, -1, 0, DAY_S - 1, DAY_S, 9 * DAY_S, 1e13], row_count)
    return rows


@pytest.mark.parametrize("seed", range(20))
def test_index_returns_each_card_s_rows_in_the_order_of_arrival(seed, monkeypatch):
    monkeypatch.setattr(card_index, "MIN_CACHED_BUCKET_COUNT", seed % 6)
    rng, expected_rows = np.random.default_rng(seed), []
    index = CardIndex(rng.choice([-np.inf, DAY_S]), rng.choice([7, 2**16]))
    for row_count in rng.integers(0, 100, 10):
        rows = generate_history(rng, row_count)
        index.add_rows(rows := rows[rows["key"].argsort()] if row_count % 2 else rows)
        is_kept = (rows["time_s"] >= index.start_s) & (rows["key"] >> 48 < index.bucket_limit)
        expected_rows += rows[is_kept].tolist()
        if row_count % 3 == 0:
            assert index.take_rows([1]).tolist() == [x for x in expected_rows if x[0] >> 48 == 1]
            expected_rows = [row for row in expected_rows if row[0] >> 48 != 1]
        cards = set(((queries := generate_history(rng, row_count % 8))["key"] >> 24).tolist())
        selected_rows = [row for row in expected_rows if row[0] >> 24 in cards]
        selected_rows.sort(key=lambda row: row[0] >> 24)
        assert get_card_rows([index, index], queries).tolist() == 2 * selected_rows
        assert index.row_count == len(expected_rows)


@pytest.mark.parametrize("row_count", [0, 1, 2, 30, 1_000])
def test_card_counts_once_on_each_of_its_days(row_count):
    rows = generate_history(np.random.default_rng(row_count), row_count)
    pairs = {
        (key >> 24, min(time_s // DAY_S, DAY_LIMIT - 1) if time_s > 0 else 0)
        for key, time_s, *_ in rows.tolist()
    }
    assert count_cards(rows) == Counter(day for _, day in pairs)


@pytest.mark.parametrize("delay_s", [0, 100, 1_000, 10**6])
def test_history_is_sorted_by_card_and_time_however_late_its_rows_arrive(delay_s):
    rows = generate_history(rng := np.random.default_rng(delay_s), 3_000)
    rows["time_s"] = (np.arange(3_000) + delay_s * rng.random(3_000)) // 20  # with ties
    expected_rows = sorted(rows.tolist(), key=lambda row: (row[0] >> 24, row[1], row[0]))
    assert sort_history(rows).tolist() == expected_rows


def test_buckets_have_few_capacities_and_little_unused_space():
    capacities = set()
    for step_row_count in 1, 7, 300:
        index = CardIndex()
        for _ in range(1_000 // step_row_count):
            index.add_rows(np.zeros(step_row_count, HISTORY_DTYPE))
            capacities.add(capacity := index.buckets[0].__alloc__())
            assert capacity <= 1.25 * len(index.buckets[0])
    assert len(capacities) <= 4 * 10  # for each doubling


def test_kernels_refuse_a_bucket_that_they_cannot_resize():
    rows, data = np.zeros(1, HISTORY_DTYPE), bytearray(HISTORY_DTYPE.itemsize)
    with memoryview(data), pytest.raises(BufferError):
        _card_index.append_rows({0: data}, [], rows, 0, 1, 1)
    with pytest.raises(ValueError, match="PyByteArray_Check"):
        _card_index.append_rows({0: b""}, [], rows, 0, 1, 1)
    with pytest.raises(ValueError, match="array != result"):
        _card_index.copy_card_rows({0: data}, np.zeros(1, np.uint64), data)


def test_keyed_hash_is_aes_whatever_was_hashed_before():
    """The encryption of a zero block under a zero key starts with these bytes."""
    for count in 1, 0, 3:
        compute_keyed_hashes(np.arange(count, dtype=np.uint64), bytes(range(16)))
        hashes = compute_keyed_hashes(np.zeros(count, np.uint64), bytes(16))
        assert hashes.tobytes().hex() == count * "66e94bd4ef8a2c3b"
