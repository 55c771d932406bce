"""A snapshot keeps what a merge removes from the state, and follows every other change."""

import numpy as np
import pytest

from meshwell.learning.information import Information
from meshwell.learning.rule import InformationFilter
from meshwell.learning.schedule import ScheduleSettings
from meshwell.learning.served_model import MAX_RETENTION_CYCLES, ServedModel
from meshwell.learning.staleness import SCALE_OFFSET
from meshwell.learning.stored_model import load_state

SIZES, INDEX, WEIGHT, FIRST_CYCLE = [1, 6, 200], 50, 2.5, 40


class Member:
    """It has served WEIGHT at INDEX. An assignment to `weights` has the effect of a merge."""

    def __init__(self, sign=1):
        self.rule, self.information = InformationFilter(ScheduleSettings(), SIZES), Information()
        self.served = ServedModel(self.rule, self.information, SIZES, None, b"")
        self.weights, self.cycle = self.rule.state.weights, FIRST_CYCLE
        self.learn_step(sign * WEIGHT)
        assert self.publish_weight(gain=100) == sign * WEIGHT

    def learn_step(self, step):
        previous_weights = self.served.compute_scaled_weights()
        self.weights[INDEX] += step
        self.served.record_update(previous_weights)

    def publish_weight(self, gain=1):
        self.cycle += 1
        self.information.set_cycle(self.cycle, self.rule.compute_time_scale_cycles(self.cycle))
        self.information.add_gain(gain, is_alliance_split=False)
        self.served.update_snapshot(self.cycle)
        return self.served.parameters[INDEX]

    def restart_process(self):
        snapshot, summary = self.served.parameters, self.served.summary
        self.rule = InformationFilter(ScheduleSettings(), SIZES)
        self.information = load_state(self.rule, snapshot, b"", summary)
        self.served = ServedModel(self.rule, self.information, SIZES, snapshot, summary)
        self.weights = self.rule.state.weights


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("sign", [1, -1])
def test_outvoted_weight_is_served_until_it_is_relearned(sign, is_restarted):
    member = Member(sign)
    if is_restarted:
        member.restart_process()
    member.weights[INDEX] = 0
    for expected in (WEIGHT, WEIGHT, 3):
        member.learn_step(sign)
        assert member.publish_weight() == sign * expected


def test_new_sums_lower_a_weight_immediately_even_while_it_is_retained():
    member = Member()
    member.learn_step(-0.5)
    assert member.publish_weight() == WEIGHT - 0.5
    member.weights[INDEX] = 0
    member.publish_weight()
    member.learn_step(-0.5)
    assert member.publish_weight() == WEIGHT - 1


@pytest.mark.parametrize(("loss", "expected_count"), [(0.25, 5), (WEIGHT, MAX_RETENTION_CYCLES)])
def test_retention_ends_sooner_for_a_smaller_loss(loss, expected_count):
    member = Member()
    member.weights[INDEX] -= loss
    weights = [member.publish_weight() for _ in range(expected_count + 2)]
    assert weights == [WEIGHT] * expected_count + [WEIGHT - loss] * 2


def test_state_that_gains_more_than_it_loses_is_served_whole():
    member = Member()
    member.weights[INDEX : INDEX + 3] = 0, WEIGHT, WEIGHT
    assert member.publish_weight() == 0


def test_merge_that_extends_the_members_own_step_is_served():
    member = Member()
    member.learn_step(-0.25)
    member.weights[INDEX] -= 0.5
    assert member.publish_weight() == WEIGHT - 0.75


def test_undone_adoption_is_not_retained():
    member = Member()
    member.weights[INDEX] = 0
    member.information.set_total(member.information.total / 2)
    assert member.publish_weight() == 0


@pytest.mark.parametrize("factor", [0.99, 1, 1.01])
def test_state_is_newer_only_with_more_information_than_the_stored_snapshot(factor):
    member = Member()
    member.restart_process()
    member.information.set_cycle(member.cycle + 2, member.rule.time_scale_cycles)
    member.information.set_total(factor * member.information.total)
    assert member.served.is_state_newer(member.cycle + 2) == (factor > 1)


def test_scale_from_an_earlier_cycle_does_not_shrink_small_weights():
    member = Member()
    member.weights[1:-1] = 0.05
    member.rule.state.log_variances[-1] -= 3  # Labels are late.
    member.rule.state.calibration[2] = 0.2 + SCALE_OFFSET
    member.publish_weight()
    np.testing.assert_allclose(member.served.parameters[1:INDEX], 0.05)
