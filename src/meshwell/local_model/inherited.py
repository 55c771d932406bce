"""What remains of the rows that release 0.2.0 or 0.3.0 trained on, and later statements about them.

Both stored weights. Release 0.3.0 also stored a sample of unlabelled transactions, without ids.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import BoolArray, Float32Array, Float64Array, IndexArray
from meshwell.features import EncodedBatch, LabelCode, compute_probabilities
from meshwell.local_model.sample import (
    INHERITED,
    LABELLED_FRAUD,
    MIN_LARGE_FIELD_SIZE,
    RESTATED,
    UNMATCHED,
    UNTIMED,
    Rows,
    count_parameters,
    find_controls,
    find_frauds,
)
from meshwell.local_model.training_set import TrainingSet
from meshwell.local_model.weights import HALF_EVIDENCE_FRAUD_COUNT

MIN_REFUTING_COUNT, REFUTED_FACTOR = 10, 8.0
MAX_INHERITED_FRAUD_COUNT = 1_000.0  # The filters of those releases forgot older frauds.
INHERITED_SQUARED_CHANGE = 8.0
# The weights give a value's earlier frauds only roughly, so a retraction cancels this many.
RETRACTION_WEIGHT = 2.0
# Frauds raise a value beyond this multiple of its share, plus this many.
MAX_CHANCE_FACTOR, MAX_CHANCE_COUNT = 3.0, 3.0


class InheritedModel(msgspec.Struct, frozen=True):
    """A migrated model. Its frauds are unknown, so it fades with new frauds and new snapshots."""

    weights: bytes  # float32
    snapshot: bytes  # at the migration
    fraud_count: float
    resent_fraud_count: int = 0  # that were declared as resent, and whose ids were unknown

    def compute_share(
        self,
        sample: Rows,
        rows: TrainingSet | None,
        snapshot: Float32Array,
        field_sizes: Sequence[int],
    ) -> float:
        """Return this model's share of the scores, beside a fit to `rows`."""
        squares = (snapshot - np.frombuffer(self.snapshot, "<f4")) ** 2
        squared_change = float((squares / np.repeat(field_sizes, field_sizes)).sum())
        is_restated = sample["flags"] & RESTATED > 0
        is_retracted = is_restated & (sample["code"] == LabelCode.RETRACTION.value)
        retracted_count = float((1 / sample["rate"][is_retracted]).sum())
        # A resent fraud replaces an inherited one only in the fit, which needs its transactions.
        fitted_count = float(rows.evidence.sum()) if rows else 0.0
        resent_count = min(self.resent_fraud_count, fitted_count)
        restated_count = retracted_count + resent_count + (rows.restated_count if rows else 0.0)
        own_count = min(max(0.0, self.fraud_count - restated_count), MAX_INHERITED_FRAUD_COUNT)
        share = max(0.0, 1 - fitted_count / (2 * own_count + 1))
        valid_share = 1 - retracted_count / max(self.fraud_count, retracted_count, 1)
        share *= min(1.0, RETRACTION_WEIGHT * valid_share)
        return share * math.exp(-squared_change / INHERITED_SQUARED_CHANGE)

    def compute_weights(
        self,
        sample: Rows,
        row_counts: Float32Array,
        fitted: Float32Array,
        snapshot: Float32Array,
        field_sizes: Sequence[int],
    ) -> Float32Array:
        """Return the weights after the change to `snapshot`, and `sample`'s frauds and retractions.

        A value with many new frauds gets at least its `fitted` weight.
        """
        weights, sizes = np.frombuffer(self.weights, "<f4").astype(float), np.array(field_sizes)
        starts, is_large = sizes.cumsum() - sizes, (sizes >= MIN_LARGE_FIELD_SIZE).repeat(sizes)
        is_restated = sample["flags"] & RESTATED > 0
        frauds = sample[find_frauds(sample["code"]) & ~is_restated]
        retractions = sample[(sample["code"] == LabelCode.RETRACTION.value) & is_restated]
        first_s = sample["time_s"][find_controls(sample["code"])].min(initial=np.inf)
        is_earlier = (frauds["time_s"] < first_s) | (frauds["flags"] & UNMATCHED > 0)
        corrections = frauds[is_earlier & (frauds["flags"] & LABELLED_FRAUD > 0)]
        added, retracted, corrected = (
            count_parameters(rows, len(weights)) for rows in (frauds, retractions, corrections)
        )

        row_shares = (row_counts + 1 / sizes.repeat(sizes)) / (row_counts[0] + 1)
        means = np.add.reduceat(row_shares * weights, starts)
        effects = weights - means.repeat(sizes)
        shares = row_shares * compute_probabilities(means.sum() + effects)
        shares /= np.add.reduceat(shares, starts).repeat(sizes)
        # Until new rows show how common a value is, it may have any share of the frauds.
        max_shares = np.minimum(1, shares + MAX_CHANCE_COUNT / (row_counts[0] + 1))

        def count_excesses(counts: Float64Array) -> Float64Array:
            limits = MAX_CHANCE_FACTOR * max_shares * counts[0] + MAX_CHANCE_COUNT
            return np.asarray(is_large * (counts - limits).clip(0))

        count = min(self.fraud_count, MAX_INHERITED_FRAUD_COUNT) + 1
        cancelled = is_large * np.minimum(1, RETRACTION_WEIGHT * retracted / (count * shares))
        weights += np.log(1 - cancelled + cancelled * np.exp(-effects.clip(0)))
        changes = self._compute_unknown_changes(snapshot)
        mean_changes = np.add.reduceat(row_shares * changes, starts)
        changes -= mean_changes.repeat(sizes)
        changes[0] = mean_changes.sum()
        weights += changes / (1 + count * shares / HALF_EVIDENCE_FRAUD_COUNT)
        excesses = count_excesses(added)
        weights += np.log1p(excesses / (count * max_shares + added[0] * shares))
        np.maximum(weights, fitted, out=weights, where=excesses > 0)
        # Reports are left out of the level, which already allowed for those that were to come.
        change = corrected[0] - count_excesses(corrected).max()
        change -= retracted[0] - (is_large * retracted).max()
        weights[0] += math.log(max(1 / RETRACTION_WEIGHT, 1 + change / (self.fraud_count + 1)))
        return np.asarray(weights, np.float32)

    def _compute_unknown_changes(self, snapshot: Float32Array) -> Float64Array:
        """Return the snapshot's changes, without the part that only approaches these weights."""
        weights, earlier = (np.frombuffer(data, "<f4") for data in (self.weights, self.snapshot))
        known = snapshot.clip(np.minimum(weights, earlier), np.maximum(weights, earlier))
        return np.asarray(snapshot - known, float)


def is_refuted(weights: Float32Array, fitted: Float32Array, rows: TrainingSet) -> bool:
    """Return whether inherited `weights` score far too high, as release 0.3.0's could."""
    level, fitted_level = (
        rows.weights @ compute_probabilities(rows.compute_logits(item))
        for item in (weights, fitted)
    )
    return bool(rows.evidence.sum() >= MIN_REFUTING_COUNT and level > REFUTED_FACTOR * fitted_level)


def mark_retracted_frauds(data: bytes, dtype: np.dtype[np.void], is_retracted: BoolArray) -> bytes:
    """Return the packed rows `data`, with INHERITED on the frauds that `is_retracted` selects."""
    rows = np.frombuffer(data, dtype).copy()
    rows["flags"][np.flatnonzero(find_frauds(rows["code"]))[is_retracted]] |= INHERITED
    return rows.tobytes()


def apply_inherited_retractions(sample: Rows) -> Rows:
    """Return `sample` as if the retractions of the marked frauds had been resent with them."""
    is_retracted = (sample["flags"] & INHERITED > 0) & (sample["key"] & 1 > 0)
    if is_retracted.any():
        sample = sample.copy()
        sample["code"][is_retracted] = LabelCode.RETRACTION.value
    return sample


class InheritedRowIndex:
    """Finds the inherited rows that new rows repeat, by their time and features."""

    def __init__(self, rows: Rows) -> None:
        # Only earlier releases accepted transactions without ids.
        is_inherited = (rows["flags"] & INHERITED > 0) | (rows["code"] == LabelCode.TRANSACTION)
        rows = rows[is_inherited & (rows["key"] & 1 == 0) & (rows["rate"] > 0)]
        times = np.where(rows["flags"] & UNTIMED, 0, rows["time_s"])
        hashes, indexes, counts = np.unique(
            hash_contents(rows["indexes"], times) ^ find_frauds(rows["code"]),
            return_index=True,
            return_counts=True,
        )
        # Equal rows cannot be told apart, so they stay.
        self._hashes, self._keys = hashes[counts == 1], rows["key"][indexes[counts == 1]]
        self._dtype, self._last_s = rows.dtype, times.max(initial=0)

    def __len__(self) -> int:
        return len(self._keys)

    def create_tombstones(self, rows: EncodedBatch, is_restated: bool) -> bytes:
        """Return rows with the rate 0, which remove the repeated rows at the next merge."""
        times = np.nan_to_num(rows.transaction_times, nan=0 if is_restated else np.inf)
        if not (is_old := times <= self._last_s).any():
            return b""
        hashes = hash_contents(rows.indexes[is_old], times[is_old])
        is_statement = rows.labels[is_old] > LabelCode.TRANSACTION.value
        hashes = np.append(hashes, hashes[is_statement] ^ np.uint64(1))
        indexes = self._hashes[:-1].searchsorted(hashes)
        keys = self._keys[indexes[self._hashes[indexes] == hashes]]
        tombstones = np.zeros(len(keys), self._dtype)
        tombstones["key"] = keys
        return tombstones.tobytes()


def hash_contents(indexes: IndexArray, times: Float64Array) -> NDArray[np.uint64]:
    """Return a hash of each row's features and time in milliseconds. Its lowest bit is 0."""
    hashes = np.round(times * 1_000).astype(np.int64).view(np.uint64)
    for column in indexes.T:
        hashes = hashes * np.uint64(0x9E3779B97F4A7C15) + column
    return np.asarray(hashes << np.uint64(1))
