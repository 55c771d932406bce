"""Rows teach about as much after an idle period, or as a backlog, as they do when they are live."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest

from meshwell.learning import ScheduleSettings
from meshwell.learning.rule import InformationFilter
from meshwell_testbed.faults import create_partition
from meshwell_testbed.simulation import Simulation, SimulationSettings
from meshwell_testbed.studies.measures import collect_snapshots, compute_true_shares
from tests.learning.test_rule import BASE_RATE, end_cycle
from tests.simulation.test_idle_periods import IntervalWorkload


@pytest.mark.parametrize("age_cycles", [0, 1_000, 100_000])
@pytest.mark.parametrize("stall_cycle_count", [10, 50, 400])
def test_rows_are_noticed_soon_after_a_stall_at_any_age(age_cycles, stall_cycle_count):
    rule = InformationFilter(ScheduleSettings(base_rate=BASE_RATE), (1, 8))
    rule.set_declared_snr(10_000)
    rule.plan_cycle(age_cycles)
    rng, sums = np.random.default_rng(0), np.zeros((2, 10))
    activities = np.repeat([1, 0, 1], [30, stall_cycle_count, 2 + stall_cycle_count // 32])
    for cycle, activity in enumerate(activities, age_cycles + 1):
        sums[:, :-1] += activity * np.array([40] + [5] * 8)
        end_cycle(rule, cycle, sums, rng)
    assert rule.planner.couplings[0] > 0.25
    assert rule.state.total_exposure > 2


class TwoEffectsWorkload(IntervalWorkload):
    def _adjust_rows(self, columns, members, row_counts, time_s):
        logits = 2.5 * (columns["entry_mode"] == 1) + 2 * (columns["mcc"] % 10 == 3) - 7.5
        columns["true_probability"][:] = 1 / (1 + np.exp(-logits))


def measure_gain_share(workload, active_rounds, end_round, faults=()):
    workload.active_rounds = active_rounds
    schedule = ScheduleSettings()
    settings = SimulationSettings(
        workload.member_count, end_round, workload.seed, schedule=schedule
    )
    with Simulation(settings, workload, faults=faults) as simulation:
        snapshots = collect_snapshots(simulation, [end_round])
    workload.active_rounds = range(end_round + 1)
    return compute_true_shares(workload, [end_round], snapshots).min()


@pytest.mark.parametrize("idle_round_count", [200, 700])
def test_three_members_learn_within_100_s_of_their_first_rows(idle_round_count):
    """Without an idle start, the mean is 0.65. One run depends on the phases of two windows."""
    shares = []
    for seed in range(10, 14):
        rounds = range(start_round := idle_round_count + 7 * seed, start_round + 500)
        workload = TwoEffectsWorkload(3, seed, 1_000, has_drift=False)
        shares.append(measure_gain_share(workload, rounds, rounds.stop))
    assert np.mean(shares) > 0.4


def measure_backlog_shares(seed):
    """Return the gain shares of live rows, and of the same rows as a partition's backlog."""
    workload = IntervalWorkload(8, seed, has_drift=False)
    workload.rates, workload.declared_rates = np.repeat([8_000, 1e-9], [2, 6]), np.full(8, 2_000.0)
    partition = create_partition([[0, 1], list(range(2, 8))], 95, 510)
    return [measure_gain_share(workload, range(100, 600), 1_100, x) for x in ((), partition)]


@pytest.mark.timeout(1_800)  # 20 simulations take about 6 minutes of CPU time.
def test_backlog_of_two_members_at_four_times_their_declared_rates_is_learned():
    """One run's share of the live gain is between 0.05 and 0.95, depending on the seed."""
    with ProcessPoolExecutor(4, multiprocessing.get_context("spawn")) as pool:
        live_share, share = np.mean(list(pool.map(measure_backlog_shares, range(10))), axis=0)
    assert share > live_share / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has 0.3 of the live gain")
def test_backlog_of_seed_0_is_learned():
    live_share, share = measure_backlog_shares(0)
    assert share > live_share / 2
