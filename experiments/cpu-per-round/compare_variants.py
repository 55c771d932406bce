# Runs at commit 626a5fe (release 0.2.0).
"""CPU per round of process-level variants, side by side in one cluster.

    python experiments/cpu-per-round/compare_variants.py MEMBER_COUNT VARIANT...

Members take the variants in rotation, so all of them see the same load on the machine.
"""

import ctypes
import functools
import importlib
import json
import os
import sys
import tempfile
import threading
import time
from pathlib import Path
from unittest import mock

import numpy as np
import psutil

from meshwell.node import prefetch, sender
from meshwell.testbed.bench import host
from meshwell.testbed.bench.settings import BenchSettings

DELAY_S, DURATION_S, ROUNDS_PER_S = 65, 16, 5
ROUND_COUNT = (DELAY_S + DURATION_S + 8) * ROUNDS_PER_S  # The learners must outlive the timing.
HUGE_PAGE_BYTES, MADV_HUGEPAGE, MADV_COLLAPSE = 2 << 20, 14, 25


def keep_defaults():
    pass


def enable_prefetching():
    """`install_variant` makes this variant record early. The others end before they record."""


def send_back_to_back():
    sender.draw_offsets_s = lambda count, _: [0.0] * count


def collapse_heap():
    """Back every private writable mapping with huge pages, at any cost in memory."""
    for line in Path("/proc/self/maps").read_text().splitlines():
        addresses, permissions, *_, name = line.split()
        if permissions == "rw-p" and name in ("0", "[heap]"):
            start, end = (int(address, 16) for address in addresses.split("-"))
            for address in range(start + -start % HUGE_PAGE_BYTES, end, HUGE_PAGE_BYTES):
                arguments = ctypes.c_void_p(address), ctypes.c_size_t(HUGE_PAGE_BYTES)
                ctypes.CDLL(None).madvise(*arguments, MADV_COLLAPSE)


def pin_to_core():
    cores = sorted(os.sched_getaffinity(0))
    for thread in threading.enumerate():
        os.sched_setaffinity(thread.native_id, {cores[os.getpid() % len(cores)]})


def use_batch_scheduling():
    for thread in threading.enumerate():
        os.sched_setscheduler(thread.native_id, os.SCHED_BATCH, os.sched_param(0))


def measure_variant(name, output_path):
    time.sleep(DELAY_S - 5)
    globals()[name]()
    time.sleep(5)
    start_s = time.process_time()
    time.sleep(DURATION_S)
    cpu_ms = 1e3 * (time.process_time() - start_s) / (DURATION_S * ROUNDS_PER_S)
    time.sleep(2)
    output_path.write_text(json.dumps([cpu_ms, psutil.Process().memory_full_info().pss / 1e6]))


def install_variant(directory, names, member):
    name = names[member.index % len(names)]
    if name == "enable_prefetching":
        prefetch.FIRST_INTERVAL_CALLS, prefetch.INTERVAL_GROWTH = 70, 100
    else:
        prefetch.FIRST_INTERVAL_CALLS = 10 * ROUND_COUNT
    arguments = name, directory / f"{name}-{member.id}.json"
    threading.Thread(target=measure_variant, args=arguments, daemon=True).start()


if __name__ == "__main__":
    # The fork server is a new interpreter, which imports the hook by its module's name.
    os.environ["PYTHONPATH"] = str(Path(__file__).parent.resolve())
    module, names = importlib.import_module("compare_variants"), sys.argv[2:]
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        hook = functools.partial(module.install_variant, directory, names)
        with mock.patch.object(host, "_create_learner_hook", return_value=hook):
            settings = BenchSettings(int(sys.argv[1]), ROUND_COUNT, seed=7)
            host.run_locally(directory / "run", settings, lambda _: None)
        for name in names:
            rows = [json.loads(path.read_text()) for path in directory.glob(f"{name}-*.json")]
            print(name, "median CPU ms and PSS MB:", np.median(rows, axis=0).round(2))
