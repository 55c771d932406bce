"""The transaction store against a dictionary, on a disk that crashes and loses files."""

import errno
import random
from contextlib import suppress
from itertools import count

import msgspec
import numpy as np
import pytest

from meshwell.storage import LocalFileSystem, StorageError, transaction_store
from meshwell.storage.key_lookup import KEY_MULTIPLIER
from meshwell.storage.segments import SegmentDirectory
from meshwell.storage.transaction_segments import BLOCK_ROW_COUNT
from meshwell.storage.transaction_store import TransactionStore, TransactionStoreState

FIELD_COUNT, DAY = 3, 20_000


class Rig:
    def __init__(self, path):
        self.path, self._segment_ids, self._row_numbers = path, count(1), count()
        self.expected = {}  # by id hash, the day and time of the row that a lookup returns
        self.start_store(TransactionStoreState())

    def start_store(self, state):
        state = msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=TransactionStoreState)
        self.directory = SegmentDirectory(LocalFileSystem(), self.path)
        self.directory.retain_segments([shape.segment_id for shape in state.list_segments()])
        self.store = TransactionStore(
            state, self.directory, FIELD_COUNT, self._segment_ids.__next__
        )

    def add_rows(self, id_hashes, day=DAY):
        id_hashes = np.array(id_hashes, np.uint64)
        times_s = np.array([next(self._row_numbers) for _ in id_hashes], float)
        indexes = (times_s[:, None] % 60_000 + np.arange(FIELD_COUNT)).astype(np.uint16)
        self.store.add_rows(self.store.create_rows(id_hashes, times_s, indexes, day))
        for id_hash, time_s in zip(id_hashes.tolist(), times_s.tolist(), strict=True):
            self.expected[id_hash] = max(self.expected.get(id_hash, (0, 0)), (day, time_s))

    def run_tasks(self, first_day=1, max_count=10**6):
        for _ in range(max_count):
            if (task := self.store.create_write_task(first_day)) is None:
                break
            task()()

    def write_checkpoint(self):
        state, obsolete_ids = self.store.create_checkpoint()
        for segment_id in obsolete_ids:
            self.directory.remove_segment(segment_id)
        return state

    def start_search(self, id_hashes):
        search = self.store.start_search(np.array(id_hashes, np.uint64))
        if not search.is_complete:
            self.store.create_search_task(search)()()
        return search

    def finish_search(self, search, id_hashes, first_day=1):
        rows = self.store.finish_search(search)
        is_found = rows["day"] >= first_day
        expected_indexes = rows["time_s"][:, None] % 60_000 + np.arange(FIELD_COUNT)
        assert (rows["indexes"] == expected_indexes)[is_found].all() and not search.has_failed
        items = zip(id_hashes, rows[["day", "time_s"]].tolist(), strict=True)
        return {id_hash: row for id_hash, row in items if row[0] >= first_day}

    def find_rows(self, id_hashes):
        return self.finish_search(self.start_search(id_hashes), id_hashes)


@pytest.fixture
def rig(tmp_path):
    return Rig(tmp_path)


def create_segment(rig, id_hashes):
    rig.add_rows(id_hashes)
    rig.write_checkpoint()
    rig.run_tasks()
    (segment,) = rig.write_checkpoint().segments
    return [rig.directory.get_path(shape.segment_id) for shape in segment.list_shapes()]


@pytest.mark.parametrize("seed", range(8))
def test_store_equals_a_dictionary(rig, monkeypatch, seed):
    """Ids repeat, the clock goes back, and flushes and merges run during a search."""
    limits = {
        "FLUSH_ROW_COUNT": 700,
        "MAX_CHECKPOINT_ROW_COUNT": 50,
        "FAN_IN": 3,
        "STEPS_PER_TASK": 2,
    }
    for name, value in limits.items():
        monkeypatch.setattr(transaction_store, name, value)
    rng, day, first_day = random.Random(seed), DAY, 1
    rig.start_store(TransactionStoreState())
    for _ in range(60):
        id_hashes = rng.choices(range(1, 20_000), k=rng.choice([1, 10, 600]))
        search = rig.start_search(id_hashes)
        day += rng.choices([0, 1, -1], [10, 3, 1])[0]
        first_day = max(first_day, day - 5)
        rig.add_rows(rng.choices(range(1, 20_000), k=rng.choice([0, 1, 300, 1_500])), day)
        rig.run_tasks(first_day, rng.randrange(6))
        expected = {
            key: row for key in id_hashes if (row := rig.expected.get(key, (0,)))[0] >= first_day
        }
        assert rig.finish_search(search, id_hashes, first_day) == expected
        if rng.random() < 0.3:
            state = rig.write_checkpoint()
            if rng.random() < 0.5:  # A crash undoes these tasks.
                rig.run_tasks(first_day, 3)
                rig.start_store(state)
    assert not rig.directory.damaged_paths


def test_expiry_removes_every_file(rig):
    create_segment(rig, range(1, 5_000))
    rig.run_tasks(DAY)
    assert rig.write_checkpoint().segments
    rig.run_tasks(DAY + 1)
    assert not rig.write_checkpoint().segments and not list(rig.path.iterdir())


@pytest.mark.parametrize(("is_uniform", "max_read_count"), [(True, 3), (False, 16)])
def test_lookup_reads_few_blocks(rig, monkeypatch, is_uniform, max_read_count):
    keys = np.random.default_rng(0).integers(1, 2**63, 200_000, np.uint64) * np.uint64(2)
    keys = keys if is_uniform else np.arange(1, 200_001, dtype=np.uint64) ** 3
    id_hashes = (keys * np.uint64(pow(KEY_MULTIPLIER, -1, 2**64))).tolist()
    create_segment(rig, id_hashes)
    requests, read_blocks = [], rig.directory.read_scattered_blocks
    monkeypatch.setattr(
        rig.directory, "read_scattered_blocks", lambda x: requests.extend(x) or read_blocks(x)
    )
    for id_hash in id_hashes[::2_000]:
        assert rig.find_rows([id_hash]) == {id_hash: rig.expected[id_hash]}
    assert len(requests) <= 100 * max_read_count


@pytest.mark.parametrize("file_index", range(5))
def test_loss_of_one_file_loses_no_row_and_is_repaired(rig, file_index):
    id_hashes = list(range(1, 9_000))
    paths = create_segment(rig, id_hashes)
    paths[file_index].unlink()
    rig.start_store(rig.write_checkpoint())
    assert rig.find_rows(id_hashes) == rig.expected
    rig.run_tasks()
    rig.start_store(rig.write_checkpoint())
    assert rig.find_rows(id_hashes) == rig.expected and not rig.directory.damaged_paths


@pytest.mark.parametrize("position", [0.0, 0.5, 0.99])
def test_damage_to_two_files_loses_only_their_blocks(rig, position):
    id_hashes = list(range(1, 1 + 40 * BLOCK_ROW_COUNT))
    for path in create_segment(rig, id_hashes)[:2]:
        data = bytearray(path.read_bytes())
        data[int(position * len(data))] ^= 1
        path.write_bytes(data)
    found = {}
    for start in range(0, len(id_hashes), 32):  # So few ids are found without a scan.
        found |= rig.find_rows([*id_hashes[start : start + 32], 10**9 + start])
    scanned = rig.find_rows(id_hashes)
    assert len(scanned) == len(id_hashes) - 2 * BLOCK_ROW_COUNT
    assert scanned.items() <= found.items() <= rig.expected.items()
    rig.run_tasks()
    assert rig.find_rows(id_hashes) == scanned


def test_failed_read_fails_the_search(rig, monkeypatch):
    def open_file(*_):
        raise OSError(errno.EIO, "failed read")

    create_segment(rig, range(1, 5_000))
    with monkeypatch.context() as patch:
        patch.setattr(LocalFileSystem, "open_file", open_file)
        assert rig.start_search([7]).has_failed
    assert rig.find_rows([7]) == {7: rig.expected[7]}


def test_rows_stay_in_memory_while_flushes_fail(rig, monkeypatch):
    def open_file(*_):
        raise OSError(errno.ENOSPC, "full disk")

    with monkeypatch.context() as patch:
        patch.setattr(LocalFileSystem, "open_file", open_file)
        rig.add_rows(range(1, transaction_store.MAX_MEMORY_ROW_COUNT + 1))
        with pytest.raises(StorageError):
            rig.run_tasks()
        assert rig.store.is_full and rig.find_rows([7]) == {7: rig.expected[7]}
    rig.run_tasks()
    assert not rig.store.is_full and rig.find_rows([7]) == {7: rig.expected[7]}


def test_merge_that_does_not_fit_blocks_no_smaller_merge(rig, monkeypatch):
    def write_small_segment(directory, segment, rows):
        if segment.tier > 0 and segment.last_day == DAY:
            raise StorageError("full disk")
        yield from write_rows(directory, segment, rows)

    write_rows = transaction_store.write_rows
    monkeypatch.setattr(transaction_store, "write_rows", write_small_segment)
    monkeypatch.setattr(transaction_store, "MAX_CHECKPOINT_ROW_COUNT", 1)
    monkeypatch.setattr(transaction_store, "FAN_IN", 4)
    monkeypatch.setattr(transaction_store, "MERGE_RETRY_FLUSH_COUNT", 2)
    for index in range(42):
        row_count, day = (1_000, DAY) if index < 2 else (5, DAY + 1)
        rig.add_rows(range(1 + 1_000 * index, 1 + 1_000 * index + row_count), day)
        rig.write_checkpoint()
        with suppress(StorageError):
            rig.run_tasks()
    assert len(rig.write_checkpoint().segments) < 12
    assert rig.find_rows(list(rig.expected)) == rig.expected


@pytest.mark.parametrize("max_row_count", [120, 250, 390])
def test_merge_that_does_not_fit_is_replaced_by_smaller_ones_and_blocks_no_repair(
    rig, monkeypatch, max_row_count
):
    def write_small_segment(directory, segment, parts):
        if sum(map(len, parts := list(parts))) > max_row_count:
            raise StorageError("full disk")
        yield from write_rows(directory, segment, parts)

    def run_tasks():
        for _ in range(5):
            with suppress(StorageError):
                rig.run_tasks()

    def add_segments(indexes):
        for index in indexes:
            rig.add_rows(range(1 + 10 * index, 11 + 10 * index))
            rig.write_checkpoint()
            run_tasks()

    write_rows = transaction_store.write_rows
    monkeypatch.setattr(transaction_store, "write_rows", write_small_segment)
    monkeypatch.setattr(transaction_store, "MAX_CHECKPOINT_ROW_COUNT", 1)
    for start in range(0, 200, 20):
        add_segments(range(start, start + 20))
        assert len(rig.write_checkpoint().segments) < transaction_store.FAN_IN
    damaged = rig.write_checkpoint().segments[-1]
    rig.directory.get_path(damaged.list_shapes()[0].segment_id).unlink()
    rig.start_store(rig.write_checkpoint())
    assert rig.find_rows(list(rig.expected)) == rig.expected
    run_tasks()
    assert damaged not in rig.write_checkpoint().segments
    max_row_count = 10**6
    add_segments(range(200, 200 + transaction_store.FAN_IN))
    assert max(segment.row_count for segment in rig.write_checkpoint().segments) > 1_000
    assert rig.find_rows(list(rig.expected)) == rig.expected
