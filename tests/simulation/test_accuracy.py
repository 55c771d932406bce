"""Accuracy through disturbances. A share is 0 for the base rate, and 1 for the true model."""

from functools import cache

import numpy as np
import pytest

from meshwell.features import compute_probabilities
from meshwell_testbed.evaluation import create_holdout
from meshwell_testbed.faults import (
    ExtraRows,
    InvertedLabels,
    MissingReports,
    Shutdown,
    create_partition,
)
from meshwell_testbed.simulation import Simulation, SimulationSettings
from meshwell_testbed.studies.measures import collect_snapshots, compute_true_shares
from meshwell_testbed.workload import StandardWorkload

SEED = 3
MIN_SHARE = -0.02


def run_alliance(workload, rounds, faults=(), noise_seed=SEED, **fields):
    """Return the shares by round and member, and the last snapshots."""
    settings = SimulationSettings(workload.member_count, rounds[-1], noise_seed, **fields)
    with Simulation(settings, workload, faults=faults) as simulation:
        snapshots = collect_snapshots(simulation, rounds)
    return compute_true_shares(workload, rounds, snapshots), snapshots[-1]


@cache
def compute_undisturbed_share(member_count, round_count, **fields):
    return run_alliance(StandardWorkload(member_count, SEED), [round_count], **fields)[0].min()


@pytest.mark.parametrize("island_size", [1, 2, 4])
def test_island_keeps_its_accuracy(island_size):
    workload, rounds = StandardWorkload(12, SEED), [700, 725, 775, 850, 1_000]
    faults = create_partition([range(island_size), range(island_size, 12)], rounds[0])
    with Simulation(SimulationSettings(12, 1_000, SEED), workload, faults=faults) as simulation:
        snapshots = collect_snapshots(simulation, rounds, island_size)
    kept_shares = compute_true_shares(workload, rounds, snapshots[[0] * len(rounds)])
    assert (compute_true_shares(workload, rounds, snapshots) - kept_shares).min() > -0.03


@pytest.mark.parametrize("later_rate", [20.0, 1e-6])
def test_backlog_leaves_a_useful_model(later_rate):
    workload = StandardWorkload(8, SEED, later_rate)
    workload.declared_rates = np.full(8, 20.0)
    backlog = ExtraRows(members=range(8), start_round=20, duration_rounds=50, row_count=10_000)
    shares, _ = run_alliance(workload, [50, 75, 100, 200, 400, 800], [backlog])
    assert shares.min() > MIN_SHARE
    assert shares[-1].min() > 0.15


def test_inverted_labels_at_one_of_three_members_cost_only_its_rows():
    fault = InvertedLabels(members=[0], start_round=400, duration_rounds=900)
    shares, _ = run_alliance(StandardWorkload(3, SEED), [425, 500, 800, 1_300, 1_800], [fault])
    outage = Shutdown(members=[0], start_round=400, duration_rounds=900)
    outage_shares, _ = run_alliance(StandardWorkload(3, SEED), [1_800], [outage])
    assert shares.min() > MIN_SHARE
    assert shares[-1].min() > 0.8 * outage_shares.min()


@pytest.mark.parametrize("factor", [0.01, 100])
def test_wrong_base_rate_is_recovered_from_within_500_rounds(factor):
    workload = StandardWorkload(8, SEED)
    workload.declared_base_rate *= factor
    shares, _ = run_alliance(workload, [150, 500, 650])
    assert shares[0].min() > MIN_SHARE
    assert shares[1].min() > 0.75 * compute_undisturbed_share(8, 500)
    assert shares[2].min() > 0.8 * compute_undisturbed_share(8, 650)


def assert_calibrated(workload, snapshot, round_number):
    holdout = create_holdout(workload, round_number, 100_000)
    scores = compute_probabilities(snapshot[holdout.indexes].sum(1, dtype=float))
    assert scores.mean() == pytest.approx(holdout.targets.mean(), rel=0.2)


def run_new_alliance(workload, label_delay_s, noise_seed=SEED):
    """Check the gain shares, and return a snapshot of round 1,500."""
    rounds = [50, 100, 200, 400, 800, 1_500]
    shares, snapshots = run_alliance(workload, rounds, (), noise_seed, label_delay_s=label_delay_s)
    assert shares.min() > MIN_SHARE
    assert shares[-1].min() > 0.2
    return snapshots[0]


UNREPORTED_RISE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/rate-before-reports.md"
)


@pytest.mark.parametrize("label_delay_s", [2, 20, pytest.param(200, marks=UNREPORTED_RISE)])
def test_new_alliance_waits_for_its_reports_and_stays_calibrated(label_delay_s):
    """At 200 s, about half of the noise seeds pass, so one alone could pass by rounding."""
    workload = StandardWorkload(8, SEED)
    for noise_seed in range(SEED, SEED + (10 if label_delay_s == 200 else 1)):
        assert_calibrated(workload, run_new_alliance(workload, label_delay_s, noise_seed), 1_500)


def test_new_alliance_with_very_late_reports_gains_and_scores_at_the_reported_rate():
    """The last reports describe the fraud rate of round 500."""
    workload = StandardWorkload(8, SEED)
    assert_calibrated(workload, run_new_alliance(workload, 200), 500)


@pytest.mark.parametrize("reported_share", [0.0, 0.7])
def test_members_that_report_too_little_do_little_harm(reported_share):
    fault = MissingReports(members=range(2), reported_share=reported_share)
    shares, _ = run_alliance(StandardWorkload(8, SEED), [1_500], [fault], label_delay_s=2)
    assert shares.min() > 0.88 * compute_undisturbed_share(8, 1_500, label_delay_s=2)


class RareRuleWorkload(StandardWorkload):
    def _adjust_rows(self, columns, members, row_counts, time_s):
        columns["true_probability"][columns["merchant_id"] == 300] = 0.999


@pytest.mark.parametrize("label_delay_s", [0, 2])
def test_rare_value_whose_rows_are_all_fraud_is_learned(label_delay_s):
    workload = RareRuleWorkload(8, SEED, 300)
    _, snapshots = run_alliance(workload, [1_500], label_delay_s=label_delay_s)
    holdout = create_holdout(workload, 1_500, 200_000)
    logits = snapshots[0][holdout.indexes].sum(1)
    assert logits[holdout.targets > 0.99].mean() - logits.mean() > 2


class RareProductWorkload(StandardWorkload):
    def _adjust_rows(self, columns, members, row_counts, time_s):
        is_rare = columns["card_id"] % 500 == 0
        columns["card_product"][:] = np.where(is_rare, 7, columns["card_product"] % 7)
        columns["true_probability"][is_rare] = 0.999


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/rare-small-field-values.md")
def test_rare_value_of_a_small_field_whose_rows_are_all_fraud_is_learned():
    workload = RareProductWorkload(4, SEED, 100)
    _, snapshots = run_alliance(workload, [1_500], label_delay_s=2)
    holdout = create_holdout(workload, 1_500, 30_000)
    logits = snapshots[0][holdout.indexes].sum(1)
    assert logits[holdout.targets > 0.99].mean() - logits.mean() > 2
