"""A superseded copy leaves the network at once, unless it first needs its neighbors' model."""

import pytest

from meshwell.core.recovery import SUPERSEDED_JOIN_TIMEOUT_TICKS
from tests.core.test_rollback import lose_disk, stop_others


def test_copy_with_its_model_leaves_at_once(network):
    network.learners[0].record_overlap(network.now.wall_s)
    assert network.learners[0].has_left_network


@pytest.mark.parametrize("kind", ["restore", "wipe"])
def test_copy_without_its_model_adopts_one_then_leaves_and_scores(network, kind):
    learner = lose_disk(network, kind, network.copy_disk(0))
    learner.record_overlap(network.now.wall_s)
    while not learner.has_left_network:
        network.run_rounds(1)
    assert learner.scoring_round is not None
    assert learner.get_status().release_count == 0
    assert network.restart_learner(0).has_left_network


def test_copy_that_gets_no_model_leaves_after_the_timeout(network):
    stop_others(network)
    (learner := lose_disk(network, "wipe")).record_overlap(network.now.wall_s)
    network.run_rounds(SUPERSEDED_JOIN_TIMEOUT_TICKS + 1)
    assert learner.has_left_network and not learner.can_score
    assert network.restart_learner(0).has_left_network


def test_superseded_copy_schedules_no_row(network):
    network.learners[0].record_overlap(network.now.wall_s)
    assert network.send_rows(network.create_rows([1], 10)) == (0, 0, 1, 0)
