"""The cost of the transaction store, with the default features.

Usage: python benchmarks/transaction_store.py ROWS_PER_S HOUR_COUNT

It feeds the join one batch per 200 ms, or per row if that is rarer, and takes a checkpoint every
two minutes. It then looks up stored and absent ids, in the page cache.
"""

import sys
import tempfile
import time
from itertools import count
from pathlib import Path

import numpy as np

from meshwell.core.records import BatchRecord
from meshwell.core.report_join import JoinState, ReportJoin
from meshwell.features import BENCHMARK_FEATURES, EncodedBatch, LabelCode
from meshwell.storage import LocalFileSystem
from meshwell.storage.segments import SegmentDirectory

START_S, CHECKPOINT_INTERVAL_S = 20_000 * 86_400, 120
FIELD_COUNT = len(BENCHMARK_FEATURES.field_sizes)


def count_written_bytes():
    return int(Path("/proc/self/io").read_text().split()[3])


def create_rows(id_hashes, label, time_s):
    indexes = np.zeros((len(id_hashes), FIELD_COUNT), np.uint16)
    labels, times_s = np.full(len(id_hashes), label, np.uint8), np.full(len(id_hashes), time_s)
    return EncodedBatch(indexes, labels, id_hashes, times_s).pack_columns()


def time_lookup(join, id_hashes):
    """Return the seconds on the segments' thread and on the event loop, and the joined count."""
    reports, start_s = create_rows(id_hashes, LabelCode.FRAUD_REPORT, 2e9), time.perf_counter()
    search = join.start_search(reports)
    task_start_s = time.perf_counter()
    join.store.create_search_task(search)()()
    task_s = time.perf_counter() - task_start_s
    result = join.join_reports(reports, search, False, "", 2e9)
    return task_s, time.perf_counter() - start_s - task_s, result.rows.row_count


def run_benchmark(path, rate, hour_count):
    directory, rng = SegmentDirectory(LocalFileSystem(), path), np.random.default_rng(0)
    join = ReportJoin(JoinState(0.0), directory, FIELD_COUNT, count(1).__next__, 120, True, 0.0)
    batch_row_count = max(1, round(rate / 5))
    interval_s, row_count, stored_ids = batch_row_count / rate, 0, []
    add_s = task_s = checkpoint_bytes = 0
    start_bytes, checkpoint_s = count_written_bytes(), 0.0
    for offset_s in np.arange(0, 3_600 * hour_count, interval_s).tolist():
        id_hashes = rng.integers(1, 2**64, batch_row_count, np.uint64)
        rows = create_rows(id_hashes, LabelCode.TRANSACTION, START_S + offset_s)
        record = BatchRecord("", 0, None, b"", b"", b"", b"", rows.event_times)
        record.arrival_s, start_s = START_S + offset_s, time.process_time()
        join.add_transactions(rows, rows.labels, bytes(batch_row_count), record, None)
        add_s, start_s = add_s + time.process_time() - start_s, time.process_time()
        row_count += batch_row_count
        if offset_s >= checkpoint_s:
            state, obsolete_ids = join.create_checkpoint()
            checkpoint_bytes += len(state.store.new_rows)
            checkpoint_s += CHECKPOINT_INTERVAL_S
            stored_ids += id_hashes[:100].tolist()
            for segment_id in obsolete_ids:
                directory.remove_segment(segment_id)
        while task := join.create_write_task():
            task()()
        task_s += time.process_time() - start_s
    state, obsolete_ids = join.create_checkpoint()
    for segment_id in obsolete_ids:
        directory.remove_segment(segment_id)
    disk_bytes = sum(item.stat().st_size for item in path.iterdir())
    print(
        f"{row_count} rows in {len(state.store.segments)} segments. Per row: "
        f"{disk_bytes / row_count:.0f} B on disk, "
        f"{(count_written_bytes() - start_bytes) / row_count:.0f} B written to segments, "
        f"{checkpoint_bytes / row_count:.0f} B to checkpoints, {1e6 * add_s / row_count:.2f} us of "
        f"CPU to add, {1e6 * task_s / row_count:.2f} us to flush and merge"
    )
    for id_count in (1, 1_000):
        for name, ids in (("stored", stored_ids), ("absent", rng.integers(1, 2**63, 10**4))):
            ids = np.array(ids, np.uint64)
            runs = [time_lookup(join, rng.choice(ids, id_count)) for _ in range(21)]
            search_s, loop_s, joined_count = np.median(runs, axis=0)
            print(
                f"{id_count} {name} ids: {1e3 * search_s:.2f} ms to search, "
                f"{1e3 * loop_s:.2f} ms on the event loop, {joined_count:.0f} joined"
            )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        run_benchmark(Path(name), float(sys.argv[1]), float(sys.argv[2]))
