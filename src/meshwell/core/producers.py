"""What the batch log says about each producer: its position and its recent content."""

import struct
from functools import reduce

from meshwell.core.records import BatchRecord, ProducerEntry
from meshwell.features.batch import IMPORTER_PRODUCER_ID, LabelCode
from meshwell.native._rows import find_time_range
from meshwell.privacy import SharingCounts

DIGEST_BYTES = 8
COUNTS_FORMAT = struct.Struct("<5H")  # A batch has at most MAX_ROW_COUNT rows.
DIGEST_WINDOW = 4_096  # the newest batches of a producer whose retries can be verified
MAX_PRODUCER_COUNT = 100_000  # Beyond this, the least recently used producer is forgotten.

Period = tuple[float, float]  # the first and the last Unix time
ANY_PERIOD = 0.0, 1e10


def _get_item(items: bytearray, item_bytes: int, age: int) -> bytes | None:
    """Return the item of the given `age`, which is 1 for the last, or None if there is none."""
    offset = len(items) - age * item_bytes
    return bytes(items[offset : offset + item_bytes]) if offset >= 0 else None


def _join_periods(first: Period | None, second: Period | None) -> Period | None:
    if first is None or second is None:
        return first or second
    return min(first[0], second[0]), max(first[1], second[1])


def _find_streamed_period(record: BatchRecord) -> Period | None:
    """Return the period of a batch of transactions with ids. The importer has its own history."""
    is_streamed = not record.producer_id.startswith(IMPORTER_PRODUCER_ID) and any(record.id_hashes)
    if not is_streamed or record.labels[0] >= LabelCode.FRAUD_REPORT:
        return None
    first_s, last_s, has_nan = find_time_range(record.transaction_times or record.share_times)
    return ANY_PERIOD if has_nan else (first_s, last_s)


class ProducerTable:
    """A pure function of the checkpoint and the records after it."""

    def __init__(self, entries: dict[str, ProducerEntry]) -> None:
        self.entries = entries
        periods_s = (entry.streamed_period_s for entry in entries.values())
        self.streamed_period_s = reduce(_join_periods, periods_s, None)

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
        if period_s := _find_streamed_period(record):
            producer.streamed_period_s = _join_periods(producer.streamed_period_s, period_s)
            self.streamed_period_s = _join_periods(self.streamed_period_s, period_s)
        producer.digests += record.digest
        del producer.digests[: -DIGEST_WINDOW * DIGEST_BYTES]
        producer.counts += COUNTS_FORMAT.pack(
            counts.scheduled, counts.late, counts.fenced, counts.duplicate, counts.changed
        )
        del producer.counts[: -DIGEST_WINDOW * COUNTS_FORMAT.size]
