"""What a restarted learner loads, and what it serves first."""

import numpy as np
import pytest
from msgspec.structs import replace

from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.learning.payload import decode_payload, encode_payload
from meshwell.learning.state_exchange import Vote
from tests.learning.test_publication import SLOTS
from tests.learning.test_served_model import INDEX, WEIGHT, Member
from tests.learning.test_untrusted_input import create_model, encode_state


@pytest.mark.parametrize("step", [-1.0, 0.3, 1.0])
def test_state_keeps_a_held_step_across_a_restart(step):
    member = Member()
    state = member.rule.state
    vote = Vote(np.zeros(3), state.decode_part(state.encode_part()))
    member.learn_step(step)
    member.served.holds.record_votes(dict.fromkeys(SLOTS, vote), SLOTS)
    assert member.publish_weight() == WEIGHT
    member.restart_process()
    assert member.rule.state.weights[INDEX] == pytest.approx(WEIGHT + step, abs=1e-3)


@pytest.mark.parametrize("first_step", range(CYCLE_ROUND_COUNT))
def test_first_snapshot_is_the_merged_state_even_if_that_is_not_newer(monkeypatch, first_step):
    model, schedule_round = create_model(), 100 * CYCLE_ROUND_COUNT + first_step
    monkeypatch.setattr(model.served, "is_state_newer", lambda cycle: False)
    model.run_round(schedule_round, SLOTS, True)
    while model.is_snapshot_unconfirmed:
        schedule_round += 1
        if data := model.run_round(schedule_round, SLOTS, True):
            message = decode_payload(data)
            message = replace(message, state=message.state and encode_state(-0.1))
            for slot in SLOTS:
                model.receive_payload(slot, encode_payload(message), schedule_round)
    assert model.parameters[1:].mean() == pytest.approx(-0.1, abs=0.02)
