"""Both logs on a simulated disk that crashes, fills up and fails its syncs, against a model."""

import random
from contextlib import suppress
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshwell.storage import BatchLog, CorruptionError, Ledger, StorageError, read_ledger
from meshwell.storage.frames import (
    FILE_HEADER_BYTES,
    encode_confirmed_offset,
    encode_file_header,
    encode_frame,
)
from meshwell_testbed.simulation.disk import SimulatedCrash, SimulatedDisk

DIRECTORY = Path("/data")


class LedgerDriver:
    def __init__(self, disk):
        self.ledger = Ledger(disk, DIRECTORY)
        self.records = list(read_ledger(disk, DIRECTORY))
        assert self.ledger.record_count == len(self.records)
        assert self.ledger.last_record == (self.records[-1] if self.records else None)

    def write(self, record, rng):
        self.ledger.append(record)


class BatchLogDriver:
    def __init__(self, disk):
        self.log = BatchLog(disk, DIRECTORY)
        checkpoint, records = self.log.recover_records()
        self.records = [*(checkpoint or b"").split(b",")[:-1], *records]

    def write(self, record, rng):
        if rng.random() < 0.2:
            with suppress(StorageError):
                self.log.write_checkpoint(b"".join(item + b"," for item in self.records))
        self.log.append([record])


@pytest.mark.parametrize("driver_type", [LedgerDriver, BatchLogDriver])
@pytest.mark.parametrize("seed", range(40))
def test_confirmed_records_survive_any_sequence_of_faults(driver_type, seed):
    rng = random.Random(seed)
    disk = SimulatedDisk(rng)

    def crash_randomly(operation):
        if rng.random() < 0.06:
            raise SimulatedCrash

    disk.on_operation = crash_randomly
    confirmed, unconfirmed = [], []
    for _ in range(60):
        disk.sync_failure_probability = rng.choice([0, 0.3])
        try:
            driver = driver_type(disk)
            assert driver.records in [confirmed, *([*confirmed, item] for item in unconfirmed)]
            confirmed, unconfirmed = driver.records, []
            for _ in range(rng.randrange(8)):
                disk.is_full = rng.random() < 0.1
                record = b"%d" % rng.getrandbits(32) + bytes(rng.choice([0, 5, 700, 4000]))
                unconfirmed.append(record)
                with suppress(StorageError):
                    driver.write(record, rng)
                    confirmed.append(record)
                    unconfirmed = []
        except CorruptionError:
            raise
        except (SimulatedCrash, StorageError):
            pass
        disk.is_full = False
        if rng.random() < 0.5:
            disk.lose_power()
    assert len(confirmed) > 10


def test_opening_a_long_ledger_reads_only_its_tail():
    disk = SimulatedDisk(random.Random(0))
    ledger = Ledger(disk, DIRECTORY)
    for record_index in range(20_000):
        ledger.append(b"%80d" % record_index)
    disk.read_bytes.clear()
    reopened = Ledger(disk, DIRECTORY)
    assert (reopened.record_count, int(reopened.last_record)) == (20_000, 19_999)
    assert disk.read_bytes.total() < 400_000 < disk.get_file_sizes()[DIRECTORY / "ledger.log"] / 5


@settings(max_examples=400, derandomize=True, deadline=None)
@given(
    payloads=st.lists(st.binary(max_size=60), max_size=4),
    mutations=st.lists(st.tuples(st.integers(0, 300), st.binary(max_size=24)), max_size=3),
    padding_bytes=st.integers(0, 40),
)
def test_fuzzed_files_are_read_or_refused_with_bounded_reads(payloads, mutations, padding_bytes):
    """The frames have valid checksums over arbitrary payloads, so inner decoders are reached."""
    frames = bytearray()
    for payload in payloads:
        frames += encode_frame(FILE_HEADER_BYTES + len(frames), payload)
    for offset, data in mutations:
        frames[offset : offset + len(data)] = data
    for file_name, magic, open_log in [
        ("ledger.log", b"MWLEDGER", lambda disk: Ledger(disk, DIRECTORY)),
        ("ledger.log", b"MWLEDGER", lambda disk: list(read_ledger(disk, DIRECTORY))),
        (
            "batches.log",
            b"MWBATCHS",
            lambda disk: list(BatchLog(disk, DIRECTORY).recover_records()[1]),
        ),
    ]:
        header = encode_file_header(magic) + encode_confirmed_offset(FILE_HEADER_BYTES)
        content = header + frames + bytes(padding_bytes)
        disk = SimulatedDisk(random.Random(0), {DIRECTORY / file_name: content})
        with suppress(CorruptionError):
            open_log(disk)
        # Opening converts a batch log to whole pages, and reads those too.
        converted_bytes = disk.get_file_sizes()[DIRECTORY / file_name] * (
            file_name == "batches.log"
        )
        assert disk.read_bytes.total() <= 10 * len(content) + converted_bytes


def test_appends_after_a_checkpoint_write_only_their_own_pages_and_the_header():
    disk = SimulatedDisk(random.Random(0))
    log, operations = BatchLog(disk, DIRECTORY), []
    log.recover_records()
    for _ in range(100):
        log.append([bytes(4_500)])
    log.write_checkpoint(b"state")
    file_sizes, disk.on_operation = disk.get_file_sizes(), operations.append
    assert {log.append([bytes(4_500)]) for _ in range(100)} == {8192}
    assert (operations.count("sync"), disk.get_file_sizes()) == (100, file_sizes)
    assert operations.count("write") == 2 * 100
