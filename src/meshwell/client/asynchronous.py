"""The asyncio client."""

import asyncio
import functools
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar, cast

import httpx

from meshwell.client.calls import DEFAULT_RETRY_TIMEOUT_S, Call
from meshwell.client.connections import AsyncConnectionPool
from meshwell.client.endpoints import Endpoints
from meshwell.client.producer import ProducerCalls

P = ParamSpec("P")
T = TypeVar("T")


class _LoopLocal(Generic[T]):
    """One value per event loop, because a connection or a lock is usable only in its own."""

    def __init__(self, create_value: Callable[[], T]) -> None:
        self._create_value = create_value
        self._values: dict[asyncio.AbstractEventLoop, T] = {}

    def get_value(self) -> T:
        if (loop := asyncio.get_running_loop()) not in self._values:
            for closed_loop in [other for other in list(self._values) if other.is_closed()]:
                self._values.pop(closed_loop, None)
            self._values[loop] = self._create_value()
        return self._values[loop]


def _create_method(
    create_call: Callable[Concatenate[Any, P], Call[T]],
) -> Callable[Concatenate[Any, P], Coroutine[Any, Any, T]]:
    @functools.wraps(create_call)
    async def run_method(
        self: "AsyncClient | AsyncProducer", /, *args: P.args, **kwargs: P.kwargs
    ) -> T:
        return await self._execute_call(create_call(self, *args, **kwargs))

    return run_method


async def _run_call(call: Call[T], transport: AsyncConnectionPool) -> T:
    try:
        step = next(call)
        while True:
            if not isinstance(step, httpx.Request):
                await asyncio.sleep(step)
                step = next(call)
                continue
            try:
                response = await transport.send_request(step)
            except httpx.TransportError as error:
                step = call.throw(error)
            else:
                step = call.send(response)
    except StopIteration as stop:
        return cast(T, stop.value)
    finally:
        call.close()


class AsyncClient(Endpoints):
    """`Client` with coroutines for methods. Concurrent calls use separate connections."""

    put_batch = _create_method(Endpoints._put_batch)
    check_reports = _create_method(Endpoints._check_reports)
    get_producer = _create_method(Endpoints._get_producer)
    remove_fence = _create_method(Endpoints._remove_fence)
    score = _create_method(Endpoints._score)
    get_snapshot = _create_method(Endpoints._get_snapshot)
    get_local_model = _create_method(Endpoints._get_local_model)
    list_models = _create_method(Endpoints._list_models)
    pin_model = _create_method(Endpoints._pin_model)
    unpin_model = _create_method(Endpoints._unpin_model)
    get_features = _create_method(Endpoints._get_features)
    get_local_columns = _create_method(Endpoints._get_local_columns)
    get_status = _create_method(Endpoints._get_status)
    get_quality = _create_method(Endpoints._get_quality)
    get_metrics = _create_method(Endpoints._get_metrics)
    is_ready = _create_method(Endpoints._is_ready)

    async def _execute_call(self, call: Call[T]) -> T:
        return await _run_call(call, self._pools.get_value())

    @functools.cached_property
    def _pools(self) -> _LoopLocal[AsyncConnectionPool]:
        return _LoopLocal(functools.partial(AsyncConnectionPool, self._tls_context))

    async def create_producer(
        self, producer_id: str, retry_timeout_s: float = DEFAULT_RETRY_TIMEOUT_S
    ) -> "AsyncProducer":
        producer = AsyncProducer(self, producer_id, retry_timeout_s)
        await producer.resume()
        return producer

    async def close(self) -> None:
        await self._pools.get_value().close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


class AsyncProducer(ProducerCalls):
    """Sends numbered batches. Concurrent calls run one at a time, in order."""

    resume = _create_method(ProducerCalls._resume)
    send = _create_method(ProducerCalls._send)
    send_records = _create_method(ProducerCalls._send_records)
    send_backlog = _create_method(ProducerCalls._send_backlog)
    remove_fence = _create_method(ProducerCalls._remove_fence)

    def __init__(self, client: AsyncClient, producer_id: str, retry_timeout_s: float) -> None:
        super().__init__(client, producer_id, retry_timeout_s)
        self._pools, self._locks = client._pools, _LoopLocal(asyncio.Lock)

    def _get_caller(self) -> object:
        return asyncio.current_task()

    async def _execute_call(self, call: Call[T]) -> T:
        lock = self._locks.get_value()
        with self._record_failure(None):  # The cancelled call may have had rows.
            await lock.acquire()
        try:
            return await _run_call(call, self._pools.get_value())
        finally:
            lock.release()
