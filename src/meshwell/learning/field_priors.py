"""Estimates each field's prior from the shared state (empirical Bayes).

The estimates are a function of that state, so members agree on them without exchanging them.
"""

import numpy as np

from meshwell.arrays import BoolArray, Float32Array
from meshwell.learning import constants
from meshwell.learning.fields import INTERCEPTS, Fields
from meshwell.learning.state import SharedState

ESTIMATION_INTERVAL_CYCLES = 16


class FieldPriors:
    """Each array has one element per field. Those of the intercepts are not estimated."""

    def __init__(self, state: SharedState, fields: Fields) -> None:
        self._state, self._fields = state, fields
        # Of the weights that are not in a campaign. It is also their drift per time scale.
        self.variances = fields.initial_variances.copy()
        self.variances[INTERCEPTS] = constants.INTERCEPT_ERROR_VARIANCE
        self.jump_weights = fields.create_values(constants.CAMPAIGN_WEIGHT, 0)
        self._interval: int | None = None

    def update_estimates(self, cycle: int, time_scale_cycles: float) -> None:
        if self._interval != (interval := cycle // ESTIMATION_INTERVAL_CYCLES):
            self._interval = interval
            is_campaign = self._state.weights > constants.CAMPAIGN_THRESHOLD
            self.variances[1:-1] = self._estimate_variances(~is_campaign, time_scale_cycles)[1:-1]
            self.jump_weights[1:-1] = self._estimate_jump_weights(is_campaign)[1:-1]

    def _estimate_variances(self, is_included: BoolArray, time_scale_cycles: float) -> Float32Array:
        """One step of expectation maximization, over the weights that the rows determine."""
        state, fields, weights = self._state, self._fields, self._state.weights
        total_snr = np.exp(state.log_exposures[INTERCEPTS]).sum() * time_scale_cycles
        snrs = np.minimum(np.exp(state.log_exposures - weights) * total_snr, 1e6)
        counts = is_included * np.square(snrs) / (np.square(snrs) + constants.HYPERPRIOR_SNR**2)
        # Without this limit, the variances of unobserved weights would raise their own prior.
        max_variances = fields.expand_values(fields.initial_variances)
        variances = np.minimum(np.exp(state.log_variances), max_variances)
        field_counts = fields.sum_values(counts) + 1e-6
        squares = fields.sum_values(counts * (np.square(weights) + variances))
        # The rows do not determine a field's mean, because the intercept can offset it.
        squares -= np.square(fields.sum_values(counts * weights)) / field_counts
        estimates = _compute_means(squares, field_counts, fields.initial_variances)
        return np.minimum(estimates, np.float32(constants.MAX_FIELD_VARIANCE))

    def _estimate_jump_weights(self, is_campaign: BoolArray) -> Float32Array:
        sums = self._fields.sum_values(is_campaign * self._state.weights)
        counts = self._fields.sum_values(is_campaign.astype(np.float32))
        return _compute_means(sums, counts, constants.CAMPAIGN_WEIGHT)


def _compute_means(
    sums: Float32Array, counts: Float32Array, prior_means: Float32Array | float
) -> Float32Array:
    prior_count = constants.HYPERPRIOR_WEIGHT_COUNT
    return np.asarray((sums + prior_count * prior_means) / (counts + prior_count))
