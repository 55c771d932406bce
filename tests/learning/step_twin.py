"""The step of docs/algorithm.md in plain NumPy, as an oracle for `step.h`."""

import numpy as np

from meshwell.learning import DRAW_INTERVAL_ROUNDS
from meshwell.learning import step as constants


class StepTwin:
    def __init__(self, field_sizes, noise_multiplier, curvature_gain, snapshot):
        self.sizes, self.noise_multiplier = field_sizes, noise_multiplier
        self.curvature_gain = curvature_gain
        self.window = self.curvature = self.count = self.precision = self.lead = 0.0
        self.trend = snapshot.astype(np.float64)
        self.draw_count = 0

    def estimate_count(self, noised_count, variance, values, scale):
        sample_precision = self.window**2 / variance
        self.precision = (1 - values.count_smoothing) * self.precision + sample_precision
        self.count += sample_precision / self.precision * (noised_count / self.window - self.count)
        threshold = constants.COUNT_THRESHOLD * np.sqrt(max(scale.loop_gain, 1) / self.precision)
        return self.count * (self.count > threshold)

    def apply_draw(self, noised, couplings, consensus, snapshot, values, scale):
        """Return the increment and the next couplings."""

        def expand(field_values):
            return np.repeat(field_values, self.sizes)

        share, couplings = expand(values.budget_shares), couplings.astype(np.float64)
        variance = self.noise_multiplier**2 / (share * couplings * (2 - couplings))
        self.window += 1
        self.draw_count += 1
        smoothing = max(values.curvature_smoothing, 1 / self.draw_count)
        self.curvature += smoothing * (
            noised[1] / self.curvature_gain / self.window - self.curvature
        )
        expected_curvature = values.label_variance * self.estimate_count(
            noised[2], variance, values, scale
        )
        self.window *= 1 - couplings
        is_weight = np.arange(len(snapshot)) > 0
        expected_curvature *= np.exp(is_weight * np.clip(snapshot, -4, 4))
        draw_count = values.time_scale_rounds / DRAW_INTERVAL_ROUNDS
        signal = expected_curvature * np.sqrt(share) * scale.signal * draw_count
        change = snapshot - self.trend
        self.trend += values.trend_smoothing * change

        def compute_boost(size, boost_variance):
            return 1 + size * expand(values.boost_scales) * change**2 / (change**2 + boost_variance)

        boost = compute_boost(constants.STEP_BOOST, constants.STEP_BOOST_VARIANCE)
        step = expand(values.steps) * np.sqrt(share) * scale.step
        step *= signal / (signal + constants.STEP_SIGNAL)
        step *= ((signal + constants.STEP_SIGNAL) / 100) ** constants.SIGNAL_STEP_EXPONENT
        sampling_variance = constants.SAMPLING_NOISE * expected_curvature / couplings
        step /= np.sqrt(1 + sampling_variance * share / self.noise_multiplier**2)
        lead_rate = 1 / (1 + 1 / (constants.LEAD_SMOOTHING_PER_COUPLING * couplings))
        max_scale = np.clip(scale.loop_gain, 1, values.time_scale_rounds / 3_000)
        max_scale /= 1 + constants.LEAD_GAIN * lead_rate / couplings
        limit = 1 / (
            1 / (max_scale * expand(values.max_loop_gains))
            + 1 / (scale.loop_gain * expand(values.loop_gains_per_coupling) * couplings)
        )
        step /= np.hypot(1, boost * step * np.maximum(self.curvature, 0) / limit)
        progress = boost * step * noised[0]
        lead_change = lead_rate * (progress - self.lead)
        self.lead += lead_change

        noise_variance = (step * couplings) ** 2 * variance / scale.member_count
        decay = values.weight_decay + constants.DECAY_PER_NOISE_VARIANCE * noise_variance
        total = couplings * progress + constants.LEAD_GAIN * lead_change
        total += is_weight * np.minimum(decay, 0.5) * consensus
        total = np.clip(total, consensus - constants.MAX_STATE, consensus + constants.MAX_STATE)
        growth = (1 + signal / constants.COUPLING_SIGNAL) ** constants.SIGNAL_COUPLING_EXPONENT
        growth *= compute_boost(constants.COUPLING_BOOST, constants.COUPLING_BOOST_VARIANCE)
        growth = growth * (1 + scale.early_boost * values.early_share)
        inverse = 1 / (expand(values.base_couplings) * growth) + 1 / expand(values.max_couplings)
        return -total / DRAW_INTERVAL_ROUNDS, 1 / inverse
