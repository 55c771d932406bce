"""The set of member API connections: its size limit and its timeouts."""

import asyncio
import contextlib
import socket
import ssl
import time
from collections import defaultdict
from collections.abc import Callable

from meshwell.node.http_connection import HEAD_TIMEOUT_S, ConnectionHooks, HttpConnection
from meshwell.node.http_exchange import BodyBudget
from meshwell.node.http_messages import HeadRouter

MAX_CONNECTION_COUNT = 512
MIN_HANDSHAKE_COUNT = 128  # Handshakes may also use every free slot of MAX_CONNECTION_COUNT.
ACCEPT_RETRY_DELAY_S = 0.1


class HttpServer:
    def __init__(
        self,
        route_head: HeadRouter,
        observe_request: Callable[[str, int, float], None],
    ) -> None:
        self._connections: set[HttpConnection] = set()
        self._hooks = ConnectionHooks(
            route_head,
            observe_request,
            self._add_connection,
            self._connections.discard,
            defaultdict(BodyBudget),
            self._pause_upload,
        )
        self._paused_uploads: dict[HttpConnection, float] = {}  # With their start times.
        self._handshakes: dict[socket.socket, asyncio.Task[None]] = {}  # Oldest first.

    async def accept_connections(
        self, listener: socket.socket, tls_context: ssl.SSLContext | None
    ) -> None:
        while True:
            try:
                connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError:  # Such as no free descriptor.
                await asyncio.sleep(ACCEPT_RETRY_DELAY_S)
                continue
            limit = max(MIN_HANDSHAKE_COUNT, MAX_CONNECTION_COUNT - len(self._connections))
            if len(self._handshakes) >= limit:
                with contextlib.suppress(OSError):
                    list(self._handshakes)[-limit].shutdown(socket.SHUT_RDWR)
            handshake = self._open_connection(connection, tls_context)
            self._handshakes[connection] = asyncio.create_task(handshake)

    def find_expired_connections(self) -> list[HttpConnection]:
        """Only reads, so that another thread can poll without waking the event loop."""
        now_s = time.monotonic()
        return [
            connection
            for connection in self._connections.copy()
            if now_s > connection.deadline_s and not connection.is_busy
        ]

    def close_expired_connections(self) -> None:
        for connection in self.find_expired_connections():
            connection.abort()

    async def _open_connection(
        self, connection: socket.socket, tls_context: ssl.SSLContext | None
    ) -> None:
        try:
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: HttpConnection(self._hooks),
                connection,
                ssl=tls_context,
                ssl_handshake_timeout=HEAD_TIMEOUT_S if tls_context else None,
            )
        except OSError:  # A failed handshake. The event loop has closed the socket.
            pass
        finally:
            del self._handshakes[connection]

    def _pause_upload(self, connection: HttpConnection, start_time_s: float) -> None:
        """One iteration of the event loop would otherwise read megabytes from each connection."""
        connection.set_reading_paused(True)
        if not self._paused_uploads:
            asyncio.get_running_loop().call_soon(self._resume_oldest_upload)
        self._paused_uploads[connection] = start_time_s

    def _resume_oldest_upload(self) -> None:
        uploads = self._paused_uploads
        del uploads[oldest := min(uploads, key=uploads.__getitem__)]
        if uploads:
            asyncio.get_running_loop().call_soon(self._resume_oldest_upload)
        oldest.resume_upload()

    def _add_connection(self, connection: HttpConnection) -> None:
        """At the limit, evict a connection, so that clients without a token lock nobody out."""
        if len(self._connections) >= MAX_CONNECTION_COUNT:
            evicted = min(
                self._connections,
                key=lambda x: (not x.is_half_closed, x.is_busy, x.is_authenticated, x.deadline_s),
            )
            if evicted.is_busy and not evicted.is_half_closed:
                connection.abort()
                return
            self._connections.remove(evicted)
            evicted.abort()
        self._connections.add(connection)
