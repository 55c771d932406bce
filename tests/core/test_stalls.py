"""A short pause, a stall or a quick restart costs time, and neither rows nor sums."""

import random

import numpy as np
import pytest

from meshwell.core import Instant
from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.privacy import row_buffer
from tests.core.network import ROUND_INTERVAL_S, Network
from tests.core.test_absent_clocks import cut_links
from tests.core.test_outages import stop_learner
from tests.core.test_sharing import get_status, list_shared_ids

DELAY_S, ROWS_PER_S = 20, 500


def start_network(directory, duration_s):
    """Learner 0 shares rows for `duration_s`, with enough fraud to change the model."""
    network = Network(directory, 3)
    network.restart_learner(0, delay_s=DELAY_S)
    network.run_rounds(30)
    ids = np.arange(1, 1 + duration_s * ROWS_PER_S)
    for part in np.array_split(ids, 4):
        rows = network.create_rows(part, part / ROWS_PER_S)
        rows.labels[::200] = 1
        assert network.send_rows(rows)[0] == len(part)
    network.run_rounds(150)
    return network, ids.tolist()


def stall_learner(network, round_count, heartbeat_s=None):
    """The others run on. `heartbeat_s` is relative to the start of the gap."""
    learner, start_s = network.learners.pop(0), network.time_s
    interface = network._interfaces[0]
    interface.discard_messages = lambda _: None  # The kernel keeps them.
    network.run_rounds(round_count)
    del interface.discard_messages
    network.learners = {0: learner, **network.learners}
    if heartbeat_s is not None:
        learner.heartbeat_s = start_s + heartbeat_s[0], start_s + heartbeat_s[1]
    interface.handle_messages(learner)


def count_lost_rows(network):
    status = get_status(network)
    return status.skipped_row_count, status.discarded_row_count


def test_pause_under_the_limit_loses_nothing_in_any_step(tmp_path):
    network, ids = start_network(tmp_path, 70)
    for _ in range(CYCLE_ROUND_COUNT):
        stall_learner(network, 15)  # The next round is 3.2 s after the last.
        network.run_rounds(4 * CYCLE_ROUND_COUNT)
    network.run_rounds(150)
    assert (list_shared_ids(network), count_lost_rows(network)) == (ids, (0, 0))


LONG_STALL = pytest.mark.xfail(strict=True, reason="a standby may have shared the gap's rows")


@pytest.mark.parametrize("gap_s", [4, 14, *(pytest.param(x, marks=LONG_STALL) for x in (30, 90))])
def test_stall_with_a_heartbeat_loses_nothing(tmp_path, gap_s):
    network, ids = start_network(tmp_path, 40)
    stall_learner(network, round(gap_s / ROUND_INTERVAL_S), (-60, gap_s))
    network.run_rounds(400)
    assert (list_shared_ids(network), count_lost_rows(network)) == (ids, (0, 0))


@pytest.mark.parametrize("heartbeat_s", [None, (-60, 0), (-60, 8), (4, 12), (12, 12)], ids=str)
def test_gap_in_the_heartbeat_is_a_pause(tmp_path, heartbeat_s):
    network, _ = start_network(tmp_path, 60)
    shared_count = len(network.shared_rows)
    stall_learner(network, 60, heartbeat_s)
    network.run_rounds(300)
    assert list_shared_ids(network)[shared_count] > shared_count + 12 * ROWS_PER_S
    assert all(count_lost_rows(network))


@pytest.mark.parametrize("gap_s", [16, 30])
def test_stall_that_outlasts_the_warm_up_of_a_standby_is_a_pause(tmp_path, gap_s):
    network, _ = start_network(tmp_path, 60)
    shared_count = len(network.shared_rows)
    stall_learner(network, round(gap_s / ROUND_INTERVAL_S), (-60, gap_s))
    network.run_rounds(300)
    assert list_shared_ids(network)[shared_count] > shared_count + gap_s * ROWS_PER_S


@pytest.mark.parametrize("delay_s", [3, 5, 10, 16, 60])
@pytest.mark.parametrize("gaps_s", [[4.4], [8], [14], [30], [14, 14], [20, 14], [5] * 5], ids=str)
def test_stalled_learner_repeats_no_row_of_a_standby(tmp_path, delay_s, gaps_s):
    """The neighbors restart before the stall ends, so none of them reports the standby."""
    network = Network(tmp_path, 3)
    network.restart_learner(0, delay_s=delay_s)
    network.run_rounds(30)
    ids = np.arange(1, 3_001)
    assert network.send_rows(network.create_rows(ids, ids / 50))[0] == len(ids)
    network.run_rounds(round((delay_s + 17) / ROUND_INTERVAL_S))
    copy, start_s = network.copy_disk(0), network.time_s
    learner, store = network.learners.pop(0), network.stores.pop(0)
    network._interfaces[0].drop_connections(True)
    network.start_learner(0, directory=copy, delay_s=delay_s)
    shared_count = len(network.shared_rows)
    for index, gap_s in enumerate(gaps_s):
        if index:  # One round between two gaps, whose frames reach nobody.
            learner.heartbeat_s = start_s - 60, network.time_s
            learner.run_round(network.now)
        network.run_rounds(round(gap_s / ROUND_INTERVAL_S))
    if sum(gaps_s) >= min(delay_s, 17) + 3:
        assert len(network.shared_rows) > shared_count
    network.kill_learner(0)
    for slot in (1, 2):
        network.restart_learner(slot)
    network.learners, network.stores[0] = {0: learner, **network.learners}, store
    learner.heartbeat_s = start_s - 60, network.time_s
    network.run_rounds(400)
    shared_ids = list_shared_ids(network)
    assert shared_ids[-1] == ids[-1]
    assert len(set(shared_ids)) == len(shared_ids)


def test_standby_that_a_neighbor_reports_turns_a_stall_into_a_pause(tmp_path):
    network, _ = start_network(tmp_path, 60)
    learner, shared_count = network.learners[0], len(network.shared_rows)
    summary = learner._gate.ledger.create_summary()
    stall_learner(network, 60, (-60, 12))
    network.run_rounds(10)  # before a new link
    now_s = network.now.wall_s
    learner.receive_summary(summary._replace(process_start_s=now_s - 12, agreed_time_s=now_s - 5))
    network.run_rounds(300)
    assert list_shared_ids(network)[shared_count] > shared_count + 12 * ROWS_PER_S


@pytest.mark.parametrize("seed", range(2))
def test_twenty_quick_restarts_lose_nothing(tmp_path, seed):
    (network, ids), rng = start_network(tmp_path, 200), random.Random(seed)
    for _ in range(20):
        stop_learner(network)
        network.run_rounds(rng.choice([0, 5, 30]))
        network.start_learner(0, delay_s=DELAY_S)
        network.run_rounds(rng.choice([0, 10, 40, 90, 120]) + rng.randrange(CYCLE_ROUND_COUNT))
        assert count_lost_rows(network) == (0, 0)
    network.run_rounds(500)
    assert (list_shared_ids(network), count_lost_rows(network)) == (ids, (0, 0))


@pytest.mark.parametrize("has_neighbor", [False, True])
def test_crash_after_a_clean_stop_does_not_skip_the_returned_reservation(tmp_path, has_neighbor):
    network, ids = start_network(tmp_path, 30)
    if not has_neighbor:
        for slot in (1, 2):
            network.kill_learner(slot)
    stop_learner(network)
    network.start_learner(0, delay_s=DELAY_S)
    network.run_rounds(30 if has_neighbor else 110)
    network.restart_learner(0, delay_s=DELAY_S)
    for slot in {1, 2} - set(network.learners):
        network.start_learner(slot)
    network.run_rounds(350)
    assert list_shared_ids(network) == ids


@pytest.mark.parametrize("fault", ["crash", "pause", "slow_clocks"])
def test_short_fault_after_a_warm_up_of_isolation_skips_at_most_a_reservation(tmp_path, fault):
    network, ids = start_network(tmp_path, 60)
    cut_links(network, [1, 2])
    network.run_rounds(120)
    if fault == "crash":
        network.restart_learner(0, delay_s=DELAY_S)
    elif fault == "pause":
        stall_learner(network, 40)
    else:
        read_clock = network.read_clock
        stall_learner(network, 20)

        def read_slow_clock(slot):
            now, lag_s = read_clock(slot), 4 * (slot == 0)
            return Instant(now.monotonic_s - lag_s, now.wall_s - lag_s)

        network.read_clock = read_slow_clock
    cut_links(network, [])
    network.run_rounds(500)
    assert 0 <= len(ids) - len(network.shared_rows) <= (fault == "crash") * 6 * ROWS_PER_S


def test_stop_stores_no_waiting_row_in_the_checkpoint(tmp_path, monkeypatch):
    """The rows stay in their segments."""
    monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", 1_000)
    network, ids = start_network(tmp_path, 200)
    network.learners[0].is_suspended = True
    network.run_rounds(1_000)
    waiting_count = get_status(network).waiting_row_count
    stop_learner(network)
    scheduler = network.start_learner(0, delay_s=DELAY_S)._gate._scheduler
    state, _ = scheduler.create_checkpoint()
    assert waiting_count > 0.9 * len(ids)
    assert state.backlog is None
    assert not any(len(buffer.unpack_rows()) for buffer in state.buffers.values())
    network.run_rounds(650)
    assert (list_shared_ids(network), count_lost_rows(network)) == (ids, (0, 0))


@pytest.mark.parametrize("error_s", [-5, -3_600])
@pytest.mark.parametrize("round_count", [0, 20, 60])
def test_backward_step_during_a_wait_or_its_catch_up_skips_no_row(tmp_path, round_count, error_s):
    network, ids = start_network(tmp_path, 40)
    network.learners[0].is_suspended = True
    network.run_rounds(100)
    network.learners[0].is_suspended = round_count == 0
    network.run_rounds(round_count)
    network.wall_errors_s[0] = error_s
    network.run_rounds(25)
    network.wall_errors_s[0] = 0
    network.run_rounds(25)
    network.learners[0].is_suspended = False
    network.run_rounds(250)
    assert list_shared_ids(network) == ids
