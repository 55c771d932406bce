"""The step and coupling schedules, as the status reports them."""

import numpy as np
import pytest

from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell_testbed.simulation import Simulation, SimulationSettings
from tests.learning.test_rule import PoissonStream


def collect_statuses(drift_horizon, cycles):
    stream, statuses = PoissonStream(0, drift_horizon), []
    for cycle in cycles:
        stream.run_cycles(cycle - stream.cycle)
        status = stream.rule.create_schedule_status()
        statuses.append(
            (status.drift, status.mean_step_size, status.min_coupling, status.mean_coupling)
        )
    return np.array(statuses)


def test_steps_and_couplings_decay_without_a_horizon():
    assert (np.diff(collect_statuses(None, (500, 1_000, 2_000)), axis=0) < 0).all()


def test_steps_and_couplings_stop_decaying_at_the_horizon():
    earlier, later = collect_statuses(500 * CYCLE_ROUND_COUNT, (1_000, 2_000))
    assert later == pytest.approx(earlier, rel=0.15)


def test_status_of_a_learner_follows_the_coupling_schedule():
    with Simulation(SimulationSettings(3, workload_name="small")) as simulation:
        couplings = []
        for _ in range(2):
            simulation.run_rounds(140)
            couplings.append(simulation.get_statuses()[0].schedules.min_coupling)
    assert couplings == pytest.approx([0.5 / 20, 0.5 / 40], rel=0.3)
