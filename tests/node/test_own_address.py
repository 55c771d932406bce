"""The dial of the learner's own address uses TLS unless this process visibly accepted it."""

import asyncio
import contextlib
import socket
from unittest.mock import Mock

import pytest

from meshwell.config import ConfigWatcher
from meshwell.node import peer_network
from meshwell.node.counters import TransportCounters
from meshwell.node.sockets import are_sockets_connected
from meshwell_testbed.cluster import Cluster, ClusterSettings


async def copy_bytes(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while data := await reader.read(4096):
            writer.write(data)


@pytest.mark.parametrize("has_proxy", [False, True])
def test_own_process_is_recognized(tmp_path, monkeypatch, has_proxy):
    with Cluster(tmp_path, ClusterSettings((1.0, 1.0))) as cluster:
        watcher = ConfigWatcher(cluster.members[0].config)
    counters, log, responders = TransportCounters(), Mock(), asyncio.Queue()

    class RecordingIntervals:
        def __getitem__(self, responder):
            responders.put_nowait(responder)
            return 60

    async def dial_own_address(listener):
        async def forward_connection(reader, writer):
            other_reader, other_writer = await asyncio.open_connection(*listener.getsockname())
            await asyncio.gather(copy_bytes(reader, other_writer), copy_bytes(other_reader, writer))

        proxy = await asyncio.start_server(forward_connection, "127.0.0.1", 0)
        address = (proxy.sockets[0] if has_proxy else listener).getsockname()
        monkeypatch.setattr(watcher.tls, "get_dial_address", lambda _: address)
        learner, member_id = (
            Mock(is_superseded=False, has_left_network=False),
            watcher.config.member_id,
        )
        network = peer_network.PeerNetwork(
            learner, member_id, watcher.alliance, watcher.tls, counters, log, Mock()
        )
        acceptor = asyncio.create_task(network.accept_connections(listener))
        responder = await asyncio.wait_for(responders.get(), 30)
        await asyncio.sleep(0.05)
        assert not network._inbound_handshakes
        acceptor.cancel()
        network.close_all_links()
        proxy.close()
        return responder

    monkeypatch.setattr(peer_network, "OWN_DIAL_INTERVALS_S", RecordingIntervals())
    monkeypatch.setattr(peer_network, "OWN_ACCEPT_DELAY_S", 0.3)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        assert asyncio.run(dial_own_address(listener)) == "this_process"
    assert (counters.sent_bytes > 0) == has_proxy
    assert not log.write_event.called


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="needs IPv6")
def test_ends_of_an_ipv4_connection_match_on_a_dual_stack_listener():
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(
            socket.create_server(
                ("::ffff:127.0.0.1", 0), family=socket.AF_INET6, dualstack_ipv6=True
            )
        )
        address = "127.0.0.1", listener.getsockname()[1]
        dialed = [stack.enter_context(socket.create_connection(address)) for _ in range(2)]
        accepted = stack.enter_context(listener.accept()[0])
        assert [are_sockets_connected(item, accepted) for item in dialed] == [True, False]
    assert not are_sockets_connected(dialed[0], accepted)
