"""Members that restart during a long window take the same step at its end as the others."""

import numpy as np
import pytest

from meshwell_testbed.evaluation import encode_holdout, evaluate_models
from meshwell_testbed.faults import Crash
from tests.simulation.support import start_simulation


def measure_peak_disagreement(member_count, seed):
    faults = [Crash(members=range(member_count // 3), start_round=190, duration_rounds=10)]
    disagreements = []
    with start_simulation(member_count, faults, seed=seed, label_delay_s=2.0) as simulation:
        columns = simulation.workload.generate_holdout(0.0, 2_000, np.random.default_rng(seed))
        holdout = encode_holdout(columns, simulation.settings.features)
        simulation.run_rounds(350)
        while simulation.round_index < 470:  # The most common weights' windows close in cycle 62.
            simulation.run_rounds(7)
            models = np.array([item.parameters for item in simulation.get_snapshots()])
            disagreements.append(evaluate_models(models, holdout, 1)[1].max())
    return max(disagreements)


@pytest.mark.parametrize("member_count", [6, 9])
def test_members_agree_when_a_window_closes_that_began_before_a_restart(member_count):
    peaks = [measure_peak_disagreement(member_count, seed) for seed in range(3)]
    assert max(peaks) < 0.1
    assert np.median(peaks) < 0.05
