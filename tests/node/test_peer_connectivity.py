"""Links form through slow name servers, dead addresses and IPv6, and change their keys.

The learner hooks replace the resolver, so every address is on loopback.
"""

import socket
import time
from functools import partial

import pytest

from meshwell.config import PeerTls
from meshwell.node import peer_network
from meshwell.node.peer_network import HANDSHAKE_TIMEOUT_S
from meshwell.node.sockets import create_listener
from tests.node.support import get_status, read_events, run_cluster
from tests.waiting import wait_until

pytestmark = pytest.mark.usefixtures("export_test_modules")
HOST_NAME = "peer.invalid"


def has_ipv6_loopback():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return False
    return True


requires_ipv6 = pytest.mark.skipif(not has_ipv6_loopback(), reason="loopback has no IPv6 address")


def replace_resolver(delay_s, first_addresses, host, _member):
    """Peers are dialed as HOST_NAME, which resolves to `first_addresses` and then to `host`."""
    get_dial_address, getaddrinfo = PeerTls.get_dial_address, socket.getaddrinfo

    def resolve_name(name, port, flags=0, **options):
        if name != HOST_NAME:
            return getaddrinfo(name, port, flags=flags, **options)
        if flags & socket.AI_NUMERICHOST:
            raise socket.gaierror
        time.sleep(delay_s)
        return [getaddrinfo(*address, **options)[0] for address in (*first_addresses, (host, port))]

    PeerTls.get_dial_address = lambda *arguments: (HOST_NAME, get_dial_address(*arguments)[1])
    socket.getaddrinfo = resolve_name


def use_ipv6_name_and_default_listener(member):
    address = f'peer_listen_address = "{{}}:{member.ports.peer}"'
    text = member.config.read_text()
    member.config.write_text(text.replace(address.format("127.0.0.1"), address.format("0.0.0.0")))
    replace_resolver(0, [], "::1", member)


def shorten_key_age(_member):
    peer_network.MAX_KEY_AGE_S = 3.0


def wait_for_link(cluster):
    for member in cluster.members:
        wait_until(lambda member=member: get_status(member)["reachable_member_count"] == 2)


def test_link_forms_after_a_silent_first_name_server(tmp_path):
    hook = partial(replace_resolver, HANDSHAKE_TIMEOUT_S + 0.5, [], "127.0.0.1")
    with run_cluster(tmp_path, 2, learner_hook=hook) as cluster:
        wait_for_link(cluster)


def test_link_forms_after_a_silent_first_address(tmp_path):
    """A listener whose accept queue is full drops each SYN."""
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as listener,
        socket.create_connection(listener.getsockname()),
    ):
        with pytest.raises(TimeoutError):
            socket.create_connection(listener.getsockname(), timeout=0.2)
        hook = partial(replace_resolver, 0, [listener.getsockname()], "127.0.0.1")
        with run_cluster(tmp_path, 2, learner_hook=hook) as cluster:
            wait_for_link(cluster)


@requires_ipv6
def test_link_forms_to_an_ipv6_only_name(tmp_path):
    with run_cluster(tmp_path, 2, learner_hook=use_ipv6_name_and_default_listener) as cluster:
        wait_for_link(cluster)


@requires_ipv6
@pytest.mark.parametrize("wildcard_host", ["0.0.0.0", "[::]"])
def test_wildcard_listener_accepts_both_address_families(wildcard_host):
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        port = reservation.getsockname()[1]
    with create_listener("peer_listen_address", f"{wildcard_host}:{port}"):
        for host in ("127.0.0.1", "::1"):
            with socket.create_connection((host, port)) as connection:
                assert connection.getpeername()[0] == host


def test_links_change_keys_by_a_new_handshake(tmp_path):
    with run_cluster(tmp_path, 2, learner_hook=shorten_key_age) as cluster:
        member = cluster.members[0]
        wait_until(lambda: len(read_events(member, "link_opened")) >= 5)
        wait_for_link(cluster)
        assert not read_events(member, "link_dropped") + read_events(member, "callback_failed")
