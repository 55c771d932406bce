"""Finds the unreachable members that are *inactive*, and so train on no side of a partition.

A member is inactive if its host refuses connections, or if it answers and releases nothing. A dial
that times out or fails in any other way shows nothing. A learner without a quorum probes the
missing members by dialing them.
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
        self._inactive_ticks: dict[int, int] = {}  # by slot, from when it counts as inactive
        self._result_ticks: dict[int, int] = {}  # by slot, when its last dial ended
        self._next_probe_tick = PROBE_INTERVAL_TICKS

    def record_dial(self, slot: int, tick: int, is_refused: bool = False) -> None:
        """A refusal counts only after a delay, within which a restart usually ends."""
        self.dialing_slots.discard(slot)
        self._result_ticks[slot] = tick
        if is_refused:
            self._inactive_ticks.setdefault(slot, tick + SILENCE_TIMEOUT_TICKS)
        else:
            self._inactive_ticks.pop(slot, None)

    def record_frame(self, slot: int, tick: int, is_contributor: bool) -> None:
        if is_contributor:
            self._inactive_ticks.pop(slot, None)
        else:
            self._inactive_ticks[slot] = tick

    def find_inactive_members(self, tick: int) -> int:
        """Return their bitmap, by slot."""
        return sum(1 << slot for slot, start in self._inactive_ticks.items() if start <= tick)

    def expire_results(self, monitored_slots: Collection[int]) -> None:
        """Without probes, only links and the overlay's redials keep a result current."""
        if not self.missing_bitmap:
            for slot in self._inactive_ticks.keys() - monitored_slots:
                del self._inactive_ticks[slot]

    def select_probes(self, candidate_slots: Iterable[int], tick: int) -> list[int]:
        """Each inactive member allows one more probe, so that a partition causes few dials."""
        if not self.missing_bitmap or tick < self._next_probe_tick:
            return []
        self._next_probe_tick = tick + PROBE_INTERVAL_TICKS
        bitmap = self.missing_bitmap | self.find_inactive_members(tick)  # These may have started.
        return heapq.nsmallest(
            min(MAX_PROBE_COUNT, 1 + len(self._inactive_ticks)),
            (slot for slot in candidate_slots if bitmap >> slot & 1),
            lambda slot: self._result_ticks.get(slot, 0),
        )
