"""After a loss that nothing reveals, an id that returns as another kind of row costs no more."""

import math
import shutil
from dataclasses import replace
from itertools import permutations

import numpy as np
import pytest

from meshwell.config import ShareDelays
from meshwell.features import LabelCode
from tests.core.network import GENESIS_TIME_S, Network
from tests.core.test_later_instants import IDS
from tests.core.test_sharing import DAY_S, remove_fence, skip_time

LABELLED, TRANSACTION, REPORT = LabelCode.FRAUD, LabelCode.TRANSACTION, LabelCode.FRAUD_REPORT


@pytest.fixture
def network(tmp_path):
    network = Network(tmp_path, 2, False)
    network.run_rounds(60)
    return network


def send_row(network, label, time_s, row_id=1, **options):
    rows = network.create_rows([row_id], 0, label)
    rows.transaction_times = rows.event_times * 0 + time_s
    if label is not REPORT:
        rows.event_times = rows.transaction_times
    return network.send_rows(rows, **options)


def list_shared_labels(network, row_id=1):
    return sorted(label for shared_id, label in network.shared_rows if shared_id == row_id)


@pytest.mark.parametrize("wait_round_count", [0, 50])
@pytest.mark.parametrize("age_s", [-1, 10], ids=["first_instant", "later_instant"])
@pytest.mark.parametrize("labels", [[REPORT], *permutations([TRANSACTION, REPORT])], ids=str)
def test_report_of_a_lost_labelled_row_is_not_shared(network, labels, age_s, wait_round_count):
    network.run_rounds(60)
    image, time_s = network.copy_disk(0), network.now.wall_s - age_s
    send_row(network, LABELLED, time_s)
    network.run_rounds(70)
    network.replace_disk(0, image)
    network.run_rounds(wait_round_count)
    for label in labels:
        send_row(network, label, time_s)
    network.run_rounds(90)
    assert list_shared_labels(network) == [LABELLED]


@pytest.mark.parametrize("labels", [[REPORT, REPORT], [TRANSACTION, REPORT]], ids=str)
def test_member_without_late_reports_shares_no_report_of_a_lost_row(network, labels):
    network.restart_learner(0, has_late_reports=False)
    network.run_rounds(60)
    image, time_s = network.copy_disk(0), network.now.wall_s
    send_row(network, LABELLED, time_s)
    network.run_rounds(70)
    network.replace_disk(0, image, has_late_reports=False)
    for label in labels:
        network.run_rounds(40)
        send_row(network, label, time_s)
    network.run_rounds(40)
    assert list_shared_labels(network) == [LABELLED]


def test_local_only_transaction_does_not_admit_the_report(network):
    image, time_s = network.copy_disk(0), network.now.wall_s
    send_row(network, LABELLED, time_s)
    network.run_rounds(70)
    network.replace_disk(0, image)
    network.run_rounds(50)
    send_row(network, TRANSACTION, time_s, is_local_only=True)
    assert send_row(network, REPORT, time_s) == (0, 0, 1, 0)


@pytest.mark.parametrize("has_transaction", [False, True])
def test_unfenced_report_of_a_lost_labelled_row_is_not_shared(network, has_transaction):
    send_row(network, LABELLED, time_s := network.now.wall_s)
    network.run_rounds(50)
    network.replace_disk(0)
    network.run_rounds(100)
    remove_fence(network, "disputes")
    if has_transaction:
        send_row(network, TRANSACTION, time_s)
    assert send_row(network, REPORT, time_s, producer_id="disputes")[0] == 0


def test_labelled_row_of_a_lost_report_is_not_shared(network):
    settings = replace(network.create_settings(0), share_delay_s=ShareDelays(30, 30, 3))
    network.learners[0].apply_settings(settings, network.alliance)
    network.create_settings = lambda slot: settings
    network.run_rounds(30)
    image, time_s = network.copy_disk(0), network.now.wall_s
    for row_id in 1, 2:
        send_row(network, TRANSACTION, time_s, row_id)
    send_row(network, REPORT, time_s)
    network.run_rounds(60)
    network.replace_disk(0, image)
    send_row(network, LABELLED, time_s)
    for label in TRANSACTION, REPORT:
        send_row(network, label, time_s, 2)
    network.run_rounds(200)
    assert list_shared_labels(network) == [LABELLED]
    assert list_shared_labels(network, 2) == [TRANSACTION, REPORT]


def test_crash_keeps_the_reports_of_transactions_that_came_in_time(network):
    send_row(network, TRANSACTION, time_s := network.now.wall_s)
    network.run_rounds(40)
    network.restart_learner(0)
    network.run_rounds(60)
    send_row(network, TRANSACTION, time_s)  # a resent copy
    network.restart_learner(0)
    network.run_rounds(60)
    assert send_row(network, REPORT, time_s) == (1, 0, 0, 0)


def test_history_that_is_resent_unfenced_admits_its_reports(network):
    send_row(network, TRANSACTION, time_s := network.now.wall_s - 86_400)
    remove_fence(network, "producer")
    for label in TRANSACTION, REPORT:
        assert send_row(network, label, time_s) == (1, 0, 0, 0)


@pytest.mark.parametrize("round_count", [70, 200])
@pytest.mark.parametrize("delays_s", [(3, 30), (30, 3)], ids=str)
@pytest.mark.parametrize("labels", [(LABELLED, TRANSACTION), (TRANSACTION, LABELLED)], ids=str)
def test_lost_row_is_not_shared_as_a_kind_with_another_delay(
    network, labels, delays_s, round_count
):
    settings = replace(network.create_settings(0), share_delay_s=ShareDelays(*delays_s, 30))
    network.learners[0].apply_settings(settings, network.alliance)
    network.create_settings = lambda slot: settings
    network.run_rounds(30)
    image, time_s = network.copy_disk(0), network.now.wall_s + 5
    send_row(network, labels[0], time_s)
    network.run_rounds(round_count)
    network.replace_disk(0, image)
    send_row(network, labels[1], time_s)
    network.run_rounds(200)
    assert len(list_shared_labels(network)) == 1


@pytest.mark.parametrize("report_age_s", [0, 2 * 86_400])
@pytest.mark.parametrize("extra_delay_s", [0, 5])
def test_report_dated_before_its_transaction_waits_for_it(network, extra_delay_s, report_age_s):
    delays = ShareDelays(3, 3, 3 + extra_delay_s + report_age_s)
    settings = replace(network.create_settings(0), share_delay_s=delays)
    network.create_settings = lambda slot: settings
    network.learners[0].apply_settings(settings, network.alliance)
    network.run_rounds(30)
    image, time_s = network.copy_disk(0), network.now.wall_s + 25
    send_row(network, TRANSACTION, time_s)
    network.send_rows(network.create_rows([1], -min(report_age_s, 1), REPORT))
    network.run_rounds(80)
    network.replace_disk(0, image)
    send_row(network, LABELLED, time_s)
    network.run_rounds(100)
    assert list_shared_labels(network) == [LABELLED]


@pytest.mark.parametrize("is_report_first", [False, True])
@pytest.mark.parametrize("cause", ["local_only", "no_time", "future_time"])
def test_report_of_a_fenced_transaction_is_fenced(network, cause, is_report_first):
    time_s = network.now.wall_s
    if is_report_first:
        send_row(network, REPORT, time_s)
    lead_s = {"local_only": 0, "no_time": math.nan, "future_time": 2 * 86_400}[cause]
    send_row(network, TRANSACTION, time_s + lead_s, is_local_only=cause == "local_only")
    send_row(network, REPORT, time_s)
    network.run_rounds(60)
    assert network.learners[0].get_status().fraud_report_count == 1
    assert network.learners[0].get_status().waiting_row_count == 0
    assert not network.shared_rows


def test_local_only_copy_in_an_image_does_not_admit_the_report(network):
    send_row(network, TRANSACTION, time_s := network.now.wall_s, is_local_only=True)
    image = network.copy_disk(0)
    send_row(network, LABELLED, time_s)
    network.run_rounds(70)
    network.replace_disk(0, image)
    network.run_rounds(50)
    assert send_row(network, REPORT, time_s) == (0, 0, 1, 0)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("local_only_flags", [(False, True), (True, False)], ids=str)
def test_local_only_copy_of_a_shared_row_keeps_its_report(network, local_only_flags, is_restarted):
    time_s = network.now.wall_s
    for is_local_only in local_only_flags:
        send_row(network, TRANSACTION, time_s, is_local_only=is_local_only)
    network.run_rounds(40)
    if is_restarted:
        network.restart_learner(0)
        network.run_rounds(60)
    assert send_row(network, REPORT, time_s) == (1, 0, 0, 0)


def test_reports_of_a_backlog_are_shared_with_it_after_a_pause(network):
    rows = network.create_rows(IDS, np.linspace(50, 68, len(IDS)), TRANSACTION)
    network.run_rounds(300)
    learner = network.learners.pop(0)
    network.run_rounds(20)
    network.learners[0] = learner
    network.run_rounds(40)
    scheduled_count = network.send_rows(rows)[0]
    assert 0 < scheduled_count < len(IDS)
    assert network.send_rows(network.create_rows(IDS, 0, REPORT))[0] == scheduled_count


@pytest.mark.parametrize("delays_s", [(3, 3), (60, 3), (3, 60), (60, 60)], ids=str)
def test_lost_report_is_not_shared_again_under_a_raised_labelled_delay(network, delays_s):
    send_row(network, TRANSACTION, network.now.wall_s)
    image, report = network.copy_disk(0), network.create_rows([1], 1, REPORT)
    network.send_rows(report)
    network.run_rounds(60)
    settings = replace(network.create_settings(0), share_delay_s=ShareDelays(*delays_s, 3))
    network.create_settings = lambda slot: settings
    network.replace_disk(0, image)
    network.run_rounds(30)
    network.send_rows(report)
    network.run_rounds(400)
    assert list_shared_labels(network) == [TRANSACTION, REPORT]


@pytest.mark.parametrize(("clock_error_s", "delay_s"), [(0, 3), (0, 30), (-20, 3)])
def test_transaction_before_the_first_neighbor_admits_no_report(network, clock_error_s, delay_s):
    network.run_rounds(60)
    image, time_s = network.copy_disk(0), network.now.wall_s + 10
    send_row(network, LABELLED, time_s)
    network.run_rounds(100)
    network.wall_errors_s[0] = clock_error_s
    network.replace_disk(0, image, delay_s=delay_s)
    send_row(network, TRANSACTION, time_s)
    network.run_rounds(50)
    network.wall_errors_s[0] = 0
    network.run_rounds(150)
    send_row(network, REPORT, time_s)
    network.run_rounds(300)
    assert list_shared_labels(network) == [LABELLED]


def test_transaction_on_a_disk_that_was_offline_at_its_instant_admits_no_report(network):
    old_image, time_s = network.copy_disk(0), network.now.wall_s + 10
    send_row(network, TRANSACTION, time_s)
    new_image = shutil.copytree(network.directory / "0", network.directory / "new")
    network.replace_disk(0, old_image)
    send_row(network, LABELLED, time_s)
    network.run_rounds(100)
    network.replace_disk(0, new_image)
    network.run_rounds(60)
    send_row(network, REPORT, time_s)
    network.run_rounds(100)
    assert list_shared_labels(network) == [LABELLED]


@pytest.mark.parametrize("is_report_first", [False, True])
@pytest.mark.parametrize("lost_round_count", [25, 60])
def test_report_waits_for_the_later_instant_of_its_transaction(
    tmp_path, lost_round_count, is_report_first
):
    """The original runs on, while its memory image is paused."""
    original, image = networks = [Network(tmp_path / name, 2, False) for name in ("a", "b")]
    for network in networks:
        network.run_rounds(660)
    rows = original.create_rows(IDS, -120, TRANSACTION)
    batches = [rows, original.create_rows(IDS, -1, REPORT)]
    for batch in batches[:: -1 if is_report_first else 1]:
        original.send_rows(batch)
    original.run_rounds(lost_round_count)
    image.time_s = original.time_s
    image.run_rounds(20)
    rows.labels[:] = LABELLED
    image.send_rows(rows)
    image.run_rounds(250)
    assert not image.shared_rows
    original.run_rounds(400)
    positions = {row: index for index, row in enumerate(original.shared_rows)}
    assert all(positions[row_id, TRANSACTION] < positions[row_id, REPORT] for row_id in IDS)


@pytest.mark.parametrize("lateness_s", [0, 400])
def test_later_instant_does_not_postpone_the_expiry_fence_of_a_report(network, lateness_s):
    midnight_s = (GENESIS_TIME_S // DAY_S + 1) * DAY_S
    skip_time(network, midnight_s - network.now.wall_s - 440)
    network.run_rounds(2_100)
    assert network.send_rows(network.create_rows(IDS, -lateness_s, LABELLED))[0] == len(IDS)
    network.run_rounds(600)
    skip_time(network, midnight_s + 60 * DAY_S - network.now.wall_s)
    network.send_rows(network.create_rows(IDS, 0, REPORT))
    network.run_rounds(60)
    assert sorted(network.shared_rows) == [(row_id, LABELLED) for row_id in IDS]
