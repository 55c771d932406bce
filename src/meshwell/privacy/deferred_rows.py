"""Rows that passed the watermark while the learner had no current model to sum them at.

They wait in memory. When a row enters depends on the cycle in which it fell due, and never on
the number of other rows. New rows queue behind them, or old rows would undo what new ones taught.
"""

import math
from collections import deque

import msgspec
import numpy as np

from meshwell.privacy.row_buffer import RowArray
from meshwell.storage.records import UnixTime

MAX_DEFERRED_CYCLE_COUNT = 256  # 6 minutes, or 22 MB at 1,500 rows per second
# The part of the waiting cycles that enters in each cycle, rounded up. A constant rate would end
# abruptly, and leave the exposures too high.
CATCH_UP_SHARE = 1 / 20


class StoredBacklog(msgspec.Struct, frozen=True, array_like=True):
    """Deferred rows in a checkpoint. Only a process that continues from `stop_s` may use them."""

    stop_s: UnixTime
    cycles: list[list[bytes]]

    def decode_cycles(self, dtype: np.dtype[np.void]) -> list[list[RowArray]]:
        return [[np.frombuffer(data, dtype) for data in cycle] for cycle in self.cycles]


class DeferredRows:
    def __init__(self) -> None:
        self._cycles: deque[list[RowArray]] = deque()  # oldest first
        self._cycle: int | None = None

    @property
    def has_backlog(self) -> bool:
        return bool(self._cycles)

    @property
    def is_full(self) -> bool:
        return len(self._cycles) >= MAX_DEFERRED_CYCLE_COUNT

    @property
    def catch_up_cycle_count(self) -> int:
        return math.ceil(CATCH_UP_SHARE * len(self._cycles))

    def exchange_rows(self, rows: list[RowArray], cycle: int, is_deferred: bool) -> list[RowArray]:
        """Take the `rows` that fell due in `cycle`, and return those that enter the sums now."""
        is_new_cycle, self._cycle = cycle != self._cycle, cycle
        if not (is_deferred or self._cycles):
            return rows
        cycle_count = (1 + self.catch_up_cycle_count) * is_new_cycle
        if is_new_cycle or not self._cycles:
            self._cycles.append([])
        self._cycles[-1] += rows
        if is_deferred:
            cycle_count = len(self._cycles) - MAX_DEFERRED_CYCLE_COUNT
        return self._take_cycles(cycle_count)

    def extend_last_cycle(self, rows: list[RowArray]) -> None:
        self._cycles[-1] += rows

    def restore_cycles(self, cycles: list[list[RowArray]]) -> None:
        self._cycles.extendleft(reversed(cycles))

    def take_encoded_cycles(self) -> list[list[bytes]]:
        cycles, self._cycles = self._cycles, deque()
        return [[rows.tobytes() for rows in cycle] for cycle in cycles]

    def take_all(self) -> list[RowArray]:
        return self._take_cycles(len(self._cycles))

    def _take_cycles(self, count: int) -> list[RowArray]:
        count = min(count, len(self._cycles))
        return [rows for _ in range(count) for rows in self._cycles.popleft()]
