"""Reads the learners' CPU time, memory and disk writes from the kernel."""

import contextlib
import ctypes
import os
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np
import psutil

from meshwell.learning.schedule import CYCLE_ROUND_COUNT
from meshwell_testbed import records
from meshwell_testbed.bench.settings import Run

STEP_SAMPLE_MEMBER_COUNT = 32  # per host
STEP_SAMPLE_LEAD_ROUNDS = 0.05  # Each round's deadline is in the first 70% of the round.
SECTOR_BYTES = 512

_LIBC = ctypes.CDLL(None)


def sample_cpu(process: psutil.Process, device_bytes: int) -> records.CpuSampled:
    return records.CpuSampled(time.time(), sum(process.cpu_times()[:2]), device_bytes)


def read_pss(process: psutil.Process) -> int:
    return int(process.memory_full_info().pss)


def read_device_bytes(directory: Path) -> int:
    """Return the bytes that all processes wrote to `directory`'s block device, or 0 without one.

    A process's own counter is far too high: it is charged a whole cache folio for any write.
    """
    device = directory.stat().st_dev
    with contextlib.suppress(FileNotFoundError):
        path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        return SECTOR_BYTES * int(path.read_text().split()[6])
    return 0


def sample_steps(
    run: Run, slots: Sequence[int], get_pid: Callable[[int], int | None], stop: threading.Event
) -> dict[int, records.StepsSampled]:
    """Return some members' mean CPU time by step of the cycle, between the rounds' starts."""
    slots = slots[:: -(-len(slots) // STEP_SAMPLE_MEMBER_COUNT)]
    sums_s, counts = np.zeros((2, CYCLE_ROUND_COUNT, len(slots)))
    previous_s = np.full(len(slots), np.nan)
    for round_number in range(CYCLE_ROUND_COUNT, run.settings.round_count + 1):
        due_s = run.get_round_time(round_number - STEP_SAMPLE_LEAD_ROUNDS)
        if stop.wait(due_s - time.time()):
            break
        times_s = np.array([_read_cpu_s(get_pid(slot)) for slot in slots])
        if time.time() > run.get_round_time(round_number + STEP_SAMPLE_LEAD_ROUNDS):
            times_s[:] = np.nan
        is_valid = times_s >= previous_s  # not across a restart
        sums_s[(round_number - 1) % CYCLE_ROUND_COUNT] += np.where(
            is_valid, times_s - previous_s, 0
        )
        counts[(round_number - 1) % CYCLE_ROUND_COUNT] += is_valid
        previous_s = times_s
    return {
        slots[index]: records.StepsSampled(
            time.time(), tuple((sums_s[:, index] / counts[:, index]).tolist())
        )
        for index in np.flatnonzero(counts.all(axis=0)).tolist()
    }


def _read_cpu_s(pid: int | None) -> float:
    """Return NaN for a process that has ended. `psutil` has a resolution of only 10 ms."""
    clock_id = ctypes.c_int()
    if pid is not None and _LIBC.clock_getcpuclockid(pid, ctypes.byref(clock_id)) == 0:
        with contextlib.suppress(OSError):
            return time.clock_gettime(clock_id.value)
    return np.nan
