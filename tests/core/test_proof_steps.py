"""Fault sequences at the boundaries of the proof in docs/proof/privacy.md."""

import shutil

import numpy as np
import pytest

from meshwell.features import LabelCode
from meshwell.privacy import RoundTime
from meshwell.privacy.warm_up import WarmUp
from tests.core.network import Network
from tests.core.test_id_retention import send_report, set_late_reports
from tests.core.test_rollback import lose_disk, run_until_published
from tests.core.test_sharing import DAY_S, remove_fence, skip_time
from tests.core.test_stored_windows import add_rows, get_mechanism, old_network  # noqa: F401


@pytest.mark.parametrize("pause_s", [10, 3_600, DAY_S])
def test_pause_discards_only_the_windows_that_a_standby_may_have_closed(
    old_network,  # noqa: F811
    pause_s,
    monkeypatch,
):
    network = old_network
    add_rows(network)
    network.learners[0].request_checkpoint()
    mechanism, released_indexes = get_mechanism(network), []
    hold_times_s, has_rows = mechanism._hold_times_s.copy(), mechanism._sums.any(1)
    is_passed = (hold_times_s > 0) & (hold_times_s <= network.now.wall_s + pause_s)
    close_windows = mechanism.close_windows

    def record_indexes(indexes):
        released_indexes.extend(indexes[mechanism._sums[indexes].any(1)])
        return close_windows(indexes)

    monkeypatch.setattr(mechanism, "close_windows", record_indexes)
    skip_time(network, pause_s)
    is_retained = mechanism._sums.any(1)
    is_retained[released_indexes] = True
    assert (is_passed & has_rows).any() == (pause_s > 10)
    assert not is_retained[is_passed].any()
    assert is_retained[has_rows & (hold_times_s > network.now.wall_s)].all()


@pytest.mark.parametrize("clock_error_s", [-30, -5, 0, 5])
@pytest.mark.parametrize("kind", ["wipe", "restore"])
def test_own_clock_does_not_move_the_fence_before_the_start(network, kind, clock_error_s):
    copy = network.copy_disk(0)
    network.run_rounds(40)
    rows = network.create_rows([1], -2, LabelCode.FRAUD)
    network.send_rows(rows)
    network.run_rounds(12)
    assert len(network.shared_rows) == 1
    network.wall_errors_s[0] = clock_error_s
    lose_disk(network, kind, copy)
    network.run_rounds(200)
    assert send_report(network, 1, rows.event_times) == (0, 0, 1, 0)
    assert network.send_rows(network.create_rows([2])) == (1, 0, 0, 0)


def test_older_data_directory_does_not_lower_the_round_offset(network):
    copy = network.copy_disk(0)
    for error_s in (DAY_S, 0):
        network.wall_errors_s = dict.fromkeys(network.learners, error_s)
        for slot in range(5):
            network.kill_learner(slot)
        for slot in range(5):
            network.start_learner(slot)
        network.run_rounds(60)
    previous_round = network.learners[0].get_snapshot().round
    assert previous_round > DAY_S
    network.kill_learner(0)
    shutil.rmtree(network.directory / "0" / "data")
    shutil.copytree(copy / "data", network.directory / "0" / "data")
    network.start_learner(0)
    assert run_until_published(network).round > previous_round


@pytest.mark.parametrize(("has_late_reports", "age_days"), [(False, 9), (True, 62)])
def test_unfenced_report_without_a_transaction_time_is_fenced_once_its_id_may_have_expired(
    network, has_late_reports, age_days
):
    set_late_reports(network, has_late_reports)
    assert network.send_rows(network.create_rows([1])) == (1, 0, 0, 0)
    network.run_rounds(30)
    skip_time(network, age_days * DAY_S)
    remove_fence(network, "producer")
    assert send_report(network, 1, np.full(1, np.nan))[:2] == (0, 0)


@pytest.mark.parametrize("clock_error_s", [0, 10 * DAY_S])
def test_one_row_does_not_extend_the_short_retention_of_others(tmp_path, clock_error_s):
    receipts = []
    for has_row in (False, True):
        network = Network(tmp_path / str(has_row), 5)
        set_late_reports(network, False)
        network.wall_errors_s[0] = clock_error_s
        network.restart_learner(0, has_late_reports=False)
        if has_row:
            network.send_rows(network.create_rows([1]))
        network.wall_errors_s.clear()
        network.run_rounds(60)
        set_late_reports(network, True)
        skip_time(network, 2 * DAY_S)
        times = network.create_rows([2]).event_times
        skip_time(network, 30 * DAY_S)
        receipts.append(send_report(network, 2, times))
    assert receipts[0] == receipts[1]


def test_labelled_row_that_arrives_on_a_fast_clock_still_claims_its_report(network):
    network.wall_errors_s[0] = 10 * DAY_S
    network.restart_learner(0, has_late_reports=False)
    rows = network.create_rows([1], 10 * DAY_S)
    assert network.send_rows(rows) == (1, 0, 0, 0)
    network.wall_errors_s.clear()
    set_late_reports(network, True)
    skip_time(network, 40 * DAY_S)
    assert send_report(network, 1, rows.event_times)[:2] == (0, 0)


@pytest.mark.parametrize("producer_id", ["producer", None])
@pytest.mark.parametrize(("label", "age_days"), [(LabelCode.TRANSACTION, 9), (LabelCode.FRAUD, 62)])
def test_history_that_is_resent_after_its_ids_expired_is_not_shared_again(
    network, producer_id, label, age_days
):
    network.learners[0].remove_fence(producer_id, lambda _: None)
    network.execute_writes(0)
    history = network.create_rows([1], -DAY_S, label)
    assert network.send_rows(history) == (1, 0, 0, 0)
    network.run_rounds(7)
    skip_time(network, 6 * DAY_S)
    assert network.send_rows(network.create_rows([2], -7 * DAY_S, label)) == (1, 0, 0, 0)
    skip_time(network, age_days * DAY_S)
    assert network.send_rows(history) == (0, 0, 1, 0)
    assert network.send_rows(network.create_rows([0], label=label)) == (1, 0, 0, 0)  # no id
    remove_fence(network, "producer")
    assert network.send_rows(network.create_rows([3], -99 * DAY_S, label)) == (1, 0, 0, 0)


@pytest.mark.parametrize("stop_times_s", [(100.0, 90.0), None])
def test_stop_logs_no_time_before_a_hold_that_an_earlier_process_has_passed(stop_times_s):
    """If the checkpoints failed, the next start would keep a window that was already released."""
    warm_up = WarmUp(stop_times_s, earlier_end_s=100, first_stop_s=0)
    warm_up.set_share_delay(60, tolerance_s=2)
    warm_up.advance_time(RoundTime(95, 94, is_agreed=True, tolerance_s=2))
    assert warm_up.stop_times_s is None
    warm_up.advance_time(RoundTime(101, 94, is_agreed=True, tolerance_s=2))
    assert warm_up.stop_times_s[0] == 100  # The warm-up passes no further hold.
    warm_up.advance_time(RoundTime(120, 94, is_agreed=True, tolerance_s=2))
    assert warm_up.stop_times_s[0] == 120
