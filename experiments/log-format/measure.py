"""Compare the batch log's append with a plain append, and time recovery. Argument: a directory."""

import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

from meshwell.storage import BatchLog, Ledger, LocalFileSystem

RECORD = os.urandom(10_000)
APPEND_COUNT = 800


def time_calls(name, function, call_count):
    durations_s, start_cpu_s = [], time.process_time()
    for _ in range(call_count):
        start_s = time.perf_counter()
        function()
        durations_s.append(time.perf_counter() - start_s)
    cpu_us = (time.process_time() - start_cpu_s) / call_count * 1e6
    print(f"{name}: {cpu_us:.0f} us CPU, median {statistics.median(durations_s) * 1e6:.0f} us")


def measure_logs(directory):
    file_system = LocalFileSystem()
    descriptor = os.open(directory / "plain", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    log = BatchLog(file_system, directory)
    log.recover_records()
    for _ in range(3):
        log.write_checkpoint(bytes(400_000))
        time_calls(
            "plain append",
            lambda: (os.write(descriptor, RECORD), os.fdatasync(descriptor)),
            APPEND_COUNT,
        )
        time_calls("batch log", lambda: log.append([RECORD]), APPEND_COUNT)
    time_calls(
        "recover 8 MB", lambda: list(BatchLog(file_system, directory).recover_records()[1]), 5
    )
    time_calls("1.5 MB append", lambda: log.append([RECORD] * 150), 20)
    ledger = Ledger(file_system, directory)
    for _ in range(3):
        time_calls("ledger append", lambda: ledger.append(bytes(100)), 2_000)
        time_calls(f"open {ledger.record_count} records", lambda: Ledger(file_system, directory), 5)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as temporary_directory:
        measure_logs(Path(temporary_directory))
