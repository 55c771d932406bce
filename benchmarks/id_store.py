"""The id store after a long run at 1,500 transactions/s, of which 0.3% are reported.

Usage: python benchmarks/id_store.py replay|learner DAY_COUNT

`replay` applies the merge policy to the segments' layouts, and prints the peaks. `learner` also
writes the segments of the last day's end with random ids (15 GB from day 8 on), starts a real
learner on them with an empty page cache, and times it alternately with an empty learner.
"""

import os
import random
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np
from row_path import Feed

from meshwell.core.records import CHECKPOINT_DECODER
from meshwell.privacy.id_memory import DAY_S, FREEZE_ENTRY_COUNT
from meshwell.storage import BatchLog, LocalFileSystem, key_segments
from meshwell.storage.key_lookup import UNION_BITS_PER_KEY
from meshwell.storage.key_segments import MAX_KEY, Entries, KeySegment
from meshwell.storage.merge_policy import count_entries, select_merge_sources
from meshwell.storage.records import encode_record
from meshwell.storage.segments import SegmentDirectory
from meshwell_testbed.cluster import Cluster, ClusterSettings

FLUSHES_PER_DAY = 1_500 * DAY_S // FREEZE_ENTRY_COUNT
FLUSH_COUNTS = {7: FREEZE_ENTRY_COUNT, 60: FREEZE_ENTRY_COUNT * 3 // 1_000}  # by retention days
FLUSHES_PER_CHECKPOINT = 4  # Replaced segments stay on disk until then.
PART_ENTRY_COUNT, TIMED_BATCH_COUNT = 2**17, 100
SEGMENT_ID_RNG = random.Random(0)


def create_layout(expiry_day, day, entry_count):
    segment_id = SEGMENT_ID_RNG.getrandbits(56)
    layout = key_segments.create_layout(segment_id, expiry_day, day, entry_count)
    layout.entry_count = entry_count
    return layout


def count_disk_bytes(layout):
    return sum((shape.block_bytes + 4) * shape.block_count for shape in layout.list_shapes())


def replay_policy(day_count):
    layouts, peaks = [], np.zeros(4)
    totals = np.zeros(2)  # bytes on disk and in memory
    written_bytes = obsolete_bytes = 0

    def replace_layouts(old, new):
        nonlocal layouts, peaks, totals, written_bytes, obsolete_bytes
        for layout in new:
            written_bytes += (size := count_disk_bytes(layout))
            totals += size, layout.count_summary_bytes()
        layouts += new
        peaks = np.maximum(peaks, [*totals, len(layouts), count_entries(layouts)])
        for layout in old:
            layouts.remove(layout)
            obsolete_bytes += count_disk_bytes(layout)
            totals[1] -= layout.count_summary_bytes()

    for index in range(day_count * FLUSHES_PER_DAY):
        day = index // FLUSHES_PER_DAY
        if index % FLUSHES_PER_DAY == 0:
            replace_layouts([layout for layout in layouts if layout.expiry_day <= day], [])
        new = [create_layout(day + days + 1, day, count) for days, count in FLUSH_COUNTS.items()]
        replace_layouts([], new)
        while old := select_merge_sources(layouts, day, np.inf):
            flush_day = max(layout.flush_day for layout in old)
            replace_layouts(old, [create_layout(old[0].expiry_day, flush_day, count_entries(old))])
        if index % FLUSHES_PER_CHECKPOINT == 0:
            totals[0], obsolete_bytes = totals[0] - obsolete_bytes, 0
    small_layouts = [item for item in layouts if item.entry_count < key_segments.SMALL_ENTRY_COUNT]
    peaks[1] += count_entries(small_layouts) * UNION_BITS_PER_KEY / 8
    bytes_per_id = written_bytes / (day_count * FLUSHES_PER_DAY * FREEZE_ENTRY_COUNT)
    print(
        f"peaks: disk {peaks[0] / 1e9:.1f} GB, memory {peaks[1] / 1e9:.3f} GB, {peaks[2]:.0f} "
        f"segments, {peaks[3] / 1e6:.0f} million entries; {bytes_per_id:.0f} bytes written per id",
        flush=True,
    )
    return layouts


def generate_entries(entry_count, rng):
    for start in range(0, entry_count, PART_ENTRY_COUNT):
        count = min(PART_ENTRY_COUNT, entry_count - start)
        first_key, end_key = (MAX_KEY * index // entry_count for index in (start, start + count))
        keys = np.sort(rng.integers(first_key + 1, end_key, count, np.uint64))
        yield Entries(keys, np.full(count, 5, np.uint32))


def install_segments(data_directory, layouts, day_offset):
    file_system, rng, written = LocalFileSystem(), np.random.default_rng(0), []
    directory = SegmentDirectory(file_system, data_directory)
    for segment_id, source in enumerate(layouts):
        days = source.expiry_day + day_offset, source.flush_day + day_offset
        layout = key_segments.create_layout(segment_id, *days, source.entry_count)
        segment = KeySegment(directory, layout, print, source.entry_count)
        list(segment.write_entries(generate_entries(source.entry_count, rng)))
        for part in segment.parts:
            with directory.get_path(part.segment_id).open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        written.append(layout)
    with closing(BatchLog(file_system, data_directory)) as log:
        checkpoint = CHECKPOINT_DECODER.decode(log.recover_records()[0][1:])
        checkpoint.scheduler.ids.segments.extend(written)
        log.write_checkpoint(encode_record(checkpoint))


def measure_learner(layouts, day_count):
    settings = ClusterSettings(declared_rates=(1_500.0,) * 2)
    with tempfile.TemporaryDirectory() as name, Cluster(Path(name), settings) as cluster:
        cluster.start()
        cluster.wait_until_ready()
        cluster.kill([0])
        data_directory = cluster.members[0].data_directory
        install_segments(data_directory, layouts, int(time.time() // DAY_S) - day_count + 1)
        start_s = time.monotonic()
        cluster.start([0])
        cluster.wait_until_ready()
        print(f"{count_entries(layouts):,} ids: ready after {time.monotonic() - start_s:.1f} s")
        feeds = [Feed(member, 0) for member in cluster.members]
        time.sleep(5)  # for the union filter
        for _ in range(3):
            latencies_s = [[], []]
            for _ in range(TIMED_BATCH_COUNT):
                for feed, feed_latencies_s in zip(feeds, latencies_s, strict=True):
                    feed_latencies_s.append(feed.send_rows(300))
                    time.sleep(0.1)
            full_ms, empty_ms = 1e3 * np.percentile(latencies_s, [50, 95], axis=1).T
            print(
                f"ack p50 and p95: {full_ms.round(1)} ms, empty {empty_ms.round(1)} ms, "
                f"ratio of medians {full_ms[0] / empty_ms[0]:.2f}",
                flush=True,
            )
        process_directory = Path(f"/proc/{cluster.get_pid(0)}")
        memory_kb = (process_directory / "status").read_text().partition("VmRSS:")[2].split()[0]
        disk_bytes = sum(path.stat().st_size for path in data_directory.iterdir())
        print(
            f"resident {int(memory_kb) * 1_024 / 1e9:.2f} GB, disk {disk_bytes / 1e9:.1f} GB, "
            f"{len(os.listdir(process_directory / 'fd'))} descriptors"
        )


if __name__ == "__main__":
    final_layouts = replay_policy(int(sys.argv[2]))
    if sys.argv[1] == "learner":
        measure_learner(final_layouts, int(sys.argv[2]))
