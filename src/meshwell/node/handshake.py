"""Turns a TCP connection into an authenticated frame stream.

After the TLS handshake the dialer sends a hello frame, and the acceptor answers with its own if it
keeps the connection. In TLS 1.3 a client finishes before the server has verified it, so that
answer is the dialer's only evidence that it was accepted. The hello names the alliance, because a
member may use one key in several alliances.
"""

import hashlib
import socket
import time

from meshwell.config import (
    PROBE_PROTOCOL,
    Alliance,
    PeerIdentityError,
    PeerTls,
    RosterEntry,
    encode_probe_reply,
)
from meshwell.gossip import PeerProtocolError
from meshwell.node.counters import TransportCounters
from meshwell.node.frame_stream import FrameStream

HELLO_PREFIX = b"meshwell-link/1 "
MAX_HELLO_BYTES = 256


def encode_hello(alliance: Alliance) -> bytes:
    return HELLO_PREFIX + hashlib.sha256(alliance.alliance_id.encode()).digest()


async def authenticate_outbound(
    connection: socket.socket,
    slot: int,
    tls: PeerTls,
    alliance: Alliance,
    counters: TransportCounters,
) -> FrameStream:
    stream = FrameStream(connection, tls.get_client_context(slot), tls.server_hostname, counters)
    await stream.complete_handshake()
    peer = tls.identify_peer(stream.tls)
    if peer.slot != slot:
        raise PeerIdentityError(f"expected the member in slot {slot}, found {peer.id}")
    stream.write_frame(encode_hello(alliance))
    await stream.drain_output()
    await _check_hello(stream, peer, alliance)
    return stream


async def authenticate_inbound(
    connection: socket.socket, tls: PeerTls, alliance: Alliance, counters: TransportCounters
) -> FrameStream | None:
    """Return None for a probe from `meshwell doctor`. The caller answers the hello."""
    stream = FrameStream(connection, tls.server_context, None, counters)
    await stream.complete_handshake()
    peer = tls.identify_peer(stream.tls)
    if stream.tls.selected_alpn_protocol() == PROBE_PROTOCOL:
        stream.tls.write(encode_probe_reply(alliance, time.time()))
        await stream.drain_output()
        return None
    await _check_hello(stream, peer, alliance)
    return stream


async def _check_hello(stream: FrameStream, peer: RosterEntry, alliance: Alliance) -> None:
    hello = await stream.wait_for_first_frame(MAX_HELLO_BYTES)
    if not hello.startswith(HELLO_PREFIX):
        raise PeerProtocolError(f"{peer.id} does not use {HELLO_PREFIX.decode().strip()}")
    if hello != encode_hello(alliance):
        raise PeerIdentityError(f"{peer.id} connected on behalf of another alliance")
