"""Times the row path inside real learners. `measure_daemons.py` puts this on PYTHONPATH."""

import json
import os
import pkgutil
import threading
import time
from collections import Counter
from pathlib import Path

FIRST_ROUND = 60
METHODS = {
    "core.learner:Learner": "submit_batch complete_write run_round _admit_rows",
    "core.peers:Peers": "start_round create_frames",
    "core.learner:SharedModel": "run_round add_rows",
    "core.learner:LocalModel": "learn_rows",
    "node.api": "_send_batch_result",
    "node.disk_writer:QueueWriter": "_complete_write start_write",
} | json.loads(os.environ.get("PROFILE_METHODS", "{}"))
self_times_ns, stacks, samples = Counter(), {}, []


def wrap_function(function, name):
    def run_timed(*arguments, **keywords):
        stack = stacks.setdefault(threading.get_ident(), [0])
        stack.append(0)
        start_ns = time.thread_time_ns()
        try:
            return function(*arguments, **keywords)
        finally:
            duration_ns = time.thread_time_ns() - start_ns
            self_times_ns[name] += duration_ns - stack.pop()
            stack[-1] += duration_ns

    return run_timed


def wrap_round(function):
    def run_round(learner, now):
        self_times_ns["rounds"] += 1
        if self_times_ns["rounds"] >= FIRST_ROUND and self_times_ns["rounds"] % 20 == 0:
            sample = Counter(self_times_ns, process=time.process_time_ns())
            for thread in threading.enumerate():
                clock = time.pthread_getcpuclockid(thread.ident)
                sample[f"thread {thread.name}"] = time.clock_gettime_ns(clock)
            samples.append(sample)
            path = Path(os.environ["PROFILE_DIRECTORY"]) / f"{os.getpid()}.json"
            path.write_text(json.dumps(sample - samples[0]))
        return function(learner, now)

    return run_round


for owner_name, names in METHODS.items():
    owner = pkgutil.resolve_name(f"meshwell.{owner_name}")
    for name in names.split():
        label = f"{owner_name.split(':')[-1]}.{name}"
        setattr(owner, name, wrap_function(getattr(owner, name), label))
learner_class = pkgutil.resolve_name("meshwell.core:Learner")
learner_class.run_round = wrap_round(learner_class.run_round)
