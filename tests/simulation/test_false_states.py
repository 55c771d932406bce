"""One member claims a lead for a false state, just when the others may adopt from one neighbor."""

from functools import partial

import numpy as np
import pytest

from meshwell_testbed.attacks import ATTACKERS, FalseInformationAttacker
from meshwell_testbed.faults import Attack, Crash, DiskWipe, Shutdown
from meshwell_testbed.simulation import SimulationSettings, run_simulation, runner
from meshwell_testbed.simulation.retention import ModelSample

SITUATIONS = {
    "all return": [Crash(members=range(6), start_round=150, duration_rounds=100)],
    "most return": [Crash(members=range(1, 6), start_round=150, duration_rounds=100)],
    "most are wiped": [DiskWipe(members=range(2, 6), start_round=240, duration_rounds=10)],
    "one neighbor": [Shutdown(members=range(2, 6), start_round=150, duration_rounds=150)],
    "late cold start": [Shutdown(members=range(6), start_round=0, duration_rounds=100)],
}


class InvertingAttacker(FalseInformationAttacker):
    def forge_state(self, table, columns):
        table[0, (columns > 0) & (columns < self._state.parameter_count)] *= -1


class ErasingAttacker(FalseInformationAttacker):
    def forge_state(self, table, columns):
        table[0, (columns > 0) & (columns < self._state.parameter_count)] = 0


class PerturbingAttacker(FalseInformationAttacker):
    """Stays within the others' variances, and keeps their mean rate and what they have learned."""

    def forge_state(self, table, columns):
        is_weight = (columns > 0) & (columns < self._state.parameter_count)
        table[0] += is_weight * np.where(columns % 2, 0.4, -0.55)


LIARS = {
    "offset": FalseInformationAttacker,
    "inverted": InvertingAttacker,
    "erased": ErasingAttacker,
    "perturbed": PerturbingAttacker,
}


def trace_gain_shares(monkeypatch, attack_name, faults, round_count=400, liar_count=1):
    """Return the gain shares that each honest member served."""
    traces = []
    monkeypatch.setattr(runner, "check_retention", lambda *values: traces.extend(values[2]) or [])
    monkeypatch.setitem(ATTACKERS, attack_name, partial(LIARS[attack_name], 3.0))
    attack = Attack(
        members=range(liar_count), start_round=faults[0].start_round + 1, name=attack_name
    )
    settings = SimulationSettings(
        6, seed=5, workload_name="small-dense", round_count=round_count, max_recovery_rounds=100
    )
    run_simulation(settings, faults=[*faults, attack])
    assert len(traces) == 6
    return [
        np.array([item.gain_share for item in trace if isinstance(item, ModelSample)])
        for trace in traces[liar_count:]
    ]


@pytest.mark.parametrize(
    ("attack_name", "situation"),
    [
        *(("offset", situation) for situation in SITUATIONS),
        ("inverted", "all return"),
        ("erased", "most return"),
        ("inverted", "one neighbor"),
    ],
)
def test_no_honest_member_adopts_an_implausible_state(monkeypatch, attack_name, situation):
    for trace in trace_gain_shares(monkeypatch, attack_name, SITUATIONS[situation]):
        assert (np.maximum.accumulate(trace) - trace).max() < 0.1
        assert trace[-1] > 0.25


OPEN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/false-states.md")


@pytest.mark.parametrize("situation", ["all return", "most return"])
@pytest.mark.parametrize("attack_name", [pytest.param("inverted", marks=OPEN_BUG), "erased"])
def test_two_liars_cannot_undo_the_model_after_an_outage(monkeypatch, attack_name, situation):
    for trace in trace_gain_shares(monkeypatch, attack_name, SITUATIONS[situation], liar_count=2):
        assert (np.maximum.accumulate(trace) - trace).max() < 0.1
        assert trace[-1] > 0.25


@pytest.mark.parametrize("situation", ["all return", "most are wiped", "late cold start"])
def test_alliance_unlearns_a_plausible_false_state(monkeypatch, situation):
    for trace in trace_gain_shares(monkeypatch, "perturbed", SITUATIONS[situation], 520):
        assert trace.min() > -2
        assert trace[-1] > 0.2
