"""The Kafka example, while the learner has no room for another unmatched report."""

import importlib.util
import random
from contextlib import suppress
from types import SimpleNamespace

import pytest

from meshwell.client import Client, RowKind
from tests.client.fake_learner import FakeLearner
from tests.client.test_kafka_consumer import EXAMPLE_PATH
from tests.client.test_kafka_cursors import TOPIC, Consumer, Crash, Partition


@pytest.fixture
def example():
    specification = importlib.util.spec_from_file_location("kafka_consumer", EXAMPLE_PATH)
    specification.loader.exec_module(module := importlib.util.module_from_spec(specification))
    return module


@pytest.mark.parametrize("skips_invalid", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_refused_report_blocks_no_other_and_is_reread(example, is_restarted, skips_invalid):
    partition, learner = Partition(), FakeLearner(random.Random(0))
    client, clock = Client("http://127.0.0.1:1", ingest_token="i"), SimpleNamespace(time_s=0)
    client._transport, example.time = learner, SimpleNamespace(monotonic=lambda: clock.time_s)
    partition.append_rows(30)
    rows = partition.list_rows()
    learner.unmatched_rows = [rows[7], rows[21]]

    def run_events():
        clock.time_s += 1
        if clock.time_s == 20:
            assert learner.list_rows() == [x for x in rows if x not in learner.unmatched_rows]
            learner.unmatched_rows = []
            if is_restarted:
                raise Crash
            clock.time_s += example.REREAD_INTERVAL_S + 100
        elif clock.time_s % 100 == 60:
            raise StopIteration

    with pytest.raises(StopIteration):
        while True:
            consumers = Consumer(partition, run_events), Consumer(partition)
            kinds = {TOPIC: RowKind.FRAUD_REPORTS}
            with suppress(Crash):
                example.Feed(*consumers, client, kinds, skips_invalid).consume_topics()
    assert all(row in learner.list_rows() for row in rows)
    assert partition.group_offset == partition.end_offset
