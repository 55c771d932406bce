"""The asyncio client."""

import asyncio
import functools
import weakref
from collections import deque
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from inspect import CORO_CREATED, getcoroutinestate
from types import MethodType
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar, cast

import httpx

from meshwell.client.calls import DEFAULT_RETRY_TIMEOUT_S, Call
from meshwell.client.connections import AsyncConnectionPool
from meshwell.client.endpoints import Endpoints
from meshwell.client.producer import ProducerCalls

P = ParamSpec("P")
T = TypeVar("T")

MAX_START_STEP_COUNT = 32  # of the event loop. Each `wait_for` or task delays a start by one.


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
    async def run_method(self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await _run_call(create_call(self, *args, **kwargs), self._pools.get_value())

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


@dataclass(eq=False)
class _Turn:
    """The position of a producer's call among the others."""

    record_unsent: Callable[[], None]
    is_ordered: bool  # False for a batch without a cursor, which may pass earlier calls.
    get_coroutine: Callable[[], Coroutine[Any, Any, Any] | None] = lambda: None
    waiting_loop: asyncio.AbstractEventLoop | None = None  # while its coroutine waits
    is_queued: bool = True

    def can_start(self) -> bool:
        coroutine = self.get_coroutine()
        return coroutine is not None and getcoroutinestate(coroutine) == CORO_CREATED


class _ProducerMethod(Generic[P, T]):
    """Takes a turn when it is called: a coroutine that is cancelled before its start runs no code.

    It has the attributes of a coroutine function, by which frameworks decide to await a result.
    """

    __code__, __defaults__, __kwdefaults__ = _run_call.__code__, None, None

    def __init__(
        self,
        create_call: Callable[Concatenate[Any, P], Call[T]],
        record_unsent: Callable[..., None] = lambda *_, **__: None,
        is_ordered: Callable[..., bool] = lambda *_, **__: True,
    ) -> None:
        functools.update_wrapper(self, create_call)
        self._create_call, self._record_unsent = create_call, record_unsent
        self._is_ordered = is_ordered

    def __get__(self, producer: object, _: type) -> Callable[P, Coroutine[Any, Any, T]]:
        method: Callable[..., Any] = self if producer is None else MethodType(self, producer)
        return method

    def __call__(
        self, producer: "AsyncProducer", /, *args: P.args, **kwargs: P.kwargs
    ) -> Coroutine[Any, Any, T]:
        call = self._create_call(producer, *args, **kwargs)
        record_unsent = functools.partial(self._record_unsent, producer, *args, **kwargs)
        producer._turns.append(turn := _Turn(record_unsent, self._is_ordered(*args, **kwargs)))
        turn.get_coroutine = weakref.ref(coroutine := producer._execute_call(call, turn))
        return coroutine


def _has_cursor(batch: object, cursor: str | None = None, *_: object, **__: object) -> bool:
    return cursor is not None


class AsyncProducer(ProducerCalls):
    """Sends numbered batches. Concurrent calls run one at a time, in the order of the calls."""

    resume = _ProducerMethod(ProducerCalls._resume)
    send = _ProducerMethod(ProducerCalls._send, ProducerCalls._record_unsent_batch, _has_cursor)
    send_records = _ProducerMethod(
        ProducerCalls._send_records, ProducerCalls._record_unsent_records
    )
    send_backlog = _ProducerMethod(
        ProducerCalls._send_backlog, ProducerCalls._record_unsent_backlog
    )
    remove_fence = _ProducerMethod(ProducerCalls._remove_fence)

    def __init__(self, client: AsyncClient, producer_id: str, retry_timeout_s: float) -> None:
        super().__init__(client, producer_id, retry_timeout_s)
        self._pools, self._locks = client._pools, _LoopLocal(asyncio.Lock)
        self._turns: deque[_Turn] = deque()

    def _get_caller(self) -> object:
        return asyncio.current_task()

    async def _execute_call(self, call: Call[T], turn: _Turn) -> T:
        turn.waiting_loop, step_count = asyncio.get_running_loop(), 0
        if not turn.is_queued:
            self._turns.append(turn)
        try:
            while True:
                async with self._locks.get_value():
                    self._record_unsent_turns(
                        turn.is_ordered and step_count >= MAX_START_STEP_COUNT
                    )
                    if self._turns[0] is turn or not turn.is_ordered:
                        self._turns.remove(turn)
                        return await _run_call(call, self._pools.get_value())
                step_count += 1
                await asyncio.sleep(0)
        finally:
            turn.waiting_loop = None

    def _record_unsent_turns(self, is_start_overdue: bool) -> None:
        """Remove the leading turns that nobody waits for. Their batches count as failed."""
        while (turn := self._turns[0]).waiting_loop is not asyncio.get_running_loop():
            if turn.can_start() and not is_start_overdue:
                return
            turn.record_unsent()
            self._turns.popleft().is_queued = False
