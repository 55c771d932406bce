"""Rows that wait in memory are counted as skipped if a crash drops them."""

import numpy as np
import pytest

from meshwell.learning import SharedModel
from meshwell.privacy import deferred_rows, row_buffer
from tests.core.network import Network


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


TWO_CLOCKS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="two survivors of stopped members have a quorum"
)


@pytest.mark.parametrize(
    ("step_s", "is_machine_on"),
    [
        (3, False),
        (5, False),
        (20, False),
        *(pytest.param(x, True, marks=TWO_CLOCKS) for x in (3, 5, 20)),
    ],
)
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


def test_rows_that_no_neighbor_would_mix_are_skipped_after_their_wait(tmp_path, monkeypatch):
    monkeypatch.setattr(deferred_rows, "MAX_DEFERRED_CYCLE_COUNT", 4)
    monkeypatch.setattr(SharedModel, "receive_payload", lambda *_: None)
    network = Network(tmp_path, 2)
    network.run_rounds(60)
    network.send_rows(network.create_rows(range(1, 101)))
    network.run_rounds(70)
    status = network.learners[0].get_status()
    assert (status.shared_row_count, status.skipped_row_count) == (0, 100)
