"""A file's rows, divided among simulated members and over rounds."""

from collections.abc import Sequence

import numpy as np

from meshwell.features import EncodedBatch, RowEncoder
from meshwell.testbed.workload import STANDARD_SCHEDULE, Int64Array


class SplitFile:
    """Rounds take consecutive rows. Within a round, each row goes to a member drawn at random.

    `batch` holds the rows ordered by round, then by member. This is a row source for the simulator.
    """

    def __init__(
        self, batch: EncodedBatch, member_count: int, round_count: int, rng: np.random.Generator
    ) -> None:
        self.member_count, self.round_count = member_count, round_count
        rounds = np.arange(batch.row_count) * round_count // batch.row_count
        cells = rounds * member_count + rng.integers(member_count, size=batch.row_count)
        order = np.argsort(cells, kind="stable")
        self.batch = EncodedBatch(batch.indexes[order], batch.labels[order])
        self.row_members: Int64Array = cells[order] % member_count
        self._offsets = np.searchsorted(cells[order], np.arange(round_count * member_count + 1))
        duration_s = round_count * STANDARD_SCHEDULE.round_interval_s
        self.declared_rates = np.full(member_count, batch.row_count / (member_count * duration_s))
        self.declared_base_rate = float(batch.labels[: 4 * batch.row_count // 5].mean())

    def get_row_range(self, start_round: int, end_round: int) -> slice:
        start, end = self._offsets[[start_round * self.member_count, end_round * self.member_count]]
        return slice(int(start), int(end))

    def get_rows(self, round_number: int, member_index: int | None) -> EncodedBatch:
        """Return one member's rows of the round, or with None all members' rows."""
        rows = self.get_row_range(round_number, round_number + 1)
        if member_index is not None:
            cell = round_number * self.member_count + member_index
            rows = slice(*self._offsets[cell : cell + 2])
        return EncodedBatch(self.batch.indexes[rows], self.batch.labels[rows])

    def count_rows(self, round_number: int) -> Int64Array:
        start = round_number * self.member_count
        return np.diff(self._offsets[start : start + self.member_count + 1])

    def encode_round(
        self, round_number: int, member_indexes: Sequence[int], encoder: RowEncoder
    ) -> list[EncodedBatch]:
        return [self.get_rows(round_number, index) for index in member_indexes]
