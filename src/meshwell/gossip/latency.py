"""Measures the latency of most links over several cycles, so that a brief queue does not count."""

from collections import deque
from collections.abc import Sequence
from statistics import median_low

from meshwell.gossip.link import Link

SAMPLE_COUNT = 5


class LatencyMonitor:
    def __init__(self, max_outgoing_rounds: int) -> None:
        """Over a link with more than `max_outgoing_rounds`, no codes arrive in time."""
        self._max_outgoing_rounds = max_outgoing_rounds
        self._samples = deque([(0.0, 0)] * SAMPLE_COUNT, SAMPLE_COUNT)

    def sample_links(self, links: Sequence[Link]) -> tuple[float, int]:
        """Call once per cycle. Return the median delay and outgoing delay of the usable links."""
        limit = self._max_outgoing_rounds
        links = [link for link in links if link.outgoing_delay_rounds <= limit] or links
        delay_rounds = median_low([link.delay_rounds for link in links] or [0.0])
        outgoing_rounds = median_low([link.outgoing_delay_rounds for link in links] or [0])
        self._samples.append((delay_rounds, outgoing_rounds))
        delays, outgoing_delays = zip(*self._samples, strict=True)
        return median_low(delays), median_low(outgoing_delays)
