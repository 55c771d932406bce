"""Only a refused connection shows that a member has stopped."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from meshwell.node import peer_network
from meshwell.node.counters import TransportCounters


@pytest.mark.parametrize(
    "error_type", [ConnectionRefusedError, ConnectionResetError, TimeoutError, OSError]
)
def test_learner_is_told_whether_a_dial_was_refused(monkeypatch, error_type):
    learner, tls = Mock(is_superseded=False, has_left_network=False), Mock()
    tls.get_dial_address.return_value = ("unused", 1)
    monkeypatch.setattr(peer_network, "connect_socket", AsyncMock(side_effect=error_type))

    async def dial_peer():
        network = peer_network.PeerNetwork(
            learner, "a", Mock(), tls, TransportCounters(), Mock(), Mock()
        )
        network.start_dial(1)
        await network._dials[1]

    asyncio.run(dial_peer())
    learner.close_link.assert_called_once_with(1, error_type is ConnectionRefusedError)
