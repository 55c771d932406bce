"""Rows that wait enter later and in order, or are counted as skipped."""

import numpy as np
import pytest

from meshwell.core import WriteQueue
from meshwell.learning import SharedModel
from meshwell.privacy import deferred_rows, gate, row_buffer
from tests.core.network import Network
from tests.core.test_outages import stop_learner


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("survivor_count", [1, 2])
def test_crash_counts_the_deferred_rows_as_skipped(tmp_path, survivor_count, has_checkpoint):
    network = Network(tmp_path, 5)
    network.run_rounds(40)
    for slot in range(survivor_count, 5):
        network.kill_learner(slot, is_machine_on=False)
    network.run_rounds(30)
    network.send_rows(network.create_rows(range(1, 101)))
    network.run_rounds(60)
    assert network.learners[0].get_status().waiting_row_count == 100
    if has_checkpoint:
        network.learners[0].request_checkpoint()
    network.run_rounds(5)
    network.restart_learner(0)
    network.run_rounds(60)
    status = network.learners[0].get_status()
    assert (status.waiting_row_count, status.skipped_row_count) == (0, 100)


@pytest.mark.parametrize("round_count", [70, 110, 150])
def test_crash_during_the_catch_up_counts_only_the_remaining_rows(tmp_path, round_count):
    network = Network(tmp_path, 2)
    network.run_rounds(40)
    network.kill_learner(1)
    network.send_rows(network.create_rows(range(1, 101), np.arange(100) * 0.2))  # one per round
    network.run_rounds(250)
    network.start_learner(1)
    network.run_rounds(round_count)
    network.restart_learner(0)
    network.run_rounds(60)
    assert network.shared_rows
    assert (
        0
        <= len(network.shared_rows) + network.learners[0].get_status().skipped_row_count - 100
        <= 14
    )


@pytest.mark.parametrize("round_count", [35, 50])
def test_skipped_rows_of_a_partly_shared_block_are_counted(tmp_path, monkeypatch, round_count):
    monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", 100)
    network = Network(tmp_path, 2)
    network.run_rounds(40)
    rows = network.create_rows(range(1, 4_001), np.arange(4_000) / 200)
    network.send_rows(rows)
    network.learners[0].request_checkpoint()
    network.run_rounds(round_count)
    used_s, *_ = network.learners[0]._gate.ledger.durable.used_watermarks_s
    network.shared_rows.clear()
    learner = network.restart_learner(0)
    network.run_rounds(150)
    row_count = len(network.shared_rows) + learner.get_status().skipped_row_count
    assert row_count == np.count_nonzero(rows.event_times > used_s)


@pytest.mark.parametrize("is_machine_on", [False, True])
@pytest.mark.parametrize("step_s", [3, 5, 20])
def test_remaining_neighbor_with_a_fast_clock_drops_no_deferred_row(
    tmp_path, step_s, is_machine_on
):
    network = Network(tmp_path, 5)
    network.run_rounds(60)
    for slot in (2, 3, 4):
        network.kill_learner(slot, is_machine_on)
    network.run_rounds(50)
    network.send_rows(network.create_rows(range(1, 101), np.arange(100) * 0.2))
    network.run_rounds(50)
    network.wall_errors_s[1] = step_s
    network.run_rounds(150)
    for slot in (2, 3, 4):
        network.start_learner(slot)
    network.run_rounds(250)
    assert len(network.shared_rows) == 100


def block_sharing(network, monkeypatch, cause):
    """Return a function that ends `cause`."""
    if cause == "unmixed":
        receive_payload = SharedModel.receive_payload
        monkeypatch.setattr(SharedModel, "receive_payload", lambda *_: None)
        return lambda: monkeypatch.setattr(SharedModel, "receive_payload", receive_payload)
    network.kill_learner(1)
    if cause == "isolated_start":
        network.restart_learner(0)
    return lambda: network.start_learner(1)


@pytest.mark.parametrize("cause", ["unmixed", "isolated", "isolated_start"])
def test_rows_that_wait_for_ten_minutes_are_shared_once(tmp_path, monkeypatch, cause):
    monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", 100)
    network = Network(tmp_path, 2)
    network.run_rounds(40)
    end_cause = block_sharing(network, monkeypatch, cause)
    network.run_rounds(40)
    network.send_rows(network.create_rows(range(1, 3_501), np.arange(3_500) * 0.2))
    network.run_rounds(3_000)
    status = network.learners[0].get_status()
    assert (status.shared_row_count, status.waiting_row_count) == (0, 3_500)
    end_cause()
    network.run_rounds(900)
    assert sorted(key for key, _ in network.shared_rows) == list(range(1, 3_501))


@pytest.mark.parametrize("cause", [None, "restart", "isolation"])
def test_slow_reads_skip_no_row_during_a_catch_up(tmp_path, monkeypatch, cause):
    """Reads complete only every 5 s."""
    monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", 100)
    monkeypatch.setattr(row_buffer, "BLOCK_ROW_COUNT", 8)
    monkeypatch.setattr(deferred_rows, "MAX_DEFERRED_CYCLE_COUNT", 4)
    network = Network(tmp_path, 2)
    network.restart_learner(0, delay_s=20)
    network.run_rounds(120)
    if cause == "isolation":
        network.kill_learner(1)
        network.run_rounds(80)
    network.send_rows(network.create_rows(range(1, 1_001), np.arange(1_000) * 0.2 - 10))
    network.run_rounds(900 if cause == "isolation" else 75)
    if cause == "restart":
        stop_learner(network)
        network.start_learner(0, delay_s=20)
    elif cause == "isolation":
        network.start_learner(1)
    for _ in range(45):
        network.stalled_queues.add((0, WriteQueue.ROW_READS))
        network.run_rounds(24)
        network.stalled_queues.clear()
        network.run_rounds(1)
    assert sorted(key for key, _ in network.shared_rows) == list(range(1, 1_001))


@pytest.mark.parametrize("cause", ["unmixed", "isolated", "isolated_start"])
def test_rows_that_no_neighbor_would_mix_are_skipped_after_their_wait(tmp_path, monkeypatch, cause):
    for module in (deferred_rows, gate):
        monkeypatch.setattr(module, "MAX_DEFERRED_CYCLE_COUNT", 2)
    monkeypatch.setattr(gate, "MAX_LAG_S", 2.8)
    network = Network(tmp_path, 2)
    network.run_rounds(40)
    block_sharing(network, monkeypatch, cause)
    network.run_rounds(60)
    network.send_rows(network.create_rows(range(1, 101)))
    network.run_rounds(70)
    status = network.learners[0].get_status()
    assert (status.shared_row_count, status.skipped_row_count) == (0, 100)


@pytest.mark.parametrize("fault", ["stop", "crash", "image"])
def test_restart_behind_blocked_watermarks_shares_or_skips_each_row_once(
    tmp_path, monkeypatch, fault
):
    monkeypatch.setattr(deferred_rows, "MAX_DEFERRED_CYCLE_COUNT", 30)
    network = Network(tmp_path, 2)
    network.run_rounds(40)
    network.kill_learner(1)
    network.run_rounds(40)
    network.send_rows(network.create_rows(range(1, 501), np.arange(500) * 0.2))
    network.run_rounds(560)
    if fault == "crash":
        network.kill_learner(0)
    else:
        stop_learner(network)
    image = network.copy_disk(0)
    for slot in range(2):
        network.start_learner(slot)
    network.run_rounds(400)
    if fault == "image":
        network.replace_disk(0, image)
        network.run_rounds(400)
    expected_ids = [] if fault == "crash" else list(range(1, 501))
    assert sorted(key for key, _ in network.shared_rows) == expected_ids
    assert network.learners[0].get_status().skipped_row_count == 500 * (fault != "stop")
