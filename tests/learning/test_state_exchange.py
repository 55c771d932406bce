"""Which states a learner merges, adopts and refuses, by their information."""

import numpy as np
import pytest

from meshwell.learning.information import Information, is_ahead, is_older
from meshwell.learning.plausibility import Plausibility
from meshwell.learning.state import SharedState
from meshwell.learning.state_exchange import (
    ADOPTION_TIMEOUT_ROUNDS,
    DISAGREEMENT_LOGITS,
    DISTRUST_TIMEOUT_CYCLES,
    RECOVERY_CYCLE_COUNT,
    RELAY_ROUNDS,
    STATELESS_ADOPTION_TIMEOUT_ROUNDS,
    UNDO_TIMEOUT_CYCLES,
    StateExchange,
    decode_vote,
    encode_vote,
)

PARAMETER_COUNT, MEMBER_COUNT, TIME_SCALE_CYCLES, GAIN = 40, 100, 430, 5.0
OWN_WEIGHT = 0.5
SLOTS = range(6)


class Member:
    """A learner that has gathered GAIN in each of `cycle_count` cycles."""

    def __init__(self, cycle_count=300):
        self.state, self.information, self.cycle = SharedState(PARAMETER_COUNT), Information(), 0
        self.state.weights[:], self.plausibility = OWN_WEIGHT, Plausibility.PLAUSIBLE
        self.exchange = StateExchange(
            self.state, self.information, True, lambda *_: self.plausibility
        )
        self.exchange.start_cycle(0, MEMBER_COUNT)
        self.answer_request({})
        for _ in range(cycle_count):
            self.run_cycle([])

    @property
    def weight(self):
        return self.state.weights.item(1)

    def answer_request(self, answers):
        for slot, data in answers.items():
            self.exchange.receive_state(slot, data, self.cycle, is_sender_joining=False)
        for _ in range(STATELESS_ADOPTION_TIMEOUT_ROUNDS):
            self.exchange.advance_rounds(1, SLOTS)

    def run_cycle(self, neighbors, reachable_count=MEMBER_COUNT, gain=GAIN, answers=True):
        """Each neighbor is a weight, and its information over that which the member gathered."""
        self.cycle += 1
        self.information.set_cycle(self.cycle, TIME_SCALE_CYCLES)
        self.exchange.start_cycle(self.cycle, reachable_count)
        self.information.add_gain(gain, reachable_count < MEMBER_COUNT - 1)
        states = {}
        for slot, (weight, ratio) in enumerate(neighbors):
            state = SharedState(PARAMETER_COUNT)
            state.weights[:] = weight
            states[slot] = encode_vote(ratio * (self.information.gathered + 1), state.encode_part())
        votes = {slot: decode_vote(self.state, data) for slot, data in states.items()}
        self.exchange.merge_parts(votes, SLOTS, has_vote=True)
        if answers and self.exchange.needs_state:
            self.answer_request(states)


def list_neighbors(leading_count, ratio=3):
    return [(-1, ratio)] * leading_count + [(OWN_WEIGHT, 1)] * (len(SLOTS) - leading_count)


@pytest.mark.parametrize("ratio", [0, 0.5])
def test_no_number_of_less_informed_neighbors_moves_a_learner(ratio):
    member = Member()
    for cycle in range(200):
        member.run_cycle([(-1, ratio)] * 6, MEMBER_COUNT - 50 * (cycle // 10 % 2))
    assert member.weight == OWN_WEIGHT
    assert member.exchange.is_ahead_of_majority


@pytest.mark.parametrize("ratio", [2, 1e9])
@pytest.mark.parametrize("liar_count", [1, 2])
def test_minority_cannot_make_an_up_to_date_learner_adopt(liar_count, ratio):
    member = Member()
    for cycle in range(100):  # One member leaves and returns, as a liar can.
        member.run_cycle(list_neighbors(liar_count, ratio), MEMBER_COUNT - cycle % 2)
        assert member.weight == OWN_WEIGHT
        assert member.exchange.encode_vote()


@pytest.mark.parametrize(
    ("leading_count", "missed_cycle_count", "is_adopted"),
    [(1, 20, False), (2, 20, True), (1, 300, True)],
)
def test_learner_that_missed_part_of_the_alliance_adopts_from_a_minority(
    leading_count, missed_cycle_count, is_adopted
):
    member = Member()
    for _ in range(missed_cycle_count):
        member.run_cycle([], MEMBER_COUNT - 5, gain=0)
    member.run_cycle(list_neighbors(leading_count), gain=0)
    assert member.weight == (-1 if is_adopted else OWN_WEIGHT)


def test_rejoining_learner_keeps_a_small_lead_until_the_others_have_caught_up():
    member = Member()
    member.exchange.advance_rounds(30, ())
    member.exchange.start_cycle(member.cycle, MEMBER_COUNT)
    member.answer_request({})
    for ratio, expected in ((0.98, OWN_WEIGHT), (1, -1)):
        for _ in range(3):
            member.run_cycle([(-1, ratio)] * 6, gain=0)
        assert member.weight == expected


def rejoin_member(member, answers):
    """Each answer is a weight, and its information over the member's."""
    member.exchange.advance_rounds(30, ())
    member.exchange.start_cycle(member.cycle, MEMBER_COUNT)
    member.exchange.advance_rounds(1, SLOTS)
    state, data = SharedState(PARAMETER_COUNT), {}
    for slot, (weight, ratio) in enumerate(answers):
        state.weights[:] = weight
        data[slot] = encode_vote(ratio * member.information.total, state.encode_part())
    member.answer_request(data)


@pytest.mark.parametrize(
    ("answers", "expected_change"),
    [
        ([(OWN_WEIGHT + 0.05, 1.001)], 0.05),
        ([(OWN_WEIGHT + 0.05, 0.999)], 0),
        ([(OWN_WEIGHT + 0.05, 0.9999)] * 6, 0),
        ([(8, 1.001)], DISAGREEMENT_LOGITS),
        ([(8, 1e9)], DISAGREEMENT_LOGITS),
        ([(8, 1.1), *[(OWN_WEIGHT, 1.001)] * 5], 0),
    ],
)
def test_joiner_follows_a_single_newer_state_by_a_bounded_step(answers, expected_change):
    member = Member()
    rejoin_member(member, answers)
    assert member.weight - OWN_WEIGHT == pytest.approx(expected_change, abs=1e-3)


@pytest.mark.parametrize("age_cycles", [-1, 0, 1, 2])
@pytest.mark.parametrize("absent_cycle_count", [5, 500])
def test_equal_state_from_another_cycle_is_not_newer(age_cycles, absent_cycle_count):
    member, state = Member(), SharedState(PARAMETER_COUNT)
    cycle = member.cycle + absent_cycle_count
    member.exchange.advance_rounds(30, ())
    member.information.set_cycle(cycle - age_cycles, TIME_SCALE_CYCLES)
    data = encode_vote(member.information.total, state.encode_part())
    member.exchange.receive_state(0, data, cycle - age_cycles, is_sender_joining=False)
    member.information.set_cycle(cycle, TIME_SCALE_CYCLES)
    member.answer_request({})
    assert member.weight == OWN_WEIGHT


def test_joiner_waits_for_the_final_answers_of_joining_neighbors():
    member = Member()
    exchange = member.exchange
    exchange.advance_rounds(30, ())
    data = encode_vote(0.99 * member.information.total, member.state.encode_part())
    for is_sender_joining in (True, False):
        for slot in SLOTS:
            exchange.receive_state(slot, data, member.cycle, is_sender_joining)
        assert exchange.list_final_slots() == ([] if is_sender_joining else list(SLOTS))
        exchange.advance_rounds(1, SLOTS)
        assert exchange.is_joining == is_sender_joining


@pytest.mark.parametrize(
    ("answer_count", "ratio", "is_sender_joining"),
    [(5, 1.001, True), (5, 1, False), (4, 1.001, False)],
    ids=["newer-offers", "level-quorum", "newer-quorum"],
)
def test_joiner_waits_for_a_holder_that_started_with_it(answer_count, ratio, is_sender_joining):
    member, state = Member(cycle_count=30), SharedState(PARAMETER_COUNT)
    exchange, information = member.exchange, member.information
    exchange.advance_rounds(30, ())
    information.set_cycle(cycle := member.cycle + 30, TIME_SCALE_CYCLES)
    exchange.start_cycle(cycle, MEMBER_COUNT)
    for slot in range(answer_count):
        data = encode_vote(ratio * information.total, member.state.encode_part())
        exchange.receive_state(slot, data, cycle, is_sender_joining)
    for _ in range(ADOPTION_TIMEOUT_ROUNDS - RELAY_ROUNDS + 1):  # until the holder's offer arrives
        exchange.advance_rounds(1, SLOTS)
    state.weights[:] = -1
    data = encode_vote(3 * information.total, state.encode_part())
    exchange.receive_state(SLOTS[-1], data, cycle, is_sender_joining=True)
    exchange.advance_rounds(1, SLOTS)
    assert member.weight == -1


def test_newer_of_two_idle_states_has_more_information():
    member = Member(cycle_count=0)
    older = member.information.total.copy()
    member.run_cycle([], gain=0)
    assert is_older(older, member.information.total)
    assert not is_ahead(member.information.total, older)


def test_joiner_offers_its_stored_state_before_the_others_time_out():
    exchange = Member().exchange
    exchange.advance_rounds(30, ())
    assert not exchange.encode_vote()
    for _ in range(ADOPTION_TIMEOUT_ROUNDS - 2):
        exchange.advance_rounds(1, SLOTS)
    assert exchange.is_joining
    assert exchange.encode_vote()


@pytest.mark.parametrize(
    ("answers", "expected"), [([(-1, 2)] * 3 + [(-2, 4)] * 2, -2), ([(-1, 2), (-9, 1e9)], -1)]
)
def test_two_better_informed_sources_prevail_but_one_does_not(answers, expected):
    member = Member()
    for _ in range(300):
        member.run_cycle([], MEMBER_COUNT - 5, gain=0)
    rejoin_member(member, answers)
    assert member.weight == pytest.approx(expected, abs=DISAGREEMENT_LOGITS + 1e-3)


def test_learner_that_is_behind_neither_votes_nor_answers():
    member = Member()
    member.run_cycle(list_neighbors(4), answers=False)
    assert member.exchange.encode_vote() == member.exchange.encode_vote(np.arange(3)) == b""
    member.run_cycle(list_neighbors(4))
    assert member.weight == -1
    assert member.exchange.encode_vote()


@pytest.mark.parametrize("ratio", [2, 1e9])
def test_honest_majority_undoes_a_false_adoption(ratio):
    member = Member()
    member.run_cycle([], MEMBER_COUNT - 5)
    member.run_cycle(list_neighbors(2, ratio))
    assert member.weight == -1
    weights = []
    for _ in range(2 * RECOVERY_CYCLE_COUNT):
        member.run_cycle(list_neighbors(2, ratio))
        weights.append(member.weight)
    assert set(weights[UNDO_TIMEOUT_CYCLES:]) == {OWN_WEIGHT}


@pytest.mark.parametrize("plausibility", Plausibility)
def test_implausible_majority_is_followed_after_a_timeout_unless_it_is_impossible(plausibility):
    member = Member()
    member.plausibility = plausibility
    member.run_cycle(list_neighbors(4))
    assert (member.weight == -1) == (plausibility is Plausibility.PLAUSIBLE)
    for _ in range(DISTRUST_TIMEOUT_CYCLES):
        member.run_cycle(list_neighbors(4))
    assert (member.weight == -1) == (plausibility is not Plausibility.IMPOSSIBLE)


def test_equally_informed_clusters_approach_each_other_after_a_heal():
    member = Member()
    member.run_cycle([], MEMBER_COUNT // 2)
    member.run_cycle(list_neighbors(1, ratio=1))
    assert member.weight == OWN_WEIGHT
    member.run_cycle(list_neighbors(2, ratio=1))
    assert member.weight < OWN_WEIGHT - 0.25


def test_lead_of_an_hour_shows_at_a_horizon_of_weeks():
    hour_cycles, time_scale_cycles, current = 2_571, 740_000, Information()
    for cycle in range(0, 100 * hour_cycles, 8):
        if cycle <= 99 * hour_cycles:
            stored_record = current.encode_record()
        current.set_cycle(cycle, time_scale_cycles)
        current.add_gain(8 * GAIN, False)
    stale = Information(stored_record)
    stale.set_cycle(cycle, time_scale_cycles)
    assert is_ahead(current.total, stale.total)
    assert is_ahead(stale.total, np.full(3, 100 * GAIN))  # of members that have just started


@pytest.mark.parametrize(("idle_cycle_count", "is_deficient"), [(0, False), (270, True)])
def test_short_gap_is_a_deficit_if_most_information_is_recent(idle_cycle_count, is_deficient):
    information = Information()
    for cycle in range(300):
        information.set_cycle(cycle, TIME_SCALE_CYCLES)
        information.add_gain(GAIN * (cycle >= idle_cycle_count), False)
    information.set_cycle(310, TIME_SCALE_CYCLES)
    assert information.is_deficient == is_deficient


def test_wrong_date_does_not_erase_information():
    information = Member().information
    expected = information.total.copy()
    information.set_cycle(10**9, TIME_SCALE_CYCLES)
    information.set_cycle(300, TIME_SCALE_CYCLES)
    np.testing.assert_array_equal(information.total, expected)


def test_information_that_was_taken_on_a_future_date_does_not_stay_recent():
    stale, current = Member().information, Member().information
    stale.set_cycle(10**7, TIME_SCALE_CYCLES)
    stale.set_total(current.total)
    for information in (stale, current):
        information.set_cycle(310, TIME_SCALE_CYCLES)
    assert not is_ahead(stale.total, current.total)


def test_trained_state_stays_ahead_of_an_empty_one_through_any_gaps():
    information = Member().information
    for cycle in (-(10**8), 300, *range(10**6, 10**8, 10**6)):
        information.set_cycle(cycle, TIME_SCALE_CYCLES)
        information.add_gain(0, False)
        assert is_ahead(information.total, np.zeros(3))


@pytest.mark.parametrize("value", [np.nan, np.inf, -1])
def test_invalid_information_is_refused(value):
    state = SharedState(PARAMETER_COUNT)
    with pytest.raises(ValueError, match="information"):
        decode_vote(state, encode_vote(np.array([1, value, 1]), state.encode_part()))


@pytest.mark.parametrize("leader_count", [2, 3, 4])
def test_returning_majority_adopts_any_possible_change_from_those_that_stayed(leader_count):
    member = Member()
    member.plausibility = Plausibility.WRONG_WEIGHTS  # as after a reversal of the fraud patterns
    member.cycle += 300
    member.run_cycle([], reachable_count=2, gain=0)
    member.run_cycle([(-OWN_WEIGHT, 9)] * leader_count + [(OWN_WEIGHT, 1)] * (6 - leader_count))
    assert member.weight == pytest.approx(-OWN_WEIGHT, abs=0.01)
