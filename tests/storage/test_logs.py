"""Both logs on the real file system. Crashes and failing disks are in test_crashes.py."""

import errno
import os
import random
import stat
import threading
from contextlib import closing

import pytest

from meshwell.storage import (
    BatchLog,
    CorruptionError,
    Ledger,
    LocalFileSystem,
    StorageError,
    copy_batch_log,
    copy_ledger,
    lock_directory,
    read_ledger,
    salvage_ledger,
)
from meshwell.storage.frames import FrameReader, encode_file_header, encode_frame

FILE_SYSTEM = LocalFileSystem()
RECORDS = [b"first", b"", bytes(100), b"\x01" + bytes(40)]


def write_logs(directory):
    with closing(Ledger(FILE_SYSTEM, directory)) as ledger:
        for record in RECORDS:
            ledger.append(record)
    with closing(BatchLog(FILE_SYSTEM, directory)) as log:
        log.recover_records()
        log.append([b"covered by the checkpoint"])
        log.write_checkpoint(b"state")
        log.append(RECORDS[:2])
        log.append(RECORDS[2:])


def recover_batches(directory):
    with closing(BatchLog(FILE_SYSTEM, directory)) as log:
        checkpoint, records = log.recover_records()
        return checkpoint, list(records)


def recover_ledger(directory):
    with closing(Ledger(FILE_SYSTEM, directory)) as ledger:
        return ledger.record_count, ledger.last_record


LOGS = [("ledger.log", recover_ledger), ("batches.log", recover_batches)]
CHECKPOINT = "checkpoint.log", recover_batches
for_each_log = pytest.mark.parametrize(("file_name", "recover_log"), LOGS)
# test_pages.py damages `batches.log` in the same ways.
for_each_frame_file = pytest.mark.parametrize(("file_name", "recover_log"), [LOGS[0], CHECKPOINT])


def test_new_logs_are_empty(tmp_path):
    assert recover_ledger(tmp_path) == (0, None)
    assert recover_batches(tmp_path) == (None, [])


def test_reopening_returns_what_was_written(tmp_path):
    write_logs(tmp_path)
    assert recover_ledger(tmp_path) == (4, RECORDS[-1])
    assert list(read_ledger(FILE_SYSTEM, tmp_path)) == RECORDS
    assert recover_batches(tmp_path) == (b"state", RECORDS)


@for_each_frame_file
def test_every_flipped_bit_is_corruption(tmp_path, file_name, recover_log):
    write_logs(tmp_path)
    path = tmp_path / file_name
    content = path.read_bytes().rstrip(b"\0")
    for bit_index in range(8 * len(content)):
        damaged = bytearray(content + bytes(32))
        damaged[bit_index // 8] ^= 1 << bit_index % 8
        with path.open("r+b") as file:
            file.write(damaged)
            file.truncate()
        with pytest.raises(CorruptionError, match=file_name):
            recover_log(tmp_path)


@for_each_frame_file
@pytest.mark.parametrize("zeroed_bytes", [8, 16, 512])
def test_every_zeroed_range_is_corruption(tmp_path, file_name, recover_log, zeroed_bytes):
    write_logs(tmp_path)
    path = tmp_path / file_name
    content = path.read_bytes().rstrip(b"\0")
    for offset in range(0, len(content), 4):
        damaged = content[:offset] + bytes(zeroed_bytes) + content[offset + zeroed_bytes :]
        path.write_bytes(damaged + bytes(32))
        with pytest.raises(CorruptionError, match=file_name):
            recover_log(tmp_path)
        assert path.read_bytes().startswith(damaged)


@pytest.mark.parametrize("written_bytes", [0, 8, 16, 512])
def test_torn_write_in_a_single_file_is_discarded_and_reported(tmp_path, written_bytes):
    write_logs(tmp_path)
    copy_batch_log(FILE_SYSTEM, tmp_path, tmp_path)
    path = tmp_path / "batches.log"
    content = path.read_bytes().rstrip(b"\0")
    torn_frame = encode_frame(len(content), bytes(1_000))[:written_bytes]
    path.write_bytes(content + torn_frame + bytes(2_000))
    with closing(BatchLog(FILE_SYSTEM, tmp_path)) as log:
        assert list(log.recover_records()[1]) == RECORDS
        assert log.has_discarded_torn_write == (written_bytes > 0)


@for_each_log
def test_io_error_is_not_an_absent_log(tmp_path, file_name, recover_log, monkeypatch):
    def fail_with_io_error(*arguments, **options):
        raise OSError(errno.EIO, "Input/output error")

    write_logs(tmp_path)
    expected = recover_log(tmp_path)
    with monkeypatch.context() as patch, pytest.raises(StorageError, match="Input/output"):
        patch.setattr(os, "stat", fail_with_io_error)
        recover_log(tmp_path)
    assert recover_log(tmp_path) == expected


@for_each_frame_file
def test_every_truncation_is_corruption(tmp_path, file_name, recover_log):
    write_logs(tmp_path)
    path = tmp_path / file_name
    for size in range(len(path.read_bytes().rstrip(b"\0")), -1, -1):
        with path.open("r+b") as file:
            file.truncate(size)
        with pytest.raises(CorruptionError, match=file_name):
            recover_log(tmp_path)


@pytest.mark.parametrize(("file_name", "recover_log"), [*LOGS, CHECKPOINT])
def test_missing_file_is_corruption(tmp_path, file_name, recover_log):
    write_logs(tmp_path)
    (tmp_path / file_name).unlink()
    with pytest.raises(CorruptionError, match=f"{file_name}.*missing"):
        recover_log(tmp_path)


@for_each_log
def test_garbage_after_the_end_is_discarded(tmp_path, file_name, recover_log):
    write_logs(tmp_path)
    expected = recover_log(tmp_path)
    with (tmp_path / file_name).open("ab") as file:
        file.write(random.Random(0).randbytes(101))
    assert recover_log(tmp_path) == expected


def test_zeroed_frame_before_the_last_is_corruption(tmp_path):
    write_logs(tmp_path)
    with (tmp_path / "ledger.log").open("r+b") as file:
        file.seek(40)
        file.write(bytes(64))
    with pytest.raises(CorruptionError, match="offset 40"):
        recover_ledger(tmp_path)


def test_rewritten_record_breaks_the_hash_chain(tmp_path):
    write_logs(tmp_path)
    path = tmp_path / "ledger.log"
    with closing(FILE_SYSTEM.open_file(path, "update")) as file:
        offset, payload = list(FrameReader(file, path).read_frames())[1]
        file.write(offset, encode_frame(offset, payload.replace(b"first", b"other")))
    with pytest.raises(CorruptionError, match="hash chain breaks at record 1"):
        list(read_ledger(FILE_SYSTEM, tmp_path))
    with pytest.raises(CorruptionError, match="hash chain breaks at record 1"):
        recover_ledger(tmp_path)


def test_salvage_loses_at_most_the_record_with_the_damaged_byte(tmp_path):
    assert list(salvage_ledger(FILE_SYSTEM, tmp_path)) == []
    write_logs(tmp_path)
    path = tmp_path / "ledger.log"
    content = path.read_bytes().rstrip(b"\0")
    expected = [RECORDS[:index] + RECORDS[index + 1 :] for index in range(len(RECORDS) + 1)]
    for offset in range(0, len(content), 3):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 4]) + content[offset + 1 :])
        assert list(salvage_ledger(FILE_SYSTEM, tmp_path)) in expected


def test_unknown_format_version_is_named(tmp_path):
    (tmp_path / "ledger.log").write_bytes(encode_file_header(b"MWLEDGER", 3))
    with pytest.raises(StorageError, match="format version 3, expected 1 to 2"):
        recover_ledger(tmp_path)


def test_lock_excludes_a_second_holder(tmp_path):
    directory = tmp_path / "parent" / "data"
    with closing(lock_directory(FILE_SYSTEM, directory)):
        assert stat.S_IMODE(directory.stat().st_mode) == 0o700
        with pytest.raises(StorageError, match="locked by another process"):
            lock_directory(FILE_SYSTEM, directory)
    lock_directory(FILE_SYSTEM, directory).close()


def test_copy_beside_a_running_writer_is_consistent(tmp_path):
    source = tmp_path / "source"
    source.mkdir()
    ledger, log = Ledger(FILE_SYSTEM, source), BatchLog(FILE_SYSTEM, source)
    log.recover_records()
    stop_event = threading.Event()

    def write_records():
        while not stop_event.is_set():
            ledger.append(b"spend")
            log.append([b"%3000d" % ledger.record_count])
            if ledger.record_count % 50 == 0:
                log.write_checkpoint(b"%d" % ledger.record_count)

    writer = threading.Thread(target=write_records)
    writer.start()
    try:
        for copy_index in range(15):
            destination = tmp_path / str(copy_index)
            confirmed_count = ledger.record_count - 1
            destination.mkdir()
            copy_batch_log(FILE_SYSTEM, source, destination)
            copy_ledger(FILE_SYSTEM, source, destination)
            checkpoint, records = recover_batches(destination)
            numbers = [int(checkpoint or 0), *map(int, records)]
            assert numbers == list(range(numbers[0], numbers[-1] + 1))
            assert confirmed_count <= numbers[-1] <= recover_ledger(destination)[0]
    finally:
        stop_event.set()
        writer.join()
        ledger.close()
        log.close()


def test_directory_of_another_owner_can_be_locked(tmp_path, monkeypatch):
    def refuse_chmod(*arguments, **keywords):
        raise PermissionError(errno.EPERM, "Operation not permitted")

    monkeypatch.setattr(os, "chmod", refuse_chmod)
    with closing(lock_directory(FILE_SYSTEM, tmp_path)):
        write_logs(tmp_path)
    assert {stat.S_IMODE(path.stat().st_mode) for path in tmp_path.iterdir()} == {0o600}
