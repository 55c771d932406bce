"""Slows a start while other processes need its core, so that their requests do not queue behind it.

A start costs as much CPU time as 20 rounds. A lower priority protects the others less, has no bound
on a saturated host, and cannot be raised again without privileges. See journal/tail-latency.md.
"""

import contextlib
import random
import signal
import time
from collections.abc import Iterator
from pathlib import Path

SCHEDULER_STATISTICS_PATH = Path("/proc/thread-self/schedstat")
CHECK_INTERVAL_CPU_S = 0.002
MAX_SLEEP_PER_WAIT = 40  # Each sleep is random, so that concurrent starts do not wake together.
MAX_SLEEP_S = 0.6
MAX_THROTTLE_S = 1.0  # Half of the 2 s within which a restarted learner must acknowledge.


def read_run_queue_wait_s() -> float:
    """Return this thread's total wait for a core, or 0 if the kernel does not account for it."""
    try:
        return int(SCHEDULER_STATISTICS_PATH.read_bytes().split()[1]) / 1e9
    except OSError:
        return 0.0


@contextlib.contextmanager
def throttle_start() -> Iterator[None]:
    """Sleep in proportion to each wait for a core, for the first MAX_THROTTLE_S of the block.

    Use on the main thread. Its SIGVTALRM handler stays installed, because a late signal is fatal.
    """
    end_time_s = time.monotonic() + MAX_THROTTLE_S
    previous_wait_s = read_run_queue_wait_s()

    def sleep_after_wait(*_: object) -> None:
        nonlocal previous_wait_s
        if (remaining_s := end_time_s - time.monotonic()) <= 0:
            return
        wait_s = read_run_queue_wait_s()
        max_sleep_s = min(MAX_SLEEP_S, MAX_SLEEP_PER_WAIT * max(0.0, wait_s - previous_wait_s))
        previous_wait_s = wait_s
        time.sleep(min(remaining_s, random.uniform(0, max_sleep_s)))
        signal.setitimer(signal.ITIMER_VIRTUAL, CHECK_INTERVAL_CPU_S)

    signal.signal(signal.SIGVTALRM, sleep_after_wait)
    signal.setitimer(signal.ITIMER_VIRTUAL, CHECK_INTERVAL_CPU_S)
    try:
        yield
    finally:
        end_time_s = 0.0
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
