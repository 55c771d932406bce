"""One HTTP/1.1 connection of the member API.

A request is routed and authorized when its head is complete, before any of its body is buffered.
Pipelined requests are handled one at a time, in order. A refusal of a small body discards the body
and keeps the connection. Any other refusal closes the write side and discards input for up to
LINGER_TIMEOUT_S, because closing a socket with unread input would reset it and lose the response.
An offer to upgrade the protocol is ignored.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from time import monotonic
from typing import cast

from msgspec import Struct

from meshwell.node._http import parse_head
from meshwell.node.http_body import (
    MAX_HEAD_BYTES,
    BodyReader,
    create_head_size_error,
    create_syntax_error,
    release_body,
    reserve_body_bytes,
)
from meshwell.node.http_messages import HttpError, Request, RequestRouter, Response

MAX_DISCARDED_BODY_BYTES = 1 << 20
MAX_PIPELINED_REQUESTS = 32
HEAD_TIMEOUT_S = 10.0
BODY_TIMEOUT_S = 60.0
WRITE_TIMEOUT_S = 30.0
IDLE_TIMEOUT_S = 120.0
LINGER_TIMEOUT_S = 5.0
RESPONSE_FORMAT = b"%b\r\nContent-Length: %d\r\nConnection: %b\r\n\r\n%b"


class ConnectionHooks(Struct):
    route_request: RequestRouter
    observe_request: Callable[[str, int, float], None]  # Route name, status, duration_s.
    add_connection: Callable[["HttpConnection"], None]
    remove_connection: Callable[["HttpConnection"], None]


class HttpConnection(asyncio.Protocol):
    def __init__(self, hooks: ConnectionHooks) -> None:
        self._hooks = hooks
        self._partial_input = b""  # An unfinished head, or an unfinished line of a chunked body.
        self._head_start_time_s: float | None = None  # Of an unfinished head.
        self._body_reader: BodyReader | None = None
        self._queue: deque[Request] = deque()
        self._active: Request | None = None
        self._is_parsing = True
        self._is_input_pending = False  # Whether the client sent more than was parsed.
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
        self._hooks.remove_connection(self)

    def eof_received(self) -> bool:
        """Keep a half-closed connection until its complete requests are answered."""
        last = self._queue[-1] if self._queue else self._active
        if last is not None:
            last.keeps_alive = False
        return last is not None

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        asyncio.get_running_loop().call_soon(self._start_next_request)

    def data_received(self, data: bytes) -> None:
        if self._partial_input:
            data, self._partial_input = self._partial_input + data, b""
        offset, size = 0, len(data)
        try:
            while offset < size:
                if self._body_reader is not None:
                    offset = self._read_body(self._body_reader, data, offset)
                elif self._is_parsing:
                    offset = self._read_request(data, offset)
                else:
                    offset, self._is_input_pending = size, True
        except HttpError as error:
            self._refuse_and_close(error)
        self._start_next_request()

    def _read_request(self, data: bytes, offset: int) -> int:
        """Read a head, and its body if that is whole. Return the offset of the remaining input."""
        try:
            head = parse_head(data, offset, MAX_HEAD_BYTES)
        except ValueError as error:
            raise create_syntax_error(error) from None
        if head is None:
            self._keep_partial_head(data[offset:].lstrip(b"\r\n"))
            return len(data)
        if len(self._queue) >= MAX_PIPELINED_REQUESTS:
            raise HttpError(429, "overloaded", f"over {MAX_PIPELINED_REQUESTS} pipelined requests")
        request = Request(*head)
        request.start_time_s = self._head_start_time_s or monotonic()
        self._head_start_time_s, self._is_parsing = None, request.keeps_alive
        start, body_bytes = request.body_offset, request.content_length
        try:
            self.is_authenticated |= self._hooks.route_request(request).scope is not None
            if body_bytes:
                reserve_body_bytes(request, body_bytes)
        except HttpError as error:
            if (
                request.is_chunked
                or request.expects_continue
                or body_bytes > MAX_DISCARDED_BODY_BYTES
            ):
                self._refuse_and_close(error, request)
                return start
            request.refusal = error.response
        if request.expects_continue and self._active is None and not self._queue:
            self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        end = start + body_bytes
        if end > len(data) or request.is_chunked:
            self._body_reader = BodyReader(request)
            self.deadline_s = request.start_time_s + BODY_TIMEOUT_S
            return start
        request.body = data[start:end]
        self._queue.append(request)
        return end

    def _keep_partial_head(self, data: bytes) -> None:
        if len(data) >= MAX_HEAD_BYTES:
            raise create_head_size_error()
        self._partial_input = data
        if data and self._head_start_time_s is None:
            self._head_start_time_s = monotonic()
            self.deadline_s = self._head_start_time_s + HEAD_TIMEOUT_S

    def _read_body(self, reader: BodyReader, data: bytes, offset: int) -> int:
        offset = reader.read_input(data, offset)
        if not reader.is_complete:
            self._partial_input = data[offset:]
            return len(data)
        self._body_reader = None
        self._queue.append(reader.request)
        return offset

    def _refuse_and_close(self, error: HttpError, request: Request | None = None) -> None:
        if self._body_reader is not None:
            request = self._body_reader.request
        elif request is None:
            request = Request(start_time_s=self._head_start_time_s or monotonic())
        request.refusal, request.keeps_alive = error.response, False
        self._queue.append(request)
        self._body_reader, self._is_parsing, self._is_input_pending = None, False, True

    def _start_next_request(self) -> None:
        if self._is_closed:
            return
        queue, request = self._queue, None
        if queue and self._active is None and not self._is_writing_paused:
            request = self._active = queue.popleft()
        if queue or self._is_reading_paused:
            self._set_reading_paused(bool(queue))
        if request is None:
            return
        if request.refusal is not None:
            self._send_response(request.refusal)
        elif (route := request.route) is not None:
            route.run_handler(route.handle_request, request, self._send_response)

    def _send_response(self, response: Response) -> None:
        request, self._active = self._active, None
        if request is None:
            raise RuntimeError("a request got a second response")
        release_body(request)
        is_open = not self._is_closed and not self._transport.is_closing()
        if is_open:
            connection = b"keep-alive" if request.keeps_alive else b"close"
            body = b"" if request.method == b"HEAD" else response.body
            self._transport.write(
                RESPONSE_FORMAT % (response.head_lines, len(response.body), connection, body)
            )
        now_s = monotonic()
        name = "unknown" if request.route is None else request.route.name
        self._hooks.observe_request(name, response.status, now_s - request.start_time_s)
        if is_open and not request.keeps_alive:
            self._close_after_output()
        elif self._body_reader is None and not self._partial_input:
            self.deadline_s = now_s + IDLE_TIMEOUT_S
        if self._is_writing_paused:
            self.deadline_s = now_s + WRITE_TIMEOUT_S
        if self._queue:
            asyncio.get_running_loop().call_soon(self._start_next_request)

    def _close_after_output(self) -> None:
        self._discard_requests()
        self.deadline_s = monotonic() + LINGER_TIMEOUT_S
        if self._is_input_pending:
            self._set_reading_paused(False)
            self._transport.write_eof()
        else:
            self._transport.close()

    def _discard_requests(self) -> None:
        if self._body_reader is not None:
            release_body(self._body_reader.request)
        while self._queue:
            release_body(self._queue.pop())
        self._body_reader, self._is_parsing, self._is_closed = None, False, True

    def _set_reading_paused(self, is_paused: bool) -> None:
        if is_paused != self._is_reading_paused and not self._transport.is_closing():
            self._is_reading_paused = is_paused
            (self._transport.pause_reading if is_paused else self._transport.resume_reading)()
