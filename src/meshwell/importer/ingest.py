"""Sends the rows of a file to a learner, each row once.

The learner recognizes a row with an id, so all such rows are sent. Rows that were ingested without
ids are recognized here, by the file's cursor and by the history.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import chain, pairwise
from multiprocessing.pool import ThreadPool
from typing import NamedTuple
from uuid import uuid4

import pyarrow as pa

from meshwell.client import BatchReceipt, Body, Client, Producer, SequenceError
from meshwell.client.calls import DEFAULT_RETRY_TIMEOUT_S
from meshwell.features import (
    ID_COLUMN,
    EncodedBatch,
    FeatureSpecError,
    InvalidInputError,
    RowKind,
    concatenate_batches,
)
from meshwell.importer.changed_columns import find_changed_columns
from meshwell.importer.chunk import (
    ConvertedColumn,
    FileChunk,
    LineNumbers,
    format_json_columns,
    list_rows,
)
from meshwell.importer.cursor import (
    CURSOR_VERSION,
    READABLE_VERSIONS,
    CursorTracker,
    ResumeError,
    derive_producer_id,
    parse_cursor,
)
from meshwell.importer.history import IngestHistory, sample_windows
from meshwell.importer.identity import read_anonymous_chunks
from meshwell.importer.join import ReportJoin
from meshwell.importer.reader import FileReader
from meshwell.importer.rejects import RejectsWriter
from meshwell.importer.summary import IngestSummary, describe_report_check

SHARED_PRODUCER_ID = "meshwell-ingest"  # Of all files with ids.
BATCH_ROW_COUNT = 5_000
# How many rows may be corrected, inserted or reordered before the row that named the producer.
CANDIDATE_ROW_COUNT = 16


class ValidRows(NamedTuple):
    """The same rows as the file has them, as they are sent, and encoded."""

    line_numbers: LineNumbers
    cells: pa.RecordBatch
    columns: dict[str, ConvertedColumn]
    batch: EncodedBatch

    def slice_rows(self, start: int, stop: int | None) -> "ValidRows":
        rows = slice(start, stop)
        columns = {name: column.select_rows(rows) for name, column in self.columns.items()}
        return ValidRows(
            self.line_numbers[rows], self.cells[rows], columns, self.batch.select_rows(rows)
        )


@dataclass
class FileIngest:
    """One run over a file. Without `rejects`, it stops before the chunk with an invalid row."""

    client: Client
    reader: FileReader
    history: IngestHistory
    rejects: RejectsWriter | None = None
    producer_id: str | None = None
    is_local_only: bool = False
    is_overlap_allowed: bool = False
    is_unfenced: bool = False
    join: ReportJoin | None = None  # of `reader`
    is_difference_allowed: bool = False
    summary: IngestSummary = field(default_factory=IngestSummary)

    def __post_init__(self) -> None:
        self.has_ids = ID_COLUMN in self.reader.column_indexes

    def send_rows(self, on_progress: Callable[[IngestSummary], None]) -> IngestSummary:
        chunks = self._read_valid_rows(on_progress)
        if (first_rows := next(chunks, None)) is None:
            return self.summary
        producer, tracker = self._find_producer(first_rows), CursorTracker()
        if self.is_unfenced:
            # The producer's own id is used by later runs too, and may be a hash of a row.
            producer.declaration_id = f"ingest-{uuid4()}"
            self.client.create_producer(producer.declaration_id).remove_fence(is_history=True)
        new_rows = self._skip_ingested_rows(chain([first_rows], chunks), producer, tracker)
        # Later rows are parsed while the learner works. The pool's thread is a daemon, so an
        # interrupt does not wait for its retries.
        with ThreadPool(1) as pool:
            pending_send = pool.apply_async(lambda: None)
            try:
                for rows, next_rows in pairwise(chain(new_rows, [first_rows.slice_rows(0, 0)])):
                    pending_send.get()
                    arguments = (rows, next_rows, producer, tracker)
                    pending_send = pool.apply_async(self._send_chunk, arguments)
            except (InvalidInputError, FeatureSpecError) as error:
                pending_send.get()
                raise InvalidInputError(
                    f"{error}. {self.summary.durable_row_count} rows are ingested; run again to "
                    "continue"
                ) from None
            pending_send.get()
        return self.summary

    def _read_valid_rows(self, on_progress: Callable[[IngestSummary], None]) -> Iterator[ValidRows]:
        for chunk in self._read_chunks():
            source, is_valid = chunk.source, chunk.is_valid
            self.summary.rejected_row_count += len(chunk.rejections)
            if self.rejects is not None:
                indexes = self.reader.column_indexes.values()
                self.rejects.add_rows(
                    chunk, indexes, self.reader.date_order, self.reader.decimal_mark
                )
            elif chunk.rejections:
                raise InvalidInputError(
                    f"{self.reader.describe_rejection(chunk, min(chunk.rejections))}. "
                    "Correct the row or pass --rejects FILE"
                )
            cells = source.cells if is_valid.all() else source.cells.filter(is_valid)
            on_progress(self.summary)
            if chunk.batch.row_count:
                rows = ValidRows(source.line_numbers[is_valid], cells, chunk.columns, chunk.batch)
                if self.reader.kind is RowKind.FRAUD_REPORTS and not self.is_difference_allowed:
                    self._check_reports(rows)
                yield rows

    def _read_chunks(self) -> Iterator[FileChunk]:
        if self.join:
            return self.join.read_chunks(not self.is_local_only, self.rejects is not None)
        return (
            self.reader.read_chunks() if self.is_local_only else read_anonymous_chunks(self.reader)
        )

    def _check_reports(self, rows: ValidRows) -> None:
        """Refuse reports that do not describe their transactions as the feed did."""
        for start in range(0, rows.batch.row_count, BATCH_ROW_COUNT):
            columns = rows.slice_rows(start, start + BATCH_ROW_COUNT).columns
            body = Body(format_json_columns(columns))
            check = self.client.check_reports(body, DEFAULT_RETRY_TIMEOUT_S)
            if check.changed_rows or (check.differences and not self.join):
                names = find_changed_columns(self.reader.spec, columns, check.changed_rows)
                line_number = rows.line_numbers[start + min(check.changed_rows, default=0)]
                location = f"{self.reader.table.location_unit} {line_number}"
                message = describe_report_check(check, names, location, self.join is not None)
                raise InvalidInputError(message)

    def _find_producer(self, first_rows: ValidRows) -> Producer:
        """Return the producer of an earlier run over this file, or else a suitable one."""
        if self.producer_id is not None:
            return self.client.create_producer(self.producer_id)
        [first_row] = list_rows(first_rows.cells[:1])
        for row in [first_row, *list_rows(self.reader.head.cells[:CANDIDATE_ROW_COUNT])]:
            for version in READABLE_VERSIONS:
                producer = self.client.create_producer(derive_producer_id(row, version))
                if producer.next_sequence > 0:
                    return producer
        file_producer_id = derive_producer_id(first_row, CURSOR_VERSION)
        return self.client.create_producer(SHARED_PRODUCER_ID if self.has_ids else file_producer_id)

    def _skip_ingested_rows(
        self, chunks: Iterable[ValidRows], producer: Producer, tracker: CursorTracker
    ) -> Iterator[ValidRows]:
        """Yield the rows after the producer's cursor, once those before it are verified."""
        stored = tracker.get_cursor()
        if producer.next_sequence > 0:
            stored = parse_cursor(producer.cursor, producer.producer_id)
        for rows in chunks:
            if (remaining_count := stored.row_count - tracker.row_count) > 0:
                skipped_rows = rows.slice_rows(0, remaining_count)
                tracker.add_rows(skipped_rows.cells, skipped_rows.batch)
                self.summary.duplicate_row_count = tracker.row_count
                if tracker.row_count == stored.row_count:
                    tracker.verify_cursor(stored, producer.producer_id)
                rows = rows.slice_rows(skipped_rows.batch.row_count, None)
            if rows.batch.row_count:
                yield rows
        if tracker.row_count < stored.row_count:
            tracker.verify_cursor(stored, producer.producer_id)

    def _send_chunk(
        self, rows: ValidRows, next_rows: ValidRows, producer: Producer, tracker: CursorTracker
    ) -> None:
        self._check_overlap(rows, next_rows, producer.producer_id)
        for start in range(0, rows.batch.row_count, BATCH_ROW_COUNT):
            batch_rows = rows.slice_rows(start, start + BATCH_ROW_COUNT)
            if not self.has_ids:
                tracker.add_rows(batch_rows.cells, batch_rows.batch)
                # Recorded first, so that a crash cannot leave ingested rows out of the history.
                self.history.add_windows(sample_windows(batch_rows.batch), producer.producer_id)
            receipt = self._send_batch(batch_rows, producer, tracker.get_cursor().format_text())
            self.summary.add_receipt(receipt, batch_rows.batch)

    def _check_overlap(self, rows: ValidRows, next_rows: ValidRows, producer_id: str) -> None:
        """`next_rows` are included, because the start of an overlap may have no sampled window."""
        is_exempt = self.is_local_only or self.reader.kind is RowKind.FRAUD_REPORTS
        if is_exempt or self.is_overlap_allowed:
            return
        windows = sample_windows(concatenate_batches([rows.batch, next_rows.batch]))
        if overlap := self.history.find_overlap(windows, producer_id):
            line_number = [*rows.line_numbers, *next_rows.line_numbers][overlap.row_index]
            raise ResumeError(
                f"the rows around {self.reader.table.location_unit} {line_number} were already "
                f"ingested from {overlap.file_name!r}, without ids, and would count twice. "
                f"{self.summary.durable_row_count} rows of this file are ingested; remove the "
                "repeated rows and run again, or pass --allow-overlap if they are different "
                "transactions"
            )

    def _send_batch(self, rows: ValidRows, producer: Producer, cursor: str) -> BatchReceipt:
        body = Body(format_json_columns(rows.columns))
        while True:
            try:
                return producer.send(body, cursor, self.is_local_only, self.reader.kind)
            except SequenceError as error:
                if error.code == "declaration_expired":
                    raise ResumeError(
                        "the learner restarted, which ended --unfence. "
                        f"{self.summary.durable_row_count} rows are ingested; unless it was wiped "
                        "or restored, run the command again to continue"
                    ) from None
                # After a gap, the learner may lack earlier rows of this run.
                if error.code == "sequence_gap" or not self.has_ids:
                    raise ResumeError(
                        f"{error}. Another run used this producer, or the learner was restored; "
                        "run the command again to continue"
                    ) from None
                producer.resume()
