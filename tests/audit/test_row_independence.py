"""One added row must not change a frame, a snapshot or another row through the storage."""

import numpy as np
import pytest

from meshwell.privacy import row_buffer
from tests.core.network import Network

ADDED_ID = 10**9


def record_outputs(directory, monkeypatch, crash_round_count, has_added_row):
    """Return the snapshots of learner 0 until a crash, and its frames after the restart."""
    network, outputs = Network(directory, 2), []
    network.run_rounds(63)
    if has_added_row:
        network.send_rows(network.create_rows([ADDED_ID]), is_local_only=True)
    for _ in range(crash_round_count):
        network.run_rounds(1)
        snapshot = network.learners[0].get_snapshot()
        outputs.append((snapshot.round, snapshot.parameters.tobytes()))
    network.restart_learner(0)
    receive_frame = network.learners[1].receive_frame

    def record_frame(slot, frame, now):
        outputs.append(frame)
        receive_frame(slot, frame, now)

    monkeypatch.setattr(network.learners[1], "receive_frame", record_frame)
    network.run_rounds(50)
    assert len(outputs) > crash_round_count + 20
    return outputs


@pytest.mark.parametrize("crash_round_count", range(1, 8))
def test_a_batch_does_not_change_when_a_snapshot_is_stored(
    tmp_path, monkeypatch, crash_round_count
):
    expected = record_outputs(tmp_path / "without", monkeypatch, crash_round_count, False)
    assert record_outputs(tmp_path / "with", monkeypatch, crash_round_count, True) == expected


def list_shared_rows(directory, step_s, reservation_s, has_added_row):
    """The neighbor's clock is behind, and then catches up in steps of `step_s`."""
    network, row_count = Network(directory, 2), row_buffer.FLUSH_ROW_COUNT - 1
    network.learners[0]._gate._ledger.reservation_s = reservation_s
    network.run_rounds(60)
    network.send_rows(network.create_rows(1 + np.arange(row_count), np.linspace(1, 60, row_count)))
    if has_added_row:
        network.send_rows(network.create_rows([ADDED_ID], 1))
    network.wall_errors_s[1] = -40
    network.run_rounds(220)
    while network.wall_errors_s[1] < 0:
        network.wall_errors_s[1] = min(0, network.wall_errors_s[1] + step_s)
        network.run_rounds(7)
    network.run_rounds(120)
    return sorted(row for row in network.shared_rows if row[0] != ADDED_ID)


# The last has a reservation far ahead of the watermark, as while that catches up after a start.
@pytest.mark.parametrize(("step_s", "reservation_s"), [(4.4, 5.8), (8, 5.8), (12, 30)])
def test_the_row_that_fills_a_segment_does_not_change_which_rows_are_shared(
    tmp_path, monkeypatch, step_s, reservation_s
):
    monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", 2_000)
    monkeypatch.setattr(row_buffer, "BLOCK_ROW_COUNT", 8)
    expected = list_shared_rows(tmp_path / "without", step_s, reservation_s, False)
    assert len(expected) > 400
    assert list_shared_rows(tmp_path / "with", step_s, reservation_s, True) == expected
