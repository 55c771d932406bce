# Runs at commit 626a5fe (release 0.2.0).
"""Run `meshwell bench` and print its latencies, and the machine's load, for each time window.

Usage: python timeline.py WINDOW_S BENCH_OPTION...

Columns: p99 of the acknowledgement latency at undisturbed members, of the load generator's send
lag, and of scoring (ms); busy and stolen cores; page faults, disk writes and disk flushes
(thousands per second); MB written per second; mean time per disk write (ms); link ends opened.
"""

import collections
import datetime
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from meshwell.testbed.bench.member_record import load_member_record
from meshwell.testbed.bench.settings import load_run
from meshwell.testbed.records import LOG_FILE_NAME, BatchEvent, get_snapshot_path

FIGURE_NAMES = """cpu_ms_per_round rounds_on_time ack_p50_ms ack_p99_ms survivor_ack_p99_ms
    score_p99_ms restart_ack_max_s start_s pss_mb violations"""


def sample_machine():
    cpu = np.array(Path("/proc/stat").read_text().split()[1:9], float) / 100
    disk = np.array(Path("/sys/block/vda/stat").read_text().split(), float)
    fault_count = int(re.search(r"pgfault (\d+)", Path("/proc/vmstat").read_text())[1])
    busy_s = cpu[[0, 1, 2, 5, 6]].sum()
    counts = fault_count / 1e3, disk[4] / 1e3, disk[15] / 1e3
    return time.time(), busy_s, cpu[7], *counts, disk[6] * 512e-6, disk[7] / 1e3


def list_latencies(record):
    """Return rows of (due time, acknowledgement latency, send lag)."""
    acknowledged = record.select_batches(BatchEvent.ACKNOWLEDGED)
    sent = record.select_batches(BatchEvent.SENT)[: len(acknowledged)]
    sendable_s = np.maximum(sent["due_s"], [0, *acknowledged["time_s"][:-1]])
    return np.c_[sent["due_s"], acknowledged["time_s"] - sent["due_s"], sent["time_s"] - sendable_s]


def list_link_times(record):
    """Return the Unix time at which each of the member's links opened."""
    lines = (record.directory / LOG_FILE_NAME).read_text().splitlines()
    events = [json.loads(line) for line in lines if '"link_opened"' in line]
    return [datetime.datetime.fromisoformat(event["time"]).timestamp() for event in events]


def format_p99(times_s, values_s, start_s, end_s):
    selected = values_s[(times_s >= start_s) & (times_s < end_s)]
    return f"{1e3 * np.quantile(selected, 0.99):.0f}" if len(selected) else "-"


def print_windows(run, records, samples, window_s):
    link_times_s = np.concatenate([list_link_times(record) for record in records])
    records = [record for record in records if not record.is_disturbed]
    batches = np.concatenate([list_latencies(record) for record in records])
    scores = np.concatenate([record.scores for record in records])
    print("t ack lag score|busy steal faults|writes flushes MB ms|links")
    for offset_s in np.arange(0, run.settings.round_count / 5, window_s):
        window = run.genesis_time_s + offset_s + np.array([0, window_s])
        rates = [np.diff(np.interp(window, samples[:, 0], item))[0] for item in samples.T[1:]]
        busy, steal, faults, writes, flushes, size, wait = np.array(rates) / window_s
        print(
            f"{offset_s:g}",
            format_p99(batches[:, 0], batches[:, 1], *window),
            format_p99(batches[:, 0], batches[:, 2], *window),
            format_p99(scores["due_s"], scores["time_s"] - scores["due_s"], *window)
            + f"|{busy:.0f} {steal:.1f} {faults:.0f}|{writes:.0f} {flushes:.0f} {size:.0f}",
            f"{wait / max(writes, 1e-9) / 1e3:.1f}|{np.histogram(link_times_s, window)[0][0]}",
        )


def print_restarts(run, records):
    """Print the seconds after genesis of each restart, and of the events after the last one."""
    restarted = [record for record in records if len(record.starts) > 1]
    if not restarted:
        return
    print("restarts", [round(item.time_s - run.genesis_time_s, 1) for item in restarted[0].starts])
    first_times_s = collections.defaultdict(list)
    for record in restarted:
        observations = [
            item for item in record.observations if item.request_time_s > record.starts[-1].time_s
        ]
        for name, items in [
            ("answers", observations),
            ("active", [item for item in observations if item.status.state == "active"]),
            ("snapshot", [item for item in observations if item.snapshot_round is not None]),
        ]:
            first_times_s[name].append(items[0].response_time_s if items else np.inf)
    for name, times_s in first_times_s.items():
        print(name, np.sort(times_s)[[0, len(times_s) // 2, -1]].round(1) - run.genesis_time_s)
    print(
        "missing snapshots",
        {
            item: sum(not get_snapshot_path(record.directory, item).exists() for record in records)
            for item in run.settings.list_snapshot_rounds()[-6:]
        },
    )


def main():
    np.set_printoptions(precision=1, suppress=True)
    with tempfile.TemporaryDirectory() as directory:
        command = [sys.executable, "-m", "meshwell", "bench", *sys.argv[2:], "--json"]
        options = ["--directory", f"{directory}/run", "--report", f"{directory}/report.html"]
        samples = []
        with subprocess.Popen([*command, *options], stdout=subprocess.PIPE) as process:
            while process.poll() is None:
                samples.append(sample_machine())
                time.sleep(0.1)
            figures = json.load(process.stdout)
        record_directory = Path(directory, "run", "record")
        run = load_run(record_directory)
        records = [
            load_member_record(index, record_directory / member_id)
            for index, member_id in enumerate(run.member_ids)
        ]
        print_windows(run, records, np.array(samples), float(sys.argv[1]))
        print_restarts(run, records)
        print(*(f"{name}={figures[name] or 0:.5g}" for name in FIGURE_NAMES.split()))


if __name__ == "__main__":
    main()
