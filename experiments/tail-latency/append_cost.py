"""CPU time and latency of one durable 4.5 kB append, at five appends per second and process.

Usage: python append_cost.py DIRECTORY PROCESS_COUNT. All variants run at the same time.
"""

import mmap
import multiprocessing
import os
import random
import sys
import tempfile
import time

import numpy as np

RECORD_BYTES, BLOCK_BYTES, APPEND_COUNT = 4_500, 4_096, 50
FILE_BYTES = 256 * 1024
VARIANTS = {
    "zeros, write and fdatasync": 0,
    "zeros, O_DSYNC": os.O_DSYNC,
    "zeros, O_DSYNC and O_DIRECT": os.O_DSYNC | os.O_DIRECT,
    "fallocate, O_DSYNC and O_DIRECT": os.O_DSYNC | os.O_DIRECT,
}


def measure_appends(name, path):
    buffer = memoryview(mmap.mmap(-1, FILE_BYTES, mmap.MAP_PRIVATE))
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | VARIANTS[name])
    if name.startswith("fallocate"):
        os.posix_fallocate(descriptor, 0, FILE_BYTES)
    else:
        os.write(descriptor, buffer)
    os.fsync(descriptor)
    buffer[:] = os.urandom(FILE_BYTES)
    time.sleep(1 + random.SystemRandom().random())
    samples = []
    for start in range(0, APPEND_COUNT * RECORD_BYTES, RECORD_BYTES):
        end = start + RECORD_BYTES
        if VARIANTS[name] & os.O_DIRECT:
            start, end = start - start % BLOCK_BYTES, end + -end % BLOCK_BYTES
        time.sleep(0.2)
        cpu_s, time_s = time.thread_time(), time.monotonic()
        os.pwrite(descriptor, buffer[start:end], start)
        if not VARIANTS[name]:
            os.fdatasync(descriptor)
        samples.append((time.thread_time() - cpu_s, time.monotonic() - time_s))
    return samples


if __name__ == "__main__":
    names = list(VARIANTS) * (int(sys.argv[2]) // len(VARIANTS))
    with (
        tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory,
        multiprocessing.Pool(len(names)) as pool,
    ):
        tasks = [(name, f"{directory}/{index}") for index, name in enumerate(names)]
        results = 1e6 * np.array(pool.starmap(measure_appends, tasks, chunksize=1))
    for index, name in enumerate(VARIANTS):
        cpu_us, latency_us = results[index :: len(VARIANTS)].reshape(-1, 2).T
        print(f"{name}: CPU {cpu_us.mean():.0f} us, median latency {np.median(latency_us):.0f} us")
