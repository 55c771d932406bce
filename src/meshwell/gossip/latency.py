"""Measures the latency of most links over several cycles, so that a brief queue does not count."""

from collections import deque
from collections.abc import Sequence
from statistics import median_low

from meshwell.gossip.link import Link

SAMPLE_COUNT = 5


class LatencyMonitor:
    def __init__(self) -> None:
        self._samples = deque([(0.0, 0)] * SAMPLE_COUNT, SAMPLE_COUNT)

    def sample_links(self, links: Sequence[Link]) -> tuple[float, int]:
        """Call once per cycle. Return the median `delay_rounds` and `outgoing_delay_rounds`."""
        delay_rounds = median_low([link.delay_rounds for link in links] or [0.0])
        outgoing_rounds = median_low([link.outgoing_delay_rounds for link in links] or [0])
        self._samples.append((delay_rounds, outgoing_rounds))
        delays, outgoing_delays = zip(*self._samples, strict=True)
        return median_low(delays), median_low(outgoing_delays)
