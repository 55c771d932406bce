"""examples/kafka_consumer.py between librdkafka's mock broker and a real learner."""

import ctypes
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import closing, contextmanager
from pathlib import Path

import confluent_kafka
import pytest

from tests.node.support import generate_rows, get_status, run_cluster
from tests.waiting import wait_until

EXAMPLE_PATH = Path(__file__).parents[2] / "examples/kafka_consumer.py"
# The mock broker delays each rebalance by the session timeout.
KAFKA_SETTINGS = {"session.timeout.ms": 6_000, "heartbeat.interval.ms": 500}


class Broker:
    def __init__(self):
        self._producer = confluent_kafka.Producer({"test.mock.num.brokers": 1})
        for topic in ("transactions", "fraud-reports"):  # Asking for a topic creates it.
            [broker] = self._producer.list_topics(topic, timeout=30).brokers.values()
        self.address = f"{broker.host}:{broker.port}"

    def publish_values(self, values, topic="transactions", partition_count=2):
        for index, value in enumerate(values):
            value = json.dumps(value) if isinstance(value, dict) else value
            self._producer.produce(topic, value, partition=index % partition_count)
        assert self._producer.flush(30) == 0


class RecreatingBroker(Broker):
    """Only librdkafka's C interface can delete a topic of a mock broker."""

    def __init__(self):
        library = self._library = ctypes.CDLL(confluent_kafka.cimpl.__file__)
        library.rd_kafka_new.restype = library.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
        library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
        handle = ctypes.c_void_p(library.rd_kafka_new(0, None, None, 0))
        self._cluster = ctypes.c_void_p(library.rd_kafka_mock_cluster_new(handle, 1))
        self.address = library.rd_kafka_mock_cluster_bootstraps(self._cluster).decode()
        for topic in (b"transactions", b"fraud-reports"):
            assert library.rd_kafka_mock_topic_create(self._cluster, topic, 2, 1) == 0

    def publish_values(self, *arguments):
        self._producer = confluent_kafka.Producer({"bootstrap.servers": self.address})
        super().publish_values(*arguments)

    def recreate_topic(self):
        assert self._library.rd_kafka_mock_topic_delete(self._cluster, b"transactions") == 0
        assert self._library.rd_kafka_mock_topic_create(self._cluster, b"transactions", 2, 1) == 0


def generate_transactions(row_count, seed):
    rows = generate_rows(row_count, seed)
    for index, row in enumerate(rows):
        del row["is_fraud"]
        row.update(transaction_id=f"t-{seed}-{index}", event_time=time.time())
    return rows


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path / "cluster", 2, share_delay_s=600.0) as cluster:
        yield cluster


@contextmanager
def start_consumer(member, broker, *arguments, settings=KAFKA_SETTINGS):
    settings_path = member.config.with_name(f"kafka-{broker.address}.json")
    settings_path.write_text(json.dumps(settings))
    environment = {**os.environ, "API_URL": member.api_url, "INGEST_TOKEN": member.tokens.ingest}
    command = [sys.executable, EXAMPLE_PATH, broker.address, "--kafka-config", settings_path]
    with (
        get_log_path(member).open("w") as log,
        subprocess.Popen([*command, *arguments], env=environment, stderr=log) as process,
    ):
        try:
            yield process
        finally:
            process.kill()


def get_log_path(member):
    return member.config.with_name("consumer.log")


def wait_for_count(member, name, expected_count):
    wait_until(lambda: get_status(member)[name] >= expected_count, timeout_s=90)
    assert get_status(member)[name] == expected_count


def test_both_kinds_count_once_across_crashes_and_a_wipe(cluster):
    member, broker = cluster.members[0], Broker()
    transactions = generate_transactions(5_000, seed=1)
    reports = [
        {"transaction_id": row["transaction_id"], "reported_at": time.time()}
        for row in transactions[:10]
    ]
    broker.publish_values([*transactions, None])
    with start_consumer(member, broker):
        wait_until(lambda: get_status(member)["transaction_count"])
    with start_consumer(member, broker):
        wait_for_count(member, "transaction_count", 5_000)
        broker.publish_values([*reports, {**reports[0], "is_retracted": True}], "fraud-reports")
        wait_for_count(member, "fraud_report_count", 11)
        assert get_status(member)["row_counts"]["transactions"]["scheduled"] == 5_000

        cluster.kill([0])
        shutil.rmtree(member.data_directory)
        broker.publish_values([{**transactions[0], "transaction_id": "new"}])  # to one partition
        cluster.start([0])
        cluster.wait_until_ready([0])
        wait_for_count(member, "transaction_count", 5_001)
        wait_for_count(member, "fraud_report_count", 11)
        assert get_status(member)["scheduled_row_count"] == 0


def test_offset_reset_repeats_nothing_and_a_recreated_topic_skips_nothing(cluster):
    member, broker = cluster.members[0], RecreatingBroker()
    broker.publish_values(generate_transactions(100, seed=1))
    with start_consumer(member, broker) as consumer:
        wait_for_count(member, "transaction_count", 100)
        consumer.terminate()
        assert consumer.wait(60) == 0
    group_settings = {
        "bootstrap.servers": broker.address,
        "group.id": "meshwell",
        "enable.auto.commit": False,
        **KAFKA_SETTINGS,
    }
    with closing(confluent_kafka.Consumer(group_settings)) as group:
        group.subscribe(["transactions"])  # The mock broker takes commits from members only.
        wait_until(lambda: group.poll(0) or group.assignment())
        partition = confluent_kafka.TopicPartition("transactions", 0, 20)
        assert group.committed([partition], 30)[0].offset == 50
        group.commit(offsets=[partition], asynchronous=False)
    with start_consumer(member, broker):
        wait_for_count(member, "duplicate_row_count", 30)

    broker.recreate_topic()  # Its offsets start again, and are past the learner's cursors.
    broker.publish_values(generate_transactions(300, seed=2))
    with start_consumer(member, broker):
        wait_for_count(member, "transaction_count", 400)
    assert get_status(member)["scheduled_row_count"] == 400


def test_invalid_message_stops_the_consumer_unless_it_may_be_skipped(cluster):
    member, broker = cluster.members[0], Broker()
    values = generate_transactions(100, seed=1)
    values[40]["amount"], values[70] = "twelve", b"\xff"
    values[10]["memo"] = values[80]["merchant_id"] = "\ud83d"  # Only the second column is read.
    values[90] = b"[" * 100_000
    broker.publish_values(values, partition_count=1)
    with start_consumer(member, broker) as consumer:
        assert consumer.wait(60) == 1
    last_line = get_log_path(member).read_text().splitlines()[-1]
    assert last_line.startswith("transactions[0] offset 40") and "amount" in last_line
    assert get_status(member)["transaction_count"] == 40
    with start_consumer(member, broker, "--skip-invalid"):
        wait_for_count(member, "transaction_count", 96)


def test_running_consumer_reads_all_of_a_recreated_topic(cluster):
    member, broker = cluster.members[0], RecreatingBroker()
    broker.publish_values(generate_transactions(20, seed=1))
    with start_consumer(member, broker) as consumer:
        wait_for_count(member, "transaction_count", 20)
        consumer.send_signal(signal.SIGSTOP)  # It must not see the topic while that is short.
        broker.recreate_topic()
        broker.publish_values(generate_transactions(100, seed=2))
        consumer.send_signal(signal.SIGCONT)
        wait_for_count(member, "transaction_count", 120)


def test_idle_consumer_refills_a_restored_learner_from_a_recreated_topic(cluster, tmp_path):
    member, broker = cluster.members[0], RecreatingBroker()
    broker.publish_values(generate_transactions(100, seed=1))
    with start_consumer(member, broker):
        wait_for_count(member, "transaction_count", 100)
    cluster.kill([0])
    image = shutil.copytree(member.data_directory, tmp_path / "image")
    cluster.start([0])
    cluster.wait_until_ready([0])
    broker.recreate_topic()
    broker.publish_values(generate_transactions(300, seed=2))
    with start_consumer(member, broker):
        wait_for_count(member, "transaction_count", 400)
        cluster.kill([0])
        shutil.rmtree(member.data_directory)
        shutil.copytree(image, member.data_directory)
        cluster.start([0])
        cluster.wait_until_ready([0])
        wait_for_count(member, "transaction_count", 400)


def test_consumers_of_two_topics_keep_separate_cursors(cluster):
    member, broker = cluster.members[0], Broker()
    broker.publish_values(generate_transactions(300, seed=1), "credit", partition_count=1)
    broker.publish_values(generate_transactions(100, seed=2), "debit", partition_count=1)

    def consume_topic(topic, last_offset, expected_count):
        with start_consumer(member, broker, "--transactions-topic", topic) as consumer:
            wait_for_count(member, "transaction_count", expected_count)
            wait_until(lambda: f"offset {last_offset}:" in get_log_path(member).read_text())
            consumer.terminate()
            assert consumer.wait(60) == 0

    for is_wiped in (False, True):
        if is_wiped:
            cluster.kill([0])
            shutil.rmtree(member.data_directory)
            cluster.start([0])
            cluster.wait_until_ready([0])
        consume_topic("credit", 299, 300)
        consume_topic("debit", 99, 400)


def test_rounded_id_stops_the_consumer(cluster):
    member, broker = cluster.members[0], Broker()
    [row] = generate_transactions(1, seed=1)
    broker.publish_values([json.dumps(row).replace('"t-1-0"', "1.23457E+14")])
    with start_consumer(member, broker) as consumer:
        assert consumer.wait(60) == 1
    assert "rounded" in get_log_path(member).read_text()


@pytest.mark.parametrize(
    "name", ["transactions", hashlib.sha256(b"'transactions'").hexdigest()[:16]]
)
def test_cursor_of_an_earlier_release_is_continued(cluster, name):
    member, broker = cluster.members[0], Broker()
    broker.publish_values(generate_transactions(100, seed=1), partition_count=1)
    with start_consumer(cluster.members[1], broker) as consumer:  # commits the group's offset
        wait_until(lambda: "offset 99:" in get_log_path(cluster.members[1]).read_text(), 90)
        broker.publish_values(generate_transactions(1, seed=2), partition_count=1)
        wait_for_count(cluster.members[1], "transaction_count", 101)
        consumer.terminate()
        assert consumer.wait(60) == 0
    with member.create_client() as client:
        client.put_batch(f"kafka-{name}-0", 0, generate_rows(1), "90")
    with start_consumer(member, broker):
        wait_until(lambda: "offset 100:" in get_log_path(member).read_text(), 90)
    assert get_status(member)["transaction_count"] == 12


def test_consumers_of_two_clusters_keep_separate_cursors(cluster):
    member, brokers = cluster.members[0], [Broker(), Broker()]
    for index in range(4):
        brokers[index % 2].publish_values(generate_transactions(100, seed=index), partition_count=1)
        with start_consumer(member, brokers[index % 2]) as consumer:
            line = f"offset {100 * (index // 2) + 99}:"
            wait_until(lambda line=line: line in get_log_path(member).read_text(), 90)
            consumer.terminate()
            assert consumer.wait(60) == 0
    status = get_status(member)
    assert (status["transaction_count"], status["duplicate_row_count"]) == (400, 0)


def test_settings_cannot_disable_the_commit_of_offsets(cluster):
    member, broker = cluster.members[0], Broker()
    settings = KAFKA_SETTINGS | {"enable.auto.commit": False, "auto.commit.interval.ms": 0}
    for index in range(2):
        broker.publish_values(generate_transactions(100, seed=index), partition_count=1)
        with start_consumer(member, broker, settings=settings) as consumer:
            line = f"offset {100 * index + 99}:"
            wait_until(lambda line=line: line in get_log_path(member).read_text(), 90)
            consumer.terminate()
            assert consumer.wait(60) == 0
    assert get_status(member)["duplicate_row_count"] == 0
