"""What the batch log says about each producer: its position and its recent content."""

from meshwell.core.records import BatchRecord, ProducerEntry

DIGEST_BYTES = 8
DIGEST_WINDOW = 4_096  # the newest batches of a producer whose retries can be verified
MAX_PRODUCER_COUNT = 100_000  # Beyond this, the least recently used producer is forgotten.


class ProducerTable:
    """A pure function of the checkpoint and the records after it."""

    def __init__(self, entries: dict[str, ProducerEntry]) -> None:
        self.entries = entries

    def get_producer(self, producer_id: str) -> ProducerEntry:
        return self.entries.get(producer_id) or ProducerEntry()

    def get_digest(self, producer_id: str, sequence: int) -> bytes | None:
        """Return the digest of a used `sequence`, or None if it has left the window."""
        producer = self.get_producer(producer_id)
        offset = len(producer.digests) - (producer.next_sequence - sequence) * DIGEST_BYTES
        return bytes(producer.digests[offset : offset + DIGEST_BYTES]) if offset >= 0 else None

    def apply_batch(self, record: BatchRecord) -> None:
        producer = self.entries.pop(record.producer_id, None) or ProducerEntry()
        self.entries[record.producer_id] = producer
        if len(self.entries) > MAX_PRODUCER_COUNT:
            del self.entries[next(iter(self.entries))]
        producer.next_sequence = record.sequence + 1
        if record.cursor is not None:
            producer.cursor = record.cursor
        producer.digests += record.digest
        del producer.digests[: -DIGEST_WINDOW * DIGEST_BYTES]
