"""What the checker excuses, or random faults omit, still breaks a promise."""

import pytest

from meshwell_testbed import records
from meshwell_testbed.faults import ClockFault, Crash, DiskWipe, Resend, create_partition
from meshwell_testbed.simulation.observer import Observer
from tests.simulation.support import get_violations, start_simulation

ALL_SLOTS = range(4)


def replace_machines(slots):
    return DiskWipe(members=slots, start_round=150, duration_rounds=5, is_machine_replaced=True)


FAULTS = {
    "spend after a lost marker": ("P2", [replace_machines([0])]),
    "isolated with a slow clock": (
        "P5",
        [
            replace_machines([0]),
            *create_partition([[0], ALL_SLOTS[1:]], 150, 100),
            ClockFault(members=[0], start_round=150, offset_s=-20),
        ],
    ),
    "all clocks slow": (
        "P3",
        [replace_machines(ALL_SLOTS), ClockFault(members=ALL_SLOTS, start_round=150, offset_s=-20)],
    ),
    "lost round offset": (
        "P3",
        [
            ClockFault(members=ALL_SLOTS, start_round=0, duration_rounds=80, offset_s=3_600),
            Crash(members=ALL_SLOTS, start_round=80, duration_rounds=5),
            replace_machines([0]),
        ],
    ),
    "resend with new times": (
        "P1",
        [
            replace_machines([0]),
            Resend(members=[0], start_round=200, age_rounds=150, is_retimed=True),
        ],
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/restored-tests.md")
@pytest.mark.parametrize("name", FAULTS)
def test_promise_holds_without_the_excuses_for_a_lost_disk(monkeypatch, name):
    (promise, faults), add_entry = FAULTS[name], Observer.add_entry

    def add_unexcused_entry(observer, entry):
        if isinstance(entry, records.DiskLost):
            entry = records.DiskLost(entry.time_s, entry.image_id, may_lose_model=True)
        add_entry(observer, entry)

    monkeypatch.setattr(Observer, "add_entry", add_unexcused_entry)
    with start_simulation(len(ALL_SLOTS), faults) as simulation:
        simulation.run_rounds(320)
        assert [item for item in get_violations(simulation) if item.promise == promise] == []
