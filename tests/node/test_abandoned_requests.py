"""Requests that wait for a stalled disk, and whose clients have left, lock out nothing else."""

import contextlib
import functools
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from meshwell.features import MAX_BODY_BYTES
from meshwell.node.http_server import MAX_CONNECTION_COUNT
from meshwell.node.model_history import ModelHistory
from meshwell.node.served_models import HISTORY_FILE_NAME
from meshwell_testbed.bench.instrumentation import delay_syncs
from tests.node.support import (
    connect_api,
    encode_request,
    encode_rows,
    generate_rows,
    run_cluster,
    send_request,
)
from tests.waiting import wait_until


def stall_while_present(path, member):
    def wait_for_disk():
        while path.exists():
            time.sleep(0.05)
        return 0.0

    def open_transaction(history, open_now=ModelHistory._open_transaction):
        wait_for_disk()
        return open_now(history)

    delay_syncs(wait_for_disk)
    ModelHistory._open_transaction = open_transaction


@pytest.mark.usefixtures("export_test_modules")
@pytest.mark.parametrize("is_abandoned", [True, False])
def test_scores_health_and_replicas_continue_whatever_waits_for_the_disk(tmp_path, is_abandoned):
    path, body = tmp_path / "stall", encode_rows(1)
    hook = functools.partial(stall_while_present, path)
    with (
        run_cluster(tmp_path / "cluster", 1, learner_hook=hook) as cluster,
        contextlib.ExitStack() as stack,
    ):
        tokens = (member := cluster.members[0]).tokens
        score = functools.partial(send_request, member, "POST", "/v1/score", tokens.score)
        model_id = score(body).decode_json()["model_id"]
        stack.callback(path.unlink)
        path.touch()
        past_score = "POST", f"/v1/score?model={model_id}", tokens.score
        requests = [(*past_score, body.ljust(MAX_BODY_BYTES))] * 2
        for index in range(MAX_CONNECTION_COUNT):
            requests += [
                ("PUT", f"/v1/producers/p{index}/batches/0", tokens.ingest, body),
                ("GET", "/v1/models", tokens.score),
                ("PUT", f"/v1/pin/{model_id}", tokens.ingest),
                ("GET", "/v1/local-model?max_age_s=0&encoding=base64", tokens.score),
                (*past_score, body),
            ]
        connections = []
        for request in requests:
            connections.append(connection := stack.enter_context(connect_api(member)))
            connection.sendall(encode_request(*request, Connection="close"))
            if is_abandoned:
                connection.close()
            connections = [item for item in connections[-100:] if not close_if_answered(item)]
        assert score(body).status == 200
        for target in ("/healthz", "/v1/status", "/v1/features"):
            assert send_request(member, "GET", target, tokens.monitor).status == 200
        export = "GET", "/v1/local-model?max_age_s=0", tokens.score
        wait_until(lambda: send_request(member, *export).status == 200)


def close_if_answered(connection):
    """Keeps the test within the default limit of 1,024 descriptors."""
    with contextlib.suppress(BlockingIOError):
        if connection.fileno() >= 0:
            connection.setblocking(False)
            connection.recv(1)
        connection.close()
    return connection.fileno() < 0


def test_open_reader_of_the_history_delays_no_export(tmp_path):
    with run_cluster(tmp_path, 1) as cluster, cluster.members[0].create_client() as client:
        client.get_local_model(0)
        cluster.stop()
        (path,) = tmp_path.rglob(HISTORY_FILE_NAME)
        with contextlib.closing(sqlite3.connect(path)) as reader:
            reader.execute("SELECT count(*) FROM models").fetchall()
            cluster.start()
            cluster.wait_until_ready()
            client.put_batch("p", 0, generate_rows(100))
            with ThreadPoolExecutor(4) as pool:  # as from four replicas
                (model_id,) = {x.model_id for x in pool.map(client.get_local_model, [0] * 4)}
            warnings = client.get_status()["warnings"]
            assert any("database is locked" in warning["message"] for warning in warnings)
        assert model_id in [model.model_id for model in client.list_models().models]
