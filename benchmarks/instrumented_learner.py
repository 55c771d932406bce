"""Runs a `meshwell` command with offset clocks, and logs the longest steps of its event loop.

Usage: python -m benchmarks.instrumented_learner OFFSET_FILE ARGUMENT...

The float64 in OFFSET_FILE is added to the wall and the monotonic clock of this process, so a change
looks like a pause. A step is the time between two calls of a 5 ms timer.
"""

import asyncio
import json
import mmap
import struct
import sys
import threading
import time
import traceback
from pathlib import Path

import uvloop

TIMER_INTERVAL_S, MIN_LOGGED_STEP_S = 0.005, 0.01


def offset_clocks(path):
    with path.open("rb") as file:
        offset = mmap.mmap(file.fileno(), 8, prot=mmap.PROT_READ)
    read_wall_s, read_monotonic_s = time.time, time.monotonic
    time.time = lambda: read_wall_s() + struct.unpack("d", offset)[0]
    time.monotonic = lambda: read_monotonic_s() + struct.unpack("d", offset)[0]


class StepTimer:
    """Counts the CPU time of the event loop's thread, so other processes do not affect it."""

    def __init__(self, loop):
        self._loop, self._start_s, self._location = loop, time.thread_time(), []
        self._clock_id = time.pthread_getcpuclockid(threading.get_ident())
        threading.Thread(target=self._sample_stacks, daemon=True).start()
        loop.call_later(TIMER_INTERVAL_S, self._end_step)

    def _end_step(self):
        if (cpu_s := time.thread_time() - self._start_s) > MIN_LOGGED_STEP_S:
            print(json.dumps({"cpu_s": cpu_s, "location": self._location}), flush=True)
        self._start_s, self._location = time.thread_time(), []
        self._loop.call_later(TIMER_INTERVAL_S, self._end_step)

    def _sample_stacks(self):
        while True:
            time.sleep(MIN_LOGGED_STEP_S)
            if time.clock_gettime(self._clock_id) - self._start_s > MIN_LOGGED_STEP_S:
                frames = traceback.walk_stack(sys._current_frames()[threading.main_thread().ident])
                names = [f"{frame.f_code.co_name}:{line}" for frame, line in frames]
                self._location.append(" < ".join(names[:4]))


def run_with_step_timer(coroutine, run_loop=uvloop.run):
    async def run_coroutine():
        StepTimer(asyncio.get_running_loop())
        return await coroutine

    return run_loop(run_coroutine())


if __name__ == "__main__":
    offset_clocks(Path(sys.argv.pop(1)))
    uvloop.run = run_with_step_timer
    from meshwell.cli import main

    main()
