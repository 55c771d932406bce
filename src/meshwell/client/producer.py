"""A producer numbers its batches, so that each is applied once however often it is retried."""

import logging
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import islice
from typing import TypeVar

from xxhash import xxh3_64_intdigest

from meshwell.client.backlog import BacklogItem, MergedBody, merge_batches
from meshwell.client.calls import Call, retry_call
from meshwell.client.endpoints import Endpoints
from meshwell.client.errors import ApiError, ClientError, InvalidBatchError
from meshwell.client.messages import Batch, BatchReceipt, Body, Row, RowCounts, encode_body
from meshwell.features import MAX_ROW_COUNT, RowKind

T = TypeVar("T")
BatchKey = tuple[object, str | None]  # the hash of the body, and the cursor

DEFAULT_BATCH_ROW_COUNT = 2_000
MERGED_BATCH_ROW_COUNT = 3_900  # From 4,000 rows on, the local model waits for a refit.
INVALID_BATCH_STATUSES = (400, 413, 415)

logger = logging.getLogger("meshwell.client")


def _is_invalid_batch(error: BaseException) -> bool:
    return isinstance(error, InvalidBatchError) or (
        isinstance(error, ApiError) and error.status in INVALID_BATCH_STATUSES
    )


def _compute_key(body: Body, cursor: str | None) -> BatchKey:
    return xxh3_64_intdigest(body.data), cursor


class ProducerCalls:
    """`cursor` is the last acknowledged one. `retry_count` counts repeated requests.

    If `declaration_id` is set to an unfenced id, its declaration covers this object's batches.
    """

    def __init__(self, endpoints: Endpoints, producer_id: str, retry_timeout_s: float) -> None:
        self._endpoints = endpoints
        self.producer_id = producer_id
        self.retry_timeout_s = retry_timeout_s
        self.next_sequence = 0
        self.cursor: str | None = None
        self.is_fenced = True
        self.streamed_period_s: tuple[float, float] | None = None  # as in `ProducerStatus`
        self.declaration_id: str | None = None
        self.retry_count = 0
        # Unacknowledged batches in order, each with the callers that may skip it.
        self._failed_batches: dict[BatchKey, tuple[object, ...]] = {}

    def get_batch_row_count(self, max_row_count: int = DEFAULT_BATCH_ROW_COUNT) -> int:
        """Return `max_row_count`, reduced to the learner's limit. Any batch size is private."""
        if max_row_count < 1:
            raise ClientError(f"batch_row_count must be at least 1, not {max_row_count}")
        return min(max_row_count, MAX_ROW_COUNT)

    def _resume(self) -> Call[None]:
        """Read `next_sequence` and `cursor` from the learner. Continue the source from `cursor`."""
        status = yield from self._retry_call(
            partial(self._endpoints._get_producer, self.producer_id)
        )
        self.next_sequence, self.cursor = status.next_sequence, status.cursor
        self.is_fenced, self.streamed_period_s = status.is_fenced, status.streamed_period_s
        self._failed_batches.clear()

    def _send(
        self,
        batch: Batch,
        cursor: str | None = None,
        local_only: bool = False,
        kind: RowKind | str = RowKind.LABELLED,
    ) -> Call[BatchReceipt]:
        """Return once the batch is durable, retrying for up to `retry_timeout_s`.

        After an error, either send the same batch again or call `resume`. Until then, other batches
        are refused, because their cursor would pass its rows. Only an invalid batch can be replaced
        under the same cursor, or skipped by the caller that got its error.
        """
        callers = (self._get_caller(),)
        with self._record_failure((None, cursor), callers):
            body = encode_body(batch)
        return (yield from self._send_body(body, cursor, local_only, kind, callers))

    def _send_body(
        self,
        body: Body,
        cursor: str | None,
        local_only: bool,
        kind: RowKind | str,
        callers: tuple[object, ...],
    ) -> Call[BatchReceipt]:
        key = _compute_key(body, cursor)
        self._failed_batches = {  # A corrected batch takes the position of the invalid one.
            key if owners and cursor and cursor == other_key[1] else other_key: owners
            for other_key, owners in self._failed_batches.items()
            if set(map(id, owners)).isdisjoint(map(id, callers))
        }
        arguments = (self.producer_id, self.next_sequence, body, cursor)
        put_batch = partial(
            self._endpoints._put_batch, *arguments, local_only, kind, self.declaration_id
        )
        with self._record_failure(key, callers):
            # A batch without a cursor does not pass an invalid one.
            earlier_keys = (x for x, owners in self._failed_batches.items() if cursor or not owners)
            if next(earlier_keys, key) != key:
                raise ClientError(
                    f"producer {self.producer_id!r}: the batch was not sent, because an earlier "
                    "one failed; send that one again, or call resume() and continue from cursor"
                )
            receipt = yield from self._retry_call(put_batch)
        self._failed_batches.pop(key, None)
        # Not receipt.next_sequence: if a second process with this id is ahead, jumping to its
        # sequence would ingest its rows again, where counting on finds duplicates or a conflict.
        self.next_sequence += 1
        self.cursor = self.cursor if cursor is None else cursor
        self.is_fenced = receipt.is_fenced
        if receipt.changed_row_count:
            logger.warning(
                "producer %r: %d rows have a known transaction_id with other features",
                self.producer_id,
                receipt.changed_row_count,
            )
        return receipt

    def _send_records(
        self,
        records: Iterable[tuple[Row, str | None]],
        batch_row_count: int = DEFAULT_BATCH_ROW_COUNT,
        local_only: bool = False,
        kind: RowKind | str = RowKind.LABELLED,
    ) -> Call[RowCounts]:
        """Send (row, cursor after that row) pairs in batches, and total their receipts.

        If `records` raises, the rows before it are sent, or without a cursor fail as a batch.
        """
        iterator, totals = iter(records), RowCounts()
        while True:
            with self._record_failure(None, (self._get_caller(),), Exception):
                rows, cursor = [], None
                try:
                    for record in islice(iterator, self.get_batch_row_count(batch_row_count)):
                        row, cursor = record
                        rows.append(row)
                except Exception:
                    if cursor is not None:
                        yield from self._send(rows, cursor, local_only, kind)
                    elif rows:
                        self._record_unsent_records()
                    raise
            if not rows:
                return totals
            totals += yield from self._send(rows, cursor, local_only, kind)

    def _send_backlog(
        self,
        backlog: deque[BacklogItem],
        batch_row_count: int = MERGED_BATCH_ROW_COUNT,
        local_only: bool = False,
        kind: RowKind | str = RowKind.LABELLED,
    ) -> Call[RowCounts]:
        """Send (batch, cursor after it) pairs until `backlog` is empty, and total the receipts.

        Others may append meanwhile. Waiting batches merge into requests of up to `batch_row_count`
        rows. After an error, the unacknowledged batch is first in `backlog`.
        """
        totals, row_limit = RowCounts(), self.get_batch_row_count(batch_row_count)
        unmerged_count = 0  # These were in a refused request, so one of them is invalid.
        callers = self._get_caller(), backlog
        while backlog:
            items = (backlog[index][0] for index in range(1 if unmerged_count else len(backlog)))
            batch, count = merge_batches(items, row_limit)
            parts = [backlog.popleft() for _ in range(count)]
            cursor = next((item for _, item in reversed(parts) if item is not None), None)
            body = None
            try:
                with self._record_failure((None, cursor), callers):
                    body = encode_body(batch)
                totals += yield from self._send_body(body, cursor, local_only, kind, callers)
            except BaseException as error:
                parts = batch.parts if isinstance(batch, MergedBody) else parts
                if body is not None and not _is_invalid_batch(error):
                    parts = [(MergedBody(body.data, body.content_type, parts=parts), cursor)]
                backlog.extendleft(reversed(parts))
                if len(parts) == 1 or not _is_invalid_batch(error):
                    raise
                unmerged_count = len(parts)
                continue
            unmerged_count = max(0, unmerged_count - 1)
        return totals

    def _remove_fence(self, is_history: bool = False) -> Call[None]:
        """Declare that no row sent from now on was ever submitted before."""
        remove_fence = partial(self._endpoints._remove_fence, self.producer_id, is_history)
        yield from self._retry_call(remove_fence)
        self.is_fenced = False

    def _get_caller(self) -> object:
        """Return what is equal for two calls only if the second follows the first one's result."""
        return self

    # Each of these takes the arguments of a call that was cancelled before its turn.

    def _record_unsent_batch(
        self, batch: Batch, cursor: str | None = None, *_: object, **__: object
    ) -> None:
        try:
            self._failed_batches.setdefault(_compute_key(encode_body(batch), cursor), ())
        except InvalidBatchError:  # Its resend fails with this key too.
            self._failed_batches.setdefault((None, cursor), ())

    def _record_unsent_records(self, *_: object, **__: object) -> None:
        self._failed_batches[object(), None] = ()

    def _record_unsent_backlog(self, backlog: deque[BacklogItem], *_: object, **__: object) -> None:
        if backlog:
            self._failed_batches[object(), None] = (backlog,)

    @contextmanager
    def _record_failure(
        self,
        key: BatchKey | None,
        callers: tuple[object, ...],
        invalid_batch_error: type[Exception] = InvalidBatchError,
    ) -> Iterator[None]:
        """With `key` None, the batch is unknown, so no later `send` counts as its retry."""
        try:
            yield
        except BaseException as error:  # Also a cancellation.
            is_invalid = isinstance(error, invalid_batch_error) or _is_invalid_batch(error)
            self._failed_batches[key or (object(), None)] = callers if is_invalid else ()
            raise

    def _retry_call(self, create_call: Callable[[], Call[T]]) -> Call[T]:
        result, retry_count = yield from retry_call(create_call, self.retry_timeout_s)
        self.retry_count += retry_count
        return result
