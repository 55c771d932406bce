import math

import numpy as np
import pytest

from meshwell.learning import Schedule, ScheduleSettings, StepRule, compute_member_scale
from meshwell.learning.schedule import DRAW_INTERVAL_ROUNDS
from meshwell.learning.step import MAX_STATE
from meshwell.privacy import CURVATURE_GAIN, ResidualMechanism
from tests.core.network import SeededSource
from tests.learning.step_twin import StepTwin

SIZES = (1, 7, 301)
OFFSETS = np.cumsum([0, *SIZES])
NOISE_MULTIPLIER = 1.5
SCALE = compute_member_scale(np.arange(1.0, 31), np.full(30, NOISE_MULTIPLIER), 20, 100)


def create_parts(base_rate=0.003):
    schedule = Schedule(ScheduleSettings(drift_horizon=None, base_rate=base_rate), SIZES)
    mechanism = ResidualMechanism(SIZES, schedule.budget_shares, NOISE_MULTIPLIER, SeededSource(0))
    return schedule, mechanism, StepRule(SIZES, NOISE_MULTIPLIER, CURVATURE_GAIN)


@pytest.mark.parametrize("schedule_round", [0, 50_000])
@pytest.mark.parametrize("base_rate", [0.003, 0.3])
def test_native_step_matches_its_twin(base_rate, schedule_round):
    schedule, mechanism, rule = create_parts(base_rate)
    rng, values = np.random.default_rng(0), schedule.get_values(schedule_round)
    snapshot = schedule.create_prior()
    twin = StepTwin(SIZES, NOISE_MULTIPLIER, CURVATURE_GAIN, snapshot)
    for _ in range(80):
        consensus = snapshot + rng.standard_normal(len(snapshot), "f") / 10
        indexes = np.uint16(OFFSETS[:-1] + SIZES * rng.random((500, 3)) ** 4)
        mechanism.add_rows(consensus, indexes, np.uint8(rng.random(500) < base_rate))
        noised = mechanism.draw_noised_residuals(rule.couplings, values.max_couplings, math.inf)
        expected = twin.apply_draw(noised, rule.couplings, consensus, snapshot, values, SCALE)
        rule.apply_draw(noised, consensus, snapshot, values, SCALE)
        np.testing.assert_allclose(rule.increment, expected[0], rtol=2e-3, atol=1e-6)
        np.testing.assert_allclose(rule.couplings, expected[1], rtol=2e-3)
        snapshot = snapshot + rng.standard_normal(len(snapshot), "f") / 20


@pytest.mark.parametrize("base_rate", [0.0002, 0.003, 0.5])
def test_idle_member_adds_almost_no_noise(base_rate):
    schedule, mechanism, rule = create_parts(base_rate)
    prior, values, step_counts = schedule.create_prior(), schedule.get_values(0), []
    for _ in range(600):
        noised = mechanism.draw_noised_residuals(rule.couplings, values.max_couplings, math.inf)
        rule.apply_draw(noised, prior, prior, values, SCALE)
        step_counts.append(np.count_nonzero(np.abs(rule.increment) > 1e-4))
    assert np.mean(step_counts[100:]) < 0.02 * len(prior)


@pytest.mark.parametrize("label", [0, 1])
@pytest.mark.parametrize("bias", [-15.0, -5.0, 15.0])
def test_no_backlog_carries_the_state_past_its_bound(label, bias):
    schedule, mechanism, rule = create_parts()
    values, consensus = schedule.get_values(0), schedule.create_prior()
    consensus[0] = bias
    indexes = np.tile(np.uint16(OFFSETS[:-1]), (200_000, 1))
    mechanism.add_rows(consensus, indexes, np.full(len(indexes), label, np.uint8))
    for _ in range(40):
        noised = mechanism.draw_noised_residuals(rule.couplings, values.max_couplings, math.inf)
        rule.apply_draw(noised, consensus, consensus, values, SCALE)
        consensus += DRAW_INTERVAL_ROUNDS * rule.increment
        assert np.abs(consensus).max() < MAX_STATE + 1e-3
