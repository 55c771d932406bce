"""A learner drops and logs a misbehaving peer, while its rounds stay on time.

Members 0 and 1 run. The tests connect to member 0 with the keys of members that do not run.
"""

import contextlib
import socket
import ssl
import time

import msgspec
import pytest

from meshwell.config import ConfigWatcher, load_member_config
from meshwell.gossip import Frame, encode_frame
from meshwell.node.event_log import LINE_BURST_COUNT, LINES_PER_S
from meshwell.node.handshake import HELLO_PREFIX, encode_hello
from meshwell.node.peer_network import HANDSHAKE_TIMEOUT_S, MAX_INBOUND_HANDSHAKE_COUNT
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.node.support import (
    LENGTH_PREFIX,
    expect_rounds_on_time,
    get_status,
    read_events,
    run_cluster,
)
from tests.waiting import wait_until

MEMBER_COUNT = 12


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("guards"), MEMBER_COUNT, [0, 1]) as cluster:
        wait_until(lambda: get_status(cluster.members[0])["state"] == "active")
        yield cluster


@pytest.fixture(scope="module")
def unused_members(cluster):
    return list(cluster.members[2:])


@pytest.fixture
def peer(unused_members):
    """A member that no other test has used, because a violation bans its slot."""
    return unused_members.pop()


@pytest.fixture
def target(cluster):
    """Member 0. Checks that it keeps its schedule and its honest neighbor."""
    member = cluster.members[0]
    with expect_rounds_on_time(member, min_round_count=5):
        yield member
    assert 1 in {neighbor["slot"] for neighbor in get_status(member)["neighbors"]}
    assert not read_events(member, "callback_failed")


def add_prefix(frame):
    return LENGTH_PREFIX.pack(len(frame)) + frame


def create_frame(sequence):
    return add_prefix(encode_frame(Frame(sequence, 0, 0, time.time(), is_selected=True)))


def connect_peer_port(target):
    return socket.create_connection(("127.0.0.1", target.ports.peer), timeout=30)


def send_hello(target, key_owner, claimed_slot, alliance_id=None, maximum_version=None):
    config = load_member_config(key_owner.config)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.maximum_version = maximum_version or context.maximum_version
    context.load_cert_chain(config.certificate_path, config.key_path)
    alliance = ConfigWatcher(target.config).alliance
    alliance = msgspec.structs.replace(alliance, alliance_id=alliance_id or alliance.alliance_id)
    server_hostname = f"slot-{claimed_slot}"
    connection = context.wrap_socket(connect_peer_port(target), server_hostname=server_hostname)
    connection.sendall(add_prefix(encode_hello(alliance)))
    return connection


def open_link(target, peer):
    connection = send_hello(target, peer, peer.index)
    assert HELLO_PREFIX in connection.recv(4096)
    return connection


def read_until_closed(connection):
    data = b""
    with contextlib.suppress(ssl.SSLError, ConnectionError):
        while chunk := connection.recv(65536):
            data += chunk
    return data


def expect_rejection(target, reason, *arguments, **keywords):
    def count_rejections():
        return sum(reason in item["reason"] for item in read_events(target, "connection_rejected"))

    count = count_rejections()
    with (
        contextlib.suppress(ssl.SSLError, ConnectionError),
        send_hello(target, *arguments, **keywords) as connection,
    ):
        assert read_until_closed(connection) == b""
    wait_until(lambda: count_rejections() > count)


def wait_for_event(target, name, peer, reason):
    wait_until(
        lambda: any(
            event["peer"] == peer.id and reason in event["reason"]
            for event in read_events(target, name)
        )
    )


def test_key_outside_the_roster_is_rejected(target, tmp_path):
    with Cluster(tmp_path, ClusterSettings(declared_rates=(1.0,) * 3)) as other_cluster:
        non_member = other_cluster.members[2]  # Its id is also in the target's roster.
        expect_rejection(target, "CERTIFICATE_VERIFY_FAILED", non_member, non_member.index)
        expect_rejection(target, "SSL", non_member, MEMBER_COUNT)


def test_member_cannot_claim_another_slot(target, peer):
    expect_rejection(target, "CERTIFICATE_VERIFY_FAILED", peer, 1)
    expect_rejection(target, "SSL", peer, target.index)


def test_roster_key_of_another_alliance_is_rejected(target, peer):
    expect_rejection(target, "another alliance", peer, peer.index, alliance_id="0" * 16)
    expect_rejection(target, "SSL", peer, peer.index, maximum_version=ssl.TLSVersion.TLSv1_2)


@pytest.mark.parametrize(
    ("data", "reason"),
    [
        (LENGTH_PREFIX.pack(2**32 - 1), "exceeds the limit"),
        (add_prefix(create_frame(1)[LENGTH_PREFIX.size : -9]), "bytes, expected"),
        (b"".join(create_frame(sequence) for sequence in range(1, 2000)), "frames per round"),
    ],
    ids=["oversized", "truncated", "too many"],
)
def test_invalid_frames_drop_the_link_and_ban_the_slot(target, peer, data, reason):
    with open_link(target, peer) as connection:
        with contextlib.suppress(ssl.SSLError, ConnectionError):
            connection.sendall(data)
        read_until_closed(connection)
    wait_for_event(target, "link_dropped", peer, reason)
    expect_rejection(target, "after a protocol violation", peer, peer.index)


def test_slow_frame_closes_the_link(target, peer):
    with open_link(target, peer) as connection, pytest.raises((ssl.SSLError, ConnectionError)):
        connection.sendall(LENGTH_PREFIX.pack(10_000))
        for _ in range(300):
            connection.sendall(b"\0")
            time.sleep(0.1)
    wait_for_event(target, "link_closed", peer, "incomplete")


def test_new_connection_replaces_the_old_one(target, peer):
    with open_link(target, peer) as old, open_link(target, peer) as new:
        read_until_closed(old)
        new.sendall(create_frame(1))
        assert new.recv(1)


def test_peer_that_never_reads_is_closed(target, peer):
    with open_link(target, peer) as connection, pytest.raises((ssl.SSLError, ConnectionError)):
        for sequence in range(1, 150):
            connection.sendall(create_frame(sequence))
            time.sleep(0.2)
    wait_for_event(target, "link_closed", peer, "timed out")


def test_silent_connections_time_out_and_their_log_is_rate_limited(tmp_path):
    with run_cluster(tmp_path, 3, [0, 1]) as cluster, contextlib.ExitStack() as stack:
        target = cluster.members[0]
        start_s = time.monotonic()
        with expect_rounds_on_time(target):
            connections = [
                stack.enter_context(connect_peer_port(target))
                for _ in range(MAX_INBOUND_HANDSHAKE_COUNT + 20)
            ]
            open_link(target, cluster.members[2]).close()
            assert all(read_until_closed(connection) == b"" for connection in connections)
        elapsed_s = time.monotonic() - start_s
        assert elapsed_s < HANDSHAKE_TIMEOUT_S + 10
        assert get_status(target)["transport"]["rejected_connection_count"] > 100
        line_count = len(read_events(target, "connection_rejected"))
        assert 0 < line_count <= LINE_BURST_COUNT + LINES_PER_S * elapsed_s
