"""The combinations of faults in which no learner could keep a promise.

Everything here is derived from the injected faults, and never from what a learner reports.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace

from meshwell.testbed import faults
from meshwell.testbed.faults import Fault, select_faults

# If all clocks are ahead for no longer than this, sharing must continue afterwards.
SHORT_CLOCK_STEP_S = 10.0


def remove_unpromised_combinations(all_faults: Sequence[Fault]) -> list[Fault]:
    """No promise covers a lost disk together with changed times or delays.

    A changed delay or report time is kept if a file shows the loss.
    """
    lost: set[int] = set()
    undetectably_lost: set[int] = set()
    for fault in all_faults:
        match fault:
            case faults.DiskRollback(is_declared=False) | faults.DiskWipe(is_machine_replaced=True):
                undetectably_lost.update(fault.members)
            case faults.DiskRollback() | faults.DiskWipe() | faults.BitFlip():
                lost.update(fault.members)

    def find_excluded_members(fault: Fault) -> set[int]:
        match fault:
            case faults.SettingsChange() if fault.share_delay_factor != 1:
                return undetectably_lost
            case faults.Resend(is_retimed=True):
                return lost | undetectably_lost
            case faults.RepeatedReports():
                return undetectably_lost
        return set()

    return [replace(f, members=frozenset(f.members) - find_excluded_members(f)) for f in all_faults]


class FaultTimeline:
    """What each member could know in each round."""

    def __init__(self, all_faults: Sequence[Fault], member_count: int) -> None:
        self._faults, self._member_count = all_faults, member_count

    def list_reachable_slots(self, slot: int, round_index: int) -> list[int]:
        """Return the other members that run and have a link to `slot` in both directions."""
        slots = set(range(self._member_count)) - {slot}
        for fault in self._faults:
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
        """Whether it may have used future times before the loss, or starts in the past after it."""
        return any(
            offset_s > 0 if round_index < loss_round else offset_s < 0
            for round_index, offset_s in self._list_uncorrectable_errors(slot)
        )

    def find_confirmed_round(self, slot: int, round_interval_s: float) -> float:
        """Return the latest round that `slot` and half of the others took for the present.

        Only an error that lasts over SHORT_CLOCK_STEP_S counts. The result is 0 if there is none.
        """
        rounds = [
            round_index + offset_s / round_interval_s
            for round_index, offset_s in self._list_uncorrectable_errors(slot)
            if offset_s > 0 and self.list_reachable_slots(slot, round_index)
        ]
        return max(rounds) if len(rounds) * round_interval_s > SHORT_CLOCK_STEP_S else 0

    def _list_uncorrectable_errors(self, slot: int) -> Iterator[tuple[int, float]]:
        """Yield each round and offset of a wrong clock that no reachable majority contradicts."""
        steps = [item for item in select_faults(self._faults, faults.ClockFault) if item.offset_s]
        if not any(slot in step.members for step in steps):
            return

        def get_offset_s(member: int, round_index: int) -> float:
            return sum(
                s.offset_s for s in steps if member in s.members and s.is_active(round_index)
            )

        for round_index in range(faults.get_heal_round(self._faults) + 1):
            if offset_s := get_offset_s(slot, round_index):
                others = self.list_reachable_slots(slot, round_index)
                agreeing_count = sum(get_offset_s(i, round_index) * offset_s > 0 for i in others)
                if 2 * agreeing_count >= len(others):
                    yield round_index, offset_s
