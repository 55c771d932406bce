"""What a migration could not establish, kept until the member's rows or the snapshot settle it."""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from meshwell.arrays import Float32Array
from meshwell.features import LabelCode, compute_probabilities
from meshwell.local_model.sample import Rows, find_controls, find_frauds

MAX_PENDING_SHARE = 0.1  # of the sampled rows, at which a history counts as resent
MAX_AMBIGUOUS_LEVEL_FACTOR = 3.0
LEVEL_STEP_COUNT = 4
SNAPSHOT_ROUNDING_ERROR = 1e-3


class IncompleteHistory(msgspec.Struct, frozen=True):
    """The sampled rows that a right score needs to be sent again."""

    code: LabelCode  # of those rows
    # The stored labels are either of a sample of the rows, or of those that were reviewed.
    has_ambiguous_labels: bool = False
    keys: bytes | None = None  # uint64; None until the batch log has been replayed
    initial_count: int = 0

    def remove_resent_rows(self, rows: Rows) -> "IncompleteHistory":
        if self.keys is None:
            return self
        keys = np.setdiff1d(np.frombuffer(self.keys, "<u8"), self._list_keys(rows))
        return replace(self, keys=keys.tobytes())

    def retain_sampled_rows(self, sample: Rows) -> "IncompleteHistory | None":
        """Return None once nearly all rows have been resent, or have left `sample`."""
        keys = self._list_keys(sample)
        if self.keys is not None:
            keys = np.intersect1d(np.frombuffer(self.keys, "<u8"), keys)
        initial_count = self.initial_count or len(keys)
        if len(keys) <= MAX_PENDING_SHARE * initial_count:
            return None
        return replace(self, keys=keys.tobytes(), initial_count=initial_count)

    def _list_keys(self, rows: Rows) -> Rows:
        return np.asarray(rows["key"][rows["code"] == self.code.value])


def compute_level_correction(sample: Rows, weights: Float32Array, snapshot: Float32Array) -> float:
    """Return the change of the intercept that makes `weights` safe if the labels are ambiguous.

    Both readings rank the rows alike. The fit's level is right for labels of a sample, and the
    frauds' share of all rows for labels of reviewed rows. Between the two, the snapshot decides.
    """
    controls, counts = sample[find_controls(sample["code"])], 1 / sample["rate"]

    def compute_level(parameters: Float32Array, offset: float = 0.0) -> float:
        scores = compute_probabilities(parameters[controls["indexes"]].sum(1, float) + offset)
        return float(np.average(scores, weights=1 / controls["rate"]))

    limit = max(compute_level(snapshot), float(counts @ find_frauds(sample["code"]) / counts.sum()))
    correction = 0.0
    if compute_level(weights) > MAX_AMBIGUOUS_LEVEL_FACTOR * limit:
        for _ in range(LEVEL_STEP_COUNT):
            correction += math.log(limit / compute_level(weights, correction))
    return correction


class SnapshotCheck(msgspec.Struct, frozen=True):
    """The conditions under which a migrated snapshot may be served. Arrays are float32."""

    stale_snapshot: bytes | None  # older than one that the member has served
    fraud_shares: bytes  # by parameter, of the member's frauds
    max_logit: float  # of the mean over those frauds

    def accepts_snapshot(self, snapshot: Float32Array) -> bool:
        if self.stale_snapshot is not None:
            changes = snapshot - np.frombuffer(self.stale_snapshot, "<f4")
            if np.abs(changes).max() < SNAPSHOT_ROUNDING_ERROR:
                return False
        return bool(np.frombuffer(self.fraud_shares, "<f4") @ snapshot <= self.max_logit)
