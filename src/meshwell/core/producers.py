"""What the batch log says about each producer: its position and its recent content."""

import struct

from meshwell.core.records import BatchRecord, ProducerEntry
from meshwell.privacy import SharingCounts

DIGEST_BYTES = 8
COUNTS_FORMAT = struct.Struct("<5H")  # A batch has at most MAX_ROW_COUNT rows.
DIGEST_WINDOW = 4_096  # the newest batches of a producer whose retries can be verified
MAX_PRODUCER_COUNT = 100_000  # Beyond this, the least recently used producer is forgotten.


def _get_item(items: bytearray, item_bytes: int, age: int) -> bytes | None:
    """Return the item of the given `age`, which is 1 for the last, or None if there is none."""
    offset = len(items) - age * item_bytes
    return bytes(items[offset : offset + item_bytes]) if offset >= 0 else None


class ProducerTable:
    """A pure function of the checkpoint and the records after it."""

    def __init__(self, entries: dict[str, ProducerEntry]) -> None:
        self.entries = entries

    def get_producer(self, producer_id: str) -> ProducerEntry:
        return self.entries.get(producer_id) or ProducerEntry()

    def get_digest(self, producer_id: str, sequence: int) -> bytes | None:
        """Return the digest of a used `sequence`, or None if it has left the window."""
        producer = self.get_producer(producer_id)
        return _get_item(producer.digests, DIGEST_BYTES, producer.next_sequence - sequence)

    def get_counts(self, producer_id: str, sequence: int) -> SharingCounts | None:
        """Return the counts in the receipt of a used `sequence`, if they are stored."""
        producer = self.get_producer(producer_id)
        item = _get_item(producer.counts, COUNTS_FORMAT.size, producer.next_sequence - sequence)
        if item is None:
            return None
        scheduled, late, fenced, duplicate, changed = COUNTS_FORMAT.unpack(item)
        return SharingCounts(scheduled, late, fenced, duplicate, changed=changed)

    def apply_batch(self, record: BatchRecord, counts: SharingCounts) -> None:
        producer = self.entries.pop(record.producer_id, None) or ProducerEntry()
        self.entries[record.producer_id] = producer
        if len(self.entries) > MAX_PRODUCER_COUNT:
            del self.entries[next(iter(self.entries))]
        producer.next_sequence = record.sequence + 1
        if record.cursor is not None:
            producer.cursor = record.cursor
        producer.digests += record.digest
        del producer.digests[: -DIGEST_WINDOW * DIGEST_BYTES]
        producer.counts += COUNTS_FORMAT.pack(
            counts.scheduled, counts.late, counts.fenced, counts.duplicate, counts.changed
        )
        del producer.counts[: -DIGEST_WINDOW * COUNTS_FORMAT.size]
