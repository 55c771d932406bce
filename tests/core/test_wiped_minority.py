"""Members that know that they lost their disks do not confirm each other's empty state."""

import shutil
from contextlib import closing

import numpy as np
import pytest

from meshwell.core import LearnerStore
from meshwell.storage import LocalFileSystem
from tests.core.network import DELAY_S, Network


def train_alliance(directory, member_count):
    network = Network(directory, member_count)
    network.run_rounds(60)
    train_members(network, network.learners)
    return network


def train_members(network, slots):
    for first_id in range(1, 20_000, 2_000):
        for slot in slots:
            rows = network.create_rows(range(first_id, first_id + 2_000), DELAY_S)
            rows.labels[::20] = 1
            network.send_rows(rows, slot=slot)
        network.run_rounds(7)
    network.run_rounds(80)


def replace_members(network, slots):
    """Without their start markers, they are like members that have never started."""
    for slot in slots:
        network.kill_learner(slot)
        shutil.rmtree(network.directory / str(slot))
    for slot in slots:
        network.start_learner(slot)


def wipe_disks(network, slots):
    for slot in slots:
        network.kill_learner(slot)
        shutil.rmtree(network.directory / str(slot) / "data")
    for slot in slots:
        network.start_learner(slot)


@pytest.mark.parametrize(
    ("member_count", "wiped_count", "is_machine_on", "round_count"),
    [
        (5, 2, True, 200),
        (5, 2, False, 2_000),
        (4, 2, True, 200),
        (9, 4, False, 400),
        (20, 10, True, 400),
    ],
)
def test_wiped_members_serve_nothing_until_the_others_return(
    tmp_path, member_count, wiped_count, is_machine_on, round_count
):
    network = train_alliance(tmp_path, member_count)
    expected = network.learners[0].get_snapshot().parameters
    untrained = Network(tmp_path / "new", 2).learners[0].compute_parameters(True)
    for slot in range(wiped_count, member_count):
        network.kill_learner(slot, is_machine_on)
    wipe_disks(network, range(wiped_count))
    learners = list(network.learners.values())
    network.run_rounds(round_count)
    assert not any(learner.can_score or learner.get_snapshot() for learner in learners)
    for slot in range(wiped_count, member_count):
        network.start_learner(slot)
    for _ in range(300):
        network.run_rounds(1)
        for snapshot in filter(None, (learner.get_snapshot() for learner in learners)):
            error = np.linalg.norm(snapshot.parameters - expected)
            assert error < 0.2 * np.linalg.norm(untrained - expected)
    assert all(learner.get_snapshot() for learner in learners)


def test_wiped_member_adopts_from_a_trained_neighbor_without_a_quorum(tmp_path):
    network = train_alliance(tmp_path, 5)
    for slot in 2, 3, 4:
        network.kill_learner(slot, is_machine_on=False)
    wipe_disks(network, [0])
    network.run_rounds(100)
    actual, expected = (network.learners[slot].get_snapshot().parameters for slot in (0, 1))
    untrained = Network(tmp_path / "new", 2).learners[0].compute_parameters(True)
    assert np.linalg.norm(actual - expected) < np.linalg.norm(actual - untrained) / 2


@pytest.mark.parametrize(
    ("member_count", "wiped_count", "round_count"),
    [(5, 3, 100), (12, 12, 200), (20, 11, 200), (40, 40, 200)],
)
def test_wiped_majority_continues(tmp_path, member_count, wiped_count, round_count):
    network = train_alliance(tmp_path, member_count)
    for slot in range(wiped_count, member_count):
        network.kill_learner(slot)
    wipe_disks(network, range(wiped_count))
    network.run_rounds(round_count)
    assert all(learner.get_snapshot() for learner in network.learners.values())


@pytest.mark.parametrize("idle_round_count", [0, 30, 300])
def test_wiped_member_follows_neighbors_that_train_later(tmp_path, idle_round_count):
    network = Network(tmp_path, 7)
    for slot in range(3, 7):
        network.kill_learner(slot)
    network.run_rounds(60)
    replace_members(network, [1, 2])
    network.run_rounds(idle_round_count)
    wipe_disks(network, [0])
    network.run_rounds(100)
    train_members(network, [1, 2])
    network.run_rounds(200)
    intercepts = [learner.get_snapshot().parameters[0] for learner in network.learners.values()]
    assert np.ptp(intercepts) < 0.05


@pytest.mark.xfail(strict=True, reason="it adopts from members that have never trained")
def test_wiped_member_does_not_serve_the_model_of_new_members(tmp_path):
    network = train_alliance(tmp_path, 7)
    for slot in range(3, 7):
        network.kill_learner(slot)
    network.kill_learner(0)
    shutil.rmtree(tmp_path / "0" / "data")
    replace_members(network, [1, 2])
    network.run_rounds(60)
    learner = network.start_learner(0)
    network.run_rounds(100)
    assert not learner.get_snapshot()


@pytest.mark.xfail(strict=True, reason="an equal vote does not lead, and is not a majority")
def test_restored_pair_adopts_from_an_idle_member(tmp_path):
    network = Network(tmp_path, 7)
    for slot in range(3, 7):
        network.kill_learner(slot)
    network.run_rounds(60)
    for slot in 0, 1:
        network.kill_learner(slot)
        with closing(LearnerStore(LocalFileSystem(), tmp_path / str(slot) / "data")) as store:
            store.mark_restored(network.create_settings(slot), network.now.wall_s)
    for slot in 0, 1:
        network.start_learner(slot)
    network.run_rounds(300)
    assert all(learner.get_snapshot() for learner in network.learners.values())
