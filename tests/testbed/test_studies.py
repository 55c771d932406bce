import numpy as np
import pytest
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell_testbed.studies import STUDIES, StudySettings
from meshwell_testbed.studies.measures import collect_snapshots, compute_true_shares
from meshwell_testbed.studies.robustness import RobustnessCase, run_case
from meshwell_testbed.workload import StandardWorkload

MAX_LOSS_SHARE = 0.002


@pytest.mark.parametrize(
    ("case", "min_final_share"),
    [(RobustnessCase(2, 20.0, 0.5, actual_per_declared_rate=10.0), 0.8), (RobustnessCase(8), 0.4)],
)
def test_default_schedule_learns_and_is_never_worse_than_the_base_rate(case, min_final_share):
    *_, worst_share, final_share = run_case(StudySettings(8, 1_000, 3, 1), case)
    assert worst_share > -MAX_LOSS_SHARE
    assert final_share > min_final_share


def test_first_steps_of_a_small_alliance_cost_nothing():
    rounds, shares = [10, 30, 100, 200], []
    for seed in range(3, 15):
        workload = StandardWorkload(8, seed)
        with StudySettings(8, rounds[-1], seed, 1).start_simulation(workload) as simulation:
            snapshots = collect_snapshots(simulation, rounds)
        shares.append(compute_true_shares(workload, rounds, snapshots).min(1))
    assert np.min(shares) > -MAX_LOSS_SHARE
    assert np.min(shares, 0)[-1] > 0


@pytest.mark.parametrize(
    ("epsilon", "fraud_rate", "rate_factor"), [(0.5, 0.0002, 0.1), (4.0, 0.5, 1e-6)]
)
def test_noise_costs_almost_nothing_with_nothing_to_learn(epsilon, fraud_rate, rate_factor):
    """To first order, noise raises or lowers the gain with equal probability.

    One run would therefore show mostly its seed. The mean over a snapshot and its reflection about
    the prior cancels that term.
    """
    workload, rounds = StandardWorkload(4, 3, 1_500 * rate_factor, fraud_rate), [100, 400, 1_000]
    workload.declared_rates = workload.rates / rate_factor
    settings = StudySettings(4, rounds[-1], 3, 1)
    with settings.start_simulation(workload, epsilon_caps=(epsilon,)) as simulation:
        snapshots = collect_snapshots(simulation, rounds)
    prior = np.zeros_like(snapshots[0, 0])
    prior[0] = np.log(fraud_rate / (1 - fraud_rate))

    def compute_worst_share(scale):
        models = [prior + factor * (snapshots - prior) for factor in (scale, -scale)]
        return np.mean([compute_true_shares(workload, rounds, item) for item in models], 0).min()

    assert compute_worst_share(1) > -MAX_LOSS_SHARE > compute_worst_share(100)
    assert compute_true_shares(workload, rounds, snapshots).min() > -MAX_LOSS_SHARE


def test_local_model_keeps_up_with_the_snapshot_and_with_training_alone():
    table = STUDIES["local-model"].run(StudySettings(5, 900, 3, 1))
    assert [row[2] for row in table.rows] == [1.0] * 4  # the share of members within 1%


def test_regret_shrinks_on_a_stationary_and_a_drifting_stream_within_the_cap():
    all_rows = STUDIES["regret"].run(StudySettings(5, 1_500, 0, 1)).rows
    for name in ("stationary", "drifting"):
        rows = [row[2:] for row in all_rows if row[0] == name]
        regrets, average_regrets, epsilons = zip(*rows, strict=True)
        assert regrets[-1] < regrets[-2] < regrets[-3]
        assert average_regrets[-1] < average_regrets[-2] < average_regrets[-3]
        assert 0 < float(epsilons[-1]) <= 4


@pytest.mark.parametrize("name", ["curves", "credit-unions", "budgets", "campaigns"])
def test_study_prints_a_table(name, tmp_path):
    arguments = ["study", name, "--members", "5", "--rounds", "300", "--plots", str(tmp_path)]
    result = CliRunner().invoke(root_command, [*arguments, "--workers", "2"])
    assert result.exit_code == 0, result.output
    lines = result.stdout.splitlines()
    assert len(lines) > 3
    assert len({line.count("|") for line in lines}) == 1
    assert len(list(tmp_path.glob("*.svg"))) == (3 if name == "curves" else 0)
