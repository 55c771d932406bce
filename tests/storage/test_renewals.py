"""The ledger keeps few of its renewals, and never forgets the newest."""

import random
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from meshwell.core import LearnerStore, Write, WriteQueue, decode_ledger_record, store
from meshwell.operations import audit_ledger
from meshwell.storage import (
    CorruptionError,
    Ledger,
    StorageError,
    copy_ledger,
    read_ledger,
    salvage_ledger,
)
from meshwell.storage.records import encode_record
from meshwell_testbed.simulation.disk import SimulatedCrash, SimulatedDisk
from tests.operations.ledgers import FILE_SYSTEM, create_records, flip_bit, read_records

DIRECTORY = Path("/data")
RECORDS_PER_YEAR = 365 * 86_400 / (14 * 0.2)


def create_renewals(count, first_index=0, **changes):
    times = {"watermarks_s": (1.9e9,) * 3, "used_watermarks_s": (1.9e9,) * 3}
    fields = {"mu_squared": 0.4, "release_digest": bytes(32), **times, **changes}
    return create_records(count, first_index, **fields)


def write_records(file_system, directory, records):
    with closing(LearnerStore(file_system, directory)) as learner_store:
        for record in records:
            learner_store.execute_write(Write(WriteQueue.LEDGER, [record]))


@pytest.fixture
def mature_ledger(monkeypatch):
    monkeypatch.setattr(store, "RECORDS_PER_ADDED_RENEWAL", 0.001)


@pytest.mark.parametrize("seed", range(40))
def test_newest_record_survives_any_sequence_of_faults(seed):
    def crash_randomly(operation):
        if rng.random() < 0.04:
            raise SimulatedCrash

    disk = SimulatedDisk(rng := random.Random(seed))
    disk.on_operation, confirmed, attempted, permanent = crash_randomly, 0, 0, set()
    for _ in range(60):
        disk.sync_failure_probability = rng.choice([0, 0.3])
        try:
            ledger = Ledger(disk, DIRECTORY)
            assert confirmed <= (confirmed := int(ledger.last_record or 0)) <= attempted
            assert permanent <= set(map(int, read_ledger(disk, DIRECTORY)))
            for _ in range(rng.randrange(8)):
                attempted, is_renewal = attempted + 1, rng.random() < 0.7
                with suppress(StorageError):
                    ledger.append(b"%d" % attempted, is_renewal)
                    confirmed = attempted
                    permanent |= set() if is_renewal else {attempted}
        except CorruptionError:
            raise
        except (SimulatedCrash, StorageError):
            pass
        if rng.random() < 0.5:
            disk.lose_power()
    assert confirmed > 10


def test_a_year_of_renewals_takes_under_30_mb(mature_ledger):
    disk, count = SimulatedDisk(random.Random(0)), 20 * 129
    write_records(disk, DIRECTORY, create_renewals(count, 10**8))
    image = disk.get_durable_image()
    assert len(image[DIRECTORY / "ledger.log"].rstrip(b"\0")) / count * RECORDS_PER_YEAR < 30e6
    assert len(image[DIRECTORY / "renewals.log"]) < 64_000


def test_anchors_and_changes_outlast_the_renewals(tmp_path):
    anchors = []
    for index in range(0, 300, 50):
        records = create_renewals(50, index, epsilon_cap=4.0 + index)
        write_records(FILE_SYSTEM, tmp_path, records)
        result = audit_ledger(tmp_path)
        anchors.append(result.anchor)
        assert result.last_release_round == records[-1].last_release_round
    assert result.record_count < 100
    assert sum("Cap set" in event.description for event in result.events) == 6
    assert all(audit_ledger(tmp_path, anchor).violations == [] for anchor in anchors)


@pytest.mark.parametrize(
    ("changes", "expected_violation"),
    [
        ({"last_release_round": 141}, "before it was reserved"),
        ({"reserved_round": 139}, "the reserved round decreased"),
        ({"watermarks_s": (1.0, 1.0, 1.0)}, "the watermark"),
        ({"mu_squared": 0.3}, "mu^2 decreased"),
    ],
)
def test_violation_between_renewals_is_kept(tmp_path, mature_ledger, changes, expected_violation):
    records = create_renewals(200)
    records[10] = replace(records[10], **changes)
    write_records(FILE_SYSTEM, tmp_path, records)
    assert expected_violation in audit_ledger(tmp_path).violations[0]


def test_audit_refuses_a_renewal_that_changes_the_spend(tmp_path):
    first, second = create_records(2)
    with closing(Ledger(FILE_SYSTEM, tmp_path)) as ledger:
        ledger.append(encode_record(first))
        ledger.append(encode_record(second), is_renewal=True)
    assert "a renewal" in audit_ledger(tmp_path).violations[0]


def test_copy_and_salvage_have_the_newest_renewal(tmp_path, mature_ledger):
    source, target = tmp_path / "source", tmp_path / "target"
    target.mkdir()
    for records in (create_renewals(9), create_renewals(1, 9, epsilon_cap=5.0)):
        write_records(FILE_SYSTEM, source, records)
        copy_ledger(FILE_SYSTEM, source, target)
        *_, salvaged = salvage_ledger(FILE_SYSTEM, source)
        with closing(Ledger(FILE_SYSTEM, target)) as ledger:
            assert ledger.last_record == salvaged
        assert decode_ledger_record(salvaged).reserved_round == records[-1].reserved_round
    assert len(read_records(target)) == 2


@pytest.mark.parametrize("damage", [Path.unlink, lambda path: flip_bit(path, 100)])
def test_lost_renewals_are_corruption(tmp_path, mature_ledger, damage):
    write_records(FILE_SYSTEM, tmp_path, create_renewals(5))
    damage(tmp_path / "renewals.log")
    with pytest.raises(CorruptionError, match=r"renewals\.log"):
        Ledger(FILE_SYSTEM, tmp_path)
    assert "renewals.log" in audit_ledger(tmp_path).violations[0]


def test_learners_that_start_together_replace_their_renewals_at_different_records():
    counts = Counter()
    for member_index in range(40):
        disk, operations = SimulatedDisk(random.Random(0)), []
        with closing(LearnerStore(disk, DIRECTORY)) as learner_store:
            disk.on_operation = operations.append
            for index, record in enumerate(create_renewals(220, epsilon_cap=4.0 + member_index)):
                learner_store.execute_write(Write(WriteQueue.LEDGER, [record]))
                counts[index] += "rename" in operations
                operations.clear()
    assert counts.total() > 4 * 40
    assert sorted(counts.values())[-2] <= 20  # All create the file at the same record.
