"""Agrees on the marginal windows of the next cycle, by flooding their union during this one.

Members compare slightly different plans and alarm levels with a threshold. If only some closed a
window, its ages would differ, and they would derive different steps from its next sums. A proposal
counts only for a window that is nearly due, which bounds what a dishonest member can close early.
journal/agreed-closings.md has the measurements.
"""

from collections.abc import Iterable

import numpy as np

from meshwell.arrays import BoolArray, IntArray
from meshwell.learning.alarms import Alarm
from meshwell.learning.windows import NO_ALARM


class ClosingAgreement:
    """It keeps sets, so that a round without new proposals needs no array operation."""

    def __init__(self, alarm: Alarm | None = None) -> None:
        self._alarm = indexes, levels, marginal_indexes = alarm or NO_ALARM
        self._marginal_indexes = set(marginal_indexes.tolist())
        self._proposed_indexes = set(indexes[levels >= 1].tolist() if alarm else ())
        self._sent_indexes, self._has_changed = set[int](), True

    def record_plan(self, marginal_indexes: IntArray, is_due: BoolArray) -> None:
        self._marginal_indexes = {
            *self._alarm.marginal_indexes.tolist(),
            *marginal_indexes.tolist(),
        }
        self.add_proposal(marginal_indexes[is_due].tolist())

    def add_proposal(self, indexes: Iterable[int]) -> None:
        self._proposed_indexes.update(indexes)
        self._has_changed = True

    def take_proposal(self) -> list[int]:
        """Return the increasing indexes of the agreed windows that no earlier call returned."""
        if not self._has_changed:
            return []
        indexes = (self._proposed_indexes - self._sent_indexes) & self._marginal_indexes
        self._sent_indexes |= indexes
        self._has_changed = False
        return sorted(indexes)

    def create_alarm(self) -> Alarm:
        """Return the own alarm, extended so that it closes every agreed window."""
        alarm, indexes = self._alarm, self._proposed_indexes & self._marginal_indexes
        return Alarm(
            np.array([*alarm.indexes.tolist(), *indexes], np.int64),
            np.array(alarm.levels.tolist() + [1.0] * len(indexes), np.float32),
            alarm.marginal_indexes,
        )
