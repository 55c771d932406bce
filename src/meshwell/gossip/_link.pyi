from typing import Any

WIRE_VERSION: int
EVIDENCE_BYTES: int
HEADER_BYTES: int  # of a frame and its release together
# The flags that `accept_frame` returns.
ROLE_CHANGED: int  # `has_frame`, `is_contributor` or `is_selected_by_peer`
EVIDENCE_CHANGED: int
ECHO_CHANGED: int

class Link:
    """Liveness, flow control and the neighbor's newest releases on one open connection."""

    # Set by the overlay.
    is_selected: bool
    is_recipient: bool  # whether frames carry the release
    last_selected_tick: int  # the last tick at which either end selected the link
    # From the peer's newest frame.
    has_frame: bool
    is_contributor: bool
    is_selected_by_peer: bool
    degree: int
    wall_offset_s: float  # the peer's wall clock minus our monotonic clock
    peer_evidence: bytes
    peer_echo: bytes
    schedule_round: int | None  # of the peer's newest release, if there was one
    # Half the round trip, beyond what a healthy link takes. Both ends see the same value.
    delay_rounds: float

    def __init__(self, tick: int, echo: bytes, payload_bytes: int, /) -> None:
        """`echo` is the peer's evidence from before this link.

        It stays fixed, so that a restarted peer gets it back even after it has sent newer evidence.
        """

    def accept_frame(self, data: bytes, tick: int, monotonic_s: float, /) -> int:
        """Record a frame, unless it is a duplicate or was overtaken. Raises PeerProtocolError."""

    def select_release(self, tick: int, schedule_round: int, ages: bytearray, /) -> bytes | None:
        """Return the newest usable payload, and lower `ages` to those that came with it.

        A release of the current round, from a neighbor with an earlier deadline, waits for the
        next tick. Both ends then mix the same pair of releases, whatever their jitter.
        """

    def create_frame(
        self, release: bytes, is_contributor: bool, degree: int, wall_s: float, evidence: bytes, /
    ) -> bytes:
        """Return the next frame. It omits `release` while too many are unacknowledged."""

    def has_timed_out(self, tick: int, /) -> bool: ...

def split_frames(data: bytes, max_frame_bytes: int, max_count: int, /) -> tuple[list[bytes], bytes]:
    """Return the complete frames, each of which follows its u32 length, and the rest of `data`.

    A `max_count` of -1 returns all of them. Raises PeerProtocolError for a length above the limit.
    """

def pack_frame(*fields: Any) -> bytes: ...
def unpack_frame(data: bytes, /) -> tuple[Any, ...]: ...
def pack_release(
    round_number: int, schedule_round: int, ages: bytes | bytearray, payload: bytes, /
) -> bytes: ...
def unpack_release(data: bytes, /) -> tuple[int, int, bytes, bytes]: ...
