"""Measure a plain `meshwell run` on one core: restart time, private memory and CPU per score.

The roster has 1,000 members, of which only the measured one runs.
"""

import contextlib
import itertools
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import click
import numpy as np

from meshwell.client import ClientError, encode_body
from meshwell.testbed.cluster import Cluster, ClusterSettings
from meshwell.testbed.workload import StandardWorkload

BATCH_ROW_COUNT = 300
REPLAYED_BATCH_COUNTS = (0, 300)  # At 1,500 rows/s, the median kill is 300 after a checkpoint.
SCORE_RATES = (50, 1_000)
SCORING_DURATION_S = 4


class Daemon:
    def __init__(self, member, core):
        self._member, self._core = member, core
        self._client = member.create_client()
        self._workload, self._sequences = StandardWorkload(seed=0), itertools.count()
        self._process = None

    def generate_batch(self):
        sequence = next(self._sequences)
        rng = np.random.default_rng(sequence)
        columns = self._workload.generate_batch(0, 0.0, BATCH_ROW_COUNT, rng)
        del columns["true_probability"]
        columns["transaction_id"] = sequence * BATCH_ROW_COUNT + np.arange(BATCH_ROW_COUNT) + 1
        columns["event_time"] = np.full(BATCH_ROW_COUNT, time.time())
        return sequence, columns

    def send_batches(self, batch_count):
        for _ in range(batch_count):
            self._client.put_batch("benchmark", *self.generate_batch())

    def kill(self):
        if self._process is not None:
            self._process.kill()
            self._process.wait()

    def measure_restart_ms(self):
        self.kill()
        command = ["taskset", "-c", str(self._core), sys.executable, "-m", "meshwell", "run"]
        batch, start_s = self.generate_batch(), time.perf_counter()
        with self._member.log_path.open("w") as log:
            self._process = subprocess.Popen(
                [*command, "--config", self._member.config], stderr=log
            )
        while self._process.poll() is None:
            with contextlib.suppress(ClientError):
                self._client.put_batch("benchmark", *batch)
                return 1_000 * (time.perf_counter() - start_s)
            time.sleep(0.005)
        raise RuntimeError(self._member.log_path.read_text())

    def measure_score_us(self, rate):
        """Return the CPU time per request at `rate` requests a second, less that of idling."""
        columns = self._workload.generate_batch(0, 0.0, 1, np.random.default_rng(rate))
        del columns["true_probability"], columns["is_fraud"]
        body = encode_body([{name: values[0] for name, values in columns.items()}])
        request_count, first_cpu_s = rate * SCORING_DURATION_S, self.read_cpu_s()
        time.sleep(SCORING_DURATION_S)
        start_s, start_cpu_s = time.perf_counter(), self.read_cpu_s()
        for index in range(request_count):
            time.sleep(max(0, start_s + index / rate - time.perf_counter()))
            self._client.score(body)
        idle_share = (start_cpu_s - first_cpu_s) / SCORING_DURATION_S
        cpu_s = self.read_cpu_s() - start_cpu_s - idle_share * (time.perf_counter() - start_s)
        return 1e6 * cpu_s / request_count

    def read_cpu_s(self):
        paths = Path(f"/proc/{self._process.pid}/task").glob("*/schedstat")
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e9

    def read_anonymous_mb(self):
        """File pages are left out: whether they are private depends on the other processes."""
        text = Path(f"/proc/{self._process.pid}/status").read_text()
        return int(text.partition("RssAnon:")[2].split()[0]) * 1_024 / 1e6

    def measure_all(self):
        self.measure_restart_ms()  # Each start writes a checkpoint.
        for batch_count in REPLAYED_BATCH_COUNTS:
            self.send_batches(batch_count)
            name = f"SIGKILL to first acknowledgement, {batch_count} batches replayed, ms"
            yield name, self.measure_restart_ms()
            yield f"  of which CPU time, {batch_count} batches, ms", 1_000 * self.read_cpu_s()
        while not self._client.is_ready():
            time.sleep(0.1)
        for rate in SCORE_RATES:
            yield f"CPU per single-row score at {rate}/s, us", self.measure_score_us(rate)
        yield "Private memory, MB", self.read_anonymous_mb()


@click.command(context_settings={"show_default": True})
@click.option("--core", default=0, help="The core for all threads of the learner.")
@click.option("--repeats", default=3)
def main(core, repeats):
    """Print each figure of each repeat."""
    results, settings = defaultdict(list), ClusterSettings(declared_rates=(1_500.0,) * 1_000)
    with tempfile.TemporaryDirectory() as name, Cluster(Path(name), settings) as cluster:
        daemon = Daemon(cluster.members[0], core)
        try:
            for _ in range(repeats):
                for figure, value in daemon.measure_all():
                    results[figure].append(f"{value:.1f}")
        finally:
            daemon.kill()
    for figure, values in results.items():
        print(f"{figure}: {', '.join(values)}")


if __name__ == "__main__":
    main()
