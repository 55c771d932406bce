"""A running learner names colliding values, and reads `unused_keys`."""

from pathlib import Path

import pytest

from meshwell.client import ApiError
from meshwell.config.member_edits import update_member_file
from meshwell.features import BENCHMARK_FEATURES
from meshwell_testbed.cluster import Cluster, ClusterSettings

ROW = dict.fromkeys(BENCHMARK_FEATURES.column_names) | {"amount": 5, "is_fraud": 0}


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    settings = ClusterSettings(declared_rates=(1_500.0,) * 2)
    with Cluster(tmp_path_factory.mktemp("cluster"), settings) as cluster:
        update_member_file(Path(cluster.members[0].config), {"unused_keys": ["card_token"]})
        cluster.start()
        cluster.wait_until_ready()
        with cluster.members[0].create_client() as member_client:
            yield member_client


def list_messages(client):
    return [x["message"] for x in client.get_status()["warnings"] if x["subject"] == "features"]


def test_status_names_values_of_different_batches_that_share_a_parameter(client):
    producer = client.create_producer("codes")
    for code in ("match", "MATCH", "Y"):
        producer.send([ROW | {"avs_result": code}])
    assert list_messages(client) == []
    producer.send([ROW | {"avs_result": "mismatch"}])
    [message] = list_messages(client)
    assert "'avs_result'" in message and "'match' and 'mismatch'" in message


def test_row_that_omits_a_feature_may_have_only_declared_keys(client):
    assert client.score([{"mcc": 5411, "card_token": "a", "transaction_id": "b"}]).probabilities
    with pytest.raises(ApiError, match="unknown key 'amt'"):
        client.score([{"mcc": 5411, "card_token": "a", "amt": 5}])
