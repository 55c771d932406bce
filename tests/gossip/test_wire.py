import itertools
import math

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshwell.config.alliance import MAX_SLOT_COUNT
from meshwell.gossip import (
    Frame,
    PeerProtocolError,
    Release,
    decode_frame,
    decode_release,
    encode_frame,
    encode_release,
)
from meshwell.gossip.wire import NO_BALLOT, Ballot, Tally, Vote
from tests.gossip import wire_twin

VOTE = Vote(3, -2, 9, bytes(range(64)))
BALLOT = Ballot(True, 7, (Tally(-2, 0x0103, 0x80), Tally(5, 0, 1)), (VOTE,))
RELEASE = Release(9, -3, b"payload")
FRAME = Frame(2, 1, -3, 1.5, True, False, True, bytes(range(65)), encode_release(RELEASE))


def test_byte_layout_of_version_4():
    expected = (
        bytes.fromhex("04 0d 02000000 01000000 fdffffffffffffff 000000000000f83f")
        + bytes.fromhex("4100 17000000")
        + bytes(range(65))
        + bytes.fromhex("0900000000000000 fdffffffffffffff")
        + b"payloadstate"
    )
    assert encode_frame(msgspec.structs.replace(FRAME, state=b"state")) == expected
    assert decode_release(decode_frame(expected).release) == RELEASE


def test_byte_layout_of_a_ballot():
    plain, frame = encode_frame(FRAME), msgspec.structs.replace(FRAME, ballot=BALLOT)
    ballot = bytes.fromhex("01 07 02 0200 01 feffffffffffffff 0301 8000 0500000000000000 0000 0100")
    ballot += bytes.fromhex("0300 feffffffffffffff 0900000000000000") + VOTE.signature
    assert encode_frame(frame) == b"\x04\x15" + plain[2:97] + ballot + plain[97:]
    assert decode_frame(encode_frame(frame)) == frame


@pytest.mark.parametrize("tallies", [(Tally(0, 1, 1),) * 4, (Tally(0, 1 << MAX_SLOT_COUNT, 0),)])
def test_oversized_ballot_is_refused(tallies):
    largest = Ballot(tallies=(Tally(0, 2**MAX_SLOT_COUNT - 1, 0),) * 3)
    assert decode_frame(encode_frame(Frame(1, 0, 0, 0, ballot=largest))).ballot == largest
    with pytest.raises(PeerProtocolError, match=f"{len(tallies)} tallies"):
        decode_frame(encode_frame(Frame(1, 0, 0, 0, ballot=Ballot(tallies=tallies))))


@given(st.tuples(*[st.booleans()] * 3), st.binary(), st.none() | st.binary())
def test_decoding_inverts_encoding(flags, release, state):
    frame = Frame(2**32 - 1, 0, -(2**44), 1e11, *flags, release=release, state=state)
    assert decode_frame(encode_frame(frame)) == frame


@pytest.mark.parametrize("frame", [FRAME, msgspec.structs.replace(FRAME, ballot=BALLOT)])
def test_every_truncation_and_a_trailing_byte_are_refused(frame):
    data = encode_frame(frame)
    for invalid in (*(data[:length] for length in range(len(data))), data + b"\0"):
        with pytest.raises(PeerProtocolError, match=f"frame has {len(invalid)} bytes"):
            decode_frame(invalid)
    with pytest.raises(PeerProtocolError, match="release has 15 bytes"):
        decode_release(FRAME.release[:15])


@pytest.mark.parametrize("version", [0, 2, 3, 5])
def test_other_version_is_refused(version):
    with pytest.raises(PeerProtocolError, match=f"wire version {version}"):
        decode_frame(bytes([version]) + encode_frame(FRAME)[1:])


@pytest.mark.parametrize("wall_s", [math.nan, math.inf, -math.inf, 1.01e11, -1.01e11])
def test_clock_out_of_range_is_refused(wall_s):
    with pytest.raises(PeerProtocolError, match="wall_s"):
        decode_frame(encode_frame(msgspec.structs.replace(FRAME, wall_s=wall_s)))


@pytest.mark.parametrize("schedule_round", [2**44 + 1, -(2**44) - 1, -(2**63)])
def test_schedule_round_out_of_range_is_not_decoded(schedule_round):
    with pytest.raises(PeerProtocolError, match="schedule_round"):
        decode_frame(encode_frame(Frame(1, 0, schedule_round, 0)))
    with pytest.raises(PeerProtocolError, match="schedule_round"):
        decode_release(encode_release((1, schedule_round, b"")))
    ballot = Ballot(tallies=(Tally(schedule_round, 1, 1),))
    with pytest.raises(PeerProtocolError, match="tally"):
        decode_frame(encode_frame(Frame(1, 0, 0, 0, ballot=ballot)))


def decode_or_refuse(decode, data):
    try:
        return decode(data)
    except PeerProtocolError:
        return None


@pytest.mark.parametrize("ballot", [NO_BALLOT, BALLOT])
@pytest.mark.parametrize("state", [None, b"state"])
def test_every_changed_byte_decodes_as_in_the_plain_twin(ballot, state):
    data = encode_frame(msgspec.structs.replace(FRAME, ballot=ballot, state=state))
    for offset, value in itertools.product(range(len(data)), range(256)):
        changed = data[:offset] + bytes([value]) + data[offset + 1 :]
        expected = decode_or_refuse(wire_twin.decode_frame, changed)
        assert decode_or_refuse(decode_frame, changed) == expected


@pytest.mark.parametrize(
    "changes", [{"sequence": 2**32}, {"acknowledged_sequence": -1}, {"reachability": bytes(2_050)}]
)
def test_field_that_does_not_fit_is_not_encoded(changes):
    with pytest.raises(ValueError, match=next(iter(changes))):
        encode_frame(msgspec.structs.replace(FRAME, **changes))
