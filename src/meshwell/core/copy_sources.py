"""Decides which of two copies of a transaction has the features that train the local model.

Frauds must have their features from the export that the other rows, the *controls*, came from. So
the copy of the kind with more controls on its day stands. Transactions that are still arriving
have more if most of their batch is new. Within one kind, the first copy stands.

This reads rows with other ids, so it may decide nothing that is shared.
"""

from collections import Counter
from itertools import compress

import numpy as np

from meshwell.arrays import BoolArray, ByteArray, Float64Array, IntArray
from meshwell.features import LabelCode
from meshwell.native._rows import find_time_range
from meshwell.privacy.id_memory import DAY_S
from meshwell.storage.transaction_segments import Rows

# A stored row's `source`. The last is a labelled row that preceded its day's labelled controls.
UNLABELLED, LABELLED, WITHOUT_CONTROLS = range(SOURCE_COUNT := 3)
ALL_DAYS = 0  # the day of a row without a time, whose counts include those of every day
CHUNK_ROW_COUNT = 8_192  # Larger temporary arrays cause page faults.


def _compute_days(times_s: Float64Array) -> IntArray:
    return np.asarray(np.maximum(times_s, 0) / DAY_S, np.int64)


class ControlCounts:
    def __init__(self, counts: dict[int, int]) -> None:
        self.counts = Counter(counts)  # by `SOURCE_COUNT * day + source`
        self._has_new_controls = self._is_mostly_new = False  # of the last batch

    def add_batch(
        self, labels: ByteArray, times_s: Float64Array, max_time_s: float, copy_indexes: IntArray
    ) -> None:
        """Call with a whole batch, before any of its rows is passed to another method.

        A time after `max_time_s` is missing.
        """
        is_control, source = labels != LabelCode.FRAUD.value, int(labels[0] < LabelCode.TRANSACTION)
        is_control[copy_indexes] = False
        count = int(np.count_nonzero(is_control))
        self._has_new_controls, self._is_mostly_new = count > 0, count > len(copy_indexes)
        self.counts[SOURCE_COUNT * ALL_DAYS + source] += count
        is_control &= (times_s >= DAY_S) & (times_s <= max_time_s)
        for start in range(0, len(labels), CHUNK_ROW_COUNT):
            part = slice(start, start + CHUNK_ROW_COUNT)
            if not len(part_times_s := times_s[part][is_control[part]]):
                continue
            first_s, last_s, _ = find_time_range(part_times_s.tobytes())
            first_day, counts = int(first_s / DAY_S), [len(part_times_s)]
            if int(last_s / DAY_S) > first_day:
                counts = np.bincount(_compute_days(part_times_s) - first_day).tolist()
            for day, count in compress(enumerate(counts, first_day), counts):
                self.counts[SOURCE_COUNT * day + source] += count

    def mark_rows_without_controls(self, rows: Rows) -> None:
        if rows["source"][0] == LABELLED:
            for day in set((days := _compute_days(rows["time_s"])).tolist()):
                if not self.counts[SOURCE_COUNT * day + LABELLED]:
                    rows["source"][days == day] = WITHOUT_CONTROLS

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
        keys, indexes = np.unique(SOURCE_COUNT * days + sources, return_inverse=True)
        return np.array([self.counts[key] for key in keys.tolist()], np.int64)[indexes]
