"""A history's rows, divided among simulated members and over rounds."""

from collections.abc import Sequence

import numpy as np

from meshwell.arrays import IntArray
from meshwell.features import EncodedBatch, LabelCode, RowEncoder, concatenate_batches
from meshwell.testbed.backtest.history import History
from meshwell.testbed.workload import STANDARD_SCHEDULE


class SplitHistory:
    """Rounds take equally many consecutive transactions, and the reports that arrived meanwhile.

    Each card goes to a member drawn at random. This is a row source for the simulator.
    """

    def __init__(
        self,
        history: History,
        member_count: int,
        round_count: int,
        base_rate: float,
        rng: np.random.Generator,
    ) -> None:
        self.member_count, self.declared_base_rate = member_count, base_rate
        batch, count = history.transactions, history.transactions.row_count
        members = rng.integers(member_count, size=count)
        # By transaction.
        self.members: IntArray = members if history.cards is None else members[history.cards]
        self.rounds: IntArray = np.arange(count) * round_count // count
        self.median_delay_s = 0.0
        members, rounds = self.members, self.rounds
        if reports := history.reports:
            times, codes = batch.event_times, np.full_like(batch.labels, LabelCode.TRANSACTION)
            batch = concatenate_batches(
                [
                    EncodedBatch(batch.indexes, codes, None, times),
                    EncodedBatch(
                        batch.indexes[reports.rows],
                        reports.codes,
                        None,
                        reports.times,
                        times[reports.rows],
                    ),
                ]
            )
            report_rounds = times.searchsorted(reports.times, "right") * round_count // count
            delay_rounds = np.median(report_rounds - rounds[reports.rows])
            self.median_delay_s = float(delay_rounds) * STANDARD_SCHEDULE.round_interval_s
            members, rounds = (
                np.append(members, members[reports.rows]),
                np.append(rounds, report_rounds),
            )
        cells = rounds * member_count + members
        order = np.argsort(cells, kind="stable")
        self._batch = batch.select_rows(order)
        self._offsets = np.searchsorted(cells[order], np.arange(round_count * member_count + 1))
        duration_s = round_count * STANDARD_SCHEDULE.round_interval_s
        self.declared_rates = (np.bincount(self.members, minlength=member_count) + 1) / duration_s

    def get_rows(self, rounds: range, members: Sequence[int]) -> EncodedBatch:
        """Return what `members` receive in `rounds`, in the order of arrival."""
        cells = (index * self.member_count + member for index in rounds for member in members)
        rows = np.concatenate([np.arange(*self._offsets[cell : cell + 2]) for cell in cells])
        return self._batch.select_rows(
            rows[np.argsort(self._batch.event_times[rows], kind="stable")]
        )

    def encode_round(
        self, round_number: int, member_indexes: Sequence[int], encoder: RowEncoder
    ) -> list[EncodedBatch]:
        rounds = range(round_number, round_number + 1)
        return [self.get_rows(rounds, [index]) for index in member_indexes]
