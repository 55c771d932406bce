"""Measure real learners: restart time, memory, CPU per request, and acknowledgement latency.

Each --python measures the Meshwell that is installed for it, so releases can be compared.
"""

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

import click
import numpy as np

from meshwell.client import ClientError, encode_body
from meshwell_testbed.cluster import Cluster, ClusterSettings
from meshwell_testbed.workload import StandardWorkload

WORKLOAD = StandardWorkload(seed=0)
BATCH_ROW_COUNT = 300
ROUND_INTERVAL_S = 0.2
REPLAYED_BATCH_COUNT = 300  # At 1,500 rows/s, the median kill is this long after a checkpoint.
WARM_UP_CODE = "import meshwell.cli.commands.run, meshwell.node"
PHASE_COUNT, PHASE_DURATION_S = 6, 2


def generate_batch(sequence, row_count=BATCH_ROW_COUNT):
    columns = WORKLOAD.generate_batch(0, 0.0, row_count, np.random.default_rng(sequence))
    del columns["true_probability"]
    columns["transaction_id"] = sequence * row_count + np.arange(row_count) + 1
    columns["event_time"] = np.full(row_count, round(time.time(), 3))
    return columns


def generate_ticks(interval_s, tick_count):
    start_s = time.perf_counter()
    for index in range(tick_count):
        yield index
        time.sleep(max(0, start_s + (index + 1) * interval_s - time.perf_counter()))


def read_cpu_s(pid):
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_anonymous_mb(pid):
    """File pages are left out: whether they are private depends on the other processes."""
    text = Path(f"/proc/{pid}/status").read_text()
    return int(text.partition("RssAnon:")[2].split()[0]) * 1_024 / 1e6


@contextlib.contextmanager
def run_cluster(member_count, started_indexes):
    settings = ClusterSettings(declared_rates=(1_500.0,) * member_count)
    with tempfile.TemporaryDirectory() as name, Cluster(Path(name), settings) as cluster:
        cluster.start(started_indexes)
        cluster.wait_until_ready(started_indexes)
        yield cluster


class PlainLearner:
    """A `meshwell run` process."""

    def __init__(self, member):
        self._member, self._sequences = member, itertools.count()
        self.client, self.process = member.create_client(), None

    def send_batches(self, batch_count, interval_s):
        for _ in generate_ticks(interval_s, batch_count):
            sequence = next(self._sequences)
            self.client.put_batch("benchmark", sequence, generate_batch(sequence))

    def measure_memory_mb(self):
        """Return the maximum over 15 s at the standard rate, with a scrape every 3 s."""
        samples = []
        for _ in range(7):
            self.send_batches(15, ROUND_INTERVAL_S)
            self.client.get_metrics()
            samples.append(read_anonymous_mb(self.process.pid))
        return max(samples[2:])

    def close(self):
        if self.process is not None:
            self.process.kill()
            self.process.wait()

    def measure_restart_ms(self, *command_prefix):
        self.close()
        command = [*command_prefix, sys.executable, "-m", "meshwell", "run", "--config"]
        sequence = next(self._sequences)
        batch, start_s = encode_body(generate_batch(sequence)), time.perf_counter()
        with self._member.log_path.open("w") as log:
            self.process = subprocess.Popen([*command, self._member.config], stderr=log)
        while self.process.poll() is None:
            with contextlib.suppress(ClientError):
                self.client.put_batch("benchmark", sequence, batch)
                return 1_000 * (time.perf_counter() - start_s)
            time.sleep(0.005)
        raise RuntimeError(self._member.log_path.read_text())


def measure_plain_learner(core):
    """The roster has 1,000 members, of which six others run."""
    with (
        run_cluster(1_000, range(1, 7)) as cluster,
        contextlib.closing(PlainLearner(cluster.members[0])) as learner,
    ):
        learner.measure_restart_ms()
        yield "CPU of a start on all cores, ms", 1_000 * read_cpu_s(learner.process.pid)
        yield "Private memory, MB", learner.measure_memory_mb()
        learner.measure_restart_ms()  # Each start writes a checkpoint.
        learner.send_batches(REPLAYED_BATCH_COUNT, 0)
        restart_ms = learner.measure_restart_ms("taskset", "-c", str(core))
        yield "SIGKILL to first acknowledgement on one core, ms", restart_ms
        yield "CPU of that restart, ms", 1_000 * read_cpu_s(learner.process.pid)
        yield "Private memory after that restart, MB", learner.measure_memory_mb()


def measure_request_us(cluster, clients, send_request, rate):
    """Half of the learners get requests in each phase, and the others give the idle CPU time."""
    pids, half_count = [cluster.get_pid(index) for index in range(len(clients))], len(clients) // 2
    request_count, cpu_s = rate * half_count * PHASE_DURATION_S, 0.0
    for phase in range(PHASE_COUNT):
        start_cpu_s = np.array([read_cpu_s(pid) for pid in pids])
        for index in generate_ticks(PHASE_DURATION_S / request_count, request_count):
            send_request(clients[phase % 2 :: 2][index % half_count])
        used_cpu_s = [read_cpu_s(pid) for pid in pids] - start_cpu_s
        cpu_s += 2 * used_cpu_s[phase % 2 :: 2].sum() - used_cpu_s.sum()
    return 1e6 * cpu_s / (PHASE_COUNT * request_count)


def measure_requests(_core):
    """A repeated batch is parsed, encoded, hashed and acknowledged, but not written or learned."""
    batch, columns = encode_body(generate_batch(0)), generate_batch(1, row_count=1)
    del columns["is_fraud"], columns["transaction_id"], columns["event_time"]
    row = encode_body([{name: values[0] for name, values in columns.items()}])
    with run_cluster(16, None) as cluster:
        clients = [member.create_client() for member in cluster.members]
        for client in clients:
            client.put_batch("benchmark", 0, batch)
        for name, send_request, rate, member_count in (
            ("repeated 300-row batch", lambda item: item.put_batch("benchmark", 0, batch), 5, 16),
            ("single-row score", lambda item: item.score(row), 20, 16),
            ("single-row score", lambda item: item.score(row), 1_000, 2),
        ):
            cost_us = measure_request_us(cluster, clients[:member_count], send_request, rate)
            yield f"CPU per {name} at {rate:,}/s, us", cost_us


def measure_bench(_core):
    command = [sys.executable, "-m", "meshwell", "bench", "--members=32", "--rounds=200", "--json"]
    with tempfile.TemporaryDirectory() as name:
        output = subprocess.check_output(command, cwd=name, stderr=subprocess.DEVNULL)
    for key in ("cpu_ms_per_round", "ack_p99_ms", "pss_mb"):
        yield f"32 forked learners: {key}", json.loads(output)[key]


PARTS = {"plain": measure_plain_learner, "requests": measure_requests, "bench": measure_bench}


def run_worker(python, part, core):
    """Learners get cached bytecode, as after `pip install`, and no limit on library threads."""
    environment = {
        name: value
        for name, value in os.environ.items()
        if name != "PYTHONDONTWRITEBYTECODE" and not name.endswith("_NUM_THREADS")
    }
    with tempfile.TemporaryDirectory() as cache_directory:
        environment["PYTHONPYCACHEPREFIX"] = cache_directory
        subprocess.check_call([python, "-c", WARM_UP_CODE], env=environment)
        command = [python, __file__, "--worker", f"--part={part}", f"--core={core}"]
        return json.loads(subprocess.check_output(command, env=environment))


@click.command(context_settings={"show_default": True})
@click.option("--python", "interpreters", multiple=True, default=[sys.executable])
@click.option("--part", "parts", multiple=True, type=click.Choice(PARTS), default=list(PARTS))
@click.option("--core", default=0, help="The core for the timed restart.")
@click.option("--repeats", default=3)
@click.option("--worker", "is_worker", is_flag=True, hidden=True)
def main(interpreters, parts, core, repeats, is_worker):
    """Measure the interpreters alternately, and print each figure of each repeat."""
    if is_worker:
        print(json.dumps(dict(PARTS[parts[0]](core))))
        return
    results = defaultdict(lambda: defaultdict(list))
    for part, _, python in itertools.product(parts, range(repeats), interpreters):
        for figure, value in run_worker(python, part, core).items():
            results[figure][python].append(f"{value:.0f}" if value >= 100 else f"{value:.3g}")
    print(f"| Figure | {' | '.join(interpreters)} |\n|{' --- |' * (1 + len(interpreters))}")
    for figure, cells in results.items():
        print(f"| {figure} | {' | '.join(map(', '.join, cells.values()))} |")


if __name__ == "__main__":
    main()
