"""One id is one transaction: in every Python type, with one content, and of one kind."""

import json

import numpy as np
import pytest

from meshwell.client import ApiError, InvalidBatchError
from meshwell.client.messages import encode_body
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.node.support import generate_rows


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    settings = ClusterSettings(declared_rates=(1500.0,))
    with Cluster(tmp_path_factory.mktemp("identity") / "cluster", settings) as cluster:
        cluster.start()
        with cluster.members[0].create_client() as client:
            yield client


def create_transactions(prefix, row_count=20):
    return [
        {**row, "is_fraud": None, "amount": 5, "transaction_id": f"{prefix}{index}"}
        for index, row in enumerate(generate_rows(row_count))
    ]


@pytest.mark.parametrize(("kind", "changed_count"), [("transactions", 5), ("fraud_reports", 0)])
def test_a_known_id_with_other_features_is_reported(client, kind, changed_count, caplog):
    """A report takes the features of its transaction."""
    producer, rows = client.create_producer(kind), create_transactions(kind)
    assert producer.send(rows, kind="transactions").changed_row_count == 0
    if kind == "fraud_reports":
        rows = [row | {"reported_at": 1.8e9} for row in rows]
    assert producer.send(rows[:10], kind=kind).changed_row_count == 0
    assert not caplog.records
    rows[15:] = [row | {"amount": 500} for row in rows[15:]]
    assert producer.send(rows, kind=kind).changed_row_count == changed_count
    assert ("5 rows have a known transaction_id" in caplog.text) == bool(changed_count)


def test_a_report_time_is_refused_in_transactions(client):
    producer, [row] = client.create_producer("report-time"), create_transactions("r", 1)
    for value in (1.8e9, "2027-01-01T00:00:00Z"):
        with pytest.raises(ApiError, match=r"reported_at.*use kind 'fraud_reports'"):
            producer.send([row | {"reported_at": value}], kind="transactions")
    assert producer.send([row | {"reported_at": None}], kind="transactions").next_sequence == 1


@pytest.mark.parametrize("convert", [bytes, bytearray, memoryview, np.bytes_])
def test_bytes_are_sent_as_text(convert):
    value = convert("é7".encode())
    assert json.loads(encode_body([{"x": value}]).data) == [{"x": "é7"}]
    assert json.loads(encode_body({"x": [value]}).data) == {"x": ["é7"]}
    assert json.loads(encode_body({"x": np.array([b"a7"])}).data) == {"x": ["a7"]}


@pytest.mark.parametrize("value", ["a\ud83d", "\\\udc00", b"\xff\x00"])
def test_invalid_text_is_refused_only_where_it_is_read(client, value):
    producer, [row] = client.create_producer("text"), create_transactions("s", 1)
    producer.send([row | {"memo": value, "\ud83d": 1}], kind="transactions")
    for name in ("transaction_id", "merchant_id"):
        with pytest.raises(ApiError, match=name):
            producer.send([row | {name: value}], kind="transactions")


def test_a_batch_without_a_json_form_has_its_own_error():
    with pytest.raises(InvalidBatchError):
        encode_body([{"amount": object()}])
