"""The peer wire format. docs/architecture.md has the byte layout.

A frame is a per-link header, then optionally the round's release, which is the same bytes on every
link, then optionally a full state. A frame is self-contained, so any frame may be lost.
"""

import math
import struct
from typing import NamedTuple

import msgspec

from meshwell.errors import MeshwellError

WIRE_VERSION = 2
REACHABILITY_BYTES = 65

_FRAME_HEADER = struct.Struct(f"<BBIIqd{REACHABILITY_BYTES}sI")
_RELEASE_HEADER = struct.Struct("<Qq")
HEADER_BYTES = _FRAME_HEADER.size + _RELEASE_HEADER.size
_IS_CONTRIBUTOR, _IS_SELECTED, _NEEDS_STATE, _HAS_STATE = 1, 2, 4, 8


class PeerProtocolError(MeshwellError):
    """A peer broke the protocol. The link must be closed; the learner is unaffected."""


class Frame(msgspec.Struct, frozen=True, gc=False):
    sequence: int  # counts the frames of this link from 1
    acknowledged_sequence: int  # the highest `sequence` received on this link
    schedule_round: int
    wall_s: float  # the sender's uncorrected wall clock at the start of `schedule_round`
    is_contributor: bool = False  # the sender releases parameters, or will once it has joined
    is_selected: bool = False  # the sender has selected the receiver as a neighbor
    needs_state: bool = False  # requests `state`
    reachability: bytes = bytes(REACHABILITY_BYTES)
    release: bytes = b""  # empty, or the result of `encode_release`
    state: bytes | None = None  # answers `needs_state`; empty if the sender has no state


class Release(NamedTuple):
    round: int
    schedule_round: int
    payload: bytes  # of the shared model


def encode_frame(frame: Frame) -> bytes:
    flags = (
        _IS_CONTRIBUTOR * frame.is_contributor
        | _IS_SELECTED * frame.is_selected
        | _NEEDS_STATE * frame.needs_state
        | _HAS_STATE * (frame.state is not None)
    )
    header = _FRAME_HEADER.pack(
        WIRE_VERSION,
        flags,
        frame.sequence,
        frame.acknowledged_sequence,
        frame.schedule_round,
        frame.wall_s,
        frame.reachability,
        len(frame.release),
    )
    return header + frame.release + (frame.state or b"")


def decode_frame(data: bytes) -> Frame:
    if len(data) < _FRAME_HEADER.size:
        raise PeerProtocolError(f"frame has {len(data)} bytes, expected {_FRAME_HEADER.size}")
    version, flags, sequence, acknowledged, schedule_round, wall_s, reachability, release_bytes = (
        _FRAME_HEADER.unpack_from(data)
    )
    if version != WIRE_VERSION:
        raise PeerProtocolError(f"frame has wire version {version}, expected {WIRE_VERSION}")
    if not math.isfinite(wall_s):
        raise PeerProtocolError(f"frame has wall_s={wall_s}")
    state_offset, has_state = _FRAME_HEADER.size + release_bytes, flags & _HAS_STATE
    if len(data) < state_offset or (len(data) > state_offset and not has_state):
        raise PeerProtocolError(f"frame has {len(data)} bytes, expected {state_offset}")
    return Frame(
        sequence,
        acknowledged,
        schedule_round,
        wall_s,
        bool(flags & _IS_CONTRIBUTOR),
        bool(flags & _IS_SELECTED),
        bool(flags & _NEEDS_STATE),
        reachability,
        data[_FRAME_HEADER.size : state_offset],
        data[state_offset:] if has_state else None,
    )


def encode_release(release: Release) -> bytes:
    return _RELEASE_HEADER.pack(release.round, release.schedule_round) + release.payload


def decode_release(data: bytes) -> Release:
    """Decode `Frame.release`."""
    if len(data) < _RELEASE_HEADER.size:
        raise PeerProtocolError(f"release has {len(data)} bytes, expected {_RELEASE_HEADER.size}")
    round_number, schedule_round = _RELEASE_HEADER.unpack_from(data)
    return Release(round_number, schedule_round, data[_RELEASE_HEADER.size :])
