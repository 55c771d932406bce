"""No empty, stale or absent majority sets a trained model back."""

import shutil

import numpy as np
import pytest

from meshwell.core import LearnerState
from meshwell.learning import SharedModel
from meshwell.learning.served_model import ServedModel
from tests.core.network import Network, create_batch
from tests.core.test_rollback import compute_logits, train_model

INDEXES = create_batch(0, 200).indexes


def check_model_spreads(network, served_logits, progress, keeper_slots=(0,)):
    """The keepers serve the model throughout, and after 150 rounds all members do."""

    def compute_distance(slot):
        snapshot = network.learners[slot].get_snapshot()
        return np.abs(snapshot.parameters[INDEXES].sum(1) - served_logits).mean() / progress

    for _ in range(150):
        network.run_rounds(1)
        for slot in keeper_slots:
            assert not network.learners[slot].get_snapshot() or compute_distance(slot) < 0.2
    assert max(map(compute_distance, network.learners)) < 0.2


def train_until_idle(network):
    _, progress = train_model(network)
    network.run_rounds(40)
    return compute_logits(network), progress


@pytest.mark.parametrize("has_started", [False, True])
def test_absent_majority_adopts_the_model_of_two_members(tmp_path, has_started):
    network = Network(tmp_path, 10)
    network.run_rounds(30 * has_started)
    for slot in range(2, 10):
        network.kill_learner(slot)
    network.run_rounds(30)
    served_logits, progress = train_until_idle(network)
    for slot in range(2, 10):
        network.start_learner(slot)
    check_model_spreads(network, served_logits, progress, keeper_slots=(0, 1))


@pytest.mark.parametrize("is_survivor_restarted", [False, True])
@pytest.mark.parametrize("kind", ["wipe", "new_machine", "image"])
def test_majority_that_lost_its_disks_adopts_the_survivors_model(
    network, kind, is_survivor_restarted
):
    copies = {slot: network.copy_disk(slot) for slot in range(1, 5)}
    served_logits, progress = train_until_idle(network)
    for slot, copy in copies.items():
        if kind == "wipe":
            shutil.rmtree(copy / "data")
        network.replace_disk(slot, None if kind == "new_machine" else copy)
    if is_survivor_restarted:
        network.restart_learner(0)
    check_model_spreads(network, served_logits, progress, range(5) if kind == "wipe" else [0])


def test_trained_state_that_was_stored_without_information_is_not_erased(network, monkeypatch):
    update_snapshot = ServedModel.update_snapshot

    def update_without_summary(model, cycle):
        update_snapshot(model, cycle)
        model.summary = b""

    with monkeypatch.context() as patch:
        patch.setattr(ServedModel, "update_snapshot", update_without_summary)
        served_logits, progress = train_until_idle(network)
    network.restart_learner(0)
    for slot in range(1, 5):
        network.replace_disk(slot)
    check_model_spreads(network, served_logits, progress)


def test_wiped_learner_adopts_the_model_of_exhausted_members(network):
    served_logits, progress = train_until_idle(network)
    for slot in range(1, 5):
        settings = network.create_settings(slot, epsilon_cap=1.0)
        network.learners[slot].apply_settings(settings, network.alliance)
    network.run_rounds(10)
    network.kill_learner(0)
    shutil.rmtree(network.directory / "0" / "data")
    network.start_learner(0)
    check_model_spreads(network, served_logits, progress)
    assert network.learners[1].get_status().state is LearnerState.EXHAUSTED


@pytest.mark.parametrize("has_neighbors", [False, True])
def test_old_image_waits_briefly_for_the_neighbors_before_it_scores(network, has_neighbors):
    copy = network.copy_disk(0)
    served_logits, progress = train_until_idle(network)
    for slot in () if has_neighbors else range(1, 5):
        network.kill_learner(slot)
    learner = network.replace_disk(0, copy)
    for _ in range(40):
        if not learner.can_score:
            network.run_rounds(1)
    assert learner.scoring_round is not None
    distance = np.abs(compute_logits(network) - served_logits).mean()
    assert (distance < 0.2 * progress) == has_neighbors


def test_learner_that_mixes_with_nobody_is_not_active(network, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(SharedModel, "receive_payload", lambda *_: None)
        network.run_rounds(40)
        assert network.learners[0].get_status().state is LearnerState.ISOLATED
    network.run_rounds(15)
    assert network.learners[0].get_status().state is LearnerState.ACTIVE


def test_rows_of_an_isolated_learner_enter_once_after_it_has_rejoined(network):
    for slot in range(1, 5):
        network.kill_learner(slot)
    network.run_rounds(30)
    network.send_rows(network.create_rows(range(1, 101), np.linspace(0, 15, 100)))
    network.run_rounds(100)
    assert network.shared_rows == []
    for slot in range(1, 5):
        network.start_learner(slot)
    network.run_rounds(200)
    assert sorted(row_id for row_id, _ in network.shared_rows) == list(range(1, 101))


@pytest.mark.parametrize("neighbor_count", [1, 2])
@pytest.mark.parametrize("kind", ["new_machine", "image"])
def test_joiner_that_loses_its_links_serves_the_model_that_it_has_received(
    network, kind, neighbor_count
):
    copy = network.copy_disk(0)
    served_logits, progress = train_until_idle(network)
    for slot in range(1 + neighbor_count, 5):
        network.kill_learner(slot)
    learner = network.replace_disk(0, copy if kind == "image" else None)
    while len(learner._shared.answered_slots) < neighbor_count:
        network.run_rounds(1)
    assert learner._shared.is_joining
    for slot in range(1, 1 + neighbor_count):
        network.kill_learner(slot)
    check_model_spreads(network, served_logits, progress)
