"""Wire format, overlay, reachability and round clock. Nothing here does I/O."""

from meshwell.protocol.clock import Instant, RoundClock
from meshwell.protocol.evidence import Evidence, open_evidence, seal_evidence
from meshwell.protocol.jitter import SendJitter
from meshwell.protocol.link import Link
from meshwell.protocol.overlay import Overlay
from meshwell.protocol.reachability import Reachability
from meshwell.protocol.wire import (
    WIRE_VERSION,
    Frame,
    PeerProtocolError,
    Release,
    compute_max_frame_bytes,
    decode_frame,
    decode_release,
    encode_frame,
    encode_release,
)

__all__ = [
    "WIRE_VERSION",
    "Evidence",
    "Frame",
    "Instant",
    "Link",
    "Overlay",
    "PeerProtocolError",
    "Reachability",
    "Release",
    "RoundClock",
    "SendJitter",
    "compute_max_frame_bytes",
    "decode_frame",
    "decode_release",
    "encode_frame",
    "encode_release",
    "open_evidence",
    "seal_evidence",
]
