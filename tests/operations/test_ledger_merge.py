"""A restore keeps every readable record of the backup's ledger and of the existing one."""

import errno
import itertools
import os
import random
import shutil
from contextlib import closing

import pytest
from msgspec.structs import replace

from meshwell.config import get_start_marker_path, load_member_config
from meshwell.core import LearnerSettings, LearnerStore
from meshwell.core.start_marker import write_start_marker
from meshwell.operations import audit_ledger, create_backup
from meshwell.privacy import calibrate_noise_multiplier
from tests.operations.ledgers import (
    FILE_SYSTEM,
    NOISE_MULTIPLIER,
    append_batches,
    append_records,
    create_records,
    flip_bit,
    read_records,
)
from tests.operations.test_restore import HIGHER_SPEND, LIMIT, check_restored, restore_backup


def start_store(config_path):
    """Record a disk loss as a starting learner does."""
    config = load_member_config(config_path)
    with closing(LearnerStore(FILE_SYSTEM, config.data_directory)) as store:
        settings = LearnerSettings.from_config(config)
        store.detect_disk_loss(get_start_marker_path(config_path), settings, 1.9e9)
        store.repair_marker()
    append_batches(config.data_directory, [])


def append_unfence(data_directory, producer_id):
    """Return the anchor after the new record."""
    record = replace(read_records(data_directory)[-1], unfenced_producers=(producer_id,))
    append_records(data_directory, [record])
    return audit_ledger(data_directory).anchor


def list_unfenced_ids(data_directory):
    descriptions = [event.description for event in audit_ledger(data_directory).events]
    return [text.split("'")[1] for text in descriptions if text.startswith("Unfenced")]


def check_anchors(data_directory, anchors):
    for anchor in anchors:
        result = audit_ledger(data_directory, anchor)
        assert (result.violations, result.anchor_note) == ([], "")


@pytest.mark.parametrize("seed", range(8))
def test_every_anchor_and_event_survives_any_order_of_wipes_backups_and_restores(
    tmp_path, config_path, data_directory, backup_directory, seed
):
    rng, anchors, backups = random.Random(seed), {}, {backup_directory: {}}
    start_store(config_path)
    for step in range(30):
        action = rng.choice(["unfence", "unfence", "backup", "wipe", "restore"])
        if action == "unfence":
            anchors[f"producer-{step}"] = append_unfence(data_directory, f"producer-{step}")
        elif action == "backup":
            create_backup(config_path, tmp_path / f"backup-{step}")
            backups[tmp_path / f"backup-{step}"] = dict(anchors)
        elif action == "wipe":
            shutil.rmtree(data_directory)
            start_store(config_path)
            anchors = {}
        else:
            restore_backup(config_path, directory := rng.choice(list(backups)))
            anchors |= backups[directory]
            check_anchors(data_directory, anchors.values())
            assert sorted(list_unfenced_ids(data_directory)) == sorted(anchors)


def make_sector_unreadable(monkeypatch, path, sector_offset):
    inode, read_bytes = path.stat().st_ino, os.pread

    def read_or_fail(descriptor, length, offset):
        if os.fstat(descriptor).st_ino == inode and offset - 512 < sector_offset < offset + length:
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(descriptor, length, offset)

    monkeypatch.setattr(os, "pread", read_or_fail)


@pytest.mark.parametrize("is_unreadable", [False, True])
@pytest.mark.parametrize(
    ("name", "offset"),
    [
        *itertools.product(["data/ledger.log"], [0, 512]),
        *itertools.product(["data/renewals.log", "data/batches.log", "data/checkpoint.log"], [0]),
        (".member.toml.started", 0),
    ],
)
def test_damage_outside_the_newer_records_loses_none_of_them(
    config_path, data_directory, backup_directory, monkeypatch, name, offset, is_unreadable
):
    anchors = [append_unfence(data_directory, producer_id) for producer_id in "abc"]
    start_store(config_path)
    shutil.copy(backup_directory / "logs/renewals.log", data_directory)
    if is_unreadable:
        make_sector_unreadable(monkeypatch, config_path.parent / name, offset)
    else:
        with (config_path.parent / name).open("r+b") as file:
            os.pwrite(file.fileno(), b"\xff" * 512, offset)
    restore_backup(config_path, backup_directory)
    start_store(config_path)
    check_anchors(data_directory, anchors)
    check_restored(data_directory, NOISE_MULTIPLIER**-2, 140)


def test_records_on_both_sides_of_damage_are_kept(config_path, data_directory, backup_directory):
    anchors, path = [append_unfence(data_directory, "a")], data_directory / "ledger.log"
    end_offset = len(path.read_bytes().rstrip(b"\0"))
    anchors += [append_unfence(data_directory, producer_id) for producer_id in "bcd"]
    flip_bit(path, end_offset + 40)
    restore_backup(config_path, backup_directory)
    assert list_unfenced_ids(data_directory) == ["a", "c", "d"]
    check_anchors(data_directory, anchors[:1])
    result = audit_ledger(data_directory, anchors[-1])
    assert result.violations == [] and "cannot be checked" in result.anchor_note


def test_cap_that_was_lowered_before_the_first_release_is_not_charged(
    tmp_path, config_path, data_directory
):
    settings = {"epsilon_cap": 8.0, "noise_multiplier": calibrate_noise_multiplier(8, 1e-9)}
    append_records(data_directory, create_records(1, mu_squared=0.0, **settings))
    start_store(config_path)
    create_backup(config_path, tmp_path / "backup")
    append_records(data_directory, create_records(3, first_index=1))
    restore_backup(config_path, tmp_path / "backup")
    result = audit_ledger(data_directory)
    assert (result.epsilon_spent, result.is_exhausted) == (pytest.approx(4, abs=1e-4), False)


def test_spend_in_the_marker_of_the_backup_counts_on_a_new_machine(
    tmp_path, config_path, data_directory, backup_directory
):
    marker_path = get_start_marker_path(config_path)
    write_start_marker(FILE_SYSTEM, marker_path, *create_records(1, 20, **HIGHER_SPEND))
    create_backup(config_path, tmp_path / "second")
    marker_path.unlink()  # `cp member/* .` omits it.
    shutil.rmtree(data_directory)
    restore_backup(config_path, tmp_path / "second")
    assert read_records(data_directory)[-1].mu_squared >= 2 * LIMIT


@pytest.mark.parametrize("has_started", [False, True])
@pytest.mark.parametrize("restore_counts", [(0, 0), (1, 0), (0, 1), (1, 1)])
def test_anchor_detects_an_older_copy_of_the_data_directory(
    tmp_path,
    config_path,
    data_directory,
    backup_directory,
    monkeypatch,
    restore_counts,
    has_started,
):
    """`restore_counts` are the declared restores before and after the copy was made."""
    times_s = itertools.count(2e9)
    monkeypatch.setattr("time.time", lambda: next(times_s))
    for _ in range(restore_counts[0]):
        restore_backup(config_path, backup_directory)
    shutil.copytree(data_directory, tmp_path / "copy")
    for _ in range(restore_counts[1]):
        restore_backup(config_path, backup_directory)
    append_records(data_directory, [replace(read_records(data_directory)[-1], **HIGHER_SPEND)])
    start_store(config_path)
    anchor = audit_ledger(data_directory).anchor
    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "copy", data_directory)
    if has_started:
        start_store(config_path)
    violations = audit_ledger(data_directory, anchor).violations
    assert violations == [f"the records of anchor {anchor} were removed or changed"]
