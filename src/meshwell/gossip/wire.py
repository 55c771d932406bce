"""The peer wire format, whose byte layout is in `wire.h`.

A frame is a per-link header, optionally followed by the round's release, which is the same bytes
on every link. A frame is self-contained, so any frame may be lost. Its size depends on the roster,
the feature specification and the link's window, never on rows.
"""

from typing import NamedTuple

from meshwell.gossip import _link

MAX_SLOT_COUNT = 0xFFFF


class Frame(NamedTuple):
    is_contributor: bool  # the sender releases parameters, or will once it has joined
    is_selected: bool  # the sender has selected the receiver as a neighbor
    degree: int  # the sender's neighbor count
    sequence: int  # counts the frames of this link from 1
    acknowledged_sequence: int  # the highest `sequence` received on this link
    wall_s: float  # the sender's uncorrected wall clock at the start of its round
    evidence: bytes  # the sender's sealed position in its ledger
    echo: bytes  # the receiver's last `evidence` before this link opened, or zeros
    release: bytes  # empty, or the result of `encode_release`


class Release(NamedTuple):
    round: int
    schedule_round: int
    ages: bytes  # one byte per roster slot
    payload: bytes  # the quantized parameters


def compute_max_frame_bytes(payload_bytes: int) -> int:
    return _link.HEADER_BYTES + MAX_SLOT_COUNT + payload_bytes


def encode_frame(frame: Frame) -> bytes:
    return _link.pack_frame(*frame)


def decode_frame(data: bytes) -> Frame:
    return Frame._make(_link.unpack_frame(data))


def encode_release(release: Release) -> bytes:
    return _link.pack_release(*release)


def decode_release(data: bytes) -> Release:
    """Decode `Frame.release`."""
    return Release._make(_link.unpack_release(data))
