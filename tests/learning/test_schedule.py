import numpy as np
import pytest

from meshwell.features import DEFAULT_FEATURE_SPEC
from meshwell.learning import Schedule, ScheduleSettings, compute_member_scale

ROUNDS = (-5, 0, 2_999, 3_100, 10**4, 10**6, 10**7, 10**9)


def create_schedule(drift_horizon, field_sizes=DEFAULT_FEATURE_SPEC.field_sizes):
    return Schedule(ScheduleSettings(drift_horizon=drift_horizon), field_sizes)


def compute_scales(rates, multipliers):
    rates, multipliers = np.broadcast_arrays(np.float64(rates), np.float64(multipliers))
    return [
        compute_member_scale(rates, multipliers, index, len(rates)) for index in range(len(rates))
    ]


@pytest.mark.parametrize("field_sizes", [(1, 2), (1, 65_535), (1, *[3] * 60)])
@pytest.mark.parametrize("drift_horizon", [1, 3_000, 432_000, None])
def test_maximum_couplings_are_below_one_and_never_grow(drift_horizon, field_sizes):
    schedule = create_schedule(drift_horizon, field_sizes)
    couplings = np.array([schedule.get_values(number).max_couplings for number in ROUNDS])
    assert np.all((couplings > 0) & (couplings < 1))
    assert np.all(np.diff(couplings, axis=0) <= 0)  # a reservation relies on this
    assert schedule.budget_shares.sum() == pytest.approx(1)


def test_rates_hold_still_from_the_horizon_and_decay_without_one():
    bounded, unbounded = create_schedule(5_000), create_schedule(None)
    assert bounded.get_values(5_000) is bounded.get_values(10**7)
    early, late = (unbounded.get_values(number).base_couplings for number in (10**4, 10**6))
    np.testing.assert_allclose(early, 100 * late)


@pytest.mark.parametrize("member_count", [1, 2, 30, 300])
def test_noise_of_the_mean_is_the_same_for_any_roster(member_count):
    rng = np.random.default_rng(member_count)
    multipliers = rng.uniform(0.4, 11, member_count)
    scales = compute_scales(rng.lognormal(0, 1.5, member_count), multipliers)
    steps = np.array([scale.step for scale in scales])
    assert np.linalg.norm(steps * multipliers) / member_count == pytest.approx(0.975, abs=0.026)
    assert np.mean([scale.loop_gain for scale in scales]) <= 1 + 1e-4


def test_members_count_by_rate_over_noise_variance():
    first, second, third = compute_scales([100, 200, 100], [1, 1, 2])
    assert (second.step / first.step, third.step / first.step) == pytest.approx((2, 0.25))


@pytest.mark.parametrize(("rate", "multiplier"), [(1e7, 1.5), (1e7, 1e-3), (0, 1e6), (0, 1e-3)])
def test_one_extreme_declaration_changes_the_other_steps_little(rate, multiplier):
    rates, multipliers = np.full(200, 1_500.0), np.full(200, 1.5)
    expected = compute_member_scale(rates, multipliers, 1, len(rates))
    rates[0], multipliers[0] = rate, multiplier
    assert compute_member_scale(rates, multipliers, 1, len(rates)).step > 0.6 * expected.step


def test_roster_of_idle_members_has_finite_scales():
    idle, busy = (compute_scales([rate] * 3, 1.5)[0] for rate in (0, 5))
    assert vars(idle) == pytest.approx(vars(busy))


def test_early_boost_fades_with_age_and_size_and_leaves_the_spend_alone():
    schedule = Schedule(ScheduleSettings(drift_horizon=3_000), (1, 300))
    cases = [(2, 0), (128, 0), (128, 1_500), (600, 0), (2, 3_000)]
    values = [schedule.get_values(schedule_round) for _, schedule_round in cases]
    scales = [compute_member_scale(np.ones(2), np.ones(2), 0, size) for size, _ in cases]
    boosts = [a.early_boost * b.early_share for a, b in zip(scales, values, strict=True)]
    assert boosts[0] > boosts[1] > boosts[2] > boosts[3] == boosts[4] == 0
    assert len({item.max_couplings.tobytes() for item in values}) == 1
