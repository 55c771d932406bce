"""Late reports of two fields under faults, with their transactions in segments."""

from unittest.mock import patch

import pytest

from meshwell.storage import transaction_store
from meshwell_testbed import faults
from meshwell_testbed.simulation import Simulation, SimulationSettings
from tests.simulation.support import get_violations

WINDOW = {"members": [0, 1], "start_round": 100, "duration_rounds": 60}
CRASHES = [faults.Crash(members=[0], start_round=start, duration_rounds=2) for start in (120, 170)]
FAULTS = {
    "crashes": CRASHES,
    "slow disk": [faults.DiskFault(**WINDOW, sync_delay_s=0.4), *CRASHES],
    "full disk": [faults.DiskFault(**WINDOW, is_full=True), *CRASHES],
    "failed syncs": [faults.DiskFault(**WINDOW, sync_failure_probability=0.3), *CRASHES],
    "failed reads": [faults.DiskFault(**WINDOW, read_failure_probability=0.5), *CRASHES],
    "damage": [faults.SegmentDamage(members=[0, 1], start_round=start) for start in (100, 150)],
    "rollback": [
        faults.DiskRollback(members=[0], start_round=130, duration_rounds=2, age_rounds=50)
    ],
    "crash at a sync": [
        faults.CrashAtOperation(**WINDOW, operation="sync", skip_count=40, is_repeated=True)
    ],
    "wipe": [faults.DiskWipe(members=[0], start_round=130, duration_rounds=2)],
    "reports first": [faults.RepeatedReports(**WINDOW), *CRASHES],
}


def count_rows(machine):
    status = machine.get_learner().get_status()
    return status.transaction_count, status.fraud_report_count, status.unmatched_report_count


def run_faults(fault_list):
    """Return each member's numbers of transactions, joined reports and unmatched reports."""
    settings = SimulationSettings(4, seed=5, workload_name="small-dense", label_delay_s=4.0)
    with (
        patch.multiple(transaction_store, FLUSH_ROW_COUNT=200, FAN_IN=3),
        Simulation(settings, faults=fault_list) as simulation,
    ):
        simulation.run_rounds(300)
        assert get_violations(simulation) == []
        return simulation.call_machines(count_rows)


@pytest.mark.parametrize("name", FAULTS)
def test_every_report_counts_as_without_the_faults(name):
    counts = run_faults(FAULTS[name])
    assert counts == run_faults(faults.select_faults(FAULTS[name], faults.FeedFault))
    assert all(
        report_count > 50 and not unmatched_count for _, report_count, unmatched_count in counts
    )
