"""CPU and context switches per round of several built source trees, in concurrent clusters.

    python experiments/ingest-path-cpu/compare_trees.py MEMBER_COUNT OLD/src NEW/src ...

The clusters share the cores and the seed, so machine load affects all of them alike. Learners
without scoring load are reported per thread. MEMBER_COUNT is at most 50, so one has that load.
"""

import functools
import importlib
import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from unittest import mock

import numpy as np

from meshwell.node.metrics import Metrics
from meshwell.testbed.bench import host
from meshwell.testbed.bench.settings import BenchSettings

DELAY_S, DURATION_S, ROUND_COUNT, ROUNDS_PER_S = 18, 30, 215, 5
THREAD_NAMES = ("MainThread", "batch_log", "ledger", "other")


def read_counters(metrics):
    """Return microseconds and context switches per thread name, and the scoring request count."""
    counters = np.zeros((len(THREAD_NAMES), 2))
    for thread in threading.enumerate():
        if thread is not threading.current_thread():
            cpu_s = time.clock_gettime(time.pthread_getcpuclockid(thread.ident))
            # A fork leaves the main thread with its parent's `native_id`.
            task_id = os.getpid() if thread is threading.main_thread() else thread.native_id
            status = Path(f"/proc/self/task/{task_id}/status").read_text()
            index = THREAD_NAMES.index(thread.name) if thread.name in THREAD_NAMES else -1
            counters[index] += cpu_s * 1e6, sum(map(int, re.findall(r"ctxt_switches:(.*)", status)))
    return counters, metrics._request_counts["score_rows", 200] + sum(
        route == "score_rows" for route, _, _ in getattr(metrics, "_new_requests", ())
    )


def save_counters(instances, output_path):
    time.sleep(DELAY_S)
    before, score_count_before = read_counters(instances[0])
    time.sleep(DURATION_S)
    after, score_count = read_counters(instances[0])
    output_path.write_text(
        json.dumps([score_count - score_count_before, (after - before).tolist()])
    )


def install_reader(directory, member):
    instances, initialize = [], Metrics.__init__
    Metrics.__init__ = lambda self: (instances.append(self), initialize(self))[1]
    arguments = instances, directory / f"{member.id}.json"
    threading.Thread(target=save_counters, args=arguments, daemon=True).start()


def measure_tree(member_count):
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        hook = functools.partial(importlib.import_module("compare_trees").install_reader, directory)
        with mock.patch.object(host, "_create_learner_hook", return_value=hook):
            settings = BenchSettings(member_count, ROUND_COUNT, seed=7)
            host.run_locally(directory / "run", settings, lambda _: None)
        results = [json.loads(path.read_text()) for path in directory.glob("*.json")]
    results.sort()  # The learner with scoring load is last. The others get a few probes.
    probe_count, mean = results[0][0], np.mean([counters for _, counters in results[:-1]], axis=0)
    score_us = (results[-1][1] - mean)[:, 0].sum() / (results[-1][0] - probe_count)
    rows = zip(("total", *THREAD_NAMES), (mean.sum(0), *mean), strict=True)
    for name, row in rows:
        cpu_us, switch_count = row / (DURATION_S * ROUNDS_PER_S)
        print(f"{name} {cpu_us:.0f} us/{switch_count:.1f}", end=", ")
    print(f"score {score_us:.0f} us")


def compare_trees(member_count, trees):
    script_directory = Path(__file__).parent.resolve()
    processes = [
        subprocess.Popen(
            [sys.executable, __file__, member_count],
            env={**os.environ, "PYTHONPATH": f"{Path(tree).resolve()}:{script_directory}"},
            stdout=subprocess.PIPE,
            text=True,
        )
        for tree in trees
    ]
    for tree, process in zip(trees, processes, strict=True):
        print(tree, process.communicate()[0].strip())


if __name__ == "__main__":
    if sys.argv[2:]:
        compare_trees(sys.argv[1], sys.argv[2:])
    else:
        measure_tree(int(sys.argv[1]))
