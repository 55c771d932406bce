"""TLS over TCP against AES-GCM datagrams, on six links or on four of them in rotation.

`python compare_transports.py DELAY_MS LOSS_PERCENT`. Processes in two sites average a vector in
cycles, with the product's handshake, frame stream and jitter. The variants alternate.
It runs at commit 34f6a4b.
"""

import asyncio
import contextlib
import itertools
import multiprocessing
import random
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import sites
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from meshwell.config import ConfigWatcher
from meshwell.node.counters import TransportCounters
from meshwell.node.frame_stream import FrameStream, HandshakeThrottle
from meshwell.node.sockets import connect_socket, create_listener
from meshwell.testbed.cluster.manifest import (
    ClusterSettings,
    Placement,
    create_manifest,
    load_manifest,
)

MEMBER_COUNT, VALUE_COUNT, INTERVAL_S, START_DELAY_S = 48, 500, 0.2, 15
CYCLE_ROUND_COUNT, REPEAT_COUNT = 8, 12
VARIANTS = list(itertools.product(("tcp", "udp"), (6, 4)))
CYCLE_COUNT = REPEAT_COUNT * len(VARIANTS)
FRAGMENT_BYTES = 1_200


class DatagramLink:
    """The frame stream's interface on UDP. Each end sends its key and port over the TLS link."""

    async def exchange_keys(self, stream):
        self._socket = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._socket.bind((stream.socket.getsockname()[0], 0))
        key = AESGCM.generate_key(256)
        stream.write_frame(key + self._socket.getsockname()[1].to_bytes(2))
        stream.flush_output()
        reply = await stream.wait_for_first_frame(64)
        self._socket.connect((stream.socket.getpeername()[0], int.from_bytes(reply[32:])))
        self._send_cipher, self._receive_cipher = AESGCM(key), AESGCM(reply[:32])
        self._sent_sequence, self._received_sequence, self._fragments = 0, 0, {}
        return self

    def write_frame(self, frame):
        self._sent_sequence += 1
        offsets = range(0, len(frame), FRAGMENT_BYTES)
        for index, offset in enumerate(offsets):
            nonce = self._sent_sequence.to_bytes(10) + bytes([index, len(offsets)])
            fragment = frame[offset : offset + FRAGMENT_BYTES]
            self._socket.send(nonce + self._send_cipher.encrypt(nonce, fragment, None))

    def flush_output(self):
        pass

    def read_frames(self, _max_frame_bytes):
        with contextlib.suppress(BlockingIOError, InvalidTag):
            while data := self._socket.recv(2 * FRAGMENT_BYTES):
                fragment = self._receive_cipher.decrypt(data[:12], data[12:], None)
                sequence, index, count = int.from_bytes(data[:10]), data[10], data[11]
                if sequence > self._received_sequence:
                    self._received_sequence, self._fragments = sequence, {}
                if sequence == self._received_sequence and index not in self._fragments:
                    self._fragments[index] = fragment
                    if len(self._fragments) == count:
                        yield b"".join(map(self._fragments.get, range(count)))


def list_neighbors(slot):
    """Return two neighbors per ring. The rings repeat no link."""
    for seed in itertools.count():
        orders = np.random.default_rng(seed).permuted([range(MEMBER_COUNT)] * 3, axis=1)
        table = np.array([np.roll(o, shift)[np.argsort(o)] for o in orders for shift in (1, -1)]).T
        if np.diff(np.sort(table)).all():
            break
    return table[slot].tolist()


async def open_links(member, neighbors):
    watcher, links = ConfigWatcher(member.config), {}
    listener, tls = create_listener("peer", watcher.config.peer_listen_address), watcher.tls
    await asyncio.sleep(START_DELAY_S / 4)

    async def open_link(slot):
        if slot > member.index:
            connection = await connect_socket(*tls.get_dial_address(slot))
            arguments = tls.get_client_context(slot), tls.server_hostname
        else:
            async with accept_lock:
                connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            arguments = tls.server_context, None
        stream = FrameStream(connection, *arguments, TransportCounters())
        await stream.complete_handshake(HandshakeThrottle())
        datagrams = await DatagramLink().exchange_keys(stream)
        links[tls.identify_peer(stream.tls).slot] = {"tcp": stream, "udp": datagrams}

    accept_lock = asyncio.Lock()
    await asyncio.wait_for(asyncio.gather(*map(open_link, neighbors)), START_DELAY_S)
    return [links[slot] for slot in neighbors]


def run_cycle(links, link_count, first_round, start_s, values):
    """Return the CPU time and the share of payloads that arrived by the next round."""
    payloads, used_indexes, on_time_count, start_cpu_s = {}, [], 0, time.process_time()
    for round_index in range(first_round, first_round + CYCLE_ROUND_COUNT + 1):
        deadline_s = start_s + (round_index + 0.7 * random.random()) * INTERVAL_S
        time.sleep(max(0, deadline_s - time.time()))
        received = []
        for index in used_indexes:
            for frame in links[index].read_frames(4_096):
                payloads[index, int.from_bytes(frame[:4])] = frame[4:]
            if payload := payloads.get((index, round_index - 1)):
                received.append(payload)
        on_time_count += len(received)
        total = np.frombuffer(b"".join(received), np.float32).reshape(-1, VALUE_COUNT).sum(0)
        values += (total - len(received) * values) / (1 + link_count)
        used_indexes = [i for i in range(6) if link_count == 6 or i // 2 != round_index % 3]
        for index in used_indexes if round_index < first_round + CYCLE_ROUND_COUNT else ():
            links[index].write_frame(round_index.to_bytes(4) + values.tobytes())
            links[index].flush_output()
    cpu_s = time.process_time() - start_cpu_s
    return cpu_s / CYCLE_ROUND_COUNT, on_time_count / (link_count * CYCLE_ROUND_COUNT)


def run_member(member, start_s):
    links, results = asyncio.run(open_links(member, list_neighbors(member.index))), []
    inputs = np.random.default_rng().standard_normal((CYCLE_COUNT, VALUE_COUNT), np.float32)
    outputs = inputs.copy()
    for cycle, (transport, link_count) in enumerate(VARIANTS * REPEAT_COUNT):
        selected, first_round = [link[transport] for link in links], cycle * (CYCLE_ROUND_COUNT + 1)
        results.append(run_cycle(selected, link_count, first_round, start_s, outputs[cycle]))
    np.savez(member.config.with_suffix(".npz"), inputs=inputs, outputs=outputs, results=results)
    time.sleep(1)


def compare_transports(delay_ms, loss_percent):
    with sites.create_sites(delay_ms, loss_percent), tempfile.TemporaryDirectory() as directory:
        placement = Placement(sites.HOSTS, 20_000, "0.0.0.0")
        settings = ClusterSettings((1.0,) * MEMBER_COUNT, placement=placement)
        members = create_manifest(Path(directory), settings, None).members
        arguments = sys.executable, __file__, directory, time.time() + START_DELAY_S
        processes = [subprocess.Popen(sites.create_command(i, *arguments, i)) for i in (0, 1)]
        assert {process.wait() for process in processes} == {0}
        files = [np.load(member.config.with_suffix(".npz")) for member in members]
        inputs, outputs, results = (np.array([file[name] for file in files]) for name in files[0])
    errors = np.square(outputs - inputs.mean(0)).mean((0, 2)).reshape(REPEAT_COUNT, -1).mean(0)
    means = results.mean(0).reshape(REPEAT_COUNT, len(VARIANTS), -1).mean(0)
    for variant, (cpu_s, share), error in zip(VARIANTS, means, errors, strict=True):
        print(*variant, f"CPU {1e6 * cpu_s:.0f} us, on time {share:.2%}, error {error**0.5:.4f}")


if __name__ == "__main__":
    if len(sys.argv) == 3:
        compare_transports(*sys.argv[1:])
    else:
        for local_member in load_manifest(Path(sys.argv[1])).members[int(sys.argv[3]) :: 2]:
            multiprocessing.Process(
                None, run_member, args=(local_member, float(sys.argv[2]))
            ).start()
