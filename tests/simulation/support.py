"""Small simulations, and what tests read from them."""

import numpy as np

from meshwell_testbed.simulation import Simulation, SimulationSettings


def start_simulation(member_count=6, faults=None, scenario="none", **fields):
    settings = SimulationSettings(member_count, workload_name="small", faults=scenario, **fields)
    return Simulation(settings, faults=faults)


def get_violations(simulation):
    return [violation for report in simulation.get_reports() for violation in report.violations]


def count_events(simulation, name):
    return sum(report.event_counts[name] for report in simulation.get_reports())


def get_parameter_spread(simulation):
    """Return the largest RMS difference between a member's snapshot and the mean snapshot."""
    models = np.array([snapshot.parameters for snapshot in simulation.get_snapshots()])
    return np.sqrt(np.square(models - models.mean(axis=0)).mean(axis=1)).max()
