"""Sends the rows of a file to a learner, each row once."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import chain, pairwise
from multiprocessing.pool import AsyncResult, ThreadPool

from meshwell.client.blocking import Client, Producer
from meshwell.client.errors import SequenceError
from meshwell.client.ingest_cursor import (
    CursorTracker,
    FileCursor,
    ResumeError,
    derive_producer_id,
    parse_cursor,
)
from meshwell.client.ingest_history import IngestHistory, Overlap, sample_windows
from meshwell.client.ingest_rejects import RejectsWriter
from meshwell.features import FileChunk, FileReader, InvalidInputError, concatenate_batches

# Not an option: a fence is lifted by the batch that showed the gap, so every run must cut the rows
# into the same batches.
MAX_BATCH_ROW_COUNT = 4_000
# How many rows may be corrected, inserted or reordered before the row that named the producer.
CANDIDATE_ROW_COUNT = 16
# Shorter than the retry timeout of a batch, so that a wrong address is reported soon.
CONNECT_TIMEOUT_S = 10.0


@dataclass
class IngestSummary:
    producer_id: str | None = None
    sent_row_count: int = 0
    skipped_row_count: int = 0  # ingested by an earlier run
    rejected_row_count: int = 0
    is_fenced: bool = False


@dataclass
class FileIngest:
    """One run over a file. Without `rejects`, it stops before the batch with an invalid row."""

    client: Client
    reader: FileReader
    history: IngestHistory
    rejects: RejectsWriter | None = None
    producer_id: str | None = None
    is_local_only: bool = False
    is_overlap_allowed: bool = False

    def send_rows(self, on_progress: Callable[[IngestSummary], None]) -> IngestSummary:
        summary, tracker = IngestSummary(), CursorTracker()
        if self.reader.head is None:
            return summary
        summary.producer_id = self.producer_id or self._find_producer_id(self.reader.head)
        producer = self.client.create_producer(summary.producer_id)
        if producer.next_sequence > 0:
            stored_cursor = parse_cursor(producer.cursor, producer.producer_id)
            while (remaining_count := stored_cursor.row_count - tracker.row_count) > 0 and (
                chunk := self.reader.read_chunk(min(remaining_count, MAX_BATCH_ROW_COUNT))
            ):
                self._record_chunk(chunk, tracker, summary)
                summary.skipped_row_count = tracker.valid_row_count
                on_progress(summary)
            tracker.verify_cursor(stored_cursor, producer.producer_id)
            summary.skipped_row_count = stored_cursor.valid_row_count
        # The next batch is parsed while the learner works on this one. The pool's thread is a
        # daemon, so an interrupt does not wait for its retries.
        with ThreadPool(1) as pool:
            pending_send: AsyncResult[None] | None = None
            for chunks, next_chunks in pairwise(chain(self._read_batches(producer), [[]])):
                for chunk in chunks:
                    self._record_chunk(chunk, tracker, summary)
                if pending_send is not None:
                    pending_send.get()
                on_progress(summary)
                arguments = (chunks, next_chunks, producer, tracker.get_cursor(), summary)
                pending_send = pool.apply_async(self._send_batch, arguments)
            if pending_send is not None:
                pending_send.get()
        return summary

    def _read_batches(self, producer: Producer) -> Iterator[list[FileChunk]]:
        """Yield the chunks of each batch. The reader's own boundaries must not end a batch."""
        sequence = producer.next_sequence
        while True:
            chunks = []
            remaining_count = producer.get_batch_row_count(MAX_BATCH_ROW_COUNT, sequence)
            while remaining_count > 0 and (chunk := self.reader.read_chunk(remaining_count)):
                chunks.append(chunk)
                remaining_count -= len(chunk.source.rows)
            if not chunks:
                return
            yield chunks
            sequence += any(chunk.batch.row_count for chunk in chunks)

    def _find_producer_id(self, head: FileChunk) -> str:
        """Return the producer of an earlier run, or else the id of the first valid row."""
        candidate_ids = [derive_producer_id(row) for row in head.source.rows[:CANDIDATE_ROW_COUNT]]
        valid_indexes = (i for i in range(len(candidate_ids)) if i not in head.rejected_rows)
        new_id = candidate_ids[next(valid_indexes, 0)]
        for producer_id in (new_id, *candidate_ids):
            if self.client.create_producer(producer_id, CONNECT_TIMEOUT_S).next_sequence > 0:
                return producer_id
        return new_id

    def _record_chunk(
        self, chunk: FileChunk, tracker: CursorTracker, summary: IngestSummary
    ) -> None:
        tracker.add_chunk(chunk)
        summary.rejected_row_count += len(chunk.rejected_rows)
        if self.rejects is not None:
            self.rejects.add_chunk(chunk)

    def _send_batch(
        self,
        chunks: list[FileChunk],
        next_chunks: list[FileChunk],
        producer: Producer,
        cursor: FileCursor,
        summary: IngestSummary,
    ) -> None:
        chunk = next((chunk for chunk in chunks if chunk.rejected_rows), None)
        if chunk is not None and self.rejects is None:
            description = self.reader.describe_rejection(chunk, next(iter(chunk.rejected_rows)))
            raise InvalidInputError(
                f"{description}. {summary.skipped_row_count + summary.sent_row_count} rows are "
                "ingested; correct the row or pass --rejects FILE, and run again to continue"
            )
        batch = concatenate_batches([chunk.batch for chunk in chunks])
        if batch.row_count == 0:
            return
        # The next batch is included, because the start of an overlap may have no sampled window.
        visible_chunks = chunks + next_chunks
        windows = sample_windows(concatenate_batches([chunk.batch for chunk in visible_chunks]))
        if not (self.is_local_only or self.is_overlap_allowed) and (
            overlap := self.history.find_overlap(windows, producer.producer_id)
        ):
            raise ResumeError(self._describe_overlap(visible_chunks, overlap, summary))
        # Recorded first, so that a crash cannot leave ingested rows out of the history.
        self.history.add_windows(sample_windows(batch), producer.producer_id)
        summary.is_fenced |= producer.is_fenced
        columns = {
            name: list(chain.from_iterable(chunk.columns[name] for chunk in chunks))
            for name in chunks[0].columns
        }
        try:
            receipt = producer.send(columns, cursor.format_text(), self.is_local_only)
        except SequenceError as error:
            raise ResumeError(
                f"{error}. Another run used this producer, or the learner was restored; "
                "run the command again to continue"
            ) from None
        summary.is_fenced |= receipt.is_fenced
        summary.sent_row_count += batch.row_count

    def _describe_overlap(
        self, chunks: list[FileChunk], overlap: Overlap, summary: IngestSummary
    ) -> str:
        line_numbers = [
            line_number
            for chunk in chunks
            for index, line_number in enumerate(chunk.source.line_numbers)
            if index not in chunk.rejected_rows
        ]
        return (
            f"the rows around {self.reader.table.location_unit} {line_numbers[overlap.row_index]} "
            f"were already ingested from {overlap.file_name!r}, and sharing a row twice weakens "
            f"its privacy. {summary.skipped_row_count + summary.sent_row_count} rows of this file "
            "are ingested; remove the repeated rows and run again, or pass --allow-overlap if they "
            "are different transactions"
        )
