"""Where a benchmark's time goes: `python benchmarks/time_profile.py DIRECTORY [BENCH_OPTION]...`.

It runs `meshwell bench` in the new DIRECTORY, observes the learners from outside, and prints JSON.
It needs `perf`, the permission to profile the kernel, and an otherwise idle machine.
"""

import collections
import json
import os
import random
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

import numpy as np
import psutil

from meshwell_testbed import records
from meshwell_testbed.bench import RECORD_DIRECTORY_NAME, load_run

SAMPLE_INTERVAL_S, PROFILE_HZ = 0.002, 9
QUANTILES = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1.0}
# The first category with a marker in a sample's kernel stack, or else in its innermost frame.
KERNEL_MARKERS = {
    "kernel: disk": ("fsync", "pwrite", "pread", "ext4_", "xfs_", "blk_", "filemap_write"),
    "kernel: network": ("tcp_", "sock_", "net_rx"),
    "kernel: page faults": ("page_fault", "madvise", "munmap", "brk"),
    "kernel: wake-ups and other": ("",),
}
USER_MARKERS = {
    "TLS and signatures": ("libssl", "libcrypto", "_ssl.", "cryptography"),
    "NumPy": ("numpy",),
    "interpreter": ("libpython", "bin/python"),
    "native modules": ("/native/",),
    "other libraries": ("",),
}


def summarize_values(values, scale=1.0):
    return {name: round(scale * np.quantile(values, q), 2) for name, q in QUANTILES.items()}


def compute_shares(counts):
    return {name: round(count / counts.total(), 4) for name, count in counts.most_common()}


def find_learners(bench_pid):
    """Return the member id of each learner's process id."""
    paths = {
        child.pid: Path(f"/proc/{child.pid}/fd/2").resolve()
        for child in psutil.Process(bench_pid).children(recursive=True)
        if child.name() != "heartbeat"  # It inherits its learner's log.
    }
    return {pid: path.parent.name for pid, path in paths.items() if path.name == "learner.log"}


def read_thread_files(pid, name):
    return [path.read_text() for path in Path(f"/proc/{pid}/task").glob(f"*/{name}")]


def read_schedule_times(pids):
    """Return the seconds that each process has run, and has waited for a core."""
    return 1e-9 * np.array(
        [
            np.array([t.split()[:2] for t in read_thread_files(pid, "schedstat")], float).sum(0)
            for pid in pids
        ]
    )


def sample_states(pids, end_time_s):
    """Return rows of a time, and whether a random learner has a runnable or a blocked thread."""
    samples = []
    while time.time() < end_time_s:
        texts = read_thread_files(random.choice(pids), "stat")
        states = {text.rpartition(") ")[2][0] for text in texts}
        samples.append((time.time(), "R" in states, "D" in states))
        time.sleep(SAMPLE_INTERVAL_S)
    return np.array(samples)


def classify_profile(path, pids):
    """Return the shares of all cores' time by user, and of the learners' CPU time by category."""
    command = ["perf", "script", "-i", path, "-F", "pid,ip,sym,dso", "--no-inline"]
    text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    users, categories = collections.Counter(), collections.Counter()
    for sample in text.strip().split("\n\n"):
        pid, *frames = sample.split("\n")
        if int(pid) not in pids:
            users["idle" if int(pid) == 0 else "test bed and kernel threads"] += 1
            continue
        users["learners"] += 1
        kernel_stack = "".join(frame for frame in frames if "[kernel." in frame)
        markers = KERNEL_MARKERS if kernel_stack else USER_MARKERS
        stack = kernel_stack or "".join(frames[:1])
        categories[next(c for c, parts in markers.items() if any(p in stack for p in parts))] += 1
    return compute_shares(users), compute_shares(categories)


def read_event_times(log_path):
    """Return the first time of each event, and of each state."""
    times_s = {}
    for event in map(json.loads, log_path.read_text().splitlines()):
        name = event["state"] if event["event"] == "state_changed" else event["event"]
        times_s.setdefault(name, datetime.fromisoformat(event["time"]).timestamp())
    return times_s


def read_requests(member_directory):
    """Return rows of a due time and a latency: of the batches, and of the scores."""
    batches, scores, due_times_s = [], [], []
    for entry in records.read_entries(member_directory):
        match entry:
            case records.BatchSent():
                due_times_s = [entry.due_s, *entry.merged_due_times_s]
            case records.BatchAcknowledged():
                batches += [(due_s, entry.time_s - due_s) for due_s in due_times_s]
            case records.ScoreReturned():
                scores.append((entry.due_s, entry.time_s - entry.due_s))
    return np.array(batches), np.reshape(scores, (-1, 2))


def describe_tail(batches, states):
    """Compare the slowest 1% of the acknowledgements with the rest: who had them, and when."""
    due_s, latencies_s = np.concatenate(batches).T
    is_slow = latencies_s > np.quantile(latencies_s, 0.99)
    members = np.repeat(np.arange(len(batches)), [len(rows) for rows in batches])
    seconds = (due_s - due_s.min()).astype(int)
    slow_counts = np.bincount(seconds[is_slow])
    worst_seconds = np.argsort(-slow_counts)[: len(slow_counts) // 20]
    is_worst = np.isin((states[:, 0] - due_s.min()).astype(int), worst_seconds)
    member_counts = np.sort(np.bincount(members[is_slow], minlength=len(batches)))[::-1]
    return {
        "share_at_worst_5_percent_of_members": member_counts[: len(batches) // 20].sum()
        / is_slow.sum(),
        "share_in_worst_5_percent_of_seconds": slow_counts[worst_seconds].sum() / is_slow.sum(),
        "worst_seconds": sorted(worst_seconds.tolist()),
        "runnable_and_blocked_in_those": states[is_worst, 1:].mean(0).round(4).tolist(),
        "runnable_and_blocked_in_others": states[~is_worst, 1:].mean(0).round(4).tolist(),
    }


def profile_bench(directory, options):
    directory.mkdir()
    start_time_s = time.time()
    command = [Path(sys.executable).with_name("meshwell"), "bench", "--json", *options]
    command += ["--directory", directory, "--report", directory / "report.html"]
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    for line in bench.stderr:
        if line.startswith("round 0 of"):
            break
        sys.stderr.write(line)
    run, learners = load_run(directory / RECORD_DIRECTORY_NAME), find_learners(bench.pid)
    end_time_s, pids = run.get_round_time(run.settings.round_count), list(learners)
    first_times_s, first_cpu, first_disk = (
        read_schedule_times(pids),
        psutil.cpu_times(),
        psutil.disk_io_counters(),
    )
    duration_s, profile_path = end_time_s - time.time(), directory / "perf.data"
    command = ["perf", "record", "-q", "-a", "-g", f"-F{PROFILE_HZ}", "-e", "cpu-clock"]
    with subprocess.Popen([*command, "-o", profile_path, "--", "sleep", str(duration_s)]):
        states = sample_states(pids, end_time_s)
        run_shares, queue_shares = (read_schedule_times(pids) - first_times_s).T / duration_s
        cpu, disk = psutil.cpu_times(), psutil.disk_io_counters()
    output, errors = bench.communicate()
    total_s = time.time() - start_time_s
    sys.stderr.write(errors)
    users, categories = classify_profile(profile_path, learners)
    events = [read_event_times(path) for path in directory.glob("members/*/learner.log")]
    requests = [read_requests(directory / RECORD_DIRECTORY_NAME / id) for id in learners.values()]
    batches, scores = zip(*requests, strict=True)
    phases = {
        name: [times_s[name] for times_s in events if name in times_s]
        for name in ("started", "link_opened", "active", "stopped")
    } | {"last_acknowledgement": [rows[-1].sum() for rows in batches]}
    return {
        "total_s": total_s,
        "genesis_s": run.genesis_time_s - start_time_s,
        "phase_end_s": {
            name: summarize_values(np.array(times_s) - start_time_s)
            for name, times_s in phases.items()
            if times_s
        },
        "ack_ms": summarize_values(np.concatenate(batches)[:, 1], 1e3),
        "score_ms": summarize_values(np.concatenate(scores)[:, 1], 1e3),
        "learner_percent_running": summarize_values(run_shares, 100),
        "learner_percent_waiting_for_core": summarize_values(queue_shares, 100),
        "learner_percent_blocked_on_disk": 100 * states[:, 2].mean(),
        "learner_percent_idle": 100 * (states[:, 1:].sum(1) == 0).mean(),
        "learner_cpu": categories,
        "cores": users,
        "stolen_core_share": (cpu.steal - first_cpu.steal) / duration_s / os.cpu_count(),
        "disk_mb_per_s": (disk.write_bytes - first_disk.write_bytes) / duration_s / 1e6,
        "disk_writes_per_s": (disk.write_count - first_disk.write_count) / duration_s,
        "slowest_acknowledgements": describe_tail(batches, states),
        "figures": json.loads(output),
    }


if __name__ == "__main__":
    print(json.dumps(profile_bench(Path(sys.argv[1]).resolve(), sys.argv[2:])))
