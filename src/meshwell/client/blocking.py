"""The blocking client."""

import functools
import time
from collections.abc import Callable
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, cast

import httpx

from meshwell.client.calls import DEFAULT_RETRY_TIMEOUT_S, Call
from meshwell.client.connections import ConnectionPool
from meshwell.client.endpoints import Endpoints
from meshwell.client.producer import ProducerCalls

P = ParamSpec("P")
T = TypeVar("T")


def _create_method(
    create_call: Callable[Concatenate[Any, P], Call[T]],
) -> Callable[Concatenate[Any, P], T]:
    @functools.wraps(create_call)
    def run_method(self: "Client | Producer", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return _run_call(create_call(self, *args, **kwargs), self._transport)

    return run_method


def _run_call(call: Call[T], transport: ConnectionPool) -> T:
    try:
        step = next(call)
        while True:
            if not isinstance(step, httpx.Request):
                time.sleep(step)
                step = next(call)
                continue
            try:
                response = transport.send_request(step)
            except httpx.TransportError as error:
                step = call.throw(error)
            else:
                step = call.send(response)
    except StopIteration as stop:
        return cast(T, stop.value)
    finally:
        call.close()


class Client(Endpoints):
    """Keep-alive connections to one learner, opened on first use."""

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
    def _transport(self) -> ConnectionPool:
        return ConnectionPool(self._tls_context)

    def create_producer(
        self, producer_id: str, retry_timeout_s: float = DEFAULT_RETRY_TIMEOUT_S
    ) -> "Producer":
        """Return a producer that continues after the last batch in the learner's log."""
        producer = Producer(self, producer_id, retry_timeout_s)
        producer.resume()
        return producer

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Producer(ProducerCalls):
    """Sends numbered batches. Use it from one thread at a time."""

    resume = _create_method(ProducerCalls._resume)
    send = _create_method(ProducerCalls._send)
    send_records = _create_method(ProducerCalls._send_records)
    send_backlog = _create_method(ProducerCalls._send_backlog)
    remove_fence = _create_method(ProducerCalls._remove_fence)

    def __init__(self, client: Client, producer_id: str, retry_timeout_s: float) -> None:
        super().__init__(client, producer_id, retry_timeout_s)
        self._transport = client._transport
