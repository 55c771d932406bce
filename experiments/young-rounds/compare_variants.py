"""CPU time, page faults and memory of variants that share one alliance, and so one workload.

    python compare_variants.py MEMBER_COUNT SEED control: huge:GLIBC_TUNABLES=glibc.malloc.hugetlb=1

Each variant is a name and its environment. `PYTHONPATH` selects another tree, `PYTHON` another
interpreter, and `PRELUDE` is code that precedes the learner. Run it in this directory.
"""

import functools
import importlib
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from meshwell_testbed.bench import host, sampling
from meshwell_testbed.bench.monitor import SCORING_MEMBER_STRIDE
from meshwell_testbed.bench.settings import BenchSettings
from meshwell_testbed.cluster import Cluster

ROUND_COUNT = 300
LEARNER_CODE = """
import pathlib, sys
from meshwell.node import run_learner
run_learner(pathlib.Path(sys.argv[1]))
"""


def exec_variant(environments, member):
    environment = os.environ | environments[member.index % len(environments)]
    python = environment.get("PYTHON", sys.executable)
    code = environment.get("PRELUDE", "") + LEARNER_CODE
    os.execve(python, [python, "-c", code, str(member.config)], environment)


def read_usage(pid):
    fault_count = int(Path(f"/proc/{pid}/stat").read_text().split()[9])
    return 1e6 * sampling._read_cpu_s(pid), fault_count, psutil.Process(pid).memory_info().rss


def sample_usage(cluster):
    samples = []
    for round_number in 0, ROUND_COUNT // 2, ROUND_COUNT:
        time.sleep(max(0, cluster.genesis_time_s + round_number / 5 - time.time()))
        samples.append([read_usage(cluster.get_pid(item.index)) for item in cluster.members])
    return np.array(samples)


def print_usage(names, samples, rates):
    """A regression removes the effect of each member's rate."""
    indexes = np.arange(len(rates))
    inputs = np.c_[np.eye(len(names))[indexes % len(names)], rates / rates.mean() - 1]
    outputs = np.c_[(samples[-1] - samples[0])[:, :2] / ROUND_COUNT, samples[1:, :, 2].mean(0)]
    is_used = indexes % SCORING_MEMBER_STRIDE > 0
    means = np.linalg.lstsq(inputs[is_used], outputs[is_used])[0]
    for name, (cpu_us, fault_count, rss_bytes) in zip(names, means, strict=False):
        print(f"{name}: {cpu_us:.0f} us, {fault_count:.1f} faults, {rss_bytes / 2**20:.1f} MB")


if __name__ == "__main__":
    member_count, seed = map(int, sys.argv[1:3])
    variants = dict(argument.split(":", 1) for argument in sys.argv[3:])
    environments = [dict(x.split("=", 1) for x in y.split(",") if x) for y in variants.values()]
    os.environ["PYTHONPATH"] = str(Path(__file__).parent)  # The fork server imports the hook.
    hook = functools.partial(importlib.import_module("compare_variants").exec_variant, environments)
    host._open_cluster = lambda path, _, settings, index: Cluster(path, settings, index, hook)
    settings = BenchSettings(member_count, round_count=ROUND_COUNT, seed=seed, epsilon=14.0)
    cluster_settings = host.create_cluster_settings(settings, None, 8 + 0.3 * member_count)
    with (
        tempfile.TemporaryDirectory() as directory,
        host.prepare_run(Path(directory), settings, cluster_settings) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        samples = executor.submit(sample_usage, cluster)
        host._HostRun(cluster, Path(directory, "record"), print).execute_run(is_resumable=False)
    print_usage(variants, samples.result(), settings.create_workload().rates)
