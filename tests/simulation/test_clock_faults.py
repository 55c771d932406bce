"""Clock errors that neighbors share, with whole learners and every checker."""

import pytest

from meshwell.core import LearnerState
from meshwell_testbed.faults import (
    ClockFault,
    Crash,
    DiskRollback,
    DiskWipe,
    Pause,
    SettingsChange,
    create_partition,
)
from tests.simulation.support import get_violations, start_simulation

DAY_S = 86_400


def assert_on_schedule(simulation, round_index):
    statuses = simulation.get_statuses()
    expected_round = simulation.settings.start_round + round_index
    assert max(abs(status.schedule_round - expected_round) for status in statuses) <= 2
    assert {status.state for status in statuses} == {LearnerState.ACTIVE}
    assert get_violations(simulation) == []


@pytest.mark.parametrize(("offset_s", "start_round"), [(4, 0), (3_600, 0), (4, 40), (-4, 40)])
def test_neighborhood_with_one_error_reaches_the_schedule(offset_s, start_round):
    with start_simulation(16) as simulation:
        simulation.run_rounds(20)
        slots = [0, *(neighbor.slot for neighbor in simulation.get_statuses()[0].neighbors)][:7]
    fault = ClockFault(members=slots, start_round=start_round, offset_s=offset_s)
    with start_simulation(16, [fault]) as simulation:
        simulation.run_rounds(160)
        assert_on_schedule(simulation, 160)
        errors_s = [status.wall_clock_error_s for status in simulation.get_statuses()]
        assert errors_s == pytest.approx([offset_s * (i in slots) for i in range(16)], abs=0.3)


def test_restart_during_a_step_of_every_clock_keeps_the_schedule():
    faults = [
        ClockFault(members=range(6), start_round=40, duration_rounds=100, offset_s=100 * DAY_S),
        Crash(members=[0], start_round=60, duration_rounds=5),
    ]
    with start_simulation(6, faults) as simulation:
        for round_index in (100, 200):
            simulation.run_rounds(100)
            assert_on_schedule(simulation, round_index)
        assert [status.pause_reason for status in simulation.get_statuses()] == [None] * 6
        assert max(snapshot.round for snapshot in simulation.get_snapshots()) < 250


@pytest.mark.parametrize(("members", "end_round"), [([0], 180), ([0, 1], 180), (range(4), 360)])
def test_suspended_machines_rejoin_the_schedule(members, end_round):
    fault = Pause(members=members, start_round=40, duration_rounds=100, is_clock_suspended=True)
    with start_simulation(6, [fault]) as simulation:
        simulation.run_rounds(end_round)
        assert_on_schedule(simulation, end_round)


@pytest.mark.parametrize("slot", [0, 1])
def test_cold_start_with_clocks_ahead_publishes_no_future_round(slot):
    with start_simulation(16) as simulation:
        simulation.run_rounds(20)
        slots = [slot, *(item.slot for item in simulation.get_statuses()[slot].neighbors)][:7]
    fault = ClockFault(members=slots, start_round=0, offset_s=100 * DAY_S)
    with start_simulation(16, [fault]) as simulation:
        simulation.run_rounds(160)
        assert_on_schedule(simulation, 160)
        assert max(snapshot.round for snapshot in simulation.get_snapshots()) < 250


@pytest.mark.parametrize("offset_s", [700, 100 * DAY_S])
@pytest.mark.parametrize("fault_type", [Crash, DiskWipe])
@pytest.mark.parametrize("started_count", [4, 5])
def test_starts_during_a_short_step_of_every_clock_do_not_stop_sharing(
    started_count, fault_type, offset_s
):
    faults = [
        ClockFault(members=range(5), start_round=40, duration_rounds=50, offset_s=offset_s),
        fault_type(members=range(started_count), start_round=36, duration_rounds=5),
    ]
    with start_simulation(5, faults) as simulation:
        simulation.run_rounds(200)
        assert_on_schedule(simulation, 200)
        assert [status.pause_reason for status in simulation.get_statuses()] == [None] * 5


def test_sharing_begins_soon_after_a_start_long_after_the_last_agreed_time():
    with start_simulation(5, start_round=10**7) as simulation:
        simulation.run_rounds(80)
        assert [status.pause_reason for status in simulation.get_statuses()] == [None] * 5


@pytest.mark.parametrize("isolation_round", [70, 85])
def test_short_step_is_not_confirmed_by_the_schedule_of_an_isolated_learner(isolation_round):
    faults = [
        ClockFault(members=range(5), start_round=40, duration_rounds=50, offset_s=100 * DAY_S),
        Crash(members=range(5), start_round=36, duration_rounds=5),
        *create_partition([[0], range(1, 5)], isolation_round, 120),
        ClockFault(members=[0], start_round=80, duration_rounds=100, offset_s=3_600),
    ]
    with start_simulation(5, faults) as simulation:
        simulation.run_rounds(300)
        assert_on_schedule(simulation, 300)
        assert [status.pause_reason for status in simulation.get_statuses()] == [None] * 5


@pytest.mark.parametrize("first_step_s", [30, 1_800])
def test_clock_that_is_repaired_in_two_steps_reaches_a_single_neighbors_schedule(first_step_s):
    faults = [
        ClockFault(members=[0], start_round=40, duration_rounds=30, offset_s=-first_step_s),
        ClockFault(members=[0], start_round=40, duration_rounds=60, offset_s=-3_600),
        Crash(members=[0], start_round=40, duration_rounds=5),
    ]
    with start_simulation(2, faults) as simulation:
        simulation.run_rounds(200)
        assert_on_schedule(simulation, 200)


@pytest.mark.parametrize("offset_s", [-8, 8])
@pytest.mark.parametrize("fault_type", [Crash, DiskWipe])
def test_only_contributor_corrects_its_schedule_from_exhausted_members(fault_type, offset_s):
    faults = [
        SettingsChange(members=[1, 2], start_round=30, cap_factor=0.25),
        ClockFault(members=[0], start_round=60, duration_rounds=20, offset_s=offset_s),
        fault_type(members=[0], start_round=60, duration_rounds=5),
        Crash(members=[1], start_round=90, duration_rounds=5),
    ]
    with start_simulation(3, faults) as simulation:
        simulation.run_rounds(200)
        rounds = [snapshot and snapshot.round for snapshot in simulation.get_snapshots()]
        assert rounds == pytest.approx([200] * 3, abs=3)
        assert get_violations(simulation) == []


@pytest.mark.parametrize("offset_s", [-60, -3_600])
def test_new_machine_follows_a_repair_to_its_only_neighbors_schedule(offset_s):
    faults = [
        ClockFault(members=[0], start_round=40, duration_rounds=30, offset_s=offset_s),
        DiskWipe(members=[0], start_round=40, duration_rounds=5, is_machine_replaced=True),
    ]
    with start_simulation(2, faults) as simulation:
        simulation.run_rounds(200)
        assert_on_schedule(simulation, 200)


@pytest.mark.parametrize("offset_s", [30, 3_600])
def test_fast_clock_that_the_only_neighbor_disputes_numbers_no_release(offset_s):
    faults = [
        ClockFault(members=[0], start_round=40, duration_rounds=220, offset_s=offset_s),
        Crash(members=[0], start_round=40, duration_rounds=5),
        DiskRollback(members=[0], start_round=260, duration_rounds=5, age_rounds=230),
    ]
    with start_simulation(2, faults) as simulation:
        simulation.run_rounds(330)
        assert_on_schedule(simulation, 330)


def test_short_common_step_in_which_the_only_neighbor_starts_numbers_no_future_round():
    faults = [
        ClockFault(members=[0, 1], start_round=93, duration_rounds=50, offset_s=100 * DAY_S),
        DiskWipe(members=[1], start_round=80, duration_rounds=28, is_machine_replaced=True),
    ]
    with start_simulation(2, faults) as simulation:
        simulation.run_rounds(220)
        assert_on_schedule(simulation, 220)
        assert max(snapshot.round for snapshot in simulation.get_snapshots()) < 250
