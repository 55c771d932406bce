"""Runs the machines in lockstep, in this process or spread over forked workers.

A message sent in one tick arrives in a later one, and each machine has its own generators and
sorts its own input. The result therefore does not depend on how machines are assigned to workers.
"""

import multiprocessing
import signal
from collections.abc import Callable, Sequence
from mmap import mmap
from multiprocessing.connection import Connection
from typing import Any

import msgspec

from meshwell_testbed.simulation.machine import Machine
from meshwell_testbed.simulation.network import Message
from meshwell_testbed.simulation.settings import SimulationError

MIN_MEMBERS_PER_WORKER = 4
# Address space only. Two of the largest frames on each of 14 links take 1.9 MB.
OUTBOX_BYTES_PER_MACHINE = 2 * 2**20
# The start and end offsets of encoded messages in a worker's outbox.
Extent = tuple[int, int]

_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(list[Message])


def limit_worker_count(max_worker_count: int, member_count: int) -> int:
    """Return the number of workers that leaves each at least MIN_MEMBERS_PER_WORKER members."""
    return max(1, min(max_worker_count, member_count // MIN_MEMBERS_PER_WORKER))


class _Shard:
    """The machines whose slot is `index` modulo the number of shards.

    Messages for other shards go through shared memory, two outboxes per shard: in each tick a
    shard writes one while the others read what it wrote to the other in the previous tick.
    """

    def __init__(self, index: int, machines: list[Machine], outboxes: list[list[mmap]]) -> None:
        self._index = index
        self._machines = {machine.slot: machine for machine in machines}
        self._outboxes = outboxes
        self._buffer = bytearray()

    def run_tick(self, tick: int, incoming_extents: Sequence[Extent]) -> list[Extent]:
        for outboxes, (start, end) in zip(self._outboxes, incoming_extents, strict=True):
            if start < end:
                outbox = outboxes[(tick - 1) % 2]
                self._deliver_messages(_DECODER.decode(memoryview(outbox)[start:end]))
        groups: list[list[Message]] = [[] for _ in self._outboxes]
        for machine in self._machines.values():
            for message in machine.run_tick(tick):
                groups[message.target % len(groups)].append(message)
        self._deliver_messages(groups[self._index])
        groups[self._index].clear()
        outbox = self._outboxes[self._index][tick % 2]
        outbox.seek(0)
        return [self._write_messages(outbox, group) for group in groups]

    def call_machines(self, function: Callable[..., Any], *arguments: Any) -> dict[int, Any]:
        return {slot: function(machine, *arguments) for slot, machine in self._machines.items()}

    def _write_messages(self, outbox: mmap, messages: list[Message]) -> Extent:
        start = outbox.tell()
        if messages:
            _ENCODER.encode_into(messages, self._buffer)
            if start + len(self._buffer) > len(outbox):
                raise SimulationError(f"one tick's messages exceed {len(outbox)} bytes")
            outbox.write(self._buffer)
        return start, outbox.tell()

    def _deliver_messages(self, messages: list[Message]) -> None:
        for message in messages:
            self._machines[message.target].network.enqueue_message(message)


def _serve_shard(
    create_shard: Callable[[int], _Shard], index: int, pipe: Connection, unused: list[Connection]
) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    for connection in unused:
        connection.close()
    shard = create_shard(index)
    try:
        while True:
            method, arguments = pipe.recv()
            pipe.send(method(shard, *arguments))
    except (EOFError, ConnectionError):
        return  # The coordinator has finished.


class ShardPool:
    def __init__(
        self,
        create_machines: Callable[[Sequence[int]], list[Machine]],
        machine_count: int,
        worker_count: int,
    ) -> None:
        shard_count = min(worker_count, machine_count)
        outbox_bytes = OUTBOX_BYTES_PER_MACHINE * (machine_count // shard_count + 1)
        outbox_bytes = outbox_bytes if shard_count > 1 else 1
        self._outboxes = [[mmap(-1, outbox_bytes) for _ in range(2)] for _ in range(shard_count)]
        self._extents: list[Sequence[Extent]] = [[(0, 0)] * shard_count] * shard_count

        def create_shard(index: int) -> _Shard:
            machines = create_machines(range(index, machine_count, shard_count))
            return _Shard(index, machines, self._outboxes)

        self._pipes: list[Connection] = []
        self._workers = []
        context = multiprocessing.get_context("fork")
        for index in range(1, shard_count):
            pipe, worker_pipe = context.Pipe()
            self._pipes.append(pipe)
            arguments = (create_shard, index, worker_pipe, self._pipes)
            self._workers.append(context.Process(target=_serve_shard, args=arguments, daemon=True))
            self._workers[-1].start()
            worker_pipe.close()
        self._local_shard = create_shard(0)

    def run_tick(self, tick: int) -> None:
        written = self._call_shards(_Shard.run_tick, [(tick, item) for item in self._extents])
        self._extents = list(zip(*written, strict=True))

    def call_machines(self, function: Callable[..., Any], *arguments: Any) -> list[Any]:
        """Return `function(machine, *arguments)` for each machine, in slot order."""
        all_arguments = [(function, *arguments)] * len(self._outboxes)
        results = {}
        for shard_results in self._call_shards(_Shard.call_machines, all_arguments):
            results.update(shard_results)
        return [results[slot] for slot in range(len(results))]

    def close(self) -> None:
        for pipe, worker in zip(self._pipes, self._workers, strict=True):
            pipe.close()
            worker.join()
        self._outboxes.clear()

    def _call_shards(self, method: Callable[..., Any], arguments: Sequence[Any]) -> list[Any]:
        try:
            for pipe, shard_arguments in zip(self._pipes, arguments[1:], strict=True):
                pipe.send((method, shard_arguments))
            local_result = method(self._local_shard, *arguments[0])
            return [local_result, *(pipe.recv() for pipe in self._pipes)]
        except (EOFError, ConnectionError) as error:
            raise SimulationError("a simulation worker process exited early") from error
