"""A member's producer: sends its feed in order, and resends whatever the learner lacks."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np

from meshwell.core import BatchRequest, BatchResult, Learner, Outcome
from meshwell.features import (
    EVENT_TIME_COLUMN,
    ID_COLUMN,
    REPORT_TIME_COLUMN,
    RETRACTION_COLUMN,
    EncodedBatch,
    LabelCode,
    RowEncoder,
    RowKind,
)
from meshwell_testbed import records
from meshwell_testbed.feed import Feed, FeedBatch
from meshwell_testbed.simulation.settings import SimulationError
from meshwell_testbed.workload import LABEL_COLUMN, Columns, RowSource, StandardWorkload

MAX_BATCHES_PER_TICK = 64
INDEXES_COLUMN = "indexes"
ID_HASH_FACTOR = np.uint64(0x9E37_79B9_7F4A_7C15)  # Odd, so that distinct ids stay distinct.


class SharedStream:
    """The stream of a few members, whose newest round is generated and encoded in one call."""

    def __init__(self, slots: Sequence[int], workload: RowSource, encoder: RowEncoder) -> None:
        self._slots, self.workload, self.encoder = slots, workload, encoder
        self._round_index = -1
        self._batches: dict[int, EncodedBatch] = {}

    def get_batch(self, slot: int, round_index: int) -> EncodedBatch:
        if round_index > self._round_index:
            batches = self.workload.encode_round(round_index, self._slots, self.encoder)
            self._round_index = round_index
            self._batches = dict(zip(self._slots, batches, strict=True))
        if round_index == self._round_index:
            return self._batches[slot]
        return self.workload.encode_round(round_index, [slot], self.encoder)[0]


@dataclass(frozen=True)
class EncodedRows:
    """One member's part of a stream, as its `Feed` reads it."""

    stream: SharedStream
    slot: int

    def get_round(self, round_index: int) -> Columns:
        batch = self.stream.get_batch(self.slot, round_index)
        columns: Columns = {INDEXES_COLUMN: batch.indexes, LABEL_COLUMN: batch.labels}
        if batch.labels.max(initial=0) > LabelCode.FRAUD:  # Replayed reports need their own ids.
            return columns | {ID_COLUMN: batch.id_hashes.view(np.int64)}
        return columns

    def draw_rows(self, round_index: int, row_count: int, rng: np.random.Generator) -> Columns:
        if not isinstance(workload := self.stream.workload, StandardWorkload):
            raise SimulationError("ExtraRows requires a generated workload")
        time_s = round_index * workload.round_interval_s
        columns = workload.generate_batch(self.slot, time_s, row_count, rng)
        batch = self.stream.encoder.encode_columns(columns)
        return {INDEXES_COLUMN: batch.indexes, LABEL_COLUMN: batch.labels}


def convert_batch(batch: FeedBatch) -> EncodedBatch:
    columns = batch.columns
    indexes = columns[INDEXES_COLUMN]
    if batch.kind is RowKind.LABELLED:
        labels = columns[LABEL_COLUMN]
    elif batch.kind is RowKind.TRANSACTIONS:
        labels = np.full(len(indexes), LabelCode.TRANSACTION, np.uint8)
    else:
        labels = np.full(len(indexes), LabelCode.FRAUD_REPORT, np.uint8)
        labels[columns.get(RETRACTION_COLUMN, [])] = LabelCode.RETRACTION
    id_hashes = columns[ID_COLUMN].view(np.uint64) * ID_HASH_FACTOR
    times = columns[EVENT_TIME_COLUMN]
    return EncodedBatch(indexes, labels, id_hashes, columns.get(REPORT_TIME_COLUMN, times), times)


class SimulatedProducer:
    """One batch is in flight at a time.

    After its learner's restart, it continues from its own sequence or, if `is_following_learner`,
    from the position that the learner reports, as a queue consumer does.
    """

    def __init__(
        self,
        feed: Feed,
        is_following_learner: bool,
        add_entry: records.AddEntry,
        get_time: Callable[[], float],
    ) -> None:
        self.feed = feed
        self._is_following_learner = is_following_learner
        self._add_entry, self._get_time = add_entry, get_time
        self._last_batch: FeedBatch | None = None
        self._is_in_flight = False
        self._remaining_batch_count = 0

    def start_tick(self) -> None:
        self._remaining_batch_count = MAX_BATCHES_PER_TICK

    def connect_learner(self, learner: Learner) -> None:
        self._is_in_flight = False
        if (batch := self._last_batch) is not None:
            sequence = learner.get_producer(batch.producer_id).next_sequence
            self._report_position(batch, sequence)
            if self._is_following_learner:
                self.feed.seek_sequence(sequence)

    def send_batch(self, learner: Learner, round_index: int) -> bool:
        """Send the next batch if there is one to send in this tick, and return whether it did."""
        if self._is_in_flight or not self._remaining_batch_count:
            return False
        if (batch := self.feed.get_batch(round_index)) is None:
            return False
        self._last_batch, self._is_in_flight = batch, True
        self._remaining_batch_count -= 1
        self._add_entry(batch.create_entry(self._get_time(), self.feed.get_due_time(batch.round)))
        cursor = f"{records.CANARY_TEXT}-{batch.round}"
        rows = convert_batch(batch)
        if batch.kind is RowKind.FRAUD_REPORTS and self.feed.has_late_reports:  # two fields only
            rows = EncodedBatch(0 * rows.indexes, rows.labels, rows.id_hashes, rows.event_times)
            rows.transaction_times = np.full(rows.row_count, np.nan)
        request = BatchRequest(batch.producer_id, batch.sequence, cursor, rows)
        learner.submit_batch(request, partial(self._finish_batch, batch))
        return True

    def _finish_batch(self, batch: FeedBatch, result: BatchResult) -> None:
        self._is_in_flight = False
        match result.outcome:
            case Outcome.ACCEPTED | Outcome.DUPLICATE:
                counts = (getattr(result, name) for name in records.Receipt.__struct_fields__)
                position, receipt = (batch.producer_index, batch.sequence), records.Receipt(*counts)
                self._add_entry(records.BatchAcknowledged(self._get_time(), *position, 0, receipt))
                self.feed.seek_sequence(batch.sequence + 1)
            case Outcome.SEQUENCE_GAP | Outcome.SEQUENCE_EXPIRED:
                self._report_position(batch, result.next_sequence)
                self.feed.seek_sequence(result.next_sequence)
            case Outcome.OVERLOADED | Outcome.STORAGE_FAILED | Outcome.OUTCOME_UNKNOWN:
                self._remaining_batch_count = 0
                if result.outcome is Outcome.STORAGE_FAILED:
                    position = batch.producer_index, batch.sequence
                    self._add_entry(records.BatchNotStored(self._get_time(), *position))
            case _:
                self._remaining_batch_count = 0
                self._add_entry(records.BatchRefused(self._get_time(), result.outcome.value))

    def _report_position(self, batch: FeedBatch, sequence: int) -> None:
        self._add_entry(records.PositionReported(self._get_time(), batch.producer_index, sequence))
