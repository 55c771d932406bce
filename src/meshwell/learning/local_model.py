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
from meshwell.storage.records import RecordError

CHUNK_ROW_COUNT, MAX_QUEUED_ROW_COUNT = 1_024, 3_072
MAX_REORDERED_ROW_COUNT = 4_096  # Within this many rows, each kind is trained on in turn.
# One unit of drift is this many frauds, plus a share of all frauds so far.
DRIFT_FRAUD_COUNT, DRIFT_AGE_SHARE = 800, 0.4
# Drift is applied, and the priors are fitted, in steps that are smaller while frauds are few.
DRIFT_STEP, EARLY_STEP_FRAUDS, EARLY_STEP_SHARE = 0.1, 8, 0.2
# For the correction it is also this mean squared change of the snapshot's logit on probe rows.
DRIFT_SQUARED_CHANGE = 1.0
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


class _QueuedRows(NamedTuple):
    indexes: IndexArray
    labels: ByteArray
    times: Float64Array | None

    def get_times(self) -> Float64Array:
        return np.zeros(len(self.labels)) if self.times is None else self.times


class _LossSums(msgspec.Struct):
    local: float = 0.0
    snapshot: float = 0.0
    alone: float = 0.0
    fraud_count: float = 0.0
    row_count: float = 0.0

    def add_rows(self, logits: Float32Array, rows: WeightedRows, fraud_count: float) -> list[float]:
        """Add the losses of the local, snapshot and alone `logits`, and return their sums."""
        losses = (np.log1p(np.exp(logits)) - rows.labels * logits) * rows.loss_weights
        local, snapshot, alone = losses.sum(axis=1).tolist()
        retention = math.exp(-fraud_count / LOSS_WINDOW_FRAUDS)
        self.local = retention * self.local + local
        self.snapshot = retention * self.snapshot + snapshot
        self.alone = retention * self.alone + alone
        self.fraud_count = retention * self.fraud_count + fraud_count
        self.row_count = retention * self.row_count + float(rows.loss_weights.sum())
        return [local, snapshot, alone]

    def compute_means(self) -> StreamLosses:
        rate = (self.fraud_count + 0.5) / (self.row_count + 1)
        legitimate_count = self.row_count - self.fraud_count
        base_rate = -self.fraud_count * math.log(rate) - legitimate_count * math.log1p(-rate)
        sums = self.local, self.snapshot, self.alone, base_rate
        local, snapshot, alone, base_rate = (value / self.row_count for value in sums)
        return StreamLosses(local, snapshot, alone, base_rate, self.fraud_count)


class _State(msgspec.Struct, frozen=True):
    version: Literal[2]
    arrays: dict[str, bytes]
    fraud_count: float
    pending_drift: float
    losses: _LossSums
    sample: SampleState | None


class LocalModel:
    """Trained without noise. No value of this class may reach the shared model or a peer."""

    def __init__(
        self,
        snapshot: Float32Array,
        field_sizes: Sequence[int],
        base_rate: float,
        state: bytes | None = None,
    ) -> None:
        self._filters = Filters(field_sizes, base_rate)
        self._sampler: ControlSampler | None = None
        self._fraud_count = self._pending_drift = 0.0
        self._losses = _LossSums()
        self._probe: tuple[IndexArray, Float32Array] | None = None
        self._queue: list[_QueuedRows] = []
        self._queue_snapshot, self._queued_row_count = snapshot, 0
        if state is None:
            return
        if len(state) == 16 * (len(snapshot) + 1):
            self._migrate_version_1(snapshot, state)
            return
        try:
            self._load_state(state)
        except (msgspec.DecodeError, KeyError, ValueError) as error:
            raise RecordError(f"the stored local model is invalid: {error}") from error

    def _load_state(self, state: bytes) -> None:
        stored = msgspec.msgpack.decode(state, type=_State)
        for name, array in self._filters.get_arrays().items():
            array[:] = np.frombuffer(stored.arrays[name], "<f4").reshape(array.shape)
        self._fraud_count, self._pending_drift = stored.fraud_count, stored.pending_drift
        self._losses = stored.losses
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
        self.train_queued_rows()
        arrays = {
            name: array.astype("<f4").tobytes()
            for name, array in self._filters.get_arrays().items()
        }
        sample = self._sampler.get_state() if self._sampler else None
        return msgspec.msgpack.encode(
            _State(2, arrays, self._fraud_count, self._pending_drift, self._losses, sample)
        )

    def learn_rows(
        self,
        snapshot: Float32Array,
        indexes: IndexArray,
        labels: ByteArray,
        transaction_times: Float64Array | None = None,
    ) -> None:
        """Queue rows for training, which every read completes. `labels` holds `LabelCode`s.

        The arrays are not copied: call `train_queued_rows` before changing one in place.
        """
        if snapshot is not self._queue_snapshot:
            self.train_queued_rows()
            self._queue_snapshot = snapshot
        self._queue.append(_QueuedRows(indexes, labels, transaction_times))
        self._queued_row_count += len(labels) or 1
        if self._queued_row_count >= MAX_QUEUED_ROW_COUNT:
            self.train_queued_rows()

    def train_queued_rows(self) -> None:
        if not self._queue:
            return
        queue, snapshot = self._queue, self._queue_snapshot
        self._queue, self._queued_row_count = [], 0
        indexes = np.concatenate([item.indexes for item in queue])
        labels = np.concatenate([item.labels for item in queue])
        times = np.concatenate([item.get_times() for item in queue])
        for start in range(0, len(labels), MAX_REORDERED_ROW_COUNT):
            rows = slice(start, start + MAX_REORDERED_ROW_COUNT)
            self._follow_snapshot(snapshot, indexes[rows])
            if labels[rows].max() <= LabelCode.FRAUD.value:
                self._learn_labelled(snapshot, indexes[rows], labels[rows])
            else:
                self._learn_with_reports(snapshot, indexes[rows], labels[rows], times[rows])

    def compute_logits(self, snapshot: Float32Array, indexes: IndexArray) -> Float64Array:
        self.train_queued_rows()
        return np.asarray(self._filters.run_rows(snapshot, indexes)[0], np.float64)

    def compute_alone_logits(self, snapshot: Float32Array, indexes: IndexArray) -> Float64Array:
        """Return the logits behind `StreamLosses.alone`."""
        self.train_queued_rows()
        return np.asarray(self._filters.run_rows(snapshot, indexes)[2], np.float64)

    def get_losses(self) -> StreamLosses | None:
        self.train_queued_rows()
        return self._losses.compute_means() if self._losses.row_count else None

    def _learn_labelled(
        self, snapshot: Float32Array, indexes: IndexArray, labels: ByteArray
    ) -> None:
        if self._sampler:
            self._sampler.count_rows(len(labels), int(np.count_nonzero(labels)))
        for start in range(0, len(labels), CHUNK_ROW_COUNT):
            rows, weights = (
                slice(start, start + CHUNK_ROW_COUNT),
                _UNIT_WEIGHTS[: len(labels) - start],
            )
            chunk = WeightedRows(indexes[rows], labels[rows], weights, weights)
            self._learn_weighted(snapshot, chunk)

    def _learn_with_reports(
        self, snapshot: Float32Array, indexes: IndexArray, labels: ByteArray, times: Float64Array
    ) -> None:
        def score_rows(rows: IndexArray) -> Float64Array:
            return compute_probabilities(self._filters.run_rows(snapshot, rows)[:2].astype(float))

        if indexes.max() >= len(snapshot):
            raise ValueError(f"indexes has {indexes.max()}, expected below {len(snapshot)}")
        if self._sampler is None:
            self._sampler = ControlSampler(SampleState(indexes.shape[1]))
            self._sampler.count_rows(self._losses.row_count, self._losses.fraud_count)
        sampler, times = self._sampler, np.fmax(times, 0)
        if (rows := labels <= LabelCode.FRAUD.value).any():
            self._learn_labelled(snapshot, indexes[rows], labels[rows])
        if (rows := labels == LabelCode.TRANSACTION.value).any():
            sampler.add_transactions(indexes[rows], times[rows], score_rows)
        if (rows := labels >= LabelCode.FRAUD_REPORT.value).any():
            if sampler.is_empty and self._losses.row_count:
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
        fraud_count = float(rows.loss_weights @ rows.labels)
        self._add_drift(fraud_count)  # Applied afterwards, it would erase what these rows teach.
        logits = self._filters.run_rows(snapshot, rows.indexes, rows.labels, rows.weights)
        self._filters.compare_losses(*self._losses.add_rows(logits, rows, fraud_count))

    def _add_drift(self, fraud_count: float) -> None:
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
