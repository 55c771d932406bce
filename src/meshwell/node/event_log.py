"""Structured logs: one JSON object per line on standard error.

Callers pass identifiers and causes, never row contents or tokens.
"""

import contextlib
import datetime
import os
import select
import threading
import traceback
from collections import Counter

import msgspec

from meshwell.node.rate_limit import TokenBucket

STANDARD_ERROR = 2
LINES_PER_S = 1
LINE_BURST_COUNT = 20


class EventLog:
    """Rate-limits each event name separately, and drops a line instead of blocking on a full pipe.

    The next line of the same event reports the number of dropped lines as `suppressed_count`. Any
    thread may write.
    """

    def __init__(self, member_id: str, descriptor: int = STANDARD_ERROR) -> None:
        self._member_id = member_id
        self._descriptor = descriptor
        self._poller = select.poll()
        self._poller.register(descriptor, select.POLLOUT)
        self._buckets: dict[str, TokenBucket] = {}
        self._suppressed_counts: Counter[str] = Counter()
        self._lock = threading.Lock()  # Two threads must not enter `poll` at once.

    def write_event(self, level: str, event: str, /, **fields: object) -> None:
        with self._lock:
            if event not in self._buckets:
                self._buckets[event] = TokenBucket(LINES_PER_S, LINE_BURST_COUNT)
            if not self._buckets[event].take_token() or not self._poller.poll(0):
                self._suppressed_counts[event] += 1
                return
            if event in self._suppressed_counts:
                fields["suppressed_count"] = self._suppressed_counts.pop(event)
        time = datetime.datetime.now(datetime.UTC)
        line = {"time": time, "level": level, "member": self._member_id, "event": event, **fields}
        # A full log disk or a closed pipe must not stop the learner.
        with contextlib.suppress(OSError):
            os.write(self._descriptor, msgspec.json.encode(line) + b"\n")

    def write_exception(self, event: str, error: BaseException) -> None:
        """Log the type and stack of an unexpected exception. Its message may quote a row."""
        frames = list(traceback.walk_tb(error.__traceback__))  # `extract_tb` reads source files.
        stack = [f"{frame.f_code.co_filename}:{line_number}" for frame, line_number in frames[-10:]]
        self.write_event("error", event, type=type(error).__name__, stack=stack)
