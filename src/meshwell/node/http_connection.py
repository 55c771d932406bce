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
from meshwell.native._http import split_head
from meshwell.node.http_exchange import BodyBudget, Exchange, create_body_size_error
from meshwell.node.http_messages import (
    HeadRouter,
    HttpError,
    Request,
    RequestHead,
    Response,
    create_error_response,
)
from meshwell.node.http_parsing import (
    MAX_HEAD_BYTES,
    ChunkDecoder,
    create_head_size_error,
    feed_parser,
)

MAX_DISCARDED_BODY_BYTES = 1 << 20
MAX_PIPELINED_REQUESTS = 32
MIN_PAUSING_READ_BYTES = 1 << 16
HEAD_TIMEOUT_S = 10.0
BODY_TIMEOUT_S = 60.0
WRITE_TIMEOUT_S = 30.0
IDLE_TIMEOUT_S = 120.0
LINGER_TIMEOUT_S = 5.0
RESPONSE_FORMAT = b"%b\r\nContent-Length: %d\r\nConnection: %b\r\n\r\n%b"
NO_HEAD = RequestHead()  # of a request whose head is incomplete or invalid
UNEXPECTED_BODY_RESPONSE = create_error_response(
    400, "invalid_request", "this request takes no body"
)


class ConnectionHooks(Struct):
    route_head: HeadRouter
    observe_request: Callable[[str, int, float], None]  # Route name, status, duration_s.
    add_connection: Callable[["HttpConnection"], None]
    remove_connection: Callable[["HttpConnection"], None]
    body_budgets: defaultdict[object, BodyBudget]  # By `Route.schedule_request`, so by queue.
    pause_upload: Callable[["HttpConnection", float], None]  # With the request's start time.


class HttpConnection(asyncio.Protocol):
    def __init__(self, hooks: ConnectionHooks) -> None:
        self._hooks = hooks
        self._is_parsing = True
        self._incoming: Exchange | None = None  # the incomplete request
        self._partial_head = b""
        self._head_checker: httptools.HttpRequestParser | None = None  # of `_partial_head`
        self._missing_bytes = 0  # of a body with a Content-Length
        self._chunk_decoder: ChunkDecoder | None = None
        self._queue: deque[Exchange] = deque()
        self._active: Exchange | None = None
        self._is_reading_paused = False
        self._is_writing_paused = False
        self._is_closed = False
        self.is_authenticated = False
        self.is_half_closed = False  # A client that has timed out looks the same.
        self._read_deadline_s = monotonic() + HEAD_TIMEOUT_S
        self._write_deadline_s = 0.0

    @property
    def deadline_s(self) -> float:
        return self._write_deadline_s if self._is_writing_paused else self._read_deadline_s

    @property
    def is_busy(self) -> bool:
        """Whether a handler owes a response. No timeout applies until then."""
        return self._active is not None

    def abort(self) -> None:
        self._transport.abort()

    def resume_upload(self) -> None:
        self.set_reading_paused(bool(self._queue))

    # asyncio callbacks

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._hooks.add_connection(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._discard_requests()
        self._hooks.remove_connection(self)

    def eof_received(self) -> bool:
        """Keep a half-closed connection until its complete requests are answered."""
        self.is_half_closed = True
        last = self._queue[-1] if self._queue else self._active
        if last is not None:
            last.keeps_alive = False
        return last is not None and self._transport.can_write_eof()  # TLS cannot half-close.

    def pause_writing(self) -> None:
        self._write_deadline_s = monotonic() + WRITE_TIMEOUT_S
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        asyncio.get_running_loop().call_soon(self._start_next_request)

    def data_received(self, data: bytes) -> None:
        if not self._is_parsing:
            return
        offset = 0
        try:
            while offset < len(data):
                exchange = self._incoming
                if exchange is None or exchange.head is NO_HEAD:
                    exchange, offset = self._read_head(data, offset)
                    if exchange is None:
                        break
                if self._chunk_decoder is not None:
                    offset = self._chunk_decoder.decode_chunks(data, offset)
                    if not self._chunk_decoder.is_complete:
                        break
                elif self._missing_bytes:
                    if chunk := data[offset : offset + self._missing_bytes]:
                        exchange.append_chunk(chunk)
                        offset += len(chunk)
                        self._missing_bytes -= len(chunk)
                    if self._missing_bytes:
                        break
                if exchange.buffer is not None:
                    exchange.complete_body()
                self._queue.append(exchange)
                self._incoming = self._chunk_decoder = None
        except HttpError as error:
            self._refuse_and_close(error.response)
        self._start_next_request()
        if self._incoming is not None and len(data) >= MIN_PAUSING_READ_BYTES:
            self._hooks.pause_upload(self, self._incoming.start_time_s)

    def _read_head(self, data: bytes, offset: int) -> tuple[Exchange | None, int]:
        """Return the request, if its head is complete, and the offset in `data` after the head."""
        start_time_s = monotonic() if self._incoming is None else self._incoming.start_time_s
        if previous_bytes := len(self._partial_head):  # Then `offset` is 0.
            data = self._partial_head + data
        template, sequence, body_bytes, end = split_head(data, offset, MAX_HEAD_BYTES)
        if not template:
            self._keep_partial_head(data[offset:], start_time_s)
            return None, 0
        self._partial_head, self._head_checker = b"", None
        if len(self._queue) >= MAX_PIPELINED_REQUESTS:
            raise HttpError(429, "overloaded", f"over {MAX_PIPELINED_REQUESTS} pipelined requests")
        head = self._hooks.route_head(template)
        self._missing_bytes = body_bytes = body_bytes + head.body_bytes
        request, refusal, budget = None, head.refusal, None
        if (target := head.target) is not None:
            request = Request(target, sequence)
            self.is_authenticated |= target.route.scope is not None
            if body_bytes > MAX_BODY_BYTES:
                refusal = create_body_size_error().response
            elif target.route.method in (b"PUT", b"POST"):
                budget = self._hooks.body_budgets[target.route.schedule_request]
            elif body_bytes:
                refusal = UNEXPECTED_BODY_RESPONSE
        self._incoming = exchange = Exchange(
            start_time_s, head, head.keeps_alive, request, refusal, body_bytes, budget
        )
        self._read_deadline_s = start_time_s + BODY_TIMEOUT_S
        if refusal is not None and (
            head.transfer_encoding or head.expects_continue or body_bytes > MAX_DISCARDED_BODY_BYTES
        ):
            self._refuse_and_close(refusal)
            return None, 0
        if head.transfer_encoding:
            self._chunk_decoder = ChunkDecoder(head.transfer_encoding, exchange.append_chunk)
        if head.expects_continue and self._active is None and not self._queue:
            self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        return exchange, end - previous_bytes

    def _keep_partial_head(self, data: bytes, start_time_s: float) -> None:
        """Refuse input that cannot become a head, such as a TLS handshake, without a timeout."""
        self._head_checker = self._head_checker or httptools.HttpRequestParser(None)
        feed_parser(self._head_checker, data[len(self._partial_head) : MAX_HEAD_BYTES])
        if len(data) > MAX_HEAD_BYTES:
            raise create_head_size_error()
        self._partial_head = data
        if data.lstrip(b"\r\n"):
            self._incoming = Exchange(start_time_s, NO_HEAD)
            self._read_deadline_s = start_time_s + HEAD_TIMEOUT_S

    def _refuse_and_close(self, refusal: Response) -> None:
        exchange = self._incoming or Exchange(monotonic(), NO_HEAD)
        exchange.refusal, exchange.keeps_alive = refusal, False
        exchange.release_body()
        self._queue.append(exchange)
        self._incoming = self._chunk_decoder = None
        self._is_parsing = False

    def _start_next_request(self) -> None:
        if self._is_closed:
            return
        queue, exchange = self._queue, None
        if queue and self._active is None and not self._is_writing_paused:
            exchange = self._active = queue.popleft()
        if queue or self._is_reading_paused:
            self.set_reading_paused(bool(queue))
        if exchange is None:
            return
        if exchange.refusal is not None:
            self._send_response(exchange.refusal)
        elif exchange.request is not None:
            exchange.request.target.route.schedule_request(exchange.request, self._send_response)

    def _send_response(self, response: Response) -> None:
        exchange, self._active = self._active, None
        if exchange is None:
            raise RuntimeError("a request got a second response")
        exchange.release_body()
        is_open = not self._is_closed and not self._transport.is_closing()
        if is_open:
            connection = b"keep-alive" if exchange.keeps_alive else b"close"
            body = b"" if exchange.head.method == b"HEAD" else response.body
            self._transport.write(
                RESPONSE_FORMAT % (response.head_lines, len(response.body), connection, body)
            )
        now_s = monotonic()
        name = exchange.head.route_name
        self._hooks.observe_request(name, response.status, now_s - exchange.start_time_s)
        if is_open and not exchange.keeps_alive:
            self._close_after_output()
        elif self._incoming is None:
            self._read_deadline_s = now_s + IDLE_TIMEOUT_S
        if self._queue:
            asyncio.get_running_loop().call_soon(self._start_next_request)

    def _close_after_output(self) -> None:
        is_input_pending = bool(self._incoming or self._queue) or not self._is_parsing
        self._discard_requests()
        self._read_deadline_s = monotonic() + LINGER_TIMEOUT_S
        if is_input_pending:
            self.set_reading_paused(False)
            if self._transport.can_write_eof():
                self._transport.write_eof()
        else:
            self._transport.close()

    def _discard_requests(self) -> None:
        if self._incoming is not None:
            self._incoming.release_body()
        while self._queue:
            self._queue.pop().release_body()
        self._incoming = self._chunk_decoder = None
        self._is_parsing, self._is_closed = False, True

    def set_reading_paused(self, is_paused: bool) -> None:
        if is_paused != self._is_reading_paused and not self._transport.is_closing():
            self._is_reading_paused = is_paused
            (self._transport.pause_reading if is_paused else self._transport.resume_reading)()
