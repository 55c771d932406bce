"""Starts real learner processes on loopback, and sends them raw HTTP requests."""

import contextlib
import http.client
import json
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil

from meshwell.node.counters import ON_TIME_LIMIT_S
from meshwell_testbed.cluster import Cluster, ClusterSettings
from meshwell_testbed.workload import StandardWorkload
from tests.waiting import wait_until

WORKLOAD = StandardWorkload(member_count=4, seed=11)
SAMPLE_INTERVAL_S = 0.005
LENGTH_PREFIX = struct.Struct("<I")  # of a peer frame


class Reply(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def decode_json(self):
        return json.loads(self.body)


@contextlib.contextmanager
def run_cluster(directory, member_count, started_indexes=None, learner_hook=None, **settings):
    cluster_settings = ClusterSettings(declared_rates=(1500.0,) * member_count, **settings)
    with Cluster(directory, cluster_settings, learner_hook=learner_hook) as cluster:
        cluster.start(started_indexes)
        cluster.wait_until_ready(started_indexes)
        yield cluster


def generate_columns(row_count, seed=0):
    columns = WORKLOAD.generate_batch(0, 0.0, row_count, np.random.default_rng(seed))
    return {name: values.tolist() for name, values in columns.items() if name != "true_probability"}


def generate_rows(row_count, seed=0):
    columns = generate_columns(row_count, seed)
    return [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]


def encode_rows(row_count, seed=0):
    return json.dumps(generate_rows(row_count, seed)).encode()


def connect_api(member):
    return socket.create_connection(("127.0.0.1", member.ports.api), timeout=30)


def encode_head(method, target, token=None, **headers):
    lines = [f"{method} {target} HTTP/1.1", "Host: localhost"]
    if token is not None:
        lines.append(f"Authorization: Bearer {token}")
    headers.setdefault("Content_Type", "application/json")
    lines += [f"{name.replace('_', '-')}: {value}" for name, value in headers.items()]
    return "\r\n".join([*lines, "", ""]).encode()


def encode_request(method, target, token=None, body=b"", **headers):
    return encode_head(method, target, token, Content_Length=len(body), **headers) + body


def read_reply(connection):
    """Read exactly one response, so that pipelined responses stay in the socket."""
    with connection.makefile("rb", buffering=0) as file:
        status = int(file.readline().split()[1])
        headers = http.client.parse_headers(file)
        body = b""
        while len(body) < int(headers.get("Content-Length", 0)):
            chunk = file.read(int(headers["Content-Length"]) - len(body))
            assert chunk, "the connection closed within a response"
            body += chunk
    return Reply(status, headers, body)


def send_request(member, *arguments, **keywords):
    with connect_api(member) as connection:
        connection.sendall(encode_request(*arguments, **keywords))
        return read_reply(connection)


def get_status(member):
    return send_request(member, "GET", "/v1/status", member.tokens.monitor).decode_json()


def read_events(member, name):
    events = map(json.loads, member.log_path.read_text().splitlines())
    return [event for event in events if event["event"] == name]


class ThreadSample(NamedTuple):
    time_s: float
    cpu_s: float
    is_blocked: bool


def sample_event_loop_thread(pid, stop_event):
    samples, directory = [], Path(f"/proc/{pid}/task/{pid}")
    while not stop_event.wait(SAMPLE_INTERVAL_S):
        state = (directory / "stat").read_text().rpartition(")")[2].split()[0]
        cpu_s = int((directory / "schedstat").read_text().split()[0]) / 1e9
        samples.append(ThreadSample(time.time(), cpu_s, state != "R"))
    return samples


def compute_own_lateness_s(event, samples):
    """Return how much of a round's lateness the event loop spent computing or blocked."""
    end_s = datetime.fromisoformat(event["time"]).timestamp()
    window = [item for item in samples if end_s - event["lateness_s"] <= item.time_s <= end_s]
    return sum(
        min(second.time_s - first.time_s, 2 * SAMPLE_INTERVAL_S)
        if first.is_blocked
        else second.cpu_s - first.cpu_s
        for first, second in pairwise(window)
    )


def find_learner_pid(member):
    [pid] = {
        connection.pid
        for connection in psutil.net_connections("tcp")
        if connection.status == psutil.CONN_LISTEN and connection.laddr.port == member.ports.api
    }
    return pid


@contextlib.contextmanager
def sample_learner(member):
    """Yield a future of the event loop thread's samples, which completes after the block."""
    stop_event = threading.Event()
    with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        stack.callback(stop_event.set)
        yield pool.submit(sample_event_loop_thread, find_learner_pid(member), stop_event)


@contextlib.contextmanager
def expect_rounds_on_time(member, min_round_count=10):
    """Require four fifths of the rounds to be on time, on a clock that the machine cannot stall.

    That clock stops while the learner could run but gets no core.
    """
    with sample_learner(member) as sampling:
        event_count = len(read_events(member, "round_late"))
        before = get_status(member)["transport"]
        yield
        target_count = before["round_count"] + min_round_count
        wait_until(lambda: get_status(member)["transport"]["round_count"] >= target_count)
        after = get_status(member)["transport"]
    stalled_count = sum(
        1 + event["skipped_count"]
        for event in read_events(member, "round_late")[event_count:]
        if compute_own_lateness_s(event, sampling.result())
        < ON_TIME_LIMIT_S - 4 * SAMPLE_INTERVAL_S
    )
    change = {name: after[name] - before[name] for name in after}
    due_count = change["round_count"] + change["skipped_round_count"]
    assert change["on_time_round_count"] >= 0.8 * (due_count - stalled_count), change
