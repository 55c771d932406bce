"""All feeds start after genesis, or stop. The weights must not absorb the intercept's error."""

import numpy as np
import pytest

from meshwell.features import compute_probabilities
from meshwell_testbed.evaluation import create_holdout
from meshwell_testbed.simulation import Simulation, SimulationSettings
from meshwell_testbed.studies.measures import collect_snapshots
from meshwell_testbed.workload import StandardWorkload

MEMBER_COUNT, MEAN_RATE, FRAUD_RATE = 4, 400, 0.01


class IntervalWorkload(StandardWorkload):
    """Has transactions only in `active_rounds`. Their reports can follow later."""

    active_rounds = range(0)

    def get_rates(self, time_s):
        is_active = round(time_s / self.round_interval_s) in self.active_rounds
        return self.rates * (1 if is_active else 1e-9)


def compute_rate_ratios(seed, active_rounds, rounds, label_delay_s, declared_ratio=1):
    """Return the mean score over the fraud rate in each of `rounds`."""
    workload = IntervalWorkload(MEMBER_COUNT, seed, MEAN_RATE, FRAUD_RATE, has_drift=False)
    workload.active_rounds = active_rounds
    workload.declared_base_rate *= declared_ratio
    settings = SimulationSettings(MEMBER_COUNT, rounds[-1], seed, label_delay_s=label_delay_s)
    with Simulation(settings, workload) as simulation:
        snapshots = collect_snapshots(simulation, rounds, 1)[:, 0]
    holdout = create_holdout(workload, 0, 20_000)
    logits = (item[holdout.indexes].sum(1, dtype=np.float64) for item in snapshots)
    return np.mean(list(map(compute_probabilities, logits)), 1) / holdout.targets.mean()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("start_round", [110, 490])
@pytest.mark.parametrize(("label_delay_s", "round_count"), [(0, 200), (20, 500)])
def test_high_base_rate_is_corrected_after_an_idle_start(
    label_delay_s, round_count, start_round, seed
):
    rounds = range(start_round, start_round + round_count + 1)
    ratios = compute_rate_ratios(seed, rounds, rounds[::25], label_delay_s, 5)
    assert ratios.max() < 1.05 * ratios[0]
    assert 1 / 1.5 < ratios[-1] < 1.5


@pytest.mark.parametrize("seed", range(3))
def test_reports_after_the_last_transaction_do_not_inflate_scores(seed):
    ratios = compute_rate_ratios(seed, range(700), range(700, 2_101, 100), 20)
    assert ratios.max() < 1.5


class EntryModeWorkload(IntervalWorkload):
    def _adjust_rows(self, columns, members, row_counts, time_s):
        columns["true_probability"][:] = np.where(columns["entry_mode"] == 1, 0.048, 0.012)


@pytest.mark.parametrize("seed", range(3))
def test_common_value_is_learned_soon_after_an_idle_start(seed):
    workload = EntryModeWorkload(2, seed, 2_000, 0.02, has_drift=False)
    workload.rates, workload.declared_rates = np.array([2_000, 1e-9]), np.full(2, 2_000.0)
    workload.active_rounds = range(240, 600)
    with Simulation(SimulationSettings(2, 600, seed), workload) as simulation:
        snapshot = collect_snapshots(simulation, [600])[0, 1]
    holdout = create_holdout(workload, 300, 5_000)
    scores, is_risky = np.exp(snapshot[holdout.indexes].sum(1)), holdout.targets > 0.03
    assert scores[is_risky].mean() / scores[~is_risky].mean() == pytest.approx(4, rel=0.3)
