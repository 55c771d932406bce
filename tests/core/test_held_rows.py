"""Rows that have waited long survive a crash with a quick start, and never enter twice."""

import random
import shutil

import numpy as np
import pytest

from meshwell.core import WriteQueue
from meshwell.privacy import deferred_rows
from meshwell.privacy.ledger_record import is_renewal
from tests.core.network import Network
from tests.core.test_outages import stop_learner
from tests.core.test_sharing import get_status, list_shared_ids
from tests.core.test_start_round import reboot_machine

DELAY_S, IDS = 20, list(range(1, 201))


@pytest.fixture
def network(tmp_path, monkeypatch):
    monkeypatch.setattr(deferred_rows, "MAX_DEFERRED_CYCLE_COUNT", 5)
    network = Network(tmp_path, 2)
    network.restart_learner(0, delay_s=DELAY_S)
    network.run_rounds(120)
    network.kill_learner(1)
    return network


def restart_learner(network, is_clean, downtime_round_count):
    stop_learner(network) if is_clean else network.kill_learner(0)
    network.run_rounds(downtime_round_count)
    network.start_learner(0, delay_s=DELAY_S)


def send_backlog(network, first_offset_s):
    """The rows fall due within 40 s, and wait for 15 s more."""
    rows = network.create_rows(IDS, first_offset_s + np.linspace(0, 40, len(IDS)))
    assert network.send_rows(rows) == (len(IDS), 0, 0, 0)
    network.run_rounds(5 * (first_offset_s + DELAY_S + 55))
    assert not network.shared_rows
    return rows


def count_outcomes(network):
    network.start_learner(1)
    network.run_rounds(350)
    assert len(network.shared_rows) == len(set(network.shared_rows))
    return len(network.shared_rows), get_status(network).skipped_row_count


@pytest.mark.parametrize(("downtime_round_count", "shared_count"), [(0, 200), (50, 200), (80, 0)])
def test_rows_behind_blocked_watermarks_survive_a_crash(
    network, downtime_round_count, shared_count
):
    send_backlog(network, 60)
    restart_learner(network, False, downtime_round_count)
    assert count_outcomes(network) == (shared_count, len(IDS) - shared_count)


@pytest.mark.parametrize("is_clean", [False, True])
@pytest.mark.parametrize("is_first_clean", [False, True])
@pytest.mark.parametrize("first_round_count", [0, 600])
def test_rows_that_wait_for_the_first_neighbor_survive_a_restart(
    network, first_round_count, is_first_clean, is_clean
):
    """After an upgrade, the first downtime is long."""
    restart_learner(network, is_first_clean, first_round_count)
    for _ in range(2):
        network.run_rounds(100)
        restart_learner(network, is_clean, 20)
    send_backlog(network, 0)
    restart_learner(network, is_clean, 25)
    assert count_outcomes(network) == (len(IDS), 0)


def test_rows_of_a_long_second_downtime_are_skipped(network):
    restart_learner(network, True, 600)
    send_backlog(network, 0)
    restart_learner(network, False, 80)
    assert count_outcomes(network) == (0, len(IDS))


@pytest.mark.parametrize("downtime_round_count", [None, 0, 600])
def test_waiting_adds_only_renewals_to_the_ledger(network, downtime_round_count):
    if downtime_round_count is not None:
        restart_learner(network, True, downtime_round_count)
    network.run_rounds(150)
    previous = network.learners[0]._gate.ledger.durable
    network.run_rounds(15)
    record = network.learners[0]._gate.ledger.durable
    assert record != previous
    assert is_renewal(previous, record)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("first_round_count", [None, 0, 300])
def test_no_image_from_the_wait_repeats_a_row(network, first_round_count, seed):
    """An image returns as soon as a row has entered, and other images return afterwards."""
    rng, image_paths = random.Random(seed), []
    if first_round_count is not None:
        restart_learner(network, rng.random() < 0.5, first_round_count)
    send_backlog(network, 60 if first_round_count is None else 0)
    if seed % 3 == 1:
        network.stalled_queues.add((0, WriteQueue.LEDGER))
    for index in range(3):
        network.run_rounds(rng.randrange(10))
        path = network.directory / f"image-{index}"
        image_paths.append(shutil.copytree(network.directory / "0", path))
    network.stalled_queues.clear()
    if seed % 3 == 2:
        network.replace_disk(0, image_paths[0], delay_s=DELAY_S)
    network.start_learner(1)
    for _ in range(400):
        if not network.shared_rows:
            network.run_rounds(1)
    assert network.shared_rows
    for path in reversed(image_paths):
        network.replace_disk(0, path, delay_s=DELAY_S)
        network.restart_learner(1)  # It forgets the ledger's summary.
        network.run_rounds(200)
    assert list_shared_ids(network) == sorted(set(list_shared_ids(network)))


@pytest.mark.parametrize("errors_s", [(0, -3_600), (3_600, 0)], ids=str)
def test_clock_error_of_one_start_counts_as_no_downtime(network, errors_s):
    usual_error_s, start_error_s = errors_s
    network.wall_errors_s[0] = usual_error_s
    network.run_rounds(30)
    for error_s in start_error_s, usual_error_s:
        network.wall_errors_s[0] = error_s
        restart_learner(network, False, 0)
        network.run_rounds(10)
    network.send_rows(network.create_rows(IDS, np.linspace(0, 150, len(IDS))))
    network.run_rounds(500)
    image, network.wall_errors_s[0] = network.copy_disk(0), 0
    assert count_outcomes(network)[0] or usual_error_s
    network.kill_learner(1)  # It forgets the ledger's summary.
    reboot_machine(network)
    network.replace_disk(0, image, delay_s=DELAY_S)
    count_outcomes(network)


@pytest.mark.parametrize("clock_error_s", [0, -0.5])
def test_watermarks_stand_still_while_the_ledger_says_so(network, clock_error_s):
    gate = network.learners[0]._gate
    while not gate._warm_up.is_blocked:
        network.run_rounds(1)
    network.wall_errors_s[0] = clock_error_s  # One round has no later time than the previous one.
    network.run_rounds(50)
    assert gate.ledger.durable.stop_times_s
    watermarks_s = gate.ledger.used_watermarks_s
    network.run_rounds(50)
    assert gate.ledger.used_watermarks_s == watermarks_s


def test_image_from_the_wait_keeps_no_window_that_was_closable(network):
    """Windows still close after a record of standing watermarks."""
    network.run_rounds(100)
    gate = network.learners[0]._gate
    assert gate.ledger.durable.stop_times_s
    hold_times_s = network.now.wall_s + np.arange(1, 61)
    gate._mechanism._hold_times_s[1:61], gate._mechanism._sums[1:61] = hold_times_s, 1
    network.learners[0].request_checkpoint()
    network.execute_writes(0)
    image = network.copy_disk(0)
    network.run_rounds(55)
    is_closable = hold_times_s <= gate._mechanism.time_s
    network.replace_disk(0, image, delay_s=20)
    network.start_learner(1)
    while not network.learners[0]._control._time.is_agreed:
        network.run_rounds(1)
    is_kept = network.learners[0]._gate._mechanism._sums[1:61].any(axis=1)
    assert is_kept.any()
    assert is_closable.sum() >= 10
    assert not (is_kept & is_closable).any()


@pytest.mark.parametrize(
    ("is_first_clean", "is_clean", "round_count"),
    [
        (True, False, 55),
        (True, True, 55),
        (False, False, 55),
        (False, True, 55),
        (False, True, 80),
        (False, True, 90),
    ],
)
def test_backlog_survives_two_quick_restarts(network, is_first_clean, is_clean, round_count):
    send_backlog(network, 60)
    restart_learner(network, is_first_clean, 25)
    network.start_learner(1)
    network.run_rounds(round_count)
    restart_learner(network, is_clean, 5)
    network.run_rounds(350)
    assert (len(network.shared_rows), get_status(network).skipped_row_count) == (len(IDS), 0)


@pytest.mark.parametrize("is_clean", [False, True])
def test_image_from_between_two_quick_restarts_repeats_no_row(network, is_clean):
    """The image's bound for windows is ahead of its time, but must not extend its warm-up."""
    send_backlog(network, 60)
    restart_learner(network, False, 0)
    network.start_learner(1)
    network.run_rounds(20)
    stop_learner(network) if is_clean else network.kill_learner(0)
    image = network.copy_disk(0)
    network.start_learner(0, delay_s=DELAY_S)
    for _ in range(400):
        if not network.shared_rows:
            network.run_rounds(1)
    assert network.shared_rows
    network.replace_disk(0, image, delay_s=DELAY_S)
    network.restart_learner(1)  # It forgets the ledger's summary.
    network.run_rounds(250)
    assert list_shared_ids(network) == sorted(set(list_shared_ids(network)))
