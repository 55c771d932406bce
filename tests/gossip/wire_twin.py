"""A plain version of native/_wire.c."""

import struct

from meshwell.gossip.wire import NO_BALLOT, Frame, PeerProtocolError, _decode_ballot

FRAME_HEADER = struct.Struct("<BBIIqdHI")


def decode_frame(data):
    if len(data) < FRAME_HEADER.size:
        raise PeerProtocolError("short header")
    version, flags, *numbers, bitmap_bytes, release_bytes = FRAME_HEADER.unpack_from(data)
    if version != 4 or not (abs(numbers[2]) <= 2**44 and abs(numbers[3]) <= 1e11):
        raise PeerProtocolError("invalid header")
    if bitmap_bytes > 2_049:
        raise PeerProtocolError("long bitmap")
    ballot, start = NO_BALLOT, FRAME_HEADER.size + bitmap_bytes
    reachability = data[FRAME_HEADER.size : start]
    if flags & 16:
        ballot, start = _decode_ballot(data, start)
    end = start + release_bytes
    if len(data) < end or (len(data) > end and not flags & 8):
        raise PeerProtocolError("wrong length")
    booleans = (bool(flags & bit) for bit in (1, 2, 4))
    state = data[end:] if flags & 8 else None
    return Frame(*numbers, *booleans, reachability, data[start:end], state, ballot)
