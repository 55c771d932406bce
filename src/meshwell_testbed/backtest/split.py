"""A history's rows, divided among simulated members and over time."""

from collections.abc import Sequence

import numpy as np

from meshwell.arrays import IntArray
from meshwell.features import EncodedBatch, LabelCode, RowEncoder, concatenate_batches
from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.privacy.report_spread import compute_report_spreads_s
from meshwell_testbed.backtest.clock import ReplayClock
from meshwell_testbed.backtest.history import History


class RowSchedule:
    """Assigns each row of `batch` to a member and to one of `interval_count` intervals."""

    def __init__(
        self, batch: EncodedBatch, members: IntArray, intervals: IntArray, interval_count: int
    ) -> None:
        order = np.lexsort((batch.event_times, intervals))
        self._batch, self._members, self._order = batch, members[order], order
        self._offsets = np.searchsorted(intervals[order], np.arange(interval_count + 1))

    def get_positions(self, interval: int, member: int | None = None) -> IntArray:
        """Return the indexes of the rows of `member`, or of all, in the order of arrival."""
        rows = np.arange(*self._offsets[interval : interval + 2])
        return self._order[rows if member is None else rows[self._members[rows] == member]]

    def get_rows(self, interval: int, member: int | None = None) -> EncodedBatch:
        return self._batch.select_rows(self.get_positions(interval, member))


class SplitHistory:
    """The transactions, followed by the reports. Without peers, cards are split at random."""

    def __init__(self, history: History, member_count: int, rng: np.random.Generator) -> None:
        self.member_count, self._history = member_count, history
        batch = history.transactions
        members = rng.integers(member_count, size=batch.row_count)
        # By transaction.
        self.members: IntArray = members if history.cards is None else members[history.cards]
        if history.members is not None:
            self.members = history.members
        self._batch, self.transaction_rows = batch, np.arange(batch.row_count)  # by position
        if reports := history.reports:
            codes = np.full_like(batch.labels, LabelCode.TRANSACTION)
            reported = batch.select_rows(reports.rows)
            self._batch = concatenate_batches(
                [
                    EncodedBatch(batch.indexes, codes, batch.id_hashes, batch.event_times),
                    EncodedBatch(
                        reported.indexes,
                        reports.codes,
                        reported.id_hashes,
                        reports.times,
                        reported.event_times,
                    ),
                ]
            )
            self.transaction_rows = np.append(self.transaction_rows, reports.rows)
        self._row_members = self.members[self.transaction_rows]

    def schedule_arrivals(self, step_bounds: IntArray) -> RowSchedule:
        """A step has the transactions between two bounds, and the reports that arrive meanwhile."""
        times = self._history.transactions.event_times
        preceding_rows = times.searchsorted(self._batch.event_times[len(times) :], "right") - 1
        preceding_rows += preceding_rows == len(times) - 1  # too late for any score
        steps = step_bounds.searchsorted(np.append(np.arange(len(times)), preceding_rows), "right")
        return RowSchedule(self._batch, self._row_members, steps - 1, len(step_bounds) - 1)

    def schedule_sharing(
        self, clock: ReplayClock, report_delay_s: float, batch_round_count: int = 1
    ) -> RowSchedule:
        """Every `batch_round_count` rounds, a round has the rows that have become due.

        A live feed's share delay is negligible.
        """
        times, reports = self._batch.event_times.copy(), slice(len(self.members), None)
        spreads_s = compute_report_spreads_s(self._batch.id_hashes[reports], report_delay_s)
        times[reports] += report_delay_s + spreads_s
        rounds = -(-clock.compute_rounds(times) // batch_round_count) * batch_round_count
        # The file may have no ids, and a learner shares a report only under its transaction's.
        ids = np.zeros(len(times), np.uint64)
        if self._history.reports:
            ids[:] = 1 + self.transaction_rows
        rows = self._batch
        batch = EncodedBatch(
            rows.indexes, rows.labels, ids, rows.event_times, rows.transaction_times
        )
        return RowSchedule(batch, self._row_members, rounds, clock.round_count)


class SharedRows:
    """The simulator's row source. A row reaches its learner when its share delay has passed."""

    def __init__(
        self, split: SplitHistory, clock: ReplayClock, report_delay_s: float, base_rate: float
    ) -> None:
        self.member_count, self.declared_base_rate = split.member_count, base_rate
        row_counts = np.bincount(split.members, minlength=split.member_count) + 1
        self.declared_rates = row_counts / (clock.round_count * clock.schedule.round_interval_s)
        # A learner admits rows once per cycle, so a batch in every round would only cost time.
        self._schedule = split.schedule_sharing(clock, report_delay_s, CYCLE_ROUND_COUNT)
        self._empty_batch = self._schedule.get_rows(0).select_rows(slice(0))

    def encode_round(
        self, round_number: int, member_indexes: Sequence[int], encoder: RowEncoder
    ) -> list[EncodedBatch]:
        if round_number % CYCLE_ROUND_COUNT:
            return [self._empty_batch] * len(member_indexes)
        return [self._schedule.get_rows(round_number, index) for index in member_indexes]
