"""Release 0.2.0's round numbers led the schedule, and its ledger has no field for that lead."""

import shutil
import time

import msgspec
import pytest

from meshwell.config import get_start_marker_path, load_member_alliance, load_member_config
from meshwell.core.round_numbers import RoundNumbers
from meshwell.operations import create_backup
from meshwell.storage import Ledger
from tests.core.network import Network
from tests.operations.ledgers import FILE_SYSTEM, NOISE_MULTIPLIER, append_batches, read_records
from tests.operations.test_restore import restore_backup


def append_version_1_record(directory, reserved_round, wall_s):
    fields = [1, reserved_round, 0.1, 0.0, 0, None, b"", int(wall_s), 4.0, 1e-9, NOISE_MULTIPLIER]
    FILE_SYSTEM.create_directory(directory)
    ledger = Ledger(FILE_SYSTEM, directory)
    ledger.append(b"\1" + msgspec.msgpack.encode(fields))
    ledger.close()


@pytest.mark.parametrize("lead", [400, 800, 100_000])
def test_backup_from_before_the_upgrade_repeats_no_round(
    tmp_path, config_path, data_directory, lead
):
    genesis_time_s = load_member_alliance(load_member_config(config_path)).genesis_time_s
    append_version_1_record(data_directory, 1_000 + lead, genesis_time_s + 200)
    append_batches(data_directory, [])
    create_backup(config_path, tmp_path / "backup")
    upgraded = RoundNumbers(read_records(data_directory)[-1], tolerance_rounds=5)
    for schedule_round in range(1_001, 2_000):
        upgraded.advance_round(schedule_round, schedule_round - 1_001)
    restore_backup(config_path, tmp_path / "backup")
    restored = RoundNumbers(read_records(data_directory)[-1], tolerance_rounds=5)
    assert any(restored.advance_round(2_000 + uptime, uptime) for uptime in range(300))
    assert restored.current_round > upgraded.current_round


def test_image_from_before_the_upgrade_repeats_no_round(tmp_path):
    network, last_rounds = Network(tmp_path, 3), []
    network.run_rounds(30)
    append_version_1_record(tmp_path / "image/data", 5_000, network.now.wall_s)
    for round_count in 200, 100:
        learner = network.replace_disk(0, tmp_path / "image")
        network.run_rounds(round_count)
        last_rounds.append(learner.get_status().last_release_round)
    assert last_rounds[1] - learner.get_status().release_count >= last_rounds[0] > 5_000


def test_row_that_0_2_0_may_have_shared_before_its_time_is_fenced(tmp_path):
    network = Network(tmp_path, 3)
    network.run_rounds(30)
    rows = network.create_rows([1], 3_600)
    append_version_1_record(tmp_path / "image/data", 80, network.now.wall_s)
    network.replace_disk(0, tmp_path / "image")
    network.run_rounds(100)
    assert network.send_rows(rows)[0] == 0


def test_restarts_of_0_2_0_after_the_backup_repeat_no_round(tmp_path, config_path, data_directory):
    genesis_time_s = load_member_alliance(load_member_config(config_path)).genesis_time_s
    append_version_1_record(data_directory, 1_050, genesis_time_s + 200)
    append_batches(data_directory, [])
    create_backup(config_path, tmp_path / "backup")
    append_version_1_record(data_directory, 1_100 + 750, genesis_time_s + 220)
    shutil.rmtree(data_directory)
    restore_backup(config_path, tmp_path / "backup")
    assert read_records(data_directory)[-1].round_offset >= 750


def test_restore_under_0_2_0_after_the_backup_repeats_no_round(
    tmp_path, config_path, data_directory
):
    append_version_1_record(data_directory, 50, time.time())
    append_batches(data_directory, [])
    create_backup(config_path, tmp_path / "backup")
    used_round = int(1_000 * time.time())
    for _ in range(2):
        shutil.rmtree(data_directory)
        get_start_marker_path(config_path).unlink(missing_ok=True)
        restore_backup(config_path, tmp_path / "backup")
        reserved_round = read_records(data_directory)[-1].reserved_round
        assert reserved_round >= used_round
        used_round = reserved_round
