"""Scripted scenarios. The checkers run throughout, in addition to the assertions here."""

from functools import partial

import pytest

from meshwell.core import LearnerState
from meshwell.testbed.simulation.faults import (
    BitFlip,
    Crash,
    CrashAtOperation,
    DiskRollback,
    DiskWipe,
    Shutdown,
    create_partition,
)
from tests.simulation.support import (
    count_events,
    get_parameter_spread,
    get_violations,
    start_simulation,
)


def test_restart_replays_the_log_and_continues_above_every_used_round():
    with start_simulation() as simulation:
        simulation.run_rounds(100)
        before = simulation.get_statuses()[0]
        assert before.transaction_count == sum(
            simulation.workload.count_rows(round_index)[0] for round_index in range(100)
        )

        # Member 0 loses power for two seconds. Its producer keeps receiving transactions.
        simulation.add_faults([Crash(members=[0], start_round=100, duration_rounds=10)])
        simulation.run_rounds(10)
        assert simulation.get_statuses()[0] is None

        # It acknowledges again in its first round, before it has heard any neighbor.
        simulation.run_rounds(1)
        restarted = simulation.get_statuses()[0]
        assert restarted.state is LearnerState.JOINING
        assert restarted.transaction_count > before.transaction_count
        assert restarted.epsilon_spent >= before.epsilon_spent
        assert simulation.get_snapshots()[0] is None

        # Then it rejoins, with every transaction counted once.
        simulation.run_rounds(39)
        after = simulation.get_statuses()[0]
        assert after.state is LearnerState.ACTIVE
        assert after.last_release_round - after.release_count >= before.last_release_round
        assert after.transaction_count == sum(
            simulation.workload.count_rows(round_index)[0] for round_index in range(150)
        )
        assert get_violations(simulation) == []


def test_partition_of_60_seconds_heals_without_coordination():
    majority, minority, isolated_slot = range(6), range(6, 9), 9
    faults = create_partition(
        [majority, minority, [isolated_slot]], start_round=100, duration_rounds=300
    )
    with start_simulation(10, faults) as simulation:
        # Each side repairs its own rings, and takes steps for its own size.
        simulation.run_rounds(200)
        reachable_counts = [status.reachable_member_count for status in simulation.get_statuses()]
        assert reachable_counts == [6] * 6 + [3] * 3 + [1]
        frozen_snapshot = simulation.get_snapshots()[isolated_slot]
        early_status = simulation.get_statuses()[isolated_slot]

        # The member that hears nobody keeps ingesting, and keeps publishing an unchanged model.
        simulation.run_rounds(200)
        late_status = simulation.get_statuses()[isolated_slot]
        late_snapshot = simulation.get_snapshots()[isolated_slot]
        assert late_status.state is LearnerState.ISOLATED
        assert late_status.transaction_count > early_status.transaction_count
        assert late_status.release_count == early_status.release_count
        assert late_snapshot.round == frozen_snapshot.round + 200
        assert (late_snapshot.parameters == frozen_snapshot.parameters).all()
        partitioned_spread = get_parameter_spread(simulation)

        # Within 250 rounds of healing, the three models are one again.
        simulation.run_rounds(250)
        assert {status.reachable_member_count for status in simulation.get_statuses()} == {10}
        assert get_parameter_spread(simulation) < partitioned_spread / 5
        assert get_violations(simulation) == []


@pytest.mark.parametrize("start_round", [0, 25], ids=["first start", "steady state"])
@pytest.mark.parametrize("is_power_loss", [False, True])
def test_crash_at_each_of_48_consecutive_operations(start_round, is_power_loss):
    """Member i crashes at its i-th write, sync, rename or send."""
    faults = [
        CrashAtOperation(
            members=[slot],
            start_round=start_round,
            duration_rounds=None,
            operation="any",
            skip_count=slot,
            is_power_loss=is_power_loss,
        )
        for slot in range(48)
    ]
    with start_simulation(48, faults) as simulation:
        simulation.run_rounds(start_round + 35)
        assert count_events(simulation, "start") == 2 * 48
        assert get_violations(simulation) == []


def test_flipped_bits_are_refused_and_the_wiped_learners_rejoin():
    faults = [
        BitFlip(members=[slot], start_round=40 + 40 * slot, duration_rounds=2) for slot in range(4)
    ]
    with start_simulation(6, faults) as simulation:
        simulation.run_rounds(240)
        assert count_events(simulation, "corruption_detected") == 4
        assert count_events(simulation, "unproven_disk_loss") == 0
        assert {status.state for status in simulation.get_statuses()} == {LearnerState.ACTIVE}
        assert get_violations(simulation) == []


@pytest.mark.parametrize(
    ("create_loss", "unproven_count"),
    [
        (DiskWipe, 0),
        (partial(DiskRollback, age_rounds=30, is_declared=True), 0),
        (partial(DiskRollback, age_rounds=30, is_data_directory_only=True), 0),
        (partial(DiskRollback, age_rounds=30), 1),
        (partial(DiskWipe, is_machine_replaced=True), 1),
    ],
)
def test_only_the_loss_of_every_file_needs_a_neighbor(create_loss, unproven_count):
    """Member 1 resumes from the learner's cursor, and then links to members without evidence."""
    faults = [Shutdown(members=[2, 3], start_round=0, duration_rounds=60)]
    faults += [Shutdown(members=[0], start_round=60, duration_rounds=None)]
    faults.append(create_loss(members=[1], start_round=60, duration_rounds=5))
    with start_simulation(4, faults) as simulation:
        simulation.run_rounds(150)
        assert simulation.get_statuses()[1].state is LearnerState.ACTIVE
        assert count_events(simulation, "unproven_disk_loss") == unproven_count
        assert get_violations(simulation) == []
