import pytest

from meshwell.gossip import PeerProtocolError, split_frames

FRAMES = [b"first", b"", b"x" * 300, b"last"]
STREAM = b"".join(len(frame).to_bytes(4, "little") + frame for frame in FRAMES)


def test_stream_can_be_split_at_every_offset():
    for offset in range(len(STREAM) + 1):
        first_frames, rest = split_frames(STREAM[:offset], 300, -1)
        last_frames, rest = split_frames(rest + STREAM[offset:], 300, -1)
        assert (first_frames + last_frames, rest) == (FRAMES, b"")


def test_frames_beyond_max_count_are_neither_returned_nor_checked():
    assert split_frames(STREAM, 5, 2) == (FRAMES[:2], STREAM[13:])


@pytest.mark.parametrize("length", [301, 2**31, 2**32 - 1])
def test_length_above_the_limit_is_refused_before_its_frame_arrives(length):
    with pytest.raises(PeerProtocolError, match=f"{length} bytes exceeds the limit 300"):
        split_frames(STREAM + length.to_bytes(4, "little"), 300, -1)
