"""A second process, which shows that a gap between rounds is not that of a resumed memory image.

It shares the learner's memory, so every image of the learner has its last reading. But it needs
neither the interpreter nor much of a core, and a signal that stops the learner does not stop it.
"""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager

from meshwell.core.agreed_clock import compute_max_gap_s
from meshwell.native._system import start_heartbeat

HEARTBEAT_INTERVAL_S = 0.5
WAIT_ALL = 0x40000000  # `__WALL`, for a child that sends no SIGCHLD


@contextmanager
def run_heartbeat(round_interval_s: float) -> Iterator[int]:
    """Yield the process's pid. It keeps a copy of each descriptor that is open now."""
    pid = start_heartbeat(HEARTBEAT_INTERVAL_S, compute_max_gap_s(round_interval_s))
    try:
        yield pid
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, WAIT_ALL)
