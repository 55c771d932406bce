"""TCP proxies that cut, delay or throttle the links between learners.

One proxy listens on each member's advertised port. It identifies the dialing member by the slot in
the TLS server name, which is sent in clear, and forwards the encrypted bytes unchanged.
"""

import asyncio
import contextlib
import re
import socket
from collections.abc import Sequence
from multiprocessing.connection import Connection

from meshwell_testbed.cluster.manifest import ClusterMember
from meshwell_testbed.cluster.ports import LOOPBACK_HOST
from meshwell_testbed.faults import LinkFault
from meshwell_testbed.worker_process import run_event_loop

SERVER_NAME_PATTERN = re.compile(rb"\x00\x00.slot-(\d+)", re.DOTALL)
TLS_RECORD_HEADER_BYTES = 5
BUFFER_BYTES = 65_536
THROTTLED_READ_BYTES = 4_096
MAX_DELAYED_CHUNKS = 64
NO_FAULT = LinkFault(members=())


class _Direction:
    """Forwards one direction of one connection."""

    def __init__(
        self, source: int, target: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.source, self.target = source, target
        self._reader, self._writer = reader, writer
        self._fault = NO_FAULT
        self._is_open = asyncio.Event()
        self._chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(MAX_DELAYED_CHUNKS)

    def apply_fault(self, fault: LinkFault) -> None:
        self._fault = fault
        if fault.is_reset:
            self._writer.transport.abort()
        if fault.is_blocked:
            self._is_open.clear()
        else:
            self._is_open.set()

    async def read_chunks(self) -> None:
        loop = asyncio.get_running_loop()
        chunk = None
        while chunk != b"":
            try:
                is_throttled = self._fault.bits_per_s is not None
                chunk = await self._reader.read(
                    THROTTLED_READ_BYTES if is_throttled else BUFFER_BYTES
                )
            except OSError:
                chunk = b""
            await self._is_open.wait()
            if self._fault.bits_per_s is not None:
                await asyncio.sleep(8 * len(chunk) / self._fault.bits_per_s)
            await self._chunks.put((loop.time() + self._fault.delay_s, chunk))

    async def write_chunks(self) -> None:
        """Raises ConnectionError once the connection has ended."""
        loop = asyncio.get_running_loop()
        while True:
            due_time_s, chunk = await self._chunks.get()
            if due_time_s > loop.time():
                await asyncio.sleep(due_time_s - loop.time())
            if not chunk or self._writer.is_closing():
                await self._is_open.wait()
                raise ConnectionError
            self._writer.write(chunk)
            await self._writer.drain()


class _ProxySet:
    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._faults: Sequence[LinkFault] = ()
        self._directions: set[_Direction] = set()
        self._servers: list[asyncio.Server] = []

    async def start_servers(self, members: Sequence[ClusterMember]) -> None:
        for member in members:
            await self._start_server(member)

    def set_faults(self, faults: Sequence[LinkFault]) -> None:
        self._faults = faults
        for direction in self._directions:
            direction.apply_fault(self._find_fault(direction.source, direction.target))
        self._connection.send(None)

    def _find_fault(self, source: int, target: int) -> LinkFault:
        return next(
            (fault for fault in self._faults if fault.matches_link(source, target)), NO_FAULT
        )

    async def _start_server(self, member: ClusterMember) -> None:
        async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
                await self._serve_connection(member, reader, writer)

        server = await asyncio.start_server(serve_client, LOOPBACK_HOST, member.ports.advertised)
        self._servers.append(server)

    async def _serve_connection(
        self, member: ClusterMember, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        header = await reader.readexactly(TLS_RECORD_HEADER_BYTES)
        client_hello = await reader.readexactly(int.from_bytes(header[-2:]))
        match = SERVER_NAME_PATTERN.search(client_hello)
        if match is None:
            return
        source = int(match[1])
        fault = self._find_fault(source, member.index)
        if fault.is_blocked:
            await reader.read()  # The client hello is lost, so the dialing member times out.
            return
        await asyncio.sleep(fault.delay_s)
        target_reader, target_writer = await asyncio.open_connection(
            LOOPBACK_HOST, member.ports.peer
        )
        with contextlib.closing(target_writer):
            for stream in (writer, target_writer):  # Autotuning would buffer megabytes.
                endpoint = stream.get_extra_info("socket")
                endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
            target_writer.write(header + client_hello)
            await self._forward_bytes(
                _Direction(source, member.index, reader, target_writer),
                _Direction(member.index, source, target_reader, writer),
            )

    async def _forward_bytes(self, *directions: _Direction) -> None:
        self._directions.update(directions)
        try:
            async with asyncio.TaskGroup() as tasks:
                for direction in directions:
                    direction.apply_fault(self._find_fault(direction.source, direction.target))
                    tasks.create_task(direction.read_chunks())
                    tasks.create_task(direction.write_chunks())
        except* OSError:
            pass
        finally:
            self._directions.difference_update(directions)


def serve_proxies(connection: Connection, members: Sequence[ClusterMember]) -> None:
    """Replies once it listens, and again after it has applied each list of faults received."""
    proxies = _ProxySet(connection)
    run_event_loop(connection, proxies.start_servers(members), proxies.set_faults)
