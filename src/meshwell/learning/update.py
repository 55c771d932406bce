"""Applies one cycle's sums to the shared state."""

import math

import numpy as np

from meshwell.arrays import Float32Array, IntArray
from meshwell.learning import constants
from meshwell.learning.averaging import AllianceSums
from meshwell.learning.fields import INTERCEPTS, Fields
from meshwell.learning.posterior import MAX_ERROR, Observations, Prior, compute_posterior
from meshwell.learning.state import SharedState
from meshwell.learning.windows import CycleWindows

MIN_WEIGHT, MAX_WEIGHT = -14.0, 8.0
MIN_VARIANCE, MAX_LOG_EXPOSURE = 1e-6, 20.0
MAX_EXCESS = 1e4
MATURE_EXPOSURE_MARGIN = math.log(1.5)  # Smaller rises of an exposure are mostly noise.


class StateUpdater:
    def __init__(self, state: SharedState, fields: Fields) -> None:
        self._state, self._fields = state, fields
        self.reset_maturity()

    def reset_maturity(self) -> None:
        """Take the present exposures to be old enough for their frauds to have been reported."""
        self._mature_log_exposures = self._state.log_exposures - self._state.weights

    def apply_sums(
        self,
        windows: CycleWindows,
        sums: AllianceSums,
        time_scale_cycles: float,
        label_delay_cycles: float,
    ) -> bool:
        """Return False if an intercept was so wrong that only the intercepts were updated."""
        state, fields = self._state, self._fields
        has_sums = windows.is_due | (sums.curvatures > sums.variances / 4)
        windows, scores = windows.select_windows(has_sums), sums.scores[has_sums]
        indexes, deviations = windows.indexes, np.sqrt(sums.variances[has_sums])
        is_intercept = indexes % state.parameter_count == 0
        self._update_exposures(windows, sums.curvatures[has_sums] / deviations, is_intercept)
        if state.intercept_index:
            maturities = self._update_maturities(windows, label_delay_cycles)
            windows.odds_ratios[~is_intercept] *= maturities[~is_intercept]
        deviations *= math.sqrt(sums.inflation)
        # A score is predicted minus observed frauds, so it bounds a curvature that was clipped.
        curvatures = np.maximum(sums.curvatures[has_sums], scores - 4 * deviations)
        curvatures = np.maximum(curvatures, (np.abs(scores) + deviations) / MAX_EXCESS)
        excesses, noise_variances = -scores / curvatures, np.square(deviations / curvatures)
        # A curvature within two deviations of its own noise may be from no rows at all.
        noise_variances *= 1 + np.square(
            np.minimum(3 * windows.curvature_units**2 * noise_variances, 30)
        )
        # While the intercept is clearly wrong, every other window shows its error too.
        error_squares = (excesses**2 - 4 * noise_variances)[indexes == state.intercept_index]
        common_square = min(1.0, max(0.0, float(error_squares.sum())))
        noise_variances[~is_intercept] += constants.COMMON_ERROR_FACTOR * common_square
        observations = Observations(excesses, noise_variances)
        field_indexes = fields.offsets.searchsorted(indexes, "right") - 1
        durations = np.minimum(windows.cycle_counts / time_scale_cycles, 1)
        variances = np.minimum(np.exp(state.log_variances[indexes]), constants.MAX_VARIANCE)
        variances += fields.drift_variances[field_indexes] * durations
        weights = state.weights[indexes]
        prior = Prior(weights * ~is_intercept, variances, durations, field_indexes, is_intercept)

        full_steps, variances = compute_posterior(prior, observations, windows, fields)
        max_steps = self._compute_max_steps(prior, observations, windows)
        is_reset = is_intercept & (
            np.abs(full_steps) - 2 * np.sqrt(variances) > constants.INTERCEPT_RESET_STEP
        )
        is_reset &= prior.variances > constants.INTERCEPT_CORE_VARIANCE
        max_steps[is_reset] = MAX_ERROR
        steps = np.clip(full_steps, -max_steps, max_steps)
        refused_steps = np.minimum(np.abs(full_steps - steps), max_steps)
        variances += constants.REFUSED_STEP_VARIANCE * refused_steps**2
        max_variances = constants.MAX_VARIANCE_GROWTH * prior.variances
        max_variances += fields.max_steps[field_indexes] ** 2
        variances = np.clip(
            variances, MIN_VARIANCE, np.minimum(max_variances, constants.MAX_VARIANCE)
        )
        variances[is_reset] = constants.INTERCEPT_PRIOR_VARIANCE
        is_usable = not is_reset.any()
        steps -= self._compute_common_steps(steps, prior, observations, windows)
        steps -= constants.WEIGHT_DECAY * durations * prior.weights
        is_applied = is_intercept | is_usable
        weights = np.clip(weights + steps, MIN_WEIGHT, MAX_WEIGHT)
        state.weights[indexes[is_applied]] = weights[is_applied]
        state.log_variances[indexes[is_applied]] = np.log(variances[is_applied])
        state.log_exposures[indexes] += steps * (is_applied & ~is_intercept)
        return is_usable

    def _update_exposures(
        self, windows: CycleWindows, amplitudes: Float32Array, is_intercept: IntArray
    ) -> None:
        """Move exposures toward an upper bound, so that no window stays too long to show rows."""
        log_exposures, noises = self._state.log_exposures, windows.curvature_units
        amplitudes = np.maximum(amplitudes, 0)
        upper_bounds = np.hypot(amplitudes, constants.EXPOSURE_NOISE_DEVIATIONS * noises)
        volumes = np.where(is_intercept, windows.budget_sums, windows.volumes) / windows.odds_ratios
        log_ratios = np.log(upper_bounds / volumes) - log_exposures[windows.indexes]
        signals = np.square(np.maximum(np.minimum(windows.amplitudes, 1e6), amplitudes))
        gains = 1 - (1 - constants.EXPOSURE_SMOOTHING) / (1 + np.square(log_ratios))
        gains *= windows.is_due * signals / (signals + np.square(noises))
        log_exposures[windows.indexes] = np.clip(
            log_exposures[windows.indexes] + gains * log_ratios, -MAX_LOG_EXPOSURE, MAX_LOG_EXPOSURE
        )

    def _update_maturities(self, windows: CycleWindows, label_delay_cycles: float) -> Float32Array:
        """Return the share of each exposure whose frauds are reported: low at a new merchant."""
        log_exposures = (
            self._state.log_exposures[windows.indexes] - self._state.weights[windows.indexes]
        )
        shares = np.exp(np.minimum(self._mature_log_exposures[windows.indexes] - log_exposures, 3))
        retentions = np.exp(windows.cycle_counts / (-2 * label_delay_cycles))  # per half window
        shares = 1 + (shares - 1) * retentions + 1e-6
        final_shares = 1 + (shares - 1) * retentions + 1e-6
        self._mature_log_exposures[windows.indexes] = log_exposures + np.log(final_shares)
        return np.asarray(np.minimum(shares * math.exp(MATURE_EXPOSURE_MARGIN), 1), np.float32)

    def _compute_max_steps(
        self, prior: Prior, observations: Observations, windows: CycleWindows
    ) -> Float32Array:
        """Only a large field, which is specific, may explain a sudden change in one step."""
        log_ratios = np.log(np.maximum(1 + observations.excesses, 0.02) / windows.odds_ratios)
        noises = constants.GAIN_NOISE_DEVIATIONS * np.sqrt(observations.noise_variances)
        deviations = constants.MAX_STEP_DEVIATIONS * np.sqrt(prior.variances)
        max_steps: Float32Array = np.minimum(
            self._fields.max_steps[prior.field_indexes] + deviations,
            self._fields.max_gains[prior.field_indexes] * (np.abs(log_ratios) + noises),
        )
        return max_steps

    def _compute_common_steps(
        self, steps: Float32Array, prior: Prior, observations: Observations, windows: CycleWindows
    ) -> Float32Array:
        """Return the part of the steps that moves a field's mean. That is the intercept's job."""
        field_indexes, field_count = prior.field_indexes, len(self._fields.sizes)
        gains = prior.variances / (prior.variances + observations.noise_variances)
        gains = np.minimum(gains, self._fields.max_gains[field_indexes])
        mean_steps, mean_gains = (
            np.bincount(field_indexes, windows.field_shares * values, field_count)
            for values in (np.clip(steps, -0.5, 0.5), gains)
        )
        common_errors = mean_steps / (mean_gains + constants.MAX_COMMON_GAIN)
        common_errors[INTERCEPTS] = 0
        return np.asarray(gains * common_errors[field_indexes], np.float32)
