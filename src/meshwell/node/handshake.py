"""Turns a TCP connection into an authenticated frame stream.

After the TLS handshake the dialer sends a hello frame, and the acceptor answers with its own if it
keeps the connection. In TLS 1.3 a client finishes before the server has verified it, so that
answer is the dialer's only evidence that it was accepted. The hello names the wire version, and the
alliance, because a member may use one key in several. It ends with the sender's process claim.
"""

import hashlib
import socket
import time
from collections.abc import Callable
from typing import NamedTuple

from meshwell.config import (
    PROBE_PROTOCOL,
    Alliance,
    PeerIdentityError,
    PeerTls,
    RosterEntry,
    encode_probe_reply,
)
from meshwell.gossip import WIRE_VERSION, PeerProtocolError
from meshwell.node.counters import TransportCounters
from meshwell.node.duplicate_detector import DuplicateDetector
from meshwell.node.frame_stream import FrameStream, HandshakeThrottle
from meshwell.node.summary_exchange import SummaryExchange

HELLO_PREFIX = f"meshwell-link/{WIRE_VERSION} ".encode()
MAX_HELLO_BYTES = 1024


class WireVersionError(PeerProtocolError):
    """An authenticated member runs another release."""


class PeerConnection(NamedTuple):
    stream: FrameStream
    peer: RosterEntry
    has_foreign_claim: bool  # The hello named another process of our member, which may have ended.
    open_time_s: float


class Authenticator:
    """A reload replaces `tls` and `alliance`."""

    def __init__(
        self,
        tls: PeerTls,
        alliance: Alliance,
        counters: TransportCounters,
        on_overlap: Callable[[bool, float], None] = lambda must_stop, start_time_s: None,
        summaries: SummaryExchange | None = None,
    ) -> None:
        self.tls, self.alliance = tls, alliance
        self.detector = DuplicateDetector(
            tls.own_slot, tls.claim_keys, time.time(), on_overlap, summaries, time.monotonic()
        )
        self._counters = counters
        self._throttle = HandshakeThrottle()

    async def authenticate_outbound(self, connection: socket.socket, slot: int) -> PeerConnection:
        async with self._throttle.run_step():
            context = self.tls.get_client_context(slot)
        stream = FrameStream(connection, context, self.tls.server_hostname, self._counters)
        await stream.complete_handshake(self._throttle)
        peer = self.tls.identify_peer(stream.tls)
        if peer.slot != slot:
            raise PeerIdentityError(f"expected the member in slot {slot}, found {peer.id}")
        self.send_hello(stream)
        return await self._receive_hello(stream)

    async def authenticate_inbound(self, connection: socket.socket) -> PeerConnection | None:
        """Return None for a probe from `meshwell doctor`. The caller answers the hello."""
        stream = FrameStream(connection, self.tls.server_context, None, self._counters)
        await stream.complete_handshake(self._throttle)
        self.tls.identify_peer(stream.tls)
        if stream.tls.selected_alpn_protocol() == PROBE_PROTOCOL:
            fingerprint = self.tls.get_fingerprint()
            stream.tls.write(
                encode_probe_reply(self.alliance, time.time(), WIRE_VERSION, fingerprint)
            )
            stream.send_frames()
            return None
        return await self._receive_hello(stream)

    def send_hello(self, stream: FrameStream) -> None:
        slot = self.tls.identify_peer(stream.tls).slot
        process_claim = self.detector.encode_message(slot, time.monotonic())
        stream.send_frames(encode_hello(self.alliance) + process_claim)

    async def _receive_hello(self, stream: FrameStream) -> PeerConnection:
        hello = await stream.wait_for_first_frame(MAX_HELLO_BYTES)
        peer = self.tls.identify_peer(stream.tls)  # The roster may change during a handshake.
        if not hello.startswith(HELLO_PREFIX):
            raise WireVersionError(f"{peer.id} does not use wire version {WIRE_VERSION}")
        if not hello.startswith(expected := encode_hello(self.alliance)):
            raise PeerIdentityError(f"{peer.id} connected on behalf of another alliance")
        has_foreign_claim = self.detector.receive_message(
            peer.slot, hello.removeprefix(expected), time.monotonic()
        )
        return PeerConnection(stream, peer, has_foreign_claim, time.monotonic())


def encode_hello(alliance: Alliance) -> bytes:
    return HELLO_PREFIX + hashlib.sha256(alliance.alliance_id.encode()).digest()
