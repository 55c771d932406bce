"""Keeps the floor for incomplete reports while the snapshot changes between two refits."""

import math

import numpy as np

from meshwell.arrays import Float32Array, Float64Array, IndexArray
from meshwell.features import compute_probabilities

PROBE_ROW_COUNT = 512


class LevelFloor:
    """Measures the levels of the local model and of the snapshot on a few validation rows."""

    def __init__(
        self, columns: IndexArray, counts: Float32Array, logits: Float64Array, shortfall: float
    ) -> None:
        """`logits` has the local model's and the snapshot's, for rows that stand for `counts`.

        `shortfall` is the log of the floor over the fitted level, so it is negative above it.
        """
        frauds = counts * compute_probabilities(logits)
        shares = (frauds / frauds.sum(1, keepdims=True)).mean(0)
        rows = shares.cumsum().searchsorted((np.arange(PROBE_ROW_COUNT) + 0.5) / PROBE_ROW_COUNT)
        self._columns, self._logits = columns[:, rows], logits[:, rows]
        self._counts, self._shortfall = counts[rows] / shares[rows], shortfall

    def apply_changes(self, local_changes: Float32Array, snapshot_changes: Float32Array) -> float:
        """Return the bias that keeps the floor after these changes of both models' parameters."""
        previous_bias = max(0.0, self._shortfall)
        self._shortfall -= self._compute_log_ratio()
        self._logits[0] += local_changes.take(self._columns).sum(0)
        self._logits[1] += snapshot_changes.take(self._columns).sum(0)
        self._shortfall += self._compute_log_ratio()
        return max(0.0, self._shortfall) - previous_bias

    def _compute_log_ratio(self) -> float:
        level, snapshot_level = compute_probabilities(self._logits) @ self._counts
        return math.log(snapshot_level / level)
