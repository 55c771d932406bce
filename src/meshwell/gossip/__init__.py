"""Wire format, links, overlay, reachability and round clock. Nothing here does I/O."""

from meshwell.gossip.clock import Instant, RoundClock
from meshwell.gossip.link import Link
from meshwell.gossip.overlay import Overlay, OverlayChanges
from meshwell.gossip.reachability import Reachability
from meshwell.gossip.wire import (
    HEADER_BYTES,
    WIRE_VERSION,
    Frame,
    PeerProtocolError,
    Release,
    decode_frame,
    decode_release,
    encode_frame,
    encode_release,
    split_release,
)

__all__ = [
    "HEADER_BYTES",
    "WIRE_VERSION",
    "Frame",
    "Instant",
    "Link",
    "Overlay",
    "OverlayChanges",
    "PeerProtocolError",
    "Reachability",
    "Release",
    "RoundClock",
    "decode_frame",
    "decode_release",
    "encode_frame",
    "encode_release",
    "split_release",
]
