from unittest.mock import Mock

import pytest

from meshwell.gossip import Frame, Link, PeerProtocolError
from meshwell.gossip.clock import MAX_SAMPLE_COUNT
from meshwell.gossip.link import (
    MAX_STATE_BURST_COUNT,
    MAX_TRANSFER_FRAMES,
    MAX_UNACKNOWLEDGED_FRAMES,
    SEND_WINDOW_FRAMES,
    STATE_INTERVAL_FRAMES,
)
from tests.gossip.mesh import Mesh


def send_release(link):
    link.is_recipient = True
    return bool(link.create_frame(Frame(0, 0, 0, 0.0, release=b"release")).release)


def test_duplicate_and_reordered_frames_are_ignored():
    link = Link(0)
    results = [link.accept_frame(Frame(sequence, 0, 0, 0.0), 0, 0) for sequence in (1, 3, 3, 2, 4)]
    assert results == [True, True, False, False, True]


def test_window_bounds_releases_and_reopens_on_acknowledgement():
    link = Link(0)
    assert sum(send_release(link) for _ in range(20)) == SEND_WINDOW_FRAMES
    link.accept_frame(Frame(1, 20, 0, 0.0), 0, 0)
    assert send_release(link)


def test_peer_that_sends_but_never_reads_times_out():
    link = Link(0)
    for tick in range(1, 30):
        send_release(link)
        link.accept_frame(Frame(tick, 0, 0, 0.0), tick, 0)
        assert link.has_timed_out(tick) == (tick > MAX_UNACKNOWLEDGED_FRAMES)


@pytest.mark.parametrize(
    ("frame", "message"),
    [(Frame(1, 1, 0, 0.0), "acknowledges"), (Frame(1, 0, 0, 0.0, state=b""), "not requested")],
)
def test_answer_without_a_request_is_refused(frame, message):
    with pytest.raises(PeerProtocolError, match=message):
        Link(0).accept_frame(frame, 0, 0)


@pytest.mark.parametrize("is_contributor", [False, True])
def test_subscriber_is_asked_for_its_state_only_if_it_cannot_be_a_neighbor(is_contributor):
    link = Link(0)
    link.is_recipient, link.frame = True, Frame(1, 0, 0, 0.0, is_contributor)
    assert link.create_frame(Frame(0, 0, 0, 0.0, needs_state=True)).needs_state != is_contributor


@pytest.mark.parametrize("delay_s", [0.001, 0.5])
def test_every_payload_is_delivered_once_and_in_order(delay_s):
    mesh = Mesh([0, 0], get_delay_s=lambda *_: delay_s)
    mesh.run_rounds(100)
    ticks = [int.from_bytes(payload) for _, payload, _ in mesh.models[0].payloads]
    assert len(ticks) > 85
    assert ticks == list(range(ticks[0], ticks[0] + len(ticks)))


def test_payload_that_the_model_refuses_is_a_protocol_error():
    mesh = Mesh([0, 0])
    mesh.models[0].receive_payload = Mock(side_effect=ValueError("invalid payload"))
    with pytest.raises(PeerProtocolError, match="invalid payload"):
        mesh.run_rounds(10)


@pytest.mark.parametrize("delay_s", [0.001, 0.5])
def test_each_neighbor_answers_a_state_request_once(delay_s):
    mesh = Mesh([0] * 20, get_delay_s=lambda *_: delay_s)
    mesh.run_rounds(40)
    model, expected = mesh.models[0], [(s, b"state") for s in mesh.peers[0].overlay.neighbor_slots]
    model.needs_state = True
    model.receive_state = lambda *args: (
        model.states.append(args[:2]),
        model.answered_slots.add(args[0]),
    )
    mesh.run_rounds(2 * STATE_INTERVAL_FRAMES)
    assert sorted(model.states) == sorted(expected)
    assert sum(bool(other.states) for other in mesh.models.values()) == 1


def test_lost_state_is_sent_again_at_once_but_at_a_bounded_rate():
    mesh = Mesh([0, 0])
    mesh.run_rounds(10)
    model = mesh.models[0]
    model.needs_state = True  # No answer is recorded, as if each was lost.
    mesh.run_rounds(3 * MAX_STATE_BURST_COUNT)
    assert len(model.states) == MAX_STATE_BURST_COUNT
    mesh.run_rounds(4 * STATE_INTERVAL_FRAMES)
    assert len(model.states) == MAX_STATE_BURST_COUNT + 4


def test_empty_answer_does_not_delay_the_first_state():
    mesh = Mesh([0, 0])
    mesh.models[0].needs_state, mesh.models[1].state = True, b""
    mesh.run_rounds(10)
    assert set(mesh.models[0].states) == {(1, b"")}
    mesh.models[1].state = b"state"
    mesh.run_rounds(2)
    assert mesh.models[0].states[-1] == (1, b"state")


def test_clock_samples_of_a_link_that_is_no_neighbor_are_bounded():
    link = Link(0)
    for sequence in range(1, 3 * MAX_SAMPLE_COUNT):
        send_release(link)
        link.accept_frame(Frame(sequence, sequence, 0, 0.0), sequence, 0)
    assert len(link.clock.round_samples) == MAX_SAMPLE_COUNT


def test_reconnecting_does_not_renew_the_burst_of_states():
    mesh = Mesh([0, 0])
    mesh.models[0].needs_state = True
    for _ in range(10):
        mesh.run_rounds(10)
        mesh.restart_member(0)
    assert 0 < len(mesh.models[0].states) <= MAX_STATE_BURST_COUNT + 100 // STATE_INTERVAL_FRAMES


@pytest.mark.parametrize("needs_state", [False, True])
def test_frame_that_never_ends_times_out(needs_state):
    link = Link(0)
    link.is_neighbor = True
    max_count = MAX_TRANSFER_FRAMES if needs_state else MAX_UNACKNOWLEDGED_FRAMES
    for tick in range(1, max_count + 5):
        link.create_frame(Frame(0, 0, 0, 0.0, needs_state=needs_state))
        link.record_partial_frame(tick)
        assert link.has_timed_out(tick) == (tick > max_count)
