"""What the privacy proof assumes of the learner around the mechanism."""

import numpy as np
import pytest

from meshwell.core import WriteQueue
from meshwell.features import concatenate_batches
from meshwell.privacy import WindowMechanism, id_memory, row_buffer
from tests.core.network import Network

ADDED_ID = 10**9
# Rows per round, and the rounds for which the ledger write hangs.
LOADS = {
    "idle": ([0] * 40, ()),
    "standard": ([300] * 30, ()),
    "bursts": ([5_000, 0, 0, 1, 999, 0, 4_096] * 3, ()),
    "stalled ledger": ([700] * 60, range(5, 50)),
}


def record_entries(directory, load, has_added_transaction):
    """Return the round in which each row of the other transactions enters the mechanism."""
    row_counts, stalled_rounds = LOADS[load]
    network, rng, entries = Network(directory, 2), np.random.default_rng(0), {}
    network.run_rounds(60)
    for index in range(120):
        network.stalled_queues = {(0, WriteQueue.LEDGER)} if index in stalled_rounds else set()
        if index < len(row_counts):
            count, label = row_counts[index], [2, 3, 0, 2, 4, 1][index % 6]
            ids, offsets_s = rng.integers(1, 50_000, count), rng.uniform(-4, 8, count)
            parts = [network.create_rows([ADDED_ID], 0, label)] * has_added_transaction
            parts.append(network.create_rows(ids, offsets_s, label))
            assert (
                sum(network.send_rows(concatenate_batches(parts))) == count + has_added_transaction
            )
        network.run_rounds(1)
        entries |= dict.fromkeys(network.shared_rows, index)
        network.shared_rows.clear()
    assert bool(entries.pop((ADDED_ID, 2), None)) == has_added_transaction
    return entries


@pytest.mark.parametrize("load", LOADS)
def test_an_added_transaction_moves_no_other_row(tmp_path, monkeypatch, load):
    # The added rows change when these limits are reached.
    monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", 1_000)
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 1_000)
    expected = record_entries(tmp_path / "without", load, False)
    assert len(expected) >= 0.2 * sum(LOADS[load][0])
    assert record_entries(tmp_path / "with", load, True) == expected
    monkeypatch.undo()
    assert record_entries(tmp_path / "in memory", load, True) == expected


def record_frames(directory, monkeypatch, row_count, is_local_only=False, delay_s=0.0):
    """Return the frames of learner 0 before and after a crash, with the same noise in each call."""
    # A segment's random id would shift the seeded noise. The first table has 1/64 of this at least.
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 2**21)
    network, frames = Network(directory, 2), []
    receive_frame = network.learners[1].receive_frame

    def record_frame(slot, frame, now):
        frames.append(frame)
        receive_frame(slot, frame, now)

    monkeypatch.setattr(network.learners[1], "receive_frame", record_frame)
    network.time_s += delay_s
    for index in range(160):
        ids = 1 + index % 4 * 10_000 + np.arange(row_count) + index // 4 * 100
        network.send_rows(network.create_rows(ids, label=1), is_local_only=is_local_only)
        if index == 80:
            network.restart_learner(0)
        network.run_rounds(1)
    assert len(network.releases[0]) > 70
    return frames


@pytest.mark.parametrize("row_count", [500, 3_000])  # The last fills the log to a checkpoint.
def test_rows_reach_frames_through_the_mechanism_only(tmp_path, monkeypatch, row_count):
    expected = record_frames(tmp_path / "idle", monkeypatch, 0)
    assert record_frames(tmp_path / "shared", monkeypatch, row_count) != expected
    assert record_frames(tmp_path / "local", monkeypatch, row_count, is_local_only=True) == expected
    monkeypatch.setattr(WindowMechanism, "add_rows", lambda *_: None)
    assert record_frames(tmp_path / "disconnected", monkeypatch, row_count) == expected


@pytest.mark.parametrize("delay_s", [0.0013, 0.05, 0.0999])
def test_frames_do_not_reveal_the_jitter(tmp_path, monkeypatch, delay_s):
    expected = record_frames(tmp_path / "on time", monkeypatch, 0)
    assert record_frames(tmp_path / "late", monkeypatch, 0, delay_s=delay_s) == expected
