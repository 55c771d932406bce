"""What a member could know in each round, derived from the injected faults alone."""

import math
from collections.abc import Iterator, Sequence

from meshwell_testbed import faults
from meshwell_testbed.faults import Fault, select_faults
from meshwell_testbed.promise_limits import SHORT_CLOCK_STEP_S
from meshwell_testbed.simulation.settings import BOOT_ROUND, SimulationSettings

# An isolated start may number its snapshots by a clock that is ahead by up to this much.
MAX_TRUSTED_CLOCK_ROUNDS = 250
MAX_LAG_ROUNDS = 100  # of a new process's watermarks behind its clock
JOIN_ROUNDS = 20  # from a start to the first snapshot of an isolated learner


def _is_time_repeated(round_index: int, offset: float, loss_round: int, start_round: int) -> bool:
    """Whether a clock that is off by `offset` shows a time from after or before the downtime."""
    if round_index < loss_round:
        return offset > 0 and round_index + offset >= start_round
    first_round = max(start_round, round_index - MAX_LAG_ROUNDS)
    return round_index >= start_round and offset < 0 and first_round + offset <= loss_round


class FaultTimeline:
    def __init__(self, settings: SimulationSettings, all_faults: Sequence[Fault]) -> None:
        self.faults, self._member_count = list(all_faults), settings.member_count
        self._round_interval_s = settings.schedule.round_interval_s

    def list_reachable_slots(self, slot: int, round_index: int) -> list[int]:
        """Return the other members that run and have a link to `slot` in both directions."""
        slots = set(range(self._member_count)) - {slot}
        for fault in self.faults:
            match fault if fault.is_active(round_index) else None:
                case faults.Outage() | faults.Pause() | faults.CrashAtOperation(is_repeated=True):
                    slots.difference_update(fault.members)
                case faults.LinkFault() as link if link.is_blocked or link.is_reset:
                    slots -= {
                        other
                        for other in slots
                        if link.matches_link(slot, other) or link.matches_link(other, slot)
                    }
        return sorted(slots)

    def is_time_lost(self, slot: int, loss_round: int) -> bool:
        """Whether its clock and its neighbors' showed a time on the other side of the loss."""
        start_round = self._find_start_round(slot, loss_round)
        return any(
            _is_time_repeated(round_index, offset, loss_round, start_round)
            for round_index, offset in self._list_shared_errors(slot)
        )

    def may_lose_offset(self, slot: int, loss_round: int) -> bool:
        """Whether its clock and its neighbors' were so wrong that its rounds got an offset."""
        return any(
            round_index < loss_round and abs(offset) > MAX_TRUSTED_CLOCK_ROUNDS
            for round_index, offset in self._list_shared_errors(slot)
        )

    def may_lose_round(self, slot: int, loss_round: int) -> bool:
        """Whether its clock showed a time on the other side of the loss, with no other to ask."""
        start_round = self._find_start_round(slot, loss_round)
        for round_index in range(start_round + JOIN_ROUNDS):
            offset = min(self._get_offset_rounds(slot, round_index), MAX_TRUSTED_CLOCK_ROUNDS)
            if _is_time_repeated(
                round_index, offset, loss_round, start_round
            ) and not self.list_reachable_slots(slot, round_index):
                return True
        return False

    def find_fence_round(self, slot: int) -> float:
        """Return the start after the latest wipe or restore of `slot`, or -inf without one."""
        losses = [
            *select_faults(self.faults, faults.DiskWipe),
            *(item for item in select_faults(self.faults, faults.DiskRollback) if item.is_declared),
        ]
        loss_rounds = [loss.start_round for loss in losses if slot in loss.members]
        return self._find_start_round(slot, max(loss_rounds)) if loss_rounds else -math.inf

    def find_confirmed_round(self, slot: int) -> float:
        """Return the latest round that `slot` and half of the others took for the present.

        Only an error that lasts over SHORT_CLOCK_STEP_S counts. The result is 0 if there is none.
        """
        rounds = [index + offset for index, offset in self._list_shared_errors(slot) if offset > 0]
        return max(rounds) if len(rounds) * self._round_interval_s > SHORT_CLOCK_STEP_S else 0

    def _find_start_round(self, slot: int, loss_round: int) -> int:
        outages = [
            item for item in select_faults(self.faults, faults.Outage) if slot in item.members
        ]
        start_round = loss_round
        for outage in sorted(outages, key=lambda item: item.start_round):
            if outage.end_round and outage.is_active(start_round):
                start_round = outage.end_round
        return start_round

    def _get_offset_rounds(self, slot: int, round_index: int) -> float:
        steps = select_faults(self.faults, faults.ClockFault)
        offset_s = sum(s.offset_s for s in steps if slot in s.members and s.is_active(round_index))
        return offset_s / self._round_interval_s

    def _list_shared_errors(self, slot: int) -> Iterator[tuple[int, float]]:
        """Yield each round and offset of a wrong clock that half of the reachable members share."""
        for round_index in range(BOOT_ROUND, faults.get_heal_round(self.faults) + 1):
            fault_round = max(0, round_index)  # A fault of round 0 is active from the boot.
            if offset := self._get_offset_rounds(slot, fault_round):
                others = self.list_reachable_slots(slot, fault_round)
                count = sum(self._get_offset_rounds(i, fault_round) * offset > 0 for i in others)
                if 2 * count >= len(others) > 0:
                    yield round_index, offset
