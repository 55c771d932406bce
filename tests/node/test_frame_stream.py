"""Frames over a real TLS connection on loopback."""

import asyncio
import socket
import ssl

import pytest

from meshwell.config import ConfigWatcher
from meshwell.gossip import PeerProtocolError
from meshwell.node.counters import TransportCounters
from meshwell.node.frame_stream import HandshakeThrottle, read_streams, write_streams
from meshwell.node.handshake import Authenticator
from meshwell.node.sockets import wait_until_readable
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.node.support import LENGTH_PREFIX
from tests.waiting import wait_until

FRAMES = [b"first", b"", b"x" * 30, b"last"]


@pytest.fixture(scope="module")
def watchers(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("stream"), ClusterSettings((1.0, 1.0))) as cluster:
        return [ConfigWatcher(member.config) for member in cluster.members]


@pytest.fixture
def counters():
    return TransportCounters()


@pytest.fixture
def streams(watchers, counters):
    async def authenticate_pair(outbound_socket, inbound_socket):
        dialer, acceptor = (Authenticator(item.tls, item.alliance, counters) for item in watchers)
        dial = asyncio.create_task(dialer.authenticate_outbound(outbound_socket, 1))
        inbound = await acceptor.authenticate_inbound(inbound_socket)
        acceptor.send_hello(inbound.stream)
        return (await dial).stream, inbound.stream

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as outbound_socket,
        listener.accept()[0] as inbound_socket,
    ):
        yield asyncio.run(authenticate_pair(outbound_socket, inbound_socket))


def receive_frames(sender, receiver, frame_count, max_frame_bytes):
    frames = []

    def transfer_bytes():
        sender.send_frames()
        frames.extend(receiver.read_frames(max_frame_bytes))
        return len(frames) >= frame_count

    wait_until(transfer_bytes)
    return frames


def test_stream_can_be_split_at_every_offset(streams):
    data = b"".join(LENGTH_PREFIX.pack(len(frame)) + frame for frame in FRAMES)
    for offset in range(1, len(data)):
        streams[0].tls.write(data[:offset])
        frames = receive_frames(*streams, 0, 30)
        streams[0].tls.write(data[offset:])
        assert frames + receive_frames(*streams, len(FRAMES) - len(frames), 30) == FRAMES


@pytest.mark.parametrize("length", [31, 2**31, 2**32 - 1])
def test_length_above_the_limit_is_refused_before_its_frame_arrives(streams, length):
    streams[0].tls.write(LENGTH_PREFIX.pack(length))
    with pytest.raises(PeerProtocolError, match=f"{length} bytes exceeds the limit 30"):
        receive_frames(*streams, 1, 30)


def test_backlog_drops_whole_frames_and_keeps_the_stream_intact(streams, counters):
    frames = [bytes([index]) * 400_000 for index in range(10)]
    for frame in frames:
        streams[0].send_frames(frame)
    sent_count = len(frames) - counters.replaced_frame_count
    assert 2 < sent_count < len(frames)
    assert receive_frames(*streams, sent_count, 400_000) == frames[:sent_count]


def test_event_loop_runs_other_work_between_any_two_handshake_steps():
    async def run_steps():
        throttle, events = HandshakeThrottle(), []

        async def run_step():
            async with throttle.run_step():
                events.append("step")
                asyncio.get_running_loop().call_soon(events.append, "other")

        await asyncio.gather(*(run_step() for _ in range(20)))
        return events

    assert asyncio.run(run_steps()) == ["step", "other"] * 20


def test_tls_record_can_be_split_at_every_offset(streams):
    sender, receiver = streams
    read_output = sender.state[-2]
    for offset in range(1, 30):
        sender.tls.write(LENGTH_PREFIX.pack(5) + b"frame")
        record = read_output()
        sender.socket.send(record[:offset])
        assert receiver.read_frames(5) == []
        sender.socket.send(record[offset:])
        assert receive_frames(*streams, 1, 5) == [b"frame"]


@pytest.mark.parametrize("tail_bytes", [1, 31, 32, 40, 5_000, 16_384, 16_437, 20_000])
def test_last_bytes_of_large_records_complete_all_frames_in_one_read(streams, counters, tail_bytes):
    (sender, receiver), frames = streams, [bytes(range(256)) * 127, b"frame"]
    for frame in frames:
        sender.tls.write(LENGTH_PREFIX.pack(len(frame)) + frame)
    data, received, start_bytes = sender.state[-2](), [], counters.received_bytes

    def count_received_bytes():
        received.extend(receiver.read_frames(40_000))
        return counters.received_bytes - start_bytes

    sender.socket.sendall(data[:-tail_bytes])
    wait_until(lambda: count_received_bytes() == len(data) - tail_bytes)
    sender.socket.sendall(data[-tail_bytes:])
    wait_until(lambda: count_received_bytes() == len(data))
    assert received == frames


def test_failed_stream_is_reported_and_the_others_are_served(streams, counters):
    failed_socket, closed_socket = socket.socketpair()
    closed_socket.close()
    with failed_socket:
        failed = [failed_socket, *streams[0].state[1:-2], lambda: b"output", b""]
        start_bytes = counters.sent_bytes, counters.received_bytes
        frames = [(2, b"frame"), (3, b"no link")]
        errors = write_streams({1: failed, 2: streams[0].state}, frames, counters)
        assert {slot: type(error) for slot, error in errors.items()} == {1: BrokenPipeError}
        asyncio.run(asyncio.wait_for(wait_until_readable(streams[1].socket), 10))
        frames, errors = read_streams({1: failed, 2: streams[1].state}, 5, counters)
    assert frames == {2: [b"frame"]}
    assert {slot: type(error) for slot, error in errors.items()} == {1: ConnectionResetError}
    assert counters.sent_bytes - start_bytes[0] == counters.received_bytes - start_bytes[1] == 31


def test_corrupt_record_is_an_error_of_its_stream(streams):
    streams[0].socket.send(bytes.fromhex("17 0303 0020") + bytes(32))
    with pytest.raises(ssl.SSLError):
        receive_frames(*streams, 1, 30)
