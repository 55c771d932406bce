"""Releases before 0.4.0 stored the shared model without its information."""

from contextlib import closing

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from meshwell.core import LearnerStore, Write, WriteQueue
from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.learning.information import ASSUMED_INFORMATION, Information
from meshwell.migrations.version_2 import estimate_summary
from meshwell.node.status_warnings import list_warnings
from meshwell.storage import LocalFileSystem
from meshwell.storage.records import encode_record
from meshwell_testbed.simulation import Simulation, SimulationSettings
from tests.core.test_information import INDEXES, check_model_spreads, train_until_idle
from tests.core.test_rollback import compute_logits, train_model


def feed_base_rate(network, round_count):
    for _ in range(round_count // 10):
        for slot in network.learners:
            rows = network.create_rows(10**6 * round(network.time_s) + np.arange(300))
            rows.labels[0] = 1
            network.send_rows(rows, slot=slot)
        network.run_rounds(10)


def stop_as_earlier_release(network, slot, is_restored=False, is_machine_on=True, **changes):
    network.learners[slot].stop_sharing()
    network.execute_writes(slot)
    network.kill_learner(slot, is_machine_on)
    with closing(LearnerStore(LocalFileSystem(), network.directory / f"{slot}/data")) as store:
        checkpoint = replace(store.recover_state().checkpoint, snapshot_summary=b"", **changes)
        store.execute_write(Write(WriteQueue.BATCH_LOG, [], lambda: encode_record(checkpoint)))
        if is_restored:
            store.mark_restored(network.create_settings(slot), network.now.wall_s)


@pytest.mark.parametrize(("early_count", "is_restored"), [(4, False), (2, False), (4, True)])
def test_later_upgrades_adopt_what_the_earlier_ones_have_learned(network, early_count, is_restored):
    feed_base_rate(network, 150)
    for slot in range(5):
        assert network.learners[slot].get_snapshot().parameters[1:].any()
        stop_as_earlier_release(network, slot, is_restored and slot >= early_count)
    for slot in range(early_count):
        network.start_learner(slot)
    feed_base_rate(network, 2_500)
    served_logits, progress = train_until_idle(network)
    for slot in range(early_count, 5):
        network.start_learner(slot)
    check_model_spreads(network, served_logits, progress, range(early_count + is_restored))


def test_trained_member_keeps_its_model_beside_an_upgraded_pair_with_few_rows(network):
    for slot in 3, 4:
        stop_as_earlier_release(network, slot)
    served_logits, progress = train_model(network)
    for slot in range(3):
        stop_as_earlier_release(network, slot)
    for slot in 3, 4:
        network.start_learner(slot)
    feed_base_rate(network, 400)
    for slot in range(3):
        network.start_learner(slot)
    # The pair distrusts another fraud rate for 24 cycles. Agreement is due after 500 rounds.
    for _ in range(350):
        network.run_rounds(1)
        if network.learners[0].get_snapshot():
            assert np.abs(compute_logits(network) - served_logits).mean() < 0.2 * progress
    check_model_spreads(network, served_logits, progress, range(3))


def test_first_member_to_upgrade_shares_the_rows_that_fell_due_meanwhile(network):
    for slot in range(5):
        stop_as_earlier_release(network, slot)
    network.start_learner(0)
    network.run_rounds(30)
    network.send_rows(network.create_rows(range(1, 101)))
    network.run_rounds(200)
    for slot in range(1, 5):
        network.start_learner(slot)
    network.run_rounds(200)
    assert len(network.shared_rows) == 100


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only own rows show that a snapshot has diverged"
)
def test_diverged_snapshot_of_0_2_0_is_not_served(network):
    snapshot = network.learners[0].get_snapshot().parameters + np.float32(0.5)
    for slot in range(5):
        stop_as_earlier_release(network, slot, snapshot=snapshot.tobytes(), shared_model=b"")
    for slot in range(5):
        network.start_learner(slot)
    network.run_rounds(60)
    assert network.learners[0].score_rows(INDEXES, use_snapshot=True).mean() < 0.1


UNKNOWN_INFORMATION = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a snapshot does not show how much it has learned"
)


@pytest.mark.parametrize(
    ("has_state", "is_pair_fed"),
    [
        pytest.param(True, True, id="0.3.0"),
        pytest.param(False, False, id="0.2.0-fenced"),
        pytest.param(False, True, id="0.2.0-unfenced", marks=UNKNOWN_INFORMATION),
    ],
)
def test_members_that_upgrade_one_at_a_time_keep_what_the_majority_learned(
    network, has_state, is_pair_fed
):
    changes = {} if has_state else {"shared_model": b""}
    feed_base_rate(network, 100)
    for slot in 3, 4:
        stop_as_earlier_release(network, slot, **changes)
    feed_base_rate(network, 700)
    served_logits, progress = train_model(network)
    for slot in range(3):
        stop_as_earlier_release(network, slot, **changes)
    for slot in 3, 4:
        network.start_learner(slot)
    network.run_rounds(100)
    feed_base_rate(network, 700 * is_pair_fed)
    for slot in range(3):
        network.start_learner(slot)
        network.run_rounds(50)
    network.run_rounds(500)
    assert np.abs(compute_logits(network) - served_logits).mean() < 0.2 * progress
    check_model_spreads(network, served_logits, progress, range(3))


@pytest.mark.parametrize("idle_round_count", [0, pytest.param(100, marks=UNKNOWN_INFORMATION)])
def test_majority_keeps_its_model_after_an_idle_period_before_its_upgrade(
    network, idle_round_count
):
    feed_base_rate(network, 400)
    for slot in 3, 4:
        stop_as_earlier_release(network, slot)
    feed_base_rate(network, 400)
    _, progress = train_model(network)
    network.run_rounds(idle_round_count)
    served_logits = compute_logits(network)
    for slot in range(3):
        stop_as_earlier_release(network, slot)
    for slot in 3, 4:
        network.start_learner(slot)
    for slot in range(3):
        network.run_rounds(50)
        network.start_learner(slot)
    network.run_rounds(500)
    assert np.abs(compute_logits(network) - served_logits).mean() < 0.2 * progress
    check_model_spreads(network, served_logits, progress, range(3))


def stop_as_release_0_2_0(network, slot, parameters, schedule_round, local_model=None):
    """Leave a checkpoint of version 1, whose snapshot has `parameters` of `schedule_round`."""
    stop_as_earlier_release(network, slot)
    with closing(LearnerStore(LocalFileSystem(), network.directory / f"{slot}/data")) as store:
        stored = store.recover_state().checkpoint
        fields = (
            stored.identity,
            ({}, 0),
            local_model or stored.local_model,
            parameters.tobytes(),
            schedule_round,
        )
        data = bytes([1]) + msgspec.msgpack.encode((*fields, {}))
        store.execute_write(Write(WriteQueue.BATCH_LOG, [], lambda: data))


def encode_version_1_filters(parameter_count, fraud_count):
    """Return filters that have seen `fraud_count` frauds per value, and learned no weight."""
    state = np.zeros((parameter_count + 1, 4), "<f4")
    state[:, 2:] = 1 / (1 / 0.3 + fraud_count)
    return state.tobytes()


@pytest.mark.parametrize("fault", [None, "killed", "diverged"])
def test_wrong_snapshot_of_0_2_0_is_served_only_once_a_neighbor_has_replaced_it(network, fault):
    feed_base_rate(network, 100)
    parameters, schedule_round = (
        network.learners[0].get_snapshot().parameters,
        network.learners[0].schedule_round,
    )
    feed_base_rate(network, 200 if fault == "killed" else 0)
    parameters[1:] += 0.5 * (fault == "diverged")
    filters = encode_version_1_filters(len(parameters), 20)
    stop_as_release_0_2_0(network, 0, parameters, schedule_round, filters)
    feed_base_rate(network, 200)
    for slot in range(1, 5):
        network.learners[slot].stop_sharing()
        network.execute_writes(slot)
        network.kill_learner(slot)
    for _ in range(2):  # The second start reads version 5.
        learner = network.restart_learner(0) if 0 in network.learners else network.start_learner(0)
        network.run_rounds(100)
        assert learner.is_ready
        assert (learner.get_snapshot() is None) == bool(fault)
        assert ("0.2.0" in str(list_warnings(learner.get_status()))) == bool(fault)
    for slot in range(1, 5):
        network.start_learner(slot)
    network.run_rounds(200)
    assert learner.get_snapshot() and not learner.get_status().is_snapshot_rejected
    assert learner.score_rows(INDEXES, use_snapshot=True).mean() < 0.01


@pytest.mark.parametrize("slots", [(0, 1), (1, 0), (0, 1, 2), (1, 0, 2), (0, 2, 1)], ids=str)
def test_old_checkpoints_of_killed_members_of_0_2_0_yield_to_a_newer_one(network, slots):
    feed_base_rate(network, 100)
    old_state = network.learners[0].get_snapshot().parameters, network.learners[0].schedule_round
    feed_base_rate(network, 200)
    served_logits, progress = train_model(network)
    new_state = network.learners[1].get_snapshot().parameters, network.learners[1].schedule_round
    for slot in range(5):
        stop_as_release_0_2_0(network, slot, *(new_state if slot == 1 else old_state))
    for slot in slots:
        network.start_learner(slot)
        network.run_rounds(10)
    network.run_rounds(300)
    check_model_spreads(network, served_logits, progress, slots)


@pytest.mark.parametrize("is_clean_stop", [False, True])
@pytest.mark.parametrize(
    ("changes", "is_restored"),
    [
        pytest.param({}, False, id="0.3.0"),
        pytest.param({}, True, id="0.3.0-restored"),
        pytest.param({"shared_model": b""}, False, id="0.2.0"),
    ],
)
def test_restart_adds_no_information_to_an_upgraded_state(
    network, changes, is_restored, is_clean_stop
):
    feed_base_rate(network, 100)
    for slot in range(5):  # Dials to the majority are not refused, so the pair lacks a quorum.
        stop_as_earlier_release(network, slot, is_restored, is_machine_on=slot >= 3, **changes)
    network.run_rounds(100)
    for slot in 3, 4:
        network.start_learner(slot)
    if is_restored:  # The pair leaves its lost states only once it has reached most members.
        network.run_rounds(100)
        assert not network.learners[3].get_snapshot()
        network.start_learner(2)
        network.run_rounds(80)
        network.kill_learner(2, is_machine_on=False)
        for slot in 3, 4:  # A new process expects the whole roster again.
            network.restart_learner(slot)
    network.run_rounds(700)
    learner = network.learners[3]
    parameters, total = learner.get_snapshot().parameters, learner._shared._information.total.copy()
    for slot in 3, 4:
        if is_clean_stop:
            network.learners[slot].stop_sharing()
            network.execute_writes(slot)
        network.restart_learner(slot)
    network.run_rounds(50)
    learner = network.learners[3]
    assert np.array_equal(learner.get_snapshot().parameters, parameters)
    assert (learner._shared._information.total <= np.maximum(total, ASSUMED_INFORMATION)).all()


@pytest.mark.parametrize("workload_name", ["small", "small-dense"])
@pytest.mark.parametrize("label_delay_s", [0, 2])
def test_estimate_is_near_the_information_that_a_state_gathered(workload_name, label_delay_s):
    settings = SimulationSettings(4, workload_name=workload_name, label_delay_s=label_delay_s)
    with Simulation(settings) as simulation:
        simulation.run_rounds(100 * CYCLE_ROUND_COUNT)
        model = simulation.call_machines(lambda machine: machine.process.learner._shared)[0]
    estimate = Information(estimate_summary(model.rule, 100))
    assert 0.4 < estimate.total[0] / model._information.total[0] < 1.5
