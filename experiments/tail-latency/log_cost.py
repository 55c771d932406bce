"""CPU time of `BatchLog.append` for 4.5 kB, at five appends per second and process.

Usage: python log_cost.py DIRECTORY PROCESS_COUNT. Run it in two checkouts at the same time.
"""

import multiprocessing
import os
import random
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from meshwell.storage import BatchLog, LocalFileSystem


def measure_appends(_):
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
        log, record = BatchLog(LocalFileSystem(), Path(directory)), os.urandom(4_500)
        log.recover_records()
        log.write_checkpoint(bytes(300_000))
        time.sleep(1 + random.SystemRandom().random())
        samples = []
        for _ in range(75):
            time.sleep(0.2)
            start_s = time.thread_time()
            log.append([record])
            samples.append(time.thread_time() - start_s)
        return samples


if __name__ == "__main__":
    with multiprocessing.Pool(int(sys.argv[2])) as pool:
        cpu_us = 1e6 * np.array(pool.map(measure_appends, range(int(sys.argv[2])), chunksize=1))
    print(f"mean {cpu_us.mean():.0f} us, median {np.median(cpu_us):.0f} us")
