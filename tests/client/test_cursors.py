"""Under random faults, no cursor passes a row that the learner lacks, and producers finish."""

import asyncio
import contextlib
import functools
import inspect
import random
import socket
import threading
import time
from collections import deque
from types import SimpleNamespace

import pyarrow
import pytest

from meshwell.client import (
    ApiError,
    AsyncClient,
    Body,
    Client,
    ClientError,
    InvalidBatchError,
    SequenceError,
)
from tests.client import test_client
from tests.client.fake_learner import FakeLearner

get_result = test_client.get_result

URL, BATCH_COUNT, MAX_ATTEMPT_COUNT = "http://127.0.0.1:1", 12, 2_000
UNENCODABLE_BATCH = {"time": pyarrow.array([10**15], pyarrow.timestamp("s", "UTC"))}


class Rig:
    def __init__(self, seed, client_type, invalid_probability):
        self.rng = rng = random.Random(seed)
        self.learner, self.client = FakeLearner(rng), client_type(URL, ingest_token="i")
        self.client._transport = self.learner
        pool = SimpleNamespace(send_request=self._send_request)
        self.client._pools = SimpleNamespace(get_value=lambda: pool)
        self.valid_indexes = [x for x in range(BATCH_COUNT) if rng.random() >= invalid_probability]
        invalid_batches = [[{"is_invalid": 1}], UNENCODABLE_BATCH]
        self.items = [
            ([{"x": x}] if x in self.valid_indexes else rng.choice(invalid_batches), str(x + 1))
            for x in range(BATCH_COUNT)
        ]

    async def _send_request(self, request):
        await self.run_steps()
        response = self.learner.send_request(request)
        await self.run_steps()
        return response

    async def run_steps(self):
        for _ in range(self.rng.randrange(3)):
            await asyncio.sleep(0)

    async def create_producer(self):
        producer = await self.run_call(lambda: self.client.create_producer("p", 0), 0)
        self.learner.failure_probability = 0.1
        return producer

    async def run_call(self, create_call, cancel_probability=0.3):
        """Each call has its own task, as under `wait_for`."""
        if not asyncio.iscoroutine(result := create_call()):
            return result
        task = asyncio.create_task(result)
        if self.rng.random() < cancel_probability:
            await self.run_steps()
            task.cancel()
        return await task

    def check_rows(self, cursor=None):
        """The learner has each valid row before its cursor, once and in order, and no other."""
        end = int(cursor or self.learner.get_cursor("p") or 0)
        indexes = [row["x"] for row in self.learner.list_rows()]
        assert indexes == [index for index in self.valid_indexes if index < end]

    def restore_randomly(self):
        if self.rng.random() < 0.1:
            self.rng.choice([self.learner.create_backup, self.learner.restore_backup])()

    async def resume_producer(self, producer):
        for _ in range(MAX_ATTEMPT_COUNT):
            with contextlib.suppress(ClientError, asyncio.CancelledError):
                await self.run_call(producer.resume)
                break
        return deque(self.items[int(producer.cursor or 0) :])


@pytest.mark.parametrize("client_type", [Client, AsyncClient])
def test_backlog_delivers_each_valid_row_once(client_type):
    async def send_backlog(rig):
        producer, backlog = await rig.create_producer(), deque(rig.items)
        for _ in range(MAX_ATTEMPT_COUNT):
            try:
                await rig.run_call(lambda backlog=backlog: producer.send_backlog(backlog, 3))
                break
            except SequenceError:
                backlog = await rig.resume_producer(producer)
            except (ApiError, InvalidBatchError):
                backlog.popleft()
            except (ClientError, asyncio.CancelledError):
                pass
            rig.check_rows()
            if len(backlog) > 6 and rig.valid_indexes[-1:] == [BATCH_COUNT - 1]:
                rig.restore_randomly()  # A later batch then reveals the restore.
        rig.check_rows(BATCH_COUNT)

    for seed in range(300):
        asyncio.run(send_backlog(Rig(seed, client_type, 0.2)))


@pytest.mark.parametrize("is_resumed", [False, True])
def test_concurrent_sends_deliver_each_row_once(is_resumed):
    async def send_batches(rig):
        producer, items = await rig.create_producer(), rig.items
        for _ in range(MAX_ATTEMPT_COUNT):
            calls = [producer.send(*item) for item in list(items)[:4]]
            tasks = {x: asyncio.create_task(x) for x in rig.rng.sample(calls, len(calls))}
            for task in tasks.values():
                if rig.rng.random() < 0.2:
                    await rig.run_steps()
                    task.cancel()
            await asyncio.gather(*tasks.values(), return_exceptions=True)
            rig.check_rows()
            if is_resumed:
                rig.restore_randomly()
            items = rig.items[int(producer.cursor or 0) :]
            if not (items := await rig.resume_producer(producer) if is_resumed else items):
                break
        rig.check_rows(BATCH_COUNT)

    for seed in range(200):
        asyncio.run(send_batches(Rig(seed, AsyncClient, 0)))


def test_methods_are_coroutine_functions():
    producer = asyncio.run(Rig(0, AsyncClient, 0).client.create_producer("p"))
    for name in ("send", "send_records", "send_backlog", "resume", "remove_fence"):
        assert inspect.iscoroutinefunction(method := getattr(producer, name))
        assert inspect.iscoroutinefunction(functools.partial(method))
    assert list(inspect.signature(producer.send).parameters)[:2] == ["batch", "cursor"]


def test_batches_without_a_cursor_may_be_awaited_in_any_order():
    async def send_batches(rig):
        producer = await rig.client.create_producer("p")
        calls = [producer.send(batch) for batch, _ in rig.items]
        for call in rig.rng.sample(calls, len(calls)):
            await call
        assert sorted(row["x"] for row in rig.learner.list_rows()) == rig.valid_indexes

    asyncio.run(send_batches(Rig(0, AsyncClient, 0)))


def test_call_that_is_awaited_late_is_not_passed():
    async def send_batches(rig):
        producer = await rig.client.create_producer("p")
        first_call = producer.send(*rig.items[0])
        with pytest.raises(ClientError, match="an earlier one failed"):
            await producer.send(*rig.items[1])
        await first_call
        await producer.send(*rig.items[1])
        rig.check_rows(2)

    asyncio.run(send_batches(Rig(0, AsyncClient, 0)))


@pytest.mark.parametrize("client_type", [Client, AsyncClient])
def test_upload_that_progresses_outlasts_the_timeout(client_type, get_result):
    """The body takes over 10 s, and the socket's default buffer would take most of it at once."""
    body_bytes, read_bytes = 3_200_000, 16_000

    def read_slowly():
        with listener.accept()[0] as connection, connection.makefile("rb") as file:
            while file.readline().strip():
                pass
            for _ in range(body_bytes // read_bytes):
                file.read(read_bytes)
                time.sleep(0.05)
            body = b'{"probabilities":[],"round":1}'
            connection.sendall(
                b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)
            )

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        threading.Thread(target=read_slowly, daemon=True).start()
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        client = client_type(url, score_token="s", timeout_s=5)
        assert get_result(client.score(Body(b" " * body_bytes))).round == 1
        get_result(client.close())
