"""What card history costs a real learner with 120 days of rows, at a row per card and day.

Usage: python -m benchmarks.card_costs CARD_COUNT [off]
"""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from meshwell.features import BENCHMARK_FEATURES
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.local_features.histories import DAY_S, START_S, generate_stolen_cards
from tests.node.support import find_learner_pid
from tests.waiting import wait_until

DAY_COUNT, BATCH_ROW_COUNT, SCORED_ROW_COUNT = 120, 5_000, 2_000


def print_memory(member, label):
    status = Path(f"/proc/{find_learner_pid(member)}/status").read_text().split()
    resident, peak = (int(status[status.index(name) + 1]) / 1e3 for name in ("VmRSS:", "VmHWM:"))
    print(f"{label}: {resident:.0f} MB of memory, at most {peak:.0f} MB")


def load_rows(client, columns):
    start_s, producer, is_fraud = time.time(), client.create_producer("a"), columns.pop("is_fraud")
    row_count = len(is_fraud) - SCORED_ROW_COUNT
    for start in range(0, row_count, BATCH_ROW_COUNT):
        rows = slice(start, min(start + BATCH_ROW_COUNT, row_count))
        batch = {name: values[rows] for name, values in columns.items()}
        producer.send(batch, local_only=True, kind="transactions")
    print(f"ingest: {row_count:,} rows at {row_count / (time.time() - start_s):,.0f} rows/s")
    rows = np.flatnonzero(is_fraud[:row_count])
    reports = {"transaction_id": rows, "reported_at": columns["event_time"][rows] + DAY_S}
    producer.send(reports, local_only=True, kind="fraud_reports")


def measure_fit(client, process):
    start_s, cpu_s, before = time.time(), sum(process.cpu_times()[:2]), client.get_status()
    while client.get_status()["local_features"]["pending_row_count"]:
        time.sleep(1)
    on_time_count, round_count = (
        client.get_status()["transport"][name] - before["transport"][name]
        for name in ("on_time_round_count", "round_count")
    )
    print(
        f"fit: {time.time() - start_s:.0f} s, {sum(process.cpu_times()[:2]) - cpu_s:.0f} s of CPU, "
        f"{on_time_count} of {round_count} rounds on time"
    )


def measure_scores(client, process, columns):
    for row_count in 1, SCORED_ROW_COUNT // 2:
        start = -SCORED_ROW_COUNT if row_count == 1 else -SCORED_ROW_COUNT // 2
        cpu_s, scored = sum(process.cpu_times()[:2]), {x: y[start:] for x, y in columns.items()}
        for index in range(request_count := 1_000 if row_count == 1 else 20):
            offset = index if row_count == 1 else 0
            client.score({x: y[offset : offset + row_count] for x, y in scored.items()})
        cpu_s = (sum(process.cpu_times()[:2]) - cpu_s) / request_count
        print(f"score of {row_count} rows: {1e3 * cpu_s:.2f} ms of CPU")


if __name__ == "__main__":
    columns, is_on = generate_stolen_cards(DAY_COUNT, int(sys.argv[1]), 0), not sys.argv[2:]
    columns["event_time"] += time.time() - (DAY_COUNT + 2) * DAY_S - START_S
    columns = dict.fromkeys(BENCHMARK_FEATURES.column_names, 0 * columns["hour"]) | columns
    settings = ClusterSettings((2.0,) * 2, has_late_reports=True, has_local_features=is_on)
    with tempfile.TemporaryDirectory() as path, Cluster(Path(path), settings) as cluster:
        member = cluster.members[0]
        cluster.start()
        cluster.wait_until_ready()
        with member.create_client() as client:
            process = psutil.Process(find_learner_pid(member))
            load_rows(client, columns)
            if is_on:
                measure_fit(client, process)
            print_memory(member, "loaded")
            measure_scores(client, process, columns)
            cluster.stop([0])
            start_s = time.time()
            cluster.start([0])
            wait_until(client.is_ready, timeout_s=300)
            print_memory(member, f"ready {time.time() - start_s:.1f} s after a start")
        size = sum(item.stat().st_size for item in Path(member.data_directory).iterdir())
        print(f"disk: {size / 1e6:.0f} MB")
