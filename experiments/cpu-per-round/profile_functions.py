# Runs at commit 626a5fe (release 0.2.0).
"""User-mode microseconds per round by Python function, in a real cluster with cold caches.

    python experiments/cpu-per-round/profile_functions.py MEMBER_COUNT

Each function has its time in the interpreter, plus its time in the other libraries that it calls.
"""

import collections
import ctypes
import functools
import gc
import importlib
import json
import os
import subprocess
import sys
import sysconfig
import tempfile
import threading
import time
import types
from pathlib import Path
from unittest import mock

import numpy as np

from meshwell.testbed.bench import host
from meshwell.testbed.bench.settings import BenchSettings

PERIOD_NS, DELAY_S, DURATION_S, ROUNDS_PER_S = 500_000, 22, 20, 5
ROUND_COUNT = (DELAY_S + DURATION_S + 8) * ROUNDS_PER_S  # The learners must outlive the sampling.


def list_code_objects():
    gc.unfreeze()
    pending = [item.__code__ for item in gc.get_objects() if isinstance(item, types.FunctionType)]
    for code in pending:
        pending += [item for item in code.co_consts if isinstance(item, types.CodeType)]
    return {id(code): code for code in pending}


def save_samples(library, output_path):
    time.sleep(DELAY_S)
    library.clear_samples()
    time.sleep(DURATION_S)
    samples = np.zeros((1 << 16, 3), np.uint64)
    count = library.copy_samples(ctypes.c_void_p(samples.ctypes.data))
    time.sleep(3)  # The other learners finish sampling before this one uses the core.
    ranges = [
        [int(address, 16) for address in line.split()[0].split("-")]
        for line in Path("/proc/self/maps").read_text().splitlines()
        if "libpython" in line
    ]
    codes, rows = list_code_objects(), []
    for code_address, _, address in samples[:count].tolist():
        code = codes.get(code_address)
        name = f"{Path(code.co_filename).stem}:{code.co_qualname}" if code else "?"
        rows.append((name, any(start <= address < end for start, end in ranges)))
    output_path.write_text(json.dumps(rows))


def install_sampler(directory, member):
    if member.index % 2:
        return
    library = ctypes.PyDLL(directory / "sampler.so")
    output_path = directory / f"{member.id}.json"
    threading.Thread(target=save_samples, args=(library, output_path), daemon=True).start()
    run_thread = threading.Thread.run
    threading.Thread.run = lambda self: (library.start_sampling(PERIOD_NS), run_thread(self))
    library.start_sampling(PERIOD_NS)


def print_profile(directory):
    paths = list(directory.glob("*.json"))
    counts = collections.Counter(
        tuple(row) for path in paths for row in json.loads(path.read_text())
    )
    scale = PERIOD_NS / 1e3 / (len(paths) * DURATION_S * ROUNDS_PER_S)
    modules = collections.defaultdict(lambda: collections.defaultdict(lambda: np.zeros(2)))
    for (name, is_interpreter), count in counts.items():
        module, _, function = name.partition(":")
        modules[module][function][1 - is_interpreter] += count * scale
    print("total", np.rint(sum(sum(functions.values()) for functions in modules.values())))
    for module, functions in sorted(modules.items(), key=lambda item: -sum(item[1].values()).sum()):
        details = ", ".join(
            f"{name.split('.')[-1]} {times[0]:.0f}+{times[1]:.0f}"
            for name, times in sorted(functions.items(), key=lambda item: -item[1].sum())
            if times.sum() >= 2
        )
        print(module, np.rint(sum(functions.values())), details)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        source, include = Path(__file__).with_name("sampler.c"), sysconfig.get_path("include")
        flags = ["-O2", "-shared", "-fPIC", f"-I{include}", "-o", directory / "sampler.so"]
        subprocess.run(["cc", source, *flags], check=True)
        # The fork server is a new interpreter, which imports the hook by its module's name.
        os.environ["PYTHONPATH"] = str(source.parent.resolve())
        hook = functools.partial(
            importlib.import_module("profile_functions").install_sampler, directory
        )
        with mock.patch.object(host, "_create_learner_hook", return_value=hook):
            settings = BenchSettings(int(sys.argv[1]), ROUND_COUNT, seed=7)
            host.run_locally(directory / "run", settings, print)
        print_profile(directory)
