"""Wire format, overlay, reachability and round clock. Nothing here does I/O."""

from meshwell.gossip._link import (
    ECHO_CHANGED,
    EVIDENCE_CHANGED,
    ROLE_CHANGED,
    WIRE_VERSION,
    Link,
    pack_release,
    split_frames,
)
from meshwell.gossip.clock import Instant, RoundClock
from meshwell.gossip.errors import PeerProtocolError
from meshwell.gossip.evidence import NO_EVIDENCE, Evidence, open_evidence, seal_evidence
from meshwell.gossip.jitter import SendJitter
from meshwell.gossip.overlay import MAX_DEGREE, MIN_DEGREE, Overlay
from meshwell.gossip.reachability import Reachability
from meshwell.gossip.wire import (
    Frame,
    Release,
    compute_max_frame_bytes,
    decode_frame,
    decode_release,
    encode_frame,
    encode_release,
)

__all__ = [
    "ECHO_CHANGED",
    "EVIDENCE_CHANGED",
    "MAX_DEGREE",
    "MIN_DEGREE",
    "NO_EVIDENCE",
    "ROLE_CHANGED",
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
    "pack_release",
    "seal_evidence",
    "split_frames",
]
