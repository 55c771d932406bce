"""All members change from labelled rows to transactions and fraud reports."""

import numpy as np
import pytest
from scipy.stats import lognorm

from meshwell.learning import ScheduleSettings
from meshwell.learning.rule import InformationFilter
from tests.learning.test_late_labels import CYCLE_S
from tests.learning.test_rule import BASE_RATE, end_cycle

FIELD_COUNT, FIELD_SIZE, ROWS_PER_CYCLE = 16, 8, 10_000


def compute_rate_ratios(seed, change_cycle, delay_cycles, declared_ratio, declared_cycles=None):
    """Return the mean score over the fraud rate from `change_cycle` on. No field has an effect."""
    delay_s = (declared_cycles or delay_cycles) * CYCLE_S
    schedule = ScheduleSettings(0.2, 3_000, declared_ratio * BASE_RATE, delay_s)
    rule = InformationFilter(schedule, (1, *[FIELD_SIZE] * FIELD_COUNT))
    rule.set_declared_snr(ROWS_PER_CYCLE / CYCLE_S)
    rng, sums, ratios = np.random.default_rng(seed), np.zeros((2, len(rule.state.weights))), []
    shares = np.append(np.ones(change_cycle), lognorm(1, 0, delay_cycles).cdf(range(500)))
    for cycle, share in enumerate(shares, 1):
        intercept_index = 0 if cycle <= change_cycle else -1
        odds = np.exp(rule.state.weights[1:-1]).reshape(FIELD_COUNT, -1)
        rate = np.exp(rule.state.weights[intercept_index]) * odds.mean(1).prod()
        fraud_count = rng.poisson(share * ROWS_PER_CYCLE * BASE_RATE)
        sums[:, intercept_index] += ROWS_PER_CYCLE * rate, fraud_count
        sums[0, 1:-1] += ROWS_PER_CYCLE * rate * (odds / odds.sum(1, keepdims=True)).ravel()
        value_shares = np.full_like(odds, 1 / FIELD_SIZE)
        sums[1, 1:-1] += rng.multinomial(fraud_count, value_shares).ravel()
        end_cycle(rule, cycle, sums, rng)
        odds = np.exp(rule.compute_snapshot())
        ratios.append(odds[0] * odds[1:].reshape(FIELD_COUNT, -1).mean(1).prod() / BASE_RATE)
    return np.array(ratios[change_cycle:])


@pytest.mark.parametrize("declared_ratio", [0.2, 1, 5])
@pytest.mark.parametrize("delay_cycles", [2, 15, 150])
@pytest.mark.parametrize(("seed", "change_cycle"), list(enumerate([60, 260, 300])))
def test_scores_stay_calibrated(seed, change_cycle, delay_cycles, declared_ratio):
    ratios = compute_rate_ratios(seed, change_cycle, delay_cycles, declared_ratio)
    assert 1 / 1.5 < ratios.min() < ratios.max() < 1.5


@pytest.mark.parametrize("delay_cycles", [4, 20])
@pytest.mark.parametrize("declared_cycles", [150, 740_000])
@pytest.mark.parametrize(("seed", "change_cycle"), [(10, 100), (11, 130), (12, 200)])
def test_scores_stay_calibrated_if_reports_are_much_faster_than_declared(
    seed, change_cycle, declared_cycles, delay_cycles
):
    ratios = compute_rate_ratios(seed, change_cycle, delay_cycles, 1, declared_cycles)
    assert 1 / 1.5 < ratios.min() < ratios.max() < 1.5
