"""The peer wire format. docs/architecture.md has the byte layout.

A frame is a per-link header and up to three optional parts: a ballot on the time, the round's
release, which is the same bytes on every link, and a full state. Any frame may be lost.
"""

import math
import struct
from typing import NamedTuple

import msgspec

from meshwell.errors import MeshwellError

WIRE_VERSION = 3
REACHABILITY_BYTES = 65
MAX_TALLY_COUNT, MAX_BITMAP_BYTES = 3, 2_048  # one bit per roster slot

_FRAME_HEADER = struct.Struct(f"<BBIIqd{REACHABILITY_BYTES}sI")
_RELEASE_HEADER = struct.Struct("<Qq")
_BALLOT_HEADER = struct.Struct("<?BBH")
_MAX_BALLOT_BYTES = _BALLOT_HEADER.size + MAX_TALLY_COUNT * (8 + 2 * MAX_BITMAP_BYTES)
HEADER_BYTES = _FRAME_HEADER.size + _MAX_BALLOT_BYTES + _RELEASE_HEADER.size  # at most
_IS_CONTRIBUTOR, _IS_SELECTED, _NEEDS_STATE, _HAS_STATE, _HAS_BALLOT = 1, 2, 4, 8, 16


class PeerProtocolError(MeshwellError):
    """A peer broke the protocol. The link must be closed; the learner is unaffected."""


class Tally(NamedTuple):
    """The members, one bit per slot, whose clocks show `round` during the frame's round."""

    round: int
    bitmap: int  # of the epoch that contains `round`
    previous_bitmap: int

    @property
    def members(self) -> int:
        return self.bitmap | self.previous_bitmap


class Ballot(NamedTuple):
    is_holding: bool = False  # the sender votes for its schedule, not its stepped wall clock
    hop_count: int = 0  # how much further the request for tallies travels
    tallies: tuple[Tally, ...] = ()


NO_BALLOT = Ballot()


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
    ballot: Ballot = NO_BALLOT


class Release(NamedTuple):
    round: int
    schedule_round: int
    payload: bytes  # of the shared model


def encode_frame(frame: Frame) -> bytes:
    ballot = b"" if frame.ballot is NO_BALLOT else _encode_ballot(frame.ballot)
    flags = (
        _IS_CONTRIBUTOR * frame.is_contributor
        | _IS_SELECTED * frame.is_selected
        | _NEEDS_STATE * frame.needs_state
        | _HAS_STATE * (frame.state is not None)
        | _HAS_BALLOT * bool(ballot)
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
    return header + ballot + frame.release + (frame.state or b"")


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
    ballot, release_offset = NO_BALLOT, _FRAME_HEADER.size
    if flags & _HAS_BALLOT:
        ballot, release_offset = _decode_ballot(data)
    state_offset, has_state = release_offset + release_bytes, flags & _HAS_STATE
    if len(data) < state_offset or (len(data) > state_offset and not has_state):
        raise PeerProtocolError(f"frame has {len(data)} bytes, expected {state_offset}")
    return Frame(
        sequence,
        acknowledged,
        schedule_round,
        wall_s,
        flags & _IS_CONTRIBUTOR != 0,
        flags & _IS_SELECTED != 0,
        flags & _NEEDS_STATE != 0,
        reachability,
        data[release_offset:state_offset],
        data[state_offset:] if has_state else None,
        ballot,
    )


def _encode_ballot(ballot: Ballot) -> bytes:
    size = max(((tally.members.bit_length() + 7) // 8 for tally in ballot.tallies), default=0)
    parts = [_BALLOT_HEADER.pack(ballot.is_holding, ballot.hop_count, len(ballot.tallies), size)]
    for round_number, *bitmaps in ballot.tallies:
        parts.append(round_number.to_bytes(8, "little", signed=True))
        parts += (bitmap.to_bytes(size, "little") for bitmap in bitmaps)
    return b"".join(parts)


def _decode_ballot(data: bytes) -> tuple[Ballot, int]:
    """Return the ballot of the frame `data`, and the offset of its end."""
    start = _FRAME_HEADER.size + _BALLOT_HEADER.size
    if len(data) < start:
        raise PeerProtocolError(f"frame has {len(data)} bytes, expected {start}")
    is_holding, hop_count, tally_count, size = _BALLOT_HEADER.unpack_from(data, _FRAME_HEADER.size)
    if tally_count > MAX_TALLY_COUNT or size > MAX_BITMAP_BYTES:
        raise PeerProtocolError(f"frame has {tally_count} tallies with bitmaps of {size} bytes")
    end = start + tally_count * (8 + 2 * size)
    if len(data) < end:
        raise PeerProtocolError(f"frame has {len(data)} bytes, expected {end}")
    tallies = tuple(
        Tally(round_number, int.from_bytes(bitmap, "little"), int.from_bytes(previous, "little"))
        for round_number, bitmap, previous in struct.iter_unpack(
            f"<q{size}s{size}s", data[start:end]
        )
    )
    return Ballot(is_holding, hop_count, tallies), end


def encode_release(release: Release) -> bytes:
    return _RELEASE_HEADER.pack(release.round, release.schedule_round) + release.payload


def decode_release(data: bytes) -> Release:
    """Decode `Frame.release`."""
    if len(data) < _RELEASE_HEADER.size:
        raise PeerProtocolError(f"release has {len(data)} bytes, expected {_RELEASE_HEADER.size}")
    round_number, schedule_round = _RELEASE_HEADER.unpack_from(data)
    return Release(round_number, schedule_round, data[_RELEASE_HEADER.size :])
