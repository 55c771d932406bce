"""A minimal HTTP/1.1 client for the load generator, which shares its cores with the learners."""

import asyncio
import re
from typing import NamedTuple

from meshwell_testbed.cluster.ports import LOOPBACK_HOST

TIMEOUT_S = 10.0
CONTENT_LENGTH_PATTERN = re.compile(rb"\ncontent-length: *(\d+)", re.IGNORECASE)


class LoadResponse(NamedTuple):
    status: int
    body: bytes


class _ResponseReader(asyncio.Protocol):
    """Sets `response`, to None if the connection ends first."""

    def __init__(self) -> None:
        self.response: asyncio.Future[LoadResponse | None] = asyncio.Future()
        self._input = b""

    def data_received(self, data: bytes) -> None:
        self._input += data
        head, separator, body = self._input.partition(b"\r\n\r\n")
        if separator:
            (content_length,) = CONTENT_LENGTH_PATTERN.findall(head)
            if len(body) >= int(content_length):
                self._input = b""
                self._set_response(LoadResponse(int(head.split(None, 2)[1]), body))

    def connection_lost(self, error: Exception | None) -> None:
        self._set_response(None)

    def _set_response(self, response: LoadResponse | None) -> None:
        if not self.response.done():
            self.response.set_result(response)


class LoadConnection:
    """One request at a time to a learner on loopback. It reconnects after a failure."""

    def __init__(self, port: int) -> None:
        self._port = port
        self._connection: tuple[asyncio.Transport, _ResponseReader] | None = None

    async def send_request(
        self, method: str, target: str, token: str, json_body: bytes = b""
    ) -> LoadResponse | None:
        """Return None if the learner is down or does not answer within TIMEOUT_S."""
        head = (
            f"{method} {target} HTTP/1.1\r\nHost: {LOOPBACK_HOST}\r\n"
            f"Authorization: Bearer {token}\r\nContent-Type: application/json\r\n"
            f"Content-Length: {len(json_body)}\r\n\r\n"
        )
        loop = asyncio.get_running_loop()
        if self._connection is None or self._connection[0].is_closing():
            try:
                async with asyncio.timeout(TIMEOUT_S):
                    self._connection = await loop.create_connection(
                        _ResponseReader, LOOPBACK_HOST, self._port
                    )
            except OSError:
                return None
        transport, reader = self._connection
        if transport.is_closing():
            return None
        reader.response = loop.create_future()
        transport.write(head.encode() + json_body)
        timer = loop.call_later(TIMEOUT_S, transport.abort)
        try:
            return await reader.response
        finally:
            timer.cancel()

    def close(self) -> None:
        if self._connection is not None:
            self._connection[0].abort()
            self._connection = None
