"""The update rule on sums that the test chooses, without a mechanism or a network."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from scipy.stats import lognorm

from meshwell.config import ShareDelays
from meshwell.learning import CYCLE_ROUND_COUNT, ScheduleSettings, SharedModel
from meshwell.learning.averaging import AllianceSums
from meshwell.learning.calibration import Calibration
from meshwell.learning.payload import CODE_VALUES
from meshwell.learning.planning import MAX_CLOSING_COUNT
from meshwell.learning.rule import InformationFilter
from meshwell.learning.state import StatePart
from meshwell.privacy import WindowMechanism

FIELD_SIZE = 4_000
ROW_SHARES = 1 / np.arange(5, FIELD_SIZE + 5) / np.log(FIELD_SIZE / 4.5)
BASE_RATE, ROWS_PER_CYCLE = 0.003, 100_000


def end_cycle(rule, cycle, open_sums, rng, row_snr=0.0):
    """Apply the due windows of predicted and observed frauds, and return their indexes."""
    rule.windows.end_cycle()
    windows = rule.windows.close_windows(cycle)
    predicted, observed = open_sums[:, windows.indexes]
    open_sums[:, windows.indexes[windows.is_due]] = 0
    scores = predicted - observed + rng.normal(size=len(predicted))
    sums = np.float32([scores, predicted, 1 + predicted]) * windows.is_due
    sums[2] = np.maximum(sums[2], 1)
    if not rule.end_cycle(windows, AllianceSums(*sums, 1.0, row_snr)):
        open_sums.fill(0)
        rule.windows.reset_windows(slice(None))
    rule.plan_cycle(cycle)
    return windows.indexes[windows.is_due]


class PoissonStream:
    """One field. Fraud counts are Poisson, and each window's sums have noise of deviation 1."""

    def __init__(self, seed, drift_horizon=3_000, declared_base_rate=BASE_RATE):
        schedule = ScheduleSettings(0.2, drift_horizon, declared_base_rate)
        self.rule, self.rng = (
            InformationFilter(schedule, (1, FIELD_SIZE)),
            np.random.default_rng(seed),
        )
        self.rule.set_declared_snr(ROWS_PER_CYCLE / (0.2 * CYCLE_ROUND_COUNT))
        self.rule.plan_cycle(0)
        self.true_rates = BASE_RATE * np.exp(self.rng.normal(-0.125, 0.5, FIELD_SIZE))
        self.row_counts = ROWS_PER_CYCLE * ROW_SHARES
        self.cycle, self.closed_indexes = 0, []
        self._sums = np.zeros((2, FIELD_SIZE + 2))

    def get_rates(self):
        snapshot = self.rule.compute_snapshot()
        return np.exp(snapshot[0] + snapshot[1:])

    def compute_regret(self):
        ratios = self.get_rates() / self.true_rates
        return np.average(ratios - 1 - np.log(ratios), weights=ROW_SHARES * self.true_rates)

    def run_cycles(self, cycle_count):
        for _ in range(cycle_count):
            self.cycle += 1
            frauds = self.rng.poisson(self.row_counts * self.true_rates)
            counts = np.array([self.row_counts * self.get_rates(), frauds])
            self._sums[:, :-1] += np.column_stack([counts.sum(1), counts])
            self.closed_indexes.append(end_cycle(self.rule, self.cycle, self._sums, self.rng))

    def count_windows(self, index, cycle_count):
        return sum(index in indexes for indexes in self.closed_indexes[-cycle_count:])


@pytest.mark.parametrize("seed", range(3))
def test_steps_couplings_and_regret_decay_on_a_stationary_stream(seed):
    stream, measures = PoissonStream(seed, drift_horizon=None), []
    for end_cycle in (300, 1_200, 4_800):
        stream.run_cycles(end_cycle - 256 - stream.cycle)
        steps = []
        for _ in range(256):
            previous_rates = stream.get_rates()
            stream.run_cycles(1)
            steps.append(ROW_SHARES @ np.abs(np.log(stream.get_rates() / previous_rates)))
        window_count = sum(map(len, stream.closed_indexes[-256:]))
        measures.append((np.mean(steps), window_count, stream.compute_regret()))
    assert (np.diff(measures, axis=0) < 0).all(), measures


def test_time_scale_grows_with_age_up_to_the_horizon():
    bounded, unbounded = ScheduleSettings(0.2, 70_000), ScheduleSettings(0.2, None)
    cycles = (1_000, 10_000, 100_000)
    assert [bounded.compute_time_scale_cycles(cycle) for cycle in cycles] == [1_000, 10_000, 10_000]
    assert tuple(map(unbounded.compute_time_scale_cycles, cycles)) == cycles


@pytest.mark.parametrize("seed", range(5))
def test_campaign_is_learned_and_forgotten_and_has_short_windows(seed):
    stream, rank = PoissonStream(seed), 30
    stream.run_cycles(200)
    quiet_window_count, quiet_rate = stream.count_windows(1 + rank, 64), stream.true_rates[rank]
    stream.true_rates[rank] *= 20
    stream.run_cycles(64)
    assert stream.get_rates()[rank] / quiet_rate == pytest.approx(20, rel=0.4)
    assert stream.count_windows(1 + rank, 64) >= min(quiet_window_count + 1, 64)
    stream.true_rates[rank] = quiet_rate
    stream.run_cycles(32)
    assert stream.get_rates()[rank] / quiet_rate < 3


@pytest.mark.parametrize("seed", range(5))
def test_campaign_shortens_a_long_window(seed):
    stream, rank = PoissonStream(seed), 150
    stream.run_cycles(200)
    quiet_window_count = stream.count_windows(1 + rank, 64)
    stream.true_rates[rank] *= 20
    stream.run_cycles(64)
    assert stream.count_windows(1 + rank, 64) > quiet_window_count


@pytest.mark.parametrize("seed", range(5))
def test_campaign_at_a_popular_parameter_is_learned_within_three_cycles(seed):
    stream, rank = PoissonStream(seed), 15
    stream.run_cycles(200 + seed)
    quiet_rate = stream.true_rates[rank]
    stream.true_rates[rank] *= 20
    stream.run_cycles(3)
    assert stream.get_rates()[rank] / quiet_rate > 8


@pytest.mark.parametrize("factor", [0.01, 0.1, 10, 100])
def test_wrong_base_rate_is_learned_within_200_rounds(factor):
    stream = PoissonStream(0, declared_base_rate=factor * BASE_RATE)
    stream.run_cycles(200 // CYCLE_ROUND_COUNT)
    assert ROW_SHARES @ stream.get_rates() == pytest.approx(
        ROW_SHARES @ stream.true_rates, rel=0.25
    )


@pytest.mark.parametrize("seed", range(3))
def test_changes_of_the_whole_fraud_rate_leave_the_other_weights_alone(seed):
    stream = PoissonStream(seed)
    stream.run_cycles(300)
    true_rates, weights = stream.true_rates, stream.rule.state.weights[1:-1]
    initial_weights = weights.copy()
    for factor in (0.02, 3, 0.02, 3, 0.02):
        stream.true_rates = factor * true_rates
        stream.run_cycles(12)
        assert abs(ROW_SHARES @ (weights - initial_weights)) < 0.15


@pytest.mark.parametrize("seed", range(2))
def test_new_alliance_with_default_delays_is_calibrated_within_20_percent(seed):
    """A day is 100 cycles here. Reports take a median of 7 days, then wait for their watermark."""
    cycles_per_s, cycle_s = 100 / 86_400, 0.2 * CYCLE_ROUND_COUNT
    label_delay_s = ScheduleSettings().label_delay_cycles * cycle_s * cycles_per_s * cycle_s
    delay_cycles = lognorm(1, ShareDelays().fraud_reports * cycles_per_s, 700)
    schedule, rng = (
        ScheduleSettings(0.2, 700, BASE_RATE, label_delay_s),
        np.random.default_rng(seed),
    )
    rule = InformationFilter(schedule, (1, FIELD_SIZE))
    rule.set_declared_snr(ROWS_PER_CYCLE / cycle_s)
    row_counts, sums = ROWS_PER_CYCLE * ROW_SHARES, np.zeros((2, FIELD_SIZE + 2))
    for cycle, reported_share in enumerate(delay_cycles.cdf(np.arange(3_000)), 1):
        rates = np.exp(rule.state.weights[-1] + rule.state.weights[1:-1])
        counts = np.array(
            [row_counts * rates, rng.poisson(row_counts * BASE_RATE * reported_share)]
        )
        sums[:, 1:] += np.column_stack([counts, counts.sum(1)])
        end_cycle(rule, cycle, sums, rng)
        snapshot = rule.compute_snapshot()
        mean_rate = np.average(np.exp(snapshot[0] + snapshot[1:]), weights=ROW_SHARES)
        assert mean_rate == pytest.approx(BASE_RATE, rel=0.2), cycle


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_restart_publishes_an_uncertain_intercept_unchanged(has_checkpoint):
    arguments = ScheduleSettings(), (1, 3), WindowMechanism((1, 3), 1.5, None)
    model = SharedModel(*arguments, None, b"")
    snapshot, checkpoint = model.parameters + 0.1, model.rule.state.encode_part() * has_checkpoint
    restarted = SharedModel(*arguments, snapshot, checkpoint)
    np.testing.assert_allclose(restarted.rule.compute_snapshot(), snapshot, atol=1e-5)


def test_calibration_keeps_moving_after_years():
    rule = InformationFilter(ScheduleSettings(), (1, 3))
    calibration = Calibration(rule.state, rule.planner, label_delay_cycles=2e6)
    rule.state.log_variances[-1], rule.state.calibration[1] = -5, np.log(1e8)
    rule.state.weights[-1] = rule.state.weights[0]
    rule.state.calibration[2] = rule.state.log_exposures[-1] - rule.state.weights[-1]
    age_cycles, mean_logit = calibration.age_cycles, rule.state.calibration.item(0)
    for _ in range(20_000):
        calibration.advance_cycle(2e6, excess=0.2)
    assert calibration.age_cycles - age_cycles == pytest.approx(20_000, rel=0.01)
    assert rule.state.calibration[0] - mean_logit == pytest.approx(0.2 * 20_000 / 2e6, rel=0.05)


@pytest.mark.parametrize("deviation", [-1.0, 0.3])
def test_own_deviation_that_a_merge_removed_leaves_the_next_steps_unchanged(deviation):
    final_weights = []
    for own_deviation in (0, deviation):
        stream = PoissonStream(0)
        stream.run_cycles(50)
        rule = stream.rule
        for cycle in range(51, 55):
            rule.state.weights += own_deviation
            rule.plan_cycle(cycle)
            windows = rule.windows.close_windows(cycle)
            rule.state.weights -= own_deviation
            rule.windows.end_cycle()
            sums = np.outer(np.float32([0, 400, 400]), np.ones(len(windows.indexes), np.float32))
            sums[1, -1] = 0
            rule.end_cycle(windows, AllianceSums(*sums, 1.0))
        final_weights.append(rule.state.weights[:-1])
    np.testing.assert_allclose(*final_weights, atol=0.06)


def test_noise_alone_leaves_a_trained_model_nearly_unchanged():
    stream = PoissonStream(0, drift_horizon=None)
    initial_regret = stream.compute_regret()
    stream.run_cycles(500)
    trained_regret = stream.compute_regret()
    stream.row_counts = np.zeros(FIELD_SIZE)
    stream.run_cycles(500)
    assert stream.compute_regret() - trained_regret < 0.05 * (initial_regret - trained_regret)


def test_windows_per_cycle_are_limited_at_any_volume():
    rule = InformationFilter(ScheduleSettings(), (1, 65_535))
    rule.set_declared_snr(1e12)
    rule.plan_cycle(10**6)
    counts = [len(rule.windows.close_windows(10**6 + cycle).indexes) for cycle in range(50)]
    assert MAX_CLOSING_COUNT / 2 < max(counts) < 2 * MAX_CLOSING_COUNT


@settings(max_examples=40)
@given(st.integers(0, 2**32), st.sampled_from([100, 8_000, 32_767]), st.sampled_from([1.0, 1e6]))
@pytest.mark.filterwarnings("error")
def test_any_state_and_sums_that_a_frame_can_hold_give_finite_results(seed, max_code, inflation):
    rng, rule = np.random.default_rng(seed), InformationFilter(ScheduleSettings(), (1, 3, 60))
    codes = rng.integers(-max_code, max_code, (3, 66), np.int16)
    rule.state.merge_parts([StatePart(np.arange(66), codes)], 1, has_vote=False)
    for cycle in range(1, 20):
        rule.plan_cycle(cycle)
        rule.windows.end_cycle()
        windows = rule.windows.close_windows(cycle)
        scores, curvatures, variances = rng.choice(CODE_VALUES, (3, len(windows.indexes)))
        sums = AllianceSums(scores, curvatures, np.maximum(variances, 1e-6), inflation)
        rule.end_cycle(windows, sums)
        assert np.isfinite(rule.compute_snapshot()).all()
        assert np.isfinite(rule.planner.weighting).all()


def estimate_priors(weights):
    """Return the priors of a field of 200 busy values that have `weights`."""
    rule = InformationFilter(ScheduleSettings(), (1, 200))
    rule.state.weights[1:-1], rule.state.log_variances[1:-1] = weights, np.log(1e-3)
    rule.state.log_exposures[:] = rule.state.weights.clip(0)
    rule.plan_cycle(1_000)
    return rule.updater.priors


@pytest.mark.parametrize("field_mean", [-3, 0])
@pytest.mark.parametrize("deviation", [0.15, 0.4])
def test_field_variance_and_campaign_size_are_estimated_at_any_field_mean(field_mean, deviation):
    weights = field_mean + deviation * np.resize([-1, 1], 200)
    weights[:40] = 6
    priors = estimate_priors(weights)
    assert priors.variances[1] == pytest.approx(deviation**2, abs=0.01)
    assert priors.jump_weights[1] == pytest.approx(6, abs=0.3)


def test_field_with_equal_fraud_rates_gets_a_lower_variance_from_its_sums():
    equal, unequal = PoissonStream(0), PoissonStream(0)
    equal.true_rates = np.full(FIELD_SIZE, BASE_RATE)
    for stream in (equal, unequal):
        stream.run_cycles(1_500)
    assert equal.rule.updater.priors.variances[1] < 0.8 * unequal.rule.updater.priors.variances[1]


def test_one_fraud_without_noise_is_weaker_evidence_than_its_deviations_say():
    """It is 10 deviations above 0.01 expected frauds, but its likelihood ratio is at most 100."""
    steps = []
    for row_snr, fraud_count in ((0, 1), (100, 1), (100, 4)):
        rule = InformationFilter(ScheduleSettings(), (1, *[8_000] * 16))
        rule.set_declared_snr(1e3)
        for _ in range(8):
            rule.windows.end_cycle()
        windows = rule.windows.close_windows(1_000)
        windows.curvature_units[:] = 0.01
        sums = np.outer(np.float32([0, 0.01, 0.01]), np.ones(len(windows.indexes), np.float32))
        sums[0, 1] = 0.01 - fraud_count
        rule.end_cycle(windows, AllianceSums(*sums, 1.0, row_snr))
        steps.append(rule.state.weights[windows.indexes[1]])
    assert steps[1] < 0.3 < 1 < min(steps[0], steps[2])
