"""Feed a learner from a Kafka topic of transactions and one of fraud reports.

Requires `pip install confluent-kafka`. Each message is one row as a JSON object. A report repeats
its transaction's columns and adds `reported_at`. With `"is_retracted": true`, it is a retraction.

The learner counts each `transaction_id` once, so rereading a recent message is harmless, and
skipping one is not. Wherever the position is in doubt, this consumer therefore goes back:

- The group's offset is stored only after the learner has acknowledged the rows.
- The learner stores the offset too, as the batch's cursor. A restored or wiped learner's cursor is
  behind the group's offset. After an offset reset or on a recreated topic, the group's is behind.
  A partition starts at the lower of the two.
- From an offset that no longer exists, Kafka's default is to skip to the end. We read all instead.
"""

import argparse
import functools
import json
import logging
import os
import signal
import sys
from collections import defaultdict
from contextlib import closing
from pathlib import Path

from confluent_kafka import (
    OFFSET_BEGINNING,
    Consumer,
    KafkaError,
    KafkaException,
    Message,
    TopicPartition,
)

from meshwell.client import (
    ApiError,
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
REQUIRED_SETTINGS = {
    "enable.auto.offset.store": False,
    "auto.offset.reset": "earliest",
    "isolation.level": "read_committed",
    "partition.assignment.strategy": "range",  # `assign` requires an eager strategy.
}


class InvalidMessageError(Exception):
    """A message is not a row that the learner accepts."""


class Feed:
    def __init__(
        self, consumer: Consumer, client: Client, kinds: dict[str, RowKind], skips_invalid: bool
    ) -> None:
        self._consumer, self._kinds, self._skips_invalid = consumer, kinds, skips_invalid
        self._get_producer = functools.cache(
            lambda topic, partition: client.create_producer(f"kafka-{kinds[topic]}-{partition}")
        )

    def consume_topics(self) -> None:
        self._consumer.subscribe(list(self._kinds), on_assign=self._assign_partitions)
        while True:
            batches = defaultdict(list)
            for message in self._consumer.consume(BATCH_ROW_COUNT, POLL_TIMEOUT_S):
                if not (error := message.error()):
                    batches[message.topic(), message.partition()].append(message)
                elif error.fatal():
                    raise KafkaException(error)
                else:  # The Kafka client retries by itself.
                    logging.warning("%s", error.str())
            try:
                for (topic, partition), messages in batches.items():
                    self._send_messages(topic, partition, messages)
                    self._store_offset(messages[-1])
            except SequenceError:  # The learner lost its disk, or another consumer had a partition.
                logging.warning("the learner's log has changed; going back to its cursors")
                self._assign_partitions(self._consumer, self._consumer.assignment())

    def _assign_partitions(self, consumer: Consumer, partitions: list[TopicPartition]) -> None:
        starts = []
        for item in consumer.committed(partitions, REQUEST_TIMEOUT_S) if partitions else []:
            offset = min(item.offset, self._read_cursor(item.topic, item.partition))
            offset = offset if offset >= 0 else OFFSET_BEGINNING  # Negative: either has none.
            starts.append(TopicPartition(item.topic, item.partition, offset))
        consumer.assign(starts)

    def _read_cursor(self, topic: str, partition: int) -> int:
        producer = self._get_producer(topic, partition)
        producer.resume()
        return int(producer.cursor or OFFSET_BEGINNING)

    def _store_offset(self, message: Message) -> None:
        try:
            self._consumer.store_offsets(message)
        except KafkaException as error:
            if error.args[0].code() != KafkaError._STATE:  # The partition was just revoked.
                raise

    def _send_messages(self, topic: str, partition: int, messages: list[Message]) -> None:
        """A batch is refused whole, so bisect a refused one to find its invalid messages."""
        location = f"{topic}[{partition}] offset {messages[-1].offset()}"
        try:
            receipt = send_batch(self._get_producer(topic, partition), self._kinds[topic], messages)
        except InvalidMessageError as error:
            if middle := len(messages) // 2:
                self._send_messages(topic, partition, messages[:middle])
                self._send_messages(topic, partition, messages[middle:])
            elif self._skips_invalid:
                logging.error("%s: skipped: %s", location, error)
            else:
                sys.exit(f"{location}: {error}. Pass --skip-invalid to continue without it.")
            return
        is_unshared = receipt.late_row_count or receipt.fenced_row_count
        logging.log(logging.WARNING if is_unshared else logging.INFO, "%s: %s", location, receipt)


def send_batch(producer: Producer, kind: RowKind, messages: list[Message]) -> RowCounts:
    try:
        # A message without a value is a tombstone of a compacted topic.
        rows = [json.loads(value) for message in messages if (value := message.value())]
    except (ValueError, RecursionError):
        raise InvalidMessageError("the message is not JSON") from None
    try:
        return (
            producer.send(rows, str(messages[-1].offset() + 1), kind=kind) if rows else RowCounts()
        )
    except InvalidBatchError as error:
        raise InvalidMessageError(error) from None
    except ApiError as error:
        if error.code in ("invalid_input", "too_large"):
            raise InvalidMessageError(error) from None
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
        ):
            Feed(consumer, client, kinds, arguments.skip_invalid).consume_topics()
    except (ClientError, KafkaException) as error:
        sys.exit(f"stopped; the next run continues after the last durable batch: {error}")


if __name__ == "__main__":
    main()
