"""A producer's position and fence, shared by the blocking and asyncio producers."""

from typing import NamedTuple

from meshwell.client.batch_sizes import derive_batch_row_count
from meshwell.client.messages import Batch, BatchReceipt, ProducerStatus, encode_body
from meshwell.client.protocol import Endpoint, Request

DEFAULT_MAX_ROW_COUNT = 2_000


class _SentBatch(NamedTuple):
    sequence: int
    data: bytes


class ProducerState:
    """`cursor` is the last acknowledged one. `retry_count` counts repeated requests.

    A learner that loses its disk again during a resend sees only how far the resend had got, and
    lifts its fence too early. So the producer keeps a fence too: once the learner's log has gone
    back, it sends `local_only` until it is past the sequence and the content of its last batch.
    """

    def __init__(self, endpoint: Endpoint, producer_id: str, retry_timeout_s: float) -> None:
        self._endpoint = endpoint
        self.producer_id = producer_id
        self.retry_timeout_s = retry_timeout_s
        self.next_sequence = 0
        self.cursor: str | None = None
        self.retry_count = 0
        self._is_fenced_by_learner = False
        self._last_sent: _SentBatch | None = None
        self._fenced_below_sequence = 0
        self._awaited_data: bytes | None = None

    @property
    def is_fenced(self) -> bool:
        """Whether the next batch will train the local model only."""
        return self._is_fenced_by_learner or self._is_resending()

    def get_batch_row_count(
        self, max_row_count: int = DEFAULT_MAX_ROW_COUNT, sequence: int | None = None
    ) -> int:
        """Return how many rows of a backlog to put in the next batch, or in batch `sequence`.

        The count is about half of `max_row_count`, and secret. A fixed one would weaken privacy.
        """
        sequence = self.next_sequence if sequence is None else sequence
        key = self._endpoint.batch_size_key
        return derive_batch_row_count(key, self.producer_id, sequence, max_row_count)

    def _is_resending(self) -> bool:
        return self.next_sequence < self._fenced_below_sequence or self._awaited_data is not None

    def _create_request(
        self, batch: Batch, cursor: str | None, local_only: bool
    ) -> Request[BatchReceipt]:
        body = encode_body(batch)
        self._last_sent = _SentBatch(self.next_sequence, body.data)
        local_only = local_only or self._is_resending()
        return self._endpoint.put_batch(
            self.producer_id, self.next_sequence, body, cursor, local_only
        )

    def _apply_status(self, status: ProducerStatus) -> None:
        if status.next_sequence < self.next_sequence:
            end_sequence = self.next_sequence
            if self._last_sent is not None:
                end_sequence = max(end_sequence, self._last_sent.sequence + 1)
                if self._awaited_data is None:
                    self._awaited_data = self._last_sent.data
            self._fenced_below_sequence = max(self._fenced_below_sequence, end_sequence)
        self.next_sequence = status.next_sequence
        self.cursor = status.cursor
        self._is_fenced_by_learner = status.is_fenced

    def _apply_receipt(self, receipt: BatchReceipt, cursor: str | None) -> BatchReceipt:
        # Not receipt.next_sequence: if a second process with this id is ahead, jumping to its
        # sequence would ingest its rows again, where counting on finds duplicates or a conflict.
        self.next_sequence += 1
        self.cursor = self.cursor if cursor is None else cursor
        self._is_fenced_by_learner = receipt.is_fenced
        if self._last_sent is not None and self._last_sent.data == self._awaited_data:
            self._awaited_data = None
        return receipt

    def _clear_fence(self) -> None:
        self._is_fenced_by_learner, self._fenced_below_sequence, self._awaited_data = False, 0, None
