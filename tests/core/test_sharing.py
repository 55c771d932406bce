"""Which rows enter the mechanism, when, and what the member is told."""

from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from meshwell.core import LearnerState, Outcome, PauseReason, WriteQueue, decode_ledger_record
from meshwell.features import LabelCode
from meshwell.learning.schedule import CYCLE_ROUND_COUNT
from meshwell.privacy import id_memory, row_buffer
from meshwell.storage import LocalFileSystem, read_ledger, transaction_store
from tests.core.network import DELAY_S, ROUND_INTERVAL_S, create_batch

DAY_S = 86_400
CYCLE_S = CYCLE_ROUND_COUNT * ROUND_INTERVAL_S
REPORT, RETRACTION = LabelCode.FRAUD_REPORT, LabelCode.RETRACTION


def list_shared_ids(network):
    return sorted(row_id for row_id, _ in network.shared_rows)


def get_status(network):
    return network.learners[0].get_status()


def remove_fence(network, producer_id):
    results = []
    network.learners[0].remove_fence(producer_id, results.append)
    network.execute_writes(0)
    return results[0].outcome


def skip_time(network, duration_s):
    network.time_s += duration_s
    network.run_rounds(60)


def test_receipt_and_status_classify_every_row(network):
    skip_time(network, 50)
    rows = network.create_rows(
        [1, 1, 2, 3, 4, 0, 5], [0, 1, -DELAY_S - 20, -DAY_S, np.nan, 0, 2 * DAY_S]
    )
    assert network.send_rows(rows) == (1, 1, 4, 1)
    assert network.send_rows(network.create_rows([6]), is_local_only=True) == (0, 0, 1, 0)
    assert msgspec.structs.astuple(network.submit_batch(0, 0, rows))[3:7] == (1, 1, 4, 1)
    assert get_status(network).waiting_row_count == 1
    network.run_rounds(30)
    status = get_status(network)
    assert msgspec.structs.astuple(status.row_counts["labelled"])[:6] == (1, 1, 5, 1, 1, 0)
    assert (status.transaction_count, status.fenced_producers) == (7, ["producer"])
    assert status.max_lateness_s["labelled"] == pytest.approx(20, abs=0.5)
    assert list_shared_ids(network) == [1]


def test_row_enters_when_the_watermark_passes_its_time(network):
    offsets_s = np.random.default_rng(0).uniform(-2, 10, 500)
    network.send_rows(network.create_rows(range(1, 501), offsets_s))
    for round_count in range(1, 77):
        network.run_rounds(1)
        ages_s = round_count * ROUND_INTERVAL_S - DELAY_S - offsets_s
        is_shared = np.isin(np.arange(1, 501), list_shared_ids(network))
        assert not is_shared[ages_s < 0].any()
        assert is_shared[ages_s > CYCLE_S + ROUND_INTERVAL_S].all()
    assert is_shared.all()


@pytest.mark.parametrize("has_segments", [False, True])
@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_restart_loses_only_the_rows_that_fall_due_meanwhile(
    network, monkeypatch, has_checkpoint, has_segments
):
    if has_segments:
        monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", 1_000)
        monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 1_000)
    else:  # The first table is frozen after a random share of this count, of at least 1/64.
        monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 2**20)
        monkeypatch.setattr(transaction_store, "MAX_CHECKPOINT_ROW_COUNT", 2**20)
    ids, offsets_s = np.arange(1, 10_001), np.random.default_rng(0).uniform(0, 40, 10_000)
    rows = network.create_rows(ids, offsets_s)
    for part in np.array_split(ids - 1, 7):
        network.send_rows(rows.select_rows(part))
    network.run_rounds(50)
    if has_checkpoint:
        network.learners[0].request_checkpoint()
    network.run_rounds(15)  # The watermark is now at the offset 10 s.
    assert any((network.directory / "0" / "data").glob("segment-*")) == has_segments
    network.kill_learner(0)
    network.run_rounds(50)
    network.start_learner(0)
    assert network.send_rows(rows) == (0, 0, 0, 10_000)
    network.run_rounds(120)
    shared_ids = list_shared_ids(network)
    assert len(shared_ids) == len(set(shared_ids))
    is_shared = np.isin(ids, shared_ids)
    assert is_shared[(offsets_s < 9.7 - CYCLE_S) | (offsets_s > 23)].all()
    assert not is_shared[(offsets_s > 10) & (offsets_s < 20)].any()
    assert (get_status(network).transaction_count, get_status(network).waiting_row_count) == (
        10_000,
        0,
    )


@pytest.mark.parametrize(("label", "retention_s"), [(2, 7 * DAY_S), (0, 60 * DAY_S)])
def test_id_is_remembered_for_the_stated_time(network, label, retention_s):
    network.send_rows(network.create_rows([1, 2], label=label))
    network.run_rounds(20)
    skip_time(network, retention_s)
    assert network.send_rows(network.create_rows([1], label=label)) == (0, 0, 0, 1)
    skip_time(network, 2 * DAY_S)
    assert network.send_rows(network.create_rows([1, 2], label=label)) == (1, 0, 0, 1)


def test_slow_clock_at_an_isolated_start_does_not_expire_ids(network):
    network.wall_errors_s[0] = -365 * DAY_S
    network.restart_learner(0)
    assert network.send_rows(network.create_rows([1]))[3] == 0
    assert network.send_rows(network.create_rows([1])) == (0, 0, 0, 1)


@pytest.mark.parametrize(
    ("labels", "expected_shared_labels", "expected_counts"),
    [
        ([2, 3], [2, 3], (1, 1)),
        ([3, 2], [3, 2], (1, 1)),
        ([2, 3, 3, 4, 4, 3], [2, 3], (1, 2)),
        ([2, 4, 3], [2], (1, 0)),
        ([0, 3], [0], (1, 1)),
        ([1, 3], [1], (1, 0)),
        ([3, 1], [3], (1, 1)),
        ([3, 0], [3], (1, 1)),
        ([0, 1], [0], (1, 1)),
        ([2, 1, 0], [2], (1, 1)),
    ],
)
def test_rows_of_one_transaction(network, labels, expected_shared_labels, expected_counts):
    for label in labels:
        assert sum(network.send_rows(network.create_rows([7], label=label))) == 1
        network.run_rounds(20)
    assert network.shared_rows == [(7, label) for label in expected_shared_labels]
    status = network.restart_learner(0).get_status()
    assert (status.transaction_count, status.fraud_report_count) == expected_counts


@pytest.mark.parametrize("restart_count", [0, 1, 2])
def test_retraction_withdraws_a_waiting_report(network, restart_count):
    network.send_rows(network.create_rows([1, 2], 15, REPORT))
    network.send_rows(network.create_rows([1], label=RETRACTION))
    for _ in range(restart_count):
        network.restart_learner(0)
        network.run_rounds(1)
    network.run_rounds(100)
    assert network.shared_rows == [(2, REPORT)]


@pytest.mark.parametrize(
    ("age_days", "expected"), [(59, (1, 0, 0, 0)), (61, (0, 0, 1, 0)), (np.nan, (0, 0, 1, 0))]
)
def test_report_is_fenced_if_its_id_may_be_forgotten(network, age_days, expected):
    report = network.create_rows([1], label=REPORT)
    report.transaction_times = report.event_times - DAY_S  # before the first start
    assert network.send_rows(report) == (0, 0, 1, 0)
    skip_time(network, 100 * DAY_S)
    report = network.create_rows([2], label=REPORT)
    report.transaction_times = report.event_times - age_days * DAY_S
    assert network.send_rows(report) == expected


def test_unfence_is_logged_spreads_the_rows_and_lapses_with_the_process(network):
    rows = network.create_rows(range(1, 3_001), np.nan)
    assert network.send_rows(rows) == (0, 0, 3_000, 0)
    network.failing_queues.add((0, WriteQueue.LEDGER))
    assert remove_fence(network, "producer") is Outcome.STORAGE_FAILED
    assert network.learners[0].get_producer("producer").is_fenced
    network.failing_queues.clear()
    assert remove_fence(network, "producer") is Outcome.ACCEPTED
    assert network.send_rows(create_batch(0), "other") == (0, 0, 20, 0)
    assert network.send_rows(rows) == (3_000, 0, 0, 0)
    assert network.send_rows(rows) == (0, 0, 0, 3_000)
    counts = []
    for _ in range(25 + CYCLE_ROUND_COUNT):  # the tolerance and the delay, then one admission
        network.run_rounds(1)
        counts.append(len(network.shared_rows))
    assert list_shared_ids(network) == list(range(1, 3_001))
    assert np.diff(counts).max() < 1.2 * 3_000 * CYCLE_S / DELAY_S
    assert get_status(network).transaction_count == 3_020
    records = read_ledger(LocalFileSystem(), network.directory / "0" / "data")
    statements = [decode_ledger_record(record).unfenced_producers for record in records]
    assert list(filter(None, statements)) == [("producer",)]
    network.restart_learner(0)
    assert network.send_rows(create_batch(1)) == (0, 0, 20, 0)


def test_unfenced_row_keeps_its_random_time_through_a_rollback(network):
    network.restart_learner(0, is_test_member=True, delay_s=30)
    network.run_rounds(200)
    network.send_rows(network.create_rows(range(1, 1_001), np.nan))
    copy = network.copy_disk(0)
    network.run_rounds(60)
    network.replace_disk(0, copy, is_test_member=True, delay_s=30)
    network.run_rounds(120)
    ids = list_shared_ids(network)
    assert len(ids) == len(set(ids)) > 800


def test_raised_delay_does_not_move_the_watermark_back(network):
    skip_time(network, 50)
    network.learners[0].apply_settings(network.create_settings(0, delay_s=15), network.alliance)
    network.run_rounds(5)
    assert network.send_rows(network.create_rows([1, 2], [-14.5, 0])) == (1, 1, 0, 0)
    assert get_status(network).pause_reason is PauseReason.CLOCK_BEHIND_LEDGER
    network.run_rounds(70)
    assert network.shared_rows == []
    network.run_rounds(7 + CYCLE_ROUND_COUNT)
    assert list_shared_ids(network) == [2]


@pytest.mark.parametrize("error_s", [-3_600, 10, 3.15e7])
@pytest.mark.parametrize("wrong_slots", [[0], [1, 2, 3, 4]])
def test_wrong_clocks_pause_sharing_only_while_they_last(network, wrong_slots, error_s):
    network.send_rows(network.create_rows([1, 2], [2, 25]))
    network.wall_errors_s = dict.fromkeys(wrong_slots, error_s)
    network.run_rounds(50)
    assert get_status(network).pause_reason is not None
    network.wall_errors_s.clear()
    network.run_rounds(100)
    # Behind a slow clock, no reservation covers row 1, so it waits. A forward step skips it.
    expected_ids, status = [1, 2] if error_s < 0 else [2], get_status(network)
    assert list_shared_ids(network) == expected_ids
    assert (status.skipped_row_count, status.pause_reason) == (2 - len(expected_ids), None)


@pytest.mark.parametrize("step", range(CYCLE_ROUND_COUNT))
def test_clock_jump_in_any_round_discards_the_sums_before_a_window_closes(
    network, monkeypatch, step
):
    network.run_rounds(30 + step)
    mechanism, calls = network.learners[0]._gate._mechanism, Mock()
    for name in ("retain_windows", "close_windows"):
        getattr(calls, name).side_effect = getattr(mechanism, name)
        monkeypatch.setattr(mechanism, name, getattr(calls, name))
    network.wall_errors_s[0] = 60
    network.run_rounds(CYCLE_ROUND_COUNT)
    names = [name for name, *_ in calls.method_calls]
    assert names.index("retain_windows") < names.index("close_windows")


def test_paused_time_is_skipped(network):
    network.send_rows(network.create_rows([1, 2], [10, 40]))
    skip_time(network, 35)
    assert list_shared_ids(network) == [2]


def test_suspended_learner_releases_nothing(network):
    network.send_rows(network.create_rows([1, 2], [0, 15]))
    network.learners[0].is_suspended = True
    network.releases[0].clear()
    network.run_rounds(40)
    assert network.releases[0] == []
    assert get_status(network).pause_reason is PauseReason.SETTINGS_UNREADABLE
    assert network.shared_rows == []
    network.learners[0].is_suspended = False
    network.run_rounds(90)
    assert list_shared_ids(network) == [1, 2]


@pytest.mark.parametrize(("write_round_count", "is_too_slow"), [(11, False), (40, True)])
def test_slow_ledger_loses_no_row_or_is_reported(network, write_round_count, is_too_slow):
    network.stalled_queues.add((0, WriteQueue.LEDGER))
    learner, write, end_index, states = network.learners[0], None, 0, set()
    for index in range(215 + CYCLE_ROUND_COUNT):  # The last row is due at 215.
        if index < 200:
            network.send_rows(network.create_rows([1 + index]))
        release_count = get_status(network).release_count
        network.run_rounds(1)
        status = get_status(network)
        assert (status.release_count > release_count) == (status.pause_reason is None)
        states.add(status.state)
        if write and index >= end_index:
            network.stores[0].execute_write(write)
            learner.complete_write(write, None)
            write = None
        if write is None:
            write, end_index = learner.take_write(WriteQueue.LEDGER), index + write_round_count
    assert (LearnerState.STORAGE_FAILED in states) == is_too_slow
    assert (status.shared_row_count < 200) == is_too_slow
    assert status.shared_row_count + status.skipped_row_count + status.waiting_row_count == 200


def test_status_has_the_time_since_a_report_was_scheduled(network):
    skip_time(network, DAY_S)
    assert get_status(network).report_silence_s == pytest.approx(DAY_S, abs=30)
    network.send_rows(network.create_rows([1], 10, REPORT))
    network.restart_learner(0)
    skip_time(network, 1_000)
    assert network.send_rows(network.create_rows([2], -100, REPORT)) == (0, 1, 0, 0)
    assert network.restart_learner(0).get_status().report_silence_s == pytest.approx(1_012)
