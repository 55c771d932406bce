"""The id memory, its store and its native kernels against a dictionary."""

import errno
import itertools
import os
import random

import msgspec
import numpy as np
import pytest

from meshwell.migrations import version_2, version_2_ids
from meshwell.native._filters import add_to_bloom_filter, find_filter_matches
from meshwell.native._hash_table import list_entries, merge_values
from meshwell.privacy import LedgerRecord, id_memory
from meshwell.privacy.id_memory import DAY_S, IdMemory, IdMemoryState
from meshwell.privacy.id_rules import CLAIMS_LOST, CONTENT_CHANGED
from meshwell.storage import (
    LocalFileSystem,
    StorageError,
    key_filters,
    key_lookup,
    key_segments,
    key_store,
    segments,
    stripes,
)
from meshwell.storage.key_lookup import KEY_MULTIPLIER
from meshwell.storage.segments import SegmentDirectory

INVERSE_MULTIPLIER = np.uint64(pow(KEY_MULTIPLIER, -1, 2**64))
SEGMENT_IDS = itertools.count(1_000, 1_000)


@pytest.fixture(autouse=True)
def skip_syncs(monkeypatch):
    monkeypatch.setattr(os, "fdatasync", lambda _: None)
    monkeypatch.setattr(os, "fsync", lambda _: None)


def create_memory(tmp_path, state=None):
    data = msgspec.msgpack.encode(state or IdMemoryState())
    directory = SegmentDirectory(LocalFileSystem(), tmp_path)
    state = msgspec.msgpack.decode(data, type=IdMemoryState)
    return IdMemory(state, directory, SEGMENT_IDS.__next__)


def add_ids(memory, ids, time_s=0, flags=None, content=0, times=None, stored_values=None):
    ids = np.asarray(ids, "u8")
    return memory.add_flags(
        ids.tobytes(),
        flags or b"\4" * len(ids),
        np.full((len(ids), 3), content, "u2").tobytes(),
        (np.full(len(ids), np.nan) if times is None else times).tobytes(),
        memory.create_reader()(ids.tobytes()) if stored_values is None else stored_values,
        earliest_s=time_s,
        retention_s=7 * DAY_S,
        expiry_limit_s=time_s,
    )


def run_tasks(memory, time_s=0, max_count=None):
    for task in itertools.islice(iter(lambda: memory.create_task(time_s), None), max_count):
        task()()


def store_ids(tmp_path):
    memory, ids = create_memory(tmp_path), np.arange(1, 50_001)
    add_ids(memory, ids)
    memory.create_reader()
    run_tasks(memory)
    return memory, ids


@pytest.mark.parametrize(("filter_bits", "column_count"), [(24, 9), (0, 0)])
@pytest.mark.parametrize("distribution", ["uniform", "sequential", "first_keys", "last_keys"])
def test_flags_equal_those_of_a_dictionary(
    tmp_path, monkeypatch, distribution, filter_bits, column_count
):
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 300)
    monkeypatch.setattr(key_store, "STEPS_PER_TASK", 3)
    monkeypatch.setattr(key_store, "MIN_UNION_GROWTH", 2)
    monkeypatch.setattr(stripes, "SCAN_BYTES", 1)
    monkeypatch.setattr(key_segments, "MIN_ENTRIES_PER_FILE", 500)
    monkeypatch.setattr(key_segments, "SMALL_ENTRY_COUNT", 1_000)
    monkeypatch.setattr(key_filters, "BLOOM_BITS_PER_KEY", filter_bits)
    monkeypatch.setattr(key_filters, "RIBBON_COLUMN_COUNTS", {400: 0, np.inf: column_count})
    rng, numbers = np.random.default_rng(0), np.arange(20_000, dtype="u8")
    all_ids = {
        "uniform": np.append(rng.integers(2**64, size=20_000, dtype="u8"), np.zeros(50, "u8")),
        "sequential": numbers,
        "first_keys": numbers * INVERSE_MULTIPLIER,
        "last_keys": ~numbers * INVERSE_MULTIPLIER,
    }[distribution]
    memory, entries, expired_count = create_memory(tmp_path), {}, 0
    for index, time_s in enumerate(range(0, 14 * DAY_S, 7_000)):
        ids = rng.choice(all_ids, rng.integers(400))
        flags = 1 << rng.integers(6, size=len(ids), dtype="u1")
        times = time_s + rng.uniform(-DAY_S, DAY_S, len(ids))
        stored_values = memory.create_reader()(ids.tobytes())
        run_tasks(memory, time_s, rng.integers(8))
        memory.remove_expired_ids(time_s)
        actual = add_ids(memory, ids, time_s, flags.tobytes(), 0, times, stored_values)
        expected = []
        for key, flag, row_s in zip(ids.tolist(), flags.tolist(), times, strict=True):
            old_day, old_flags = entries.get(key, (0, 0))
            expected.append(old_flags if key and time_s < old_day * DAY_S else 0)
            expired_count += old_flags != expected[-1]
            entries[key] = max(old_day, max(row_s, time_s) // DAY_S + 8), expected[-1] | flag
        assert list(actual) == expected
        if index % 50 == 0:
            memory = create_memory(tmp_path, memory.get_state())
    assert memory.store.obsolete_segment_ids
    assert expired_count


def test_each_past_day_has_at_most_two_segments_until_it_expires(tmp_path, monkeypatch):
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 100)
    memory, descriptor_count = create_memory(tmp_path), len(os.listdir("/proc/self/fd"))
    for hour, ids in enumerate(np.arange(1, 100 * 24 * 12 + 1).reshape(-1, 100)):
        add_ids(memory, ids, hour * 3_600)
        run_tasks(memory, hour * 3_600)
        memory.remove_expired_ids(hour * 3_600)
        assert len(memory.store.list_layouts()) <= 2 * 7 + 8
        assert sum(item.entry_count for item in memory.store.list_layouts()) <= 8 * 2_400
    assert len(os.listdir("/proc/self/fd")) <= descriptor_count
    memory.remove_expired_ids(20 * DAY_S)
    assert memory.store.list_layouts() == []


@pytest.mark.parametrize("is_damaged", [False, True])
def test_new_ids_probe_few_filters_of_earlier_days(tmp_path, monkeypatch, is_damaged):
    def count_probes(filters, column_counts, ids, multiplier):
        probe_counts.append(len(filters) * len(ids) // 8)
        return find_filter_matches(filters, column_counts, ids, multiplier)

    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 100)
    memory, probe_counts = create_memory(tmp_path), []
    ids = np.random.default_rng(0).integers(1, 2**64, 12_000, "u8")
    add_ids(memory, ids, times=np.linspace(0, 60 * DAY_S, len(ids), endpoint=False))
    memory.create_reader()
    run_tasks(memory)
    if is_damaged:
        for path in tmp_path.glob(f"*segment-{memory.store.list_layouts()[9].segment_id:014x}.bin"):
            path.unlink()
    task = memory.create_task(DAY_S)
    memory.remove_expired_ids(90 * DAY_S)  # It must not remove what the task reads.
    task()()
    run_tasks(memory, DAY_S)
    monkeypatch.setattr(key_lookup, "find_filter_matches", count_probes)
    assert len(memory.store.list_layouts()) == 60
    assert add_ids(memory, range(1, 1_001), DAY_S).count(0) >= 998
    assert sum(probe_counts) < 5 * 1_000
    assert all(add_ids(memory, ids, DAY_S))


def test_failed_merge_does_not_block_smaller_merges(tmp_path, monkeypatch):
    def write_up_to_limit(descriptor, data, offset, write=os.pwrite):
        if offset + len(data) > 130_000:
            raise OSError(errno.EFBIG, "File too large")
        return write(descriptor, data, offset)

    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 500)
    monkeypatch.setattr(key_segments, "MAX_DATA_FILE_COUNT", 1)  # The limit is per file.
    monkeypatch.setattr(os, "pwrite", write_up_to_limit)
    memory, failure_count, all_ids = create_memory(tmp_path), 0, np.arange(1, 50_001)
    for ids in all_ids.reshape(-1, 500):
        add_ids(memory, ids)
        try:
            run_tasks(memory)
        except StorageError:
            failure_count += 1
    assert 0 < failure_count < 6
    assert len(memory.store.list_layouts()) < 16
    assert all(add_ids(memory, all_ids))


def test_changed_content_is_flagged_in_memory_and_on_disk(tmp_path):
    memory, ids = store_ids(tmp_path)
    for _ in range(2):
        assert set(add_ids(memory, ids[:100], content=1)) == {4 | CONTENT_CHANGED}
        assert set(add_ids(memory, ids[:100], content=0)) == {4}


def damage_file(path, damage, rng):
    content = bytearray(path.read_bytes())
    offset = rng.randrange(len(content))
    if damage == "missing":
        path.unlink()
    elif damage == "other_file":
        others = (item for item in sorted(path.parent.iterdir()) if item != path)
        path.write_bytes(next(others).read_bytes())
    else:
        content[offset] ^= 1
        path.write_bytes(content[:offset] if damage == "truncated" else content)


@pytest.mark.parametrize("damage", ["flipped_bit", "truncated", "missing", "other_file"])
@pytest.mark.parametrize("is_summary_stored", [False, True])
@pytest.mark.parametrize("id_count", [1, 600, 1_100, 2_500])
def test_damage_to_one_file_at_a_time_changes_no_lookup(
    tmp_path, monkeypatch, id_count, is_summary_stored, damage
):
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 1)
    monkeypatch.setattr(key_segments, "MIN_ENTRIES_PER_FILE", 500)
    monkeypatch.setattr(key_segments, "SMALL_ENTRY_COUNT", 0 if is_summary_stored else 10**6)
    memory, rng = create_memory(tmp_path), random.Random(id_count)
    add_ids(memory, range(1, id_count + 1), flags=bytes(rng.choices(range(1, 32), k=id_count)))
    ids = np.arange(1, 2 * id_count + 1, dtype="u8").tobytes()
    expected_values = memory.create_reader()(ids)
    run_tasks(memory)
    file_count = len(list(tmp_path.iterdir()))
    assert file_count == {1: 2, 600: 3, 1_100: 4, 2_500: 5}[id_count]
    for index in range(file_count):
        # The parity is damaged last: where a summary is stored, a start does not read all of it.
        (path,) = tmp_path.glob(f"part-{index}-of-*" if index else "segment-*")
        damage_file(path, damage, rng)
        assert memory.create_reader()(ids) == expected_values
        memory = create_memory(tmp_path, memory.get_state())
        assert memory.create_reader()(ids) == expected_values
        run_tasks(memory)
        assert not memory.store.lost_ranges
        directory = SegmentDirectory(LocalFileSystem(), tmp_path)
        directory.retain_segments([item.segment_id for item in memory.get_state().list_segments()])
        assert len(list(tmp_path.iterdir())) == file_count


def test_failed_write_leaves_no_file(tmp_path, monkeypatch):
    def fail_sync(_):
        if next(sync_indexes) == failed_index:
            raise OSError(errno.EIO, "I/O error")

    monkeypatch.setattr(os, "fdatasync", fail_sync)
    descriptor_count = len(os.listdir("/proc/self/fd"))
    for failed_index in range(5):  # noqa: B007
        sync_indexes = itertools.count()
        with pytest.raises(StorageError, match="I/O error"):
            store_ids(tmp_path)
        assert not list(tmp_path.iterdir())
        assert len(os.listdir("/proc/self/fd")) <= descriptor_count


def damage_first_stripe(directory, file_count=2):
    for path in sorted(directory.iterdir())[-file_count:]:
        path.write_bytes(bytes(8) + path.read_bytes()[8:])


@pytest.mark.parametrize("file_count", [2, 5])
def test_lost_block_loses_only_its_key_range_until_it_expires(tmp_path, file_count):
    memory, ids = store_ids(tmp_path)
    damage_first_stripe(tmp_path, file_count)
    flags = add_ids(memory, ids)
    assert all(flags)
    lost_count = key_segments.BLOCK_CAPACITY * (file_count - 1)
    assert sum(item & CLAIMS_LOST != 0 for item in flags) == lost_count
    assert not any(add_ids(memory, ids, 8 * DAY_S))
    memory.remove_expired_ids(8 * DAY_S)
    assert memory.store.compute_lost_share() == 0


def test_lost_block_of_a_small_segment_loses_only_its_own_ids(tmp_path, monkeypatch):
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 100)
    memory = create_memory(tmp_path)
    for ids in np.arange(1, 1_001).reshape(-1, 100):
        add_ids(memory, ids)
        run_tasks(memory)
        if ids[0] == 101:  # A merge finds the damage, and replaces the segment.
            damage_first_stripe(tmp_path)
    assert len(memory.store.obsolete_segment_ids) == 2 * 8
    flags = add_ids(create_memory(tmp_path, memory.get_state()), np.arange(1, 11_001))
    assert all(item & CLAIMS_LOST for item in flags[:100])
    assert flags[1_000:].count(0) >= 9_990


def test_lost_range_does_not_hide_the_flags_of_an_entry_in_memory(tmp_path):
    memory = create_memory(tmp_path)
    add_ids(memory, [1])
    memory.store.lost_ranges.add(key_segments.LostRange(0, key_segments.MAX_KEY, 60))
    assert add_ids(memory, [1])[0] & 4


def test_lack_of_descriptors_is_an_error_and_not_damage(tmp_path, monkeypatch):
    def fail_open(*_):
        raise OSError(errno.EMFILE, "Too many open files")

    memory, ids = store_ids(tmp_path)
    with monkeypatch.context() as patch, pytest.raises(StorageError, match="open files"):
        patch.setattr(os, "open", fail_open)
        add_ids(memory, ids)
    assert set(add_ids(memory, ids)) == {4}


@pytest.mark.parametrize("is_damaged", [False, True])
def test_version_2_entries_keep_their_flags_and_expiry(tmp_path, is_damaged):
    keys = np.sort(np.random.default_rng(0).integers(1, 2**64, 200 * 68, dtype="u8"))
    hours = np.arange(len(keys), dtype="u4") % 500 + 1
    values = hours << 8 | hours % 31 + 1
    blocks = np.zeros(200, [("keys", "<u8", 85), ("values", "<u4", 85)])
    blocks["keys"][:, :68], blocks["values"][:, :68] = keys.reshape(-1, 68), values.reshape(-1, 68)
    list(SegmentDirectory(LocalFileSystem(), tmp_path).write_segment(1, 1_020, [blocks.tobytes()]))
    if is_damaged:
        os.truncate(next(tmp_path.iterdir()), 1_024 * 199)
    table = np.uint64(KEY_MULTIPLIER).tobytes(), np.uint32(400 << 8 | 5).tobytes()
    payload = msgspec.msgpack.encode([None] * 7 + [[([(1, 200, len(keys), 200)], [table])]])
    fields = msgspec.msgpack.decode(version_2.convert_checkpoint(payload))[7][0]
    state = msgspec.convert(fields, IdMemoryState)
    directory = SegmentDirectory(LocalFileSystem(), tmp_path)
    memory = create_memory(
        tmp_path, version_2_ids.rewrite_segments(state, directory, LedgerRecord())
    )
    memory.remove_expired_ids(5 * DAY_S)
    assert [item.expiry_day for item in memory.store.list_layouts()] == list(range(6, 22))
    run_tasks(memory, 5 * DAY_S)
    assert all(item.data_file_count for item in memory.store.list_layouts())
    memory = create_memory(tmp_path, memory.get_state())
    payload = msgspec.msgpack.encode([0] * 12 + [np.uint32([0, 240 << 8 | 6]).tobytes()])
    stored_values = msgspec.msgpack.decode(version_2.convert_log_record(payload))[-1]
    assert add_ids(memory, [1, 2], 10 * DAY_S, stored_values=stored_values) == b"\5\6"
    flags = np.frombuffer(add_ids(memory, keys * INVERSE_MULTIPLIER, 10 * DAY_S), "u1")
    end = len(keys) - 68 * is_damaged
    assert (flags[:end] == np.where(hours >= 240, values & 255, 0)[:end]).all()
    assert (flags[end:] & CLAIMS_LOST).all()


@pytest.mark.parametrize(("bit_count", "max_share"), [(10, 0.012), (24, 0.0002)])
def test_filter_matches_every_added_key_and_few_others(bit_count, max_share):
    keys = np.random.default_rng(0).integers(2**64, size=400_000, dtype="u8")
    key_filter = memoryview(bytearray(200_000 * bit_count // 512 * 64))
    add_to_bloom_filter(key_filter, keys[:200_000])
    matches = find_filter_matches([memoryview(bytes(64)), key_filter], bytes(2), keys.tobytes(), 1)
    assert matches[:200_000] == list(range(1, 400_000, 2))
    assert len(matches) < 200_000 * (1 + max_share)


def test_full_table_is_an_error():
    keys, values = np.arange(1, 4, dtype="u8"), np.ones(3, "u4")
    with pytest.raises(ValueError, match="slot >= 0"):
        merge_values(np.zeros(2, "u8"), np.zeros(2, "u4"), keys, 1, b"", values, 0)


@pytest.mark.parametrize("load", [0, 0.1, 0.8, 1])
@pytest.mark.parametrize("size", [0, 1, 7, 1_024])
def test_listed_entries_are_the_slots_with_a_key(size, load):
    rng = np.random.default_rng(size)
    keys = rng.integers(1, 2**64, size, np.uint64) * (rng.random(size) < load)
    values = rng.integers(0, 2**32, size, np.uint32)
    expected = keys[keys != 0].tobytes(), values[keys != 0].tobytes()
    assert list_entries(keys.data, values.data) == expected
    with pytest.raises(ValueError, match="table_values"):
        list_entries(keys.data, memoryview(bytes(4 * size + 4)))


def test_resent_ids_share_the_reads_of_their_blocks(tmp_path, monkeypatch):
    (memory, ids), spans, read_range = store_ids(tmp_path), [], segments._read_range

    def record_read(file, shape, indexes):
        spans.append([(shape, index) for index in indexes])
        return read_range(file, shape, indexes)

    monkeypatch.setattr(segments, "_read_range", record_read)
    assert set(add_ids(memory, ids[:5_000])) == {4}
    blocks = [block for span in spans for block in span]
    assert 0 < len(spans) < 20 and len(blocks) == len(set(blocks))
