"""The round in which a deferred row enters depends on no other row."""

import numpy as np
import pytest

from tests.core.network import ROUND_INTERVAL_S, Network


def list_entry_rounds(directory, is_deferred, other_row_counts):
    """One marked row falls due in each round. Return the round in which each enters."""
    network, entry_rounds, next_id = Network(directory, 2), {}, 10**6
    network.run_rounds(40)
    marked_ids = np.arange(1, 1 + len(is_deferred))
    network.send_rows(network.create_rows(marked_ids, marked_ids * ROUND_INTERVAL_S))
    for index, is_suspended in enumerate([*is_deferred, *[False] * 400]):
        if index < len(is_deferred) and (count := other_row_counts[index]):
            network.send_rows(network.create_rows(range(next_id, next_id := next_id + count)))
        network.learners[0].is_suspended = is_suspended
        network.run_rounds(1)
        for row_id in (key for key, _ in network.shared_rows if key < 10**6):
            assert row_id not in entry_rounds
            entry_rounds[row_id] = index
        network.shared_rows.clear()
    return entry_rounds


@pytest.mark.parametrize("seed", range(5))
def test_rows_enter_in_order_whatever_other_rows_wait(tmp_path, seed):
    rng = np.random.default_rng(seed)
    is_deferred = np.repeat(rng.random(10) < 0.7, rng.integers(1, 80, 10)).tolist()
    expected = list_entry_rounds(tmp_path / "a", is_deferred, [0] * len(is_deferred))
    assert list(expected) == list(range(1, 1 + len(is_deferred)))
    other_row_counts = rng.choice([0, 1, 5_000], len(is_deferred), p=[0.8, 0.15, 0.05]).tolist()
    assert list_entry_rounds(tmp_path / "b", is_deferred, other_row_counts) == expected
