"""Unfenced rows that are loaded before genesis wait for it."""

import math

import pytest

from tests.core.network import Network
from tests.core.test_sharing import DAY_S, remove_fence


@pytest.mark.parametrize("offset_s", [-DAY_S, math.nan])
def test_no_unfenced_row_is_skipped_before_genesis(tmp_path, offset_s):
    network = Network(tmp_path, 3)
    network.time_s = -60.0
    for slot in range(3):
        network.replace_disk(slot)
    network.run_rounds(30)
    remove_fence(network, "producer")
    assert network.send_rows(network.create_rows(range(1, 6_001), offset_s)) == (6_000, 0, 0, 0)
    network.run_rounds(400)
    status = network.learners[0].get_status()
    assert status.skipped_row_count == 0
    assert 0 < len(network.shared_rows) == 6_000 - status.waiting_row_count


def test_members_that_wait_for_genesis_count_as_reachable(tmp_path):
    network = Network(tmp_path, 3)
    network.time_s = -60.0
    for slot in range(3):
        network.replace_disk(slot)
    for expected_count in 3, 2:
        network.run_rounds(60)
        assert network.learners[0].get_status().reachable_member_count == expected_count
        network.kill_learner(expected_count - 1)


def test_receipt_schedules_no_row_that_is_overdue_at_genesis(tmp_path):
    network = Network(tmp_path, 3)
    network.time_s = -60.0
    for slot in range(3):
        network.replace_disk(slot)
    network.run_rounds(30)
    rows = network.create_rows([1, 2, 3], [0, 45, 52])
    assert network.send_rows(rows) == (1, 0, 2, 0)
    network.run_rounds(400)
    assert (len(network.shared_rows), network.learners[0].get_status().skipped_row_count) == (1, 0)
