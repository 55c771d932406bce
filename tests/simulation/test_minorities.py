"""A minority keeps its rows until it has a quorum, and then catches up."""

import numpy as np
import pytest

from meshwell.core import Learner
from meshwell.core.status import PauseReason
from meshwell.learning import quorum
from meshwell_testbed.faults import Crash, DiskWipe, Shutdown, create_partition
from meshwell_testbed.simulation import Simulation, SimulationSettings
from tests.simulation.support import get_violations, start_simulation


@pytest.mark.parametrize(
    ("start_round", "is_reset"), [(50, False), (58, False), (66, False), (54, True)]
)
@pytest.mark.parametrize(
    ("sides", "training_slots"),
    [
        ([[0, 1], [2, 3, 4, 5]], [2, 3, 4, 5]),
        ([[0, 2, 4], [1, 3, 5]], [0, 2, 4]),
        ([[0, 1], [2, 3], [4, 5]], []),
    ],
)
def test_only_a_majority_trains_during_a_partition(sides, training_slots, start_round, is_reset):
    def get_weights(machine):
        return machine.get_learner()._shared.rule.state.weights.copy()

    faults = create_partition(sides, start_round, 100, is_reset=is_reset)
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


@pytest.mark.parametrize("fault_type", [Crash, DiskWipe])
@pytest.mark.parametrize("restarted_count", [1, 2, 3])
def test_learners_that_start_in_a_minority_keep_their_rows(fault_type, restarted_count):
    faults = create_partition([range(3), range(3, 7)], 30)
    faults.append(fault_type(members=range(restarted_count), start_round=60, duration_rounds=3))
    with start_simulation(7, faults) as simulation:
        simulation.run_rounds(200)
        statuses = simulation.get_statuses()
    assert [item.shared_row_count for item in statuses[:restarted_count]] == [0] * restarted_count
    assert [item.pause_reason for item in statuses] == [PauseReason.NO_QUORUM] * 3 + [None] * 4


def test_learner_that_restarts_beside_training_neighbors_needs_no_majority_of_the_roster():
    faults = [Crash(members=range(3, 9)), Crash(members=[0], start_round=60, duration_rounds=3)]
    with start_simulation(9, faults) as simulation:
        simulation.run_rounds(180)
        assert simulation.get_statuses()[0].shared_row_count > 0


@pytest.mark.parametrize("fault_type", [Crash, Shutdown])
@pytest.mark.parametrize(("running_count", "restarted_count"), [(3, 2), (4, 3), (5, 3), (10, 9)])
def test_learners_that_restart_together_resume_beside_one_that_trains(
    fault_type, running_count, restarted_count
):
    member_count = 2 * running_count + 1
    faults = [
        Crash(members=range(running_count, member_count)),
        fault_type(members=range(restarted_count), start_round=100, duration_rounds=3),
    ]
    with start_simulation(member_count, faults) as simulation:
        simulation.run_rounds(240)
        statuses = simulation.get_statuses()[:running_count]
    assert [status.pause_reason for status in statuses] == [None] * running_count
    assert all(status.shared_row_count for status in statuses)


def test_timeout_of_one_learner_ends_the_pause_of_its_whole_side(monkeypatch):
    monkeypatch.setattr(quorum, "PAUSE_TIMEOUT_CYCLES", 30)
    faults = [
        Crash(members=range(3, 7), start_round=30),
        Crash(members=[0, 1], start_round=200, duration_rounds=3),
    ]
    with start_simulation(7, faults) as simulation:
        simulation.run_rounds(330)
        assert [status.pause_reason for status in simulation.get_statuses()[:3]] == [None] * 3


@pytest.mark.parametrize("restart_round", range(88, 112, 4))
def test_restart_at_the_start_of_a_partition_does_not_end_the_pause(restart_round):
    faults = create_partition([range(9), range(9, 20)], 100)
    faults.append(Shutdown(members=[0], start_round=restart_round, duration_rounds=1))
    with start_simulation(20, faults) as simulation:
        simulation.run_rounds(260)
        reasons = {status.pause_reason for status in simulation.get_statuses()[:9]}
    assert reasons == {PauseReason.NO_QUORUM}


def test_survivors_of_a_power_loss_resume_and_share_every_row_that_waited():
    with start_simulation(5, [Crash(members=range(2, 5), start_round=50)]) as simulation:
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


SILENT_HOSTS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="hosts that do not answer look like a partition"
)


@pytest.mark.parametrize("fault_type", [Shutdown, pytest.param(Crash, marks=SILENT_HOSTS)])
def test_survivors_share_again_within_500_rounds(fault_type):
    with start_simulation(5, [fault_type(members=range(2, 5), start_round=50)]) as simulation:
        simulation.run_rounds(150)
        shared_row_count = simulation.get_statuses()[0].shared_row_count
        simulation.run_rounds(400)
        assert simulation.get_statuses()[0].shared_row_count > shared_row_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="refusals look like stopped learners")
def test_minority_keeps_its_rows_behind_a_firewall_that_refuses_connections(monkeypatch):
    close_link = Learner.close_link
    monkeypatch.setattr(Learner, "close_link", lambda self, slot, **_: close_link(self, slot, True))
    with start_simulation(
        5, create_partition([[0, 1], [2, 3, 4]], 50, is_reset=True)
    ) as simulation:
        simulation.run_rounds(200)
        assert simulation.get_statuses()[0].pause_reason is PauseReason.NO_QUORUM
