"""Durable rows that wait to enter the residuals. `spend.py` explains why they wait.

The round in which a row is admitted must not depend on the other rows. Under any limit on a count
of rows, one added row would move others into another round, or out of the queue, and so change the
residuals by more than its own norm. The queue therefore counts rounds, empty ones included.
"""

from collections import deque

from meshwell.features import EncodedBatch

GROUPS_PER_ADMISSION = 3  # Spreads an epoch's rows over several rounds.
MAX_WAITING_ROW_COUNT = 4_000_000  # Reached while a ledger write hangs.


class AdmissionQueue:
    """A group is the batches that became durable between two releases."""

    def __init__(self) -> None:
        self._open_group: list[EncodedBatch] = []
        self._groups: deque[tuple[int, list[EncodedBatch]]] = deque()  # with the admitting epoch
        self._row_count = 0
        self._is_admission_due = False

    @property
    def is_full(self) -> bool:
        """Whether new batches must be refused. `add_batch` itself never drops one."""
        return self._row_count >= MAX_WAITING_ROW_COUNT

    def add_batch(self, batch: EncodedBatch) -> None:
        if row_count := len(batch.label_buffer):
            self._open_group.append(batch)
            self._row_count += row_count

    def close_group(self, admitting_epoch: int) -> None:
        """Call once per release. It permits one admission."""
        self._groups.append((admitting_epoch, self._open_group))
        self._open_group, self._is_admission_due = [], True

    def take_admitted(self, durable_epoch: int) -> list[EncodedBatch]:
        """Remove and return the batches of the permitted admission."""
        batches: list[EncodedBatch] = []
        group_count = GROUPS_PER_ADMISSION if self._is_admission_due else 0
        self._is_admission_due = False
        while group_count and self._groups and self._groups[0][0] <= durable_epoch:
            group_count -= 1
            for batch in self._groups.popleft()[1]:
                self._row_count -= len(batch.label_buffer)
                batches.append(batch)
        return batches

    def discard_rows(self) -> None:
        self._open_group.clear()
        self._groups.clear()
        self._row_count = 0
