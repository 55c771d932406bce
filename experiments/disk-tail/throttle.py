"""The writeback throttle under a lack of CPU time: `python throttle.py DIRECTORY BUSY_CORES MODE`.

1,000 processes each append to a log five times a second, beside others that use BUSY_CORES in
bursts. One write of 100 MB starts a queue. MODE may contain "direct" and "slice".
"""

import ctypes
import mmap
import os
import platform
import random
import struct
import sys
import time
from pathlib import Path

import numpy as np

WRITER_COUNT, BUSY_COUNT, ROUND_COUNT, INTERVAL_S, BURST_S = 1_000, 60, 40, 0.2, 0.004
SYS_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}[platform.machine()]


def use_cpu(busy_core_count, end_s):
    while time.time() < end_s:
        burst_end_s = time.thread_time() + BURST_S
        while time.thread_time() < burst_end_s:
            pass
        time.sleep(random.expovariate(1 / (BURST_S * (BUSY_COUNT / busy_core_count - 1))))


def append_frames(path, mode, due_s, latencies_s):
    """A late append covers all rounds that are due."""
    if "slice" in mode:
        attributes = struct.pack("IIQiIQQQ", 48, 0, 0, 0, 0, 100_000, 0, 0)
        ctypes.CDLL(None).syscall(SYS_SCHED_SETATTR, 0, attributes, 0)
    descriptor = os.open(path, os.O_RDWR | os.O_DIRECT * ("direct" in mode))
    frame, header, index = mmap.mmap(-1, 8_192), mmap.mmap(-1, 4_096), 0
    while index < ROUND_COUNT:
        time.sleep(max(0, due_s - time.time()))
        start_s = time.time()
        os.pwrite(descriptor, frame, len(frame) * (1 + index % 30))
        os.fdatasync(descriptor)
        os.pwrite(descriptor, header, 0)
        while due_s <= start_s and index < ROUND_COUNT:
            latencies_s[index], index, due_s = time.time() - due_s, index + 1, due_s + INTERVAL_S


def write_file(path, byte_count):
    with path.open("wb") as file:
        file.write(bytes(byte_count))
        os.fsync(file.fileno())


def measure_latencies(directory, busy_core_count, mode):
    paths = [directory / f"{index}/log" for index in range(WRITER_COUNT)]
    for path in paths:
        if not path.exists():
            path.parent.mkdir()
            for index in range(20):  # so that no two logs share a block of inodes
                path.with_name(str(index)).touch()
            write_file(path, 1 << 18)
    latencies_s = np.ndarray(
        (WRITER_COUNT, ROUND_COUNT), buffer=mmap.mmap(-1, 8 * WRITER_COUNT * ROUND_COUNT)
    )
    start_s = time.time() + 4
    end_s = start_s + ROUND_COUNT * INTERVAL_S
    for index in range(WRITER_COUNT + BUSY_COUNT):
        if os.fork() == 0:
            due_s = start_s + INTERVAL_S * (index % WRITER_COUNT) / WRITER_COUNT
            time.sleep(max(0, due_s - time.time()))
            if index < WRITER_COUNT:
                append_frames(paths[index], mode, due_s, latencies_s[index])
            else:
                use_cpu(busy_core_count, end_s)
            time.sleep(max(0, end_s + 1 - time.time()))
            os._exit(0)
    time.sleep(start_s + 1 - time.time())
    write_file(directory / "burst", 100 << 20)
    for _ in range(WRITER_COUNT + BUSY_COUNT):
        os.wait()
    return latencies_s


if __name__ == "__main__":
    latencies_s = measure_latencies(Path(sys.argv[1]), float(sys.argv[2]), sys.argv[3])
    print(sys.argv[3], "p50, p99 in ms:", np.quantile(1e3 * latencies_s, [0.5, 0.99]).round())
