"""What the batch log says about each producer: its position, recent content and fence."""

from meshwell.core.records import BatchRecord, FenceRecord, ProducersState, ProducerState

DIGEST_BYTES = 8
DIGEST_WINDOW = 4_096  # the newest batches of a producer whose retries can be verified


class ProducerTable:
    """A pure function of the checkpoint and the records after it."""

    def __init__(self, state: ProducersState) -> None:
        self.state = state

    def get_producer(self, producer_id: str) -> ProducerState:
        return self.state.producers.get(producer_id) or ProducerState()

    def get_digest(self, producer_id: str, sequence: int) -> bytes | None:
        """Return the digest of a used `sequence`, or None if it has left the window."""
        producer = self.get_producer(producer_id)
        offset = len(producer.digests) - (producer.next_sequence - sequence) * DIGEST_BYTES
        return bytes(producer.digests[offset : offset + DIGEST_BYTES]) if offset >= 0 else None

    def is_rollback_unbounded(self, rollback_id: int) -> bool:
        """Return whether producers, unknown ones included, are fenced until they give a bound."""
        return rollback_id not in (0, self.state.bounded_rollback_id)

    def is_fenced(self, producer_id: str, rollback_id: int) -> bool:
        """Return whether the producer's next batch may have been released by a lost process."""
        producer = self.get_producer(producer_id)
        if producer.next_sequence < producer.fenced_below_sequence or producer.awaited_digest:
            return True
        is_bounded = rollback_id == producer.bounded_rollback_id
        return not is_bounded and self.is_rollback_unbounded(rollback_id)

    def list_fenced_producers(self, rollback_id: int) -> list[str]:
        return [
            producer_id
            for producer_id in self.state.producers
            if self.is_fenced(producer_id, rollback_id)
        ]

    def apply_batch(self, record: BatchRecord) -> None:
        producer = self._add_producer(record.producer_id)
        producer.next_sequence = record.sequence + 1
        if record.cursor is not None:
            producer.cursor = record.cursor
        if record.digest == producer.awaited_digest:
            producer.awaited_digest = b""
        producer.digests += record.digest
        del producer.digests[: -DIGEST_WINDOW * DIGEST_BYTES]
        self.state.transaction_count += len(record.labels)

    def apply_fence(self, record: FenceRecord) -> None:
        if record.producer_id is None:
            self.state.bounded_rollback_id = record.rollback_id
            producers = list(self.state.producers.values())
        else:
            producers = [self._add_producer(record.producer_id)]
        for producer in producers:
            producer.bounded_rollback_id = record.rollback_id
            bound = record.fenced_below_sequence
            if bound == 0 or bound > producer.fenced_below_sequence:
                producer.fenced_below_sequence = bound
                producer.awaited_digest = record.awaited_digest

    def _add_producer(self, producer_id: str) -> ProducerState:
        if producer_id not in self.state.producers:
            self.state.producers[producer_id] = ProducerState()
        return self.state.producers[producer_id]
