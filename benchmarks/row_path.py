"""A real learner's memory, disk, latency and restart time as it remembers more ids.

Usage: python benchmarks/row_path.py live|export

Rows are loaded at full speed up to each count. Then the learner gets 300 rows every 200 ms, and is
killed and restarted. `live` rows are due after 5 s. `export` rows are an unsorted day.
"""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from meshwell_testbed.cluster import Cluster, ClusterSettings
from meshwell_testbed.workload import StandardWorkload

ROW_COUNTS = {"live": (0, 1_000_000, 5_000_000, 20_000_000), "export": (5_000_000,)}
LOAD_BATCH_ROW_COUNT, TIMED_BATCH_COUNT = 5_000, 100


class Feed:
    def __init__(self, member, time_span_s):
        self.client, self.row_count = member.create_client(), 0
        self._producer = self.client.create_producer("benchmark")
        self._time_span_s, self._rng = time_span_s, np.random.default_rng(0)
        workload = StandardWorkload(seed=0)
        self._columns = workload.generate_batch(0, 0.0, LOAD_BATCH_ROW_COUNT, self._rng)
        del self._columns["true_probability"]

    def send_rows(self, row_count):
        """Return the seconds until the acknowledgement, including the client's encoding."""
        columns = {name: values[:row_count] for name, values in self._columns.items()}
        columns["transaction_id"] = self.row_count + 1 + np.arange(row_count)
        columns["event_time"] = time.time() + self._time_span_s * self._rng.random(row_count)
        self.row_count += row_count
        start_s = time.perf_counter()
        self._producer.send(columns)
        return time.perf_counter() - start_s


def read_cpu_s(process_id):
    paths = Path(f"/proc/{process_id}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def measure_learner(cluster, feed):
    process_id, latencies_s = cluster.get_pid(0), []
    time.sleep(5)  # for the merges that the load has caused
    start_cpu_s = read_cpu_s(process_id)
    for _ in range(TIMED_BATCH_COUNT):
        latencies_s.append(feed.send_rows(300))
        time.sleep(max(0, 0.2 - latencies_s[-1]))
    cpu_ms = 1e3 * (read_cpu_s(process_id) - start_cpu_s) / TIMED_BATCH_COUNT
    median_ms, p99_ms = 1e3 * np.percentile(latencies_s, [50, 99])
    memory_kb = Path(f"/proc/{process_id}/status").read_text().partition("RssAnon:")[2].split()[0]
    disk_bytes = sum(path.stat().st_size for path in cluster.members[0].data_directory.iterdir())
    waiting_count = feed.client.get_status()["waiting_row_count"]
    for _ in range(300):  # the median number since a checkpoint
        feed.send_rows(300)
    cluster.kill([0])
    cluster.start([0])
    feed.send_rows(300)
    restart_cpu_s = read_cpu_s(cluster.get_pid(0))
    cluster.wait_until_ready()
    return (
        f"{waiting_count:,} waiting, memory {int(memory_kb) * 1_024 / 1e6:.0f} MB, "
        f"disk {disk_bytes / 1e6:.0f} MB, CPU {cpu_ms:.1f} ms per round, "
        f"ack median {median_ms:.1f} ms and p99 {p99_ms:.1f} ms, restart CPU {restart_cpu_s:.2f} s"
    )


def run_benchmark(mode):
    settings = ClusterSettings(declared_rates=(1_500.0,) * 2)
    with tempfile.TemporaryDirectory() as name, Cluster(Path(name), settings) as cluster:
        cluster.start()
        cluster.wait_until_ready()
        feed = Feed(cluster.members[0], 86_400 if mode == "export" else 0)
        for row_count in ROW_COUNTS[mode]:
            while feed.row_count < row_count:
                feed.send_rows(LOAD_BATCH_ROW_COUNT)
            print(f"{row_count:,} ids: {measure_learner(cluster, feed)}", flush=True)


if __name__ == "__main__":
    run_benchmark(sys.argv[1])
