"""Rows that wait in memory are counted as skipped if a crash drops them."""

import pytest

from tests.core.network import Network


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("survivor_count", [1, 2])
def test_crash_counts_the_deferred_rows_as_skipped(tmp_path, survivor_count, has_checkpoint):
    network = Network(tmp_path, 5)
    network.run_rounds(40)
    for slot in range(survivor_count, 5):
        network.kill_learner(slot)
    network.run_rounds(30)
    network.send_rows(network.create_rows(range(1, 101)))
    network.run_rounds(60)
    assert network.learners[0].get_status().waiting_row_count == 100
    if has_checkpoint:
        network.learners[0].request_checkpoint()
    network.run_rounds(5)
    network.restart_learner(0)
    network.run_rounds(60)
    status = network.learners[0].get_status()
    assert (status.waiting_row_count, status.skipped_row_count) == (0, 100)
