"""Verifies the segments in the background, so that parity repairs a file before a second fails."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager

from meshwell.core import LearnerStore
from meshwell.node.event_log import EventLog

FIRST_SCRUB_DELAY_S, SCRUB_INTERVAL_S = 3_600.0, 86_400.0  # A start has its own reads.


@contextmanager
def run_scrubber(store: LearnerStore, log: EventLog) -> Iterator[None]:
    """A scrub only reads, so the process does not wait for it at its exit."""
    stopped = threading.Event()

    def scrub_until_stopped() -> None:
        timeout_s = FIRST_SCRUB_DELAY_S
        while not stopped.wait(timeout_s):
            try:
                store.scrub_segments()
            except Exception as error:  # Later scrubs must still run.
                log.write_exception("callback_failed", error)
            timeout_s = SCRUB_INTERVAL_S

    threading.Thread(target=scrub_until_stopped, name="scrubber", daemon=True).start()
    try:
        yield
    finally:
        stopped.set()
