"""The cost of a learner's I/O alone: `python benchmarks/floor.py [PROCESS_COUNT]`.

Each process does what a learner must do five times a second, and nothing else: it exchanges a
frame with six neighbors over mutual TLS, takes one HTTP request, syncs one record on a thread and
answers. It parses no rows, validates nothing and has no model.
"""

import asyncio
import contextlib
import gc
import json
import os
import queue
import random
import resource
import socket
import ssl
import sys
import tempfile
import threading
import time
from pathlib import Path

import httptools
import numpy as np
import uvloop

from meshwell.config import MEMBER_FILE_NAME, load_member_config
from meshwell.config.creation import create_member

INTERVAL_S, ROUND_COUNT, SENDER_COUNT = 0.2, 50, 8
FRAME, RECORD, LOG_BYTES = bytes(1_700), bytes(4_100), 256 * 1024
REQUEST = b"PUT /batch HTTP/1.1\r\nContent-Length: 11000\r\n\r\n" + bytes(11_000)
RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"


class IngestProtocol(asyncio.Protocol):
    def __init__(self, log_path):
        self.latencies_s = []
        self._parser = httptools.HttpRequestParser(self)
        self._start_times_s = queue.SimpleQueue()
        self._loop = asyncio.get_running_loop()
        self._log = os.open(log_path, os.O_CREAT | os.O_WRONLY)
        os.write(self._log, bytes(LOG_BYTES))
        os.fdatasync(self._log)
        threading.Thread(target=self._write_records, daemon=True).start()

    def connection_made(self, transport):
        self._transport = transport

    def data_received(self, data):
        self._parser.feed_data(data)

    def on_message_complete(self):
        self._start_times_s.put(time.monotonic())

    def _write_records(self):
        for offset in range(0, LOG_BYTES, len(RECORD)):
            start_time_s = self._start_times_s.get()
            os.pwrite(self._log, RECORD, offset)
            os.fdatasync(self._log)
            self._loop.call_soon_threadsafe(self._send_response, start_time_s)

    def _send_response(self, start_time_s):
        self._transport.write(RESPONSE)
        self.latencies_s.append(time.monotonic() - start_time_s)


def exchange_frames(links):
    for link in links:
        with contextlib.suppress(OSError):  # Includes SSLWantReadError.
            while link.recv(16_384):
                pass
    for link in links:
        with contextlib.suppress(OSError):
            link.send(FRAME)


async def run_process(links, api_connection, start_time_s, path):
    loop = asyncio.get_running_loop()
    _, protocol = await loop.create_connection(lambda: IngestProtocol(path), sock=api_connection)
    while not all(link.version() for link in links) and time.monotonic() < start_time_s:
        for link in links:
            with contextlib.suppress(ssl.SSLWantReadError):
                link.do_handshake()
        await asyncio.sleep(INTERVAL_S)
    await asyncio.sleep(start_time_s - time.monotonic())
    start_cpu_s = time.process_time()
    for round_number in range(ROUND_COUNT):
        deadline_s = start_time_s + (round_number + 0.7 * random.random()) * INTERVAL_S
        await asyncio.sleep(deadline_s - time.monotonic())
        exchange_frames(links)
    cpu_s = time.process_time() - start_cpu_s
    await asyncio.sleep(1)
    path.with_suffix(".json").write_text(json.dumps([cpu_s, protocol.latencies_s]))


async def send_requests(connections, start_time_s):
    for index in range(ROUND_COUNT * len(connections)):
        await asyncio.sleep(start_time_s + index * INTERVAL_S / len(connections) - time.monotonic())
        connections[index % len(connections)].sendall(REQUEST)


def create_contexts(directory):
    create_member(directory, "floor", advertised_address="127.0.0.1:1", declared_rate=1)
    config = load_member_config(directory / MEMBER_FILE_NAME)
    for protocol in (ssl.PROTOCOL_TLS_CLIENT, ssl.PROTOCOL_TLS_SERVER):
        context = ssl.SSLContext(protocol)
        context.check_hostname, context.verify_mode = False, ssl.CERT_REQUIRED
        context.load_cert_chain(config.certificate_path, config.key_path)
        context.load_verify_locations(config.certificate_path)
        yield context


def create_socket_pairs(pair_count):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for _ in range(pair_count):
            client = socket.create_connection(listener.getsockname())
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            yield client, listener.accept()[0]


def wrap_link(connection, context, is_server):
    connection.setblocking(False)
    return context.wrap_socket(connection, is_server, do_handshake_on_connect=False)


def measure_floor(process_count, directory):
    contexts = list(create_contexts(directory))
    rings = [list(create_socket_pairs(process_count)) for _ in range(3)]
    api_pairs = list(create_socket_pairs(process_count))
    start_time_s = time.monotonic() + 3 + process_count / 200
    gc.freeze()
    for index in range(process_count + SENDER_COUNT):
        if os.fork():
            continue
        try:
            if index >= process_count:
                pairs = api_pairs[index - process_count :: SENDER_COUNT]
                uvloop.run(send_requests([client for client, _ in pairs], start_time_s))
            else:
                links = [
                    wrap_link(ring[index - side * distance][side], contexts[side], bool(side))
                    for ring, distance in zip(rings, (1, 3, 7), strict=True)
                    for side in (0, 1)
                ]
                path = directory / f"process-{index}"
                uvloop.run(run_process(links, api_pairs[index][1], start_time_s, path))
        finally:
            os._exit(0)
    for _ in range(process_count + SENDER_COUNT):
        os.wait()
    results = [json.loads(path.read_text()) for path in directory.glob("process-*.json")]
    latencies_s = np.concatenate([latencies_s for _, latencies_s in results])
    return {
        "process_count": len(results),
        "cpu_ms_per_round": 1e3 * np.mean([cpu_s for cpu_s, _ in results]) / ROUND_COUNT,
        "acknowledged_share": len(latencies_s) / (process_count * ROUND_COUNT),
        "ack_p50_ms": 1e3 * np.quantile(latencies_s, 0.5),
        "ack_p99_ms": 1e3 * np.quantile(latencies_s, 0.99),
    }


if __name__ == "__main__":
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with tempfile.TemporaryDirectory() as directory_name:
        figures = measure_floor(int(sys.argv[1]) if sys.argv[1:] else 1_000, Path(directory_name))
    print(json.dumps({name: round(value, 3) for name, value in figures.items()}))
