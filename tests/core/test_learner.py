import gc
import weakref

import msgspec
import numpy as np
import pytest

from meshwell.core import LearnerState, WriteQueue
from meshwell.errors import MeshwellError
from meshwell.gossip import decode_release
from meshwell.privacy import SystemRandomSource, WindowMechanism
from tests.core.network import Network, create_batch
from tests.core.test_rollback import train_model


@pytest.mark.parametrize("member_count", [2, 3, 5, 8, 12])
def test_idle_learners_started_together_form_one_network(tmp_path, member_count):
    network = Network(tmp_path, member_count)
    network.run_rounds(45)
    for learner in network.learners.values():
        status = learner.get_status()
        assert status.state is LearnerState.ACTIVE
        assert status.reachable_member_count == member_count
        assert min(4, member_count - 1) <= len(status.neighbors) <= 8
        assert np.isfinite(learner.get_snapshot().parameters).all()


def test_every_neighbor_gets_the_same_release(network):
    network.releases[0].clear()
    for sequence in range(20):
        network.submit_batch(0, sequence, create_batch(sequence, 50 * sequence))
        network.run_rounds(1)
    assert len(network.releases[0]) == 20 * 4
    assert len(set(network.releases[0])) == 20


@pytest.mark.parametrize("fault", ["failing_queues", "stalled_queues"])
def test_nothing_leaves_past_the_durable_reservation(network, fault):
    getattr(network, fault).add((0, WriteQueue.LEDGER))
    network.run_rounds(80)
    reserved_round = network.stores[0]._read_last_record().reserved_round
    assert decode_release(network.releases[0][-1]).round <= reserved_round
    assert network.learners[0].get_snapshot().round == reserved_round
    getattr(network, fault).clear()
    network.run_rounds(5)
    assert decode_release(network.releases[0][-1]).round > reserved_round


def test_exhausted_learner_stays_silent_and_still_listens(network):
    learner = network.restart_learner(0, epsilon_cap=1.0)
    network.releases[0].clear()
    network.run_rounds(40)
    assert learner.get_status().state is LearnerState.EXHAUSTED
    snapshot = learner.get_snapshot()
    for slot in range(1, 5):
        network.send_rows(network.create_rows(range(1, 501), label=1), slot=slot)
    network.run_rounds(50)
    assert network.releases[0] == []
    assert 3.99 < learner.get_status().epsilon_spent <= 4
    assert not np.array_equal(learner.get_snapshot().parameters, snapshot.parameters)
    assert 0 not in [neighbor.slot for neighbor in network.learners[1].get_status().neighbors]


def test_noise_too_small_for_the_cap_releases_nothing_until_the_cap_is_raised(tmp_path):
    network = Network(tmp_path, 4)
    learner = network.restart_learner(0, noise_multiplier=1.45)
    network.run_rounds(60)
    assert learner.get_status().state is LearnerState.EXHAUSTED
    assert (network.releases[0], learner.get_status().epsilon_spent) == ([], 0)
    learner.apply_settings(network.create_settings(0, 8.0), network.alliance)
    network.run_rounds(20)
    assert network.releases[0]
    assert 4 < learner.get_status().epsilon_spent < 4.2


def test_lowering_the_cap_below_the_spend_stops_releases_at_once(network):
    network.learners[0].apply_settings(network.create_settings(0, 0.1), network.alliance)
    network.releases[0].clear()
    network.run_rounds(3)
    assert network.releases[0] == []


def test_isolated_learner_publishes_a_frozen_model(network):
    for slot in range(1, 5):
        network.kill_learner(slot)
    network.run_rounds(2)
    learner = network.learners[0]
    before = learner.get_snapshot()
    network.run_rounds(100)
    assert learner.get_status().state is LearnerState.ISOLATED
    assert learner.get_snapshot().round == before.round + 100
    assert np.array_equal(learner.get_snapshot().parameters, before.parameters)


@pytest.mark.parametrize("state", [LearnerState.ISOLATED, LearnerState.EXHAUSTED])
def test_learner_that_does_not_release_still_trains_its_local_model(network, state):
    learner = network.learners[0]
    if state is LearnerState.EXHAUSTED:
        learner.apply_settings(network.create_settings(0, 0.1), network.alliance)
    else:
        for slot in range(1, 5):
            network.kill_learner(slot)
    network.run_rounds(40)
    assert learner.get_status().state is state
    batch = create_batch(0, 200)
    batch.labels[:] = 1
    before = learner.score_rows(batch.indexes, use_snapshot=False)
    network.submit_batch(0, 0, batch)
    assert np.all(learner.score_rows(batch.indexes, use_snapshot=False) > 2 * before)


def test_noise_is_not_a_function_of_the_keys_the_disk_or_the_round(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.core.network.SeededSource", lambda seed: SystemRandomSource())
    noise_by_mechanism, close_windows = {}, WindowMechanism.close_windows

    def record_noise(mechanism, indexes):
        sums = close_windows(mechanism, indexes)
        noise_by_mechanism.setdefault(mechanism, []).extend(np.ravel(sums))
        return sums

    monkeypatch.setattr(WindowMechanism, "close_windows", record_noise)
    for name in ("first", "second"):  # Equal settings and clocks, and no rows: only noise is drawn.
        Network(tmp_path / name, 2).run_rounds(100)
    assert len(noise_by_mechanism) == 4
    assert min(map(len, noise_by_mechanism.values())) >= 100
    # Two outputs are equal with probability 0.018, so two runs of 12 with probability 1e-21.
    runs = [
        tuple(noise[start : start + 12])
        for noise in noise_by_mechanism.values()
        for start in range(len(noise) - 12)
    ]
    assert len(set(runs)) == len(runs)
    draws = [np.ravel(close_windows(item, np.arange(20_000))) for item in noise_by_mechanism]
    assert np.abs(np.corrcoef(draws) - np.eye(4)).max() < 0.05  # 12 standard deviations


def test_blocked_member_is_dropped(network):
    settings = network.create_settings(0, blocked_members=("member-1",))
    network.learners[0].apply_settings(settings, network.alliance)
    network.run_rounds(20)
    assert {neighbor.slot for neighbor in network.learners[0].get_status().neighbors} == {2, 3, 4}


def test_data_directory_of_another_alliance_is_refused(network):
    network.alliance = msgspec.structs.replace(network.alliance, alliance_id="1" * 32)
    with pytest.raises(MeshwellError, match="alliance_id"):
        network.restart_learner(0)


def test_restarted_learner_does_not_publish_its_older_checkpoint(network):
    network.learners[0].request_checkpoint()
    network.execute_writes(0)
    checkpoint = network.learners[0].get_snapshot().parameters
    train_model(network)
    network.run_rounds(40)
    learner = network.restart_learner(0)
    while learner.get_snapshot() is None:
        network.run_rounds(1)
    expected = network.learners[1].get_snapshot().parameters
    error = np.linalg.norm(learner.get_snapshot().parameters - expected)
    progress = np.linalg.norm(checkpoint - expected)
    assert progress > 0.1
    assert error < 0.4 * progress


def test_discarded_learner_is_freed_without_the_cycle_collector(network):
    reference = weakref.ref(network.learners[0])
    gc.disable()
    try:
        network.kill_learner(0)
        assert reference() is None
    finally:
        gc.enable()
