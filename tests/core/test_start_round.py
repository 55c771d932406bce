"""Before the first snapshot, the status and scores report no round that falls, then or later."""

import pytest

from meshwell.core import Instant
from tests.core.test_isolated_start import list_served_rounds
from tests.core.test_rollback import YEAR_S, lose_disk, stop_others


def reboot_machine(network):
    """Restart the monotonic clock of member 0. Its learner must restart too."""
    read_clock, boot_time_s = network.read_clock, network.time_s
    network.read_clock = lambda slot: Instant(
        network.time_s - boot_time_s * (slot == 0), read_clock(slot).wall_s
    )


def list_reported_rounds(network, round_count):
    learner, rounds = network.learners[0], []
    for _ in range(round_count):
        rounds += learner.get_status().round, learner.scoring_round
        network.run_rounds(1)
    return [round_number for round_number in rounds if round_number is not None]


@pytest.mark.parametrize("has_reboot", [False, True])
@pytest.mark.parametrize(
    ("kind", "is_isolated"),
    [("image", False), ("image", True), ("wipe", False), ("restore", False)],
)
def test_reported_round_does_not_fall_after_a_lost_disk(network, kind, is_isolated, has_reboot):
    copy = network.copy_disk(0)
    rounds = list_served_rounds(network, 100)
    if is_isolated:
        stop_others(network)
    if has_reboot:
        reboot_machine(network)
    assert (lose_disk(network, kind, copy).get_status().round is None) == has_reboot
    rounds += list_reported_rounds(network, 50)
    assert rounds == sorted(rounds)
    assert network.learners[0].published_round


@pytest.mark.parametrize("is_isolated", [False, True])
@pytest.mark.parametrize("error_s", [-YEAR_S, -30, 30, YEAR_S])
def test_reported_round_does_not_fall_around_a_wrong_clock(network, error_s, is_isolated):
    rounds = list_served_rounds(network, 10)
    if is_isolated:
        stop_others(network)
    network.kill_learner(0)
    network.run_rounds(100)
    network.start_learner(0)
    for next_error_s, round_count in (error_s, 1), (0, 40), (0, 40):
        rounds += list_reported_rounds(network, round_count)
        network.wall_errors_s[0] = next_error_s
        network.restart_learner(0)
    assert rounds == sorted(rounds)
    assert rounds[-1] < 500


def test_reported_round_does_not_fall_after_an_image_of_an_isolated_process(network):
    stop_others(network)
    network.time_s += 85
    network.restart_learner(0)
    assert list_served_rounds(network, 250)
    copy = network.copy_disk(0)
    network.start_learner(1)
    served_round = list_served_rounds(network, 100)[-1]
    assert lose_disk(network, "image", copy).get_status().round >= served_round
