"""CPU time of one durable 16 kB append per 200 ms, with nothing else. See journal/watermark.md."""

import mmap
import os
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor

APPEND_COUNT, APPEND_BYTES = 250, 16_384


def measure_appends(variant):
    with tempfile.NamedTemporaryFile() as file:
        file.write(bytes((APPEND_COUNT + 1) * APPEND_BYTES))
        file.flush()
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED * (variant == "direct"))
        descriptor = os.open(file.name, os.O_RDWR | (os.O_DIRECT if variant == "direct" else 0))
        data, times_us = mmap.mmap(-1, APPEND_BYTES), []
        for index in range(1, APPEND_COUNT + 1):
            start_s = time.thread_time()
            time.sleep(0.2)
            if variant != "sleep only":
                os.pwrite(descriptor, data, index * APPEND_BYTES)
                os.fdatasync(descriptor)
            if variant == "confirmed offset":
                os.pwrite(descriptor, bytes(8), 16)
            times_us.append(1e6 * (time.thread_time() - start_s))
        os.close(descriptor)
    return f"{variant}: {statistics.mean(times_us):.0f} us"


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as executor:
        variants = ["sleep only", "buffered", "confirmed offset", "direct"]
        print(*executor.map(measure_appends, variants), sep="\n")
