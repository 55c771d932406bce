"""What a member with the defaults of `meshwell init` costs, beside one of `meshwell bench`.

Usage: python -m benchmarks.default_member [DURATION_S]

Two members of each variant get 1,500 labelled rows/s of the standard workload, from 200,000 cards
of uneven activity. The cards say nothing about fraud, except that the last variant also has bursts
on stolen cards. Its fits therefore grow trees.
"""

import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import psutil
import tomlkit

from meshwell_testbed.cluster import Cluster, ClusterSettings
from meshwell_testbed.workload import StandardWorkload
from tests.node.support import find_learner_pid

ROUND_S, ROW_COUNT, CARD_COUNT, POOL_ROW_COUNT = 0.2, 300, 200_000, 200_000
STOLEN_ROW_SHARE, BURST_ROUND_COUNT, STOLEN_CARD_COUNT = 0.002, 300, 40
VARIANTS = {  # the changes of the member file; None removes a table
    "as in the benchmark": {"has_late_reports": False, "local_features": None},
    "also storing transactions": {"local_features": None},
    "the defaults": {},
    "the defaults, with stolen cards": {},
}


@contextmanager
def start_members(all_changes):
    rates = (ROW_COUNT / ROUND_S,) * len(all_changes)
    settings = ClusterSettings(
        rates, has_test_members=False, has_late_reports=True, has_local_features=True
    )
    with tempfile.TemporaryDirectory() as path, Cluster(Path(path), settings) as cluster:
        for member, changes in zip(cluster.members, all_changes, strict=True):
            values = tomlkit.loads(member.config.read_text()).unwrap() | changes
            member.config.write_text(
                tomlkit.dumps({x: y for x, y in values.items() if y is not None})
            )
        cluster.start()
        cluster.wait_until_ready()
        yield cluster.members


def generate_batches(seed, duration_s, has_stolen_cards):
    """Yield the columns of each round."""
    workload, rng = StandardWorkload(seed=0), np.random.default_rng(seed)
    pool = workload.generate_batch(0, 0.0, POOL_ROW_COUNT, rng)
    for index in range(round(duration_s / ROUND_S)):
        rows = rng.integers(POOL_ROW_COUNT, size=ROW_COUNT)
        columns = {name: values[rows] for name, values in pool.items()}
        columns["is_fraud"] = 1 * (rng.random(ROW_COUNT) < columns.pop("true_probability"))
        columns["transaction_id"] = 1 + index * ROW_COUNT + np.arange(ROW_COUNT)
        columns["event_time"] = np.full(ROW_COUNT, round(time.time(), 3))
        columns["card_id"] = (CARD_COUNT * rng.random(ROW_COUNT) ** 2).astype(int)
        is_stolen = rng.random(ROW_COUNT) < STOLEN_ROW_SHARE * has_stolen_cards
        cards = np.random.default_rng(index // BURST_ROUND_COUNT).choice(
            CARD_COUNT, STOLEN_CARD_COUNT
        )
        columns["card_id"][is_stolen] = rng.choice(cards, is_stolen.sum())
        columns["is_fraud"][is_stolen] = 1
        yield columns


def measure_member(member, variant, duration_s):
    """Return the CPU per round in ms, the peak memory in MB, the p99 in ms, and the trees."""
    process, latencies_s = psutil.Process(find_learner_pid(member)), []
    with member.create_client() as client:
        producer, first_cpu_s = client.create_producer("feed"), sum(process.cpu_times()[:2])
        first_time_s = time.monotonic()
        for columns in generate_batches(member.index, duration_s, "stolen" in variant):
            start_s = time.monotonic()
            producer.send({name: values.tolist() for name, values in columns.items()})
            latencies_s.append(time.monotonic() - start_s)
            time.sleep(max(0, first_time_s + len(latencies_s) * ROUND_S - time.monotonic()))
        cpu_s = sum(process.cpu_times()[:2]) - first_cpu_s
        tree_count = (client.get_status().get("local_features") or {}).get("tree_count", 0)
    status = Path(f"/proc/{process.pid}/status").read_text().split()
    peak_mb = int(status[status.index("VmHWM:") + 1]) / 1e3
    return 1e3 * cpu_s / len(latencies_s), peak_mb, 1e3 * np.quantile(latencies_s, 0.99), tree_count


if __name__ == "__main__":
    duration_s, variants = float((sys.argv[1:] or [1_200])[0]), 2 * list(VARIANTS)
    with (
        start_members([VARIANTS[x] for x in variants]) as members,
        ThreadPoolExecutor(len(members)) as pool,
    ):
        results = list(pool.map(measure_member, members, variants, [duration_s] * len(members)))
    figures = np.reshape(results, (2, len(VARIANTS), -1)).mean(0)
    for variant, (cpu_ms, peak_mb, p99_ms, tree_count) in zip(VARIANTS, figures, strict=True):
        print(
            f"{variant}: {cpu_ms:.2f} ms of CPU per round ({cpu_ms / figures[0, 0]:.2f} times), "
            f"{peak_mb:.0f} MB at most, acknowledgement p99 {p99_ms:.0f} ms, {tree_count:.0f} trees"
        )
