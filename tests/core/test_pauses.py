"""When a learner pauses for lack of a quorum, and what its status then reports."""

import pytest

from meshwell.core.status import LearnerState, PauseReason
from meshwell.gossip.link import SILENCE_TIMEOUT_TICKS
from meshwell.learning import quorum
from tests.core.network import DELAY_S, Network


def test_rows_of_an_upgraded_minority_wait_beyond_the_timeout(tmp_path, monkeypatch):
    monkeypatch.setattr(quorum, "PAUSE_TIMEOUT_CYCLES", 30)
    network = Network(tmp_path, 5)
    network.run_rounds(100)
    for slot in range(2, 5):  # Like another release, they neither link nor refuse connections.
        network.kill_learner(slot, is_machine_on=False)
    network.run_rounds(100)
    network.send_rows(network.create_rows(range(1, 101)))
    for _ in range(10):
        for learner in network.learners.values():
            learner.record_other_release()
        network.run_rounds(50)
    assert not network.shared_rows
    network.start_learner(2)
    network.run_rounds(500)
    assert len(network.shared_rows) == 100


def test_paused_learner_with_a_neighbor_is_active(tmp_path):
    network = Network(tmp_path, 4)
    network.run_rounds(60)
    for slot in (0, 1):
        network.kill_learner(slot, is_machine_on=False)
    network.run_rounds(SILENCE_TIMEOUT_TICKS + 14)
    for _ in range(100):
        network.run_rounds(1)
        for learner in network.learners.values():
            status = learner.get_status()
            assert status.pause_reason is PauseReason.NO_QUORUM
            assert status.state is LearnerState.ACTIVE


@pytest.mark.parametrize(("member_count", "stopped_count"), [(4, 2), (60, 42)])
def test_survivors_of_stopped_members_resume_within_150_rounds(
    tmp_path, member_count, stopped_count
):
    network = Network(tmp_path, member_count)
    network.run_rounds(50)
    for slot in range(stopped_count):
        network.kill_learner(slot)
    network.run_rounds(150)
    assert {learner.get_status().pause_reason for learner in network.learners.values()} == {None}


@pytest.mark.parametrize(("member_count", "exhausted_count"), [(4, 2), (5, 3), (24, 18)])
def test_exhausted_members_cause_no_pause(tmp_path, member_count, exhausted_count):
    network = Network(tmp_path, member_count)
    network.run_rounds(60)
    for slot in range(exhausted_count):
        settings = network.create_settings(slot, epsilon_cap=1.0)
        network.learners[slot].apply_settings(settings, network.alliance)
    network.run_rounds(90)
    assert network.learners[0].get_status().state is LearnerState.EXHAUSTED
    for slot in range(exhausted_count, member_count):
        assert network.learners[slot].get_status().pause_reason is None
    network.send_rows(network.create_rows(range(1, 101)), slot=member_count - 1)
    network.run_rounds(40)
    assert len(network.shared_rows) == 100


@pytest.mark.parametrize(("member_count", "running_count"), [(9, 4), (40, 12)])
def test_one_member_that_claims_absent_members_causes_no_pause(
    tmp_path, monkeypatch, member_count, running_count
):
    network = Network(tmp_path, member_count)
    for slot in range(running_count, member_count):
        network.kill_learner(slot, is_machine_on=False)
    network.run_rounds(100)
    with monkeypatch.context() as patch:
        claim = b"\xff" * 64
        patch.setattr(network.learners[0]._peers.reachability, "advance_round", lambda *_: claim)
        network.run_rounds(15)
    network.run_rounds(130)
    assert {learner.get_status().pause_reason for learner in network.learners.values()} == {None}


@pytest.mark.parametrize("age_s", [DELAY_S + 43, DELAY_S + 60])
def test_crash_with_a_backlog_does_not_count_late_rows_as_skipped(tmp_path, age_s):
    network = Network(tmp_path, 3)
    network.run_rounds(20)
    network.time_s += 30  # Rows from this pause are late.
    network.run_rounds(100)
    for slot in (1, 2):
        network.kill_learner(slot)
    network.run_rounds(100)
    assert network.send_rows(network.create_rows(range(1, 101), -age_s)) == (0, 100, 0, 0)
    network.restart_learner(0)
    network.run_rounds(60)
    assert network.learners[0].get_status().skipped_row_count == 0


@pytest.mark.parametrize("age_s", [DELAY_S + 3, DELAY_S + 20])
def test_crash_with_a_backlog_accounts_once_for_each_row_that_missed_its_instant(tmp_path, age_s):
    network = Network(tmp_path, 3)
    network.run_rounds(100)
    for slot in (1, 2):
        network.kill_learner(slot)
    network.run_rounds(100)
    scheduled_count, late_count, *_ = network.send_rows(network.create_rows(range(1, 101), -age_s))
    assert scheduled_count + late_count == 100
    network.restart_learner(0)
    for slot in (1, 2):
        network.start_learner(slot)
    network.run_rounds(400)
    status = network.learners[0].get_status()
    assert status.waiting_row_count == 0
    assert status.skipped_row_count + len(network.shared_rows) == scheduled_count
