"""Large bodies leave the event loop to other requests."""

import asyncio
import socket
import time
from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import uvloop

from meshwell.core import BatchResult, Outcome
from meshwell.features import BENCHMARK_FEATURES
from meshwell.node.api import MIN_BULK_BODY_BYTES, MemberApi
from meshwell.node.http_connection import HttpConnection
from meshwell.node.http_messages import Request, RequestHead, Response, Route, Target
from meshwell.node.http_server import HttpServer
from tests.node.support import encode_rows

UPLOAD_COUNT, BODY_BYTES = 8, 4 << 20


def test_an_iteration_reads_from_each_upload_at_most_one_large_chunk(monkeypatch):
    iteration, read_counts, bodies = 0, Counter(), []
    data_received = HttpConnection.data_received

    def count_read(connection, data):
        read_counts[iteration, connection] += len(data) >= 1 << 16
        data_received(connection, data)

    def record_body(request, respond):
        bodies.append(request.body)
        respond(Response(b""))

    def send_body(address, index):
        with socket.create_connection(address, timeout=60) as client:
            head = b"PUT / HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % BODY_BYTES
            client.sendall(head + bytes([index]) * BODY_BYTES)
            return client.recv(12)

    async def serve_uploads(listener):
        nonlocal iteration
        head = RequestHead(Target(Route(b"PUT", "/", "", None, None, record_body), [], {}, ""))
        server = HttpServer(lambda _: head, lambda *_: None)
        acceptor = asyncio.create_task(server.accept_connections(listener, None))
        address = listener.getsockname()
        uploads = asyncio.gather(
            *(asyncio.to_thread(send_body, address, index) for index in range(UPLOAD_COUNT))
        )
        while not uploads.done():
            iteration += 1
            await asyncio.sleep(0)
        acceptor.cancel()
        return uploads.result()

    monkeypatch.setattr(HttpConnection, "data_received", count_read)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        assert uvloop.run(serve_uploads(listener)) == [b"HTTP/1.1 200"] * UPLOAD_COUNT
    assert sorted(bodies) == [bytes([index]) * BODY_BYTES for index in range(UPLOAD_COUNT)]
    assert max(read_counts.values()) == 1


def test_overloading_body_is_refused_before_it_is_parsed():
    learner = SimpleNamespace(check_room=lambda *_: BatchResult(Outcome.OVERLOADED, 0, False))
    api = MemberApi(learner, BENCHMARK_FEATURES, None, None, lambda: None, *[None] * 4)
    route, responses = api.create_routes()[0], []
    target = Target(route, ["producer", "0"], {}, "application/json")
    for size in MIN_BULK_BODY_BYTES, MIN_BULK_BODY_BYTES + 1:
        route.schedule_request(Request(target, 0, bytes(size)), responses.append)
    assert [response.status for response in responses] == [400, 429]


@pytest.mark.parametrize(("pause_s", "statuses"), [(0, []), (2 * 86_400, [503])])
def test_no_batch_gets_the_arrival_time_of_a_round_before_a_long_pause(pause_s, statuses):
    learner = Mock(next_deadline_s=time.monotonic() - pause_s, evaluation_interval=2)
    api = MemberApi(learner, BENCHMARK_FEATURES, Mock(), None, lambda: None, *[None] * 4)
    route, responses = api.create_routes()[0], []
    target = Target(route, ["producer", "1"], {}, "application/json")
    route.schedule_request(Request(target, 0, encode_rows(1)), responses.append)
    assert [response.status for response in responses] == statuses
    assert learner.submit_batch.called == (not statuses)
