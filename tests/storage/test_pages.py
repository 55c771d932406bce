"""Damage and torn writes in the batch log, whose frames overwrite those of earlier checkpoints."""

import contextlib
import itertools
import random
from pathlib import Path

import pytest

from meshwell.storage import BatchLog, CorruptionError, StorageError
from meshwell.storage.batch_log import count_used_bytes
from meshwell_testbed.simulation.disk import SimulatedCrash, SimulatedDisk

DIRECTORY = Path("/data")
PATH = DIRECTORY / "batches.log"
RECORDS = [b"first", b"\x01" + bytes(4_500)]


def create_disk(image=None):
    return SimulatedDisk(random.Random(0), image)


def open_log(disk):
    log = BatchLog(disk, DIRECTORY)
    checkpoint, records = log.recover_records()
    return log, checkpoint, list(records)


def write_log():
    disk = create_disk()
    log, _, _ = open_log(disk)
    for size in (10, 9_000, 10, 20_000):
        log.append([random.Random(size).randbytes(size)])
    log.write_checkpoint(b"state")
    for record in RECORDS:
        log.append([record])
    return disk, log


@pytest.fixture(params=["stopped", "lost power"])
def image(request):
    """After a power loss, the header does not confirm the last frame."""
    disk, _ = write_log()
    return (
        disk.read_directory(DIRECTORY) if request.param == "stopped" else disk.get_durable_image()
    )


def expect_corruption(image, content):
    disk = create_disk(image | {PATH: content})
    with pytest.raises(CorruptionError, match=r"batches\.log"):
        open_log(disk)
    assert disk.read_directory(DIRECTORY)[PATH] == content


def test_intact_log_has_only_the_records_after_its_checkpoint(image):
    log, checkpoint, records = open_log(create_disk(image))
    assert (checkpoint, records, log.has_discarded_torn_write) == (b"state", RECORDS, False)
    assert count_used_bytes(create_disk(image), DIRECTORY) == 4 * 4096


def test_a_flipped_bit_in_any_byte_is_corruption(image):
    for offset in range(4 * 4096):
        is_payload = 32 <= offset % 512 < 504
        for bit in [(offset + offset // 8) % 8] if is_payload else range(8):
            content = bytearray(image[PATH])
            content[offset] ^= 1 << bit
            expect_corruption(image, bytes(content))


@pytest.mark.parametrize("size", [8, 512, 4096, 2**20])
@pytest.mark.parametrize("create_bytes", [bytes, random.Random(0).randbytes])
def test_every_overwritten_range_is_corruption(image, size, create_bytes):
    original = image[PATH]
    for offset in range(0, 4 * 4096, min(8 * size, 512) if size < 2**20 else 2048):
        content = original[:offset] + create_bytes(size) + original[offset + size :]
        if content != original:
            expect_corruption(image, content)


def test_every_truncation_is_corruption(image):
    for size in range(0, 5 * 4096, 61):
        expect_corruption(image, image[PATH][:size])


def test_lost_write_of_a_confirmed_frame_is_corruption():
    disk, log = write_log()
    before = disk.read_directory(DIRECTORY)[PATH]
    log.append([b"lost"])
    image = disk.read_directory(DIRECTORY)
    expect_corruption(image, image[PATH][:4096] + before[4096:])
    log.append([b"later"])  # It confirms the lost frame, even without the header.
    image = disk.get_durable_image()
    expect_corruption(image, before[: 5 * 4096] + image[PATH][5 * 4096 :])


@pytest.mark.parametrize("lost_count", [2, 3, 20])
def test_synced_frames_lost_in_a_power_loss_are_corruption(lost_count):
    disk, log = write_log()
    before, operations = disk.get_durable_image()[PATH], []
    disk.on_operation = operations.append
    for _ in range(lost_count):
        log.append([b"lost"])
    assert operations.count("sync") == lost_count
    image = disk.get_durable_image()
    expect_corruption(image, image[PATH][:4096] + before[4096:])


def test_older_checkpoint_beside_the_log_is_corruption():
    disk, log = write_log()
    older = disk.get_durable_image()
    log.write_checkpoint(b"newer")
    log.append([b"after"])
    expect_corruption(older, disk.get_durable_image()[PATH])


def test_every_torn_write_is_discarded_and_reported():
    disk, log = write_log()
    image = disk.read_directory(DIRECTORY)
    log.append([random.Random(1).randbytes(5_000)])
    old, new, rng = image[PATH], disk.read_directory(DIRECTORY)[PATH], random.Random(2)
    sectors = range(4 * 4096, 6 * 4096, 512)
    prefixes = [[slice(sectors.start, end)] for end in range(sectors.start, sectors.stop, 24)]
    subsets = [rng.sample(sectors, count) for count in range(1, 16) for _ in range(5)]
    for extents in prefixes + [[slice(start, start + 512) for start in item] for item in subsets]:
        content = bytearray(old)
        for extent in extents:
            content[extent] = new[extent]
        log, _, records = open_log(create_disk(image | {PATH: bytes(content)}))
        assert records == RECORDS
        assert log.has_discarded_torn_write == (extents[0].stop - extents[0].start >= 512)


def test_sectors_of_two_torn_frames_do_not_form_a_damaged_one():
    def crash_at_sync(operation):
        if operation == "sync" and next(sync_indexes) == crash_index:
            raise SimulatedCrash

    for seed in range(60):
        disk, _ = write_log()
        disk.rng.seed(seed)
        expected = [RECORDS]
        for attempt in range(4):
            log, _, records = open_log(disk)
            assert records in expected
            sync_indexes, crash_index = itertools.count(), disk.rng.choice([0, 1, 2, 2])
            disk.on_operation, record = crash_at_sync, bytes([attempt]) * 9_000
            with pytest.raises((SimulatedCrash, StorageError)):
                log.append([record])
            disk.on_operation, expected = lambda operation: None, [records, [*records, record]]
            disk.lose_power()


@pytest.mark.parametrize("failure", [None, "full disk", "failed sync", "crash"])
def test_reserved_log_keeps_its_records_and_does_not_grow(failure):
    def crash_at_sync(operation):
        if operation == "sync" and failure == "crash":
            raise SimulatedCrash

    for seed in range(5):
        disk, log = write_log()
        disk.rng.seed(seed)
        disk.is_full, disk.on_operation = failure == "full disk", crash_at_sync
        disk.sync_failure_probability = float(failure == "failed sync")
        with contextlib.suppress(SimulatedCrash):
            log.reserve_bytes(2**20)
        disk.is_full, disk.sync_failure_probability, operations = False, 0.0, []
        disk.on_operation = operations.append
        if failure == "crash":
            disk.lose_power()
            log, _, _ = open_log(disk)
        records = [bytes([index]) * 4_500 for index in range(80)]
        for record in records:
            log.append([record])
        assert failure or operations.count("write") == 2 * len(records)
        disk.lose_power()
        assert open_log(disk)[2] == RECORDS + records
