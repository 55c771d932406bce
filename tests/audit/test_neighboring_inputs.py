"""What the privacy proof assumes of the learner around the mechanism."""

import operator

import numpy as np
import pytest

from meshwell.core import Lane, LearnerState, Outcome, admission
from meshwell.features import EncodedBatch, concatenate_batches
from meshwell.gossip import decode_frame
from meshwell.privacy import ResidualMechanism
from tests.core.network import Network, create_batch

ADDED_ROW = create_batch(999, 1)
# Rows per round, and the rounds for which the ledger write hangs.
LOADS = {
    "idle": ([0] * 40, ()),
    "standard": ([300] * 30, ()),
    "one large batch": ([20_000], ()),
    "bursts": ([5_000, 0, 0, 1, 1_023, 0, 4_096] * 3, ()),
    "stalled ledger": ([700] * 30, range(5, 70)),
}


def record_admissions(directory, monkeypatch, load, extra_batch):
    """Return, for each row that enters the residuals, the round and the draw that it follows."""
    row_counts, stalled_rounds = LOADS[load]
    admissions, draws = {}, []
    add_rows, draw = ResidualMechanism.add_rows, ResidualMechanism.draw_noised_residuals
    network = Network(directory, 2)
    network.run_rounds(30)

    def record_rows(self, consensus, indexes, labels):
        admissions.update(dict.fromkeys(map(bytes, indexes), (network.time_s, len(draws))))
        add_rows(self, consensus, indexes, labels)

    def record_draw(self, *arguments):
        draws.append(network.time_s)
        return draw(self, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(ResidualMechanism, "add_rows", record_rows)
        patch.setattr(ResidualMechanism, "draw_noised_residuals", record_draw)
        for index in range(120):
            network.stalled_lanes = {(0, Lane.LEDGER)} if index in stalled_rounds else set()
            if index < len(row_counts):
                batches = [*extra_batch[index:], create_batch(index, row_counts[index])]
                result = network.submit_batch(0, index, concatenate_batches(batches))
                assert result.outcome is Outcome.ACCEPTED
            network.run_rounds(1)
    return admissions


@pytest.mark.parametrize("load", LOADS)
def test_an_added_row_moves_no_other_row(tmp_path, monkeypatch, load):
    expected = record_admissions(tmp_path / "without", monkeypatch, load, [])
    admissions = record_admissions(tmp_path / "with", monkeypatch, load, [ADDED_ROW])
    assert len(expected) == sum(LOADS[load][0])
    del admissions[bytes(ADDED_ROW.indexes[0])]
    assert sum(admissions.get(row) != time for row, time in expected.items()) == 0


def test_a_full_queue_refuses_batches_and_drops_none(tmp_path, monkeypatch):
    monkeypatch.setattr(admission, "MAX_WAITING_ROW_COUNT", 30)
    labels = []
    monkeypatch.setattr(
        ResidualMechanism, "add_rows", lambda *arguments: labels.extend(arguments[3])
    )
    network = Network(tmp_path, 2)
    outcomes = [
        network.submit_batch(0, index, create_batch(index)).outcome for index in (0, 1, 2, 1)
    ]
    assert outcomes == [Outcome.ACCEPTED, Outcome.ACCEPTED, Outcome.OVERLOADED, Outcome.DUPLICATE]
    assert network.submit_batch(0, 0, create_batch(3), "other", True).outcome is Outcome.ACCEPTED
    network.run_rounds(50)
    assert len(labels) == 40
    assert network.submit_batch(0, 2, create_batch(2)).outcome is Outcome.ACCEPTED


def test_a_failed_ledger_does_not_fill_the_queue(tmp_path, monkeypatch):
    monkeypatch.setattr(admission, "MAX_WAITING_ROW_COUNT", 30)
    network = Network(tmp_path, 2)
    network.run_rounds(30)
    network.failing_lanes.add((0, Lane.LEDGER))
    network.run_rounds(60)
    assert network.learners[0].get_status().state is LearnerState.STORAGE_FAILED
    for index in range(5):
        assert network.submit_batch(0, index, create_batch(index)).outcome is Outcome.ACCEPTED
        network.run_rounds(1)


def record_frames(directory, monkeypatch, batch, is_local_only=False, delay_s=0.0):
    """Return the frames of learner 0 before and after a crash, with the same noise in each call."""
    network, frames = Network(directory, 2), []
    receive_frame = network.learners[1].receive_frame

    def record_frame(slot, frame, now):
        frames.append(decode_frame(frame))
        receive_frame(slot, frame, now)

    monkeypatch.setattr(network.learners[1], "receive_frame", record_frame)
    network.time_s += delay_s
    for index in range(120):
        if batch is not None:
            network.submit_batch(0, index, batch, is_local_only=is_local_only)
        if index == 70:
            network.restart_learner(0)
        network.run_rounds(1)
    assert sum(bool(frame.release) for frame in frames) > 70
    return frames


@pytest.mark.parametrize("row_count", [1, 500, 10_000])  # The last fills the log to a checkpoint.
def test_rows_reach_frames_through_the_residuals_only(tmp_path, monkeypatch, row_count):
    batch = EncodedBatch(create_batch(0, row_count).indexes, np.ones(row_count, np.uint8))
    draw, draw_sums = ResidualMechanism.draw_noised_residuals, []

    def record_draw(*arguments):
        draw_sums.append((outputs := draw(*arguments)).sum(dtype=float))
        return outputs

    monkeypatch.setattr(ResidualMechanism, "draw_noised_residuals", record_draw)
    expected = record_frames(tmp_path / "idle", monkeypatch, None)
    draw_count = len(draw_sums)
    shared_frames = record_frames(tmp_path / "shared", monkeypatch, batch)
    assert draw_sums[:draw_count] != draw_sums[draw_count:]
    # Whether one row per round changes a quantized value depends on the noise.
    assert shared_frames != expected or row_count == 1
    local_frames = record_frames(tmp_path / "local", monkeypatch, batch, is_local_only=True)
    assert draw_sums[2 * draw_count :] == draw_sums[:draw_count]
    assert len(local_frames) == len(expected)
    assert sum(map(operator.ne, local_frames, expected)) == 0
    monkeypatch.setattr(ResidualMechanism, "add_rows", lambda *_: None)
    assert record_frames(tmp_path / "disconnected", monkeypatch, batch) == expected


@pytest.mark.parametrize("delay_s", [0.0013, 0.05, 0.0999])
def test_frames_do_not_reveal_the_jitter(tmp_path, monkeypatch, delay_s):
    expected = record_frames(tmp_path / "on time", monkeypatch, None)
    assert record_frames(tmp_path / "late", monkeypatch, None, delay_s=delay_s) == expected
