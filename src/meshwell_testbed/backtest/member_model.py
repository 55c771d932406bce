"""What one member scores with in a replay: the local model, and the term of the local features."""

from collections.abc import Generator
from pathlib import Path
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from meshwell.arrays import Float32Array, Float64Array, IntArray
from meshwell.features import EncodedBatch, PackedBatch
from meshwell.local_features import LocalFeatureModel, LocalFeatureState
from meshwell.local_model import LocalModel
from meshwell.storage import LocalFileSystem
from meshwell.storage.segments import SegmentDirectory
from meshwell_testbed.backtest.history import History

T = TypeVar("T")
ARRIVAL_S = 1e10  # later than every valid time


def finish_steps(steps: Generator[None, None, T]) -> T:
    try:
        while True:
            next(steps)
    except StopIteration as stop:
        result: T = stop.value
        return result


class MemberModel:
    """The trees are fitted once, before the first score. No row is written to a disk."""

    def __init__(self, history: History, prior: Float32Array, base_rate: float) -> None:
        self._history, self._is_fitted, spec = history, False, history.features
        self._local_model = LocalModel(prior, spec.field_sizes, base_rate)
        no_disk = SegmentDirectory(LocalFileSystem(), Path()), int
        self._local_features = LocalFeatureModel(
            LocalFeatureState(), spec, history.local_columns, bytes(32), 1, *no_disk
        )

    def learn_rows(self, batch: EncodedBatch, rows: IntArray) -> None:
        """`rows` has the index of each row's transaction."""
        self._local_model.learn_rows(batch)
        if self._history.local_codes is not None:
            packed = self._add_local_codes(batch, rows)
            local_rows = self._local_features.create_rows(packed, ARRIVAL_S)
            self._local_features.add_batch(packed, local_rows, 0, packed.labels, ARRIVAL_S)

    def compute_logits(self, snapshot: Float32Array, rows: IntArray) -> Float64Array:
        batch = self._history.transactions.select_rows(rows)
        logits = self._local_model.compute_logits(snapshot, batch.indexes)
        if self._history.local_codes is None:
            return logits
        self._local_features.merge_labels()
        if not self._is_fitted:
            self._local_features.update_model()
        self._is_fitted = True
        steps = self._local_features.score_rows(self._add_local_codes(batch, rows), ARRIVAL_S)
        return logits + np.nan_to_num(finish_steps(steps))

    def _add_local_codes(self, batch: EncodedBatch, rows: IntArray) -> PackedBatch:
        codes = self._history.local_codes[:, rows]  # type: ignore[index]
        return replace(
            batch.pack_columns(), id_hashes=codes[0].tobytes(), local_codes=codes.tobytes()
        )
