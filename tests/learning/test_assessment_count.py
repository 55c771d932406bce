"""An assessment takes milliseconds, so repeating it keeps an overloaded alliance overloaded."""

from unittest.mock import Mock

import numpy as np

from meshwell.learning.information import Information
from meshwell.learning.plausibility import Plausibility
from meshwell.learning.state import SharedState
from meshwell.learning.state_exchange import StateExchange, encode_vote

SLOTS = range(6)


def test_waiting_learner_assesses_each_pair_of_states_once():
    state, other = SharedState(10), SharedState(10)
    assess_part = Mock(return_value=Plausibility.PLAUSIBLE)
    exchange = StateExchange(state, Information(b"", False), False, assess_part)

    def receive_state(slot, weight):
        other.weights[1] = weight
        exchange.receive_state(slot, encode_vote(np.full(3, 1e3), other.encode_part()), 0, False)

    def count_assessments():
        for _ in range(3):
            assert not exchange.advance_rounds(1, SLOTS)
        return assess_part.call_count

    receive_state(0, 0.1)
    receive_state(1, 0.2)
    assert count_assessments() == 2
    receive_state(1, 0.3)
    assert count_assessments() == 3
    state.weights[1] = 0.5
    assert count_assessments() == 5
