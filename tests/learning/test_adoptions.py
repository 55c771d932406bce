"""One adoption ends a lag."""

import numpy as np
import pytest

from meshwell.learning import CYCLE_ROUND_COUNT, shared_model
from meshwell.learning.information import Information
from meshwell.learning.plausibility import Plausibility
from meshwell.learning.state import SharedState
from meshwell.learning.state_exchange import StateExchange, encode_vote
from tests.learning.lockstep import LockstepAlliance
from tests.learning.test_state_exchange import PARAMETER_COUNT


@pytest.mark.parametrize("lagging_count", [1, 2])
def test_adoptions_do_not_repeat_while_the_gain_rises(monkeypatch, lagging_count):
    alliance = LockstepAlliance(8, 0)
    alliance.run_cycles(10)
    monkeypatch.setattr(
        shared_model, "compute_gain", lambda *_: 1.5 ** (alliance._round // CYCLE_ROUND_COUNT)
    )
    for model in alliance.models[:lagging_count]:
        model._windows = None  # It misses one update.
    behind_counts = []
    for _ in range(10 * CYCLE_ROUND_COUNT):
        alliance.run_round()
        behind_counts.append(sum(model.is_outdated for model in alliance.models))
    assert max(behind_counts) == lagging_count
    assert not any(behind_counts[3 * CYCLE_ROUND_COUNT :])


@pytest.mark.parametrize("refusing_count", [1, 2, 3, 4])
@pytest.mark.parametrize("seed", range(3))
def test_sums_that_some_members_refuse_cause_no_adoption(monkeypatch, refusing_count, seed):
    """An adoption discards open windows. After a heal, each update is a clear lead."""
    alliance = LockstepAlliance(8, seed)
    alliance.neighbor_slots = [sorted({*range(8)} - {slot, slot ^ 4}) for slot in range(8)]
    for reachable_count in (4, 8):
        for model in alliance.models:
            model.reachable_count = reachable_count
        alliance.run_cycles(8)
    monkeypatch.setattr(
        shared_model, "compute_gain", lambda *_: 1.5 ** (alliance._round // CYCLE_ROUND_COUNT)
    )
    for model in alliance.models[:refusing_count]:
        model._are_windows_outdated = True
    for _ in range(5 * CYCLE_ROUND_COUNT):
        alliance.run_round()
        assert not any(model.is_outdated for model in alliance.models)
    assert np.ptp([model.parameters for model in alliance.models], axis=0).mean() < 0.01


@pytest.mark.parametrize("empty_information", [0.01, 0.4])
@pytest.mark.parametrize("empty_count", [1, 2, 5])
def test_empty_learner_adopts_the_only_trained_state(empty_count, empty_information):
    state, slots = SharedState(PARAMETER_COUNT), range(1 + empty_count)
    exchange = StateExchange(state, Information(), False, lambda _: Plausibility.PLAUSIBLE)
    exchange.start_cycle(5, len(slots))
    for slot in slots:
        other = SharedState(PARAMETER_COUNT)
        other.weights[:], information = (0, empty_information) if slot else (1, 50)
        vote = encode_vote(np.full(3, information), other.encode_part())
        exchange.receive_state(slot, vote, 0, is_sender_joining=False)
    while exchange.needs_state:
        exchange.advance_rounds(1, slots)
    assert state.weights == pytest.approx(1)
