"""The Kafka example on a simulated broker, under retention, recreated topics and restores."""

import importlib.util
import itertools
import json
import random
from types import SimpleNamespace

import pytest
from confluent_kafka import OFFSET_BEGINNING, OFFSET_INVALID, KafkaError, TopicPartition

from meshwell.client import Client, RowKind
from tests.client.fake_learner import FakeLearner
from tests.client.test_kafka_consumer import EXAMPLE_PATH

TOPIC, EARLIER_PRODUCER_ID = "transactions", "kafka-transactions-0"


class Crash(BaseException):
    pass


def create_message(offset, value, error=None):
    fields = {"topic": TOPIC, "partition": 0, "timestamp": 0}
    fields |= {"offset": offset, "value": value, "error": error}
    return SimpleNamespace(**{name: lambda x=x: x for name, x in fields.items()})


class Partition:
    def __init__(self):
        self.messages, self.end_offset, self.group_offset = [], 0, OFFSET_INVALID
        self._row_numbers = itertools.count()

    def append_rows(self, count):
        self.end_offset += count % 2  # A transaction's marker takes an offset.
        for _ in range(count):
            value = json.dumps({"x": next(self._row_numbers)}).encode()
            self.messages.append(create_message(self.end_offset, value))
            self.end_offset += 1

    def list_rows(self):
        return [json.loads(message.value()) for message in self.messages]


class Consumer:
    """Like librdkafka, it keeps its offset unless the partition's range excludes that."""

    def __init__(self, partition, run_events=None):
        self._partition, self._run_events, self._cached_start_offset = partition, run_events, 0

    def subscribe(self, _, on_assign):
        on_assign(self, self.assignment())

    def assign(self, items):
        self._offset = items[0].offset if items else None
        if self._offset == OFFSET_BEGINNING:
            self._offset = self._cached_start_offset

    def consume(self, *_):
        self._run_events()
        return self._fetch_messages(5)

    def poll(self, _):
        end_message = create_message(0, None, KafkaError(KafkaError._PARTITION_EOF))
        return [*self._fetch_messages(1), end_message][0]

    def _fetch_messages(self, count):
        messages, end_offset = self._partition.messages, self._partition.end_offset
        self._cached_start_offset = messages[0].offset() if messages else end_offset
        if not self._cached_start_offset <= self._offset <= end_offset:
            self._offset = self._cached_start_offset
        messages = [message for message in messages if message.offset() >= self._offset][:count]
        self._offset = messages[-1].offset() + 1 if messages else self._offset
        return messages

    def store_offsets(self, message):
        self._partition.group_offset = message.offset() + 1

    def committed(self, *_):
        return [TopicPartition(TOPIC, 0, self._partition.group_offset)]

    def assignment(self):
        return [TopicPartition(TOPIC, 0)]

    def list_topics(self, timeout):
        return SimpleNamespace(cluster_id="cluster")

    def unassign(self, *_):
        pass

    incremental_unassign = unassign


def run_history(example, rng, is_upgraded):
    partition, learner = Partition(), FakeLearner(rng)
    client, steps = Client("http://127.0.0.1:1", ingest_token="i"), itertools.count()
    client._transport = learner
    fault_step_count, clock = rng.randrange(1, 30), SimpleNamespace(time_s=0)
    example.time = SimpleNamespace(monotonic=lambda: clock.time_s)

    def delete_messages():
        del partition.messages[: rng.choice([3, 1_000])]

    def recreate_topic():
        partition.messages, partition.end_offset = [], 0
        partition.append_rows(rng.randrange(40))

    def crash_consumer():
        raise Crash

    def run_events():
        clock.time_s += rng.choice([0, 5])
        if (step := next(steps)) < fault_step_count:
            rng.choice(events)()
        elif step > 200:
            raise StopIteration

    events = [lambda: partition.append_rows(rng.randrange(9)), lambda: None, delete_messages]
    events += [learner.create_backup, learner.restore_backup, crash_consumer]
    if is_upgraded:  # That cursor has no anchor, so it cannot reveal a recreated topic.
        partition.append_rows(10)
        client.put_batch(EARLIER_PRODUCER_ID, 0, partition.list_rows(), "10")
        partition.group_offset = 10
    else:
        events.append(recreate_topic)
    with pytest.raises(StopIteration):
        while True:
            consumers = Consumer(partition, run_events), Consumer(partition)
            try:
                example.Feed(*consumers, client, {TOPIC: RowKind(TOPIC)}, False).consume_topics()
            except Crash:
                continue
    stored_rows = learner.list_rows()
    return [row for row in partition.list_rows() if row not in stored_rows]


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_learner_gets_every_message_that_the_broker_still_has(is_upgraded):
    specification = importlib.util.spec_from_file_location("kafka_consumer", EXAMPLE_PATH)
    specification.loader.exec_module(example := importlib.util.module_from_spec(specification))
    for seed in range(300):
        assert not run_history(example, random.Random(seed), is_upgraded), seed
