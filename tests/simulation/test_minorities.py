"""A minority keeps its rows until it has a quorum, and then catches up."""

import numpy as np
import pytest

from meshwell.core.status import PauseReason
from meshwell_testbed.faults import Shutdown, create_partition
from meshwell_testbed.simulation import Simulation, SimulationSettings
from tests.simulation.support import get_violations, start_simulation


@pytest.mark.parametrize("start_round", [50, 58, 66])
@pytest.mark.parametrize(
    ("sides", "training_slots"),
    [
        ([[0, 1], [2, 3, 4, 5]], [2, 3, 4, 5]),
        ([[0, 2, 4], [1, 3, 5]], [0, 2, 4]),
        ([[0, 1], [2, 3], [4, 5]], []),
    ],
)
def test_only_a_majority_trains_during_a_partition(sides, training_slots, start_round):
    def get_weights(machine):
        return machine.get_learner()._shared.rule.state.weights.copy()

    faults = create_partition(sides, start_round, 100)
    with Simulation(
        SimulationSettings(6, workload_name="small-dense"), faults=faults
    ) as simulation:
        simulation.run_rounds(start_round + 10)
        first = np.array(simulation.call_machines(get_weights))
        simulation.run_rounds(85)
        last = np.array(simulation.call_machines(get_weights))
        reasons = [status.pause_reason for status in simulation.get_statuses()]
    changes = np.abs(last - last.clip(first.min(0), first.max(0))).max(1)  # beyond a merge
    assert np.flatnonzero(changes > 0.002).tolist() == training_slots
    assert reasons == [None if i in training_slots else PauseReason.NO_QUORUM for i in range(6)]


def test_survivors_resume_and_share_every_row_that_waited():
    with start_simulation(5, [Shutdown(members=range(2, 5), start_round=50)]) as simulation:
        simulation.run_rounds(100)
        first = simulation.get_statuses()[0]
        simulation.run_rounds(1_700)
        paused = simulation.get_statuses()[0]
        simulation.run_rounds(550)
        last = simulation.get_statuses()[0]
        assert get_violations(simulation) == []
    assert paused.shared_row_count == first.shared_row_count
    assert paused.transaction_count > 10 * first.transaction_count
    assert (last.pause_reason, last.skipped_row_count) == (None, first.skipped_row_count)
    assert last.waiting_row_count <= first.waiting_row_count


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="survivors cannot tell a loss from a partition"
)
def test_survivors_share_again_within_500_rounds():
    with start_simulation(5, [Shutdown(members=range(2, 5), start_round=50)]) as simulation:
        simulation.run_rounds(150)
        shared_row_count = simulation.get_statuses()[0].shared_row_count
        simulation.run_rounds(400)
        assert simulation.get_statuses()[0].shared_row_count > shared_row_count
