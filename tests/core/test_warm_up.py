"""Restarts within a warm-up, and a start without neighbors, skip no row and repeat none."""

import random
import shutil

import numpy as np
import pytest
from msgspec.structs import astuple

from meshwell.core import Instant, WriteQueue
from meshwell.privacy.ledger import RESERVED_ROUND_COUNT
from meshwell.privacy.warm_up import MAX_WARM_UP_S, WarmUp
from meshwell.privacy.watermark import RoundTime
from tests.core.network import ROUND_INTERVAL_S, Network
from tests.core.test_outages import stop_learner
from tests.core.test_sharing import get_status, list_shared_ids

DELAY_S, ROWS_PER_S = 20, 10


def start_network(tmp_path, duration_s, round_count=150):
    network = Network(tmp_path, 2)
    network.learners[0].apply_settings(
        network.create_settings(0, delay_s=DELAY_S), network.alliance
    )
    network.run_rounds(30)
    ids = np.arange(1, 1 + duration_s * ROWS_PER_S)
    network.send_rows(network.create_rows(ids, ids / ROWS_PER_S))
    network.run_rounds(round_count)
    return network, ids.tolist()


def restart_learner(network, is_clean, downtime_round_count, uptime_round_count):
    stop_learner(network) if is_clean else network.kill_learner(0)
    network.run_rounds(downtime_round_count)
    network.start_learner(0, delay_s=DELAY_S)
    network.run_rounds(uptime_round_count)


@pytest.mark.parametrize("step", range(7))
def test_start_just_under_15_s_after_a_clean_stop_skips_no_row(tmp_path, step):
    network, ids = start_network(tmp_path, 30, 150 + step)
    restart_learner(network, True, 72, 130)
    assert list_shared_ids(network) == ids


@pytest.mark.parametrize(
    "restarts",
    [
        [(True, 3, 50)] * 7,
        [(True, 10, 0), (True, 10, 1), (True, 10, 0)],
        [(True, 50, 40), (False, 10, 0)],
        [(True, 10, 1), (False, 5, 60), (False, 5, 60), (False, 5, 0)],
    ],
    ids=["repeated", "before_the_join", "crash", "crash_loop"],
)
def test_restarts_during_the_warm_up_skip_at_most_one_reservation(tmp_path, restarts):
    network, ids = start_network(tmp_path, 60)
    for restart in restarts:
        restart_learner(network, *restart)
    network.run_rounds(350)
    has_crash = not all(is_clean for is_clean, *_ in restarts)
    reserved_row_count = RESERVED_ROUND_COUNT * ROUND_INTERVAL_S * ROWS_PER_S
    assert 0 <= len(ids) - len(network.shared_rows) <= has_crash * reserved_row_count


@pytest.mark.parametrize(("round_count", "max_skipped_count"), [(500, 0), (1_900, 300)])
def test_rows_wait_for_the_first_neighbor(tmp_path, round_count, max_skipped_count):
    network, ids = start_network(tmp_path, 60)
    network.kill_learner(1)
    restart_learner(network, True, 0, round_count)
    network.start_learner(1)
    network.run_rounds(350)
    skipped_count = get_status(network).skipped_row_count
    assert len(ids) - len(network.shared_rows) == skipped_count <= max_skipped_count


@pytest.mark.parametrize("is_first_stop_clean", [False, True])
@pytest.mark.parametrize("faults", [["stop"], ["pause"], ["stop", "pause", "stop", "stop"]])
def test_stops_and_pauses_without_a_neighbor_keep_the_waiting_rows(
    tmp_path, is_first_stop_clean, faults
):
    network, ids = start_network(tmp_path, 60)
    network.kill_learner(1)
    restart_learner(network, is_first_stop_clean, 0, 150)
    for fault in faults:
        if fault == "stop":
            restart_learner(network, True, 5, 0)
        else:
            network.time_s += 4
        network.run_rounds(40)
    network.start_learner(1)
    network.run_rounds(400)
    max_skipped_count = 0 if is_first_stop_clean else MAX_WARM_UP_S * ROWS_PER_S  # the downtimes
    assert 0 <= len(ids) - len(network.shared_rows) <= max_skipped_count


@pytest.mark.parametrize("is_clean", [False, True])
def test_image_from_a_stop_without_a_neighbor_repeats_no_row(tmp_path, is_clean):
    network, _ = start_network(tmp_path, 90)
    network.kill_learner(1)
    restart_learner(network, is_clean, 0, 100)
    stop_learner(network)
    image, shared_count = network.copy_disk(0), len(network.shared_rows)
    network.start_learner(1)
    network.start_learner(0, delay_s=DELAY_S)
    while len(network.shared_rows) == shared_count:
        network.run_rounds(1)
    network.replace_disk(0, image, delay_s=DELAY_S)
    network.run_rounds(200)
    assert len(set(list_shared_ids(network))) == len(network.shared_rows)


@pytest.mark.parametrize(
    "downtime_round_counts", [[40, 40], [70, 10, 70], [10, 70, 70, 50, 60], [60, 80]]
)
def test_each_downtime_without_a_neighbor_counts_alone(tmp_path, downtime_round_counts):
    network, ids = start_network(tmp_path, 60)
    network.kill_learner(1)
    network.run_rounds(50)
    for round_count in downtime_round_counts:
        restart_learner(network, True, round_count, 100)
    network.start_learner(1)
    network.run_rounds(600)
    is_quick = max(downtime_round_counts) * ROUND_INTERVAL_S < MAX_WARM_UP_S
    assert (list_shared_ids(network) == ids) == is_quick


@pytest.mark.parametrize("fault", ["none", "fast_wall_clock", "other_machine", "stopped_clocks"])
def test_process_in_the_second_downtime_repeats_no_row(tmp_path, fault):
    """The own clocks move 12 s of the second downtime to the first, or miss them."""
    network, _ = start_network(tmp_path, 120)
    errors_s = np.zeros(2)  # of the monotonic and wall clocks

    def read_clock(slot):
        return Instant(*(astuple(network.now) + errors_s * (slot == 0)).tolist())

    network.read_clock = read_clock
    network.kill_learner(1)
    stop_learner(network)
    network.run_rounds(5)
    errors_s[:] = {"fast_wall_clock": (0, 12), "other_machine": (1e4, 12)}.get(fault, 0)
    network.start_learner(0, delay_s=DELAY_S)
    network.run_rounds(100)
    stop_learner(network)
    image, shared_count = network.copy_disk(0), len(network.shared_rows)
    errors_s[:] = 0
    network.start_learner(1)
    network.start_learner(0, delay_s=DELAY_S)
    while len(network.shared_rows) == shared_count:
        network.run_rounds(1)
    errors_s[:] = -12 * (fault == "stopped_clocks")
    network.restart_learner(1)  # It forgets the ledger's summary.
    network.replace_disk(0, image, delay_s=DELAY_S)
    network.run_rounds(300)
    assert len(set(list_shared_ids(network))) == len(network.shared_rows) > shared_count


@pytest.mark.parametrize("fault", ["failing_queues", "stalled_queues"])
@pytest.mark.parametrize("queues", [[WriteQueue.LEDGER], [WriteQueue.LEDGER, WriteQueue.BATCH_LOG]])
def test_rows_wait_while_the_ledger_cannot_be_written(tmp_path, fault, queues):
    network, ids = start_network(tmp_path, 90)
    getattr(network, fault).update((0, queue) for queue in queues)
    network.run_rounds(350)
    getattr(network, fault).clear()
    network.run_rounds(400)
    assert list_shared_ids(network) == ids


def test_rows_wait_from_the_first_round_without_a_neighbor(tmp_path):
    network, _ = start_network(tmp_path, 60)
    network.kill_learner(1)
    shared_count = len(network.shared_rows)
    network.run_rounds(50)
    assert len(network.shared_rows) == shared_count > 0


def test_warm_up_lasts_while_a_start_could_continue_from_the_ledger(tmp_path):
    network, _ = start_network(tmp_path, 30)
    restart_learner(network, True, 0, 73)
    network.stalled_queues.add((0, WriteQueue.LEDGER))
    gate = network.learners[0]._gate
    network.run_rounds(30)
    assert gate._mechanism.time_s <= gate.ledger.durable.stop_times_s[0]


@pytest.mark.parametrize("seed", range(4))
def test_no_image_of_a_running_process_repeats_a_row(tmp_path, seed):
    (network, _), rng, images = start_network(tmp_path, 300), random.Random(seed), []
    for index in range(12):
        images.append(shutil.copytree(tmp_path / "0", tmp_path / f"image-{index}"))
        network.run_rounds(rng.choice([1, 20, 50]))
        network.replace_disk(0, rng.choice(images[-2:]), delay_s=DELAY_S)
        network.run_rounds(rng.choice([1, 40, 70]))
    assert len(set(list_shared_ids(network))) == len(network.shared_rows) > 100


def test_no_instant_is_used_twice_with_clocks_at_the_tolerance():
    """Each reading is off by up to 1 s. Each process starts from any recent record."""
    rng, records, true_s = random.Random(0), [(None, None)], 1_000.0
    row_end_s = window_end_s = continued_count = 0
    for _ in range(5_000):
        stop_times_s, idle_start_s = rng.choice(records[-4:])
        warm_up, true_start_s, start_s = WarmUp(stop_times_s, 0, 0, idle_start_s), true_s, np.inf
        warm_up.set_share_delay(6, 2.0)
        used_row_s, used_window_s = row_end_s, window_end_s
        for _ in range(rng.choice([1, 4, 9, 11, 13, 30])):
            true_s, error_s = true_s + 0.5, rng.choice([-1, 1])
            start_s = min(start_s, true_start_s + error_s + 2)
            now = RoundTime(true_s + error_s, start_s, True, False, 2.0, true_start_s + error_s)
            windows, rows = warm_up.advance_time(now), warm_up.compute_row_time(now)
            if rows.time_s > rows.start_s:
                assert rows.start_s >= row_end_s
                used_row_s = max(used_row_s, rows.time_s)
                continued_count += rows.start_s < start_s
            if windows.time_s > windows.start_s:
                assert windows.start_s >= window_end_s
                used_window_s = max(used_window_s, windows.time_s)
            if warm_up.logged_times_s not in records[-4:]:
                records.append(warm_up.logged_times_s)
        row_end_s, window_end_s = used_row_s, used_window_s
        records.append((warm_up.stop_times_s, None))
    assert continued_count > 500


def test_overloaded_cold_start_skips_no_row(tmp_path):
    """The first handshake takes 20 s, and two rounds of three are missed for 40 s."""
    network, ids = Network(tmp_path, 2), list(range(1, 101))
    network.kill_learner(1)
    network.time_s += 10
    network.replace_disk(0, delay_s=3)
    for row_id in ids:
        network.time_s += 2 * ROUND_INTERVAL_S * (row_id < 66)
        network.run_rounds(1)
        assert network.send_rows(network.create_rows([row_id])) == (1, 0, 0, 0)
        if row_id == 33:
            network.start_learner(1)
    network.run_rounds(300)
    assert list_shared_ids(network) == ids
