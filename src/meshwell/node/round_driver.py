"""Runs each round at its deadline."""

import asyncio
import math
import time
from collections.abc import Callable

from meshwell.core import Instant, Learner
from meshwell.node.counters import ON_TIME_LIMIT_S, TransportCounters
from meshwell.node.disk_writer import DiskWriter
from meshwell.node.event_log import EventLog
from meshwell.node.metrics import Metrics
from meshwell.node.peer_network import PeerNetwork

TIMER_RESOLUTION_S = 0.001  # libuv truncates its clock, so a timer can fire this much early.


def read_clock() -> Instant:
    return Instant(time.monotonic(), time.time())


class RoundDriver:
    def __init__(
        self,
        learner: Learner,
        round_interval_s: float,
        network: PeerNetwork,
        writer: DiskWriter,
        metrics: Metrics,
        counters: TransportCounters,
        log: EventLog,
        report_failure: Callable[[Exception], None],
    ) -> None:
        self._learner = learner
        self._round_interval_s = round_interval_s
        self._network = network
        self._writer = writer
        self._metrics = metrics
        self._counters = counters
        self._log = log
        self._report_failure = report_failure
        self._loop = asyncio.get_running_loop()
        self._is_running = True
        self._timer = self._start_timer()

    def run_due_round(self) -> None:
        """Run the round now if its deadline has passed. Request processing calls this often."""
        if self._is_running and time.monotonic() >= self._learner.next_deadline_s:
            self._timer.cancel()
            self._handle_timer()

    def stop_rounds(self) -> None:
        self._is_running = False
        self._timer.cancel()

    def _start_timer(self) -> asyncio.TimerHandle:
        delay_s = self._learner.next_deadline_s - time.monotonic() + 2 * TIMER_RESOLUTION_S
        return self._loop.call_later(max(0.0, delay_s), self._handle_timer)

    def _handle_timer(self) -> None:
        now = read_clock()
        try:
            if now.monotonic_s >= self._learner.next_deadline_s:
                self._run_round(now)
        except Exception as error:
            self.stop_rounds()
            self._report_failure(error)
        else:
            self._timer = self._start_timer()

    def _run_round(self, now: Instant) -> None:
        deadline_s, previous_round = self._learner.next_deadline_s, self._learner.schedule_round
        self._network.deliver_frames(now)
        output = self._learner.run_round(now)
        self._network.send_frames(output.frames)
        end_time_s = time.monotonic()
        self._writer.start_writes()
        self._learner.admit_rows()
        for slot in output.close_slots:
            self._network.close_link(slot)
        for slot in output.dial_slots:
            self._network.start_dial(slot)
        for event in output.events:
            self._log.write_event(event.level, event.name, **event.fields)
        lateness_s = end_time_s - deadline_s
        self._learner.jitter.record_lateness(lateness_s)
        self._counters.round_count += 1
        self._counters.on_time_round_count += lateness_s <= ON_TIME_LIMIT_S
        # A clock correction also moves the schedule, but only lateness skips rounds.
        missing_count = max(0, self._learner.schedule_round - previous_round - 1)
        late_count = math.ceil(lateness_s / self._round_interval_s)
        self._counters.skipped_round_count += min(missing_count, late_count)
        self._metrics.observe_round(lateness_s, end_time_s - now.monotonic_s)
