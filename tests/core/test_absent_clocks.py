"""A partition does not let the few neighbors that remain decide the time."""

import numpy as np
import pytest

from meshwell.core import Instant
from meshwell.core.agreed_clock import AgreedClock
from meshwell_testbed.faults import LinkFault
from tests.core.network import Network
from tests.core.test_early_closings import record_mechanism_calls

ROW_COUNT = 200


def cut_links(network, slots):
    """Separate member 0 from `slots` only."""
    pairs = [([0], slots), (slots, [0])] if slots else []
    for interface in network._interfaces:
        interface.faults = [
            LinkFault(members=sources, targets=targets, start_round=0, is_reset=True)
            for sources, targets in pairs
        ]


@pytest.mark.parametrize("error_s", [-3_600, 20, 3_600])
@pytest.mark.parametrize("step_index", range(3), ids=["before", "while_linked", "while_isolated"])
def test_wrong_clock_of_the_last_and_first_neighbor_skips_no_row(tmp_path, error_s, step_index):
    network = Network(tmp_path, 5)
    network.run_rounds(60)
    rows = network.create_rows(range(1, ROW_COUNT + 1), np.linspace(0, 30, ROW_COUNT))
    assert network.send_rows(rows) == (ROW_COUNT, 0, 0, 0)
    for index, slots in enumerate([[], [2, 3, 4], [1, 2, 3, 4], [2, 3, 4], []]):
        if index == step_index:
            network.wall_errors_s[1] = error_s
        cut_links(network, slots)
        network.run_rounds(45)
    network.run_rounds(300)
    status = network.learners[0].get_status()
    assert (status.shared_row_count, status.skipped_row_count) == (ROW_COUNT, 0)


def test_one_neighbor_that_is_newly_ahead_stops_releases_until_others_are_heard(network):
    """This is also what a resumed memory image sees."""
    cut_links(network, [2, 3, 4])
    network.run_rounds(30)
    network.wall_errors_s[1] = 3_600
    network.run_rounds(7)
    network.releases[0].clear()
    network.run_rounds(30)
    assert network.releases[0] == []
    cut_links(network, [])
    network.run_rounds(30)
    assert network.releases[0]


def test_memory_image_that_hears_one_neighbor_releases_no_old_sum_and_no_overdue_row(network):
    """Both clocks of member 0 stand still for 60 s. Its other neighbors return after 20 s."""
    network.run_rounds(33)
    network.send_rows(network.create_rows([1, 2], [-2, 30]))
    network.run_rounds(30)
    cut_links(network, [2, 3, 4])
    for interface in network._interfaces[1:]:
        interface.drop_connections(is_machine_on=True)
    calls, read_clock = record_mechanism_calls(network), network.read_clock
    network.time_s += 60
    network.read_clock = lambda slot: (
        read_clock(slot) if slot else Instant(network.time_s - 60, network.now.wall_s - 60)
    )
    network.run_rounds(100)
    cut_links(network, [])
    network.run_rounds(300)
    names = [name for name, *_ in calls.method_calls]
    assert names.index("retain_windows") < names.index("close_windows")
    assert [key for key, _ in network.shared_rows] == [1]


def test_step_that_lasts_counts_without_the_absent_neighbors():
    clock = AgreedClock(0, 0.2, 990, Instant(0, 1_000))
    clock.read_time(Instant(0, 1_000), 5_000, [1_000] * 6)
    times = [clock.read_time(Instant(t, 1_000 + t), 5_000 + 5 * t, [1_060]) for t in range(1, 99)]
    assert [index for index, time in enumerate(times) if time.is_resumed] == [60]


@pytest.mark.parametrize("wrong_offset_s", [-2_600, 4_600])
@pytest.mark.parametrize(("own_error_s", "duration_s"), [(0, 2), (30, 400)])
def test_wrong_median_ends_after_its_clocks_have_left(wrong_offset_s, own_error_s, duration_s):
    def read_time(time_s, votes_s):
        return clock.read_time(Instant(time_s, 1_000 + own_error_s + time_s), 10**6, votes_s)

    clock = AgreedClock(0, 0.2, 990, Instant(0, 1_000 + own_error_s))
    read_time(0, [1_000, wrong_offset_s, wrong_offset_s])
    *_, time = (read_time(time_s, [1_000]) for time_s in range(1, duration_s + 1))
    assert time.start_s <= time.time_s == pytest.approx(1_000 + duration_s)


@pytest.mark.parametrize("is_link_kept", [False, True])
@pytest.mark.parametrize("earlier_step_s", [0, 5, 3_600])
def test_time_that_a_learner_missed_is_a_jump_although_its_only_neighbor_has_stepped(
    tmp_path, earlier_step_s, is_link_kept
):
    """Both clocks of member 0 stand still for 60 s, as in a memory image."""
    network = Network(tmp_path, 2)
    network.run_rounds(60)
    network.wall_errors_s[1] = earlier_step_s
    network.send_rows(network.create_rows([1, 2], [2, 30]))
    network.run_rounds(60)
    if not is_link_kept:
        network._interfaces[1].drop_connections(is_machine_on=True)
    read_clock = network.read_clock
    network.time_s += 60
    network.read_clock = lambda slot: (
        read_clock(slot) if slot else Instant(network.time_s - 60, network.now.wall_s - 60)
    )
    network.run_rounds(300)
    assert [key for key, _ in network.shared_rows] == [1]
