"""The update rule's first weeks on the default settings, when a day has 61,714 cycles."""

import numpy as np
import pytest
from scipy.stats import lognorm

from meshwell.learning import CYCLE_ROUND_COUNT, ScheduleSettings
from meshwell.learning.rule import InformationFilter
from tests.learning.test_rule import BASE_RATE, FIELD_SIZE, ROW_SHARES, PoissonStream, end_cycle

CYCLE_S = 0.2 * CYCLE_ROUND_COUNT


def run_reports(schedule, row_counts, reported_row_counts, row_snr=0.0):
    """Return the rule, and each cycle's mean score over the fraud rate."""
    rule, rng = InformationFilter(schedule, (1, FIELD_SIZE)), np.random.default_rng(0)
    rule.set_declared_snr(row_counts[-1] / CYCLE_S)
    sums, ratios = np.zeros((2, FIELD_SIZE + 2)), []
    for cycle, counts in enumerate(zip(row_counts, reported_row_counts, strict=True), 1):
        rates = np.exp(rule.state.weights[-1] + rule.state.weights[1:-1])
        predicted = counts[0] * ROW_SHARES * rates
        frauds = np.array([predicted, rng.poisson(counts[1] * ROW_SHARES * BASE_RATE)])
        sums[:, 1:] += np.column_stack([frauds, frauds.sum(1)])
        end_cycle(rule, cycle, sums, rng, row_snr)
        snapshot = rule.compute_snapshot()
        ratios.append(np.average(np.exp(snapshot[0] + snapshot[1:]), weights=ROW_SHARES))
    return rule, np.array(ratios) / BASE_RATE


def test_reports_from_history_do_not_inflate_later_scores():
    delay_cycles, cycles = 1_200, np.arange(3_000)
    history_counts, live_count = 500_000 * (cycles < 100), 10_000
    reported_counts = history_counts + live_count * lognorm(1, 0, delay_cycles).cdf(cycles)
    schedule = ScheduleSettings(0.2, 700, BASE_RATE, delay_cycles * CYCLE_S)
    _, ratios = run_reports(schedule, history_counts + live_count, reported_counts)
    assert ratios.max() < 1.5
    assert ratios[-500:] == pytest.approx(1, rel=0.2)


def test_small_alliance_keeps_its_prior_until_reports_can_arrive():
    rule, ratios = run_reports(ScheduleSettings(), np.full(3_000, 3), np.zeros(3_000))
    prior_variance = np.exp(
        InformationFilter(ScheduleSettings(), (1, FIELD_SIZE)).state.log_variances[1]
    )
    assert np.exp(rule.state.log_variances[1:-1]).mean() < 1.2 * prior_variance
    assert ratios == pytest.approx(1, rel=0.05)


def test_window_lengths_follow_the_time_scale_whatever_the_round_interval():
    couplings_per_s = []
    for interval_s in (0.2, 2):
        schedule = ScheduleSettings(interval_s, round(86_400 / interval_s))
        rule = InformationFilter(schedule, (1, FIELD_SIZE))
        rule.set_declared_snr(1.0)
        rule.plan_cycle(10**6)
        couplings_per_s.append(rule.planner.couplings / interval_s)
    np.testing.assert_allclose(*couplings_per_s, rtol=0.01)


@pytest.mark.parametrize("live_count", [300, 1_000, 3_000])
def test_model_from_labelled_history_outlasts_transactions_without_reports(live_count):
    stream = PoissonStream(0, drift_horizon=432_000)
    stream.run_cycles(400)
    rule, sums, regret = stream.rule, np.zeros((2, FIELD_SIZE + 2)), stream.compute_regret()
    for cycle in range(401, 3_000):
        rates = np.exp(rule.state.weights[-1] + rule.state.weights[1:-1])
        predicted = live_count * ROW_SHARES * rates
        sums[0, 1:] += np.append(predicted, predicted.sum())
        end_cycle(rule, cycle, sums, stream.rng)
    assert stream.compute_regret() < 1.2 * regret


@pytest.mark.parametrize("declared_ratio", [0.2, 3, 10])
@pytest.mark.parametrize("delay_cycles", [10, 100])
def test_rate_that_labelled_rows_proved_outlasts_a_change_to_reports(delay_cycles, declared_ratio):
    stream, row_count = PoissonStream(0), 10_000
    schedule = ScheduleSettings(0.2, 3_000, declared_ratio * BASE_RATE, delay_cycles * CYCLE_S)
    stream.rule = rule = InformationFilter(schedule, (1, FIELD_SIZE))
    rule.set_declared_snr(row_count / CYCLE_S)
    stream.row_counts, sums = row_count * ROW_SHARES, np.zeros((2, FIELD_SIZE + 2))
    stream.run_cycles(60)
    for age, share in enumerate(lognorm(1, 0, delay_cycles).cdf(range(400))):
        predicted = stream.row_counts * np.exp(rule.state.weights[-1] + rule.state.weights[1:-1])
        reported = stream.rng.poisson(share * stream.row_counts * stream.true_rates)
        frauds = np.array([predicted, reported])
        sums[:, 1:] += np.column_stack([frauds, frauds.sum(1)])
        end_cycle(rule, 61 + age, sums, stream.rng)
        assert 0.5 < ROW_SHARES @ stream.get_rates() / (ROW_SHARES @ stream.true_rates) < 2
    assert rule.state.intercept_index > 0
