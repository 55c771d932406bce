"""When a learner pauses for lack of a quorum, and what its status then reports."""

import pytest

from meshwell.core.status import LearnerState, PauseReason
from tests.core.network import DELAY_S, Network


def test_paused_learner_with_a_neighbor_is_active(tmp_path):
    network = Network(tmp_path, 4)
    network.run_rounds(60)
    for slot in (0, 1):
        network.kill_learner(slot)
    network.run_rounds(14)
    for _ in range(100):
        network.run_rounds(1)
        for learner in network.learners.values():
            status = learner.get_status()
            assert status.pause_reason is PauseReason.NO_QUORUM
            assert status.state is LearnerState.ACTIVE


UNLINKED_LISTENERS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an unlinked exhausted member counts as unreachable"
)


@pytest.mark.parametrize(
    ("member_count", "exhausted_count"),
    [(4, 2), (5, 3), pytest.param(24, 18, marks=UNLINKED_LISTENERS)],
)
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


@pytest.mark.parametrize("age_s", [DELAY_S + 3, DELAY_S + 20])
def test_crash_with_a_backlog_does_not_count_late_rows_as_skipped(tmp_path, age_s):
    network = Network(tmp_path, 3)
    network.run_rounds(100)
    for slot in (1, 2):
        network.kill_learner(slot)
    network.run_rounds(100)
    assert network.send_rows(network.create_rows(range(1, 101), -age_s)) == (0, 100, 0, 0)
    network.restart_learner(0)
    network.run_rounds(60)
    assert network.learners[0].get_status().skipped_row_count == 0
