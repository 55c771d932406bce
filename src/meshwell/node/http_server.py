"""The set of member API connections: its size limit and its timeouts."""

import asyncio
import socket
import time
from collections.abc import Callable

from meshwell.node.http_connection import ConnectionHooks, HttpConnection
from meshwell.node.http_messages import RequestRouter
from meshwell.node.sockets import LISTEN_BACKLOG

MAX_CONNECTION_COUNT = 512


class HttpServer:
    def __init__(
        self,
        route_request: RequestRouter,
        observe_request: Callable[[str, int, float], None],
    ) -> None:
        self._connections: set[HttpConnection] = set()
        self._hooks = ConnectionHooks(
            route_request, observe_request, self._add_connection, self._connections.discard
        )

    async def start_serving(self, listener: socket.socket) -> asyncio.Server:
        return await asyncio.get_running_loop().create_server(
            lambda: HttpConnection(self._hooks), sock=listener, backlog=LISTEN_BACKLOG
        )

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

    def _add_connection(self, connection: HttpConnection) -> None:
        """At the limit, evict a connection, so that clients without a token lock nobody out."""
        if len(self._connections) >= MAX_CONNECTION_COUNT:
            evicted = min(
                self._connections,
                key=lambda other: (other.is_busy, other.is_authenticated, other.deadline_s),
            )
            if evicted.is_busy:
                connection.abort()
                return
            self._connections.remove(evicted)
            evicted.abort()
        self._connections.add(connection)
