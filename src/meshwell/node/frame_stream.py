"""Length-prefixed frames over TLS on a non-blocking socket.

TLS runs on memory buffers, so that a round costs one `recv` and one `send` per link. After the
handshake, the socket is not registered with the event loop: only rounds read and write it.
"""

import asyncio
import contextlib
import socket
import ssl
import sys
import time
from collections.abc import AsyncIterator
from typing import Any

from meshwell.gossip import PeerProtocolError
from meshwell.native import _streams
from meshwell.node.counters import TransportCounters
from meshwell.node.sockets import wait_until_readable

MAX_HANDSHAKE_BYTES = 1 << 16
SOCKET_BUFFER_BYTES = 1 << 18  # so that a full state takes one round
MAX_UNSENT_BYTES = 1 << 20
MAX_HANDSHAKE_PAUSE_S = 0.01
PLAINTEXT_INDEX = 4

StreamState = list[Any]  # See `native/_streams.pyi`.


class HandshakeThrottle:
    """Runs one step of one handshake at a time, and then leaves as much time to other work."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()

    @contextlib.asynccontextmanager
    async def run_step(self) -> AsyncIterator[None]:
        await self._lock.acquire()
        start_s = time.monotonic()
        try:
            yield
        finally:
            pause_s = min(time.monotonic() - start_s, MAX_HANDSHAKE_PAUSE_S)
            asyncio.get_running_loop().call_later(pause_s, self._lock.release)


class FrameStream:
    """Methods raise OSError (which includes ssl.SSLError) when the connection is unusable."""

    def __init__(
        self,
        connection: socket.socket,
        context: ssl.SSLContext,
        server_hostname: str | None,
        counters: TransportCounters,
    ) -> None:
        """`server_hostname` is None on the accepting side."""
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for option in (socket.SO_SNDBUF, socket.SO_RCVBUF):
            connection.setsockopt(socket.SOL_SOCKET, option, SOCKET_BUFFER_BYTES)
        self.socket = connection
        self._counters = counters
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(incoming, outgoing, server_hostname is None, server_hostname)
        input_state = incoming, incoming.write, self.tls.read, b""
        self.state: StreamState = [connection, *input_state, self.tls.write, outgoing.read, b""]
        self._handshake_bytes = 0

    @property
    def buffered_bytes(self) -> int:
        """The number of decrypted bytes that are not part of a returned frame."""
        return len(self.state[PLAINTEXT_INDEX])

    async def complete_handshake(self, throttle: HandshakeThrottle) -> None:
        if self.tls.server_side:
            await self._receive_handshake_bytes()
        while True:
            try:
                async with throttle.run_step():
                    self.tls.do_handshake()
            except ssl.SSLWantReadError:
                self.send_frames()
                await self._receive_handshake_bytes()
            except ssl.SSLError:
                with contextlib.suppress(OSError):
                    self.send_frames()  # The TLS alert tells the peer the cause.
                raise
            else:
                return

    async def wait_for_first_frame(self, max_frame_bytes: int) -> bytes:
        while True:
            start_bytes = self._counters.received_bytes
            if frames := self.read_frames(max_frame_bytes, 1):
                return frames[0]
            self._handshake_bytes += self._counters.received_bytes - start_bytes
            await self._wait_for_input()

    def read_frames(self, max_frame_bytes: int, max_count: int = sys.maxsize) -> list[bytes]:
        """Return the frames that have arrived, without waiting. Raises PeerProtocolError too."""
        frames, errors = read_streams({0: self.state}, max_frame_bytes, self._counters, max_count)
        if errors:
            raise errors.pop(0)
        return frames.get(0, [])

    def send_frames(self, *frames: bytes) -> None:
        """Send earlier output and `frames`, as far as the socket accepts them."""
        if errors := write_streams({0: self.state}, [(0, item) for item in frames], self._counters):
            raise errors.pop(0)

    async def _wait_for_input(self) -> None:
        if self._handshake_bytes > MAX_HANDSHAKE_BYTES:
            raise PeerProtocolError(f"handshake exceeds the limit of {MAX_HANDSHAKE_BYTES} bytes")
        await wait_until_readable(self.socket)

    async def _receive_handshake_bytes(self) -> None:
        await self._wait_for_input()
        received_bytes = _streams.receive_input(self.state)
        self._handshake_bytes += received_bytes
        self._counters.received_bytes += received_bytes


def read_streams(
    streams: dict[int, StreamState],
    max_frame_bytes: int,
    counters: TransportCounters,
    max_count: int = sys.maxsize,
) -> tuple[dict[int, list[bytes]], dict[int, Exception]]:
    """Return the frames that have arrived on each stream, or else its error."""
    frames, errors, received_bytes = _streams.read_frames(
        streams, max_frame_bytes, max_count, ssl.SSLWantReadError, PeerProtocolError
    )
    counters.received_bytes += received_bytes
    return frames, errors


def write_streams(
    streams: dict[int, StreamState], frames: list[tuple[int, bytes]], counters: TransportCounters
) -> dict[int, Exception]:
    """Return the errors. A frame is dropped if its peer does not read.

    All frames are encrypted first, so that the time between two sends is one system call.
    """
    errors, sent_bytes, dropped_count = _streams.send_frames(streams, frames, MAX_UNSENT_BYTES)
    counters.sent_bytes += sent_bytes
    counters.replaced_frame_count += dropped_count
    return errors
