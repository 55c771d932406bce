"""Reports that all members send in the same hours teach as much as reports that arrive evenly."""

from itertools import product

import numpy as np
import pytest

from meshwell.learning import ScheduleSettings
from meshwell.learning.rule import InformationFilter
from tests.learning.test_late_labels import CYCLE_S
from tests.learning.test_rule import BASE_RATE, end_cycle

FIELD_COUNT, FIELD_SIZE, FRAUDS_PER_CYCLE, DELAY_DAYS = 16, 8, 30, 8


def run_pulses(seed, day_cycles, pulse_cycles):
    """Return the rule, and the RMS errors of the weights' sum and the level in the last 20 days."""
    schedule = ScheduleSettings(0.2, None, BASE_RATE, DELAY_DAYS * day_cycles * CYCLE_S)
    rule = InformationFilter(schedule, (1, *[FIELD_SIZE] * FIELD_COUNT))
    rule.set_declared_snr(FRAUDS_PER_CYCLE / BASE_RATE / CYCLE_S)
    rng, sums, errors = np.random.default_rng(seed), np.zeros((2, len(rule.state.weights))), []
    true_odds = np.exp(rng.normal(0, 0.3, (FIELD_COUNT, FIELD_SIZE)))
    true_odds /= true_odds.mean(1, keepdims=True)
    for cycle in range(1, 60 * day_cycles):
        odds = np.exp(rule.state.weights[1:-1]).reshape(FIELD_COUNT, -1)
        ratio = np.exp(rule.state.weights[-1]) * odds.mean(1).prod() / BASE_RATE
        arrival_ratio = (cycle % day_cycles < pulse_cycles) * day_cycles / pulse_cycles
        report_count = rng.poisson(FRAUDS_PER_CYCLE * arrival_ratio)
        sums[:, -1] += FRAUDS_PER_CYCLE * ratio, report_count
        sums[0, 1:-1] += FRAUDS_PER_CYCLE * ratio * (odds / odds.sum(1, keepdims=True)).ravel()
        sums[1, 1:-1] += rng.multinomial(report_count, true_odds / FIELD_SIZE).ravel()
        end_cycle(rule, cycle, sums, rng)
        snapshot = np.exp(rule.compute_snapshot())
        odds = snapshot[1:].reshape(FIELD_COUNT, -1)
        level_error = np.log(snapshot[0] * odds.mean(1).prod() / BASE_RATE)
        errors.append((np.sqrt(np.log(odds / true_odds).var(1).sum()), abs(level_error)))
    return rule, np.sqrt(np.square(errors[-20 * day_cycles :]).mean(0))


OPEN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/report-pulses.md")


@pytest.mark.parametrize(
    ("day_cycles", "pulse_hours"),
    [pytest.param(24, 1, marks=OPEN_BUG), (48, 1), (48, 16), *product([24, 48], [6, 9, 12, 24])],
)
def test_pulses_harm_neither_the_weights_nor_the_level(day_cycles, pulse_hours):
    """The true logits have a deviation of 1.1, so each error may cost 5% of the gain."""
    _, errors = run_pulses(pulse_hours, day_cycles, pulse_hours * day_cycles // 24)
    assert errors.max() < 0.25


@pytest.mark.parametrize(("pulse_hours", "expected_days"), [(6, 4), (9, 4), (24, 0)])
def test_reports_are_averaged_only_if_they_arrive_in_pulses(pulse_hours, expected_days):
    rule, _ = run_pulses(0, 24, pulse_hours)
    assert rule.updater.report_memory_cycles / 24 == pytest.approx(expected_days)


@OPEN_BUG
def test_reports_that_pause_for_eight_hours_each_night_do_no_harm():
    """Their surplus is that of working days, so they are not averaged. Three of the seeds fail."""
    for seed in range(100, 108):
        assert run_pulses(seed, 24, 16)[1].max() < 0.25
