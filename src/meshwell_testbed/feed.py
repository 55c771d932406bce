"""What one member's producer sends: numbered batches of rows with ids and times.

The batches are a pure function of the settings and the faults, so a feed can go back to any
sequence. It treats feature columns as opaque: the load generator's are raw values, and the
simulator's are parameter indexes.
"""

from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, Protocol

import numpy as np

from meshwell.features import (
    EVENT_TIME_COLUMN,
    ID_COLUMN,
    REPORT_TIME_COLUMN,
    RETRACTION_COLUMN,
    LabelCode,
    RowKind,
)
from meshwell_testbed import faults
from meshwell_testbed.faults import Fault, FaultType
from meshwell_testbed.job import LABEL_DELAY_SIGMA, MAX_LABEL_DELAY_FACTOR, JobSettings
from meshwell_testbed.records import CANARY_TEXT, BatchSent
from meshwell_testbed.workload import LABEL_COLUMN, Columns

IDS_PER_ROUND = 10**7
MAX_BATCH_ROW_COUNT = 20_000
RESENT_BATCH_COUNT = 3
YEAR_S = 365 * 86_400
# Repeated reports are about the first rows of every few rounds, so that they meet the same ids.
REPORTED_ROW_COUNT, REPORTED_ROUND_STRIDE, MAX_REPORTED_AGE_ROUNDS = 3, 5, 30


class MemberRows(Protocol):
    """One member's rows. Each result has LABEL_COLUMN, and is not modified."""

    def get_round(self, round_index: int) -> Columns: ...

    def draw_rows(self, round_index: int, row_count: int, rng: np.random.Generator) -> Columns: ...


class FeedBatch(NamedTuple):
    round: int  # in which it is due
    producer_index: int
    sequence: int
    kind: RowKind
    columns: Columns
    is_new: bool | None  # as in BatchSent

    @property
    def producer_id(self) -> str:
        return f"{CANARY_TEXT}-{self.producer_index}"

    def create_entry(self, time_s: float, due_s: float) -> BatchSent:
        row_count = _count_rows(self.columns)
        return BatchSent(time_s, self.producer_index, self.sequence, row_count, self.is_new, due_s)


class Feed:
    """The batches of round r are due at `origin_s` plus r round intervals."""

    def __init__(
        self,
        settings: JobSettings,
        member_index: int,
        rows: MemberRows,
        origin_s: float,
        first_round: int = 0,
    ) -> None:
        self._settings, self._member_index, self._rows = settings, member_index, rows
        self._origin_s, self._first_round = origin_s, first_round
        self._faults: list[faults.FeedFault] = []
        self._position = (first_round, 0)  # The producer index and sequence of the next batch.
        self._restart_generation()

    @property
    def has_late_reports(self) -> bool:
        return self._settings.label_delay_s > 0

    def add_faults(self, new_faults: Sequence[Fault]) -> None:
        feed_faults = faults.select_faults(new_faults, faults.FeedFault)
        self._faults += [fault for fault in feed_faults if self._member_index in fault.members]

    def get_due_time(self, round_index: float) -> float:
        return self._origin_s + round_index * self._settings.schedule.round_interval_s

    def get_batch(self, round_index: int) -> FeedBatch | None:
        """Return the next batch, if it is due in or before `round_index`."""
        if self._get_faults(faults.ProducerStall, round_index):
            return None
        while self._queue or self._next_round <= round_index:
            if not self._queue:
                self._enqueue_round()
            elif (batch := self._queue[0])[1:3] < self._position:
                self._queue.popleft()
            elif batch.round > round_index:
                break
            else:
                self._position = batch.producer_index, batch.sequence
                return batch
        return None

    def prepare_rounds(self, end_round: int) -> list[FeedBatch]:
        """Return the remaining batches before `end_round`. Faults added later miss them."""
        while self._next_round < end_round:
            self._enqueue_round()
        return [batch for batch in self._queue if batch[1:3] >= self._position]

    def seek_sequence(self, sequence: int) -> None:
        """Continue from this `sequence` of the last batch's producer."""
        if sequence < self._position[1]:
            self._restart_generation()
        self._position = self._position[0], sequence

    def _restart_generation(self) -> None:
        self._queue: deque[FeedBatch] = deque()
        self._reports: defaultdict[int, list[Columns]] = defaultdict(list)  # By due round.
        self._next_round = self._producer_index = self._first_round
        self._next_sequence = 0

    def _enqueue_round(self) -> None:
        round_index = self._next_round
        stream_round = round_index - self._settings.hold_rounds
        for resend in self._get_faults(faults.Resend, round_index):
            self._producer_index, self._next_sequence = self._producer_index + 1, 0
            for columns in self._create_resent_rows(resend, stream_round):
                self._enqueue_transactions(columns, is_new=False)
        for history in self._get_faults(faults.History, round_index):
            self._enqueue_history(history.row_count)
        if stream_round >= self._first_round:
            self._enqueue_transactions(self._create_new_rows(stream_round), is_new=True)
        if reports := self._reports.pop(round_index, None):
            is_new = None if faults.select_faults(self._faults, faults.RepeatedReports) else True
            self._enqueue_rows(RowKind.FRAUD_REPORTS, _concatenate_rows(reports), is_new)
        if self._get_faults(faults.RepeatedReports, round_index):
            columns = self._create_repeated_reports(stream_round)
            self._enqueue_rows(RowKind.FRAUD_REPORTS, columns, is_new=None)
        self._next_round += 1

    def _enqueue_transactions(self, columns: Columns, is_new: bool) -> None:
        settings, labels = self._settings, columns[LABEL_COLUMN]
        if labels.max(initial=0) > LabelCode.FRAUD.value:
            self._enqueue_replayed_rows(columns, is_new)
            return
        if not settings.label_delay_s or settings.is_holding_rows:
            self._enqueue_rows(RowKind.LABELLED, columns, is_new)
            return
        fraud_rows = np.flatnonzero(columns.pop(LABEL_COLUMN))
        self._enqueue_rows(RowKind.TRANSACTIONS, columns, is_new)
        if is_new and len(fraud_rows):
            self._schedule_reports(_select_rows(columns, fraud_rows))

    def _enqueue_history(self, row_count: int) -> None:
        rng = self._create_rng(-4)
        columns = self._rows.draw_rows(0, row_count, rng) | {
            ID_COLUMN: -1 - self._next_round * IDS_PER_ROUND - np.arange(row_count),
            EVENT_TIME_COLUMN: self._origin_s - np.linspace(2, 1, row_count) * YEAR_S,
        }
        if not self._settings.label_delay_s:
            self._enqueue_rows(RowKind.LABELLED, columns, is_new=True)
            return
        reports = _select_rows(columns, np.flatnonzero(columns.pop(LABEL_COLUMN)))
        reports[REPORT_TIME_COLUMN] = reports[EVENT_TIME_COLUMN] + self._settings.label_delay_s
        self._enqueue_rows(RowKind.TRANSACTIONS, columns, is_new=True)
        self._enqueue_rows(RowKind.FRAUD_REPORTS, reports, is_new=True)

    def _enqueue_replayed_rows(self, columns: Columns, is_new: bool) -> None:
        """A stream from files has its own transactions, reports and retractions."""
        codes = columns.pop(LABEL_COLUMN)
        is_report = codes != LabelCode.TRANSACTION
        self._enqueue_rows(RowKind.TRANSACTIONS, _select_rows(columns, ~is_report), is_new)
        columns[REPORT_TIME_COLUMN] = columns[EVENT_TIME_COLUMN]
        columns[RETRACTION_COLUMN] = codes == LabelCode.RETRACTION
        self._enqueue_rows(RowKind.FRAUD_REPORTS, _select_rows(columns, is_report), None)

    def _enqueue_rows(self, kind: RowKind, columns: Columns, is_new: bool | None) -> None:
        row_count = _count_rows(columns)
        for start in range(0, row_count, MAX_BATCH_ROW_COUNT):
            part = columns
            if row_count > MAX_BATCH_ROW_COUNT:
                part = _select_rows(columns, slice(start, start + MAX_BATCH_ROW_COUNT))
            position = self._producer_index, self._next_sequence
            self._queue.append(FeedBatch(self._next_round, *position, kind, part, is_new))
            self._next_sequence += 1

    def _create_new_rows(self, stream_round: int) -> Columns:
        columns = self._rows.get_round(stream_round)
        row_count = _count_rows(columns)
        for index, fault in enumerate(self._get_faults(faults.ExtraRows, stream_round)):
            extra_count = fault.row_count + round(fault.rate_factor * row_count)
            extra = self._rows.draw_rows(stream_round, extra_count, self._create_rng(index))
            columns = _concatenate_rows([columns, extra])
        if self._get_faults(faults.InvertedLabels, stream_round):
            columns = columns | {LABEL_COLUMN: 1 - columns[LABEL_COLUMN]}
        return self._identify_rows(columns, stream_round)

    def _identify_rows(self, columns: Columns, stream_round: int) -> Columns:
        """Add ids, and times in milliseconds that fill the interval before the round is due."""
        numbers = np.arange(1, _count_rows(columns) + 1)
        start_s = self.get_due_time(max(stream_round - 1, self._first_round))
        step_s = (self.get_due_time(stream_round) - start_s) / max(1, len(numbers))
        return columns | {
            ID_COLUMN: columns.get(ID_COLUMN, stream_round * IDS_PER_ROUND + numbers),
            EVENT_TIME_COLUMN: np.floor(1_000 * start_s + 1_000 * step_s * numbers) / 1_000,
        }

    def _schedule_reports(self, columns: Columns) -> None:
        rng, settings = self._create_rng(-1), self._settings
        for fault in self._get_faults(faults.MissingReports, self._next_round):
            columns = _select_rows(columns, rng.random(_count_rows(columns)) < fault.reported_share)
        factors = rng.lognormal(0.0, LABEL_DELAY_SIGMA, _count_rows(columns))
        delays_s = settings.label_delay_s * np.minimum(factors, MAX_LABEL_DELAY_FACTOR)
        times_s = columns[REPORT_TIME_COLUMN] = (columns[EVENT_TIME_COLUMN] + delays_s).round(3)
        rounds = np.ceil((times_s - self._origin_s) / settings.schedule.round_interval_s)
        due_rounds = np.maximum(rounds, self._next_round).astype(int)
        for files in self._get_faults(faults.DisputeFiles, self._next_round):
            due_rounds += -due_rounds % files.interval_rounds
            columns[REPORT_TIME_COLUMN] = np.array([self.get_due_time(item) for item in due_rounds])
        for due_round in set(due_rounds.tolist()):
            self._reports[due_round].append(_select_rows(columns, due_rounds == due_round))

    def _create_resent_rows(self, fault: faults.Resend, end_round: int) -> Iterator[Columns]:
        rounds = range(max(self._first_round, end_round - fault.age_rounds), end_round)
        if not rounds:
            return
        columns = _concatenate_rows(
            [self._identify_rows(self._rows.get_round(item), item) for item in rounds]
        )
        if fault.is_retimed:
            columns[EVENT_TIME_COLUMN][:] = round(self.get_due_time(end_round), 3)
        order = self._create_rng(-2).permutation(_count_rows(columns))
        for rows in np.array_split(order, RESENT_BATCH_COUNT):
            yield _select_rows(columns, rows)

    def _create_repeated_reports(self, newest_round: int) -> Columns:
        """Some reports arrive before their transaction."""
        rng = self._create_rng(-3)
        age_rounds = int(rng.integers(-REPORTED_ROUND_STRIDE, MAX_REPORTED_AGE_ROUNDS))
        stream_round = max(0, newest_round - age_rounds)
        stream_round -= stream_round % REPORTED_ROUND_STRIDE
        columns = self._identify_rows(self._rows.get_round(stream_round), stream_round)
        rows = np.arange(min(REPORTED_ROW_COUNT, len(columns.pop(LABEL_COLUMN))))
        rows = rows.repeat(rng.integers(0, 3, len(rows)))
        offsets_s = rng.uniform(-2, 1, len(rows)) * self._settings.get_share_delay_s()
        return _select_rows(columns, rows) | {
            REPORT_TIME_COLUMN: (self.get_due_time(self._next_round) + offsets_s).round(3),
            RETRACTION_COLUMN: rng.random(len(rows)) < 0.3,
        }

    def _get_faults(self, fault_type: type[FaultType], round_index: int) -> list[FaultType]:
        if not self._faults:
            return []
        return [f for f in self._faults if isinstance(f, fault_type) and f.is_active(round_index)]

    def _create_rng(self, stream_index: int) -> np.random.Generator:
        key = self._settings.seed, 30, self._member_index, self._next_round, stream_index % 2**32
        return np.random.default_rng(key)


def _count_rows(columns: Columns) -> int:
    return len(next(iter(columns.values())))


def _select_rows(columns: Columns, rows: Any) -> Columns:
    return {name: values[rows] for name, values in columns.items()}


def _concatenate_rows(tables: Sequence[Columns]) -> Columns:
    return {name: np.concatenate([table[name] for table in tables]) for name in tables[0]}
