"""Two logistic regressions on a member's own labelled rows, and their blend with the snapshot.

One filter learns a *correction* to the snapshot, and the other trains *alone*. The local logit is

    snapshot + w1 * (corrected - snapshot) + w2 * (alone - snapshot)

where `w1` and `w2` are learned from each row before the filters have seen it. In each filter, a
parameter has a Gaussian estimate (a diagonal Kalman filter), and the odds that it is in a *jump*:
an episode, such as a compromised terminal, that multiplies the odds of fraud by one of
JUMP_FACTORS. journal/local-model.md has the measurements behind the constants.
"""

import math
from collections.abc import Sequence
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
    CORRECTION: FilterPrior(0.1, 0.06, 2.0, 0.2, 0.04, 0.2),
    ALONE: FilterPrior(0.14, 0.7, 0.06, 0.05, 0.12, 0.2),
}
# Keeps every acknowledged row reflected in the score, whatever the blend has learned.
MIN_BLEND = 0.01
JUMP_FACTORS = (13.0, 4_000.0)
MIN_PRIOR_JUMP_ODDS = (4e-3, 2e-6)
JUMP_END_PROBABILITY = 0.008  # per row with the parameter
JUMP_REVERSION_RATE = 3.5
PRIOR_JUMP_SHARE = 0.4  # the prior probability of a jump, relative to the mean posterior
# A jump in a field up to this size becomes part of the mean, which gains this variance.
MAX_COMMON_FIELD_SIZE, FOLDED_JUMP_VARIANCE = 64, 0.3
FIELD_PRIOR_COUNT = 3  # the weight of `FilterPrior.variance` in a field's estimate, in parameters
FIELD_VARIANCE_RANGE = (0.04, 4.0)
MAX_REFIT_CHANGE = 0.5  # of a mean, in logits
SWITCH_LEAD = 7.0  # in summed log loss

_NO_LABELS, _NO_WEIGHTS = np.empty(0, np.uint8), np.empty(0, np.float32)


class Filters:
    """The last axis of every array is the filter."""

    def __init__(self, field_sizes: Sequence[int], base_rate: float) -> None:
        priors, parameter_count = PRIORS.values(), sum(field_sizes)
        self._field_sizes = np.array(field_sizes)
        self.means = np.zeros((parameter_count, len(priors)), np.float32)
        self.means[0, ALONE] = math.log(base_rate / (1 - base_rate))
        self.field_variances = np.empty((len(field_sizes), len(priors)), np.float32)
        self.field_variances[:] = [prior.variance for prior in priors]
        self.field_variances[0] = [prior.bias_variance for prior in priors]
        self.variances = self.field_variances.repeat(field_sizes, axis=0)
        self.jump_odds = np.zeros((parameter_count, len(JUMP_FACTORS), len(priors)), np.float32)
        self.jump_odds[:] = np.reshape(MIN_PRIOR_JUMP_ODDS, (-1, 1))
        self.blend_means = np.array([prior.blend_mean for prior in priors], np.float32)
        self.blend_variances = np.array([prior.blend_variance for prior in priors], np.float32)
        self.leads = np.zeros(2, np.float32)  # of the snapshot and of training alone

    def get_arrays(self) -> dict[str, Float32Array]:
        """Return the whole state by name."""
        return {name: array for name, array in vars(self).items() if not name.startswith("_")}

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
            logits[0],
            logits[1],
            logits[2],
        )
        return logits

    def add_drift(self, filter_index: int, elapsed: float) -> None:
        """Move one filter's parameters toward their prior."""
        means, variances = self.means[:, filter_index], self.variances[:, filter_index]
        retention = math.exp(-PRIORS[filter_index].reversion_rate * elapsed)
        # The bias of training alone has no reason to return to the declared base rate.
        reverting_means = means[1:] if filter_index == ALONE else means
        # Flushing to zero keeps idle parameters out of the slow subnormal range.
        reverting_means *= np.float32(retention) * (np.abs(reverting_means) > 1e-20)
        prior_variances = self.field_variances[:, filter_index].repeat(self._field_sizes)
        variances += (1 - retention**2) * (prior_variances - variances)
        # A row has at most one jump, so a lasting one at a common value would hide all others.
        common = np.flatnonzero(
            np.repeat(self._field_sizes <= MAX_COMMON_FIELD_SIZE, self._field_sizes)
        )
        odds = self.jump_odds[:, :, filter_index].T.copy()
        probabilities = odds / (1 + odds.sum(axis=0))
        shifts = np.log(JUMP_FACTORS) @ probabilities[:, common].round()
        means[common] += shifts
        variances[common] += FOLDED_JUMP_VARIANCE * (shifts > 0)
        probabilities[:, common[shifts > 0]] = 0
        # Jumps start more often where many are under way.
        prior = np.maximum(
            PRIOR_JUMP_SHARE * probabilities.mean(axis=1), MIN_PRIOR_JUMP_ODDS, dtype=np.float32
        )
        probabilities -= math.expm1(-JUMP_REVERSION_RATE * elapsed) * (
            prior[:, None] - probabilities
        )
        self.jump_odds[:, :, filter_index] = (probabilities / (1 - probabilities.sum(axis=0))).T

    def fit_field_variances(self) -> None:
        """Estimate the prior of training alone from its parameters (MacKay's evidence update)."""
        sizes, old = self._field_sizes, self.field_variances[:, ALONE]
        means, variances = self.means[:, ALONE], self.variances[:, ALONE]
        learned_shares = (1 - variances / old.repeat(sizes)).clip(0)
        squares, counts = np.add.reduceat(
            [means**2, learned_shares], sizes.cumsum() - sizes, axis=1
        )
        new = (squares + FIELD_PRIOR_COUNT * PRIORS[ALONE].variance) / (counts + FIELD_PRIOR_COUNT)
        new = np.append(old[0], new[1:].clip(*FIELD_VARIANCE_RANGE))
        factors = 1 / (learned_shares + (1 - learned_shares) * (old / new).repeat(sizes))
        variances *= factors
        # A mean that a jump has moved was never shrunk by the old prior, so it must not scale.
        means += ((factors - 1) * means).clip(-MAX_REFIT_CHANGE, MAX_REFIT_CHANGE)
        old[:] = new

    def compare_losses(self, local_loss: float, snapshot_loss: float, alone_loss: float) -> None:
        """Move the blend halfway to the snapshot or to training alone, if that has been better."""
        snapshot_lead = max(0.0, self.leads.item(0) + local_loss - snapshot_loss)
        alone_lead = max(0.0, self.leads.item(1) + local_loss - alone_loss)
        self.leads[:] = snapshot_lead, alone_lead
        if max(snapshot_lead, alone_lead) > SWITCH_LEAD:
            target = np.array([MIN_BLEND, 1 if alone_lead > snapshot_lead else MIN_BLEND])
            self.blend_means[:], self.leads[:] = (self.blend_means + target) / 2, 0

    def add_blend_drift(self, elapsed: float) -> None:
        for index, prior in PRIORS.items():
            retention = math.exp(-prior.blend_reversion_rate * elapsed)
            mean, variance = self.blend_means[index], self.blend_variances[index]
            self.blend_means[index] += (1 - retention) * (prior.blend_mean - mean)
            self.blend_variances[index] += (1 - retention**2) * (prior.blend_variance - variance)
