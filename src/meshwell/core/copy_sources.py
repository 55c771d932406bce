"""Decides which of two copies of a transaction has the features that train the local model.

Frauds must have their features from the export that the other rows, the *controls*, came from. So
the copy of the kind with more controls on its day stands. Transactions that are still arriving
have more if most of their batch is new. Within one kind, the first copy stands.

This reads rows with other ids, so it may decide nothing that is shared.
"""

from collections import Counter

import numpy as np

from meshwell.arrays import BoolArray, ByteArray, Float64Array, IntArray
from meshwell.features import LabelCode
from meshwell.privacy.id_memory import DAY_S
from meshwell.storage.transaction_segments import Rows

# A stored row's `source`. The last is a labelled row that preceded its day's labelled controls.
UNLABELLED, LABELLED, WITHOUT_CONTROLS = range(SOURCE_COUNT := 3)
ALL_DAYS = 0  # the day of a row without a time, whose counts include those of every day


def _compute_days(times_s: Float64Array) -> IntArray:
    return np.asarray(times_s.clip(0) / DAY_S, np.int64)


class ControlCounts:
    def __init__(self, counts: dict[int, int]) -> None:
        self.counts = Counter(counts)  # by `SOURCE_COUNT * day + source`
        self._has_new_controls = self._is_mostly_new = False  # of the last batch

    def add_batch(self, labels: ByteArray, times_s: Float64Array, copy_indexes: IntArray) -> None:
        """Call with a whole batch, before any of its rows is passed to another method."""
        is_control, source = labels != LabelCode.FRAUD.value, int(labels[0] < LabelCode.TRANSACTION)
        is_control[copy_indexes] = False
        days = _compute_days(times_s[is_control])
        self._has_new_controls, self._is_mostly_new = len(days) > 0, len(days) > len(copy_indexes)
        self.counts[SOURCE_COUNT * ALL_DAYS + source] += len(days)
        if len(days := days[days != ALL_DAYS]):
            counts = np.bincount(days - (first_day := int(days.min())))
            for index in np.flatnonzero(counts).tolist():
                self.counts[SOURCE_COUNT * (first_day + index) + source] += int(counts[index])

    def mark_rows_without_controls(self, rows: Rows) -> None:
        if rows["source"][0] == LABELLED:
            counts = self._get_counts(_compute_days(rows["time_s"]), rows["source"])
            rows["source"][counts == 0] = WITHOUT_CONTROLS

    def find_preferred_copies(self, rows: Rows, first_rows: Rows) -> BoolArray:
        """Return the `rows` that replace their `first_rows`. On a tie, an unlabelled one does."""
        is_unlabelled = bool(rows["source"][0] == UNLABELLED)
        is_copy = (first_rows["day"] > 0) & (rows["source"] != first_rows["source"])
        is_copy &= is_unlabelled or self._has_new_controls
        if is_copy.any() and not (is_unlabelled and self._is_mostly_new):
            copies, firsts = rows[is_copy], first_rows[is_copy]
            days = _compute_days(np.array([copies["time_s"], firsts["time_s"]]))
            days[:, (days == ALL_DAYS).any(0)] = ALL_DAYS
            counts = self._get_counts(days[0], copies["source"]) + is_unlabelled
            first_sources = np.where(is_unlabelled, LABELLED, firsts["source"])
            is_copy[is_copy] = counts > self._get_counts(days[1], first_sources)
        return np.asarray(is_copy)

    def _get_counts(self, days: IntArray, sources: IntArray | ByteArray) -> IntArray:
        keys = (SOURCE_COUNT * days + sources).tolist()
        return np.fromiter(map(self.counts.__getitem__, keys), np.int64, len(keys))
