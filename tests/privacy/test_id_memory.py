"""The id memory and its native kernels against a dictionary."""

import itertools

import msgspec
import numpy as np
import pytest

from meshwell.native._hash_table import add_to_filter, find_filter_matches, merge_entries
from meshwell.privacy import id_memory, id_segments
from meshwell.privacy.id_memory import IdMemory, IdMemoryState
from meshwell.privacy.id_segments import KEY_MULTIPLIER
from meshwell.storage import CorruptionError, LocalFileSystem
from meshwell.storage.segments import SegmentDirectory

HOUR_S = 3_600
INVERSE_MULTIPLIER = np.uint64(pow(KEY_MULTIPLIER, -1, 2**64))


def create_memory(tmp_path, segment_ids, state=None):
    directory = SegmentDirectory(LocalFileSystem(), tmp_path)
    return IdMemory(state or IdMemoryState(), directory, segment_ids.__next__)


def add_ids(memory, ids, expiry_s=HOUR_S, time_s=0):
    stored_values = memory.create_reader()(ids.tobytes())
    return memory.add_flags(ids.tobytes(), b"\1" * len(ids), stored_values, expiry_s, time_s)


def run_tasks(memory, time_s=0, max_count=None):
    for task in itertools.islice(iter(lambda: memory.create_task(time_s), None), max_count):
        task()()


@pytest.mark.parametrize("filter_load", [315, 10**6])
@pytest.mark.parametrize("distribution", ["uniform", "sequential", "first_bucket", "last_bucket"])
def test_flags_equal_those_of_a_dictionary(tmp_path, monkeypatch, distribution, filter_load):
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 300)
    monkeypatch.setattr(id_memory, "STEPS_PER_TASK", 6)
    monkeypatch.setattr(id_segments, "STEP_BLOCK_COUNT", 4)
    monkeypatch.setattr(id_segments, "FILTER_BLOCK_ENTRY_COUNT", filter_load)
    rng, segment_ids, numbers = (
        np.random.default_rng(0),
        itertools.count(),
        np.arange(5_000, dtype="u8"),
    )
    all_ids = {
        "uniform": np.append(rng.integers(2**64, size=5_000, dtype="u8"), np.zeros(50, "u8")),
        "sequential": numbers,
        "first_bucket": numbers * INVERSE_MULTIPLIER,
        "last_bucket": ~numbers * INVERSE_MULTIPLIER,
    }[distribution]
    memory, entries = create_memory(tmp_path, segment_ids), {}
    for hour in range(1, 120):
        ids = rng.choice(all_ids, rng.integers(400))
        flags, expiry_hour = (
            1 << rng.integers(8, size=len(ids), dtype="u1"),
            hour + rng.integers(60),
        )
        stored_values = memory.create_reader()(ids.tobytes())
        run_tasks(memory, hour * HOUR_S, rng.integers(5))
        actual = memory.add_flags(
            ids.tobytes(), flags.tobytes(), stored_values, expiry_hour * HOUR_S, hour * HOUR_S
        )
        expected = []
        for key, flag in zip(ids.tolist(), flags.tolist(), strict=True):
            old_hour, old_flags = entries.get(key, (0, 0))
            expected.append(old_flags if key and old_hour >= hour else 0)
            entries[key] = max(old_hour, expiry_hour), expected[-1] | flag
        assert list(actual) == expected
        if hour % 25 == 0:
            data = msgspec.msgpack.encode(memory.get_state())
            state = msgspec.msgpack.decode(data, type=IdMemoryState)
            memory = create_memory(tmp_path, segment_ids, state)
    assert memory.obsolete_segment_ids


def test_merges_bound_the_segments_and_drop_expired_ids(tmp_path, monkeypatch):
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 100)
    memory = create_memory(tmp_path, itertools.count())
    for hour, ids in enumerate(np.arange(1, 30_001, dtype="u8").reshape(-1, 100)):
        add_ids(memory, ids, (hour + 20) * HOUR_S, hour * HOUR_S)
        run_tasks(memory, hour * HOUR_S)
        segments = memory.get_state().segments
        assert len(segments) <= 6
        assert sum(segment.entry_count for segment in segments) <= 2 * 2_100 + 300


@pytest.mark.parametrize("kept_bits", [0, 0xFE])
def test_damaged_filter_forgets_no_id(tmp_path, kept_bits):
    memory, ids = create_memory(tmp_path, itertools.count()), np.arange(1, 50_001, dtype="u8")
    add_ids(memory, ids)
    memory.create_reader()
    run_tasks(memory)
    (path,), state = tmp_path.iterdir(), memory.get_state()
    content = np.fromfile(path, np.uint8)
    content[1_024 * state.segments[0].block_count :] &= kept_bits
    content.tofile(path)
    assert all(add_ids(create_memory(tmp_path, itertools.count(), state), ids))


def test_damaged_block_is_an_error_and_not_an_unknown_id(tmp_path):
    memory, ids = create_memory(tmp_path, itertools.count()), np.arange(1, 50_001, dtype="u8")
    add_ids(memory, ids)
    memory.create_reader()
    run_tasks(memory)
    (path,) = tmp_path.iterdir()
    path.write_bytes(bytes(8) + path.read_bytes()[8:])
    with pytest.raises(CorruptionError, match="block 0"):
        add_ids(memory, ids)


def test_filter_matches_every_added_key_and_few_others():
    keys = np.arange(1, 400_001, dtype="u8") * KEY_MULTIPLIER
    blocks = np.zeros((200_000 // id_segments.FILTER_BLOCK_ENTRY_COUNT, 1_024), np.uint8)
    add_to_filter(blocks, 0, len(blocks), keys[:200_000])
    is_match = find_filter_matches(blocks, keys.tobytes(), 1)
    assert all(is_match[:200_000])
    assert sum(is_match) < 200_000 * 1.0005


def test_full_table_is_an_error():
    keys, values = np.arange(1, 4, dtype="u8"), np.ones(3, "u4")
    with pytest.raises(ValueError, match="first_slot"):
        merge_entries(np.zeros(2, "u8"), np.zeros(2, "u4"), keys, 1, values, bytearray(3), 0, 0)
