"""Rows whose open windows are lost are counted, by the share of their windows that was open."""

import math

import pytest

from tests.core.test_outages import stop_learner
from tests.core.test_sharing import get_status


def share_rows(network):
    """Return the rows' worth of the open windows. Later batches carry that count to the log."""
    for index in range(30):
        network.send_rows(network.create_rows(range(1 + 100 * index, 101 + 100 * index)))
        network.run_rounds(5)
    gate = network.learners[0]._gate
    field_count = len(network.alliance.features.field_sizes) - 1
    row_counts = []
    for index in range(30):
        network.run_rounds(1)
        network.send_rows(network.create_rows([10_000 + index]), is_local_only=True)
        row_counts.append(math.ceil(gate.count_open_entries() / field_count))
    status = get_status(network)
    assert status.discarded_row_count == 0 < min(row_counts) < status.shared_row_count
    return row_counts[-15:]  # since the last ledger record


@pytest.mark.parametrize("crash_count", [1, 2])
def test_crash_counts_the_rows_of_its_open_windows_once(network, crash_count):
    row_counts, total_count = share_rows(network), 0
    for _ in range(crash_count):
        network.restart_learner(0)
        network.run_rounds(60)
        total_count += get_status(network).discarded_row_count
    assert total_count in row_counts


@pytest.mark.parametrize("downtime_s", [0, 600])
def test_clean_stop_counts_only_the_windows_whose_hold_has_passed(network, downtime_s):
    row_count = share_rows(network)[-1]
    stop_learner(network)
    network.time_s += downtime_s
    network.start_learner(0)
    network.run_rounds(60)
    share = get_status(network).discarded_row_count / row_count
    assert share == pytest.approx(1 if downtime_s else 0, abs=0.1)
