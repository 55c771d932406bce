import math
import random

import pytest

from meshwell.gossip import (
    Evidence,
    Frame,
    Link,
    PeerProtocolError,
    Release,
    decode_frame,
    decode_release,
    encode_frame,
    encode_release,
    open_evidence,
    seal_evidence,
)
from tests.gossip import plain_link
from tests.gossip.plain_link import MAX_FRAMES_PER_TICK, MAX_UNACKNOWLEDGED_RELEASES, PlainLink

PAYLOAD_BYTES = 4


def create_link():
    link = Link(0, b"", PAYLOAD_BYTES)
    link.is_recipient = True
    return link


def create_frame(sequence, schedule_round=0, acknowledged_sequence=0, wall_s=1.5):
    payload = schedule_round.to_bytes(PAYLOAD_BYTES)
    release = encode_release(Release(sequence, schedule_round, b"\0\1", payload))
    sequences = sequence, acknowledged_sequence
    return encode_frame(Frame(True, True, 6, *sequences, wall_s, b"", b"", release))


def send_release(link):
    """Return whether the frame carried the release."""
    return bool(decode_frame(link.create_frame(b"release", True, 6, 0.0, b"")).release)


def draw_frame(rng, tick):
    """Return a frame that is usually valid, with values at their limits or one byte changed."""
    ages, payload = rng.randbytes(rng.randrange(40)), rng.randbytes(PAYLOAD_BYTES)
    schedule_round = rng.choice((tick, tick + 1, -(2**63), 2**63 - 1))
    release = Release(rng.getrandbits(64), schedule_round, ages, payload)
    assert encode_release(release) == plain_link.encode_release(release)
    assert decode_release(encode_release(release)) == release
    frame = Frame(
        *(rng.random() < 0.9, rng.random() < 0.9, rng.randrange(256)),
        *(max(0, tick + rng.randrange(-2, 3)), max(0, tick - rng.randrange(9)), rng.random()),
        *rng.choices((bytes(56), rng.randbytes(56)), (4, 1), k=2),
        rng.choice((b"", encode_release(release))),
    )
    data = bytearray(encode_frame(frame))
    assert data == plain_link.encode_frame(frame)
    assert decode_frame(bytes(data)) == frame
    if rng.random() < 0.05:
        data[rng.randrange(len(data))] = rng.randrange(256)
    return bytes(data[: rng.randrange(len(data))] if rng.random() < 0.05 else data)


def call_method(link, name, *arguments):
    try:
        return getattr(link, name)(*arguments)
    except PeerProtocolError:
        return PeerProtocolError


@pytest.mark.parametrize("seed", range(40))
def test_native_link_matches_its_twin(seed):
    rng = random.Random(seed)
    echo, arrival_rate = rng.randbytes(56), rng.choice((0.1, 0.5, 0.9))
    native, plain = links = Link(0, echo, PAYLOAD_BYTES), PlainLink(0, echo, PAYLOAD_BYTES)

    def compare_call(*arguments):
        assert call_method(native, *arguments) == call_method(plain, *arguments)

    for tick in range(1, 150):
        for _ in range(sum(rng.random() < arrival_rate for _ in range(2))):
            compare_call("accept_frame", draw_frame(rng, tick), tick - 1, rng.random())
        frame = plain.last_frame
        assert (native.is_contributor, native.is_selected_by_peer, native.degree) == frame[:3]
        assert (native.peer_evidence, native.peer_echo) == (frame.evidence, frame.echo)
        assert native.has_frame == (frame.sequence > 0)
        assert native.wall_offset_s == plain.wall_offset_s
        assert native.schedule_round == plain.schedule_round
        assert native.delay_rounds == plain.delay_rounds
        compare_call("has_timed_out", tick)
        ages = rng.randbytes(rng.randrange(40))
        results = [
            (link.select_release(tick, tick, merged := bytearray(ages)), merged) for link in links
        ]
        assert results[0] == results[1]
        native.is_selected = plain.is_selected = rng.random() < 0.5
        native.is_recipient = plain.is_recipient = rng.random() < 0.9
        release = rng.choice((b"", b"release", b"release"))
        compare_call("create_frame", release, tick % 2 == 0, 6, rng.random(), rng.randbytes(56))


def test_every_truncation_is_refused_or_has_no_release():
    data = create_frame(1)
    for length in set(range(len(data))) - {plain_link.FRAME_HEADER.size}:
        with pytest.raises(PeerProtocolError):
            create_link().accept_frame(data[:length], 0, 0)


@pytest.mark.parametrize("wall_s", [math.nan, math.inf, -math.inf])
def test_clock_that_is_not_finite_is_refused(wall_s):
    with pytest.raises(PeerProtocolError, match="wall_s"):
        create_link().accept_frame(create_frame(1, wall_s=wall_s), 0, 0)


def test_release_of_the_current_round_waits_and_a_stale_one_expires():
    link = create_link()
    link.accept_frame(create_frame(1, 9), 0, 0)
    link.accept_frame(create_frame(2, 10), 0, 0)
    link.accept_frame(create_frame(1, 9), 0, 0)  # a duplicate
    payloads = [link.select_release(tick, 9 + tick, bytearray()) for tick in range(1, 5)]
    assert [payload and int.from_bytes(payload) for payload in payloads] == [9, 10, 10, None]


def test_window_bounds_releases_and_reopens_on_acknowledgement():
    link = create_link()
    assert sum(send_release(link) for _ in range(20)) == MAX_UNACKNOWLEDGED_RELEASES
    link.accept_frame(create_frame(1, acknowledged_sequence=20), 0, 0)
    assert send_release(link)


def test_peer_that_sends_but_never_reads_times_out():
    link = create_link()
    for tick in range(1, 30):
        send_release(link)
        link.accept_frame(create_frame(tick), tick, 0)
    assert link.has_timed_out(29)


def test_flood_and_false_acknowledgement_are_refused():
    link = create_link()
    with pytest.raises(PeerProtocolError, match="acknowledges"):
        link.accept_frame(create_frame(1, acknowledged_sequence=1), 0, 0)
    for _ in range(MAX_FRAMES_PER_TICK):
        link.accept_frame(create_frame(1), 1, 0)
    with pytest.raises(PeerProtocolError, match="frames in one round"):
        link.accept_frame(create_frame(1), 1, 0)


def test_evidence_cannot_be_altered():
    evidence, key = Evidence(1, 2, 3, 0.4, 0.0), b"k" * 32
    sealed = seal_evidence(evidence, key)
    assert open_evidence(sealed, key) == evidence
    for index in range(len(sealed)):
        altered = bytearray(sealed)
        altered[index] ^= 1
        assert open_evidence(bytes(altered), key) is None
