"""Gives each link its own secret send time within a round.

The gap between two back-to-back sends depends on the load, and two neighbors can measure it by
subtracting their arrival times. journal/send-timing.md compares the alternatives.
"""

import asyncio
import os
import threading
import time
from collections.abc import Callable

from meshwell.node._sender import SendQueue, draw_offsets_s
from meshwell.node.counters import TransportCounters

# The mean time from a round's first send to its last, as a fraction of the round, and its limit.
# The scheduling latency that it masks does not grow with the round interval.
SEND_SPAN, MAX_SEND_SPAN_S = 0.1, 0.02
# The thread's wake-up latency depends on the load. Each round's span is shortened by this part of
# the accumulated latency, so that the mean span does not. Scaling lets no gap shrink to zero.
SPAN_FEEDBACK_GAIN = 0.125


def compute_send_span_s(round_interval_s: float) -> float:
    return min(SEND_SPAN * round_interval_s, MAX_SEND_SPAN_S)


class FrameSender:
    """Owns the sending thread. It wakes the event loop only if a socket refuses data."""

    def __init__(
        self,
        round_interval_s: float,
        counters: TransportCounters,
        send_remainders: Callable[[dict[int, bytes]], None],
    ) -> None:
        self.start_time_s = 0.0  # of the newest `start_sends`
        self.duration_s = 0.0  # of the newest completed sends, until the end of the last
        self._is_sending = False
        self._span_s = compute_send_span_s(round_interval_s)
        self._span_error_s = 0.0
        self._counters = counters
        self._send_remainders = send_remainders
        self._remainder_event = os.eventfd(0)
        self._queue = SendQueue(self._remainder_event)
        asyncio.get_running_loop().add_reader(self._remainder_event, self._handle_remainder_event)
        self._thread = threading.Thread(target=self._queue.run_sends, name="sender", daemon=True)
        self._thread.start()

    def start_sends(self, messages: list[tuple[int, bytes]]) -> None:
        """Schedule each (descriptor, data). `complete_sends` must have returned True."""
        correction_s = SPAN_FEEDBACK_GAIN * self._span_error_s
        self._span_error_s -= correction_s
        offsets_s = draw_offsets_s(len(messages), self._span_s - correction_s)
        self.start_time_s, self._is_sending = time.monotonic(), True
        self._queue.submit_messages(messages, offsets_s)

    def complete_sends(self) -> bool:
        """Return whether every message has been sent, cancelled or passed to `send_remainders`."""
        if (report := self._queue.take_report()) is not None:
            sent_bytes, self.duration_s, latency_s, remainders = report
            self._span_error_s = min(self._span_error_s + latency_s, self._span_s)
            self._counters.sent_bytes += sent_bytes
            self._is_sending = False
            if remainders:
                self._send_remainders(dict(remainders))
        return not self._is_sending

    def cancel_send(self, descriptor: int) -> None:
        """Call before closing `descriptor`, whose number the next socket can reuse."""
        self._queue.cancel_messages(descriptor)

    def stop_thread(self) -> None:
        self._queue.stop_sends()
        self._thread.join()
        asyncio.get_running_loop().remove_reader(self._remainder_event)
        os.close(self._remainder_event)

    def _handle_remainder_event(self) -> None:
        os.eventfd_read(self._remainder_event)
        self.complete_sends()
