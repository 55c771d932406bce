"""One HTTP/1.1 connection of the member API.

A request is routed and authorized when its head is complete, before any of its body is buffered.
Pipelined requests are handled one at a time, in order. A refusal of a small body discards the body
and keeps the connection. Any other refusal closes the write side and discards input for up to
LINGER_TIMEOUT_S, because closing a socket with unread input would reset it and lose the response.
"""

import asyncio
from collections import defaultdict, deque
from collections.abc import Callable
from time import monotonic
from typing import cast

import httptools
from msgspec import Struct

from meshwell.features import MAX_BODY_BYTES
from meshwell.node.http_exchange import BodyBudget, Exchange, create_body_size_error
from meshwell.node.http_messages import HttpError, RequestRouter, Response

MAX_HEAD_BYTES = 16 * 1024
MAX_DISCARDED_BODY_BYTES = 1 << 20
MAX_PIPELINED_REQUESTS = 32
HEAD_TIMEOUT_S = 10.0
BODY_TIMEOUT_S = 60.0
WRITE_TIMEOUT_S = 30.0
IDLE_TIMEOUT_S = 120.0
LINGER_TIMEOUT_S = 5.0
HEADER_DELIMITER_BYTES = len(b": \r\n")
RESPONSE_FORMAT = b"%b\r\nContent-Length: %d\r\nConnection: %b\r\n\r\n%b"


class ConnectionHooks(Struct):
    route_request: RequestRouter
    observe_request: Callable[[str, int, float], None]  # Route name, status, duration_s.
    add_connection: Callable[["HttpConnection"], None]
    remove_connection: Callable[["HttpConnection"], None]
    body_budgets: defaultdict[str | None, BodyBudget]  # By scope.


class HttpConnection(asyncio.Protocol):
    def __init__(self, hooks: ConnectionHooks) -> None:
        self._hooks = hooks
        self._parser = httptools.HttpRequestParser(self)
        self._is_parsing = True
        self._incoming = Exchange(0.0, {})
        self._is_receiving = False  # Whether `_incoming` is incomplete.
        self._queue: deque[Exchange] = deque()
        self._active: Exchange | None = None
        self._unreported_bytes = 0  # Input since the last parser callback that delivered any.
        self._is_reading_paused = False
        self._is_writing_paused = False
        self._is_closed = False
        self.is_authenticated = False
        self.deadline_s = monotonic() + HEAD_TIMEOUT_S

    @property
    def is_busy(self) -> bool:
        """Whether a handler owes a response. No timeout applies until then."""
        return self._active is not None

    def abort(self) -> None:
        self._transport.abort()

    # asyncio callbacks

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._hooks.add_connection(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._discard_requests()
        del self._parser  # It refers to this object.
        self._hooks.remove_connection(self)

    def eof_received(self) -> bool:
        """Keep a half-closed connection until its complete requests are answered."""
        last = self._queue[-1] if self._queue else self._active
        if last is not None:
            last.keeps_alive = False
        return last is not None and self._transport.can_write_eof()  # TLS cannot half-close.

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        asyncio.get_running_loop().call_soon(self._start_next_request)

    def data_received(self, data: bytes) -> None:
        if not self._is_parsing:
            return
        self._unreported_bytes += len(data)
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade as upgrade:
            self._repeat_head(data[upgrade.args[0] :])
            return
        except httptools.HttpParserCallbackError as error:
            if not isinstance(error.__context__, HttpError):
                raise
            self._refuse_and_close(error.__context__)
        except httptools.HttpParserError as error:
            self._refuse_and_close(HttpError(400, "invalid_request", f"invalid HTTP: {error}"))
        else:
            # The parser buffers an unfinished header or trailer without a callback.
            if self._unreported_bytes > MAX_HEAD_BYTES:
                self._refuse_and_close(_create_head_size_error())
        self._start_next_request()

    def _repeat_head(self, following_data: bytes) -> None:
        """Ignore an `Upgrade` offer. The parser stops after such a head, so repeat it without.

        MAX_PIPELINED_REQUESTS bounds the recursion.
        """
        exchange, version = self._incoming, self._parser.get_http_version().encode()
        lines = [b"%b %b HTTP/%b" % (exchange.method, exchange.target, version)]
        lines += [b"%b: %b" % header for header in exchange.headers.items()]
        self._parser, self._unreported_bytes = httptools.HttpRequestParser(self), 0
        self.data_received(b"\r\n".join([*lines, b"", following_data]))

    # httptools callbacks

    def on_message_begin(self) -> None:
        now_s = monotonic()
        self._incoming, self._is_receiving = Exchange(now_s, {}), True
        self.deadline_s = now_s + HEAD_TIMEOUT_S
        if len(self._queue) >= MAX_PIPELINED_REQUESTS:
            raise HttpError(429, "overloaded", f"over {MAX_PIPELINED_REQUESTS} pipelined requests")

    def on_url(self, url: bytes) -> None:
        exchange = self._incoming
        exchange.target += url
        exchange.head_bytes += len(url)
        if exchange.head_bytes > MAX_HEAD_BYTES:
            raise _create_head_size_error()

    def on_header(self, name: bytes, value: bytes) -> None:
        exchange = self._incoming
        exchange.headers[name.lower()] = value
        exchange.head_bytes += len(name) + len(value) + HEADER_DELIMITER_BYTES
        if exchange.head_bytes > MAX_HEAD_BYTES:
            raise _create_head_size_error()

    def on_headers_complete(self) -> None:
        exchange, parser = self._incoming, self._parser
        headers = exchange.headers
        exchange.method = method = parser.get_method()
        if parser.should_upgrade():
            if headers.pop(b"upgrade", None) is None:
                raise HttpError(400, "invalid_request", "CONNECT is not supported")
            exchange.offers_upgrade = True
            return
        exchange.declared_bytes = body_bytes = int(headers.get(b"content-length", 0))
        expects_continue = b"expect" in headers and headers[b"expect"].lower() == b"100-continue"
        exchange.keeps_alive = parser.should_keep_alive()
        self.deadline_s = exchange.start_time_s + BODY_TIMEOUT_S
        try:
            exchange.request = request = self._hooks.route_request(method, exchange.target, headers)
            self.is_authenticated |= request.route.scope is not None
            if body_bytes > MAX_BODY_BYTES:
                raise create_body_size_error()
            if request.route.method in (b"PUT", b"POST"):
                exchange.budget = self._hooks.body_budgets[request.route.scope]
            elif body_bytes:
                raise HttpError(400, "invalid_request", "this request takes no body")
        except HttpError as error:
            is_chunked = b"transfer-encoding" in headers
            if is_chunked or expects_continue or body_bytes > MAX_DISCARDED_BODY_BYTES:
                raise
            exchange.refusal = error.response
        if expects_continue and self._active is None and not self._queue:
            self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, chunk: bytes) -> None:
        self._unreported_bytes = 0
        self._incoming.append_chunk(chunk)

    def on_message_complete(self) -> None:
        exchange = self._incoming
        if exchange.offers_upgrade:
            return
        if exchange.buffer is not None:
            exchange.complete_body()
        self._queue.append(exchange)
        self._is_receiving, self._unreported_bytes = False, 0

    def _refuse_and_close(self, error: HttpError) -> None:
        exchange = self._incoming if self._is_receiving else Exchange(monotonic(), {})
        exchange.refusal = error.response
        exchange.keeps_alive = False
        exchange.release_body()
        self._queue.append(exchange)
        self._is_receiving = self._is_parsing = False

    def _start_next_request(self) -> None:
        if self._is_closed:
            return
        queue, exchange = self._queue, None
        if queue and self._active is None and not self._is_writing_paused:
            exchange = self._active = queue.popleft()
        if queue or self._is_reading_paused:
            self._set_reading_paused(bool(queue))
        if exchange is None:
            return
        if exchange.refusal is not None:
            self._send_response(exchange.refusal)
        elif exchange.request is not None:
            exchange.request.route.schedule_request(exchange.request, self._send_response)

    def _send_response(self, response: Response) -> None:
        exchange, self._active = self._active, None
        if exchange is None:
            raise RuntimeError("a request got a second response")
        exchange.release_body()
        is_open = not self._is_closed and not self._transport.is_closing()
        if is_open:
            connection = b"keep-alive" if exchange.keeps_alive else b"close"
            body = b"" if exchange.method == b"HEAD" else response.body
            self._transport.write(
                RESPONSE_FORMAT % (response.head_lines, len(response.body), connection, body)
            )
        now_s = monotonic()
        name = "unknown" if exchange.request is None else exchange.request.route.name
        self._hooks.observe_request(name, response.status, now_s - exchange.start_time_s)
        if is_open and not exchange.keeps_alive:
            self._close_after_output(is_input_pending=not self._is_parsing)
        elif not self._is_receiving:
            self.deadline_s = now_s + IDLE_TIMEOUT_S
        if self._is_writing_paused:
            self.deadline_s = now_s + WRITE_TIMEOUT_S
        if self._queue:
            asyncio.get_running_loop().call_soon(self._start_next_request)

    def _close_after_output(self, is_input_pending: bool) -> None:
        self._discard_requests()
        self.deadline_s = monotonic() + LINGER_TIMEOUT_S
        if is_input_pending:
            self._set_reading_paused(False)
            if self._transport.can_write_eof():
                self._transport.write_eof()
        else:
            self._transport.close()

    def _discard_requests(self) -> None:
        if self._is_receiving:
            self._incoming.release_body()
        while self._queue:
            self._queue.pop().release_body()
        self._is_receiving = self._is_parsing = False
        self._is_closed = True

    def _set_reading_paused(self, is_paused: bool) -> None:
        if is_paused != self._is_reading_paused and not self._transport.is_closing():
            self._is_reading_paused = is_paused
            (self._transport.pause_reading if is_paused else self._transport.resume_reading)()


def _create_head_size_error() -> HttpError:
    return HttpError(431, "head_too_large", f"the request head exceeds {MAX_HEAD_BYTES} bytes")
