"""Adds the rows of one admission to the sums in bounded steps, so that requests can run between.

The gate finishes all steps before it reads or discards a sum. Each row is thus in the same window,
at the same weighting, as after a single step.
"""

from collections import deque
from collections.abc import Callable, Sequence
from copy import deepcopy

from meshwell.privacy.mechanism import RowWeighting
from meshwell.privacy.row_buffer import STEP_ROW_COUNT, RowArray

AddRows = Callable[[RowArray, RowWeighting], None]


class RowSteps:
    def __init__(self) -> None:
        self._parts: deque[tuple[AddRows, RowArray, RowWeighting]] = deque()

    @property
    def is_pending(self) -> bool:
        return bool(self._parts)

    def start_steps(
        self, add_rows: AddRows, parts: Sequence[RowArray], weighting: RowWeighting
    ) -> None:
        if self._parts or sum(map(len, parts)) > STEP_ROW_COUNT:
            weighting = deepcopy(weighting)  # The update rule changes its arrays in place.
        self._parts += ((add_rows, rows, weighting) for rows in parts if len(rows))
        self.run_step()

    def run_step(self) -> None:
        row_count = 0
        while self._parts and row_count < STEP_ROW_COUNT:
            add_rows, rows, weighting = self._parts.popleft()
            add_rows(rows, weighting)
            row_count += len(rows)

    def finish_steps(self) -> None:
        while self._parts:
            self.run_step()
