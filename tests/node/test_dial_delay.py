"""A learner with enough links spreads its dials over time. One without them dials at once."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from meshwell.gossip.overlay import CONNECT_GRACE_TICKS
from meshwell.node import peer_network
from meshwell.node.counters import TransportCounters
from meshwell.node.peer_network import DIAL_DELAY_LINK_COUNT, PeerNetwork

ROUND_INTERVAL_S = 0.2
OWN_SLOT, DIAL_SLOTS = 299, range(100, 500, 2)


def run_dials(monkeypatch, link_count, is_peer_first=False):
    """Return the delays in rounds, the number of connects, and the number of reported failures."""
    learner, alliance, tls, delays = (
        Mock(is_superseded=False, has_left_network=False),
        Mock(),
        Mock(),
        [],
    )
    alliance.schedule.round_interval_s = ROUND_INTERVAL_S
    alliance.get_member.return_value.slot = OWN_SLOT
    tls.get_dial_address.return_value = ("unused", 1)
    connect_socket = AsyncMock(side_effect=ConnectionRefusedError)
    monkeypatch.setattr(peer_network, "connect_socket", connect_socket)

    async def dial_peers():
        network = PeerNetwork(learner, "member", alliance, tls, TransportCounters(), Mock(), Mock())
        network._connections.update(dict.fromkeys(range(link_count), Mock()))

        async def record_delay(delay_s):
            delays.append(delay_s / ROUND_INTERVAL_S)
            if is_peer_first:
                network._connections.update(dict.fromkeys(DIAL_SLOTS, Mock()))

        monkeypatch.setattr(asyncio, "sleep", record_delay)
        for slot in DIAL_SLOTS:
            network.start_dial(slot)
        await asyncio.gather(*network._dials.values())
        assert not network._dials

    asyncio.run(dial_peers())
    return delays, connect_socket.call_count, learner.close_link.call_count


@pytest.mark.parametrize("link_count", range(DIAL_DELAY_LINK_COUNT))
def test_a_learner_with_few_links_dials_at_once(monkeypatch, link_count):
    assert run_dials(monkeypatch, link_count) == ([], len(DIAL_SLOTS), len(DIAL_SLOTS))


def test_delays_are_spread_and_end_before_the_overlay_dials_further_members(monkeypatch):
    delays, connect_count, failure_count = run_dials(monkeypatch, DIAL_DELAY_LINK_COUNT)
    assert connect_count == failure_count == len(DIAL_SLOTS)
    assert min(delays) < 1
    assert max(delays[100:]) <= min(delays[:100])  # The lower slot of a link dials first.
    assert 2 < max(delays) <= CONNECT_GRACE_TICKS - 2


def test_a_link_that_opens_during_the_delay_replaces_the_dial(monkeypatch):
    _, connect_count, failure_count = run_dials(monkeypatch, DIAL_DELAY_LINK_COUNT, True)
    assert connect_count == failure_count == 0
