"""Silence is no answer, a restored state refutes nobody, and subscribers have no vote."""

import pytest

from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.learning.averaging import FIXED_COLUMN_COUNT
from meshwell.learning.payload import CHANNEL_COUNT, Payload, encode_payload
from meshwell.learning.plausibility import Plausibility
from meshwell.learning.state import SharedState
from meshwell.learning.state_exchange import encode_vote
from tests.learning.lockstep import LockstepAlliance
from tests.learning.test_state_exchange import OWN_WEIGHT, PARAMETER_COUNT, SLOTS, Member


def create_restored_member():
    member = Member()
    member.exchange.advance_rounds(30, ())
    member.exchange.is_state_lost = True
    member.exchange.advance_rounds(1, [0])
    return member


@pytest.mark.parametrize(("pending_count", "is_resolved"), [(1, True), (4, False)])
def test_only_the_silence_of_a_minority_times_out(pending_count, is_resolved):
    exchange = create_restored_member().exchange
    for index in range(1_000):
        exchange.advance_rounds(1, SLOTS, (), SLOTS[:pending_count])
        assert exchange.is_state_lost or index > 250
    assert exchange.is_state_lost != is_resolved


@pytest.mark.parametrize("plausibility", Plausibility)
def test_restored_state_does_not_refute_the_only_neighbor(plausibility):
    member, state = create_restored_member(), SharedState(PARAMETER_COUNT)
    member.plausibility, state.weights[:] = plausibility, -1
    data = encode_vote(3 * member.information.total, state.encode_part())
    member.exchange.receive_state(0, data, member.cycle, is_sender_joining=False)
    for _ in range(60):
        member.exchange.advance_rounds(1, [0])
    assert not member.exchange.is_state_lost
    assert member.weight == (OWN_WEIGHT if plausibility is Plausibility.IMPOSSIBLE else -1)


def test_subscribers_that_never_vote_delay_no_snapshot():
    data = encode_payload(Payload(bytes(CHANNEL_COUNT * (FIXED_COLUMN_COUNT + 1)), b""))
    update_counts = []
    for subscriber_slots in ((), range(4, 12)):
        alliance = LockstepAlliance(4, 0)
        for schedule_round in range(-3 * CYCLE_ROUND_COUNT, 12 * CYCLE_ROUND_COUNT):
            alliance.run_round()
            for slot in subscriber_slots:
                alliance.models[0].receive_payload(slot, data, schedule_round)
        update_counts.append(alliance.models[0].update_count)
    assert update_counts[0] == update_counts[1]
