"""Chooses when in its round a learner sends, so that the times do not reveal its load.

A send is late by an amount that depends on the load. Independent jitter hides that in one frame,
but a neighbor recovers it from the mean and the extremes of many. Two measures prevent that:

- Each deadline is advanced by the integrated error of the earlier sends. The errors of consecutive
  frames then sum to nearly zero, whatever the load.
- The jitter's density falls gradually at both ends, and the ends drift secretly at many time
  scales. That hides the variance of the lateness, and any delay that the learner cannot measure.

journal/send-timing.md has the gain of each. `node/sender.py` then gives each link its own time.
"""

import math
import struct
from collections.abc import Callable

# Sends are spread over this part of the round. The part before it lets a deadline precede the
# earliest send. The rest is for transit: a release must arrive before any neighbor's next round.
WINDOW_START, WINDOW_LENGTH = 0.02, 0.7
# As fractions of the window: the most that each end moves inward, and the length of its taper.
MAX_MARGIN, TAPER_LENGTH = 0.1, 0.1
# Each margin is a sum of components. They last 21, 85, ... 16,384 rounds on average.
COMPONENT_COUNT = 6
FEEDBACK_GAIN = 0.25
MAX_ADVANCE = 0.1  # of a round, so that one pause does not move many sends

_ROUND_WORDS = struct.Struct("<5H")
_WORD_RANGE = 1 << 16
_REDRAW_LIMIT = _WORD_RANGE // 8  # Words below it redraw a component of one of the two margins.


class SendJitter:
    """`fill_bytes` must overwrite its argument with bytes that no neighbor can predict."""

    def __init__(self, round_interval_s: float, fill_bytes: Callable[[bytearray], None]) -> None:
        self._round_interval_s = round_interval_s
        self._fill_bytes = fill_bytes
        self._buffer = bytearray(_ROUND_WORDS.size)
        self._components = [bytearray(COMPONENT_COUNT), bytearray(COMPONENT_COUNT)]
        for components in self._components:
            fill_bytes(components)
        self._margins = [_compute_margin(components) for components in self._components]
        self._advance_s = self._applied_advance_s = 0.0

    def draw_offset_s(self) -> float:
        """Return the time from the start of the next round to its deadline."""
        self._fill_bytes(self._buffer)
        position, first_taper, second_taper, selector, flags = _ROUND_WORDS.unpack(self._buffer)
        if selector < _REDRAW_LIMIT:
            # Each component is selected by about a quarter as many values as the next.
            index = max(0, selector.bit_length() - 2) // 2
            components = self._components[flags >> 1 & 1]
            components[index] = flags >> 8
            self._margins[flags >> 1 & 1] = _compute_margin(components)
        start_margin, end_margin = self._margins
        flat_length = 1 - start_margin - end_margin - TAPER_LENGTH
        spread = flat_length * position + TAPER_LENGTH * (first_taper + second_taper) / 2
        fraction = WINDOW_START + WINDOW_LENGTH * (start_margin + spread / _WORD_RANGE)
        target_s: float = fraction * self._round_interval_s
        self._applied_advance_s = min(self._advance_s, target_s)
        return target_s - self._applied_advance_s

    def record_lateness(self, lateness_s: float) -> None:
        """Record the time from a deadline to its send."""
        advance_s = self._advance_s + FEEDBACK_GAIN * (lateness_s - self._applied_advance_s)
        self._advance_s = min(max(0.0, advance_s), MAX_ADVANCE * self._round_interval_s)


def _compute_margin(components: bytearray) -> float:
    """Scale the sum to the variance of one component, and reflect it into [0, MAX_MARGIN]."""
    value = 0.5 + (sum(components) / 255 - COMPONENT_COUNT / 2) / math.sqrt(COMPONENT_COUNT)
    return MAX_MARGIN * abs((value + 1) % 2 - 1)
