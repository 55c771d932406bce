"""A minimal HTTP/1.1 client for the load generator, which shares its cores with the learners."""

import asyncio
import re
from typing import NamedTuple

from meshwell.testbed.cluster.ports import LOOPBACK_HOST

TIMEOUT_S = 10.0
CONTENT_LENGTH_PATTERN = re.compile(rb"\ncontent-length: *(\d+)", re.IGNORECASE)


class LoadResponse(NamedTuple):
    status: int
    body: bytes


class LoadConnection:
    """One request at a time to a learner on loopback. It reconnects after a failure."""

    def __init__(self, port: int) -> None:
        self._port = port
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def send_request(
        self, method: str, target: str, token: str, json_body: bytes = b""
    ) -> LoadResponse | None:
        """Return None if the learner is down or does not answer within TIMEOUT_S."""
        head = (
            f"{method} {target} HTTP/1.1\r\nHost: {LOOPBACK_HOST}\r\n"
            f"Authorization: Bearer {token}\r\nContent-Type: application/json\r\n"
            f"Content-Length: {len(json_body)}\r\n\r\n"
        )
        try:
            async with asyncio.timeout(TIMEOUT_S):
                return await self._exchange_messages(head.encode() + json_body)
        except (OSError, EOFError):
            self.close()
            return None

    def close(self) -> None:
        if self._streams is not None:
            self._streams[1].transport.abort()
            self._streams = None

    async def _exchange_messages(self, request: bytes) -> LoadResponse:
        if self._streams is None or self._streams[0].at_eof() or self._streams[1].is_closing():
            self.close()
            self._streams = await asyncio.open_connection(LOOPBACK_HOST, self._port)
        reader, writer = self._streams
        writer.write(request)
        head = await reader.readuntil(b"\r\n\r\n")
        (content_length,) = CONTENT_LENGTH_PATTERN.findall(head)
        return LoadResponse(int(head.split()[1]), await reader.readexactly(int(content_length)))
