"""An isolated start publishes under no round that an old disk or a wrong clock makes unsafe."""

import pytest
from msgspec.structs import replace

from meshwell.core import LearnerState
from meshwell.core.round_numbers import MAX_UNCONFIRMED_ROUND_COUNT
from tests.core.network import ROUND_INTERVAL_S
from tests.core.test_rollback import (
    YEAR_S,
    lose_disk,
    run_until_published,
    stop_others,
    train_model,
)


def list_served_rounds(network, round_count):
    served_rounds = []
    for _ in range(round_count):
        network.run_rounds(1)
        served_rounds += filter(None, [network.learners[0].published_round])
    return served_rounds


@pytest.mark.parametrize("kind", ["image", "new_machine"])
@pytest.mark.parametrize("age_rounds", [100, 240, 260, 400])
def test_round_rises_after_each_isolated_rollback(network, kind, age_rounds):
    copy = network.copy_disk(0)
    stop_others(network)
    served_rounds = list_served_rounds(network, age_rounds)
    for _ in range(2):
        lose_disk(network, kind, copy)
        lead_rounds = round(network.time_s / ROUND_INTERVAL_S) - MAX_UNCONFIRMED_ROUND_COUNT
        new_rounds = list_served_rounds(network, max(0, lead_rounds) + 30)
        assert new_rounds[0] > served_rounds[-1]
        served_rounds = new_rounds


@pytest.mark.parametrize("cause", ["outage", "clock"])
def test_learner_without_a_safe_round_scores_and_waits_for_a_neighbor(network, cause):
    previous_round = network.learners[0].published_round
    stop_others(network)
    if cause == "outage":
        network.time_s += 500
    else:
        network.wall_errors_s[0] = YEAR_S
    for _ in range(3):  # Restarts must not add up their allowances.
        learner, start_round = network.restart_learner(0), network.time_s / ROUND_INTERVAL_S
        assert not learner.is_ready
        assert list_served_rounds(network, 30) == []
        assert learner.is_ready
        assert learner.get_status().state is LearnerState.ISOLATED
        assert learner.can_score
        if cause == "outage":  # An old image looks the same, and has served up to `start_round`.
            assert previous_round < start_round <= learner.scoring_round < start_round + 30
        else:  # So does an image that is a year old, after a reboot.
            assert learner.scoring_round is None
    for slot in range(1, 5):
        network.start_learner(slot)
    expected_round = network.time_s / ROUND_INTERVAL_S
    assert expected_round < run_until_published(network).round < expected_round + 100


def test_clock_that_is_repaired_during_the_join_numbers_an_old_image(network):
    copy = network.copy_disk(0)
    network.run_rounds(100)
    previous_round = network.learners[0].published_round
    stop_others(network)
    network.wall_errors_s[0] = -60
    lose_disk(network, "image", copy)
    network.run_rounds(10)
    network.wall_errors_s.clear()
    assert run_until_published(network).round > previous_round


def test_repair_of_the_clock_ends_the_wait(network):
    previous_round = network.learners[0].published_round
    stop_others(network)
    network.wall_errors_s[0] = YEAR_S
    network.restart_learner(0)
    assert list_served_rounds(network, 50) == []
    network.wall_errors_s.clear()
    assert previous_round < run_until_published(network).round < previous_round + 60


@pytest.mark.parametrize("step_s", [40, YEAR_S])
def test_step_of_a_running_learners_clock_uses_up_no_rounds(network, step_s):
    stop_others(network)
    network.restart_learner(0)
    run_until_published(network)
    network.wall_errors_s[0] = step_s
    network.run_rounds(5)
    network.wall_errors_s.clear()
    assert len(set(list_served_rounds(network, 30))) > 15


@pytest.mark.parametrize("error_s", [-10, -3_600])
@pytest.mark.parametrize("contact_rounds", [12, 200])
def test_single_neighbor_keeps_an_old_image_with_a_slow_clock_from_reusing_rounds(
    network, error_s, contact_rounds
):
    copy = network.copy_disk(0)
    for slot in range(2, 5):
        network.kill_learner(slot)
    previous_round = list_served_rounds(network, 100)[-1]
    network.wall_errors_s[0] = error_s
    lose_disk(network, "image", copy)
    served_rounds = list_served_rounds(network, contact_rounds)
    stop_others(network)
    served_rounds += list_served_rounds(network, 40)
    network.wall_errors_s.clear()
    for slot in range(1, 5):
        network.start_learner(slot)
    served_rounds += list_served_rounds(network, 80)
    assert served_rounds[0] > previous_round


@pytest.mark.parametrize("error_s", [20, 40])
def test_rounds_of_a_repaired_clock_are_waited_out_during_the_isolation(network, error_s):
    stop_others(network)
    for start_error_s, round_count in ((error_s, 40), (0, 230)):
        network.wall_errors_s[0] = start_error_s
        learner = network.restart_learner(0)
        assert list_served_rounds(network, round_count)
    for slot in range(1, 5):
        network.start_learner(slot)
    network.run_rounds(50)
    assert learner.get_status().release_count > 0


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize("kind", ["new_machine", "image"])
def test_ids_that_arrive_while_the_clock_is_far_behind_count_once(network, kind, has_restart):
    copy = network.copy_disk(0)
    network.time_s += YEAR_S
    network.wall_errors_s[0] = -YEAR_S / 2
    lose_disk(network, kind, copy)
    rows = network.create_rows(range(1, 101))
    assert network.send_rows(rows) == (0, 0, 100, 0)
    network.wall_errors_s.clear()
    if has_restart:
        network.restart_learner(0)
    network.run_rounds(130)
    network.send_rows(rows)
    assert network.learners[0].get_status().transaction_count == 100


def test_isolated_old_image_does_not_replace_a_served_model_at_its_start(network):
    """Its disk and clock equal those after a long outage, which therefore must wait too."""
    copy = network.copy_disk(0)
    train_model(network)
    stop_others(network)
    network.time_s += 60
    lose_disk(network, "image", copy)
    assert list_served_rounds(network, 100) == []


def test_only_neighbors_wrong_clock_delays_scores_until_the_ballots_timeout(network):
    stop_others(network)
    network.time_s += 500
    network.wall_errors_s[1] = 3_600
    network.start_learner(1)
    learner = network.restart_learner(0)
    network.run_rounds(100)
    assert not learner.can_score
    network.run_rounds(100)
    assert learner.scoring_round is not None


@pytest.mark.parametrize("kind", ["wipe", "restore", "image"])
def test_member_answers_once_the_roster_shows_that_all_others_have_left(network, kind):
    copy = network.copy_disk(0)
    stop_others(network)
    network.time_s += 500
    learner = lose_disk(network, kind, copy)
    assert list_served_rounds(network, 60) == []
    alliance = replace(network.alliance, version=2, members=network.alliance.members[:1])
    learner.apply_settings(network.create_settings(0), alliance)
    assert list_served_rounds(network, 60)[0] > 500 / ROUND_INTERVAL_S
