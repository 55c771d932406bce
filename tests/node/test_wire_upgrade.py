"""Upgraded learners form their own network among members that still use wire version 3."""

import contextlib
import hashlib
import socket
import socketserver
import threading

import pytest

from meshwell.config import ConfigWatcher
from meshwell.core import Learner
from tests.node.support import get_status, read_events, run_cluster
from tests.waiting import wait_until

UPGRADED_COUNT, MEMBER_COUNT = 3, 8


@contextlib.contextmanager
def serve_version_3(member, hellos):
    """Like release 0.5.0, complete TLS, and close the connection after a hello of version 4."""
    context = ConfigWatcher(member.config).tls.server_context

    def read_hello(connection, *_):
        with contextlib.suppress(OSError), context.wrap_socket(connection, True) as stream:
            hellos.add((member.index, stream.recv(4096)[4:19]))

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    with Server(("127.0.0.1", member.ports.peer), read_hello) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield
        finally:
            server.shutdown()


def send_version_3_hello(member, slot):
    watcher = ConfigWatcher(member.config)
    hello = b"meshwell-link/3 " + hashlib.sha256(watcher.alliance.alliance_id.encode()).digest()
    connection = socket.create_connection(watcher.tls.get_dial_address(slot))
    context = watcher.tls.get_client_context(slot)
    with context.wrap_socket(connection, server_hostname=watcher.tls.server_hostname) as stream:
        stream.sendall(len(hello).to_bytes(4, "little") + hello)
        return stream.recv(4096)


def mark_other_releases(member):
    Learner.record_other_release = lambda _: member.config.with_name("other-release").touch()


@pytest.mark.usefixtures("export_test_modules")
def test_upgraded_learners_link_past_old_ones_and_refuse_their_hello(tmp_path):
    hellos = set()
    with (
        run_cluster(tmp_path, MEMBER_COUNT, [], mark_other_releases) as cluster,
        contextlib.ExitStack() as servers,
    ):
        upgraded, old = cluster.members[:UPGRADED_COUNT], cluster.members[UPGRADED_COUNT:]
        for member in old:
            servers.enter_context(serve_version_3(member, hellos))
        cluster.start(range(UPGRADED_COUNT))
        cluster.wait_until_ready(range(UPGRADED_COUNT))

        def get_reachable_counts():
            return {get_status(member)["reachable_member_count"] for member in upgraded}

        wait_until(lambda: get_reachable_counts() == {UPGRADED_COUNT})
        wait_until(lambda: hellos >= {(member.index, b"meshwell-link/4") for member in old})
        assert send_version_3_hello(old[0], 0) == b""
        expected = f"{old[0].id} does not use wire version 4"
        wait_until(lambda: expected in str(read_events(upgraded[0], "connection_rejected")))
        assert upgraded[0].config.with_name("other-release").exists()
        servers.close()
        cluster.start()
        wait_until(lambda: get_reachable_counts() == {MEMBER_COUNT})
