"""Finds the unreachable members that are *inactive*, and so train on no side of a partition.

A member is inactive if its host refuses connections, or if it answers and releases nothing. A dial
that times out or fails in any other way shows nothing. A learner without a quorum probes the
missing members by dialing them. One whose search for neighbors is truncated probes all others.
"""

import heapq
from collections.abc import Collection, Iterable

from meshwell.gossip.link import SILENCE_TIMEOUT_TICKS

PROBE_INTERVAL_TICKS = 25  # about a dial's timeout
MAX_PROBE_COUNT = 48  # per interval


class MemberProbes:
    def __init__(self) -> None:
        self.missing_bitmap = 0  # by slot, the members to probe
        self.dialing_slots: set[int] = set()
        self._inactive_bitmap = 0
        self._refusal_ticks: dict[int, int] = {}  # by slot, when it will count as inactive
        self._result_ticks: dict[int, int] = {}  # by slot, when its last dial ended
        self._next_probe_tick = PROBE_INTERVAL_TICKS

    def record_dial(self, slot: int, tick: int, is_refused: bool = False) -> None:
        """A refusal counts only after a delay, within which a restart usually ends."""
        self.dialing_slots.discard(slot)
        self._result_ticks[slot] = tick
        if not is_refused:
            self.record_frame(slot, is_contributor=True)
        elif not self._inactive_bitmap >> slot & 1:
            self._refusal_ticks.setdefault(slot, tick + SILENCE_TIMEOUT_TICKS)

    def record_frame(self, slot: int, is_contributor: bool) -> None:
        self._refusal_ticks.pop(slot, None)
        self._inactive_bitmap = self._inactive_bitmap & ~(1 << slot) | (not is_contributor) << slot

    def find_inactive_members(self, tick: int) -> int:
        """Return their bitmap, by slot."""
        for slot in [slot for slot, start in self._refusal_ticks.items() if start <= tick]:
            self.record_frame(slot, is_contributor=False)
        return self._inactive_bitmap

    def expire_results(self, monitored_slots: Collection[int]) -> None:
        """Without probes, only links and the overlay's redials keep a result current."""
        if not self.missing_bitmap and (self._inactive_bitmap or self._refusal_ticks):
            self._inactive_bitmap &= sum(1 << slot for slot in monitored_slots)
            for slot in self._refusal_ticks.keys() - monitored_slots:
                del self._refusal_ticks[slot]

    def select_probes(self, slots: Iterable[int], tick: int, is_searching: bool) -> list[int]:
        """Each inactive member allows one more probe, so that a partition causes few dials."""
        if not (self.missing_bitmap or is_searching) or tick < self._next_probe_tick:
            return []
        self._next_probe_tick, count = tick + PROBE_INTERVAL_TICKS, MAX_PROBE_COUNT
        if not is_searching:
            inactive_bitmap = self.find_inactive_members(tick)  # These may have started.
            count = min(count, 1 + inactive_bitmap.bit_count() + len(self._refusal_ticks))
            bitmap = self.missing_bitmap | inactive_bitmap
            slots = (slot for slot in slots if bitmap >> slot & 1)
        return heapq.nsmallest(count, slots, lambda slot: self._result_ticks.get(slot, 0))
