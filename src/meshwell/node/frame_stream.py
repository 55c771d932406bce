"""Length-prefixed frames over TLS on a non-blocking socket.

TLS runs on memory buffers, so that a round costs one `recv` and one `send` per link. After the
handshake, the socket is not registered with the event loop: only rounds read and write it.
"""

import asyncio
import contextlib
import socket
import ssl
import struct
import sys
import time
from collections.abc import AsyncIterator

from meshwell.gossip import PeerProtocolError
from meshwell.native._system import receive_bytes
from meshwell.node.counters import TransportCounters
from meshwell.node.sockets import wait_until_readable

LENGTH_PREFIX = struct.Struct("<I")
PREFIX_BYTES = LENGTH_PREFIX.size
TLS_RECORD_BYTES = 16384
MAX_HANDSHAKE_BYTES = 4 * TLS_RECORD_BYTES
SOCKET_BUFFER_BYTES = 1 << 18  # so that a full state takes one round
MAX_UNSENT_BYTES = 1 << 20
MAX_HANDSHAKE_PAUSE_S = 0.01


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
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self.tls = context.wrap_bio(
            self._incoming, self._outgoing, server_hostname is None, server_hostname
        )
        self._plaintext = self._unsent = b""
        self._handshake_bytes = 0

    @property
    def buffered_bytes(self) -> int:
        """The number of decrypted bytes that are not part of a returned frame."""
        return len(self._plaintext)

    async def complete_handshake(self, throttle: HandshakeThrottle) -> None:
        if self.tls.server_side:
            await self._wait_for_handshake_bytes()
        while True:
            try:
                async with throttle.run_step():
                    self.tls.do_handshake()
            except ssl.SSLWantReadError:
                self.flush_output()
                await self._wait_for_handshake_bytes()
            except ssl.SSLError:
                with contextlib.suppress(OSError):
                    self.flush_output()  # The TLS alert tells the peer the cause.
                raise
            else:
                return

    async def wait_for_first_frame(self, max_frame_bytes: int) -> bytes:
        while not (frames := self._take_frames(max_frame_bytes, 1)):
            await self._wait_for_handshake_bytes()
        return frames[0]

    def read_frames(self, max_frame_bytes: int) -> list[bytes]:
        """Return the frames that have arrived, without waiting. Raises PeerProtocolError too."""
        received_bytes = self._receive_input()
        if received_bytes == TLS_RECORD_BYTES:
            for _ in range(1 + max_frame_bytes // TLS_RECORD_BYTES):
                if self._receive_input() < TLS_RECORD_BYTES:
                    break
        return self._take_frames(max_frame_bytes, sys.maxsize)

    def write_frame(self, frame: bytes) -> None:
        """Encrypt `frame` for the next `flush_output`, or drop it if the peer does not read."""
        if len(self._unsent) > MAX_UNSENT_BYTES:
            self._counters.replaced_frame_count += 1
        else:
            self.tls.write(LENGTH_PREFIX.pack(len(frame)) + frame)

    def flush_output(self) -> None:
        """Send what the socket accepts. The rest waits for the next call."""
        self._unsent += self._outgoing.read()
        try:
            sent_bytes = self.socket.send(self._unsent)
        except BlockingIOError:
            return
        self._counters.sent_bytes += sent_bytes
        self._unsent = self._unsent[sent_bytes:]

    async def _wait_for_handshake_bytes(self) -> None:
        if self._handshake_bytes > MAX_HANDSHAKE_BYTES:
            raise PeerProtocolError(f"handshake exceeds the limit of {MAX_HANDSHAKE_BYTES} bytes")
        await wait_until_readable(self.socket)
        self._handshake_bytes += self._receive_input()

    def _receive_input(self) -> int:
        data = receive_bytes(self.socket.fileno(), TLS_RECORD_BYTES)
        self._counters.received_bytes += len(data)
        return self._incoming.write(data)

    def _take_frames(self, max_frame_bytes: int, max_count: int) -> list[bytes]:
        try:
            # Each read returns one whole record, so OpenSSL retains no plaintext between calls.
            while self._incoming.pending:
                if not (record := self.tls.read(TLS_RECORD_BYTES)):
                    raise ConnectionResetError("the peer closed the TLS session")
                self._plaintext += record
        except ssl.SSLWantReadError:
            pass
        data, offset = self._plaintext, 0
        frames: list[bytes] = []
        while (start := offset + PREFIX_BYTES) <= len(data) and len(frames) < max_count:
            (length,) = LENGTH_PREFIX.unpack_from(data, offset)
            if length > max_frame_bytes:
                raise PeerProtocolError(
                    f"frame of {length} bytes exceeds the limit {max_frame_bytes}"
                )
            if len(data) < start + length:
                break
            offset = start + length
            frames.append(data[start:offset])
        self._plaintext = data[offset:]
        return frames
