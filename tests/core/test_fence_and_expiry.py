"""Wrong clocks, restarts, raised delays and upgrades move no fence and expire no id early."""

import math
import shutil
from functools import partial

import msgspec
import pytest

from meshwell.core.start_marker import read_start_marker
from meshwell.core.store import create_restore_record
from meshwell.features import LabelCode
from meshwell.migrations import decode_ledger_record
from meshwell.privacy import id_memory
from meshwell.storage import Ledger, LocalFileSystem
from tests.core.network import Network
from tests.core.test_outages import stop_learner
from tests.core.test_rollback import lose_disk
from tests.core.test_sharing import DAY_S, list_shared_ids, remove_fence, skip_time
from tests.core.test_start_round import reboot_machine

SCHEDULED, FENCED, DUPLICATE = (1, 0, 0, 0), (0, 0, 1, 0), (0, 0, 0, 1)


@pytest.fixture
def network(tmp_path):
    network = Network(tmp_path, 3)
    network.run_rounds(30)
    return network


@pytest.mark.parametrize("offset_s", [math.nan, 0, -200 * DAY_S])
@pytest.mark.parametrize("restart_count", [0, 1, 2])
@pytest.mark.parametrize(("label", "retention_days"), [(0, 60), (LabelCode.TRANSACTION, 7)])
def test_id_that_arrives_under_a_slow_clock_lasts_its_period(
    network, offset_s, restart_count, label, retention_days
):
    # A longer horizon would prolong the ids of rows without a time.
    network.create_settings = partial(network.create_settings, dispute_horizon_days=retention_days)
    network.kill_learner(0)
    skip_time(network, 100 * DAY_S)
    network.wall_errors_s[0] = -100 * DAY_S
    network.start_learner(0)
    assert network.send_rows(network.create_rows([1, 2], offset_s, label)) == (0, 0, 2, 0)
    network.wall_errors_s.clear()
    for _ in range(restart_count):
        network.restart_learner(0)
        network.run_rounds(30)
    network.run_rounds(150)
    skip_time(network, (retention_days - 0.01) * DAY_S)
    assert network.send_rows(network.create_rows([1], math.nan, label)) == DUPLICATE
    skip_time(network, 1.02 * DAY_S)
    assert network.send_rows(network.create_rows([2], math.nan, label)) == FENCED


@pytest.mark.parametrize("day_count", [60, 120])
def test_far_future_times_leave_no_lasting_segments(network, monkeypatch, day_count):
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 1)
    store = network.restart_learner(0, dispute_horizon_days=day_count)._gate.scheduler.ids.store
    offsets_s = [years * 365 * DAY_S for years in range(1, 51)]
    network.send_rows(network.create_rows(range(1, 51), offsets_s))
    network.send_rows(network.create_rows([51]))
    network.run_rounds(10)
    (expiry_day,) = {layout.expiry_day for layout in store.list_layouts()}
    assert expiry_day <= network.now.wall_s / DAY_S + day_count + 1


@pytest.mark.parametrize("is_clean", [False, True])
@pytest.mark.parametrize("first_wall_error_s", [0, -3_600])
def test_restarts_before_the_first_neighbor_keep_the_fence(tmp_path, is_clean, first_wall_error_s):
    network = Network(tmp_path, 2)
    network.kill_learner(1)
    network.time_s += 2 * 3_600
    network.wall_errors_s[0] = first_wall_error_s
    network.replace_disk(0, delay_s=DAY_S)
    earlier_rows, later_rows = network.create_rows([1], -1), network.create_rows([2], 1)
    for _ in range(2):
        network.run_rounds(50)
        stop_learner(network) if is_clean else network.kill_learner(0)
        network.wall_errors_s.clear()
        network.start_learner(0, delay_s=DAY_S)
    network.start_learner(1)
    network.run_rounds(100)
    assert (network.send_rows(earlier_rows), network.send_rows(later_rows)) == (FENCED, SCHEDULED)


@pytest.mark.parametrize("is_clean", [False, True])
def test_reboot_before_the_first_neighbor_moves_the_fence_only_by_its_downtime(tmp_path, is_clean):
    network = Network(tmp_path, 2)
    network.kill_learner(1)
    network.time_s += 2 * 3_600
    network.replace_disk(0, delay_s=DAY_S)
    earlier_rows, later_rows = network.create_rows([1], -1), network.create_rows([2], 14)
    for has_reboot in True, False, True:
        network.run_rounds(300)
        stop_learner(network) if is_clean else network.kill_learner(0)
        if has_reboot:
            reboot_machine(network)
        network.start_learner(0, delay_s=DAY_S)
    network.start_learner(1)
    network.run_rounds(100)
    assert (network.send_rows(earlier_rows), network.send_rows(later_rows)) == (FENCED, SCHEDULED)


def test_pause_before_the_first_neighbor_keeps_the_fence(tmp_path):
    network = Network(tmp_path, 2)
    network.kill_learner(1)
    network.time_s += 2 * 3_600
    network.replace_disk(0, delay_s=DAY_S)
    earlier_rows, later_rows = network.create_rows([1], -1), network.create_rows([2], 1)
    network.run_rounds(50)
    network.time_s += 5
    network.start_learner(1)
    network.run_rounds(100)
    assert (network.send_rows(earlier_rows), network.send_rows(later_rows)) == (FENCED, SCHEDULED)


@pytest.mark.parametrize("restore_count", [1, 2])
def test_delay_that_is_raised_with_a_restore_repeats_no_waiting_row(network, restore_count):
    network.send_rows(network.create_rows([1, 2], [10, 40]))
    backup = network.copy_disk(0)
    network.run_rounds(100)
    for _ in range(restore_count):
        lose_disk(network, "restore", backup, delay_s=40)
        network.run_rounds(1)
        shutil.rmtree(backup)
        network.copy_disk(0)
    network.run_rounds(320)
    assert list_shared_ids(network) == [1, 2]


def test_start_marker_keeps_a_lowered_delay_for_a_restore(network):
    network.restart_learner(0, delay_s=40)
    network.run_rounds(30)
    records = [network.learners[0]._gate.ledger.durable]
    network.learners[0].apply_settings(network.create_settings(0), network.alliance)
    network.run_rounds(1)
    records += read_start_marker(LocalFileSystem(), network.directory / "0/started")
    record = create_restore_record(records, network.create_settings(0), network.now.wall_s)
    assert record.earlier_delays_s == (3, 3, 3)


@pytest.mark.parametrize("round_count", [None, 0, 3, 12, 40])
def test_delay_that_is_raised_with_an_old_image_repeats_no_row(network, round_count):
    rows = network.create_rows(range(1, 21), range(20))
    image = network.copy_disk(0)
    network.send_rows(rows)
    network.run_rounds(130)
    network.replace_disk(0, image, delay_s=40)
    if round_count is not None:
        network.execute_writes(0)
        network.run_rounds(round_count)
        stop_learner(network)
        network.start_learner(0, delay_s=40)
    network.send_rows(rows)
    network.send_rows(network.create_rows([21], 2))
    network.run_rounds(230)
    assert list_shared_ids(network) == list(range(1, 22))


@pytest.mark.parametrize("delays_s", [[3], [30, 35, 3]])
def test_image_from_before_the_first_neighbor_keeps_its_delay(tmp_path, delays_s):
    network = Network(tmp_path, 2)
    network.kill_learner(1)
    for index, delay_s in enumerate(delays_s):
        (network.restart_learner if index else network.replace_disk)(0, delay_s=delay_s)
        network.run_rounds(30)
    image = network.copy_disk(0)
    network.start_learner(1)
    network.run_rounds(100)
    rows = network.create_rows([1])
    network.send_rows(rows)
    network.run_rounds(40)
    network.replace_disk(0, image, delay_s=40)
    network.send_rows(rows)
    network.run_rounds(230)
    assert list_shared_ids(network) == [1]


def encode_version_1_record(network):
    noise_multiplier = network.create_settings(0).select_noise_multiplier()
    spend = [1, 0, noise_multiplier**-2, 0.0, 0, None, b""]
    settings = [int(network.now.wall_s), 4.0, 1e-9, noise_multiplier]
    return b"\1" + msgspec.msgpack.encode(spend + settings)


def test_upgrade_from_0_2_0_fences_the_times_that_it_may_have_shared(network):
    network.kill_learner(0)
    ledger = Ledger(LocalFileSystem(), network.directory / "0" / "data")
    ledger.append(encode_version_1_record(network))
    ledger.close()
    (network.directory / "0" / "started").unlink()
    network.start_learner(0)
    assert network.send_rows(network.create_rows([1], 40)) == FENCED
    network.run_rounds(60)
    assert network.send_rows(network.create_rows([2], 25.9 * 3_600)) == FENCED
    remove_fence(network, "live")
    assert network.send_rows(network.create_rows([3]), "live") == SCHEDULED
    network.run_rounds(30)
    assert list_shared_ids(network) == [3]
    network.replace_disk(0, network.copy_disk(0))
    skip_time(network, 26.1 * 3_600)
    assert network.send_rows(network.create_rows([4])) == SCHEDULED


def test_restored_backup_of_0_2_0_is_fenced_from_the_restore(network):
    record, restore_s = decode_ledger_record(encode_version_1_record(network)), 1.9e9
    restored = create_restore_record([record], network.create_settings(0), restore_s)
    assert restored.min_fence_s >= restore_s + 26 * 3_600
