"""Rows that are resent after a restored or wiped disk must not be released again."""

import shutil

import pytest

from meshwell.core import BatchResult, Lane, LearnerState, Outcome, get_witness_path
from meshwell.core.spend import SpendLedger
from meshwell.features import EncodedBatch
from meshwell.gossip import decode_release
from tests.core.network import Network, create_batch


def send_batches(network, sequences, rounds_per_batch=4):
    for sequence in sequences:
        assert network.submit_batch(0, sequence, create_batch(sequence)).outcome is Outcome.ACCEPTED
        network.run_rounds(rounds_per_batch)


@pytest.mark.parametrize("lost_round_count", [1, 3, 6, 9, 12, 70])
def test_producer_that_resumes_from_a_restored_log(network, admitted_rows, lost_round_count):
    send_batches(network, range(2))
    copy = network.copy_disk(0)
    send_batches(network, range(2, 2 + lost_round_count), 1)
    network.replace_disk(0, copy)
    send_batches(network, range(2, 2 + lost_round_count), 1)
    network.run_rounds(40)
    assert 0 < len(admitted_rows) == len(set(admitted_rows))


def test_gap_fences_a_producer_until_it_is_past_what_it_had_sent(network, admitted_rows):
    send_batches(network, range(5))
    network.run_rounds(15)
    network.replace_disk(0)
    assert network.submit_batch(0, 5, create_batch(5)) == BatchResult(Outcome.SEQUENCE_GAP, 0, True)
    send_batches(network, range(3))
    network.restart_learner(0)
    send_batches(network, range(3, 8))
    network.run_rounds(15)
    expected_batches = [create_batch(sequence) for sequence in (0, 1, 2, 3, 4, 6, 7)]
    assert admitted_rows == [row.tobytes() for batch in expected_batches for row in batch.indexes]


def test_wiped_learner_charges_the_limit_and_continues_above_its_rounds(network):
    for _ in range(3):  # each restart moves the round number ahead of the schedule
        network.restart_learner(0)
        network.run_rounds(20)
    published_round = network.learners[0].get_snapshot().round
    learner = network.replace_disk(0)
    while learner.get_snapshot() is None:
        network.run_rounds(1)
    assert learner.get_snapshot().round > published_round
    network.run_rounds(5)
    status = learner.get_status()
    assert status.is_rollback_unresolved
    assert 3.999 < status.epsilon_spent <= 4
    releases = list(dict.fromkeys(network.releases[0]))
    rounds = [decode_release(release).round for release in releases]
    assert rounds == sorted(set(rounds))


def test_ordinary_restarts_are_not_taken_for_a_rollback(network):
    for round_count in (1, 2, 7, 30, 3, 15):
        network.restart_learner(0)
        network.run_rounds(round_count)
    assert not network.learners[0].get_status().is_rollback_unresolved


def test_marked_restore_fences_durably_until_the_fence_is_removed(network, admitted_rows):
    network.stores[0].mark_restored(network.create_settings(0), network.now.wall_s)
    network.restart_learner(0)
    send_batches(network, range(3), 10)
    learner = network.restart_learner(0)
    assert learner.get_producer("unknown").is_fenced
    assert admitted_rows == []
    learner.remove_fence(None, lambda result: None)
    network.execute_writes(0)
    send_batches(network, [3], 30)
    assert len(admitted_rows) == 20


def test_wiped_learner_sends_no_release_before_its_first_record_is_durable(network):
    network.replace_disk(0)
    network.stalled_lanes.add((0, Lane.LEDGER))
    network.releases[0].clear()
    network.run_rounds(30)
    assert network.releases[0] == []


def test_no_release_until_a_detected_rollback_is_durable(network):
    copy = network.copy_disk(0)
    network.run_rounds(40)
    for slot in range(1, 5):  # The checkpoint keeps the evidence across the restart.
        network.learners[slot].request_checkpoint()
        network.execute_writes(slot)
        network.kill_learner(slot)
    learner = network.replace_disk(0, copy)
    network.run_rounds(200)  # Its durable reservation now covers the rounds that follow.
    network.stalled_lanes.add((0, Lane.LEDGER))
    network.releases[0].clear()
    for slot in range(1, 5):
        network.start_learner(slot)
    network.run_rounds(30)
    status = learner.get_status()
    assert (status.state, status.is_rollback_unresolved) == (LearnerState.ACTIVE, True)
    assert network.releases[0] == []
    network.stalled_lanes.clear()
    network.run_rounds(3)
    assert network.releases[0]


@pytest.mark.parametrize("settings", [{"noise_multiplier": 5.0}, {"epsilon_cap": 1.0}])
def test_wipe_with_new_settings_does_not_lower_the_spend(network, settings):
    network.replace_disk(0)
    learner = network.restart_learner(0, **settings)
    network.releases[0].clear()
    network.run_rounds(30)
    assert learner.get_status().epsilon_spent > 3.999
    assert bool(network.releases[0]) == ("epsilon_cap" not in settings)


def test_producer_that_resends_in_smaller_batches_stays_fenced(network, admitted_rows):
    send_batches(network, range(3))
    network.run_rounds(15)
    network.replace_disk(0)
    network.submit_batch(0, 3, create_batch(3))
    for sequence in range(12):
        batch, rows = create_batch(sequence // 4), slice(sequence % 4 * 5, sequence % 4 * 5 + 5)
        network.submit_batch(0, sequence, EncodedBatch(batch.indexes[rows], batch.labels[rows]))
        network.run_rounds(4)
    assert not network.submit_batch(0, 12, create_batch(3)).is_fenced
    network.run_rounds(15)
    assert len(admitted_rows) == len(set(admitted_rows)) == 60


def test_marker_reveals_a_wipe_without_any_neighbor(network, tmp_path):
    for is_expected_fenced in (False, True):
        learner = network.replace_disk(0, marker_path=tmp_path / "marker")
        assert learner.get_producer("producer").is_fenced == is_expected_fenced


@pytest.mark.parametrize("lost_round_count", [1, 6, 12, 23, 70])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_witness_reveals_a_rollback_that_every_neighbor_conceals(
    network, admitted_rows, tmp_path, monkeypatch, lost_round_count, is_restarted
):
    monkeypatch.setattr(SpendLedger, "is_past_ledger", lambda *_: False)
    settings = {"marker_path": tmp_path / "marker"}
    network.restart_learner(0, **settings)
    send_batches(network, range(2), 15)
    copy = network.copy_disk(0)
    send_batches(network, range(2, 2 + lost_round_count), 1)
    before = network.learners[0].get_status()
    if is_restarted:
        network.restart_learner(0, **settings)
    network.replace_disk(0, copy, **settings)
    network.run_rounds(30)
    send_batches(network, range(2, 2 + lost_round_count), 1)
    network.run_rounds(40)
    assert 0 < len(admitted_rows) == len(set(admitted_rows))
    assert network.learners[0].get_status().epsilon_spent >= before.epsilon_spent
    rounds = [decode_release(release).round for release in dict.fromkeys(network.releases[0])]
    assert rounds == sorted(set(rounds))


@pytest.mark.parametrize(
    "change_witness",
    [
        lambda data, old_data: data,
        lambda data, old_data: old_data,
        lambda data, old_data: data[:16] + old_data[16:],
        lambda data, old_data: data[:3],
        lambda data, old_data: bytes(len(data)),
    ],
    ids=["current", "old", "torn", "truncated", "zeroed"],
)
def test_witness_after_a_power_loss_fences_nobody(network, tmp_path, change_witness):
    marker_path = tmp_path / "marker"
    network.restart_learner(0, marker_path=marker_path)
    network.run_rounds(20)
    witness_path = get_witness_path(marker_path)
    old_data = witness_path.read_bytes()
    network.run_rounds(20)
    witness_path.write_bytes(change_witness(witness_path.read_bytes(), old_data))
    assert not network.restart_learner(0, marker_path=marker_path).get_producer("p").is_fenced


def test_late_evidence_of_a_witnessed_loss_does_not_fence_again(tmp_path):
    network, settings = Network(tmp_path, 2), {"marker_path": tmp_path / "marker"}
    network.restart_learner(0, **settings)
    network.run_rounds(100)
    network.learners[1].request_checkpoint()
    network.execute_writes(1)
    network.kill_learner(1)
    network.replace_disk(0, **settings).remove_fence(None, lambda result: None)
    network.execute_writes(0)
    learner = network.restart_learner(0, **settings)
    network.start_learner(1)
    network.run_rounds(40)
    assert learner.get_status().state is LearnerState.ACTIVE
    assert not learner.get_producer("producer").is_fenced


def test_crash_before_the_first_round_is_not_taken_for_a_wipe(network, tmp_path):
    network.replace_disk(0, marker_path=tmp_path / "marker")
    learner = network.restart_learner(0, marker_path=tmp_path / "marker")
    assert not learner.get_producer("producer").is_fenced


@pytest.mark.parametrize("noise_multiplier", [None, 1.45])
@pytest.mark.parametrize("loss", ["wipe", "restore"])
def test_known_loss_lowers_neither_spend_nor_round_without_evidence(
    tmp_path, loss, noise_multiplier
):
    network = Network(tmp_path, 4)
    settings = {"marker_path": tmp_path / "marker", "noise_multiplier": noise_multiplier}
    for _ in range(2):  # The second loss must continue above the rounds that follow the first.
        network.restart_learner(0, **settings)
        copy = network.copy_disk(0)
        for _ in range(3):  # Each restart moves the round number ahead of the schedule.
            network.restart_learner(0, **settings)
            network.run_rounds(40)
        before = network.learners[0].get_status()
        for slot in (1, 2, 3):  # The neighbors lose their evidence.
            network.replace_disk(slot)
        if loss == "wipe":
            shutil.rmtree(copy)
            learner = network.replace_disk(0, **settings)
        else:
            network.replace_disk(0, copy)
            restore_settings = network.create_settings(0, noise_multiplier=noise_multiplier)
            network.stores[0].mark_restored(restore_settings, network.now.wall_s)
            learner = network.restart_learner(0, **settings)
        assert learner.get_status().epsilon_spent >= before.epsilon_spent
        network.releases[0].clear()
        while learner.get_snapshot() is None:
            network.run_rounds(1)
        assert learner.get_snapshot().round > before.round
        network.run_rounds(10)
        assert bool(network.releases[0]) == (noise_multiplier is None)


@pytest.mark.parametrize("caps", [(4.0, 2.0), (4.0, 8.0, 4.0), (8.0, 2.0, 1.0, 4.0)])
def test_wipe_without_evidence_charges_the_highest_cap_ever_started_with(tmp_path, caps):
    network = Network(tmp_path, 1)
    for cap in caps[:-1]:
        network.restart_learner(0, marker_path=tmp_path / "marker", epsilon_cap=cap)
    for _ in range(2):
        learner = network.replace_disk(0, marker_path=tmp_path / "marker", epsilon_cap=caps[-1])
        network.run_rounds(1)
        assert learner.get_status().epsilon_spent == pytest.approx(max(caps), rel=1e-4)
        assert learner.get_status().state is LearnerState.EXHAUSTED
