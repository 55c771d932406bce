"""Keeps the level of the scores where a refit would put it, while the snapshot changes."""

import numpy as np

from meshwell.arrays import Float32Array, Float64Array, IndexArray
from meshwell.features import compute_probabilities

PROBE_ROW_COUNT = 512
HALF_EVIDENCE_FRAUD_COUNT = 20.0


class LevelTracker:
    """Measures the levels of the local model and of the snapshot on a few recent rows."""

    def __init__(
        self,
        columns: IndexArray,
        counts: Float32Array,
        logits: Float32Array,
        shortfall: float,
        fraud_count: float,
    ) -> None:
        """`logits` has the local model's and the snapshot's, for rows that stand for `counts`.

        `shortfall` is the log of the floor over the fitted level, so it is negative above it.
        The more frauds the fit had, the less its level follows the snapshot's.
        """
        counts = counts + np.float32(1e-9)
        frauds = counts * compute_probabilities(logits)
        shares = (frauds / frauds.sum(1, keepdims=True)).mean(0)
        rows = shares.cumsum().searchsorted((np.arange(PROBE_ROW_COUNT) + 0.5) / PROBE_ROW_COUNT)
        self._columns, self._logits = columns[:, rows], logits[:, rows]
        self._counts, self._shortfall = counts[rows] / shares[rows], shortfall
        self._fitted_levels = self._compute_levels()
        self._followed_share = HALF_EVIDENCE_FRAUD_COUNT / (HALF_EVIDENCE_FRAUD_COUNT + fraud_count)
        self._bias = max(0.0, shortfall)

    def apply_changes(self, local_changes: Float32Array, snapshot_changes: Float32Array) -> float:
        """Return the change of the bias, after these changes of both models' parameters."""
        self._logits[0] += local_changes.take(self._columns).sum(0)
        self._logits[1] += snapshot_changes.take(self._columns).sum(0)
        local_change, change = (self._compute_levels() - self._fitted_levels).tolist()
        previous_bias = self._bias
        self._bias = max(self._followed_share * change, self._shortfall + change) - local_change
        return float(self._bias - previous_bias)

    def _compute_levels(self) -> Float64Array:
        return np.asarray(np.log(compute_probabilities(self._logits) @ self._counts))
