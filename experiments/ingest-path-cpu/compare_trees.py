# Runs at commit 626a5fe (release 0.2.0).
"""CPU of the ingest and scoring paths in several built source trees, in concurrent clusters.

    python experiments/ingest-path-cpu/compare_trees.py MEMBER_COUNT OLD/src NEW/src ...

The clusters share the cores and the seed, so machine load affects all of them alike. Callbacks are
median microseconds of CPU per call. Threads are microseconds and context switches per round.
"""

import collections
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

from meshwell.node import disk_writer
from meshwell.node.http_connection import HttpConnection
from meshwell.testbed.bench import host
from meshwell.testbed.bench.settings import BenchSettings

DELAY_S, DURATION_S, ROUND_COUNT, ROUNDS_PER_S = 16, 28, 215, 5
THREAD_NAMES = ("MainThread", "batch_log", "ledger", "other")


def read_thread_counters():
    counters = np.zeros((len(THREAD_NAMES), 2))
    for thread in threading.enumerate():
        if thread is not threading.current_thread():
            cpu_s = time.clock_gettime(time.pthread_getcpuclockid(thread.ident))
            # A fork leaves the main thread with its parent's `native_id`.
            task_id = os.getpid() if thread is threading.main_thread() else thread.native_id
            status = Path(f"/proc/self/task/{task_id}/status").read_text()
            index = THREAD_NAMES.index(thread.name) if thread.name in THREAD_NAMES else -1
            counters[index] += cpu_s * 1e6, sum(map(int, re.findall(r"ctxt_switches:(.*)", status)))
    return counters


def save_results(durations_ns, output_path):
    time.sleep(DELAY_S)
    durations_ns.clear()
    before = read_thread_counters()
    time.sleep(DURATION_S)
    counters = (read_thread_counters() - before) / (DURATION_S * ROUNDS_PER_S)
    output_path.write_text(json.dumps([dict(durations_ns), counters.tolist()]))


def time_method(owner, name, get_label, durations_ns):
    method = getattr(owner, name)

    def call_method(*arguments):
        start_ns = time.thread_time_ns()
        method(*arguments)
        duration_ns = time.thread_time_ns() - start_ns
        durations_ns[get_label(arguments[-1])].append(duration_ns)

    setattr(owner, name, call_method)


def install_timers(directory, member):
    durations_ns = collections.defaultdict(list)
    time_method(HttpConnection, "data_received", lambda data: repr(data[:3]), durations_ns)
    writer_type = getattr(disk_writer, "LaneWriter", disk_writer.DiskWriter)
    time_method(writer_type, "_complete_write", lambda _: "complete", durations_ns)
    arguments = durations_ns, directory / f"{member.id}.json"
    threading.Thread(target=save_results, args=arguments, daemon=True).start()


def measure_tree(member_count):
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        hook = functools.partial(importlib.import_module("compare_trees").install_timers, directory)
        with mock.patch.object(host, "_create_learner_hook", return_value=hook):
            settings = BenchSettings(member_count, ROUND_COUNT, seed=7)
            host.run_locally(directory / "run", settings, lambda _: None)
        results = [json.loads(path.read_text()) for path in sorted(directory.glob("*.json"))]
    for name, label in (("request", "b'PUT'"), ("completion", "complete"), ("score", "b'POS'")):
        durations_ns = [value for durations, _ in results for value in durations.get(label, ())]
        print(f"{name} {np.median(durations_ns) / 1e3:.0f}", end=", ")
    means = np.mean([counters for _, counters in results[1:]], axis=0)  # without scoring load
    rows = zip(("total", *THREAD_NAMES), (means.sum(0), *means), strict=True)
    print(", ".join(f"{name} {cpu_us:.0f}/{count:.1f}" for name, (cpu_us, count) in rows))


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
