"""Loopback listen ports that stay free while a learner is down.

Ports are taken from outside the ephemeral range, so no outgoing connection occupies one. They are
reserved in blocks: a cluster binds the UDP port with the block's first number, which excludes other
clusters, leaves the TCP ports unbound, and ends with the process.
"""

import random
import socket
from collections.abc import Iterable
from pathlib import Path

from meshwell.paths import is_present
from meshwell_testbed.cluster.errors import ClusterError

LOOPBACK_HOST = "127.0.0.1"
BLOCK_SIZE = 20
BLOCK_STARTS = range(10_000, 32_760, BLOCK_SIZE)
EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")


class PortReservation:
    def __init__(self) -> None:
        self._sockets: dict[int, socket.socket] = {}

    def allocate_ports(self, port_count: int) -> list[int]:
        ports: list[int] = []
        for block_start in _list_block_starts():
            if block_start not in self._sockets and self._reserve_block(block_start):
                ports += filter(_is_port_free, range(block_start, block_start + BLOCK_SIZE))
            if len(ports) >= port_count:
                return ports[:port_count]
        raise ClusterError(f"{port_count} loopback ports are needed, but {len(ports)} are free")

    def reserve_ports(self, ports: Iterable[int]) -> None:
        """Reserve the ports of an existing cluster."""
        for port in ports:
            block_start = port - port % BLOCK_SIZE
            if block_start not in self._sockets and not self._reserve_block(block_start):
                raise ClusterError(f"port {port} of this cluster is reserved by another process")

    def close(self) -> None:
        while self._sockets:
            self._sockets.popitem()[1].close()

    def _reserve_block(self, block_start: int) -> bool:
        marker = socket.socket(type=socket.SOCK_DGRAM)
        try:
            marker.bind((LOOPBACK_HOST, block_start))
        except OSError:
            marker.close()
            return False
        self._sockets[block_start] = marker
        return True


def _list_block_starts() -> list[int]:
    """Return all blocks in random order, those that overlap the ephemeral range last."""
    block_starts = random.SystemRandom().sample(BLOCK_STARTS, len(BLOCK_STARTS))
    if is_present(EPHEMERAL_RANGE_PATH):
        first_port, last_port = map(int, EPHEMERAL_RANGE_PATH.read_text().split())
        block_starts.sort(key=lambda start: first_port - BLOCK_SIZE < start <= last_port)
    return block_starts


def _is_port_free(port: int) -> bool:
    try:
        socket.create_server((LOOPBACK_HOST, port)).close()
    except OSError:
        return False
    return True
