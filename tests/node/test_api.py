"""The contract of the member API, on real sockets."""

import csv
import gzip
import io
import json
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from unittest.mock import ANY

import numpy as np
import pytest

from meshwell.client import Client
from meshwell.features import BENCHMARK_FEATURES, MAX_BODY_BYTES, MAX_ROW_COUNT, RowEncoder
from meshwell.node.http_connection import (
    BODY_TIMEOUT_S,
    MAX_HEAD_BYTES,
    MAX_PIPELINED_REQUESTS,
)
from meshwell.node.http_server import MAX_CONNECTION_COUNT
from tests.node.support import (
    connect_api,
    encode_head,
    encode_request,
    encode_rows,
    expect_rounds_on_time,
    generate_columns,
    generate_rows,
    get_status,
    read_reply,
    run_cluster,
    send_request,
)
from tests.programs import find_program
from tests.waiting import wait_until

UNUSED_BATCH = "/v1/producers/unused/batches/0"
OTHER_FIELDS = {"is_fenced": False, "streamed_period_s": ANY}


@pytest.fixture(scope="module")
def member(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("api"), 2) as cluster:
        yield cluster.members[0]


@pytest.fixture
def unchanged_member(member):
    """Checks that the test's requests ingested nothing."""
    count = get_status(member)["transaction_count"]
    yield member
    assert get_status(member)["transaction_count"] == count
    producer = send_request(member, "GET", "/v1/producers/unused", member.tokens.ingest)
    assert producer.decode_json() == {"next_sequence": 0, "cursor": None, **OTHER_FIELDS}


def put_batch(member, target, body, **headers):
    target = f"/v1/producers/{target}"
    return send_request(member, "PUT", target, member.tokens.ingest, body, **headers)


def check_error(reply, status, code):
    assert (reply.status, reply.decode_json()["error"]) == (status, code)
    assert reply.decode_json()["message"]


def test_batch_is_applied_once_in_every_format(member):
    count = get_status(member)["transaction_count"]
    rows = generate_rows(50)
    text = io.StringIO()
    csv.writer(text).writerows([rows[0].keys(), *(row.values() for row in rows)])
    replies = [
        put_batch(member, "a%2Fb/batches/0?cursor=offset%3D7", json.dumps(rows).encode()),
        put_batch(member, "a%2Fb/batches/0", json.dumps(generate_columns(50)).encode()),
        put_batch(member, "a%2Fb/batches/0", text.getvalue().encode(), Content_Type="text/csv"),
    ]
    receipts = [reply.decode_json() for reply in replies]
    assert [receipt["next_sequence"] for receipt in receipts] == [1, 1, 1]
    assert [receipt["is_duplicate"] for receipt in receipts] == [False, True, True]
    assert get_status(member)["transaction_count"] == count + 50
    producer = send_request(member, "GET", "/v1/producers/a%2Fb", member.tokens.ingest)
    assert producer.decode_json() == {"next_sequence": 1, "cursor": "offset=7", **OTHER_FIELDS}


def test_gap_and_conflict_are_distinct(member):
    put_batch(member, "order/batches/0", encode_rows(5))
    for sequence, code in ((0, "content_conflict"), (5, "sequence_gap")):
        reply = put_batch(member, f"order/batches/{sequence}", encode_rows(5, seed=1))
        check_error(reply, 409, code)
        assert reply.decode_json()["next_sequence"] == 1


@pytest.mark.parametrize(
    ("convert_body", "status", "expected_text"),
    [
        (gzip.compress, 415, "gzip file"),
        (lambda body: b"PK\x03\x04" + body, 415, "ZIP or Excel file"),
        (lambda body: body.replace(b"}", b', "is_\\u0066raud": 1}'), 400, "appears twice"),
        (
            lambda _: b'{"amount":[%b0]}' % ((b"[" * 21 + b"]" * 21 + b",") * 740_000),
            400,
            "row 1, column 'amount'",
        ),
    ],
)
def test_refused_body_has_its_cause_named(unchanged_member, convert_body, status, expected_text):
    reply = put_batch(unchanged_member, "unused/batches/0", convert_body(encode_rows(1)))
    assert reply.status == status
    assert expected_text in reply.decode_json()["message"]


def test_invalid_value_is_named_and_never_logged(unchanged_member):
    rows = generate_rows(2000)
    rows[1500]["amount"] = "4111-secret"
    reply = put_batch(unchanged_member, "unused/batches/0", json.dumps(rows).encode())
    check_error(reply, 400, "invalid_input")
    assert all(part in reply.decode_json()["message"] for part in ("1501", "amount"))
    assert "secret" not in reply.decode_json()["message"]
    assert "4111-secret" not in unchanged_member.log_path.read_text()


@pytest.mark.parametrize("number", ["4111111111111111", "4111-1111-1111-1111"])
def test_no_response_or_log_line_repeats_a_card_number(unchanged_member, number):
    member, [row] = unchanged_member, generate_rows(1)
    header = ",".join(row)
    bodies = [
        json.dumps([{**row, "is_fraud": number}]),
        json.dumps([{**row, "hour": int(number.replace("-", ""))}]),
        json.dumps([{**row, "amount": f"card {number}"}]),
        json.dumps([{**row, "amount": [number]}]),
        json.dumps([{**row, "event_time": number}]),
        json.dumps([{number: 1}]),
        json.dumps([number]),
        json.dumps({"amount": number}),
        f'[{{"amount": {number}x',
        f"{number},a\n1,2\n",
        f"{header}\n{number}\n",
    ]
    replies = [
        put_batch(member, "unused/batches/0", body.encode(), Content_Type="") for body in bodies
    ]
    for target in ("?{}", "?kind={}", "?cursor={}" + "c" * 1_025, "x{}"):
        replies.append(put_batch(member, "unused/batches/0" + target.format(number), b"[]"))
    replies.append(put_batch(member, f"{number}%0A/batches/0", b"[]"))
    replies.append(put_batch(member, "unused/batches/0", b"[]", Content_Type=number))
    assert all(reply.status in (400, 415) for reply in replies)
    for text in [*(reply.body.decode() for reply in replies), member.log_path.read_text()]:
        assert number[:-4] not in text


def test_client_that_offers_http2_is_served_in_http1(member):
    command = [find_program("curl"), "--silent", "--noproxy", "*", "--http2", "--request", "PUT"]
    command += ["--header", f"Authorization: Bearer {member.tokens.ingest}", "--data-binary", "@-"]
    url = f"{member.api_url}/v1/producers/curl/batches/0"
    output = subprocess.check_output([*command, url], input=encode_rows(3, seed=7))
    assert json.loads(output)["next_sequence"] == 1


@pytest.mark.parametrize("body", [b"", b"[", b"7", b"[7]", b"\xff\xfe", b"[" * 10**6, b'[{"a":1}]'])
def test_malformed_body_is_refused(unchanged_member, body):
    reply = put_batch(unchanged_member, "unused/batches/0", body)
    assert reply.status in (400, 413)


@pytest.mark.parametrize(
    "target",
    [
        "unused/batches/-1",
        "unused/batches/1e3",
        "unused/batches/" + "9" * 19,
        "unused/batches/0?localonly=true",
        "unused/batches/0?local_only=yes",
        "unused/batches/0?local_only=true&local_only=false",
        "unused/batches/0?cursor=%ff",
        "unused/batches/0?cursor=" + "c" * 1025,
        "%ff/batches/0",
        "a%0Ab/batches/0",
        "p" * 129 + "/batches/0",
    ],
    ids=lambda target: target[:50],
)
def test_invalid_url_is_refused(unchanged_member, target):
    check_error(put_batch(unchanged_member, target, encode_rows(3)), 400, "invalid_request")


@pytest.mark.parametrize("headers", [{"Content_Type": "image/png"}, {"Content_Encoding": "gzip"}])
def test_unsupported_media_type_is_refused(unchanged_member, headers):
    reply = put_batch(unchanged_member, "unused/batches/0", encode_rows(3), **headers)
    check_error(reply, 415, "unsupported_media_type")


@pytest.mark.parametrize(
    ("method", "target", "scope"),
    [
        ("PUT", UNUSED_BATCH, "ingest"),
        ("GET", "/v1/producers/unused", "ingest"),
        ("DELETE", "/v1/producers/unused/fence", "ingest"),
        ("DELETE", "/v1/fence", "ingest"),
        ("POST", "/v1/score", "score"),
        ("GET", "/v1/snapshot", "monitor"),
        ("GET", "/v1/status", "monitor"),
        ("GET", "/metrics", "monitor"),
    ],
)
def test_endpoint_requires_the_token_of_its_scope(unchanged_member, method, target, scope):
    member = unchanged_member
    body = encode_rows(3) if method in ("PUT", "POST") else b""
    for token in (None, "", getattr(member.tokens, scope)[:-1], "é"):
        check_error(send_request(member, method, target, token, body), 401, "unauthorized")
    for other_scope in {"ingest", "score", "monitor"} - {scope}:
        token = getattr(member.tokens, other_scope)
        check_error(send_request(member, method, target, token, body), 403, "forbidden")


def test_features_are_served_to_every_scope(member):
    check_error(send_request(member, "GET", "/v1/features", "wrong"), 401, "unauthorized")
    for scope in ("ingest", "score", "monitor"):
        with Client(member.api_url, **{f"{scope}_token": getattr(member.tokens, scope)}) as client:
            assert client.get_features() == BENCHMARK_FEATURES


def test_public_endpoints_unknown_paths_and_methods(member):
    for target in ("/healthz", "/readyz"):
        assert send_request(member, "GET", target).decode_json() == {}
    assert send_request(member, "GET", "/").headers["Content-Type"].startswith("text/html")
    check_error(send_request(member, "GET", "/v1/unknown"), 404, "not_found")
    assert send_request(member, "GET", "/v1/score").headers["Allow"] == "POST"
    check_error(send_request(member, "GET", "/healthz", body=b"x"), 400, "invalid_request")


def test_snapshot_scores_follow_from_the_snapshot(member):
    columns = generate_columns(10_000)
    indexes = RowEncoder(BENCHMARK_FEATURES).encode_columns(columns).indexes
    del columns["is_fraud"]
    body = json.dumps(columns).encode()

    def fetch_same_round():
        scores = send_request(member, "POST", "/v1/score?model=snapshot", member.tokens.score, body)
        snapshot = send_request(member, "GET", "/v1/snapshot", member.tokens.monitor)
        pair = scores.decode_json(), snapshot.decode_json()
        return pair[0]["round"] == pair[1]["round"] and pair

    scores, snapshot = wait_until(fetch_same_round)
    assert snapshot["feature_spec_hash"] == BENCHMARK_FEATURES.compute_hash()
    logits = np.array(snapshot["parameters"])[indexes].sum(axis=1)
    np.testing.assert_allclose(scores["probabilities"], 1 / (1 + np.exp(-logits)), rtol=1e-5)


def test_snapshot_encodings_agree(member):
    def fetch_same_round():
        numbers = send_request(member, "GET", "/v1/snapshot", member.tokens.monitor).decode_json()
        snapshot = member.create_client().get_snapshot()
        return numbers["round"] == snapshot.round and (numbers, snapshot)

    numbers, snapshot = wait_until(fetch_same_round)
    assert numbers["parameters"] == snapshot.parameters.tolist()


def test_explanation_is_offered_for_both_models(member):
    def score_rows(query):
        return send_request(member, "POST", f"/v1/score?{query}", member.tokens.score, body)

    body = encode_rows(2)
    contributions = score_rows("model=snapshot&explain=3").decode_json()["contributions"]
    assert [len(row) for row in contributions] == [3, 3]
    assert [len(row) for row in score_rows("explain=2").decode_json()["contributions"]] == [2, 2]


@pytest.mark.parametrize(
    ("scope", "body_bytes", "status"),
    [("score", MAX_BODY_BYTES, 403), ("ingest", MAX_BODY_BYTES + 1, 413), ("ingest", 10**18, 413)],
)
def test_refusal_precedes_the_body(unchanged_member, scope, body_bytes, status):
    token = getattr(unchanged_member.tokens, scope)
    with connect_api(unchanged_member) as connection:
        connection.sendall(encode_head("PUT", UNUSED_BATCH, token, Content_Length=body_bytes))
        assert read_reply(connection).status == status


def test_refusal_reaches_a_client_that_sends_its_whole_body_first(unchanged_member):
    reply = put_batch(unchanged_member, "unused/batches/0", bytes(MAX_BODY_BYTES + 1))
    check_error(reply, 413, "too_large")


def test_too_many_rows_are_refused(unchanged_member):
    body = json.dumps(generate_columns(MAX_ROW_COUNT + 1)).encode()
    check_error(put_batch(unchanged_member, "unused/batches/0", body), 413, "too_large")


def test_chunked_body_after_100_continue_sent_byte_by_byte(member):
    body = encode_rows(2)
    head = encode_head(
        "PUT",
        "/v1/producers/chunked/batches/0",
        member.tokens.ingest,
        Transfer_Encoding="chunked",
        Expect="100-continue",
    )
    chunks = b"".join(b"%x\r\n%s\r\n" % (len(part), part) for part in (body[:99], body[99:], b""))
    with connect_api(member) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for data, status in ((head, 100), (chunks, 200)):
            for index in range(len(data)):
                connection.sendall(data[index : index + 1])
            assert read_reply(connection).status == status


def test_oversized_chunked_body_is_refused(unchanged_member):
    token = unchanged_member.tokens.ingest
    with connect_api(unchanged_member) as connection:
        connection.sendall(encode_head("PUT", UNUSED_BATCH, token, Transfer_Encoding="chunked"))
        connection.sendall(b"%x\r\n" % 2**40 + bytes(MAX_BODY_BYTES + 1))
        check_error(read_reply(connection), 413, "too_large")


def test_truncated_body_changes_nothing(unchanged_member):
    request = encode_request("PUT", UNUSED_BATCH, unchanged_member.tokens.ingest, encode_rows(3))
    with connect_api(unchanged_member) as connection:
        connection.sendall(request[:-1])
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(1) == b""


def test_pipelined_requests_are_answered_in_order_after_half_close(member):
    token = member.tokens.ingest
    requests = [
        encode_request("PUT", f"/v1/producers/pipe/batches/{sequence}", token, encode_rows(2))
        for sequence in range(5)
    ]
    requests.insert(2, encode_request("PUT", UNUSED_BATCH, "wrong", encode_rows(2)))
    with connect_api(member) as connection:
        connection.sendall(b"".join(requests))
        connection.shutdown(socket.SHUT_WR)
        replies = [read_reply(connection).decode_json() for _ in requests]
    assert [reply.get("next_sequence") for reply in replies] == [1, 2, None, 3, 4, 5]


def test_pipeline_depth_is_limited(member):
    with connect_api(member) as connection:
        connection.sendall(encode_head("GET", "/healthz") * (MAX_PIPELINED_REQUESTS + 8))
        statuses = [read_reply(connection).status for _ in range(MAX_PIPELINED_REQUESTS + 1)]
    assert statuses == [200] * MAX_PIPELINED_REQUESTS + [429]


@pytest.mark.parametrize(
    ("data", "status"),
    [
        (b"\x16\x03\x01\x02\x00\x01", 400),
        (encode_head("POST", "/v1/score", Content_Length="-1"), 400),
        (encode_head("POST", "/v1/score", Content_Length=3, Transfer_Encoding="chunked"), 400),
        (encode_head("CONNECT", "localhost:1"), 400),
        (encode_head("GET", "/" + "a" * MAX_HEAD_BYTES), 431),
        (encode_head("GET", "/healthz", Padding="a" * MAX_HEAD_BYTES), 431),
        (b"GET /healthz HTTP/1.1\r\nUnfinished: " + b"a" * MAX_HEAD_BYTES, 431),
        (b"GET /healthz HTTP/1.0\r\n\r\n", 200),
    ],
    ids=range(8),
)
def test_unusual_http_gets_a_response_and_a_closed_connection(member, data, status):
    with connect_api(member) as connection:
        connection.sendall(data)
        assert read_reply(connection).status == status
        assert connection.recv(1) == b""


@pytest.mark.parametrize("sent_bytes", [0, MAX_BODY_BYTES - 1])
def test_stalled_uploads_do_not_block_their_scope(member, sent_bytes):
    head = encode_head("PUT", UNUSED_BATCH, member.tokens.ingest, Content_Length=MAX_BODY_BYTES)
    with connect_api(member) as first, connect_api(member) as second:
        for connection in (first, second):
            connection.sendall(head + bytes(sent_bytes))
        with member.create_client() as client:
            producer = client.create_producer(f"stall-{sent_bytes}", BODY_TIMEOUT_S / 2)
            producer.send(generate_rows(3))
        assert sent_bytes or producer.retry_count == 0


def test_slow_clients_time_out_and_do_not_displace_authenticated_ones(member):
    status_request = encode_head("GET", "/v1/status", member.tokens.monitor)
    with ExitStack() as stack:
        authenticated = stack.enter_context(connect_api(member))
        authenticated.sendall(status_request)
        read_reply(authenticated)
        for _ in range(MAX_CONNECTION_COUNT + 20):
            slow = stack.enter_context(connect_api(member))
            slow.sendall(b"GET /healthz HTTP/1.1\r\n")
        assert get_status(member)["round"] > 0
        assert slow.recv(1) == b""
        authenticated.sendall(status_request)
        assert read_reply(authenticated).status == 200


def test_large_batches_delay_neither_rounds_nor_scoring(member):
    body, row = encode_rows(MAX_ROW_COUNT), encode_rows(1)
    is_done = threading.Event()

    def send_batches(producer_id):
        sequence = 0
        while not is_done.is_set():
            reply = put_batch(member, f"{producer_id}/batches/{sequence}", body)
            assert reply.status in (200, 429)
            sequence += reply.status == 200
        return sequence

    count = get_status(member)["transaction_count"]
    with ThreadPoolExecutor(4) as pool:
        futures = [pool.submit(send_batches, f"large-{index}") for index in range(4)]
        try:
            with expect_rounds_on_time(member):
                for _ in range(200):
                    reply = send_request(member, "POST", "/v1/score", member.tokens.score, row)
                    assert reply.status == 200
        finally:
            is_done.set()
    batch_count = sum(future.result() for future in futures)
    assert batch_count > 0
    assert get_status(member)["transaction_count"] == count + batch_count * MAX_ROW_COUNT
