"""A slow disk delays every learner of a host at once, so replacing neighbors would not help."""

import pytest

from meshwell.core.release_control import STALL_TIMEOUT_TICKS
from meshwell_testbed.faults import DiskFault
from tests.simulation.support import get_violations, start_simulation


def list_neighbors(simulation):
    return [{neighbor.slot for neighbor in item.neighbors} for item in simulation.get_statuses()]


@pytest.mark.parametrize("delay_s", [4.0, 8.0])
def test_slow_syncs_at_all_members_change_no_neighbor(delay_s):
    fault = DiskFault(members=range(12), sync_delay_s=delay_s, start_round=30, duration_rounds=250)
    with start_simulation(12, [fault]) as simulation:
        simulation.run_rounds(30)
        neighbors, states = list_neighbors(simulation), set()
        for _ in range(350):
            simulation.run_rounds(1)
            states.update(status.state for status in simulation.get_statuses())
            assert list_neighbors(simulation) == neighbors
        assert "storage_failed" in states
        assert {status.pause_reason for status in simulation.get_statuses()} == {None}
        assert not get_violations(simulation)


def test_member_whose_disk_stays_too_slow_is_replaced_until_it_recovers():
    fault = DiskFault(members=[0], sync_delay_s=12.0, start_round=30, duration_rounds=300)
    with start_simulation(12, [fault]) as simulation:
        simulation.run_rounds(30)
        neighbors = list_neighbors(simulation)
        simulation.run_rounds(STALL_TIMEOUT_TICKS + 50)
        for _ in range(100):
            simulation.run_rounds(1)
            assert not any(0 in slots for slots in list_neighbors(simulation))
        simulation.run_rounds(150)
        assert list_neighbors(simulation) == neighbors


@pytest.mark.parametrize("delay_s", [4.0, 8.0])
def test_slow_syncs_only_delay_the_rows(delay_s):
    fault = DiskFault(members=range(6), sync_delay_s=delay_s, start_round=30, duration_rounds=200)
    with start_simulation(6, [fault]) as simulation:
        simulation.run_rounds(450)
        for report in simulation.get_reports():
            counts = report.row_counts
            assert counts["shared_row_count"] > 0.95 * counts["transaction_count"] > 0
            assert (
                counts["shared_row_count"] + counts["waiting_row_count"]
                == (counts["transaction_count"])
            )
        assert not get_violations(simulation)
