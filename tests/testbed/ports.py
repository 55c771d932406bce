"""Ports that stay reserved for a whole test, also between two runs of a cluster."""

import contextlib

from meshwell_testbed.cluster.ports import PortReservation


@contextlib.contextmanager
def reserve_consecutive_ports(port_count):
    """Yield the first port."""
    with contextlib.closing(PortReservation()) as reservation:
        ports = set(reservation.allocate_ports(200))
        yield next(port for port in ports if ports.issuperset(range(port, port + port_count)))
