"""The transfer of update batches, and the limits on what a peer can cause."""

import random
import struct

import pytest

from meshwell.gossip import HEADER_BYTES, PeerProtocolError
from meshwell.gossip.update_exchange import (
    CHUNK_BYTES,
    MAX_BATCH_BYTES,
    RETRY_DELAY_ROUNDS,
    UpdateExchange,
)

ANNOUNCEMENT, REQUEST, CHUNK, LAST_CHUNK = range(4)


def encode_frame(kind, version, data=b""):
    return struct.pack("<BBI", 255, kind, version) + data


class Endpoint:
    """Serves `batch`, and takes a batch equal to `expected_batch` for version 2."""

    def __init__(self, version, batch=b"", expected_batch=None):
        self.batch, self.expected_batch = batch, expected_batch
        self.load_count, self.batches, self.callbacks = 0, [], []
        self.exchange = UpdateExchange(self.load_batch, self.apply_batch)
        self.exchange.announce_version(version)
        self.exchange.open_link(0)

    def load_batch(self, base_version, last_version, on_done):
        self.load_count, self.limits = self.load_count + 1, (base_version, last_version)
        self.callbacks.append(lambda: on_done(self.batch))

    def apply_batch(self, slot, batch, on_done):
        self.batches.append(batch)
        if batch == self.expected_batch:
            self.callbacks.append(lambda: self.exchange.announce_version(2))
        self.callbacks.append(on_done)

    def run_round(self):
        while self.callbacks:
            self.callbacks.pop(0)()
        return self.exchange.create_frames() if self.exchange.is_active else []


def run_rounds(first, second, round_count):
    for _ in range(round_count):
        for source, target in (first, second), (second, first):
            frames = [frame for slot, frame in source.run_round() if slot == 0]
            assert len(frames) <= 1
            for frame in frames:
                assert len(frame) <= HEADER_BYTES  # so that it fits the limit of any alliance
                target.exchange.receive_frame(0, frame)


@pytest.mark.parametrize("size", [1, CHUNK_BYTES, CHUNK_BYTES + 1, MAX_BATCH_BYTES])
def test_batch_arrives_once_and_then_both_ends_are_idle(size):
    batch = random.Random(size).randbytes(size)
    ahead, behind = Endpoint(2, batch), Endpoint(1, expected_batch=batch)
    run_rounds(ahead, behind, 6 + size // CHUNK_BYTES)
    assert (behind.batches, ahead.load_count, behind.exchange.version) == ([batch], 1, 2)
    assert not ahead.exchange.is_active
    assert not behind.exchange.is_active


def test_missing_updates_are_requested_once_and_again_when_the_peer_gains_some():
    peer, member = Endpoint(5), Endpoint(5)
    peer.exchange.announce_version(5, range(4, 6))
    member.exchange.announce_version(5, range(3, 6))
    run_rounds(peer, member, 2 * RETRY_DELAY_ROUNDS)
    assert (peer.limits, member.limits) == ((2, 5), (3, 5))
    assert peer.load_count == member.load_count == 1
    peer.batch = b"updates"
    peer.exchange.announce_version(5)
    run_rounds(peer, member, 3 * RETRY_DELAY_ROUNDS)
    assert member.batches == [b"", b"updates"]
    assert not peer.exchange.is_active
    assert not member.exchange.is_active


@pytest.mark.parametrize("version", [0, 3])
def test_peer_has_no_appended_field_until_its_first_frame_on_a_link(version):
    calls = []
    sender = UpdateExchange(None, None, b"digests")
    receiver = UpdateExchange(None, None, b"", lambda *arguments: calls.append(arguments))
    sender.announce_version(version)
    for exchange in sender, receiver:
        exchange.open_link(0)
    receiver.receive_frame(*sender.create_frames()[0])
    assert calls == [(0, b""), (0, b"digests")]


def test_member_without_approvers_sends_nothing_until_it_has_some():
    ahead, behind = Endpoint(2, b"update"), Endpoint(0, expected_batch=b"update")
    behind.exchange.receive_frame(0, ahead.run_round()[0][1])
    assert behind.run_round() == []
    behind.exchange.announce_version(1)
    run_rounds(ahead, behind, 6)
    assert behind.exchange.version == 2


@pytest.mark.parametrize("is_redialing", [False, True])
def test_useless_peer_causes_one_verification_per_retry_delay(is_redialing):
    liar, behind = Endpoint(9, b"forgery"), Endpoint(1)
    for _ in range(RETRY_DELAY_ROUNDS):
        run_rounds(liar, behind, 5)
        for endpoint in (liar, behind) * is_redialing:
            endpoint.exchange.close_link(0)
            endpoint.exchange.open_link(0)
    assert 3 <= len(behind.batches) <= 5


def test_silent_peer_does_not_delay_another():
    ahead, behind = Endpoint(2, b"update"), Endpoint(1, expected_batch=b"update")
    behind.exchange.open_link(1)
    behind.exchange.receive_frame(1, encode_frame(ANNOUNCEMENT, 9))
    behind.run_round()
    assert behind.run_round() == [(1, encode_frame(REQUEST, 1))]
    run_rounds(ahead, behind, 2)
    behind.run_round()
    assert behind.exchange.version == 2


def test_redials_cause_one_load_at_a_time():
    ahead = Endpoint(2, bytes(MAX_BATCH_BYTES))
    for _ in range(10):
        ahead.exchange.receive_frame(0, encode_frame(REQUEST, 1))
        ahead.exchange.close_link(0)
        ahead.exchange.open_link(0)
    assert ahead.load_count == 1
    assert ahead.run_round() == [(0, encode_frame(ANNOUNCEMENT, 2))]
    assert ahead.run_round() == []


@pytest.mark.parametrize(
    "frames",
    [
        [b"\xff"],
        [encode_frame(4, 2)],
        [encode_frame(CHUNK, 2, bytes(CHUNK_BYTES + 1))],
        [encode_frame(LAST_CHUNK, 2)] * 2,
        [encode_frame(CHUNK, 2, bytes(CHUNK_BYTES))] * (MAX_BATCH_BYTES // CHUNK_BYTES + 1),
        [encode_frame(REQUEST, 2)] * 3,
    ],
)
def test_violation_closes_the_link(frames):
    behind = Endpoint(1)
    behind.exchange.receive_frame(0, encode_frame(ANNOUNCEMENT, 2))
    behind.run_round()
    for frame in frames[:-1]:
        behind.exchange.receive_frame(0, frame)
    with pytest.raises(PeerProtocolError):
        behind.exchange.receive_frame(0, frames[-1])
