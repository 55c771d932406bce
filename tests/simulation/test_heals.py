"""Partitions of any shape agree within 150 rounds, also when no row follows the heal."""

import pytest

from meshwell.learning import CYCLE_ROUND_COUNT, quorum, state_exchange
from meshwell_testbed.evaluation import summarize_evaluations
from meshwell_testbed.faults import ProducerStall, create_partition
from meshwell_testbed.simulation import SimulationSettings, run_simulation
from tests.simulation.support import start_simulation

SLOTS = list(range(12))
HEAL_ROUND = 200
HALVES, UNEVEN_SIDES = [SLOTS[:6], SLOTS[6:]], [SLOTS[:2], SLOTS[2:]]
SINGLES = [SLOTS[:3], *([slot] for slot in SLOTS[3:])]


def run_heal(sides, idle_slots):
    """Return the disagreement at the heal, and 150 rounds later."""
    faults = [
        *create_partition(sides, 20, HEAL_ROUND - 20),
        ProducerStall(members=idle_slots, start_round=20),
        ProducerStall(members=SLOTS, start_round=HEAL_ROUND - 10),
    ]
    settings = SimulationSettings(12, 1, workload_name="small-dense", max_recovery_rounds=150)
    result = run_simulation(settings, faults=faults)
    first, last = result.recovery_samples[0], result.recovery_samples[-1]
    assert last.round_count == 150
    assert [item for item in result.violations if item.promise == "P5"] == []
    return first.disagreement_max, last.disagreement_max


@pytest.mark.parametrize(
    ("sides", "idle_slots", "has_pause_ended"),
    [
        pytest.param(HALVES, [], True, id="halves"),
        pytest.param(UNEVEN_SIDES, SLOTS[2:], True, id="busy-minority"),
        pytest.param(SINGLES, [], True, id="singles"),
        pytest.param(HALVES, [], False, id="paused-half"),
        pytest.param(UNEVEN_SIDES, SLOTS[2:], False, id="paused-busy-minority"),
        pytest.param(UNEVEN_SIDES, [], False, id="paused-minority"),
        pytest.param([SLOTS[:7], *SINGLES[5:]], [], False, id="paused-singles"),
    ],
)
def test_sides_agree_after_a_heal_with_idle_feeds(monkeypatch, sides, idle_slots, has_pause_ended):
    if has_pause_ended:  # Every side trains, as in a long partition.
        monkeypatch.setattr(quorum, "PAUSE_TIMEOUT_CYCLES", 0)
    first, last = run_heal(sides, idle_slots)
    assert first > 0.1
    assert last < min(0.1, first / 2)


def test_sides_of_which_none_has_a_quorum_still_agree_after_they_catch_up():
    assert max(run_heal(SINGLES, [])) < 0.01


def measure_final_gain_share(seed, faults):
    result = run_simulation(SimulationSettings(8, 1_500, seed), faults=faults)
    return summarize_evaluations(result.evaluations[-1:]).gain_share_p1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/catch-up.md")
def test_gain_share_is_within_the_bound_after_a_young_alliance_was_split():
    faults = create_partition([SLOTS[:4], SLOTS[4:8]], 100, 900)
    for seed in range(10):
        assert measure_final_gain_share(seed, faults) > measure_final_gain_share(seed, []) - 0.02


def test_a_catch_up_requests_full_states_a_few_times(monkeypatch):
    """With this threshold every merge shows a disagreement, as in a large alliance's catch-up."""
    monkeypatch.setattr(state_exchange, "DISAGREEMENT_COUNT", 0)
    faults, request_rounds = create_partition(UNEVEN_SIDES, 20, 80), []
    with start_simulation(12, faults) as simulation:
        simulation.run_rounds(100)
        for index in range(state_exchange.RECOVERY_CYCLE_COUNT * CYCLE_ROUND_COUNT):
            simulation.run_rounds(1)
            if simulation.call_machines(lambda item: item.process.learner._shared.needs_state)[5]:
                request_rounds.append(index)
    assert 2 <= sum(index - 1 not in request_rounds for index in request_rounds) <= 4
