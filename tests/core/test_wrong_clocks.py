"""Several members can share a wrong clock, through one host or one time server."""

import pytest

from meshwell.core import Instant, LearnerState
from meshwell.core.agreed_clock import AgreedClock
from meshwell.features import LabelCode
from meshwell.gossip.clock import STEP_CONFIRMATION_S
from tests.core.network import ROUND_INTERVAL_S, Network

MEMBER_COUNT = 40
YEAR_S = 3.15e7


def set_all_clocks(network, error_s):
    """Running learners would hold a forward step, so they all start again with it.

    It then lasts until they reserve it.
    """
    network.wall_errors_s = dict.fromkeys(network.learners, error_s)
    if error_s > 0:
        for slot in network.wall_errors_s:
            network.restart_learner(slot)
        network.run_rounds(round(STEP_CONFIRMATION_S / 0.2))


def list_slots_off_schedule(network):
    expected_round = network.time_s / ROUND_INTERVAL_S
    return [
        slot
        for slot, learner in network.learners.items()
        if abs(learner.schedule_round - expected_round) > 2
        or learner.get_status().state is not LearnerState.ACTIVE
    ]


@pytest.mark.parametrize("error_s", [-YEAR_S, 3_600])
@pytest.mark.parametrize("is_at_boot", [False, True])
def test_corrected_neighbors_do_not_outvote_a_correct_clock(tmp_path, error_s, is_at_boot):
    network = Network(tmp_path, MEMBER_COUNT)
    network.run_rounds(40)
    neighbors = network.learners[0].get_status().neighbors
    for neighbor in neighbors[: (len(neighbors) + 1) // 2 + 1]:  # A majority of the votes.
        network.wall_errors_s[neighbor.slot] = error_s
        if is_at_boot:
            network.restart_learner(neighbor.slot)
    network.run_rounds(60)
    assert list_slots_off_schedule(network) == []


@pytest.mark.parametrize(
    ("error_s", "is_at_boot"), [(-3_600, False), (3_600, False), (3_600, True)]
)
def test_repairing_the_clocks_one_by_one_repairs_every_schedule(tmp_path, error_s, is_at_boot):
    network = Network(tmp_path, 12)
    network.time_s = 7_200.0  # The wrong schedule is also after genesis, so releases carry it.
    network.wall_errors_s = dict.fromkeys(network.learners, error_s)
    if is_at_boot:
        set_all_clocks(network, error_s)
    network.run_rounds(40)
    assert list_slots_off_schedule(network) == list(network.learners)
    while network.wall_errors_s:
        network.wall_errors_s.popitem()
        network.run_rounds(10)
    network.run_rounds(20)
    assert list_slots_off_schedule(network) == []


@pytest.mark.parametrize("lateness_s", [0, 0.07, 0.19])
def test_start_time_does_not_depend_on_how_late_a_round_runs(lateness_s):
    clock = AgreedClock(0, 0.2, 990, Instant(0, 1_000))
    time = clock.read_time(Instant(3 + lateness_s, 1_003 + lateness_s), 5_015, [1_000])
    start_s = 1_000 + clock.tolerance_s
    assert time == pytest.approx((1_003, start_s, True, True, clock.tolerance_s, 1_000))


@pytest.mark.parametrize("own_error_s", [-1.6, 1.6])
def test_agreed_time_is_the_earlier_clock(own_error_s):
    clock = AgreedClock(0, 0.2, 990, Instant(0, 1_000 + own_error_s))
    time_s, *_ = clock.read_time(Instant(3, 1_003 + own_error_s), 5_015, [1_000] * 6)
    assert time_s == pytest.approx(1_003 + min(0, own_error_s))


def test_frames_that_waited_during_a_pause_do_not_hold_the_time_back():
    clock = AgreedClock(0, 0.2, 990, Instant(0, 1_000))
    clock.read_time(Instant(1, 1_001), 5_005, [1_000] * 6)
    assert clock.read_time(Instant(151, 1_151), 5_755, [850] * 6).time_s == pytest.approx(1_151)


def test_resumed_memory_image_is_a_jump_once_a_neighbor_is_heard():
    clock, now = AgreedClock(0, 0.2, 990, Instant(0, 1_000)), Instant(1, 1_001)
    clock.read_time(now, 5_005, [1_000] * 6)
    assert not clock.read_time(now, 5_005, []).is_resumed
    assert clock.has_jumped(now, [1_060])
    clock.read_time(now, 5_005, [1_060])
    assert clock.is_step_pending  # which stops releases
    assert clock.read_time(now, 5_005, [1_060] * 4).is_resumed


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize(
    "label", [LabelCode.LEGITIMATE, LabelCode.TRANSACTION, LabelCode.FRAUD_REPORT]
)
def test_new_ids_count_once_while_the_watermarks_are_ahead(network, label, has_restart):
    set_all_clocks(network, YEAR_S)
    network.run_rounds(40)
    network.wall_errors_s.clear()
    network.run_rounds(80)
    rows = network.create_rows([1], label=label)
    is_report = label is LabelCode.FRAUD_REPORT  # Its labelled row's id may have expired.
    assert network.send_rows(rows) == ((0, 0, 1, 0) if is_report else (0, 1, 0, 0))
    if has_restart:
        network.restart_learner(0)
    assert network.send_rows(rows) == (0, 0, 0, 1)
    status = network.learners[0].get_status()
    assert status.transaction_count + status.fraud_report_count == 1


@pytest.mark.parametrize("error_s", [60, 3_600])
def test_evenly_split_neighbors_do_not_confirm_a_clock_between_them(network, error_s):
    assert len(network.learners[0].get_status().neighbors) == 4
    network.wall_errors_s = {0: error_s, 1: YEAR_S, 2: YEAR_S}
    network.run_rounds(40)
    network.wall_errors_s.clear()
    network.run_rounds(60)
    assert network.send_rows(network.create_rows([1])) == (1, 0, 0, 0)
    network.run_rounds(60)
    assert network.learners[0].get_status().shared_row_count == 1
