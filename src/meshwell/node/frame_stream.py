"""Length-prefixed frames over TLS on a non-blocking socket.

TLS runs on memory buffers, so that a round costs one `recv` and one `send` per link however many
TLS records the frames span. The socket is not registered with the event loop for reading.
"""

import contextlib
import socket
import ssl
import struct

from meshwell.gossip import PeerProtocolError, split_frames
from meshwell.node._system import receive_bytes
from meshwell.node.counters import TransportCounters
from meshwell.node.sockets import wait_until_readable, wait_until_writable

LENGTH_PREFIX = struct.Struct("<I")
TLS_RECORD_BYTES = 16384
MAX_HANDSHAKE_BYTES = 4 * TLS_RECORD_BYTES
READ_LIMIT_FRAMES = 2  # Bounds the bytes of one read, in units of the largest frame.


class FrameStream:
    """Methods raise OSError (which includes ssl.SSLError) when the connection is unusable."""

    __slots__ = (
        "_counters",
        "_handshake_bytes",
        "_incoming",
        "_outgoing",
        "_plaintext",
        "descriptor",
        "socket",
        "tls",
        "unsent",
    )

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
        self.socket, self.descriptor = connection, connection.fileno()
        self._counters = counters
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self.tls = context.wrap_bio(
            self._incoming, self._outgoing, server_hostname is None, server_hostname
        )
        self._plaintext = b""
        self._handshake_bytes = 0
        self.unsent = b""

    @property
    def buffered_bytes(self) -> int:
        """The number of decrypted bytes that are not part of a returned frame."""
        return len(self._plaintext)

    async def complete_handshake(self) -> None:
        while True:
            try:
                self.tls.do_handshake()
            except ssl.SSLWantReadError:
                await self.drain_output()
                await self._wait_for_handshake_bytes()
            except ssl.SSLError:
                with contextlib.suppress(OSError):
                    self.flush_output()  # The TLS alert tells the peer the cause.
                raise
            else:
                return await self.drain_output()

    async def wait_for_first_frame(self, max_frame_bytes: int) -> bytes:
        while not (frames := self._decrypt_frames(max_frame_bytes, 1)):
            await self._wait_for_handshake_bytes()
        return frames[0]

    def read_frames(self, max_frame_bytes: int) -> list[bytes]:
        """Return the frames that have arrived, without waiting. Raises PeerProtocolError too."""
        if data := receive_bytes(self.descriptor, READ_LIMIT_FRAMES * max_frame_bytes):
            self._counters.received_bytes += self._incoming.write(data)
        return self._decrypt_frames(max_frame_bytes, -1)

    def encrypt_frame(self, frame: bytes) -> bytes:
        """Return the bytes to send next. The caller adds what it cannot send to `unsent`."""
        self.tls.write(LENGTH_PREFIX.pack(len(frame)) + frame)
        return self._outgoing.read()

    def write_frame(self, frame: bytes) -> None:
        """Encrypt `frame`. `flush_output` sends it."""
        self.unsent += self.encrypt_frame(frame)

    def flush_output(self) -> bool:
        """Send what the socket accepts, and return whether that was everything."""
        self.unsent += self._outgoing.read()
        if self.unsent:
            try:
                sent_bytes = self.socket.send(self.unsent)
            except BlockingIOError:
                return False
            self._counters.sent_bytes += sent_bytes
            self.unsent = self.unsent[sent_bytes:]
        return not self.unsent

    async def drain_output(self) -> None:
        while not self.flush_output():
            await wait_until_writable(self.socket)

    async def _wait_for_handshake_bytes(self) -> None:
        if self._handshake_bytes > MAX_HANDSHAKE_BYTES:
            raise PeerProtocolError(f"handshake exceeds the limit of {MAX_HANDSHAKE_BYTES} bytes")
        await wait_until_readable(self.socket)
        byte_count = self._incoming.write(receive_bytes(self.descriptor, TLS_RECORD_BYTES))
        self._handshake_bytes += byte_count
        self._counters.received_bytes += byte_count

    def _decrypt_frames(self, max_frame_bytes: int, max_count: int) -> list[bytes]:
        """Return the complete frames. With a `max_count` of -1, return all of them."""
        plaintext = self._plaintext
        try:
            # Each read returns one whole record, so OpenSSL retains no plaintext between calls.
            while self._incoming.pending:
                if not (record := self.tls.read(TLS_RECORD_BYTES)):
                    raise ConnectionResetError("the peer closed the TLS session")
                plaintext += record
        except ssl.SSLWantReadError:
            pass
        frames, self._plaintext = split_frames(plaintext, max_frame_bytes, max_count)
        return frames
