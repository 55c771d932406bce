"""The clients' connections. Unlike `httpx.Client`, they use no proxy named in the environment.

Requests wait here and not in httpx's pool, where the cost of waiting is quadratic, each wait has a
timeout of its own, and a cancelled request can keep its connection. So each transport has one
request at a time, and is discarded unless that request completes. A transport error also discards
the idle ones: a firewall that has dropped one connection's state has usually dropped all.
"""

import asyncio
import contextlib
import os
import socket
import ssl
import threading
import time
from collections.abc import AsyncIterator, Iterator

import httpx

CONNECTION_POOL_SIZE = 8
# The learner closes an idle connection after 120 s.
CONNECTION_LIMITS = httpx.Limits(keepalive_expiry=100.0)
UPLOAD_CHUNK_BYTES = 1 << 16
TCP_NOTSENT_LOWAT = 25  # Python builds for an old glibc lack this constant.
# The timeout of a response starts when the kernel has the last byte, so it must keep few unsent.
SOCKET_OPTIONS = [(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, UPLOAD_CHUNK_BYTES)]


class ChunkedStream(httpx.SyncByteStream, httpx.AsyncByteStream):
    """A request's body. The write timeout applies to each chunk, so a slow upload continues."""

    def __init__(self, data: bytes) -> None:
        self._data = data

    def __iter__(self) -> Iterator[bytes]:
        for start in range(0, len(self._data), UPLOAD_CHUNK_BYTES):
            yield self._data[start : start + UPLOAD_CHUNK_BYTES]

    async def __aiter__(self) -> AsyncIterator[bytes]:
        for chunk in self:
            yield chunk


def _reduce_timeouts(request: httpx.Request, start_s: float) -> None:
    """Deduct the time since `start_s` from the timeout of each socket operation."""
    if (timeout_s := request.extensions["timeout"]["pool"]) is None:
        return
    if (remaining_s := start_s + timeout_s - time.monotonic()) <= 0:
        raise httpx.PoolTimeout("no free connection")
    request.extensions["timeout"] = httpx.Timeout(remaining_s, pool=timeout_s).as_dict()


class ConnectionPool:
    def __init__(self, tls_context: ssl.SSLContext) -> None:
        self._tls_context, self._is_closed = tls_context, False
        self._reset_connections()

    def send_request(self, request: httpx.Request) -> httpx.Response:
        if self._process_id != os.getpid():  # An inherited socket has other processes' responses.
            self._reset_connections()
        start_s = time.monotonic()
        if not self._semaphore.acquire(timeout=request.extensions["timeout"]["pool"]):
            raise httpx.PoolTimeout("no free connection")
        try:
            _reduce_timeouts(request, start_s)
            return self._exchange_messages(request)
        finally:
            self._semaphore.release()

    def close(self) -> None:
        """Close the idle connections, and each other one when its request ends."""
        self._is_closed = True
        self._close_idle_transports()

    def _exchange_messages(self, request: httpx.Request) -> httpx.Response:
        try:
            transport = self._idle_transports.pop()
        except IndexError:
            transport = httpx.HTTPTransport(
                self._tls_context, limits=CONNECTION_LIMITS, socket_options=SOCKET_OPTIONS
            )
        try:
            response = transport.handle_request(request)
            response.read()
        except BaseException as error:
            transport.close()
            if isinstance(error, httpx.TransportError):
                self._close_idle_transports()
            raise
        self._idle_transports.append(transport)
        if self._is_closed:
            self._close_idle_transports()
        return response

    def _close_idle_transports(self) -> None:
        with contextlib.suppress(IndexError):  # Other threads take transports too.
            while True:
                self._idle_transports.pop().close()

    def _reset_connections(self) -> None:
        self._idle_transports: list[httpx.HTTPTransport] = []
        self._semaphore = threading.Semaphore(CONNECTION_POOL_SIZE)
        self._process_id = os.getpid()


class AsyncConnectionPool:
    """Its connections belong to the event loop that first uses it."""

    def __init__(self, tls_context: ssl.SSLContext) -> None:
        self._tls_context = tls_context
        self._idle_transports: list[httpx.AsyncHTTPTransport] = []
        self._semaphore = asyncio.Semaphore(CONNECTION_POOL_SIZE)
        self._is_closed = False

    async def send_request(self, request: httpx.Request) -> httpx.Response:
        start_s = time.monotonic()
        try:
            async with asyncio.timeout(request.extensions["timeout"]["pool"]):
                await self._semaphore.acquire()
        except TimeoutError:
            raise httpx.PoolTimeout("no free connection") from None
        try:
            _reduce_timeouts(request, start_s)
            return await self._exchange_messages(request)
        finally:
            self._semaphore.release()

    async def close(self) -> None:
        """Close the idle connections, and each other one when its request ends."""
        self._is_closed = True
        await self._close_idle_transports()

    async def _close_idle_transports(self) -> None:
        while self._idle_transports:
            await self._idle_transports.pop().aclose()

    async def _exchange_messages(self, request: httpx.Request) -> httpx.Response:
        if self._idle_transports:
            transport = self._idle_transports.pop()
        else:
            transport = httpx.AsyncHTTPTransport(
                self._tls_context, limits=CONNECTION_LIMITS, socket_options=SOCKET_OPTIONS
            )
        try:
            response = await transport.handle_async_request(request)
            await response.aread()
        except BaseException as error:
            await transport.aclose()
            if isinstance(error, httpx.TransportError):
                await self._close_idle_transports()
            raise
        self._idle_transports.append(transport)
        if self._is_closed:
            await self._close_idle_transports()
        return response
