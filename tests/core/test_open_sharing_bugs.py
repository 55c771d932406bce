"""Known issues in the sharing of rows. Each test asserts the correct behavior."""

import pytest

from meshwell.core import BatchRequest, Instant, WriteQueue
from meshwell.core.report_join import JoinState
from meshwell.features import EncodedBatch, LabelCode
from tests.core.network import Network
from tests.core.test_absent_clocks import cut_links
from tests.core.test_ledger_summaries import restore_disk
from tests.core.test_outages import stop_learner
from tests.core.test_rollback import stop_others
from tests.core.test_sharing import remove_fence
from tests.core.test_start_round import reboot_machine


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture(params=["new", "upgraded", "resent"])
def joining_network(request, tmp_path, monkeypatch):
    """Unless it is "new", all times precede the upgrade. "resent" adds local-only transactions."""

    def send_report(report):
        if request.param == "resent":
            labels, times_s = (
                report.labels * 0 + LabelCode.TRANSACTION.value,
                report.transaction_times,
            )
            rows = EncodedBatch(report.indexes, labels, report.id_hashes, times_s)
            network.send_rows(rows, is_local_only=True)
        network.send_rows(report)

    if request.param != "new":
        monkeypatch.setattr("meshwell.core.learner.NEW_JOIN_STATE", JoinState(1e20))
    network = Network(tmp_path, 5, has_transactions=False)
    network.run_rounds(30)
    return network, send_report


@mark_open_bug("a lost disk takes the claims of the ids with it")
def test_id_with_a_new_time_is_shared_once_across_a_wipe(network):
    network.send_rows(network.create_rows([1]))
    network.run_rounds(50)
    network.replace_disk(0)
    network.run_rounds(100)
    network.send_rows(network.create_rows([1]))
    network.run_rounds(100)
    assert len(network.shared_rows) <= 1


def test_report_of_a_lost_labelled_row_is_not_shared(joining_network):
    network, send_report = joining_network
    image, rows = network.copy_disk(0), network.create_rows([1], 10)
    network.send_rows(rows)
    network.run_rounds(100)
    network.replace_disk(0, image)
    report = network.create_rows([1], 5, LabelCode.FRAUD_REPORT)
    report.transaction_times = rows.event_times
    send_report(report)
    network.run_rounds(60)
    assert len(network.shared_rows) <= 1


def test_report_of_a_labelled_row_from_the_last_seconds_before_a_loss_is_not_shared(
    joining_network,
):
    network, send_report = joining_network
    network.run_rounds(30)
    reserved_round = network.learners[0]._gate.ledger.durable.reserved_round
    while network.learners[0]._gate.ledger.durable.reserved_round == reserved_round:
        network.run_rounds(1)
    image, rows = network.copy_disk(0), network.create_rows([1], -2.5)
    network.send_rows(rows)
    network.run_rounds(20)
    restore_disk(network, image)
    network.run_rounds(40)
    report = network.create_rows([1], 0, LabelCode.FRAUD_REPORT)
    report.transaction_times = rows.event_times
    send_report(report)
    network.run_rounds(60)
    assert len(network.shared_rows) <= 1


def test_unfenced_report_of_a_lost_labelled_row_is_not_shared(joining_network):
    network, send_report = joining_network
    rows = network.create_rows([1])
    network.send_rows(rows)
    network.run_rounds(50)
    learner = network.replace_disk(0)
    network.run_rounds(100)
    remove_fence(network, "producer")
    report = network.create_rows([1], 0, LabelCode.FRAUD_REPORT)
    report.transaction_times = rows.event_times
    send_report(report)
    network.run_rounds(60)
    assert len(network.shared_rows) + learner.get_status().waiting_row_count <= 1


@mark_open_bug("without a neighbor's summary, nothing shows a lost process's shorter delay")
def test_row_is_shared_once_if_an_image_takes_back_a_lowered_delay(network):
    network.restart_learner(0, delay_s=30)
    network.run_rounds(100)
    network.send_rows(network.create_rows([1]))
    image = network.copy_disk(0)
    network.learners[0].apply_settings(network.create_settings(0), network.alliance)
    network.run_rounds(30)
    network.replace_disk(0, image, delay_s=30)
    network.run_rounds(150)
    assert len(network.shared_rows) <= 1


@mark_open_bug("a late start after a crash in the warm-up looks like an image from that warm-up")
def test_late_start_after_a_crash_in_the_warm_up_keeps_the_waiting_rows(network):
    network.learners[0].apply_settings(network.create_settings(0, delay_s=20), network.alliance)
    network.send_rows(network.create_rows([1], 14))
    network.run_rounds(125)
    network.restart_learner(0, delay_s=20)
    network.run_rounds(60)
    network.kill_learner(0)
    network.run_rounds(25)
    network.start_learner(0, delay_s=20)
    network.run_rounds(120)
    assert network.shared_rows


def test_wrong_clock_that_outlasts_a_pause_drops_no_waiting_row(network):
    network.run_rounds(30)
    for slot in (2, 3, 4):
        network.kill_learner(slot)
    network.run_rounds(1_500)
    network.wall_errors_s[1] = 5
    network.send_rows(network.create_rows([1]))
    network.run_rounds(600)
    assert network.learners[0].get_status().skipped_row_count == 0


@pytest.mark.parametrize(
    "step_s",
    [0, pytest.param(60, marks=mark_open_bug("on a new link, a step looks like missed time"))],
)
def test_step_of_the_only_neighbors_clock_without_a_link_keeps_the_waiting_rows(tmp_path, step_s):
    network = Network(tmp_path, 3)
    network.kill_learner(2)
    network.run_rounds(100)
    cut_links(network, [1])
    network.send_rows(network.create_rows([1], 15))
    network.run_rounds(120)
    assert not network.shared_rows
    network.wall_errors_s[1] = step_s
    cut_links(network, [])
    network.run_rounds(600)
    assert len(network.shared_rows) == 1


@pytest.mark.parametrize(
    "round_count",
    [50, pytest.param(100, marks=mark_open_bug("after a warm-up, a stop looks like an image"))],
)
def test_clean_stop_keeps_the_rows_that_wait_for_a_neighbor(tmp_path, round_count):
    network = Network(tmp_path, 2)
    network.restart_learner(0, delay_s=20)
    network.run_rounds(120)
    network.kill_learner(1, is_machine_on=False)
    network.send_rows(network.create_rows([1]))
    network.run_rounds(400)
    assert not network.shared_rows
    stop_learner(network)
    network.run_rounds(round_count)
    network.start_learner(1)
    network.start_learner(0, delay_s=20)
    network.run_rounds(250)
    assert len(network.shared_rows) == 1


@mark_open_bug("without a neighbor's summary, nothing shows a lost process's spend")
def test_recorded_spend_survives_an_image(network):
    image = network.copy_disk(0)
    ledger = network.restart_learner(0, epsilon_cap=8.0)._gate.ledger
    network.run_rounds(60)
    restored_ledger = network.replace_disk(0, image)._gate.ledger
    network.run_rounds(60)
    assert restored_ledger.durable.mu_squared >= ledger.durable.mu_squared


def test_restart_after_failing_writes_counts_no_row_twice(network):
    network.send_rows(network.create_rows([1], 10))
    network.failing_queues = {(0, queue) for queue in (WriteQueue.LEDGER, WriteQueue.BATCH_LOG)}
    network.run_rounds(120)
    skipped_count = network.learners[0].get_status().skipped_row_count
    network.failing_queues.clear()
    learner = network.restart_learner(0)
    network.run_rounds(40)
    assert skipped_count + learner.get_status().skipped_row_count == 1


@mark_open_bug("no agreed time after the first 4 s shows that all other processes had a warm-up")
def test_crash_without_a_neighbor_keeps_the_waiting_rows(network):
    network.learners[0].apply_settings(network.create_settings(0, delay_s=20), network.alliance)
    network.send_rows(network.create_rows([1], 10))
    stop_others(network)
    for round_count in (250, 0):
        network.restart_learner(0, delay_s=20)
        network.run_rounds(round_count)
    for slot in range(1, 5):
        network.start_learner(slot)
    network.run_rounds(120)
    assert network.learners[0].get_status().skipped_row_count == 0


@mark_open_bug("a machine that was off looks like one whose slow clock was repaired")
def test_downtime_of_a_reboot_before_the_first_neighbor_keeps_the_fence(network):
    stop_others(network)
    network.replace_disk(0, delay_s=3_600)
    rows = network.create_rows([1], 20)
    network.run_rounds(150)
    network.time_s += 60
    reboot_machine(network)
    network.restart_learner(0, delay_s=3_600)
    assert network.send_rows(rows) == (1, 0, 0, 0)


@pytest.mark.parametrize(
    "drift_rate", [0, pytest.param(0.1, marks=mark_open_bug("long drift looks like an image"))]
)
def test_slow_clock_during_an_isolation_keeps_the_waiting_rows(network, drift_rate):
    read_clock, start_s = network.read_clock, network.time_s

    def read_slow_clock(slot):
        lag_s = 0 if slot else drift_rate * min(network.time_s - start_s, 30)
        return Instant(network.time_s - lag_s, read_clock(slot).wall_s - lag_s)

    network.read_clock = read_slow_clock
    cut_links(network, [1, 2, 3, 4])
    network.send_rows(network.create_rows([1], 15))
    network.run_rounds(150)
    cut_links(network, [])
    network.run_rounds(200)
    assert len(network.shared_rows) == 1


@mark_open_bug("a crash looks like an image whose original shared these ids with other times")
def test_late_row_from_before_a_crash_gets_a_later_instant(network):
    network.run_rounds(300)
    rows = network.create_rows(range(1, 101), -50)
    network.restart_learner(0)
    network.run_rounds(50)
    assert network.send_rows(rows) == (100, 0, 0, 0)


@mark_open_bug("no record shows the admissions just before a crash")
def test_crash_counts_no_shared_row_as_skipped(tmp_path):
    """The ledger is renewed once in two cycles."""
    for round_count in (35, 42):
        network = Network(tmp_path / str(round_count), 2)
        network.run_rounds(30)
        network.send_rows(network.create_rows(range(1, 101), [0.1 * x for x in range(100)]))
        network.run_rounds(round_count)
        learner = network.restart_learner(0)
        network.run_rounds(100)
        assert len(network.shared_rows) + learner.get_status().skipped_row_count == 100


@pytest.mark.parametrize("round_count", [10, 30])
def test_row_that_an_overloaded_disk_delays_is_shared(network, round_count):
    network.run_rounds(30)
    network.stalled_queues.add((0, WriteQueue.BATCH_LOG))
    request = BatchRequest("producer", 0, None, network.create_rows([1]))
    network.learners[0].submit_batch(request, lambda result: None)
    network.run_rounds(round_count)
    network.stalled_queues.clear()
    network.run_rounds(60)
    assert len(network.shared_rows) == 1


@mark_open_bug("a copy that never meets the other looks like the only one")
def test_two_copies_with_different_neighbors_share_a_row_once(tmp_path):
    sides = [Network(tmp_path / str(neighbor_slot), 3) for neighbor_slot in (1, 2)]
    for network, absent_slot in zip(sides, (2, 1), strict=True):
        network.kill_learner(absent_slot, is_machine_on=False)
        network.run_rounds(60)
        network.send_rows(network.create_rows([1]))
        network.run_rounds(60)
    assert sum(len(network.shared_rows) for network in sides) <= 1


def test_report_of_a_skipped_transaction_is_not_shared(tmp_path):
    network = Network(tmp_path, 2, has_transactions=False)
    network.run_rounds(60)
    network.send_rows(network.create_rows([1], 5, LabelCode.TRANSACTION))
    network.time_s += 30
    network.restart_learner(0)
    network.run_rounds(60)
    network.send_rows(network.create_rows([1], 0, LabelCode.FRAUD_REPORT))
    network.run_rounds(60)
    assert not network.shared_rows
