"""Lost disks: no row is shared twice, and no round, spend or snapshot goes back."""

import shutil
from contextlib import closing

import numpy as np
import pytest

from meshwell.core import LearnerState, LearnerStore, Outcome, WriteQueue
from meshwell.features import LabelCode
from meshwell.gossip import decode_release
from meshwell.storage import LocalFileSystem
from tests.core.network import DELAY_S, Network, create_batch

YEAR_S = 3.15e7


def list_shared_ids(network):
    return sorted(row_id for row_id, _ in network.shared_rows)


def lose_disk(network, kind, copy=None, **settings):
    """Replace the disk of member 0, and start it again."""
    if kind in ("image", "new_machine"):
        return network.replace_disk(0, copy if kind == "image" else None, **settings)
    network.kill_learner(0)
    directory = network.directory / "0" / "data"
    shutil.rmtree(directory)
    if kind == "restore":
        shutil.copytree(copy / "data", directory)
        with closing(LearnerStore(LocalFileSystem(), directory)) as store:
            store.mark_restored(network.create_settings(0), network.read_clock(0).wall_s)
    return network.start_learner(0, **settings)


def stop_others(network):
    for slot in set(network.learners) - {0}:
        network.kill_learner(slot)


def run_until_published(network, slot=0):
    for _ in range(100):
        if snapshot := network.learners[slot].get_snapshot():
            return snapshot
        network.run_rounds(1)
    raise AssertionError(f"member {slot} published nothing in 100 rounds")


LOSS_KINDS = ["image", "new_machine", "wipe", "restore"]


@pytest.mark.parametrize("clock_error_s", [0, -1.5, -3_600, YEAR_S])
@pytest.mark.parametrize("kind", LOSS_KINDS)
def test_resent_rows_are_shared_once_after_two_lost_disks(network, kind, clock_error_s):
    copy, rng = network.copy_disk(0), np.random.default_rng(0)
    rows = network.create_rows(range(1, 3_001), np.linspace(0, 30, 3_000))
    assert network.send_rows(rows) == (3_000, 0, 0, 0)
    for attempt in range(2):
        network.run_rounds(40)
        network.wall_errors_s[0] = clock_error_s
        lose_disk(network, kind, copy)
        for part in np.array_split(rng.permutation(3_000), 3 + attempt):
            network.send_rows(rows.select_rows(part), f"producer-{attempt}")
    network.run_rounds(40)
    network.wall_errors_s.clear()
    network.run_rounds(5)
    network.send_rows(rows)
    network.send_rows(network.create_rows([5_000], 5))
    network.run_rounds(50)
    ids = list_shared_ids(network)
    assert len(ids) == len(set(ids)) > 400
    assert ids[-1] == 5_000
    assert abs(clock_error_s) > 2 or ids[-2] == 3_000
    rounds = [decode_release(release).round for release in dict.fromkeys(network.releases[0])]
    assert rounds == sorted(set(rounds))


@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize("kind", ["wipe", "restore"])
def test_resend_from_sequence_zero_after_a_gap_shares_nothing_twice(network, kind, has_ids):
    network.restart_learner(0, is_test_member=True)
    network.run_rounds(40)
    copy = network.copy_disk(0)
    batches = [
        network.create_rows(1 + 20 * index + np.arange(20)) if has_ids else create_batch(index)
        for index in range(20)
    ]
    for _ in range(3):
        for sequence, batch in enumerate(batches):
            assert network.submit_batch(0, sequence, batch).outcome is Outcome.ACCEPTED
        network.run_rounds(60)
        assert len(network.shared_rows) == network.learners[0].get_status().transaction_count == 400
        lose_disk(network, kind, copy, is_test_member=True)
        network.run_rounds(40)
        assert network.submit_batch(0, 10, batches[10]).outcome is Outcome.SEQUENCE_GAP


def test_rollback_of_every_member_shares_nothing_twice(network):
    copies = {slot: network.copy_disk(slot) for slot in network.learners}
    rows = network.create_rows(range(1, 5_001))
    network.send_rows(rows)
    network.run_rounds(20)
    for slot, copy in copies.items():
        network.replace_disk(slot, copy)
    network.run_rounds(40)
    assert network.send_rows(rows) == (0, 5_000, 0, 0)
    network.run_rounds(40)
    assert list_shared_ids(network) == list(range(1, 5_001))


@pytest.mark.parametrize("kind", ["wipe", "restore"])
def test_known_loss_fences_older_rows_although_the_delay_is_raised(network, kind):
    network.restart_learner(0, is_test_member=True)
    network.run_rounds(40)
    copy, rows = network.copy_disk(0), network.create_rows(range(1, 101))
    network.send_rows(rows)
    network.send_rows(create_batch(0))
    network.run_rounds(40)
    assert len(network.shared_rows) == 120
    lose_disk(network, kind, copy, delay_s=10 * DELAY_S, is_test_member=True)
    assert network.submit_batch(0, 1, create_batch(0)).outcome is Outcome.SEQUENCE_GAP
    for _ in range(2):  # before and after the clocks agree
        assert network.send_rows(rows)[:2] == network.send_rows(create_batch(0))[:2] == (0, 0)
        network.run_rounds(100)
    assert len(network.shared_rows) == 120


@pytest.mark.parametrize("clock_error_s", [0, -3_600])
@pytest.mark.parametrize("kind", LOSS_KINDS)
def test_round_rises_through_repeated_losses(network, kind, clock_error_s):
    network.time_s += 7_200
    network.run_rounds(60)
    copy = network.copy_disk(0)
    for _ in range(2):
        network.run_rounds(60)
        previous_round = network.learners[0].get_snapshot().round
        network.wall_errors_s[0] = clock_error_s
        lose_disk(network, kind, copy)
        assert previous_round < run_until_published(network).round < previous_round + 40


def test_round_rises_after_an_isolated_image_rollback(network):
    copy = network.copy_disk(0)
    network.run_rounds(200)
    previous_round = network.learners[0].get_snapshot().round
    stop_others(network)
    lose_disk(network, "image", copy)
    assert run_until_published(network).round > previous_round


@pytest.mark.parametrize("clock_error_s", [-YEAR_S, -4, 4, YEAR_S])
def test_round_rises_after_an_isolated_start_with_a_wrong_clock(network, clock_error_s):
    stop_others(network)
    rounds = [network.learners[0].get_snapshot().round]
    for error_s in (clock_error_s, 0):
        network.wall_errors_s[0] = error_s
        network.restart_learner(0)
        if error_s == YEAR_S:  # An image that is a year old looks the same.
            network.run_rounds(100)
            assert network.learners[0].get_snapshot() is None
            continue
        rounds.append(run_until_published(network).round)
        network.run_rounds(20)
        rounds.append(network.learners[0].get_snapshot().round)
    for slot in range(1, 5):
        network.start_learner(slot)
    lose_disk(network, "wipe")
    rounds.append(run_until_published(network).round)
    assert rounds == sorted(set(rounds))


@pytest.mark.parametrize("kind", ["wipe", "restore"])
def test_known_loss_serves_nothing_until_the_learner_has_caught_up(network, kind):
    copy = network.copy_disk(0)
    stop_others(network)
    lose_disk(network, kind, copy)
    for _ in range(2):
        network.run_rounds(60)
        learner = network.learners[0]
        assert (learner.get_snapshot(), learner.can_score) == (None, False)
        assert learner.get_status().is_rollback_unresolved
        assert network.send_rows(create_batch(0)) == (0, 0, 20, 0)
        network.restart_learner(0)
    for slot in range(1, 5):
        network.start_learner(slot)
    run_until_published(network)
    network.run_rounds(2)
    assert not network.restart_learner(0).get_status().is_rollback_unresolved


def test_ordinary_restart_scores_at_once(network):
    previous_round = network.learners[0].published_round
    learner = network.restart_learner(0)
    scoring_round = learner.scoring_round
    assert not learner.get_status().is_rollback_unresolved
    assert previous_round <= scoring_round < run_until_published(network).round


def test_crash_before_the_first_round_is_not_taken_for_a_wipe(tmp_path):
    assert not Network(tmp_path, 2).restart_learner(0).get_status().is_rollback_unresolved


def test_wipe_with_a_lower_cap_does_not_lower_the_spend(network):
    learner = lose_disk(network, "wipe", epsilon_cap=1.0)
    network.releases[0].clear()
    network.run_rounds(60)
    assert learner.get_status().state is LearnerState.EXHAUSTED
    assert learner.get_status().epsilon_spent > 3.99
    assert network.releases[0] == []


@pytest.mark.parametrize("fault", [None, "failing_queues", "stalled_queues"])
def test_restart_serves_the_last_snapshot_without_any_neighbor(network, fault):
    for sequence in range(12):
        for slot in network.learners:
            ids = np.arange(1, 201) + 1_000 * sequence
            network.send_rows(network.create_rows(ids, label=sequence % 2), slot=slot)
        network.run_rounds(5)
    if fault:
        getattr(network, fault).add((0, WriteQueue.BATCH_LOG))
    network.run_rounds(23)
    served = network.learners[0].get_snapshot()
    network.failing_queues = network.stalled_queues = set()
    stop_others(network)
    network.restart_learner(0)
    snapshot = run_until_published(network)
    assert snapshot.round > served.round
    np.testing.assert_array_equal(snapshot.parameters, served.parameters)


def compute_logits(network):
    return network.learners[0].get_snapshot().parameters[create_batch(0, 200).indexes].sum(1)


def train_model(network, has_late_labels=False):
    """Move the model far from the checkpoints. Return its logits, and how far they moved."""
    first_logits = compute_logits(network)
    for index in range(40):
        for slot in network.learners:
            rows = network.create_rows(np.arange(1, 201) + 1_000 * index)
            is_fraud = np.random.default_rng([index, slot]).random(200) < 0.02
            rows.labels[:] = LabelCode.TRANSACTION if has_late_labels else is_fraud
            network.send_rows(rows, slot=slot)
            if has_late_labels:
                reports = rows.select_rows(is_fraud)
                reports.labels[:] = LabelCode.FRAUD_REPORT
                network.send_rows(reports, slot=slot)
        network.run_rounds(5)
    progress = np.abs(compute_logits(network) - first_logits).mean()
    assert progress > 0.5
    return compute_logits(network), progress


def check_next_snapshots(network, served_logits, progress):
    run_until_published(network)
    for _ in range(30):
        assert np.abs(compute_logits(network) - served_logits).mean() < 0.2 * progress
        network.run_rounds(1)


@pytest.mark.parametrize("has_late_labels", [False, True])
def test_restart_of_every_learner_continues_from_the_last_snapshot(network, has_late_labels):
    served_logits, progress = train_model(network, has_late_labels)
    for slot in range(5):
        network.restart_learner(slot)
    check_next_snapshots(network, served_logits, progress)


@pytest.mark.parametrize("neighbor_count", [1, 2, 4])
@pytest.mark.parametrize("restart_count", [0, 1])
@pytest.mark.parametrize("kind", ["wipe", "restore"])
def test_first_snapshot_after_a_known_loss_is_the_neighbors_model(
    network, kind, restart_count, neighbor_count
):
    copy = network.copy_disk(0)
    served_logits, progress = train_model(network)
    stop_others(network)
    lose_disk(network, kind, copy)
    for _ in range(restart_count):
        network.run_rounds(30)
        network.restart_learner(0)
    network.run_rounds(30)
    for slot in range(1, 1 + neighbor_count):
        network.start_learner(slot)
    check_next_snapshots(network, served_logits, progress)


def test_restore_of_every_member_continues_from_the_backups(network):
    served_logits, progress = train_model(network)
    for slot in range(5):
        network.stores[slot].mark_restored(network.create_settings(slot), network.now.wall_s)
        network.restart_learner(slot)
    network.run_rounds(35)
    assert network.learners[0].get_snapshot() is None
    check_next_snapshots(network, served_logits, progress)


def test_superseded_copy_never_releases_again(network):
    network.learners[0].record_overlap(network.now.wall_s - 5)
    network.releases[0].clear()
    network.run_rounds(1)
    learner = network.restart_learner(0)
    network.run_rounds(60)
    assert learner.get_status().state is LearnerState.SUPERSEDED
    assert network.releases[0] == []


@pytest.mark.parametrize("round_count", [60, 63])  # two phases of the cycle
@pytest.mark.parametrize("clock_error_s", [-11, 3_600])
@pytest.mark.parametrize("kind", ["wipe", "restore"])
def test_neighbors_clocks_do_not_move_the_fence(network, kind, clock_error_s, round_count):
    copy, rows = network.copy_disk(0), network.create_rows([1, 2], label=LabelCode.FRAUD)
    network.send_rows(rows)
    network.run_rounds(40)
    network.wall_errors_s = dict.fromkeys(set(network.learners) - {0}, clock_error_s)
    network.run_rounds(10)
    lose_disk(network, kind, copy)
    for row_id in (1, 2):  # during the wrong votes, and after them
        network.run_rounds(round_count)
        report = network.create_rows([row_id], 20, label=LabelCode.FRAUD_REPORT)
        report.transaction_times = rows.event_times[:1]
        assert network.send_rows(report) == (0, 0, 1, 0)
        network.wall_errors_s.clear()
    assert network.send_rows(network.create_rows([3])) == (1, 0, 0, 0)


def test_ids_do_not_expire_by_a_time_that_the_ledger_lacks(network):
    rows = network.create_rows([1], 30)
    network.send_rows(rows)
    network.stalled_queues.add((0, WriteQueue.LEDGER))
    network.wall_errors_s = dict.fromkeys(network.learners, YEAR_S)
    network.run_rounds(20)
    network.send_rows(rows)
    network.stalled_queues.clear()
    network.wall_errors_s.clear()
    network.restart_learner(0)
    network.run_rounds(180)
    assert list_shared_ids(network) == [1]
