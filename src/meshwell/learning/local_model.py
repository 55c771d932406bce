"""The member's private model: the snapshot, improved by the member's own rows.

Its clocks are the frauds that it has seen and the snapshot's movement, never the time of day. So a
year of history trains the same model in a minute as it would have in a year.
"""

import math
from collections.abc import Sequence
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from meshwell.arrays import ByteArray, Float32Array, Float64Array, IndexArray
from meshwell.features import LabelCode, compute_probabilities
from meshwell.learning.local_model_controls import (
    CONTROL_COUNT,
    ControlSampler,
    SampleState,
    WeightedRows,
)
from meshwell.learning.local_model_filters import ALONE, CORRECTION, Filters

CHUNK_ROW_COUNT = 2_048
# One unit of drift is this many frauds, plus a share of all frauds so far.
DRIFT_FRAUD_COUNT, DRIFT_AGE_SHARE = 3_000, 0.2
# Drift is applied, and the priors are fitted, in steps that are smaller while frauds are few.
DRIFT_STEP, EARLY_STEP_FRAUDS, EARLY_STEP_SHARE = 0.03, 8, 0.2
# For the correction it is also this mean squared change of the snapshot's logit on probe rows.
DRIFT_SQUARED_CHANGE = 2.0
PROBE_ROW_COUNT = 16
LOSS_WINDOW_FRAUDS = 1_000
VERSION_1_ALONE_VARIANCE = 0.3

_UNIT_WEIGHTS = np.ones(CHUNK_ROW_COUNT, np.float32)


class StreamLosses(NamedTuple):
    """Recent mean log losses on rows before they were trained on."""

    local: float
    snapshot: float
    alone: float
    base_rate: float
    fraud_count: float  # among those rows


class _State(msgspec.Struct, frozen=True):
    version: Literal[2]
    arrays: dict[str, bytes]
    fraud_count: float
    pending_drift: float
    loss_sums: list[float]
    sample: SampleState | None


class LocalModel:
    """Trained without noise. No value of this class may reach the shared model or a peer."""

    def __init__(
        self, snapshot: Float32Array, field_sizes: Sequence[int], base_rate: float, state: bytes | None = None
    ) -> None:
        self._filters = Filters(field_sizes, base_rate)
        self._sampler: ControlSampler | None = None
        self._fraud_count = self._pending_drift = 0.0
        self._loss_sums = np.zeros(5)  # of the local, snapshot and alone losses, frauds and rows
        self._probe: tuple[IndexArray, Float32Array] | None = None
        if state is None:
            return
        if len(state) == 16 * (len(snapshot) + 1):
            self._migrate_version_1(snapshot, state)
            return
        stored = msgspec.msgpack.decode(state, type=_State)
        for name, array in self._filters.get_arrays().items():
            array[:] = np.frombuffer(stored.arrays[name], "<f4").reshape(array.shape)
        self._fraud_count, self._pending_drift = stored.fraud_count, stored.pending_drift
        self._loss_sums[:] = stored.loss_sums
        self._sampler = ControlSampler(stored.sample) if stored.sample else None

    def _migrate_version_1(self, snapshot: Float32Array, state: bytes) -> None:
        """Version 1 had no jumps, and its model alone added the snapshot's bias."""
        means, variances = np.hsplit(np.frombuffer(state, "<f4").reshape(-1, 4), 2)
        filters = self._filters
        filters.means[:], filters.blend_means[:] = means[:-1], means[-1]
        filters.variances[:], filters.blend_variances[:] = variances[:-1], variances[-1]
        filters.means[0, ALONE] += snapshot[0]
        filters.jump_odds[:], filters.field_variances[1:, ALONE] = 0, VERSION_1_ALONE_VARIANCE

    def encode_state(self) -> bytes:
        """Return the state for the member's own checkpoint."""
        arrays = {
            name: array.astype("<f4").tobytes() for name, array in self._filters.get_arrays().items()
        }
        sample = self._sampler.get_state() if self._sampler else None
        return msgspec.msgpack.encode(
            _State(
                2, arrays, self._fraud_count, self._pending_drift, self._loss_sums.tolist(), sample
            )
        )

    def learn_rows(
        self,
        snapshot: Float32Array,
        indexes: IndexArray,
        labels: ByteArray,
        transaction_times: Float64Array | None = None,
    ) -> None:
        """`labels` holds a `LabelCode` for each row."""
        for start in range(0, len(labels), CHUNK_ROW_COUNT):
            rows = slice(start, start + CHUNK_ROW_COUNT)
            self._follow_snapshot(snapshot, indexes[rows])
            if labels[rows].max() <= LabelCode.FRAUD.value:
                self._learn_labelled(snapshot, indexes[rows], labels[rows])
                continue
            if transaction_times is None:
                transaction_times = np.full(len(labels), np.nan)
            self._learn_apart(snapshot, indexes[rows], labels[rows], transaction_times[rows])

    def compute_logits(self, snapshot: Float32Array, indexes: IndexArray) -> Float64Array:
        return np.asarray(self._filters.run_rows(snapshot, indexes)[0], np.float64)

    def compute_alone_logits(self, snapshot: Float32Array, indexes: IndexArray) -> Float64Array:
        """Return the logits behind `StreamLosses.alone`."""
        return np.asarray(self._filters.run_rows(snapshot, indexes)[2], np.float64)

    def get_losses(self) -> StreamLosses | None:
        fraud_count, row_count = self._loss_sums[3:].tolist()
        if row_count == 0:
            return None
        local, snapshot, alone, fraud_rate, _ = (self._loss_sums / row_count).tolist()
        estimate = (fraud_count + 0.5) / (row_count + 1)
        base_rate = -fraud_rate * math.log(estimate) - (1 - fraud_rate) * math.log1p(-estimate)
        return StreamLosses(local, snapshot, alone, base_rate, fraud_count)

    def _learn_labelled(
        self, snapshot: Float32Array, indexes: IndexArray, labels: ByteArray
    ) -> None:
        weights = _UNIT_WEIGHTS[: len(labels)]
        self._learn_weighted(snapshot, WeightedRows(indexes, labels, weights, weights))

    def _learn_apart(
        self, snapshot: Float32Array, indexes: IndexArray, labels: ByteArray, times: Float64Array
    ) -> None:
        def score_rows(rows: IndexArray) -> Float64Array:
            return compute_probabilities(self._filters.run_rows(snapshot, rows)[:2].astype(float))

        if indexes.max() >= len(snapshot):
            raise ValueError(f"indexes has {indexes.max()}, expected below {len(snapshot)}")
        if self._sampler is None:
            self._sampler = ControlSampler(SampleState(indexes.shape[1]))
        sampler, times = self._sampler, np.fmax(times, 0)
        if (rows := labels <= LabelCode.FRAUD.value).any():
            self._learn_labelled(snapshot, indexes[rows], labels[rows])
        if (rows := labels == LabelCode.TRANSACTION.value).any():
            sampler.add_transactions(indexes[rows], times[rows], score_rows)
        if (rows := labels >= LabelCode.FRAUD_REPORT.value).any():
            if sampler.is_empty and self._loss_sums.any():
                # A member that sends only labelled rows corrects their labels with its reports.
                signs = np.where(labels[rows] == LabelCode.RETRACTION, -1, 1).astype(np.float32)
                frauds = np.ones_like(labels[rows])
                corrections = WeightedRows(indexes[rows], frauds, signs, signs.clip(0))
                self._learn_weighted(snapshot, corrections)
            else:
                sampler.add_reports(indexes[rows], times[rows], labels[rows])
        while weighted_rows := sampler.take_rows(CHUNK_ROW_COUNT // CONTROL_COUNT, score_rows):
            self._learn_weighted(snapshot, weighted_rows)

    def _learn_weighted(self, snapshot: Float32Array, rows: WeightedRows) -> None:
        logits = self._filters.run_rows(snapshot, rows.indexes, rows.labels, rows.weights)
        losses = (np.log1p(np.exp(logits)) - rows.labels * logits) @ rows.loss_weights
        self._filters.compare_losses(losses)
        fraud_count = float(rows.loss_weights @ rows.labels)
        self._loss_sums *= math.exp(-fraud_count / LOSS_WINDOW_FRAUDS)
        self._loss_sums += [*losses.tolist(), fraud_count, rows.loss_weights.sum()]
        self._fraud_count += fraud_count
        self._pending_drift += fraud_count / (
            DRIFT_FRAUD_COUNT + DRIFT_AGE_SHARE * self._fraud_count
        )
        early_step = (EARLY_STEP_FRAUDS + EARLY_STEP_SHARE * self._fraud_count) / DRIFT_FRAUD_COUNT
        if self._pending_drift >= min(DRIFT_STEP, early_step):
            self._filters.fit_field_variances()
            self._filters.add_drift(ALONE, self._pending_drift)
            self._filters.add_drift(CORRECTION, self._pending_drift)
            self._filters.add_blend_drift(self._pending_drift)
            self._pending_drift = 0.0

    def _follow_snapshot(self, snapshot: Float32Array, indexes: IndexArray) -> None:
        """Forget what was learned about the snapshot's errors as the snapshot moves."""
        if self._probe is not None:
            probe_indexes, old_logits = self._probe
            changes = self._filters.run_rows(snapshot, probe_indexes)[1] - old_logits
            elapsed = float(changes @ changes) / len(changes) / DRIFT_SQUARED_CHANGE
            if elapsed < DRIFT_STEP:
                return
            self._filters.add_drift(CORRECTION, elapsed)
            self._filters.add_blend_drift(elapsed)
        probe_indexes = indexes[:PROBE_ROW_COUNT].copy()
        self._probe = probe_indexes, self._filters.run_rows(snapshot, probe_indexes)[1]
