"""Agrees on the marginal windows of the next cycle, by flooding their union during this one.

Members compare slightly different plans and alarm levels with a threshold. If only some closed a
window, its ages would differ, and they would derive different steps from its next sums. A proposal
counts only for a window that is nearly due, which bounds what a dishonest member can close early.
journal/agreed-closings.md has the measurements.
"""

import numpy as np

from meshwell.arrays import BoolArray, IntArray
from meshwell.learning.alarms import Alarm
from meshwell.learning.windows import NO_ALARM


class ClosingAgreement:
    def __init__(self, window_count: int, alarm: Alarm | None = None) -> None:
        self._alarm = indexes, levels, self._marginal_indexes = alarm or NO_ALARM
        self._is_proposed, self._is_sent = np.zeros((2, window_count), bool)
        self._is_proposed[indexes[levels >= 1]] = True

    def record_plan(self, marginal_indexes: IntArray, is_due: BoolArray) -> None:
        self._marginal_indexes = np.concatenate([self._alarm.marginal_indexes, marginal_indexes])
        self.add_proposal(marginal_indexes[is_due])

    def add_proposal(self, indexes: IntArray) -> None:
        self._is_proposed[indexes] = True

    def take_proposal(self) -> IntArray:
        """Return the increasing indexes of the agreed windows that no earlier call returned."""
        indexes = self._list_agreed_indexes()
        indexes = indexes[~self._is_sent[indexes]]
        self._is_sent[indexes] = True
        return np.array(sorted(set(indexes.tolist())), np.int64)

    def create_alarm(self) -> Alarm:
        """Return the own alarm, extended so that it closes every agreed window."""
        indexes = self._list_agreed_indexes()
        return Alarm(
            np.concatenate([self._alarm.indexes, indexes]),
            np.concatenate([self._alarm.levels, np.ones(len(indexes), np.float32)]),
            self._alarm.marginal_indexes,
        )

    def _list_agreed_indexes(self) -> IntArray:
        indexes: IntArray = self._marginal_indexes[self._is_proposed[self._marginal_indexes]]
        return indexes
