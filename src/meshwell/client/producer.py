"""A producer numbers its batches, so that each is applied once however often it is retried."""

import logging
from collections.abc import Callable, Iterable
from functools import partial
from itertools import islice
from typing import TypeVar

from meshwell.client.calls import Call, retry_call
from meshwell.client.endpoints import Endpoints
from meshwell.client.errors import ClientError
from meshwell.client.messages import Batch, BatchReceipt, Row, RowCounts, encode_body
from meshwell.features import MAX_ROW_COUNT, RowKind

T = TypeVar("T")

DEFAULT_BATCH_ROW_COUNT = 2_000

logger = logging.getLogger("meshwell.client")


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
        self.declaration_id: str | None = None
        self.retry_count = 0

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
        self.is_fenced = status.is_fenced

    def _send(
        self,
        batch: Batch,
        cursor: str | None = None,
        local_only: bool = False,
        kind: RowKind | str = RowKind.LABELLED,
    ) -> Call[BatchReceipt]:
        """Return once the batch is durable, retrying for up to `retry_timeout_s`.

        After an error, either send the same batch again or call `resume`.
        """
        arguments = (self.producer_id, self.next_sequence, encode_body(batch), cursor)
        put_batch = partial(
            self._endpoints._put_batch, *arguments, local_only, kind, self.declaration_id
        )
        receipt = yield from self._retry_call(put_batch)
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
        """Send (row, cursor after that row) pairs in batches, and total their receipts."""
        iterator, totals = iter(records), RowCounts()
        while chunk := list(islice(iterator, self.get_batch_row_count(batch_row_count))):
            rows = [row for row, _ in chunk]
            totals += yield from self._send(rows, chunk[-1][1], local_only, kind)
        return totals

    def _remove_fence(self, is_history: bool = False) -> Call[None]:
        """Declare that no row sent from now on was ever submitted before."""
        remove_fence = partial(self._endpoints._remove_fence, self.producer_id, is_history)
        yield from self._retry_call(remove_fence)
        self.is_fenced = False

    def _retry_call(self, create_call: Callable[[], Call[T]]) -> Call[T]:
        result, retry_count = yield from retry_call(create_call, self.retry_timeout_s)
        self.retry_count += retry_count
        return result
