"""Limits of a link that a peer could evade, or that a slow one could exceed without fault."""

import pytest

from meshwell.node import peer_network
from meshwell.node.peer_network import FRAME_BURST_COUNT
from tests.node.support import read_events, run_cluster
from tests.node.test_peer_guards import (
    create_frame,
    open_link,
    read_until_closed,
    wait_for_event,
)

pytestmark = pytest.mark.usefixtures("export_test_modules")


def shorten_key_age(_):
    peer_network.MAX_KEY_AGE_S = 1.0


def stop_refills(_):
    peer_network.MAX_FRAMES_PER_ROUND = 1


def test_acceptor_closes_a_link_whose_dialer_keeps_its_keys(tmp_path):
    with run_cluster(tmp_path, 2, [0], learner_hook=shorten_key_age) as cluster:
        target, peer = cluster.members
        with open_link(target, peer) as connection:
            read_until_closed(connection)
        wait_for_event(target, "link_closed", peer, "did not replace the keys")


def test_reconnecting_does_not_renew_the_burst_of_frames(tmp_path):
    with run_cluster(tmp_path, 2, [0], learner_hook=stop_refills) as cluster:
        target, peer = cluster.members
        for _ in range(2):
            with open_link(target, peer) as connection:
                connection.sendall(b"".join(map(create_frame, range(1, FRAME_BURST_COUNT))))
                read_until_closed(connection)
        wait_for_event(target, "link_dropped", peer, "frames per round")


@pytest.mark.parametrize("write_count", [1, 6])
def test_frames_that_waited_behind_a_slow_frame_are_no_violation(tmp_path, write_count):
    with run_cluster(tmp_path, 2, [0], learner_hook=stop_refills) as cluster:
        target, peer = cluster.members
        data = b"".join(map(create_frame, range(1, FRAME_BURST_COUNT + 4)))
        with open_link(target, peer) as connection:
            for index in range(6):
                connection.sendall(data[:write_count][index : index + 1])
                assert connection.recv(65_536)  # at least one round
            connection.sendall(data[write_count:])
            read_until_closed(connection)
        wait_for_event(target, "link_closed", peer, "timed out")
        assert not read_events(target, "link_dropped")
