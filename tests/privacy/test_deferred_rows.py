"""The cycle in which a deferred row enters depends on no other row."""

import numpy as np
import pytest

from meshwell.privacy.deferred_rows import MAX_DEFERRED_CYCLE_COUNT, DeferredRows


def list_entry_cycles(is_deferred, other_row_counts):
    """One marked row falls due in each cycle. Return the cycle in which each enters."""
    deferred, entry_cycles = DeferredRows(), {}
    for cycle, other_count in enumerate(other_row_counts):
        for due_rows in ([np.full(other_count, -1)] * bool(other_count), [np.array([cycle])]):
            for rows in deferred.exchange_rows(due_rows, cycle, is_deferred[cycle]):
                if rows[0] >= 0:
                    assert rows[0] not in entry_cycles
                    entry_cycles[int(rows[0])] = cycle
    return entry_cycles


@pytest.mark.parametrize("seed", range(5))
def test_other_rows_do_not_change_when_a_row_enters(seed):
    rng = np.random.default_rng(seed)
    is_deferred = np.repeat([*(rng.random(20) < 0.7), False], [*rng.integers(1, 80, 20), 200])
    expected = list_entry_cycles(is_deferred, np.zeros(len(is_deferred), int))
    assert len(expected) == len(is_deferred)
    assert list_entry_cycles(is_deferred, rng.choice([0, 1, 5_000], len(is_deferred))) == expected


def test_rows_wait_for_a_bounded_time_during_a_long_isolation():
    entry_cycles = list_entry_cycles([True] * 1_000, [0] * 1_000)
    assert {end - start for start, end in entry_cycles.items()} == {MAX_DEFERRED_CYCLE_COUNT}


@pytest.mark.parametrize("deferred_count", [1, 2, 30, MAX_DEFERRED_CYCLE_COUNT + 10])
def test_rows_enter_in_the_order_in_which_they_fell_due(deferred_count):
    is_deferred = ([True] * deferred_count + [False] * 10) * 2 + [False] * 100
    entry_cycles = list_entry_cycles(is_deferred, [3] * len(is_deferred))
    assert list(entry_cycles) == list(range(len(is_deferred)))
