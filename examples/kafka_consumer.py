"""Feed a learner from a Kafka topic of transactions and one of fraud reports.

Requires `pip install confluent-kafka`. Each message is one row as a JSON object. A report has
`transaction_id` and `reported_at`, and may precede its transaction. With `"is_retracted": true`, it
is a retraction.

The learner counts each `transaction_id` once, so rereading a recent message is harmless, and
skipping one is not. Wherever the position is in doubt, this consumer therefore goes back:

- The group's offset is stored only after the learner has acknowledged the rows.
- The learner stores the offset too, as the batch's cursor. A restored or wiped learner's cursor is
  behind the group's offset. After an offset reset or on a recreated topic, the group's is behind.
  A partition starts at the lower of the two.
- From an offset that no longer exists, Kafka's default is to skip to the end. We read all instead.
- A recreated topic reuses offsets, and the Kafka client continues at its old one. So the cursor has
  an anchor too: the offset and hash of a recent message. If that is gone, the partition restarts.
  Its next message becomes the anchor only if the partition begins with that message.
- The learner refuses a report without a transaction if it has its maximum of those. The partition's
  later messages are still sent, but its offsets stay before that report, which is reread each day.
"""

import argparse
import functools
import hashlib
import json
import logging
import os
import signal
import sys
import time
from collections import defaultdict
from contextlib import closing
from pathlib import Path

from confluent_kafka import (
    OFFSET_INVALID,
    Consumer,
    KafkaError,
    KafkaException,
    Message,
    TopicPartition,
)

from meshwell.client import (
    ApiError,
    Body,
    Client,
    ClientError,
    InvalidBatchError,
    Producer,
    RowCounts,
    RowKind,
    SequenceError,
)

BATCH_ROW_COUNT = 2_000
POLL_TIMEOUT_S = 0.2  # A row waits this long for its batch, so keep it far below share_delay_s.
REQUEST_TIMEOUT_S = 30
CHECK_INTERVAL_S, CHECK_TIMEOUT_S = 5, 1  # of the anchors and the learner's log
REREAD_INTERVAL_S = 86_400  # The learner's waiting reports expire once a day.
REQUIRED_SETTINGS = {
    "enable.auto.offset.store": False,
    "enable.auto.commit": True,  # of the stored offsets
    "auto.commit.interval.ms": 5_000,
    "auto.offset.reset": "earliest",
    "isolation.level": "read_committed",
    "partition.assignment.strategy": "range",  # `assign` requires an eager strategy.
}
PROBE_SETTINGS = {"enable.partition.eof": True, "fetch.wait.max.ms": 10}
# After these errors, the Kafka client continues behind the messages that it could not read.
UNREADABLE_MESSAGE_CODES = (
    KafkaError._BAD_MSG,
    KafkaError._BAD_COMPRESSION,
    KafkaError._NOT_IMPLEMENTED,
)

PartitionKey = tuple[str, int]  # the topic and the partition's number


class UnmatchedReportError(Exception):
    """The learner has no room for a report that would wait for its transaction."""


class InvalidMessageError(Exception):
    """A message is not a row that the learner accepts."""


def hash_value(value: object) -> str:
    return hashlib.sha256(repr(value).encode()).hexdigest()[:16]


def create_anchor(message: Message) -> str:
    return f"{message.offset()}:{hash_value((message.timestamp(), message.value()))}"


def check_anchors(
    probe: Consumer, anchors: dict[PartitionKey, str], timeout_s: float, is_first: bool = False
) -> dict[PartitionKey, bool]:
    """Return whether each anchor's message exists, for the partitions that answer in time.

    With `is_first`, it must also be the partition's first message.
    """
    results, deadline_s = {}, time.monotonic() + timeout_s
    offsets = {key: 0 if is_first else int(item.split(":")[0]) for key, item in anchors.items()}
    probe.assign([TopicPartition(*key, offset) for key, offset in offsets.items()])
    while len(results) < len(anchors) and time.monotonic() < deadline_s:
        if (message := probe.poll(POLL_TIMEOUT_S)) is None:
            continue
        key, error = (message.topic(), message.partition()), message.error()
        if key not in results and (not error or error.code() == KafkaError._PARTITION_EOF):
            results[key] = not error and create_anchor(message) == anchors[key]
            probe.incremental_unassign([TopicPartition(*key)])
    probe.unassign()
    return results


class Feed:
    def __init__(
        self,
        consumer: Consumer,
        probe: Consumer,
        client: Client,
        kinds: dict[str, RowKind],
        skips_invalid: bool,
    ) -> None:
        self._consumer, self._kinds, self._skips_invalid = consumer, kinds, skips_invalid
        self._client = client
        self._probe = probe  # reads anchors, outside the group
        self._anchors: dict[PartitionKey, str] = {}
        self._last_messages: dict[PartitionKey, Message] = {}
        self._start_offsets: dict[PartitionKey, int] = {}  # of the assigned partitions
        self._refusal_times_s: dict[PartitionKey, float] = {}  # of the first refused report
        # Two clusters can have topics of one name.
        cluster_id = probe.list_topics(timeout=REQUEST_TIMEOUT_S).cluster_id
        self._get_producer = functools.cache(
            lambda topic, partition: client.create_producer(
                f"kafka-{hash_value((cluster_id, topic))}-{partition}"
            )
        )

    def consume_topics(self) -> None:
        self._consumer.subscribe(list(self._kinds), on_assign=self._assign_partitions)
        next_check_s = 0.0
        while True:
            if time.monotonic() >= next_check_s:
                self._check_positions()
                next_check_s = time.monotonic() + CHECK_INTERVAL_S
            batches = defaultdict(list)
            for message in self._consumer.consume(BATCH_ROW_COUNT, POLL_TIMEOUT_S):
                if not (error := message.error()):
                    batches[message.topic(), message.partition()].append(message)
                elif error.fatal() or error.code() in UNREADABLE_MESSAGE_CODES:
                    raise KafkaException(error)
                else:  # The Kafka client retries by itself.
                    logging.warning("%s", error.str())
            if not self._add_anchors({key: messages[0] for key, messages in batches.items()}):
                logging.warning("a partition has a new first message; going back")
                self._assign_partitions(self._consumer, self._consumer.assignment())
                continue
            try:
                for (topic, partition), messages in batches.items():
                    self._send_messages(topic, partition, messages)
                    if (topic, partition) not in self._refusal_times_s:
                        self._store_offset(messages[-1])
                    self._last_messages[topic, partition] = messages[-1]
            except SequenceError:  # The learner lost its disk, or another consumer had a partition.
                logging.warning("the learner's log has changed; going back to its cursors")
                self._assign_partitions(self._consumer, self._consumer.assignment())

    def _add_anchors(self, messages: dict[PartitionKey, Message]) -> bool:
        """Return False if the client may have waited at the offset of an earlier topic."""
        new = {key: create_anchor(x) for key, x in messages.items() if key not in self._anchors}
        first = {key: x for key, x in new.items() if self._start_offsets.get(key, -1) < 0}
        results = first and check_anchors(self._probe, first, REQUEST_TIMEOUT_S, True)
        self._anchors |= new
        return all(map(results.get, first))

    def _check_positions(self) -> None:
        """Notice a recreated topic or a lost log, even if no message arrives."""
        results = check_anchors(self._probe, self._anchors, CHECK_TIMEOUT_S)
        if not all(results.values()) or any(map(self._has_log_changed, self._start_offsets)):
            logging.warning("an anchor or the learner's log has changed; going back")
            self._assign_partitions(self._consumer, self._consumer.assignment())
        elif any(time.monotonic() > x + REREAD_INTERVAL_S for x in self._refusal_times_s.values()):
            self._assign_partitions(self._consumer, self._consumer.assignment())
        # A message that was read before its anchor was found again is from the same topic.
        for key in results.keys() & self._last_messages.keys():
            self._anchors[key] = create_anchor(self._last_messages[key])

    def _has_log_changed(self, key: PartitionKey) -> bool:
        producer = self._get_producer(*key)
        expected_position = producer.next_sequence, producer.cursor
        producer.resume()
        return (producer.next_sequence, producer.cursor) != expected_position

    def _assign_partitions(self, consumer: Consumer, partitions: list[TopicPartition]) -> None:
        offsets = self._read_cursors([(item.topic, item.partition) for item in partitions])
        self._start_offsets, self._refusal_times_s, starts = offsets, {}, []
        for item in consumer.committed(partitions, REQUEST_TIMEOUT_S) if partitions else []:
            offset = min(item.offset, offsets[item.topic, item.partition])
            offset = max(offset, 0)  # OFFSET_BEGINNING may be cached from an earlier topic.
            starts.append(TopicPartition(item.topic, item.partition, offset))
        consumer.assign(starts)

    def _read_cursors(self, keys: list[PartitionKey]) -> dict[PartitionKey, int]:
        """Return the learner's offsets, and keep the anchors of those that are still valid."""
        offsets, self._anchors, self._last_messages = {}, {}, {}
        for key in keys:
            producer = self._get_producer(*key)
            producer.resume()
            if not producer.next_sequence:  # From now on, a restore shows in this id's sequence.
                producer.send([], kind=self._kinds[key[0]])
            cursor = producer.cursor or ""
            for name in (hash_value(key[0]), self._kinds[key[0]]):  # as stored by 0.5.0 and 0.4.0
                earlier_id = f"kafka-{name}-{key[1]}"
                cursor = cursor or self._client.create_producer(earlier_id).cursor or ""
            offset, _, anchor = cursor.partition(" ")
            offsets[key] = int(offset or OFFSET_INVALID)
            if anchor:
                self._anchors[key] = anchor
        # A partition that does not answer keeps its anchor, for `_check_positions`.
        for key, exists in check_anchors(self._probe, self._anchors, REQUEST_TIMEOUT_S).items():
            if not exists:
                offsets[key] = OFFSET_INVALID
                del self._anchors[key]
        return offsets

    def _store_offset(self, message: Message) -> None:
        try:
            self._consumer.store_offsets(message)
        except KafkaException as error:
            if error.args[0].code() != KafkaError._STATE:  # The partition was just revoked.
                raise

    def _send_messages(self, topic: str, partition: int, messages: list[Message]) -> None:
        """A batch is refused whole, so bisect a refused one to find the messages that cause it."""
        location = f"{topic}[{partition}] offset {messages[-1].offset()}"
        cursor = f"{messages[-1].offset() + 1} {self._anchors[topic, partition]}"
        producer = self._get_producer(topic, partition)
        is_held = (topic, partition) in self._refusal_times_s
        try:
            receipt = send_batch(
                producer, self._kinds[topic], messages, None if is_held else cursor
            )
        except (InvalidMessageError, UnmatchedReportError) as error:
            if middle := len(messages) // 2:
                self._send_messages(topic, partition, messages[:middle])
                self._send_messages(topic, partition, messages[middle:])
            elif isinstance(error, UnmatchedReportError):
                self._refusal_times_s.setdefault((topic, partition), time.monotonic())
                logging.warning("%s: will be reread: %s", location, error)
            elif self._skips_invalid:
                logging.error("%s: skipped: %s", location, error)
            else:
                sys.exit(f"{location}: {error}. Pass --skip-invalid to continue without it.")
            return
        is_unshared = receipt.late_row_count or receipt.fenced_row_count
        logging.log(logging.WARNING if is_unshared else logging.INFO, "%s: %s", location, receipt)


def send_batch(
    producer: Producer, kind: RowKind, messages: list[Message], cursor: str | None
) -> RowCounts:
    try:
        # A message without a value is a tombstone of a compacted topic.
        rows = [value.decode("utf-8-sig") for message in messages if (value := message.value())]
        for row in rows:
            json.loads(row)
    except (ValueError, RecursionError):
        raise InvalidMessageError("the message is not JSON") from None
    try:
        body = Body(f"[{','.join(rows)}]".encode())  # Parsing would hide a rounded id's exponent.
        return producer.send(body, cursor, kind=kind) if rows else RowCounts()
    except InvalidBatchError as error:
        raise InvalidMessageError(error) from None
    except ApiError as error:
        if error.code in ("invalid_input", "too_large"):
            raise InvalidMessageError(error) from None
        if error.code == "too_many_unmatched_reports":
            sequence = producer.next_sequence
            producer.resume()  # It permits another batch.
            producer.next_sequence = sequence  # A changed log must still cause a SequenceError.
            raise UnmatchedReportError(error) from None
        raise


def main() -> None:
    parser = argparse.ArgumentParser(
        description="Feed Kafka topics to a learner.",
        epilog="Environment: API_URL, INGEST_TOKEN and, for TLS, optionally API_CERTIFICATE.",
    )
    parser.add_argument("bootstrap_servers")
    parser.add_argument("--transactions-topic", default="transactions")
    parser.add_argument("--reports-topic", default="fraud-reports")
    parser.add_argument("--kafka-config", type=Path, help="a JSON object of Kafka client settings")
    parser.add_argument("--skip-invalid", action="store_true", help="log and skip invalid messages")
    arguments = parser.parse_args()
    if not {"API_URL", "INGEST_TOKEN"} <= os.environ.keys():
        parser.error("set the environment variables API_URL and INGEST_TOKEN")
    settings = {"bootstrap.servers": arguments.bootstrap_servers, "group.id": "meshwell"}
    if arguments.kafka_config:
        settings |= json.loads(arguments.kafka_config.read_bytes())
    kinds = {
        arguments.transactions_topic: RowKind.TRANSACTIONS,
        arguments.reports_topic: RowKind.FRAUD_REPORTS,
    }
    logging.basicConfig(level=logging.INFO, format="%(levelname)s %(message)s")
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: sys.exit())  # Closing commits the stored offsets.
    url, token = os.environ["API_URL"], os.environ["INGEST_TOKEN"]
    try:
        with (
            Client(url, ingest_token=token, ca_path=os.environ.get("API_CERTIFICATE")) as client,
            closing(Consumer(settings | REQUIRED_SETTINGS)) as consumer,
            closing(Consumer(settings | REQUIRED_SETTINGS | PROBE_SETTINGS)) as probe,
        ):
            Feed(consumer, probe, client, kinds, arguments.skip_invalid).consume_topics()
    except (ClientError, KafkaException) as error:
        sys.exit(f"stopped; the next run continues after the last durable batch: {error}")


if __name__ == "__main__":
    main()
