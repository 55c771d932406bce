"""A second process, which shows that a gap between rounds is not that of a resumed memory image.

It shares the learner's memory, so every image of the learner has its last reading. But it needs
neither the interpreter nor much of a core, and a signal that stops the learner does not stop it.
"""

import os
import signal

from meshwell.core.agreed_clock import compute_max_gap_s
from meshwell.native._system import start_heartbeat
from meshwell.node.event_log import EventLog

HEARTBEAT_INTERVAL_S = 0.5
WAIT_ALL = 0x40000000  # `__WALL`, for a child that sends no SIGCHLD


class Heartbeat:
    """Create it before any socket or lock: the first process keeps a copy of each descriptor."""

    def __init__(self, round_interval_s: float) -> None:
        self._max_gap_s = compute_max_gap_s(round_interval_s)
        # A shared table would keep the locks of a killed learner until this process has ended too.
        self.pid: int | None = start_heartbeat(HEARTBEAT_INTERVAL_S, self._max_gap_s, False)

    def restart_process(self, log: EventLog) -> None:
        """Replace a process that has ended. The new one covers no earlier time."""
        if self.pid is not None:
            if not os.waitpid(self.pid, os.WNOHANG | WAIT_ALL)[0]:
                return
            self.pid = None
        try:  # Copies of the descriptors would keep connections open after their close.
            self.pid = start_heartbeat(HEARTBEAT_INTERVAL_S, self._max_gap_s, True)
        except OSError as error:
            log.write_event("error", "heartbeat_failed", cause=str(error))
        else:
            log.write_event("warning", "heartbeat_restarted")

    def close(self) -> None:
        if self.pid is not None:
            os.kill(self.pid, signal.SIGKILL)
            os.waitpid(self.pid, WAIT_ALL)
