"""A file's reports enter evenly, and none that had another spread enters again."""

import numpy as np
import pytest

from meshwell.features import EncodedBatch, LabelCode
from meshwell.privacy import report_spread
from meshwell.privacy.report_spread import DAY_S, compute_report_spreads_s, select_report_spreads_s
from tests.core.network import Network
from tests.core.test_later_instants import IDS, assert_shared_once, wait_for_agreed_time
from tests.core.test_outages import stop_learner
from tests.core.test_sharing import list_shared_ids

DELAY_S = 16.0  # With a file interval of as much, the spread is four times that of 0.5.0.


@pytest.mark.parametrize(
    ("delay_days", "expected_days"), [(0.125, 1 / 32), (26 / 24, 1), (5, 1), (10, 7), (180, 7)]
)
def test_spread_covers_the_longest_file_interval_that_the_delay_allows(delay_days, expected_days):
    spreads_s = compute_report_spreads_s(np.array(IDS, np.uint64), delay_days * DAY_S)
    quantiles = np.quantile(spreads_s, [0, 0.5, 1]) / (expected_days * DAY_S)
    assert quantiles == pytest.approx([0, 0.5, 1], abs=0.1)


def test_report_is_late_if_its_reported_at_precedes_the_end_of_a_pause():
    ids, passed_times_s = np.array(IDS, np.uint64), (DAY_S / 2, DAY_S, -DAY_S, DAY_S / 4)
    times_s = np.linspace(0, DAY_S, len(ids))
    reports = EncodedBatch(ids[:, None], ids * 0, ids, times_s)
    spreads_s = select_report_spreads_s(times_s, reports, 10 * DAY_S, passed_times_s)
    is_late = times_s <= DAY_S / 2
    assert (times_s + spreads_s)[is_late].max() < -DAY_S
    assert np.array_equal(spreads_s[~is_late], compute_report_spreads_s(ids, 10 * DAY_S)[~is_late])


@pytest.mark.parametrize("resend_round_count", [0, 3, 90])
@pytest.mark.parametrize("change", ["delay", "no_spread", "no_wait_for_the_transaction"])
def test_report_is_not_shared_again_at_any_other_instant(
    tmp_path, monkeypatch, change, resend_round_count
):
    """The last two changes are those of an upgrade from 0.3.0, and from 0.5.0."""
    network = Network(tmp_path, 2)
    network.run_rounds(100)
    image, rows = network.copy_disk(0), network.create_rows(IDS, 0, LabelCode.FRAUD_REPORT)
    network.send_rows(rows)
    network.run_rounds(40)
    assert list_shared_ids(network) == IDS
    if change == "no_spread":
        monkeypatch.setattr(report_spread, "MAX_DELAY_SHARE", 10)
    rows.transaction_times = rows.event_times + 30 * (change == "no_wait_for_the_transaction")
    network.replace_disk(0, image, delay_s=60 if change == "delay" else 3)
    network.restart_learner(1)  # It forgets the ledger's summary.
    network.run_rounds(resend_round_count)
    network.send_rows(rows)
    network.run_rounds(450)
    assert list_shared_ids(network) == IDS


@pytest.mark.parametrize("resend_round_count", [0, 3, 90])
@pytest.mark.parametrize("is_upgraded_first", [False, True])
def test_report_is_not_shared_again_after_a_rollback_and_an_upgrade(
    tmp_path, monkeypatch, is_upgraded_first, resend_round_count
):
    monkeypatch.setattr(report_spread, "FILE_INTERVALS_S", (DELAY_S,) * is_upgraded_first)
    network = Network(tmp_path, 2)
    network.run_rounds(30)
    network.restart_learner(0, delay_s=DELAY_S)
    network.run_rounds(200)
    image, rows = network.copy_disk(0), network.create_rows(IDS, 0, LabelCode.FRAUD_REPORT)
    network.send_rows(rows)
    network.run_rounds(110)
    shared_share = len(list_shared_ids(network)) / len(IDS)
    assert 0.2 < shared_share < 0.5 if is_upgraded_first else shared_share == 1
    monkeypatch.setattr(report_spread, "FILE_INTERVALS_S", (DELAY_S,))
    network.replace_disk(0, image, delay_s=DELAY_S)
    network.run_rounds(resend_round_count)
    network.send_rows(rows)
    network.run_rounds(200)
    assert list_shared_ids(network) == sorted(set(list_shared_ids(network)))


@pytest.mark.parametrize("resend_round_count", [0, 3, 90])
@pytest.mark.parametrize("delay_factors", [(5, 5, 1), (5, 1, 1), (1, 1, 5)])
def test_report_is_not_shared_again_after_a_rollback_and_another_delay(
    tmp_path, monkeypatch, delay_factors, resend_round_count
):
    """The factors are those of the restored disk, the lost process and the new process."""
    monkeypatch.setattr(report_spread, "FILE_INTERVALS_S", (DELAY_S / 4,))
    stored_s, lost_s, new_s = (DELAY_S / 4 * item for item in delay_factors)
    network = Network(tmp_path, 2)
    network.run_rounds(30)
    network.restart_learner(0, delay_s=stored_s)
    network.run_rounds(200)
    image = network.copy_disk(0)
    network.restart_learner(0, delay_s=lost_s)
    network.run_rounds(100)
    network.send_rows(rows := network.create_rows(IDS, 0, LabelCode.FRAUD_REPORT))
    network.run_rounds(round(5 * lost_s) + 12)
    assert 0.1 < len(list_shared_ids(network)) / len(IDS) < 0.9
    network.replace_disk(0, image, delay_s=new_s)
    network.run_rounds(resend_round_count)
    network.send_rows(rows)
    network.run_rounds(200)
    assert list_shared_ids(network) == sorted(set(list_shared_ids(network)))


def start_with_overdue_reports(directory, monkeypatch):
    """Return a network whose spread is as long as its delay, as by default, and the reports."""
    monkeypatch.setattr(report_spread, "FILE_INTERVALS_S", (DELAY_S,))
    network = Network(directory, 2)
    network.restart_learner(0, delay_s=DELAY_S)
    network.run_rounds(400)
    offsets_s = -np.linspace(DELAY_S, 60, len(IDS))
    return network, network.create_rows(IDS, offsets_s, LabelCode.FRAUD_REPORT)


@pytest.mark.parametrize("start_round_count", [0, 100])
@pytest.mark.parametrize("restart_count", [1, 2])
def test_overdue_reports_are_shared_after_quick_restarts(
    tmp_path, monkeypatch, restart_count, start_round_count
):
    network, rows = start_with_overdue_reports(tmp_path, monkeypatch)
    for _ in range(restart_count):
        network.run_rounds(100)
        stop_learner(network)
        network.start_learner(0, delay_s=DELAY_S)
    wait_for_agreed_time(network)
    network.run_rounds(start_round_count)
    assert network.send_rows(rows) == (len(IDS), 0, 0, 0)
    network.run_rounds(300)
    assert list_shared_ids(network) == IDS


@pytest.mark.parametrize("resend_round_count", [0, 100])
@pytest.mark.parametrize("start_round_count", [0, 100])
def test_image_of_a_stopped_learner_repeats_no_overdue_report(
    tmp_path, monkeypatch, start_round_count, resend_round_count
):
    network, rows = start_with_overdue_reports(tmp_path, monkeypatch)
    stop_learner(network)
    image = network.copy_disk(0)
    network.start_learner(0, delay_s=DELAY_S)
    wait_for_agreed_time(network)
    network.run_rounds(start_round_count)
    network.send_rows(rows)
    network.run_rounds(30 if start_round_count else 100)
    assert network.shared_rows
    network.replace_disk(0, image, delay_s=DELAY_S)
    network.restart_learner(1)  # It forgets the ledger's summary.
    network.run_rounds(resend_round_count)
    network.send_rows(rows)
    network.run_rounds(250)
    assert_shared_once(network)
