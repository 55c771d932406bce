"""A quick clean restart loses no row and no stored window, and no disk makes it repeat one."""

import random
import shutil

import numpy as np
import pytest

from meshwell.features import LabelCode
from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.privacy.warm_up import WarmUp
from meshwell.privacy.watermark import RoundTime
from tests.core.network import ROUND_INTERVAL_S
from tests.core.test_outages import stop_learner
from tests.core.test_rollback import list_shared_ids
from tests.core.test_sharing import get_status

DELAY_S = 10.0


def set_delay(network):
    network.learners[0].apply_settings(
        network.create_settings(0, delay_s=DELAY_S), network.alliance
    )
    network.run_rounds(60)


@pytest.mark.parametrize("label", [LabelCode.LEGITIMATE, LabelCode.FRAUD_REPORT])
@pytest.mark.parametrize("downtime_round_counts", [[0], [13], [20], [5, 5, 5]])
def test_quick_clean_restart_skips_no_row(network, label, downtime_round_counts):
    set_delay(network)
    ids = np.random.default_rng(0).integers(1, 2**63, 1_000)
    network.send_rows(network.create_rows(ids, np.linspace(0, 20, 1_000), label))
    network.run_rounds(30)
    for round_count in downtime_round_counts:
        network.run_rounds(30)
        stop_learner(network)
        network.run_rounds(round_count)
        network.start_learner(0, delay_s=DELAY_S)
    network.run_rounds(250)
    assert list_shared_ids(network) == sorted(ids)
    assert get_status(network).skipped_row_count == 0


@pytest.mark.parametrize("is_clean", [False, True])
def test_warm_up_delays_no_row_from_after_the_start(network, is_clean):
    set_delay(network)
    stop_learner(network) if is_clean else network.kill_learner(0)
    network.start_learner(0, delay_s=DELAY_S)
    network.send_rows(network.create_rows([1], 0.5))
    network.run_rounds(round((DELAY_S + 0.5) / ROUND_INTERVAL_S) + CYCLE_ROUND_COUNT)
    assert list_shared_ids(network) == [1]


@pytest.mark.parametrize("seed", range(6))
def test_no_order_of_stops_and_restores_shares_a_row_twice(network, seed):
    set_delay(network)
    network.send_rows(network.create_rows(range(1, 2_001), np.linspace(0, 100, 2_000)))
    network.run_rounds(60)
    rng, images = random.Random(seed), []
    for index in range(8):
        stop_learner(network) if rng.random() < 0.7 else network.kill_learner(0)
        directory = network.directory / "0"
        images.append(shutil.move(directory, network.directory / f"image-{index}"))
        shutil.copytree(rng.choice(images[-2:]), directory)
        network.start_learner(0, delay_s=DELAY_S)
        network.run_rounds(rng.choice([15, 30, 45, 70, 90]))
    ids = list_shared_ids(network)
    assert len(ids) == len(set(ids)) > 0


@pytest.mark.parametrize(("stored_times_s", "earlier_end_s"), [((200, 190), 0), (None, 200)])
def test_clocks_that_are_behind_log_no_earlier_stop(stored_times_s, earlier_end_s):
    warm_up = WarmUp(stored_times_s, earlier_end_s, 0.0)
    warm_up.set_share_delay(DELAY_S, 2.0)
    warm_up.advance_time(RoundTime(195, 192, True, tolerance_s=2.0))
    assert warm_up.stop_times_s is None


def test_no_instant_is_used_by_two_processes():
    """Each process starts from any earlier stop record, or from none."""
    rng, stop_times, time_s = random.Random(0), [None], 1_000.0
    row_end_s = window_end_s = continued_count = 0
    for _ in range(3_000):
        stored_times_s = rng.choice(stop_times[-3:])
        warm_up, start_s = WarmUp(stored_times_s, 0.0, 1_010.0), time_s + 2
        warm_up.set_share_delay(DELAY_S, 2.0)
        used_row_s, used_window_s = row_end_s, window_end_s
        for _ in range(rng.choice([1, 2, 4, 8, 14, 40])):
            now = RoundTime(time_s := time_s + 1, start_s, True, tolerance_s=2.0)
            windows, rows = warm_up.advance_time(now), warm_up.compute_row_time(now)
            assert max(rows.time_s, windows.time_s) <= time_s
            if rows.time_s > rows.start_s:
                assert rows.start_s >= row_end_s
                used_row_s = rows.time_s
                continued_count += rows.start_s < start_s
            if windows.time_s > windows.start_s:
                assert windows.start_s >= window_end_s
                used_window_s = windows.time_s
        row_end_s, window_end_s = used_row_s, used_window_s
        stop_times.append(warm_up.stop_times_s)
    assert continued_count > 500
