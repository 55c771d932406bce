"""CPU time and memory of one learner's core per batch, from submission to the mechanism.

Usage: python benchmarks/row_path.py live|export [ROW_COUNT]

`live` sends 300 rows per round with a delay of 5 s, and evicts the CPU's caches between rounds.
`export` sends a day of unsorted rows in batches of 10,000, then restarts and sends them again.
"""

import resource
import sys
import tempfile
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from meshwell.features import EncodedBatch
from meshwell.privacy import (
    LedgerRecord,
    RoundTime,
    RowScheduler,
    SchedulerState,
    SpendLedger,
    SystemRandomSource,
)
from meshwell.storage import LocalFileSystem
from meshwell.storage.segments import SegmentDirectory

START_S, FIELD_COUNT = 1.8e9, 17
CPU_TIMES_S = Counter()


@contextmanager
def measure_cpu(name):
    start_s = time.process_time()
    yield
    CPU_TIMES_S[name] += time.process_time() - start_s


def create_scheduler(directory, state):
    ledger = SpendLedger(LedgerRecord(fence_s=1), 1.5, 0.2)
    segments = SegmentDirectory(LocalFileSystem(), directory)
    scheduler = RowScheduler(state, ledger, segments, FIELD_COUNT, 2.0, SystemRandomSource())
    scheduler.set_delays([5.0] * 3)
    ledger.durable = LedgerRecord(watermarks_s=(1e10,) * 3)
    return scheduler


def create_rows(rng, times):
    indexes = np.zeros((len(times), FIELD_COUNT), np.uint16)
    ids = rng.integers(2**64, size=len(times), dtype=np.uint64)
    return EncodedBatch(indexes, np.zeros(len(times), np.uint8), ids, times)


def send_rows(scheduler, rows, time_s):
    with measure_cpu("assign"):
        batch = scheduler.assign_times(rows, "producer", False, time_s)
    with measure_cpu("look_up"):
        stored_values = scheduler.ids.create_reader()(batch.id_hashes)
    with measure_cpu("add"):
        scheduler.add_batch(batch, stored_values)
    with measure_cpu("take"):
        scheduler.take_due_rows(RoundTime(time_s, True, 1e6), True)
    with measure_cpu("segments"):
        while task := scheduler.create_task():
            task()()


def print_result(scheduler, directory, batch_count):
    times_us = {name: round(1e6 * time_s / batch_count) for name, time_s in CPU_TIMES_S.items()}
    CPU_TIMES_S.clear()
    disk_bytes = sum(path.stat().st_size for path in directory.iterdir())
    peak_kb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    print(f"{sum(times_us.values())} us per batch: {times_us}")
    print(f"disk {disk_bytes / 1e6:.0f} MB, peak RSS {peak_kb / 1e3:.0f} MB")
    print(scheduler.get_counts()["labelled"])


def remove_obsolete_segments(scheduler, directory):
    state, _ = scheduler.create_checkpoint()
    segment_ids = [shape.segment_id for shape in state.list_segments()]
    SegmentDirectory(LocalFileSystem(), directory).retain_segments(segment_ids)
    return state


def measure_live(directory, row_count):
    scheduler, rng = create_scheduler(directory, SchedulerState()), np.random.default_rng(0)
    other_data = np.zeros(8 << 20, np.uint8)
    for index in range(row_count // 300):
        time_s = START_S + 0.2 * index
        rows = create_rows(rng, time_s + np.linspace(-0.2, 0, 300))
        other_data += 1
        send_rows(scheduler, rows, time_s)
        if index % 600 == 599:
            remove_obsolete_segments(scheduler, directory)
    print_result(scheduler, directory, row_count // 300)


def measure_export(directory, row_count):
    state = SchedulerState()
    for _ in range(2):
        scheduler, rng = create_scheduler(directory, state), np.random.default_rng(0)
        for index in range(row_count // 10_000):
            send_rows(
                scheduler, create_rows(rng, START_S + rng.uniform(0, 86_400, 10_000)), START_S
            )
            if index % 16 == 15:
                remove_obsolete_segments(scheduler, directory)
        state = remove_obsolete_segments(scheduler, directory)
        print_result(scheduler, directory, row_count // 10_000)


if __name__ == "__main__":
    measure, default_count = {
        "live": (measure_live, 900_000),
        "export": (measure_export, 5_000_000),
    }[sys.argv[1]]
    with tempfile.TemporaryDirectory() as name:
        measure(Path(name), int(sys.argv[2]) if len(sys.argv) > 2 else default_count)
