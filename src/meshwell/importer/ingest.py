"""Sends the rows of a file to a learner, each row once.

The learner recognizes a row with an id, so such rows are sent again, except as in `label_blocks`.
Rows that were ingested without ids, or are repeated without them, are recognized here, by the
file's cursor and by the history.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from itertools import chain, pairwise
from multiprocessing.pool import ThreadPool
from uuid import uuid4

from meshwell.client import ApiError, BatchReceipt, Body, Client, Producer, SequenceError
from meshwell.config.member import DAY_S
from meshwell.features import (
    ID_COLUMN,
    EncodedBatch,
    FeatureSpecError,
    InvalidInputError,
    RowKind,
    concatenate_batches,
)
from meshwell.features.batch import CARD_COLUMN, IMPORTER_PRODUCER_ID
from meshwell.importer.chunk import (
    FileChunk,
    ValidRows,
    format_json_columns,
    list_rows,
)
from meshwell.importer.cursor import (
    CURSOR_VERSION,
    READABLE_VERSIONS,
    CursorTracker,
    ResumeError,
    derive_producer_id,
    normalize_row,
    parse_cursor,
)
from meshwell.importer.earlier_ids import check_earlier_ids, check_ignored_ids
from meshwell.importer.earlier_readings import list_earlier_rows, list_encodings
from meshwell.importer.history import IngestHistory
from meshwell.importer.identity import read_anonymous_chunks
from meshwell.importer.label_blocks import EMPTY_CURSOR, LabelBatch, split_label_batches
from meshwell.importer.overlap import (
    Overlap,
    compute_first_digest,
    list_ordered_overlaps,
    list_repeated_windows,
    list_unordered_overlaps,
    record_batch,
    record_batches_with_ids,
)
from meshwell.importer.reader import FileReader
from meshwell.importer.rejects import RejectsWriter
from meshwell.importer.row_digests import select_founding_fields
from meshwell.importer.summary import IngestSummary

BATCH_ROW_COUNT = 5_000
# How many rows may be corrected, inserted or reordered before the row that named the producer.
CANDIDATE_ROW_COUNT = 16
LOOKAHEAD_ROW_COUNT = 500


def _split_rows(rows: ValidRows) -> list[tuple[ValidRows, Body]]:
    starts = range(0, rows.batch.row_count, BATCH_ROW_COUNT)
    parts = (rows.slice_rows(start, start + BATCH_ROW_COUNT) for start in starts)
    return [(part, Body(format_json_columns(part.columns))) for part in parts]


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
    summary: IngestSummary = field(default_factory=IngestSummary)

    def __post_init__(self) -> None:
        self.has_ids = ID_COLUMN in self.reader.column_indexes
        self._new_batches = deque[EncodedBatch]()  # acknowledged with ids, and not yet recorded
        self._label_batches = deque[LabelBatch]()  # one for each chunk that is about to be sent

    def send_rows(self, on_progress: Callable[[IngestSummary], None]) -> IngestSummary:
        chunks = self._read_valid_rows(on_progress)
        if (first_rows := next(chunks, None)) is None:
            return self.summary
        no_rows = first_rows.slice_rows(0, 0)
        producer, tracker = self._find_producer(first_rows), CursorTracker(no_rows.batch)
        if self.is_unfenced:
            # The producer's own id is used by later runs too, and may be a hash of a row.
            producer.declaration_id = f"ingest-{uuid4()}"
            self.client.create_producer(producer.declaration_id).remove_fence(is_history=True)
        new_rows = self._skip_ingested_rows(chain([first_rows], chunks), producer, tracker)
        is_labelled = self.reader.kind is RowKind.LABELLED
        if is_labelled and producer.producer_id == IMPORTER_PRODUCER_ID:
            new_rows = self._skip_sent_labels(new_rows, producer.declaration_id)
        # Later rows are parsed while the learner works. The pool's thread is a daemon, so an
        # interrupt does not wait for its retries.
        with ThreadPool(1) as pool:
            pending_send = pool.apply_async(lambda: None)
            try:
                for rows, next_rows in pairwise(chain(new_rows, [no_rows])):
                    arguments = (_split_rows(rows), producer, tracker)
                    pending_send.get()
                    self._check_overlap(rows, next_rows, producer.producer_id)
                    self._check_repetition(rows, next_rows, producer.producer_id, tracker.row_count)
                    if producer.streamed_period_s:
                        self._check_streamed_period(rows, *producer.streamed_period_s)
                    pending_send = pool.apply_async(self._send_chunk, arguments)
                    self._record_new_batches()
                pending_send.get()
            except (InvalidInputError, FeatureSpecError) as error:
                pending_send.get()
                raise InvalidInputError(
                    f"{error}. {self.summary.durable_row_count} rows are ingested; run again to "
                    "continue"
                ) from None
            finally:
                self._record_new_batches()
        return self.summary

    def _record_new_batches(self) -> None:
        batches = [self._new_batches.popleft() for _ in range(len(self._new_batches))]
        record_batches_with_ids(self.history, self.reader.spec, IMPORTER_PRODUCER_ID, batches)

    def _read_valid_rows(self, on_progress: Callable[[IngestSummary], None]) -> Iterator[ValidRows]:
        for chunk in self._read_chunks():
            self.summary.rejected_row_count += len(chunk.rejections)
            if self.rejects is not None:
                indexes = self.reader.column_indexes.values()
                self.rejects.omitted_names = self.reader.omitted_names
                self.rejects.card_index = self.reader.column_indexes.get(CARD_COLUMN)
                self.rejects.add_rows(
                    chunk, indexes, self.reader.date_order, self.reader.decimal_mark
                )
            elif chunk.rejections:
                raise InvalidInputError(
                    f"{self.reader.describe_rejection(chunk, min(chunk.rejections))}. "
                    "Correct the row or pass --rejects FILE"
                )
            on_progress(self.summary)
            if chunk.batch.row_count:
                rows = chunk.select_valid_rows()
                rows = rows._replace(batch=select_founding_fields(self.reader.spec, rows.batch))
                if self.has_ids:
                    check_earlier_ids(self.client, self.reader, rows)
                elif not self.is_overlap_allowed:
                    check_ignored_ids(self.client, self.reader, rows)
                yield rows

    def _read_chunks(self) -> Iterator[FileChunk]:
        return (
            self.reader.read_chunks() if self.is_local_only else read_anonymous_chunks(self.reader)
        )

    def _find_producer(self, first_rows: ValidRows) -> Producer:
        """Return the producer of an earlier run over this file, or else a suitable one."""
        if self.producer_id is not None:
            return self.client.create_producer(self.producer_id)
        producer_ids = list(dict.fromkeys(self._list_producer_ids(first_rows)))
        for producer in map(self.client.create_producer, producer_ids):
            if producer.next_sequence > 0:
                return producer
        return self.client.create_producer(
            IMPORTER_PRODUCER_ID if self.has_ids else producer_ids[0]
        )

    def _list_producer_ids(self, first_rows: ValidRows) -> Iterator[str]:
        """Yield the file's own producer id, and then those that an earlier run may have used."""
        rows = list_rows(first_rows.file_cells[:1]) + list_rows(
            self.reader.head.cells[:CANDIDATE_ROW_COUNT]
        )
        for row in rows:
            yield derive_producer_id(normalize_row(row), CURSOR_VERSION)
        for row in chain(list_earlier_rows(first_rows.file_cells, self.reader.options), rows):
            yield from (derive_producer_id(row, version) for version in READABLE_VERSIONS)
        if not (self.has_ids or self.is_overlap_allowed):
            overlaps = list_unordered_overlaps(self.history, first_rows.batch)
            for producer_id in sorted({overlap.sent_batch.producer_id for overlap in overlaps}):
                if self.history.has_first_digest(
                    producer_id, compute_first_digest(first_rows.batch)
                ):
                    yield producer_id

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
                tracker.add_other_encodings(list_encodings(self.reader, skipped_rows))
                self.summary.duplicate_row_count = tracker.row_count
                if tracker.row_count == stored.row_count:
                    tracker.verify_cursor(stored, producer.producer_id)
                rows = rows.slice_rows(skipped_rows.batch.row_count, None)
            if rows.batch.row_count:
                yield rows
        warning = self.reader.table.unread_line_warning
        if warning and tracker.row_count + 1 == stored.row_count:
            raise ResumeError(
                f"an earlier run ingested one more row, so nothing was sent. {warning}"
            )
        if tracker.row_count < stored.row_count:
            tracker.verify_cursor(stored, producer.producer_id)

    def _skip_sent_labels(
        self, chunks: Iterable[ValidRows], declaration_id: str | None
    ) -> Iterator[ValidRows]:
        sharing_mode = f"{self.is_local_only} {self.is_unfenced}"
        for batch in split_label_batches(chunks, self.client.create_producer, sharing_mode):
            if batch.is_sent:
                self.summary.sent_label_count += batch.rows.batch.row_count
            else:
                batch.producer.declaration_id = declaration_id
                self._label_batches.append(batch)
                yield batch.rows

    def _send_chunk(
        self, batches: list[tuple[ValidRows, Body]], producer: Producer, tracker: CursorTracker
    ) -> None:
        """Only a file without ids uses the history here, and only one with ids elsewhere."""
        if self._label_batches:
            _, producer, cursor, _ = self._label_batches.popleft()
            for index, (rows, body) in enumerate(batches, 1):
                self._send_rows_with_ids(
                    rows, body, producer, cursor if index == len(batches) else None
                )
            if self.summary.changed_row_count:  # The next run must report them too.
                self._send_batch(Body(b"[]"), producer, EMPTY_CURSOR)
            return
        for rows, body in batches:
            if self.has_ids:
                self._send_rows_with_ids(rows, body, producer, tracker.get_cursor().format_text())
            else:
                receipt = self._send_recorded_batch(rows, body, producer, tracker)
                self.summary.add_receipt(receipt, rows.batch)

    def _send_rows_with_ids(
        self, rows: ValidRows, body: Body, producer: Producer, cursor: str | None
    ) -> None:
        """A batch is refused whole if too many reports would wait, so bisect it."""
        try:
            receipt = self._send_batch(body, producer, cursor)
        except ApiError as error:
            if error.code != "too_many_unmatched_reports":
                raise
            sequence = producer.next_sequence
            producer.resume()  # It permits another batch.
            producer.next_sequence = sequence  # A restore must still show as a gap.
            middle = rows.batch.row_count // 2
            self.summary.refused_row_count += not middle
            for part in (
                (rows.slice_rows(0, middle), rows.slice_rows(middle, None)) if middle else ()
            ):
                self._send_rows_with_ids(
                    part, Body(format_json_columns(part.columns)), producer, cursor
                )
            return
        if receipt.duplicate_row_count < rows.batch.row_count and self.reader.has_features:
            self._new_batches.append(rows.batch)
        self.summary.add_receipt(receipt, rows.batch)

    def _check_streamed_period(self, rows: ValidRows, first_s: float, last_s: float) -> None:
        """Refuse rows without ids that may repeat rows which another program sent with ids."""
        if self.has_ids or self.is_local_only or self.is_overlap_allowed:
            return
        times_s = rows.batch.event_times  # A file may have only their dates, or another zone.
        is_outside = (times_s < first_s - DAY_S) | (times_s > last_s + DAY_S)
        for line_number in rows.line_numbers[~is_outside][:1]:
            raise ResumeError(
                f"{self.reader.table.location_unit} {line_number} has no {ID_COLUMN}, and may be "
                "from a period for which the learner has received rows with ids, so it could count "
                f"twice. {self.summary.durable_row_count} rows of this file are ingested; export "
                f"or map the column {ID_COLUMN} and run again, or pass --allow-overlap if they are "
                "different transactions"
            )

    def _check_overlap(self, rows: ValidRows, next_rows: ValidRows, producer_id: str) -> None:
        """Refuse rows that the learner has from another producer, or could share again."""
        is_exempt = self.is_local_only or self.reader.kind is RowKind.FRAUD_REPORTS
        own_ids = (producer_id, IMPORTER_PRODUCER_ID if self.has_ids else producer_id)
        if is_exempt or self.is_overlap_allowed or not self.history.has_other_producers(own_ids):
            return
        get_row_count = cache(self._get_cursor_row_count)
        for row_index, sent in self._list_overlaps(rows, next_rows):
            if sent.producer_id in own_ids:
                continue
            if sent.producer_id == IMPORTER_PRODUCER_ID:
                effect = "with ids, and would count twice"
                advice = f"export or map the column {ID_COLUMN} and run again"
            elif sent.is_covered(get_row_count(sent.producer_id)):
                effect = "without ids, and would count twice"
                advice = "remove the repeated rows and run again"
            elif self.is_unfenced:
                effect = "without ids, before a wipe or restore, and may have been shared"
                advice = "run again without --unfence"
            else:
                continue
            line_number = [*rows.line_numbers, *next_rows.line_numbers][row_index]
            raise ResumeError(
                f"the rows around {self.reader.table.location_unit} {line_number} were already "
                f"ingested from {sent.file_name!r}, {effect}. "
                f"{self.summary.durable_row_count} rows of this file are ingested; {advice}, or "
                "pass --allow-overlap if they are different transactions"
            )

    def _check_repetition(
        self, rows: ValidRows, next_rows: ValidRows, producer_id: str, sent_count: int
    ) -> None:
        """Refuse consecutive rows without ids that repeat earlier ones of the same file."""
        if self.has_ids or self.is_local_only or self.is_overlap_allowed:
            return
        batch = concatenate_batches(
            [rows.batch, next_rows.slice_rows(0, LOOKAHEAD_ROW_COUNT).batch]
        )
        spec = self.reader.spec
        row_indexes = list_repeated_windows(self.history, spec, batch, producer_id, sent_count)
        if row_indexes:
            line_number = [*rows.line_numbers, *next_rows.line_numbers][min(row_indexes)]
            raise ResumeError(
                f"the rows around {self.reader.table.location_unit} {line_number} repeat earlier "
                "rows of this file, without ids, and would count twice. "
                f"{self.summary.durable_row_count} rows of this file are ingested; remove the "
                "repeated rows and run again, or pass --allow-overlap if they are different "
                "transactions"
            )

    def _list_overlaps(self, rows: ValidRows, next_rows: ValidRows) -> Iterator[Overlap]:
        """An overlap that starts in `rows` may have its first recorded window in `next_rows`."""
        next_rows = next_rows.slice_rows(0, LOOKAHEAD_ROW_COUNT)
        next_batches = list_encodings(self.reader, next_rows)
        for name, batch in list_encodings(self.reader, rows).items():
            if name and batch is rows.batch:
                continue
            joined_batch = concatenate_batches([batch, next_batches.get(name, next_rows.batch)])
            yield from list_ordered_overlaps(self.history, self.reader.spec, joined_batch)
            yield from list_unordered_overlaps(self.history, batch)

    def _get_cursor_row_count(self, producer_id: str) -> int:
        with suppress(ResumeError):  # The producer is unused, or another program's.
            return parse_cursor(
                self.client.create_producer(producer_id).cursor, producer_id
            ).row_count
        return 0

    def _send_recorded_batch(
        self, rows: ValidRows, body: Body, producer: Producer, tracker: CursorTracker
    ) -> BatchReceipt:
        """The batch is recorded first, so that a crash cannot leave it out of the history."""
        producer_id, start_index = producer.producer_id, tracker.row_count
        batch_id = record_batch(
            self.history, self.reader.spec, producer_id, start_index, tracker.last_rows, rows.batch
        )
        tracker.add_rows(rows.cells, rows.batch)
        receipt = self._send_batch(body, producer, tracker.get_cursor().format_text())
        if not (receipt.is_duplicate or self.summary.new_row_count):
            self.history.mark_replaced_batches(producer_id, start_index, batch_id)
        return receipt

    def _send_batch(self, body: Body, producer: Producer, cursor: str | None) -> BatchReceipt:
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
