"""A memory image repeats no output of its original, whichever of its clocks show the gap."""

import pytest

from tests.core.network import Network
from tests.core.test_absent_clocks import cut_links
from tests.core.test_warm_up import restart_learner, start_network


def record_closed_windows(network):
    """Return a list that receives the index of each window that learner 0 closes with rows."""
    mechanism, closed_indexes = network.learners[0]._gate._mechanism, []
    release_sums = mechanism._release_sums

    def record_release(all_sums, indexes):
        if all_sums is mechanism._sums:
            closed_indexes.extend(indexes[all_sums[indexes].any(1)].tolist())
        return release_sums(all_sums, indexes)

    mechanism._release_sums = record_release
    return closed_indexes


def resume_image(image, original, advanced_clocks):
    if advanced_clocks == "all":
        image.time_s = original.time_s
    else:
        image.wall_errors_s = dict.fromkeys(image.learners, original.time_s - image.time_s)


@pytest.mark.parametrize("advanced_clocks", ["all", "wall"])
def test_image_repeats_no_open_sum(tmp_path, advanced_clocks):
    original, image = networks = [Network(tmp_path / name, 3) for name in ("original", "image")]
    for network in networks:
        network.run_rounds(700)
        network.send_rows(network.create_rows([1]))
        while not network.shared_rows:
            network.run_rounds(1)
    original_indexes, image_indexes = map(record_closed_windows, networks)
    original.run_rounds(1500)
    resume_image(image, original, advanced_clocks)
    image.run_rounds(1500)
    assert original_indexes
    assert not set(original_indexes) & set(image_indexes)


@pytest.mark.parametrize("advanced_clocks", ["all", "wall"])
def test_image_repeats_no_deferred_row(tmp_path, advanced_clocks):
    original, image = networks = [Network(tmp_path / name, 3) for name in ("original", "image")]
    for network in networks:
        network.run_rounds(700)
        cut_links(network, [1, 2])
        network.run_rounds(50)
        network.send_rows(network.create_rows([1]))
        network.run_rounds(100)
        assert not network.shared_rows
        cut_links(network, [])
    original.run_rounds(600)
    resume_image(image, original, advanced_clocks)
    image.run_rounds(600)
    assert len(original.shared_rows) == 1
    assert not image.shared_rows


@pytest.mark.parametrize("is_isolated", [False, True])
@pytest.mark.parametrize("uptime_round_count", [40, 70, 100])
def test_image_from_a_warm_up_repeats_no_row(tmp_path, uptime_round_count, is_isolated):
    """The image resumes as soon as its original has shared a row."""
    original, image = networks = [start_network(tmp_path / name, 60)[0] for name in "ab"]
    for network in networks:
        if is_isolated:
            network.kill_learner(1)
        restart_learner(network, True, 3, uptime_round_count)
        if is_isolated:
            network.start_learner(1)
        network.shared_rows.clear()
    original.run_rounds(20)  # A shorter gap is no pause.
    while not original.shared_rows:
        original.run_rounds(1)
    resume_image(image, original, "all")
    image.run_rounds(200)
    assert image.shared_rows
    assert not set(original.shared_rows) & set(image.shared_rows)


@pytest.mark.parametrize("advanced_slots", [[0, 1], [0], [1]], ids=str)
def test_image_from_before_the_first_neighbor_with_a_frozen_uptime_repeats_no_row(
    tmp_path, advanced_slots
):
    original, image = networks = [start_network(tmp_path / name, 60)[0] for name in "ab"]
    for network in networks:
        network.kill_learner(1)
        restart_learner(network, True, 3, 40)
        network.shared_rows.clear()
    original.start_learner(1)
    while not original.shared_rows:
        original.run_rounds(1)
    image.wall_errors_s = dict.fromkeys(advanced_slots, original.time_s - image.time_s)
    image.start_learner(1)
    image.run_rounds(300)
    assert not set(original.shared_rows) & set(image.shared_rows)


@pytest.mark.parametrize("advanced_clocks", ["all", "wall"])
@pytest.mark.parametrize("round_count", [70, 95, 130])
def test_image_from_an_isolation_repeats_no_row(tmp_path, round_count, advanced_clocks):
    """The image resumes as soon as its original has shared a row."""
    original, image = networks = [start_network(tmp_path / name, 90)[0] for name in "ab"]
    for network in networks:
        network.kill_learner(1)
        restart_learner(network, True, 0, 0)  # Its warm-up is 15 s.
        network.start_learner(1)
        network.run_rounds(150)
        network.kill_learner(1)
        network.run_rounds(round_count)
        network.start_learner(1)
        network.shared_rows.clear()
    original.run_rounds(20)  # A shorter gap is no pause.
    while not original.shared_rows:
        original.run_rounds(1)
    resume_image(image, original, advanced_clocks)
    image.run_rounds(300)
    assert image.shared_rows
    assert not set(original.shared_rows) & set(image.shared_rows)


def test_quick_start_repeats_no_row_of_an_image_that_detected_its_gap(tmp_path):
    """The image runs for 10 s, within a warm-up of the original's stop."""
    original, image = networks = [start_network(tmp_path / name, 90)[0] for name in "ab"]
    for network in networks:
        restart_learner(network, True, 0, 150)
    original.run_rounds(50)
    resume_image(image, original, "all")  # at the moment of the original's clean stop
    for network in networks:
        network.shared_rows.clear()
    image.run_rounds(50)
    restart_learner(original, True, 10, 200)
    assert original.shared_rows
    assert not set(original.shared_rows) & set(image.shared_rows)
