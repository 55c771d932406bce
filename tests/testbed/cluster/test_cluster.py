"""Port reservations, process control and link faults."""

import contextlib
import itertools
import os
import socket
from ipaddress import IPv4Address

import pytest

from meshwell_testbed.cluster import Cluster, ClusterError, ClusterSettings, ports
from meshwell_testbed.cluster.ports import PortReservation
from meshwell_testbed.faults import LinkFault
from tests.waiting import wait_until

SETTINGS = ClusterSettings((100.0,) * 4, has_proxies=True)


def get_status(cluster, index):
    with cluster.members[index].create_client() as client:
        return client.get_status()


def list_mixed_neighbors(cluster):
    return [
        sorted(item["slot"] for item in get_status(cluster, index)["neighbors"] if item["is_mixed"])
        for index in range(len(cluster.members))
    ]


def wait_for_neighbors(cluster):
    wait_until(lambda: all(len(slots) >= 2 for slots in list_mixed_neighbors(cluster)))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), SETTINGS) as cluster:
        cluster.start()
        cluster.wait_until_ready()
        yield cluster


def test_reservations_exclude_each_other():
    first, second = PortReservation(), PortReservation()
    with contextlib.closing(first), contextlib.closing(second):
        assert len({*first.allocate_ports(500), *second.allocate_ports(500)}) == 1_000


def test_a_cluster_reserves_its_ports_in_each_run_and_frees_them_afterwards(tmp_path, monkeypatch):
    """The reservations are on a loopback address that no other test process uses."""
    monkeypatch.setattr(ports, "LOOPBACK_HOST", str(IPv4Address("127.128.0.0") + os.getpid()))
    with contextlib.closing(PortReservation()) as other:
        for _ in range(2):
            with Cluster(tmp_path, ClusterSettings((100.0,) * 2)) as cluster:
                port = cluster.members[1].ports.api
                with pytest.raises(ClusterError, match=f"port {port} "):
                    other.reserve_ports([port])
        other.reserve_ports([port])
        with pytest.raises(ClusterError, match="reserved by another process"):
            Cluster(tmp_path, ClusterSettings((100.0,) * 2))


@pytest.mark.parametrize("is_reset", [False, True])
def test_a_partition_separates_the_sides_until_it_heals(cluster, is_reset):
    wait_for_neighbors(cluster)
    cluster.partition([0, 3], is_reset=is_reset)
    wait_until(lambda: list_mixed_neighbors(cluster) == [[3], [2], [1], [0]])
    cluster.heal()
    wait_for_neighbors(cluster)


def test_neighbors_measure_the_delay_of_a_link(cluster):
    wait_for_neighbors(cluster)
    cluster.set_link_faults([LinkFault(members=[0], delay_s=0.6)])

    def get_delay_rounds():
        neighbors = [
            item for index in (1, 2, 3) for item in get_status(cluster, index)["neighbors"]
        ]
        return max((item["delay_rounds"] for item in neighbors if item["slot"] == 0), default=0)

    wait_until(lambda: get_delay_rounds() >= 1.5)
    cluster.heal()


def test_faults_larger_than_a_socket_buffer_are_applied(cluster):
    wait_for_neighbors(cluster)
    slots = list(range(1_000_000))
    cluster.set_link_faults([LinkFault(members=slots, is_reset=True)])
    wait_until(lambda: not any(list_mixed_neighbors(cluster)))
    cluster.heal()


def test_link_share_selects_both_directions_of_that_share_of_pairs():
    fault = LinkFault(members=range(100), link_share=0.1)
    pairs = {pair for pair in itertools.permutations(range(100), 2) if fault.matches_link(*pair)}
    assert len(pairs) == pytest.approx(990, rel=0.15)
    assert pairs == {pair[::-1] for pair in pairs}


def test_a_learner_that_cannot_start_is_reported_with_its_error(tmp_path):
    with Cluster(tmp_path, ClusterSettings((100.0,) * 2)) as cluster:
        port = cluster.members[1].ports.peer
        with (
            socket.create_server(("127.0.0.1", port)),
            pytest.raises(ClusterError, match=f"member-0001 exited.*{port}"),
        ):
            cluster.start()
            cluster.wait_until_ready()
        cluster.start()
        cluster.wait_until_ready()
        cluster.check_running()
