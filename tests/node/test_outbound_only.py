"""A third of the members accept no connection."""

import psutil
import pytest

from meshwell.operations.doctor import run_checks
from meshwell.operations.findings import FAILURE
from tests.node.support import get_status, read_events, run_cluster
from tests.node.test_peer_connectivity import shorten_key_age
from tests.waiting import wait_until

pytestmark = pytest.mark.usefixtures("export_test_modules")
OUTBOUND_INDEXES = (1, 4)


def wait_for_mixing(cluster, indexes):
    """Wait until exactly `indexes` reach each other, and two or more of them mix each one."""

    def is_mixing():
        statuses = [get_status(cluster.members[index]) for index in indexes]
        slots = [item["slot"] for s in statuses for item in s["neighbors"] if item["is_mixed"]]
        return all(
            (status["state"], status["pause_reason"]) == ("active", None)
            and status["reachable_member_count"] == len(indexes)
            and slots.count(index) >= 2
            for index, status in zip(indexes, statuses, strict=True)
        )

    wait_until(is_mixing, 60, (OSError,))


def test_members_are_mixed_through_crashes_and_a_partition(tmp_path):
    settings = {"outbound_only_indexes": OUTBOUND_INDEXES, "has_proxies": True}
    with run_cluster(tmp_path, 6, **settings) as cluster:
        wait_for_mixing(cluster, range(6))
        for member in map(cluster.members.__getitem__, OUTBOUND_INDEXES):
            sockets = psutil.Process(cluster.get_pid(member.index)).net_connections()
            ports = {item.laddr.port for item in sockets if item.status == psutil.CONN_LISTEN}
            assert ports == {member.ports.api}
        for member in cluster.members[:2]:
            assert FAILURE not in [item.severity for item in run_checks(member.config, True)]
        cluster.kill([0, 1])
        wait_for_mixing(cluster, [2, 3, 4, 5])
        cluster.start([0, 1])
        wait_for_mixing(cluster, range(6))
        cluster.partition([3, 4])
        wait_for_mixing(cluster, [0, 1, 2, 5])
        cluster.heal()
        wait_for_mixing(cluster, range(6))
        assert not any(read_events(member, "callback_failed") for member in cluster.members)


def test_link_changes_its_keys(tmp_path):
    settings = {"outbound_only_indexes": (1,), "learner_hook": shorten_key_age}
    with run_cluster(tmp_path, 2, **settings) as cluster:
        wait_until(lambda: len(read_events(cluster.members[0], "link_opened")) >= 4)
        wait_until(lambda: get_status(cluster.members[0])["reachable_member_count"] == 2)
