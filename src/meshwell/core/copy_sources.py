"""Decides which of two copies of a transaction has the features that train the local model.

Frauds must have their features from the export that the other rows, the *controls*, came from. So
the copy of the kind with more controls on its day stands. A feed that is still arriving has more
if most of its ids are new. Within one kind, the first copy stands.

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
NEW_CONTROLS, COPIES, KEYS_PER_DAY = 0, SOURCE_COUNT, 2 * SOURCE_COUNT  # Copies are of other kinds.
ALL_DAYS = 0  # the day of a row without a time, whose counts include those of every day


def _compute_days(rows: Rows) -> IntArray:
    return np.asarray(rows["time_s"].clip(0) // DAY_S, np.int64)


class ControlCounts:
    def __init__(self, counts: dict[int, int]) -> None:
        self.counts = Counter(counts)  # by `KEYS_PER_DAY * day + source`, plus COPIES for those
        self._has_new_controls = self._is_mostly_new = False  # of the last batch

    def add_batch(self, rows: Rows, labels: ByteArray, first_rows: Rows | None) -> None:
        """Call with all `rows` of a batch, before any of them is passed to another method."""
        is_control, copy_count = labels != LabelCode.FRAUD.value, 0
        if first_rows is not None and (is_stored := first_rows["day"] > 0).any():
            is_control &= ~is_stored
            is_copy = is_stored & (first_rows["source"].clip(max=LABELLED) != rows["source"])
            copy_count = self._add_rows(rows, is_copy, COPIES)
        control_count = self._add_rows(rows, is_control, NEW_CONTROLS)
        self._has_new_controls, self._is_mostly_new = control_count > 0, control_count > copy_count

    def mark_rows_without_controls(self, rows: Rows) -> None:
        if rows["source"][0] == LABELLED:
            counts = self._get_counts(_compute_days(rows), rows["source"])
            rows["source"][counts == 0] = WITHOUT_CONTROLS

    def find_preferred_copies(self, rows: Rows, first_rows: Rows) -> BoolArray:
        """Return the `rows` that replace their `first_rows`.

        Labelled rows may have been selected by their labels, so they need evidence of each day.
        """
        is_unlabelled = bool(rows["source"][0] == UNLABELLED)
        is_copy = (first_rows["day"] > 0) & (rows["source"] != first_rows["source"])
        is_copy &= is_unlabelled or self._has_new_controls
        if is_copy.any() and not (is_unlabelled and self._is_mostly_new):
            copies, firsts = rows[is_copy], first_rows[is_copy]
            days = np.array([_compute_days(copies), _compute_days(firsts)])
            days[:, (days == ALL_DAYS).any(0)] = ALL_DAYS
            counts = self._get_counts(days[0], copies["source"]) + is_unlabelled
            copy_counts = self._get_counts(days[0], copies["source"] + COPIES)
            first_sources = np.where(is_unlabelled, LABELLED, firsts["source"])
            first_counts = self._get_counts(days[1], first_sources)
            is_copy[is_copy] = counts > np.minimum(first_counts, copy_counts)
        return np.asarray(is_copy)

    def _add_rows(self, rows: Rows, is_counted: BoolArray, offset: int) -> int:
        days, key = _compute_days(rows)[is_counted], offset + int(rows["source"][0])
        self.counts.update((KEYS_PER_DAY * days[days != ALL_DAYS] + key).tolist())
        self.counts[KEYS_PER_DAY * ALL_DAYS + key] += len(days)
        return len(days)

    def _get_counts(self, days: IntArray, offsets: IntArray | ByteArray) -> IntArray:
        keys = (KEYS_PER_DAY * days + offsets).tolist()
        return np.fromiter(map(self.counts.__getitem__, keys), np.int64, len(keys))
