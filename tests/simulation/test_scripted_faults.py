"""Scripted scenarios. The checkers run throughout, in addition to the assertions here."""

from functools import partial

import pytest

from meshwell.core import LearnerState
from meshwell_testbed.faults import (
    BitFlip,
    Crash,
    CrashAtOperation,
    DiskRollback,
    DiskWipe,
    Resend,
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
        BitFlip(members=[slot], start_round=40 + 40 * slot, duration_rounds=2, file_pattern=name)
        for slot, name in enumerate(2 * ["ledger.log", "batches.log"])
    ]
    with start_simulation(6, faults) as simulation:
        simulation.run_rounds(240)
        assert count_events(simulation, "corruption_detected") == 4
        assert {status.state for status in simulation.get_statuses()} == {LearnerState.ACTIVE}
        assert get_violations(simulation) == []


@pytest.mark.parametrize("members", [[1], range(4)], ids=["one member", "all members"])
@pytest.mark.parametrize("label_delay_s", [0.0, 1.0])
@pytest.mark.parametrize(
    "create_loss",
    [
        DiskWipe,
        partial(DiskRollback, age_rounds=50, is_declared=True),
        partial(DiskRollback, age_rounds=50),
        partial(DiskWipe, is_machine_replaced=True),
    ],
)
def test_no_row_is_shared_twice_after_two_lost_disks(create_loss, label_delay_s, members):
    """With a delay of 4 s, some resent rows are shared already and others are still waiting."""
    faults = [create_loss(members=members, start_round=r, duration_rounds=1) for r in (60, 110)]
    faults.append(Resend(members=members, start_round=112, age_rounds=112))
    fields = {"label_delay_s": label_delay_s, "share_delay_s": 4.0}
    with start_simulation(4, faults, **fields) as simulation:
        simulation.run_rounds(220)
        status = simulation.get_statuses()[1]
        assert status.state is LearnerState.ACTIVE
        assert status.transaction_count > status.shared_row_count > 0
        assert get_violations(simulation) == []
