"""Scores through two replicas while their learner and each replica in turn are killed.

    python benchmarks/replicas.py [SCORES_PER_S] [PHASE_S] [SEED]

Requests arrive as a Poisson process, and a latency counts from the arrival. A request that fails
is sent to the other replica. Afterwards the restarted learner reproduces every answer from its
`model_id`.
"""

import asyncio
import contextlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
import uvloop

from meshwell.client import Client
from meshwell_testbed.cluster import Cluster, ClusterSettings
from meshwell_testbed.cluster.ports import PortReservation
from meshwell_testbed.http_connection import LoadConnection
from meshwell_testbed.workload import StandardWorkload

ROW_COUNT, BATCH_ROW_COUNT, BATCH_INTERVAL_S = 1_000, 300, 0.2
START_TIMEOUT_S = 120


class Answer(NamedTuple):
    row_index: int
    latency_s: float
    body: bytes | None  # None if both replicas failed


class ReplicaProcess(contextlib.AbstractContextManager):
    def __init__(self, member, path, port, *options, token_setting=None):
        self.port, self.process, self.url = port, None, f"http://127.0.0.1:{port}"
        self.client = Client(self.url, score_token=member.tokens.score)
        self._environment = os.environ | {
            "MESHWELL_SCORE_TOKEN": token_setting or member.tokens.score
        }
        self._command = [sys.executable, "-m", "meshwell", "serve", str(path), *options]
        self._command += ["--api-url", member.api_url, "--listen", f"127.0.0.1:{port}"]

    def start(self, is_waiting=True):
        self.process = subprocess.Popen(self._command, env=self._environment)
        deadline_s = time.monotonic() + START_TIMEOUT_S
        while is_waiting and not self.client.is_ready():
            if self.process.poll() is not None or time.monotonic() > deadline_s:
                raise RuntimeError(f"the replica on port {self.port} did not become ready")
            time.sleep(0.1)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def __exit__(self, *_):
        self.kill()
        self.client.close()


def generate_columns(row_count, rng):
    columns = StandardWorkload(member_count=4, seed=0).generate_batch(0, 0.0, row_count, rng)
    return {name: values.tolist() for name, values in columns.items() if name != "true_probability"}


def run_faults(cluster, replicas, batches, phase_s, min_model_count):
    """Train until a replica has followed `min_model_count` models, then kill each process."""
    model_ids, end_s = set(), time.monotonic() + phase_s
    probe = {name: values[:1] for name, values in batches[0].items()}
    with cluster.members[0].create_client() as client:
        for sequence, batch in enumerate(itertools.cycle(batches)):
            client.put_batch("feed", sequence, batch, local_only=True)
            model_ids.add(replicas[0].client.score(probe).model_id)
            if len(model_ids) >= min_model_count and time.monotonic() > end_s:
                break
            time.sleep(BATCH_INTERVAL_S)
    for apply_fault in cluster.kill, replicas[0].kill, replicas[0].start, replicas[1].kill:
        apply_fault()
        time.sleep(phase_s)


async def send_scores(ports, token, bodies, rate, faults, rng):
    idle_connections, answers, tasks = {port: [] for port in ports}, [], set()

    async def send_score(index, due_s):
        body, row_index = None, index % len(bodies)
        for port in ports if index % 2 else ports[::-1]:
            idle = idle_connections[port]
            connection = idle.pop() if idle else LoadConnection(port)
            response = await connection.send_request("POST", "/v1/score", token, bodies[row_index])
            idle.append(connection)
            if response and response.status == 200:
                body = response.body
                break
        answers.append(Answer(row_index, time.monotonic() - due_s, body))

    fault_task, due_s = asyncio.create_task(asyncio.to_thread(faults)), time.monotonic()
    for index in itertools.takewhile(lambda _: not fault_task.done(), itertools.count()):
        due_s += rng.exponential(1 / rate)
        while (delay_s := due_s - time.monotonic()) > 0:  # The loop's timers can fire early.
            await asyncio.sleep(max(delay_s, 0.001))
        tasks.add(task := asyncio.create_task(send_score(index, due_s)))
        task.add_done_callback(tasks.discard)
    await asyncio.gather(fault_task, *tasks)
    for connection in itertools.chain(*idle_connections.values()):
        connection.close()
    return answers


def run_scenario(directory, rate, phase_s, seed):
    """Return the answers, the number of their models, and the number of wrong answers."""
    rng = np.random.default_rng(seed)
    columns = generate_columns(ROW_COUNT, rng)
    rows = [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]
    bodies = [json.dumps([row]).encode() for row in rows]
    batches = [generate_columns(BATCH_ROW_COUNT, rng) for _ in range(20)]
    with contextlib.ExitStack() as stack:
        settings = ClusterSettings(declared_rates=(1500.0,))
        cluster = stack.enter_context(Cluster(directory / "cluster", settings))
        cluster.start()
        cluster.wait_until_ready()
        member = cluster.members[0]
        ports = stack.enter_context(contextlib.closing(PortReservation())).allocate_ports(2)
        replicas = [
            stack.enter_context(ReplicaProcess(member, directory / str(port), port, "--max-age=1"))
            for port in ports
        ]
        for replica in replicas:
            replica.start()

        def apply_faults():
            run_faults(cluster, replicas, batches, phase_s, min_model_count=3)

        answers = uvloop.run(
            send_scores(ports, member.tokens.score, bodies, rate, apply_faults, rng)
        )
        cluster.start()
        cluster.wait_until_ready()
        scores = defaultdict(list)
        for answer in filter(lambda answer: answer.body, answers):
            result = json.loads(answer.body)
            scores[result["model_id"]].append((answer.row_index, *result["probabilities"]))
        wrong_count, client = 0, stack.enter_context(member.create_client())
        for model_id, pairs in scores.items():
            expected = client.score(rows, model_id).probabilities
            wrong_count += sum(probability != expected[index] for index, probability in pairs)
    return answers, len(scores), wrong_count


def main(rate=1_000, phase_s=10, seed=0):
    with tempfile.TemporaryDirectory() as directory:
        answers, model_count, wrong_count = run_scenario(Path(directory), rate, phase_s, seed)
    latencies_ms = 1e3 * np.percentile(
        [answer.latency_s for answer in answers], [50, 99, 99.9, 100]
    )
    print(
        f"{len(answers)} requests, {sum(answer.body is None for answer in answers)} unanswered, "
        f"{wrong_count} wrong, {model_count} models; p50, p99, p99.9 and maximum in ms:",
        *latencies_ms.round(2),
    )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
