"""The combinations of faults that are outside the promises."""

from collections.abc import Sequence
from dataclasses import replace

from meshwell_testbed import faults
from meshwell_testbed.faults import Fault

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
