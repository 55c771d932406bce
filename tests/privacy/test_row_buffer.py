"""The buffer against one unsorted array."""

import itertools
import tracemalloc

import numpy as np
import pytest

from meshwell.privacy import row_buffer
from meshwell.privacy.row_buffer import RowBuffer, RowBufferState, create_row_dtype
from meshwell.storage import LocalFileSystem
from meshwell.storage.segments import SegmentDirectory

DTYPE = create_row_dtype(17)


def create_buffer(tmp_path):
    directory = SegmentDirectory(LocalFileSystem(), tmp_path)
    return RowBuffer(RowBufferState(), DTYPE, -1.0, 4.0, directory, itertools.count().__next__)


def create_rows(first_id, times):
    rows = np.zeros(len(times), DTYPE)
    rows["time"], rows["id"] = times, first_id + np.arange(len(times))
    return rows.tobytes()


@pytest.mark.parametrize("max_task_duration", [1, 12])
@pytest.mark.parametrize("seed", range(3))
def test_each_row_is_returned_in_its_interval_or_counted_as_skipped(
    tmp_path, monkeypatch, seed, max_task_duration
):
    """Tasks end some intervals after they began. Only a slow read may lose a row."""
    monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", 300)
    monkeypatch.setattr(row_buffer, "BLOCK_ROW_COUNT", 16)
    monkeypatch.setattr(row_buffer, "STEP_ROW_COUNT", 20)
    rng, buffer = np.random.default_rng(seed), create_buffer(tmp_path)
    times, taken_count, task, task_end = np.zeros(0), 0, None, 0
    for time_s in range(200):
        for _ in range(rng.integers(3) * (time_s < 140)):
            new_times = time_s + np.ceil(rng.uniform(0, 100, rng.integers(80))) / 2
            buffer.add_rows(create_rows(len(times), new_times))
            times = np.append(times, new_times)
        after_s = time_s + (60 <= time_s < 70)
        arrays = buffer.take_rows(after_s, time_s + 1)
        assert all(0 < len(rows) < 40 for rows in arrays)
        ids = sorted(row_id for rows in arrays for row_id in rows["id"])
        expected = np.flatnonzero((after_s < times) & (times <= time_s + 1)).tolist()
        assert ids == (expected if max_task_duration == 1 else sorted({*ids} & {*expected}))
        taken_count += len(ids)
        assert taken_count + buffer.skipped_row_count + buffer.row_count == len(times)
        if task and time_s >= task_end:
            task()()
            task = None
        if task is None:
            task = buffer.create_read_task() or buffer.create_write_task()
            task_end = time_s + rng.integers(1, max_task_duration + 1)
    assert buffer.row_count == 0
    assert len(buffer.remove_segments(200)) == len(list(tmp_path.iterdir())) > 0


def test_waiting_rows_are_not_in_memory(tmp_path):
    rng, buffer = np.random.default_rng(0), create_buffer(tmp_path)
    tracemalloc.start()
    for index in range(100):
        buffer.add_rows(create_rows(10_000 * index, rng.uniform(0, 86_400, 10_000)))
        buffer.take_rows(-1, 0)
        while task := buffer.create_read_task() or buffer.create_write_task():
            task()()
    memory_bytes = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert buffer.row_count == 1_000_000
    assert memory_bytes < 0.1 * buffer.row_count * DTYPE.itemsize


def test_state_copies_no_sorted_row_and_ignores_later_changes(tmp_path):
    buffer, batches = create_buffer(tmp_path), []
    for index in range(300):
        batches.append(create_rows(300 * index, np.full(300, index)))
        buffer.add_rows(batches[-1])
    tracemalloc.start()
    state = buffer.get_state()
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < 2 * row_buffer.MAX_UNSORTED_ROW_COUNT * DTYPE.itemsize
    buffer.take_rows(0, 150)
    buffer.add_rows(create_rows(10**6, [200.0]))
    rows = np.frombuffer(state.pack_rows(17).unpack_rows(), DTYPE)
    assert rows[rows["id"].argsort()].tobytes() == b"".join(batches)
