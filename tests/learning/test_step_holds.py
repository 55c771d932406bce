"""A large step is published late only while several neighbors' votes lack it."""

import numpy as np
import pytest

from meshwell.learning.state import SharedState
from meshwell.learning.state_exchange import Vote
from meshwell.learning.step_holds import MAX_HOLD_COUNT, MIN_HELD_LOGITS, StepHolds

PARAMETER_COUNT, SLOTS = 8, range(6)


def create_vote(weight, indexes=None):
    state = SharedState(PARAMETER_COUNT)
    state.weights[:] = weight
    return Vote(np.zeros(2), state.decode_part(state.encode_part(indexes)))


def create_holds(step):
    state = SharedState(PARAMETER_COUNT)
    holds = StepHolds(state)
    state.weights[:] = step
    return holds


def publish_weights(holds, step, votes):
    snapshot = np.full(PARAMETER_COUNT, step, np.float32)
    holds.record_votes(votes, SLOTS)
    holds.apply_holds(snapshot)
    assert snapshot[0] == np.float32(step)
    return snapshot[1:]


@pytest.mark.parametrize("step", [-1.5, 1.5])
@pytest.mark.parametrize("dissent_count", range(7))
@pytest.mark.parametrize("indexes", [None, np.zeros(1, np.int64)], ids=["sent", "omitted"])
def test_two_dissenting_votes_hold_a_step_until_the_timeout(step, dissent_count, indexes):
    holds = create_holds(step)
    votes = {
        slot: create_vote(0, indexes) if slot < dissent_count else create_vote(step)
        for slot in SLOTS
    }
    for _ in range(MAX_HOLD_COUNT):
        assert (publish_weights(holds, step, votes) == step * (dissent_count < 2)).all()
    assert (publish_weights(holds, step, votes) == step).all()


def test_lost_votes_confirm_no_step_but_alone_start_no_hold():
    votes = {slot: create_vote(1) for slot in SLOTS[2:]}
    assert publish_weights(create_holds(1), 1, votes).all()
    holds = create_holds(1)
    assert not publish_weights(holds, 1, votes | {0: create_vote(0)}).any()
    assert not publish_weights(holds, 1, votes).any()
    assert publish_weights(holds, 1, votes | {0: create_vote(1)}).all()


def test_small_steps_and_adopted_states_are_not_held():
    votes, step = {slot: create_vote(0) for slot in SLOTS}, MIN_HELD_LOGITS / 2
    assert publish_weights(create_holds(step), step, votes).all()
    holds = create_holds(1)
    holds.reset_holds()
    assert publish_weights(holds, 1, votes).all()
