"""The API's limits refuse only what they state, and leave room for other requests."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from meshwell.node.http_connection import WRITE_TIMEOUT_S
from meshwell.node.http_messages import Response
from meshwell.node.http_server import MAX_CONNECTION_COUNT
from meshwell.node.jobs import MAX_JOB_COUNT, JobQueue
from tests.node.test_http_parsing import CHUNKED_HEAD, MAX_CHUNK_COUNT, Server
from tests.node.test_scheduling import run_loop_until


def create_request(handle_request):
    return SimpleNamespace(
        target=SimpleNamespace(route=SimpleNamespace(handle_request=handle_request))
    )


def test_requests_that_wait_for_the_disk_leave_connections_for_other_scopes():
    queue, responders, responses = JobQueue(lambda: None, None), [], []
    request = create_request(lambda _, respond: responders.append(respond))
    for _ in range(2):
        for _ in range(MAX_CONNECTION_COUNT):
            queue.schedule_request(request, responses.append)
        assert MAX_JOB_COUNT < len(responders) <= MAX_CONNECTION_COUNT - 2 * MAX_JOB_COUNT
        assert responses[-1].status == 429
        while responders:
            responders.pop()(Response(b""))


def test_few_long_jobs_hold_memory_and_a_short_one_passes_them():
    held_buffers, held_counts, bodies = [], [], []

    def run_long_job(_, respond):
        held_buffers.append(object())
        try:
            for _ in range(20):
                held_counts.append(len(held_buffers))
                yield
            respond(Response(b"long"))
        finally:
            held_buffers.pop()

    async def run_requests():
        queue = JobQueue(lambda: None, None)
        handlers = [run_long_job] * 60 + [lambda _, respond: respond(Response(b"short"))]
        for handler in handlers:
            queue.schedule_request(create_request(handler), lambda item: bodies.append(item.body))
        await run_loop_until(lambda: len(bodies) == len(handlers))

    asyncio.run(run_requests())
    assert max(held_counts) <= 5
    assert bodies == [b"short"] + [b"long"] * 60


@pytest.mark.parametrize("is_chunked", [False, True])
def test_body_is_accepted_in_any_number_of_reads(is_chunked):
    body = b"xy" * MAX_CHUNK_COUNT
    data = b"PUT / HTTP/1.1\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)
    if is_chunked:
        data = CHUNKED_HEAD + b"2\r\nxy\r\n" * MAX_CHUNK_COUNT + b"0\r\n\r\n"
    server = Server()
    for value in data:
        server.connection.data_received(bytes([value]))
    assert server.statuses == [200] and server.requests[0][-1] == body


@pytest.mark.parametrize("next_input", [b"", b"PUT / HTTP/1.1\r\nContent-Length: 2\r\n\r\nx"])
def test_write_timeout_ends_once_the_response_is_read(next_input):
    async def send_request():
        connection = Server().connection
        connection._transport.write = lambda _: connection.pause_writing()
        connection.data_received(b"PUT / HTTP/1.1\r\n\r\n" + next_input)
        assert connection.deadline_s <= time.monotonic() + WRITE_TIMEOUT_S
        connection.resume_writing()
        assert connection.deadline_s > time.monotonic() + WRITE_TIMEOUT_S

    asyncio.run(send_request())
