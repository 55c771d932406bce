"""Known limits of an isolated or distant member. The journal has the reasons why they remain."""

import pytest

from meshwell.core import LearnerState
from meshwell_testbed.faults import LinkFault
from tests.core.test_isolated_start import list_served_rounds
from tests.core.test_rollback import lose_disk, stop_others
from tests.simulation.support import start_simulation


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("a long outage looks like an old image, whose snapshot would go back")
def test_isolated_start_after_a_long_outage_serves_a_snapshot(network):
    stop_others(network)
    network.time_s += 500
    network.restart_learner(0)
    assert list_served_rounds(network, 100)


@expect_failure("members that have left look like members behind a partition")
def test_wiped_member_answers_after_all_others_have_left(network):
    stop_others(network)
    lose_disk(network, "wipe")
    assert list_served_rounds(network, 500)


@expect_failure("an isolated start with an old image and an old clock equals an earlier start")
def test_round_rises_although_the_disk_and_the_clock_go_back(network):
    copy = network.copy_disk(0)
    *_, served_round = list_served_rounds(network, 200)
    stop_others(network)
    network.wall_errors_s[0] = -40
    network.replace_disk(0, copy)
    assert list_served_rounds(network, 60)[0] > served_round


def test_member_with_a_latency_of_over_a_round_adds_to_the_model():
    faults = [
        LinkFault(members=[0], delay_s=0.35),
        LinkFault(members=[1, 2], targets=[0], delay_s=0.35),
    ]
    with start_simulation(3, faults) as simulation:
        simulation.run_rounds(120)
        assert simulation.get_statuses()[0].state is LearnerState.ACTIVE
