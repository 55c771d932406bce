"""Many rows with one time enter in bounded steps, and in the same windows as in one step."""

import numpy as np
import pytest

from meshwell.privacy import row_buffer, row_steps
from tests.core.network import Network
from tests.core.test_outages import stop_learner

ROW_COUNT, STEP_ROW_COUNT = 5_000, 600


def start_network(directory, monkeypatch, step_row_count):
    monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", 1_000)
    for module in (row_buffer, row_steps):
        monkeypatch.setattr(module, "STEP_ROW_COUNT", step_row_count)
    network = Network(directory, 2)
    network.run_rounds(40)
    for first_id in range(1, ROW_COUNT, 1_000):
        network.send_rows(network.create_rows(range(first_id, first_id + 1_000), 10))
    while not network.shared_rows:
        network.run_rounds(1)
    return network


def test_each_step_is_bounded(tmp_path, monkeypatch):
    network = start_network(tmp_path, monkeypatch, STEP_ROW_COUNT)
    learner, row_counts = network.learners[0], [0, len(network.shared_rows)]
    while learner.row_steps.is_pending:
        assert learner.get_status().waiting_row_count == ROW_COUNT - row_counts[-1]
        learner.row_steps.run_step()
        row_counts.append(len(network.shared_rows))
    assert row_counts[-1] == ROW_COUNT and np.diff(row_counts).max() < 3 * STEP_ROW_COUNT


@pytest.mark.parametrize("event", ["none", "checkpoint", "pause", "stop"])
def test_unfinished_steps_change_no_release(tmp_path, monkeypatch, event):
    def record_releases(step_row_count):
        network = start_network(tmp_path / str(step_row_count), monkeypatch, step_row_count)
        if event == "checkpoint":
            network.learners[0].request_checkpoint()
            network.execute_writes(0)
            network.restart_learner(0)
        elif event == "pause":
            network.time_s += 10
        elif event == "stop":
            stop_learner(network)
            network.start_learner(0)
        network.run_rounds(100)
        assert len(network.shared_rows) == ROW_COUNT
        return list(map(bytes, network.releases[0]))

    assert record_releases(STEP_ROW_COUNT) == record_releases(ROW_COUNT)
