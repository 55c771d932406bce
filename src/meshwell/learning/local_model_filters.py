"""Two logistic regressions on a member's own labelled rows, and their blend with the snapshot.

One filter learns a *correction* to the snapshot, and the other trains *alone*. The local logit is

    snapshot + w1 * (corrected - snapshot) + w2 * (alone - snapshot)

where `w1` and `w2` are learned from each row before the filters have seen it. In each filter, a
parameter has a Gaussian estimate (a diagonal Kalman filter), and the odds that it is in a *jump*:
an episode, such as a compromised terminal, that multiplies the odds of fraud by one of
JUMP_FACTORS. journal/local-model.md has the measurements behind the constants.
"""

import math
from dataclasses import dataclass

import numpy as np

from meshwell.arrays import ByteArray, Float32Array, IndexArray
from meshwell.native import _local_model


@dataclass(frozen=True)
class FilterPrior:
    """Each estimate reverts to its prior. Rates are per unit of `Filters.add_drift`."""

    variance: float
    bias_variance: float
    reversion_rate: float
    blend_mean: float
    blend_variance: float
    blend_reversion_rate: float


CORRECTION, ALONE = 0, 1
PRIORS = {
    CORRECTION: FilterPrior(0.05, 0.02, 1.7, 0.2, 0.08, 0.2),
    ALONE: FilterPrior(0.08, 0.7, 0.06, 0.03, 0.05, 0.2),
}
# Keeps every acknowledged row reflected in the score, whatever the blend has learned.
MIN_BLEND = 0.01
JUMP_FACTORS = (13.0, 4_000.0)
MIN_PRIOR_JUMP_ODDS = (1.5e-3, 2e-6)
JUMP_END_PROBABILITY = 0.004  # per row with the parameter
JUMP_REVERSION_RATE = 2.7
PRIOR_JUMP_SHARE = 0.4

_NO_LABELS, _NO_WEIGHTS = np.empty(0, np.uint8), np.empty(0, np.float32)


class Filters:
    """The last axis of every array is the filter."""

    def __init__(self, parameter_count: int, base_rate: float) -> None:
        priors = PRIORS.values()
        self.means = np.zeros((parameter_count, len(priors)), np.float32)
        self.means[0, ALONE] = math.log(base_rate / (1 - base_rate))
        self.variances = np.full_like(self.means, [prior.variance for prior in priors])
        self.variances[0] = [prior.bias_variance for prior in priors]
        self.jump_odds = np.zeros((parameter_count, len(JUMP_FACTORS), len(priors)), np.float32)
        self.jump_odds[:] = np.reshape(MIN_PRIOR_JUMP_ODDS, (-1, 1))
        self.blend_means = np.array([prior.blend_mean for prior in priors], np.float32)
        self.blend_variances = np.array([prior.blend_variance for prior in priors], np.float32)

    def run_rows(
        self,
        snapshot: Float32Array,
        indexes: IndexArray,
        labels: ByteArray = _NO_LABELS,
        weights: Float32Array = _NO_WEIGHTS,
    ) -> Float32Array:
        """Return the local, snapshot and alone logits of each row, from before training on it."""
        logits = np.empty((3, len(indexes)), np.float32)
        _local_model.run_filters(
            self.means,
            self.variances,
            self.jump_odds,
            self.blend_means,
            self.blend_variances,
            JUMP_FACTORS,
            JUMP_END_PROBABILITY,
            MIN_BLEND,
            snapshot,
            np.ascontiguousarray(indexes),
            labels,
            weights,
            *logits,
        )
        return logits

    def add_drift(self, filter_index: int, elapsed: float) -> None:
        """Move one filter's parameters toward their prior."""
        prior = PRIORS[filter_index]
        means, variances = self.means[:, filter_index], self.variances[:, filter_index]
        retention = math.exp(-prior.reversion_rate * elapsed)
        # The bias of training alone has no reason to return to the declared base rate.
        reverting_means = means[1:] if filter_index == ALONE else means
        # Flushing to zero keeps idle parameters out of the slow subnormal range.
        reverting_means *= np.float32(retention) * (np.abs(reverting_means) > 1e-20)
        variances *= retention**2
        variances[1:] += (1 - retention**2) * prior.variance
        variances[0] += (1 - retention**2) * prior.bias_variance
        retention = math.exp(-JUMP_REVERSION_RATE * elapsed)
        for level, min_odds in enumerate(MIN_PRIOR_JUMP_ODDS):
            odds = self.jump_odds[:, level, filter_index].astype(np.float64)
            probabilities = odds / (1 + odds)
            # Empirical Bayes: jumps start so often that the present share of them is sustained.
            prior_probability = max(min_odds, PRIOR_JUMP_SHARE * probabilities.mean())
            probabilities = prior_probability + retention * (probabilities - prior_probability)
            self.jump_odds[:, level, filter_index] = probabilities / (1 - probabilities)

    def add_blend_drift(self, elapsed: float) -> None:
        for index, prior in PRIORS.items():
            retention = math.exp(-prior.blend_reversion_rate * elapsed)
            mean, variance = self.blend_means[index], self.blend_variances[index]
            self.blend_means[index] += (1 - retention) * (prior.blend_mean - mean)
            self.blend_variances[index] += (1 - retention**2) * (prior.blend_variance - variance)
