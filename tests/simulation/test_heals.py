"""Partitions of any shape agree within 150 rounds, also when no row follows the heal."""

import pytest

from meshwell.learning import quorum
from meshwell_testbed.faults import ProducerStall, create_partition
from meshwell_testbed.simulation import SimulationSettings, run_simulation

SLOTS = list(range(12))
HEAL_ROUND = 200


@pytest.mark.parametrize(
    ("sides", "idle_slots"),
    [
        ([SLOTS[:6], SLOTS[6:]], []),
        ([SLOTS[:2], SLOTS[2:]], SLOTS[2:]),
        ([SLOTS[:3], *([slot] for slot in SLOTS[3:])], []),
    ],
    ids=["halves", "busy-minority", "singles"],
)
@pytest.mark.parametrize("has_pause_ended", [False, True])
def test_sides_agree_after_a_heal_with_idle_feeds(monkeypatch, sides, idle_slots, has_pause_ended):
    if has_pause_ended:  # Every side trains, as in a long partition.
        monkeypatch.setattr(quorum, "PAUSE_TIMEOUT_CYCLES", 0)
    faults = [
        *create_partition(sides, 20, HEAL_ROUND - 20),
        ProducerStall(members=idle_slots, start_round=20),
        ProducerStall(members=SLOTS, start_round=HEAL_ROUND - 10),
    ]
    settings = SimulationSettings(12, 1, workload_name="small-dense", max_recovery_rounds=150)
    result = run_simulation(settings, faults=faults)
    first, last = result.recovery_samples[0], result.recovery_samples[-1]
    assert first.disagreement_max > 0.1 or not has_pause_ended
    assert last.round_count == 150
    assert last.disagreement_max < min(0.1, max(0.1, first.disagreement_max) / 2)
    assert [item for item in result.violations if item.promise == "P5"] == []
