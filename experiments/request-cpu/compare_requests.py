"""Compare the event loop's median CPU time per request between installations, in one run.

Usage: PYTHONPATH=benchmarks python experiments/request-cpu/compare_requests.py PYTHON...
"""

import json
import socket
import subprocess
import sys
import time
from collections import defaultdict

import numpy as np
from daemon import generate_batch, generate_ticks, run_cluster

from meshwell.client import encode_body

MEMBER_COUNT, DURATION_S = 6, 15


def serve_cluster():
    with run_cluster(MEMBER_COUNT, None) as cluster:
        members = [
            (cluster.get_pid(item.index), item.ports.api, item.tokens.score, item.tokens.ingest)
            for item in cluster.members
        ]
        print(json.dumps(members), flush=True)
        sys.stdin.read()


def read_loop_cpu_us(pid):
    with open(f"/proc/{pid}/schedstat") as file:
        return int(file.read().split()[0]) / 1e3


def measure_requests(learners, line, token_index, body, rate):
    samples, total_rate = defaultdict(list), rate * len(learners)
    for index in generate_ticks(1 / total_rate, total_rate * DURATION_S):
        python, pid, connection, tokens = learners[index % len(learners)]
        head = (
            f"{line} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {tokens[token_index]}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        start_us = read_loop_cpu_us(pid)
        connection.sendall(head.encode() + body)
        if b" 200 " not in (response := connection.recv(10_000)):
            raise RuntimeError(response)
        time.sleep(0.001)  # The counter is updated when the thread blocks.
        samples[python].append(read_loop_cpu_us(pid) - start_us)
    print(line, {python: round(np.median(values)) for python, values in samples.items()})


def main(interpreters):
    servers = {
        python: subprocess.Popen([python, __file__], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        for python in interpreters
    }
    learners = [
        (python, pid, socket.create_connection(("127.0.0.1", port)), tokens)
        for python, server in servers.items()
        for pid, port, *tokens in json.loads(server.stdout.readline())
    ]
    columns = generate_batch(1, row_count=1)
    del columns["is_fraud"], columns["transaction_id"], columns["event_time"]
    row = encode_body([{name: values[0] for name, values in columns.items()}]).data
    measure_requests(learners, "POST /v1/score", 0, row, 20)
    batch = encode_body(generate_batch(0)).data
    measure_requests(learners, "PUT /v1/producers/p/batches/0", 1, batch, 5)
    for server in servers.values():
        server.communicate()


if __name__ == "__main__":
    main(sys.argv[1:]) if sys.argv[1:] else serve_cluster()
