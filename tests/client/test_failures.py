"""Failed, cancelled and concurrent calls lose no rows and no connections."""

import asyncio
import json
import random
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pandas
import pyarrow
import pytest

from meshwell.client import (
    ApiError,
    AsyncClient,
    Client,
    ClientError,
    InvalidBatchError,
    TransportError,
    encode_body,
)
from tests.client import test_client
from tests.client.test_client import NEW_PRODUCER, TOKENS, create_receipt

server, client, get_result = test_client.server, test_client.client, test_client.get_result


def send_batch(producer, index):
    return producer.send([{"x": index}], str(index))


def list_sent_indexes(server):
    return [json.loads(body)[0]["x"] for method, _, _, body in server.requests if method == "PUT"]


@pytest.mark.parametrize("status", [400, 401, 409, 503])
def test_queued_batches_do_not_pass_a_failed_one(server, status):
    async def send_batches():
        async with AsyncClient(server.url, **TOKENS) as client:
            producer = await client.create_producer("p", retry_timeout_s=0)
            calls = [send_batch(producer, index) for index in range(3)]
            errors = await asyncio.gather(*calls, return_exceptions=True)
            assert list(map(type, errors)) == [ApiError, ClientError, ClientError]
            assert producer.cursor is None
            await asyncio.gather(*(send_batch(producer, index) for index in range(3)))

    server.script = [NEW_PRODUCER, (status, {}), *map(create_receipt, (1, 2, 3))]
    asyncio.run(send_batches())
    assert list_sent_indexes(server) == [0, 0, 1, 2]


@pytest.mark.parametrize("cancelled_index", [0, 1])
def test_queued_batches_do_not_pass_a_cancelled_one(server, cancelled_index):
    async def send_batches():
        async with AsyncClient(server.url, **TOKENS) as client:
            producer = await client.create_producer("p")
            tasks = [asyncio.create_task(send_batch(producer, index)) for index in range(3)]
            await asyncio.sleep(0)
            tasks[cancelled_index].cancel()
            return await asyncio.gather(*tasks, return_exceptions=True)

    server.script = [NEW_PRODUCER, *map(create_receipt, (1, 2, 3))]
    assert type(asyncio.run(send_batches())[2]) is ClientError
    assert 2 not in list_sent_indexes(server)


def test_other_batch_needs_a_resume_after_a_failure(client, server, get_result):
    server.script = [NEW_PRODUCER, (503, {}), NEW_PRODUCER, create_receipt(1)]
    producer = get_result(client.create_producer("p", retry_timeout_s=0))
    with pytest.raises(ApiError):
        get_result(send_batch(producer, 0))
    with pytest.raises(ClientError, match="an earlier one failed"):
        get_result(send_batch(producer, 1))
    get_result(producer.resume())
    get_result(send_batch(producer, 2))
    assert list_sent_indexes(server) == [0, 2]


@pytest.mark.parametrize("error_index", range(5))
def test_records_before_an_error_of_their_source_are_sent(server, error_index):
    lines = [json.dumps([{"x": index}, str(index)]) for index in range(5)]
    lines.insert(error_index, "{")
    server.script = [NEW_PRODUCER, *map(create_receipt, (1, 2, 3))]
    with Client(server.url, **TOKENS) as client:
        producer, records = client.create_producer("p"), map(json.loads, lines)
        with pytest.raises(json.JSONDecodeError):
            producer.send_records(records, 3)
        assert producer.cursor == (str(error_index - 1) if error_index else None)
        producer.send_records(records, 3)
    rows = [row for *_, body in server.requests[1:] for row in json.loads(body)]
    assert rows == [{"x": index} for index in range(5)]


def test_records_without_a_cursor_are_neither_sent_nor_passed_after_a_source_error(server):
    server.script = [NEW_PRODUCER]
    records = map(json.loads, ['[{"x": 0}, null]', "{", '[{"x": 1}, "1"]'])
    with Client(server.url, **TOKENS) as client:
        producer = client.create_producer("p")
        for error_type in (json.JSONDecodeError, ClientError):
            with pytest.raises(error_type):
                producer.send_records(records)
    assert list_sent_indexes(server) == []


def test_task_that_got_the_refusal_may_replace_an_invalid_batch(server):
    async def send_batches():
        async with AsyncClient(server.url, **TOKENS) as client:
            producer = await client.create_producer("p")
            with pytest.raises(ApiError):
                await send_batch(producer, 0)
            await send_batch(producer, 1)

    server.script = [NEW_PRODUCER, (400, {}), create_receipt(1)]
    asyncio.run(send_batches())
    assert list_sent_indexes(server) == [0, 1]


@pytest.mark.parametrize("client_type", [Client, AsyncClient])
def test_wait_for_a_connection_counts_toward_the_timeout(client_type):
    """With a timeout for each of 30 turns on the connections, the calls would take 30 s."""

    async def gather_errors():
        return await asyncio.gather(
            *(client.get_status() for _ in range(240)), return_exceptions=True
        )

    with socket.create_server(("127.0.0.1", 0), backlog=512) as listener:
        client = client_type(f"http://127.0.0.1:{listener.getsockname()[1]}", **TOKENS, timeout_s=1)
        start_s = time.monotonic()
        if client_type is AsyncClient:
            errors = asyncio.run(gather_errors())
        else:
            with ThreadPoolExecutor(240) as pool:
                futures = [pool.submit(client.get_status) for _ in range(240)]
            errors = [future.exception() for future in futures]
    assert set(map(type, errors)) == {TransportError}
    assert time.monotonic() - start_s < 15


def test_cancellation_at_any_step_frees_the_connection():
    async def answer_requests(reader, writer):
        try:
            while await reader.readuntil(b"\r\n\r\n"):
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
        except (asyncio.IncompleteReadError, ConnectionError):
            writer.close()

    async def cancel_calls():
        rng = random.Random(0)
        listener = await asyncio.start_server(answer_requests, "127.0.0.1", 0)
        url = f"http://127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        async with AsyncClient(url, **TOKENS) as client:
            for _ in range(200):
                tasks = [asyncio.create_task(client.get_status()) for _ in range(30)]
                for task in tasks:
                    for _ in range(rng.randrange(3)):
                        await asyncio.sleep(0)
                    task.cancel()
                await asyncio.wait(tasks, timeout=20)
            status = await asyncio.wait_for(client.get_status(), 20)
        listener.close()
        return status

    assert asyncio.run(cancel_calls()) == {}


def test_full_list_of_unmatched_reports_is_no_sequence_error(client, server, get_result):
    server.script = [(409, {"error": "too_many_unmatched_reports", "next_sequence": 0})]
    with pytest.raises(ApiError) as error:
        get_result(client.put_batch("reports", 0, [], kind="fraud_reports"))
    assert type(error.value) is ApiError


def test_check_reports_retries_only_on_request(client, server, get_result):
    check = 200, {"known_row_count": 1, "changed_rows": {}}
    server.script = [(503, {}), (503, {}), check]
    with pytest.raises(ApiError):
        get_result(client.check_reports([]))
    assert get_result(client.check_reports([], retry_timeout_s=60)).known_row_count == 1


@pytest.mark.parametrize(
    "create_column",
    [
        lambda values: pyarrow.array(values).dictionary_encode(),
        lambda values: pyarrow.chunked_array([values]).dictionary_encode(),
        lambda values: pyarrow.chunked_array([values]).dictionary_encode("encode"),
        lambda values: pyarrow.table(pandas.DataFrame({"x": pandas.Categorical(values)}))["x"],
        lambda values: pandas.Series(values, dtype="category"),
    ],
)
@pytest.mark.parametrize("values", [[7995, None, 5411], [None, 1.5, 2.5], ["a", "b", None]])
def test_dictionary_column_keeps_its_nulls(create_column, values):
    assert json.loads(encode_body({"x": create_column(values)}).data) == {"x": values}


def test_rounded_float32_is_refused_in_any_layout():
    values = np.array([123_456_789], np.float32)
    for batch in (
        {"x": values},
        {"x": pandas.Series(values)},
        {"x": list(values)},
        [{"x": values[0]}],
    ):
        with pytest.raises(InvalidBatchError, match="float32"):
            encode_body(batch)
    assert encode_body({"x": np.array([12.5], np.float32)}).data == b'{"x":[12.5]}'


FORKING_PROGRAM = """
import os, sys
from meshwell.client import Client
client = Client(sys.argv[1], monitor_token="m")
client.get_status()
if os.fork():
    os.wait()
client.get_status()
"""


def test_forked_process_uses_its_own_connection(server):
    server.script = [(200, {})] * 3
    subprocess.run([sys.executable, "-c", FORKING_PROGRAM, server.url], check=True)
    assert (len(server.requests), len(server.client_ports)) == (3, 2)


@pytest.mark.parametrize("cursor", [None, "7"])
def test_any_task_may_correct_an_invalid_batch_under_its_cursor(client, server, get_result, cursor):
    server.script = [NEW_PRODUCER, (400, {}), create_receipt(1)]
    producer = get_result(client.create_producer("p"))
    for value, error_type in [(object(), InvalidBatchError), (0, ApiError)]:
        with pytest.raises(error_type):
            get_result(producer.send([{"x": value}], cursor))
    get_result(producer.send([{"x": 1}], cursor))
    assert list_sent_indexes(server) == [0, 1]


@pytest.mark.parametrize("client_type", [Client, AsyncClient])
def test_retry_takes_a_new_connection_when_all_idle_ones_are_stale(client_type, get_result):
    """Like a firewall that has lost its state, the server drops a connection at its next use."""
    barrier, is_state_lost = threading.Barrier(8), threading.Event()

    class Handler(BaseHTTPRequestHandler):
        protocol_version, is_early = "HTTP/1.1", False

        def do_GET(self):
            if not is_state_lost.is_set():
                self.is_early = True
                barrier.wait(30)
            elif self.is_early:
                self.close_connection = True
                return
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")

    async def fill_pool():
        get_status = client.get_status
        if client_type is Client:
            get_status = partial(asyncio.get_running_loop().run_in_executor, pool, get_status)
        await asyncio.gather(*(get_status() for _ in range(8)))

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server, ThreadPoolExecutor(9) as pool:
        pool.submit(server.serve_forever, 0.01)
        client = client_type(f"http://127.0.0.1:{server.server_port}", **TOKENS)
        try:
            get_result(fill_pool())
            is_state_lost.set()
            assert [get_result(client.get_status()) for _ in range(8)] == [{}] * 8
        finally:
            get_result(client.close())
            server.shutdown()


@pytest.mark.filterwarnings("ignore::ResourceWarning")  # of the closed loops' connections
def test_client_and_producer_work_in_successive_event_loops(server):
    async def send_batches(start):
        await asyncio.gather(*(send_batch(producer, start + index) for index in range(3)))

    server.script = [NEW_PRODUCER, *map(create_receipt, range(1, 10))]
    client = AsyncClient(server.url, **TOKENS)
    producer = asyncio.run(client.create_producer("p"))
    for start in (0, 3, 6):
        asyncio.run(send_batches(start))
    asyncio.run(client.close())
    assert list_sent_indexes(server) == list(range(9))
