"""The snapshot, corrected by two diagonal Kalman filters on the member's own rows.

One filter learns a small *correction* to the snapshot. The other learns a *standalone* model, which
takes over when the snapshot is poor or frozen. The logit is

    snapshot + w1 * correction + w2 * (standalone - snapshot)

and a third filter learns `w1` and `w2` from each row before the other two have seen it.
journal/local-model.md has the measurements behind the constants.
"""

from typing import NamedTuple

import numpy as np

from meshwell.arrays import ByteArray, Float32Array, Float64Array, IndexArray, allocate_array
from meshwell.native import _local_model

# Each pair is (correction, standalone). Every value is a mean-reverting process with a stationary
# variance, and with a reversion rate per time scale of the schedule.
PARAMETER_VARIANCES, PARAMETER_REVERSIONS = (0.01, 0.3), (3.0, 0.2)
WEIGHT_MEANS, WEIGHT_VARIANCES, WEIGHT_REVERSIONS = (0.5, 0.05), (0.1, 0.1), (0.1, 0.3)
DRIFT_INTERVAL_ROUNDS = 50
LOSS_WINDOW_ROWS = 200_000


class StreamLosses(NamedTuple):
    """Recent mean log losses on rows before they were trained on."""

    local: float
    snapshot: float
    alone: float
    base_rate: float
    fraud_count: float  # among those rows


class LocalModel:
    """Trained without noise. No value of this class may reach the consensus state or a peer."""

    def __init__(self, parameter_count: int, state: bytes | None = None) -> None:
        # One Estimate struct of _local_model.c per parameter, and a last one for the weights.
        self._state = allocate_array((parameter_count + 1, 4), np.float32)
        if state is None:
            self._state[:-1] = (0, 0, *PARAMETER_VARIANCES)
            self._state[-1] = (*WEIGHT_MEANS, *WEIGHT_VARIANCES)
        else:
            self._state[:] = np.frombuffer(state, "<f4").reshape(self._state.shape)
        self._round_count = 0
        self._sums = np.zeros(5)

    def encode_state(self) -> bytes:
        """Return the state for the member's own checkpoint."""
        return self._state.astype("<f4", copy=False).tobytes()

    def learn_rows(
        self,
        snapshot: Float32Array,
        indexes: IndexArray,
        labels: ByteArray,
        transaction_times: Float64Array | None = None,
    ) -> None:
        labels = labels & np.uint8(1)
        losses = _local_model.learn_rows(self._state, snapshot, indexes, labels)
        self._sums *= max(0.0, 1 - len(labels) / LOSS_WINDOW_ROWS)
        self._sums += np.array([*losses, np.count_nonzero(labels), len(labels)])

    def advance_round(self, time_scale_rounds: int) -> None:
        self._round_count += 1
        if self._round_count % DRIFT_INTERVAL_ROUNDS:
            return
        elapsed = DRIFT_INTERVAL_ROUNDS / time_scale_rounds
        parameters, weights = self._state[:-1], self._state[-1:]
        _local_model.add_drift(
            parameters, elapsed, (0, 0), PARAMETER_VARIANCES, PARAMETER_REVERSIONS
        )
        _local_model.add_drift(weights, elapsed, WEIGHT_MEANS, WEIGHT_VARIANCES, WEIGHT_REVERSIONS)

    def compute_logits(self, snapshot: Float32Array, indexes: IndexArray) -> Float64Array:
        logits = np.empty(len(indexes))
        _local_model.compute_logits(logits, self._state, snapshot, np.ascontiguousarray(indexes))
        return logits

    def get_losses(self) -> StreamLosses | None:
        local, snapshot, alone, fraud_count, row_count = self._sums.tolist()
        if row_count == 0:
            return None
        rate = (fraud_count + 0.5) / (row_count + 1)
        base = -fraud_count * np.log(rate) - (row_count - fraud_count) * np.log1p(-rate)
        local, snapshot, alone, base = np.divide((local, snapshot, alone, base), row_count).tolist()
        return StreamLosses(local, snapshot, alone, base, fraud_count)
