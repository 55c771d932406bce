"""Non-blocking TCP sockets."""

import asyncio
import contextlib
import ipaddress
import os
import socket
from collections.abc import AsyncIterator, Callable
from concurrent.futures import Executor
from functools import partial

from meshwell.config import parse_address
from meshwell.config.card import WILDCARD_HOSTS
from meshwell.errors import MeshwellError

LISTEN_BACKLOG = 1_024
DNS_TIMEOUT_S = 20.0  # The C library waits 5 s for each of up to three name servers.
CONNECT_TIMEOUT_S = 4.0  # per address; covers the SYN retransmissions after 1 s and 3 s


class ListenError(MeshwellError):
    """A listen address cannot be bound."""


def create_listener(setting_name: str, address: str) -> socket.socket:
    """A wildcard host listens on IPv4 and IPv6, because a name may resolve to either."""
    host, port = parse_address(address)
    is_dual_stack = host in WILDCARD_HOSTS and socket.has_dualstack_ipv6()
    try:
        family, *_, socket_address = socket.getaddrinfo(
            "::" if is_dual_stack else host, port, type=socket.SOCK_STREAM
        )[0]
        listener = socket.create_server(
            socket_address, family=family, backlog=LISTEN_BACKLOG, dualstack_ipv6=is_dual_stack
        )
    except OSError as error:
        raise ListenError(f"cannot listen on {setting_name} {address}: {error.strerror}") from None
    listener.setblocking(False)
    return listener


def are_sockets_connected(first: socket.socket, second: socket.socket) -> bool:
    """Return whether both are the ends of one connection, without address translation."""
    try:
        names = first.getsockname(), first.getpeername(), second.getpeername(), second.getsockname()
    except OSError:
        return False
    # A dual-stack listener reports an IPv4 address in its IPv6 form.
    addresses = [(host.removeprefix("::ffff:"), port) for host, port, *_ in names]
    return addresses[:2] == addresses[2:]


def is_loopback_listener(listener: socket.socket) -> bool:
    return ipaddress.ip_address(listener.getsockname()[0]).is_loopback


@contextlib.asynccontextmanager
async def limit_duration(step_name: str, timeout_s: float) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(timeout_s):
            yield
    except TimeoutError:
        raise TimeoutError(f"no {step_name} within {timeout_s:g} s") from None


async def connect_socket(host: str, port: int, resolver: Executor | None = None) -> socket.socket:
    """Connect to the first address of `host` that accepts. A name is resolved on `resolver`."""
    resolve_host = partial(socket.getaddrinfo, host, port, type=socket.SOCK_STREAM)
    try:
        addresses = resolve_host(flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        async with limit_duration(f"DNS answer for {host}", DNS_TIMEOUT_S):
            addresses = await asyncio.get_running_loop().run_in_executor(resolver, resolve_host)
    failure = OSError(f"{host} has no address")
    for family, *_, socket_address in addresses:
        try:
            async with limit_duration(f"connection to {socket_address[0]}", CONNECT_TIMEOUT_S):
                return await _connect_address(family, socket_address)
        except OSError as error:
            failure = error
    raise failure


async def _connect_address(family: int, socket_address: tuple[object, ...]) -> socket.socket:
    connection = socket.socket(family, socket.SOCK_STREAM)
    try:
        connection.setblocking(False)
        # Lets a restarted learner bind its listen port while this socket has it as source port.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            connection.connect(socket_address)
        except BlockingIOError:
            await _wait_until_writable(connection)
        if error_number := connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(error_number, os.strerror(error_number))
    except BaseException:
        connection.close()
        raise
    return connection


async def wait_until_readable(connection: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    await _wait_for_event(connection.fileno(), loop.add_reader, loop.remove_reader)


async def _wait_until_writable(connection: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    await _wait_for_event(connection.fileno(), loop.add_writer, loop.remove_writer)


async def _wait_for_event(
    descriptor: int,
    add_callback: Callable[[int, Callable[[], None]], None],
    remove_callback: Callable[[int], bool],
) -> None:
    event = asyncio.Event()
    add_callback(descriptor, event.set)
    try:
        await event.wait()
    finally:
        remove_callback(descriptor)
