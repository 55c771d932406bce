"""`meshwell forget`, checked by a search of the data directory that knows no store."""

import contextlib
import errno
import itertools
import json
import random
import re
import shutil
import sqlite3
import struct
import time
from collections import Counter
from unittest import mock

import msgspec
import numpy as np
import pytest
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell.core import BatchRequest, Learner, LearnerStore
from meshwell.core.records import CHECKPOINT_DECODER
from meshwell.errors import MeshwellError
from meshwell.features import BENCHMARK_FEATURES, RowEncoder, RowKind
from meshwell.features.local_columns import list_local_columns
from meshwell.local_features.rows import compute_keyed_hashes
from meshwell.local_model.sample import compute_keys
from meshwell.native._encoder import compute_id_hash
from meshwell.native._storage import unpack_table
from meshwell.node.model_history import DamagedHistoryError, ModelHistory, ModelRecord
from meshwell.operations.forget import erase_stored_rows
from meshwell.privacy import row_buffer
from meshwell.storage import LocalFileSystem, StorageError, transaction_store
from meshwell.storage.batch_log import BatchLog, read_checkpoint
from meshwell.storage.records import decode_record
from meshwell.storage.segments import SegmentDirectory
from meshwell_testbed.backtest.member_model import finish_steps
from meshwell_testbed.simulation.disk import SimulatedCrash, SimulatedDisk
from tests.core.network import Network, SeededSource
from tests.core.test_outages import stop_learner
from tests.core.test_sharing import get_status
from tests.local_features.test_learner import COLUMNS as DEVICE_COLUMNS
from tests.local_features.test_learner import Member, create_history
from tests.node.support import generate_rows, run_cluster
from tests.operations.ledgers import flip_bit

KEY, COLUMNS = bytes(range(32)), list_local_columns({})
SETTINGS = {"delay_s": 30, "card_key": KEY, "local_columns": COLUMNS}
ENCODER, FIELD_COUNT = (
    RowEncoder(BENCHMARK_FEATURES, local_columns=COLUMNS),
    len(BENCHMARK_FEATURES.field_sizes),
)
TABLE_SIZES_PATTERN = bytes([8, 8, *[2] * FIELD_COUNT, 1])  # in a packed block of waiting rows


def create_rows(numbers, time_s):
    rows = generate_rows(len(numbers), numbers[0])
    for number, row in zip(numbers, rows, strict=True):
        del row["is_fraud"]
        row |= {"transaction_id": f"t{number}", "card_id": f"c{number % 10}"}
        row |= {"event_time": time_s + number / 997, "amount": 7_000 + number / 7}
    return rows


def encode_rows(rows, kind):
    return finish_steps(ENCODER.encode_body(json.dumps(rows).encode(), "", kind))


def expand_value(value):
    """Yield each byte string and number in `value`, also those that are encoded or packed."""
    if isinstance(value, dict | list):
        for item in [*value, *value.values()] if isinstance(value, dict) else value:
            yield from expand_value(item)
    elif isinstance(value, float | int) and value > 0:
        yield struct.pack("<d" if isinstance(value, float) else "<Q", value)
    elif isinstance(value, bytes):
        yield value
        if len(value) > 6 and value[5] == 0 < value[4] and value[6] in (1, 2, 8):
            with contextlib.suppress(ValueError):
                yield unpack_table(value)
        with contextlib.suppress(msgspec.DecodeError, ValueError, TypeError):
            yield from expand_value(msgspec.msgpack.decode(value))


def read_contents(image):
    disk, parts = SimulatedDisk(random.Random(0), image), list(image.values())
    checkpoint, records = BatchLog(disk, next(iter(image)).parent).recover_records()
    for data in checkpoint, *records:
        parts += expand_value(data[1:])
    for data in (data for path, data in image.items() if "segment" in path.name):
        offset = 0
        while (offset := data.find(TABLE_SIZES_PATTERN, offset + 1)) > 0:
            parts += expand_value(data[max(0, offset - 6) :])
    return re.sub(rb"\0{9,}", bytes(8), b"".join(set(parts)))  # The log is mostly zeros.


def read_image(directory):
    return {path: path.read_bytes() for path in directory.iterdir() if path.is_file()}


def count_traces(image, rows, key=KEY):
    """Count by kind the `rows` of which that value is anywhere in `image`."""
    contents, counts = read_contents(image), Counter()
    for row, indexes in zip(rows, ENCODER.encode_rows(rows, None).indexes, strict=True):
        id_hash, card = (
            np.array([compute_id_hash(row[x])], np.uint64) for x in ("transaction_id", "card_id")
        )
        values = {
            "id": id_hash.tobytes(),
            "sample key": compute_keys(id_hash).tobytes(),
            "card": compute_keyed_hashes(card, key).tobytes()[3:],
            "features": indexes.tobytes(),
            "time": struct.pack("<d", row["event_time"]),
        }
        counts.update(name for name, value in values.items() if value in contents)
    return counts


class History:
    """A stopped learner with the card c3 in every store, both in segments and in its checkpoint."""

    def __init__(self, directory, is_stop_clean):
        self.network = network = Network(directory, 2, has_transactions=False)
        self.directory, learner = directory / "0" / "data", network.restart_learner(0, **SETTINGS)
        network.run_rounds(60)
        now_s = network.now.wall_s
        self.rows = create_rows(range(900), now_s) + create_rows(range(900, 960), now_s)
        for start in range(0, len(self.rows), 60):
            rows = encode_rows(self.rows[start:][:60], RowKind.TRANSACTIONS)
            learner.submit_batch(BatchRequest(f"{start}", 0, None, rows, scores=b"\x64" * 60), id)
            network.run_rounds(7)
            if start == 480:
                self.send_reports(["t3", "t4", "t13", "t14", "absent-1"])
                self.send_reports(["t13", "t14"], is_retracted=True)
                learner.request_checkpoint()
        scored_rows = create_rows(range(2_000, 2_010), now_s + 7_200)
        finish_steps(learner.local_features.score_rows(encode_rows(scored_rows, None), now_s))
        self.erased_rows = [x for x in self.rows + scored_rows if x["card_id"] == "c3"]
        self.kept_rows = [x for x in self.rows if x["card_id"] == "c4"]
        stop_learner(network) if is_stop_clean else network.kill_learner(0)

    def send_reports(self, ids, **columns):
        rows = [
            {"transaction_id": x, "reported_at": self.network.now.wall_s} | columns for x in ids
        ]
        self.network.send_rows(encode_rows(rows, RowKind.FRAUD_REPORTS), "reports")

    def read_checkpoint(self):
        return decode_record(read_checkpoint(LocalFileSystem(), self.directory), CHECKPOINT_DECODER)

    def erase_card(self, file_system, *arguments):
        def create_learner(store):
            settings, stored = network.create_settings(0, **SETTINGS), store.recover_state()
            return Learner(settings, network.alliance, stored, SeededSource(99), network.now)

        network, card = self.network, np.array([compute_id_hash("c3")], np.uint64)
        hashes = np.array([compute_id_hash("absent-1")], np.uint64), compute_keyed_hashes(card, KEY)
        return erase_stored_rows(
            file_system, self.directory, BENCHMARK_FEATURES, *hashes, create_learner, *arguments
        )


@pytest.fixture(params=[True, False], ids=["stopped", "killed"])
def history(request, tmp_path, monkeypatch):
    monkeypatch.setattr(transaction_store, "FLUSH_ROW_COUNT", 400)
    monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", 400)
    return History(tmp_path, request.param)


def test_only_the_card_is_erased_and_no_resend_is_shared_twice(history):
    network, image = history.network, read_image(history.directory)
    counts = count_traces(image, history.erased_rows)
    assert len(counts) == 5 and sorted(counts.values())[1] >= 96  # The log has no sample keys.
    erasure = history.erase_card(LocalFileSystem())
    assert (erasure.found_card_count, erasure.found_transaction_count) == (1, 97)
    assert erasure.checkpoint.join.waiting_reports == []
    new_image = read_image(history.directory)
    assert count_traces(new_image, history.erased_rows) == {}
    assert count_traces(new_image, history.kept_rows) == dict.fromkeys(counts, 96)
    assert all(new_image[x] == image[x] for x in image if x.stem in ("ledger", "renewals"))

    learner = network.start_learner(0, **SETTINGS)
    assert sum(counts.sum(1) for counts in learner.quality.periods[86_400].values()).tolist() == [
        960,
        2,
    ]
    network.run_rounds(25)
    history.send_reports(["t23", "t24"])
    assert get_status(network).unmatched_report_count == 1
    for _ in range(2):
        rows = [x | {"event_time": network.now.wall_s} for x in history.rows]
        assert network.send_rows(encode_rows(rows, RowKind.TRANSACTIONS)) == (0, 0, 0, 960)
        history.send_reports(["t3", "t4"])
        network.run_rounds(300)
    assert max(Counter(network.shared_rows).values()) == 1
    shared_ids = {id_hash for id_hash, label in network.shared_rows if label == 2}
    kept_rows = [x for x in history.rows if x["card_id"] != "c3"]
    assert shared_ids == {compute_id_hash(x["transaction_id"]) for x in kept_rows}
    assert get_status(network).waiting_row_count == 0


def check_erasure(disk, history):
    assert count_traces(disk.get_durable_image(), history.erased_rows[::24]) == {}
    assert [*count_traces(disk.get_durable_image(), history.kept_rows[::24]).values()] == [4] * 5


def test_power_loss_at_any_write_erases_all_or_nothing(history):
    image, outcomes = read_image(history.directory), set()
    for crash_index in itertools.count():
        disk, indexes = SimulatedDisk(random.Random(crash_index), image), itertools.count()

        def crash_once(_, indexes=indexes, crash_index=crash_index):
            if next(indexes) == crash_index:
                raise SimulatedCrash

        disk.on_operation = crash_once
        with contextlib.suppress(SimulatedCrash):
            history.erase_card(disk)
            break
        disk.lose_power()
        started_disk = SimulatedDisk(random.Random(0), disk.get_durable_image())
        LearnerStore(started_disk, history.directory).recover_state(pytest.fail)
        counts = count_traces(
            started_disk.read_directory(history.directory), history.erased_rows[:96:24]
        )
        outcomes.add(tuple(counts[name] for name in ("id", "card", "features", "time")))
        history.erase_card(disk)
        check_erasure(disk, history)
    assert outcomes == {(0,) * 4, (4,) * 4}


def test_failed_read_or_full_disk_never_erases_another_row(history):
    image, failure_count = read_image(history.directory), 0
    for seed in range(12):
        disk = SimulatedDisk(random.Random(seed), image)
        disk.read_failure_probability, disk.is_full = 0.05 * (seed > 0), seed == 0
        try:
            history.erase_card(disk)
        except StorageError:
            disk.read_failure_probability, disk.is_full, failure_count = 0, False, failure_count + 1
            history.erase_card(disk)
        checkpoint = history.erase_card(
            SimulatedDisk(disk.rng, disk.get_durable_image())
        ).checkpoint
        buffer = checkpoint.scheduler.buffers[RowKind.TRANSACTIONS]
        row_count = len(buffer.unpack_rows()) // row_buffer.create_row_dtype(FIELD_COUNT).itemsize
        assert row_count + sum(x.row_count for x in buffer.segments) == 960 - 96
        check_erasure(disk, history)
    assert failure_count > 5


@pytest.mark.parametrize("damage_index", range(4))
def test_damaged_segment_loses_no_further_row_and_keeps_no_erased_one(history, damage_index):
    disk = SimulatedDisk(random.Random(damage_index), read_image(history.directory))
    disk.damage_file("part-*", is_truncation=damage_index % 2)
    history.erase_card(disk)
    check_erasure(disk, history)


def test_rows_that_damage_has_lost_are_reported(history):
    checkpoint, warnings = history.read_checkpoint(), []
    waiting = checkpoint.scheduler.buffers[RowKind.TRANSACTIONS].segments[0]
    stores = checkpoint.join.store, checkpoint.local_features.stores[0][1]
    shapes = [waiting, *(shape for x in stores for shape in x.segments[0].list_shapes())]
    paths = [SegmentDirectory(None, history.directory).get_path(x.segment_id) for x in shapes]
    for path in paths:
        flip_bit(path, 100)
    history.erase_card(LocalFileSystem(), warnings.append)
    assert {f"{path} is damaged; check the disk" for path in paths} == set(warnings[:-3])
    assert [text.split(" were lost")[0] for text in warnings[-3:]] == [
        "up to 256 stored transactions",
        "up to 256 rows of the card history",
        f"{waiting.row_count} waiting rows",
    ]
    history.network.start_learner(0, **SETTINGS)
    assert get_status(history.network).skipped_row_count == waiting.row_count


class LimitedFileSystem(LocalFileSystem):
    """A rename fails if the directory exceeds `max_bytes`, as the write before it would have."""

    def __init__(self, max_bytes):
        self.max_bytes = max_bytes

    def replace_file(self, source, destination):
        if sum(map(len, read_image(source.parent).values())) > self.max_bytes:
            source.unlink()
            raise OSError(errno.ENOSPC, "No space left on device")
        super().replace_file(source, destination)


def test_erasure_that_commits_on_a_nearly_full_disk_completes(tmp_path):
    history = History(tmp_path, is_stop_clean=True)
    history.erase_card(LocalFileSystem())  # which leaves a log that is smaller than the checkpoint
    image, outcomes = read_image(history.directory), set()
    used_bytes = sum(map(len, image.values()))
    for free_bytes in range(0, 2 * used_bytes, used_bytes // 16):
        try:
            history.erase_card(LimitedFileSystem(used_bytes + free_bytes))
        except StorageError:
            assert read_image(history.directory) == image
            outcomes.add("refused")
        else:
            outcomes.add("erased")
            break
    assert outcomes == {"refused", "erased"}


def create_record(model_id, rows):
    indexes = np.unique(ENCODER.encode_rows(rows, None).indexes).astype("<u2")
    return ModelRecord(model_id, "local", 1.0, indexes.tobytes(), bytes(4 * len(indexes)))


def test_model_history_keeps_no_erased_features(history):
    erased, kept, count = history.erased_rows, history.kept_rows, BENCHMARK_FEATURES.parameter_count
    records = [create_record(f"only-{index}", [row]) for index, row in enumerate(erased[:96])]
    records.append(create_record("mixed", [kept[0], erased[1]]))
    records.append(create_record("only erased rows", erased[:96]))
    records.append(records[0]._replace(model_id="earlier", indexes=records[0].indexes[:-2]))
    kept_records = (
        create_record("kept", kept[:1]),
        ModelRecord("many", "", 1, np.arange(count, dtype="<u2").tobytes(), bytes(4 * count)),
        ModelRecord("all", "", 1, None, bytes(4 * count)),
    )
    with contextlib.closing(ModelHistory(history.directory / "models.sqlite", 1 << 30)) as models:
        models.add_records([*records, *kept_records])
        models.close()
        history.erase_card(LocalFileSystem())
        contents = b"".join(read_image(history.directory).values())
        assert not any(record.indexes in contents for record in records)
        assert (history.directory / "models.sqlite").stat().st_mode & 0o077 == 0
        for record in kept_records:
            parameters = models.read_parameters(record.model_id, count)
            assert np.isfinite(parameters).sum() == len(record.parameters) // 4


@pytest.mark.parametrize("page_index", [0, 1, 2, 5])
def test_damaged_model_history_does_not_prevent_the_erasure(history, page_index):
    path, warnings = history.directory / "models.sqlite", []
    with contextlib.closing(ModelHistory(path, 1 << 30)) as models:
        models.add_records([ModelRecord("all", "", 1, None, bytes(8_000))])
    with path.open("r+b") as file:
        file.seek(1_024 * page_index)
        file.write(bytes(1_024))
    erasures = [history.erase_card(LocalFileSystem(), warnings.append) for _ in range(2)]
    assert [x.found_card_count for x in erasures] == [1, 0]
    assert all(x.is_model_history_damaged for x in erasures)
    assert "models.sqlite" in warnings[-1]


@pytest.mark.parametrize("has_learner_run", [False, True])
@pytest.mark.parametrize("deleted_pattern", ["models.sqlite*", "models.sqlite"])
def test_repeated_erasure_fails_after_a_failed_read_of_the_model_history(
    history, deleted_pattern, has_learner_run
):
    def add_model():
        with contextlib.closing(ModelHistory(history.directory / "models.sqlite", 1 << 30)) as x:
            x.add_records([ModelRecord("all", "", 1, None, bytes(8_000))])

    add_model()
    with mock.patch.object(ModelHistory, "erase_rows", side_effect=DamagedHistoryError("EIO")):
        history.erase_card(LocalFileSystem())
    add_model()
    assert history.erase_card(LocalFileSystem()).is_model_history_damaged
    (history.directory / "models.sqlite-wal").write_bytes(b"features")
    for path in history.directory.glob(deleted_pattern):
        path.unlink()
    if has_learner_run:
        add_model()
    assert not history.erase_card(LocalFileSystem()).is_model_history_damaged
    assert len(list(history.directory.glob("models.sqlite*"))) == has_learner_run
    add_model()
    assert not history.erase_card(LocalFileSystem()).is_model_history_damaged


@pytest.mark.parametrize(
    ("option", "row_count", "has_card_history"),
    [("id", 20_000, False), ("id", 20_000, True), ("card", 60_000, True)],
)
def test_large_erasure_keeps_the_model_history_of_other_rows(
    tmp_path, option, row_count, has_card_history
):
    def set_cards(rows):
        """All rows get the same values, because the default features do not identify a card."""
        return [row | {"card_id": f"c{index % 200}"} for index, row in enumerate(rows)]

    network, directory = Network(tmp_path, 2, has_transactions=False), tmp_path / "0" / "data"
    network.restart_learner(0, **SETTINGS | ({} if has_card_history else {"card_key": b""}))
    network.run_rounds(60)
    rows = set_cards(create_rows(range(row_count), network.now.wall_s))
    rows = [
        x | {"amount": y["amount"]} for x, y in zip(rows, generate_rows(row_count), strict=True)
    ]
    for start in range(0, row_count, 10_000):
        network.send_rows(encode_rows(rows[start:][:10_000], RowKind.TRANSACTIONS))
    stop_learner(network)
    records = [
        create_record(f"other-{seed}", set_cards(generate_rows(count, seed)))
        for seed, count in enumerate(10 * [30, 100, 450, 2_000], 10**6)
    ]
    card_records = [create_record(f"card-{index}", rows[index::200]) for index in range(20)]
    ids = np.array([compute_id_hash(row["transaction_id"]) for row in rows], np.uint64)
    cards = np.array([compute_id_hash(f"c{index}") for index in range(200)], np.uint64)
    hashes = (ids, ids[:0]) if option == "id" else (ids[:0], compute_keyed_hashes(cards, KEY))
    with contextlib.closing(ModelHistory(directory / "models.sqlite", 1 << 30)) as models:
        models.add_records(records + card_records * has_card_history)
    erasure = erase_stored_rows(LocalFileSystem(), directory, BENCHMARK_FEATURES, *hashes, None)
    assert erasure.found_transaction_count == row_count
    with contextlib.closing(sqlite3.connect(directory / "models.sqlite")) as database:
        model_ids = {model_id for (model_id,) in database.execute("SELECT model_id FROM models")}
    assert model_ids == {record.model_id for record in records}


@pytest.mark.parametrize("row_count", [900, 1_200, 20_000])
def test_model_history_keeps_no_entry_of_an_erased_card_of_any_size(tmp_path, row_count):
    network, directory = Network(tmp_path, 2, has_transactions=False), tmp_path / "0" / "data"
    network.restart_learner(0, **SETTINGS)
    network.run_rounds(60)
    rows = create_rows(range(row_count), network.now.wall_s)
    amounts = [row["amount"] for row in generate_rows(row_count)]
    rows = [row | {"card_id": "c", "amount": x} for row, x in zip(rows, amounts, strict=True)]
    for start in range(0, row_count, 10_000):
        network.send_rows(encode_rows(rows[start:][:10_000], RowKind.TRANSACTIONS))
    stop_learner(network)
    with contextlib.closing(ModelHistory(directory / "models.sqlite", 1 << 30)) as models:
        models.add_records([create_record(f"card-{x}", rows[:x]) for x in (1, 40, 400)])
    cards = np.array([compute_id_hash("c")], np.uint64)
    hashes = cards[:0], compute_keyed_hashes(cards, KEY)
    erase_stored_rows(LocalFileSystem(), directory, BENCHMARK_FEATURES, *hashes, None)
    with contextlib.closing(sqlite3.connect(directory / "models.sqlite")) as database:
        assert not database.execute("SELECT model_id FROM models").fetchall()


@pytest.mark.parametrize("suffix", [".bak", ".old-wal", ".2027-01", ".new-year", "~"])
def test_model_history_that_was_moved_aside_is_kept(history, suffix):
    (path := history.directory / f"models.sqlite{suffix}").write_bytes(b"models")
    history.erase_card(LocalFileSystem())
    with contextlib.closing(ModelHistory(history.directory / "models.sqlite", 1 << 30)) as models:
        models.open_database()
    history.erase_card(LocalFileSystem())
    assert path.read_bytes() == b"models"


def test_ids_are_not_sorted_again_for_each_part(tmp_path, monkeypatch):
    def count_sorts(flush_row_count):
        monkeypatch.setattr(transaction_store, "FLUSH_ROW_COUNT", flush_row_count)
        monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", flush_row_count)
        history = History(tmp_path / str(flush_row_count), is_stop_clean=True)
        with mock.patch.object(np, "isin", wraps=np.isin) as isin:  # It sorts both arguments.
            history.erase_card(LocalFileSystem())
        return isin.call_count

    assert count_sorts(100) == count_sorts(400)


@pytest.mark.xfail(strict=True, reason="The card history does not store such a row's card.")
def test_row_that_is_dated_days_ahead_is_found_by_its_card(history):
    history.erase_card(LocalFileSystem())
    history.network.start_learner(0, **SETTINGS)
    rows = create_rows([3_003], history.network.now.wall_s + 3 * 86_400)
    history.network.send_rows(encode_rows(rows, RowKind.TRANSACTIONS))
    stop_learner(history.network)
    assert history.erase_card(LocalFileSystem()).found_card_count == 1


def test_trees_are_fitted_again(tmp_path):
    member = Member(tmp_path)
    member.load_history(columns := create_history()[0])
    fitted_row_count = member.model.get_status().fitted_row_count
    stop_learner(member.network)
    cards = np.unique(columns["card_id"])[:5]
    hashes = compute_keyed_hashes(
        np.array([compute_id_hash(str(x)) for x in cards], np.uint64), KEY
    )
    erasure = erase_stored_rows(
        LocalFileSystem(), tmp_path / "0/data", BENCHMARK_FEATURES, hashes[:0], hashes, None
    )
    assert erasure.found_transaction_count == np.isin(columns["card_id"], cards).sum()
    model = member.network.start_learner(
        0, local_columns=DEVICE_COLUMNS, card_key=KEY
    ).local_features
    assert model.has_trees
    member.network.run_rounds(30)
    assert model.get_status().fitted_row_count == fitted_row_count - erasure.found_transaction_count


def test_stored_backlog_loses_only_the_erased_rows(tmp_path):
    network = Network(tmp_path, 2)
    network.restart_learner(0, delay_s=10)
    network.run_rounds(40)
    network.kill_learner(1)
    network.send_rows(network.create_rows(range(1, 101), np.arange(100) * 0.3))
    network.run_rounds(210)
    stop_learner(network)
    ids = np.arange(1, 51, dtype=np.uint64)
    erase_stored_rows(
        LocalFileSystem(), tmp_path / "0/data", BENCHMARK_FEATURES, ids, ids[:0], None
    )
    network.start_learner(0, delay_s=10)
    network.start_learner(1)
    network.run_rounds(400)
    assert sorted(id_hash for id_hash, _ in network.shared_rows) == list(range(51, 101))
    assert (get_status(network).waiting_row_count, get_status(network).skipped_row_count) == (0, 0)


def test_command_erases_from_a_killed_learner(tmp_path):
    def run_command(*arguments, text=None):
        arguments = [*arguments, "--config", str(member.config)]
        return CliRunner().invoke(root_command, arguments, text, catch_exceptions=False).output

    with run_cluster(tmp_path, 1, has_late_reports=True, has_local_features=True) as cluster:
        member, rows = cluster.members[0], create_rows(range(300), round(time.time()))
        directory = member.data_directory
        key = bytes.fromhex(
            msgspec.toml.decode(member.config.read_text())["local_features"]["card_key"]
        )
        with member.create_client() as client:
            client.put_batch("feed", 0, [x | {"is_fraud": x["card_id"] < "c5"} for x in rows])
        with pytest.raises(MeshwellError, match="is locked"):
            run_command("forget", "--card", "c3")
        cluster.kill([0])
        erased_rows = [x for x in rows if x["card_id"] in ("c3", "c7")]
        assert len(count_traces(read_image(directory), erased_rows, key)) >= 4
        with pytest.raises(MeshwellError, match="card id number 2"):
            run_command("forget", "--card", "c3", "--card", "4.1E+15")
        assert "pass --card or --transaction" in run_command("forget")
        for encoding in "utf-16", "utf-16-le", "cp1252":
            with pytest.raises(MeshwellError, match="not UTF-8"):
                run_command("forget", "--transaction", "-", text="t1\r\né".encode(encoding))
        with pytest.raises(MeshwellError, match="transaction id number 1"):
            run_command("forget", "--transaction", "t\udcff")
        shutil.copytree(directory, directory / "replaced-1")
        (directory / ".restore.1").mkdir()  # It stays, as does one of another user.
        text = "c3\r\n\nc7\nc99".encode("utf-8-sig")
        output = run_command("forget", "--card", "-", "--transaction", "t5", text=text)
        assert ".restore.1 may" in output
        assert (
            "Erased 61 transactions. Found 2 of 3 cards." in output and "replaced-1 may" in output
        )
        assert count_traces(read_image(directory), erased_rows, key) == {}
        assert count_traces(read_image(directory), [rows[5]], key) == {"card": 1}
        cluster.start()
        cluster.wait_until_ready()
        with member.create_client() as client:
            assert client.get_status()["local_features"]["history_row_count"] == 239
            assert not client.get_status()["is_rollback_unresolved"]
            receipt = client.put_batch("feed", 1, [x | {"is_fraud": 0} for x in erased_rows])
            assert receipt.duplicate_row_count == 60
