"""The batch log bypasses the page cache where it can, and its readers do not."""

import errno
import fcntl
import os
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from meshwell.storage import BatchLog, LocalFileSystem, copy_batch_log, lock_directory

FILE_SYSTEM = LocalFileSystem()
RECORDS = [random.Random(size).randbytes(size) for size in (1, 4_100, 64_000, 66_000, 700_000)]


def read_records(directory):
    with closing(BatchLog(FILE_SYSTEM, directory)) as log:
        return list(log.recover_records()[1])


@pytest.mark.parametrize("refused_call", [None, "fcntl", "pwrite"])
def test_appends_are_direct_unless_the_file_system_refuses(tmp_path, monkeypatch, refused_call):
    def set_flags(descriptor, command, flags, call=fcntl.fcntl):
        if refused_call == "fcntl" and flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, "no direct I/O")
        direct_descriptors.discard(descriptor)
        direct_descriptors.update([descriptor] if flags & os.O_DIRECT else [])
        return call(descriptor, command, flags)

    def write_bytes(descriptor, data, offset, call=os.pwrite):
        if refused_call == "pwrite" and descriptor in direct_descriptors:
            raise OSError(errno.EINVAL, "the blocks have 64 KiB")
        writes.append((descriptor in direct_descriptors, offset % 4_096, len(data) % 4_096))
        return call(descriptor, data, offset)

    direct_descriptors, writes = set(), []
    monkeypatch.setattr(fcntl, "fcntl", set_flags)
    with closing(BatchLog(FILE_SYSTEM, tmp_path)) as log:
        log.recover_records()
        with monkeypatch.context() as patch:
            patch.setattr(os, "pwrite", write_bytes)
            for record in RECORDS:
                log.append([record])
    assert set(writes) == {(refused_call is None, 0, 0)}
    assert read_records(tmp_path) == RECORDS


def test_copies_beside_the_writer_have_every_acknowledged_record(tmp_path):
    def append_records():
        for index in range(300):
            log.append([record := b"%d" % index * 2_000])
            acknowledged.append(record)

    source, acknowledged = tmp_path / "source", []
    with (
        closing(lock_directory(FILE_SYSTEM, source)),
        closing(BatchLog(FILE_SYSTEM, source)) as log,
    ):
        log.recover_records()
        with ThreadPoolExecutor(1) as pool:
            writer, is_done = pool.submit(append_records), False
            while not is_done:
                is_done, expected = writer.done(), acknowledged.copy()
                copy_batch_log(FILE_SYSTEM, source, tmp_path)
                assert read_records(tmp_path)[: len(expected)] == expected
    assert read_records(source) == acknowledged and len(acknowledged) == 300
