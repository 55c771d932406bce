"""Decides which of two copies of a transaction has the features that train the local model.

Frauds must have their features from the export that the other rows, the *controls*, came from. So
the copy of the kind with more controls on its day stands. Within one kind, the first copy stands.
This reads rows with other ids, so it may decide nothing that is shared.
"""

from collections import Counter

import numpy as np

from meshwell.arrays import BoolArray, ByteArray, IntArray
from meshwell.features import LabelCode
from meshwell.privacy.id_memory import DAY_S
from meshwell.storage.transaction_segments import Rows

# A stored row's `source`. The last is a labelled row that preceded its day's labelled controls.
UNLABELLED, LABELLED, WITHOUT_CONTROLS = range(SOURCE_COUNT := 3)
ALL_DAYS = 0  # the day of a row without a time, whose counts include those of every day


def _compute_days(rows: Rows) -> IntArray:
    return np.asarray(rows["time_s"].clip(0) // DAY_S, np.int64)


class ControlCounts:
    def __init__(self, counts: dict[int, int]) -> None:
        self.counts = Counter(counts)  # by `SOURCE_COUNT * day + source`
        self._has_new_controls = False

    def add_batch(self, rows: Rows, labels: ByteArray, first_rows: Rows | None) -> None:
        """Call with all `rows` of a batch, before any of them is passed to another method."""
        is_control = labels != LabelCode.FRAUD.value
        if first_rows is not None:
            is_control &= first_rows["day"] == 0
        days, source = _compute_days(rows)[is_control], int(rows["source"][0])
        self._has_new_controls = len(days) > 0
        self.counts.update((SOURCE_COUNT * days[days != ALL_DAYS] + source).tolist())
        self.counts[SOURCE_COUNT * ALL_DAYS + source] += len(days)

    def mark_rows_without_controls(self, rows: Rows) -> None:
        if rows["source"][0] == LABELLED:
            counts = self._get_counts(_compute_days(rows), rows["source"])
            rows["source"][counts == 0] = WITHOUT_CONTROLS

    def find_preferred_copies(self, rows: Rows, first_rows: Rows) -> BoolArray:
        """Return the `rows` that replace their `first_rows`. On a tie, an unlabelled one does."""
        is_copy = (first_rows["day"] > 0) & (rows["source"] != first_rows["source"])
        is_copy &= (rows["source"] == UNLABELLED) | self._has_new_controls
        if is_copy.any():
            copies = rows[is_copy], first_rows[is_copy]
            days = np.array([_compute_days(item) for item in copies])
            days[:, (days == ALL_DAYS).any(0)] = ALL_DAYS
            counts, first_counts = map(self._get_counts, days, (x["source"] for x in copies))
            is_copy[is_copy] = counts + (copies[0]["source"] == UNLABELLED) > first_counts
        return np.asarray(is_copy)

    def _get_counts(self, days: IntArray, sources: ByteArray) -> IntArray:
        keys = (SOURCE_COUNT * days + sources).tolist()
        return np.fromiter(map(self.counts.__getitem__, keys), np.int64, len(keys))
