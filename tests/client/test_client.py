"""Both clients against a scripted server from the standard library."""

import asyncio
import inspect
import json
import threading
import time
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

import msgspec
import numpy as np
import pandas
import polars
import pyarrow
import pytest
import uvloop

from meshwell.client import (
    ApiError,
    AsyncClient,
    Body,
    Client,
    ClientError,
    RowCounts,
    SequenceError,
    TransportError,
    encode_body,
)
from meshwell.features import MAX_BODY_BYTES, InvalidInputError
from tests.features import samples

NEW_PRODUCER = (200, {"next_sequence": 0, "cursor": None, "is_fenced": False})
TOKENS = {"ingest_token": "i", "score_token": "s", "monitor_token": "m"}


def create_receipt(next_sequence, is_duplicate=False):
    return 200, {
        "next_sequence": next_sequence,
        "is_duplicate": is_duplicate,
        "is_fenced": False,
        "late_row_count": next_sequence,
    }


class ScriptedHandler(BaseHTTPRequestHandler):
    """Plays (status, body, options) entries in order. A status of None drops the connection."""

    protocol_version = "HTTP/1.1"

    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.command, self.path, self.headers["Authorization"], body))
        self.server.client_ports.add(self.client_address[1])
        status, response, options = (*self.server.script.pop(0), {})[:3]
        if "wait_for" in options:
            options["wait_for"].wait(30)
        self.close_connection = status is None or "close" in options
        if status is not None:
            data = response if isinstance(response, bytes) else json.dumps(response).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(data)))
            if "retry_after" in options:
                self.send_header("Retry-After", options["retry_after"])
            self.end_headers()
            self.wfile.write(data)

    do_GET = do_PUT = do_POST = do_DELETE = handle_request  # noqa: N815


@pytest.fixture
def server():
    with ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler) as server:
        server.script, server.requests, server.client_ports = [], [], set()
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


@pytest.fixture
def get_result():
    """Return a function that gives the result of a blocking or an asyncio call."""
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        yield lambda value: runner.run(value) if inspect.iscoroutine(value) else value


@pytest.fixture(params=[Client, AsyncClient])
def client(request, server, get_result):
    client = request.param(server.url, **TOKENS)
    yield client
    get_result(client.close())


def test_scores_and_status_may_lack_a_round(client, server, get_result):
    server.script = [(200, {"probabilities": [0.25], "round": None}), (200, {"round": None})]
    scores = get_result(client.score([{"x": 1}]))
    assert (scores.probabilities, scores.round) == ([0.25], None)
    assert get_result(client.get_status()) == {"round": None}


def test_requests_use_their_scope_and_share_one_connection(client, server, get_result):
    server.script = [
        create_receipt(4),
        (200, {"probabilities": [0.25], "round": 7}),
        (200, {"round": 7, "parameters": "AACAPwAAIEA=", "feature_spec_hash": "h"}),
        (200, {"state": "active"}),
        (200, b"metric 1\n"),
        (200, {}),
        (503, {}),
    ]
    cursor = "a b&c=\r\n+é"
    receipt = get_result(
        client.put_batch("p/1", 3, {"x": np.array([1, 2])}, cursor, local_only=True)
    )
    assert receipt.next_sequence == 4
    assert get_result(client.score([{"x": np.int8(1)}], "snapshot")).probabilities == [0.25]
    assert get_result(client.get_snapshot()).parameters.tolist() == [1, 2.5]
    assert get_result(client.get_status()) == {"state": "active"}
    assert get_result(client.get_metrics()) == "metric 1\n"
    get_result(client.remove_fence("p"))
    assert not get_result(client.is_ready())

    _, target, token, body = server.requests[0]
    assert urlsplit(target).path == "/v1/producers/p%2F1/batches/3"
    assert parse_qs(urlsplit(target).query) == {"cursor": [cursor], "local_only": ["true"]}
    assert (token, body) == ("Bearer i", b'{"x":[1,2]}')
    assert server.requests[1:] == [
        ("POST", "/v1/score?model=snapshot", "Bearer s", b'[{"x":1}]'),
        ("GET", "/v1/snapshot?encoding=base64", "Bearer m", b""),
        ("GET", "/v1/status", "Bearer m", b""),
        ("GET", "/metrics", "Bearer m", b""),
        ("DELETE", "/v1/producers/p/fence", "Bearer i", b""),
        ("GET", "/readyz", None, b""),
    ]
    assert len(server.client_ports) == 1


def test_producer_resends_identical_bytes_and_honors_retry_after(client, server, get_result):
    server.script = [
        (200, {"next_sequence": 5, "cursor": "c5", "is_fenced": False}),
        (None, None),
        (None, None),
        (429, {"error": "overloaded"}, {"retry_after": "1"}),
        (502, b"<html>"),
        create_receipt(6, is_duplicate=True),
    ]
    producer = get_result(client.create_producer("p"))
    assert (producer.next_sequence, producer.cursor) == (5, "c5")
    start_s = time.monotonic()
    assert get_result(producer.send([{"x": 1}], "c6")).is_duplicate
    assert time.monotonic() - start_s >= 1
    assert len(set(server.requests[1:])) == 1
    assert (producer.next_sequence, producer.cursor, producer.retry_count) == (6, "c6", 3)


@pytest.mark.parametrize(
    ("response", "error_type"),
    [
        ((400, {"error": "invalid_input", "message": "row 3"}), ApiError),
        ((409, {"error": "sequence_gap", "message": "row 3", "next_sequence": 2}), SequenceError),
        ((503, {"error": "overloaded", "message": "row 3"}, {"retry_after": "900"}), ApiError),
    ],
)
def test_refused_batch_does_not_advance_the_producer(
    client, server, get_result, response, error_type
):
    server.script = [NEW_PRODUCER, response]
    producer = get_result(client.create_producer("p"))
    with pytest.raises(error_type, match="row 3") as caught:
        get_result(producer.send([{"x": 1}], "c"))
    assert (caught.value.status, caught.value.code) == (response[0], response[1]["error"])
    assert (producer.next_sequence, producer.cursor, producer.retry_count) == (0, None, 0)


def test_producer_does_not_jump_to_the_sequence_of_a_second_process(client, server, get_result):
    server.script = [NEW_PRODUCER, create_receipt(9, is_duplicate=True)]
    producer = get_result(client.create_producer("p"))
    get_result(producer.send([{"x": 1}]))
    assert producer.next_sequence == 1


def test_closed_idle_connection_is_reopened(client, server, get_result):
    server.script = [(200, {"round": 1}, {"close": True}), (200, {"round": 2})]
    assert [get_result(client.get_status())["round"] for _ in range(2)] == [1, 2]


@pytest.mark.parametrize("client_type", [Client, AsyncClient])
def test_late_response_does_not_answer_the_next_request(client_type, server, get_result):
    timed_out = threading.Event()
    server.script = [(200, {"round": 1}, {"wait_for": timed_out}), (200, {"round": 2})]
    client = client_type(server.url, **TOKENS, timeout_s=1.5)
    with pytest.raises(TransportError, match="timed out"):
        get_result(client.get_status())
    timed_out.set()
    assert get_result(client.get_status()) == {"round": 2}
    get_result(client.close())


def test_records_are_batched_with_the_last_cursor_and_their_kind(client, server, get_result):
    server.script = [NEW_PRODUCER, *map(create_receipt, (1, 2, 3))]
    producer = get_result(client.create_producer(".."))
    records = (({"x": index}, f"c{index}") for index in range(5))
    totals = get_result(producer.send_records(records, 2, kind="fraud_reports"))
    assert totals == RowCounts(late_row_count=6)
    assert [(target, len(json.loads(body))) for _, target, _, body in server.requests[1:]] == [
        (f"/v1/producers/%2E%2E/batches/{sequence}?cursor={cursor}&kind=fraud_reports", row_count)
        for sequence, cursor, row_count in [(0, "c1", 2), (1, "c3", 2), (2, "c4", 1)]
    ]


def test_proxy_in_the_environment_is_not_used(client, server, get_result, monkeypatch):
    for name in ("http_proxy", "all_proxy"):
        monkeypatch.setenv(name, server.url)  # A proxy would receive an absolute URL.
    monkeypatch.setenv("no_proxy", "")
    server.script = [(200, {})]
    get_result(client.get_status())
    assert server.requests[0][1] == "/v1/status"


def test_invalid_requests_are_refused_before_any_is_sent(server):
    client = Client(server.url, ingest_token="i")
    for call, message in [
        (client.get_status, "requires monitor_token"),
        (lambda: Client(server.url, score_token="s\n"), "score_token must contain only"),
        (lambda: Client(server.url.removeprefix("http://")), "must have the form"),
        (lambda: Client("http://learner.invalid:7401"), "unencrypted"),
        (lambda: Client(server.url, ca_path=__file__), "no PEM certificate"),
        (lambda: Client(server.url + "x"), "is not valid"),
        (lambda: client.put_batch("p", 0, Body(b"", "a\r\nb")), "content_type must contain only"),
        (lambda: client.put_batch("p", 0, Body(bytes(MAX_BODY_BYTES + 1))), "the limit is"),
        (lambda: encode_body([{"x": object()}]), "type object"),
    ]:
        with pytest.raises(ClientError, match=message):
            call()
    assert server.requests == []


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, np.float32("nan")])
def test_non_finite_value_reaches_the_learner_and_is_refused(value):
    rows = [{**samples.ROW, "mcc": None}, {**samples.ROW, "amount": value}]
    columns = samples.convert_to_columns(rows)
    for batch in (rows, columns, columns | {"amount": np.array(columns["amount"])}):
        with pytest.raises(InvalidInputError, match=r"row 2, column 'amount'.*finite"):
            samples.encode_body(encode_body(batch).data)


def test_none_and_masked_values_are_sent_as_missing():
    amounts = np.ma.masked_invalid([np.nan, 2.0])
    body = encode_body({"amount": amounts, "name": [None, "é"]})
    assert json.loads(body.data) == {"amount": [None, 2.0], "name": [None, "é"]}


@pytest.mark.parametrize(
    "create_column",
    [
        pyarrow.array,
        lambda values: pyarrow.chunked_array([values]),
        polars.Series,
        pandas.array,
        lambda values: pandas.Series(pandas.array(values)),
        lambda values: list(pandas.array(values)),
    ],
)
@pytest.mark.parametrize("value", [2**60 + 1, 1.5, True, "é", datetime(2026, 3, 1, 9, tzinfo=UTC)])
def test_column_of_any_library_keeps_its_values_and_nulls(create_column, value):
    body = encode_body({"x": create_column([value, None])})
    column_type = dict[str, list[type(value) | None]]
    assert msgspec.json.decode(body.data, type=column_type) == {"x": [value, None]}


def test_integer_column_that_pandas_read_as_floats_keeps_its_nulls():
    body = encode_body({"mcc": pandas.Series([742, None])})
    assert json.loads(body.data) == {"mcc": [742, None]}
