"""A wrong date deletes no stored row. That of a minority also reserves no instant."""

import pytest

from meshwell.core.store_expiry import StoreExpiry
from meshwell.gossip import clock
from meshwell_testbed.faults import LinkFault
from tests.core.network import Network
from tests.core.test_report_join import (
    DAY_S,
    TRANSACTION,
    count_reports,
    create_reports,
    send_batch,
)

HOSTED_SLOTS, IDS = [0, 1], [1, 2, 3]


def separate_host(network, other_slots):
    sides = [(HOSTED_SLOTS, other_slots), (other_slots, HOSTED_SLOTS)] * bool(other_slots)
    for interface in network._interfaces:
        interface.faults = [
            LinkFault(members=x, targets=y, start_round=0, is_reset=True) for x, y in sides
        ]


def restart_host(network, error_s):
    for slot in HOSTED_SLOTS:
        network.wall_errors_s[slot] = error_s
        network.restart_learner(slot)


@pytest.mark.parametrize(
    ("member_count", "round_count", "is_healed_first"),
    [(5, 150, False), (5, 150, True), (4, 150, False), (5, 2_000, False)],
)
def test_wrong_date_of_an_isolated_host_erases_nothing(
    tmp_path, member_count, round_count, is_healed_first
):
    network = Network(tmp_path, member_count, has_transactions=False)
    network.run_rounds(60)
    network.send_rows(network.create_rows(IDS, 0, TRANSACTION))
    separate_host(network, list(range(2, member_count)))
    restart_host(network, 200 * DAY_S)
    network.run_rounds(round_count)
    separate_host(network, [])
    network.run_rounds(200 * is_healed_first)
    restart_host(network, 0)
    network.run_rounds(200)
    send_batch(network, create_reports(IDS, network.now.wall_s))
    assert count_reports(network) == (len(IDS), 0)
    assert network.send_rows(network.create_rows([1, 4], 0, TRANSACTION)) == (1, 0, 0, 1)


def test_minority_shares_again_once_its_downtime_has_passed_again(tmp_path):
    network = Network(tmp_path, 5)
    network.run_rounds(60)
    for slot in range(5):
        network.kill_learner(slot)
    network.time_s += 620
    for slot in HOSTED_SLOTS:
        network.start_learner(slot)
    network.run_rounds(5 * 620)
    network.send_rows(network.create_rows([1]))
    network.run_rounds(800)  # The watermarks catch up.
    assert network.shared_rows == [(1, 0)]


@pytest.mark.parametrize("is_isolated", [False, True])
def test_forward_step_of_a_running_host_erases_nothing(tmp_path, monkeypatch, is_isolated):
    monkeypatch.setattr(clock, "MAX_HOLD_S", 30.0)  # after which its schedule follows the step
    network = Network(tmp_path, 5, has_transactions=False)
    network.run_rounds(60)
    network.send_rows(network.create_rows(IDS, 0, TRANSACTION))
    separate_host(network, [2, 3, 4] * is_isolated)
    for error_s, round_count in (200 * DAY_S, 600), (0, 300):
        for slot in HOSTED_SLOTS:
            network.wall_errors_s[slot] = error_s
        network.run_rounds(round_count)
        separate_host(network, [])
    send_batch(network, create_reports(IDS, network.now.wall_s))
    assert count_reports(network) == (len(IDS), 0)
    assert network.send_rows(network.create_rows([1, 4], 0, TRANSACTION)) == (1, 0, 0, 1)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_wrong_date_of_all_members_erases_no_transaction(tmp_path, monkeypatch, is_restarted):
    monkeypatch.setattr(clock, "MAX_HOLD_S", 30.0)
    network = Network(tmp_path, 2, has_transactions=False)
    network.run_rounds(60)
    network.send_rows(network.create_rows(IDS, 0, TRANSACTION))
    network.run_rounds(700)  # until a checkpoint
    for error_s in 200 * DAY_S, 0:
        network.wall_errors_s[0] = network.wall_errors_s[1] = error_s
        if is_restarted:
            restart_host(network, error_s)
        network.run_rounds(700)
    restart_host(network, 0)
    network.run_rounds(200)
    send_batch(network, create_reports(IDS, network.now.wall_s))
    assert count_reports(network) == (len(IDS), 0)


def test_expiry_catches_up_with_an_outage_and_stops_at_a_repaired_clock():
    expiry = StoreExpiry(100.0 * DAY_S)
    for hour_count in range(31):
        expiry.advance_limit(130.0 * DAY_S, 130.0 * DAY_S, 3_600.0 * hour_count, True)
        assert expiry.lower_limit(130.0 * DAY_S) == (100 + hour_count) * DAY_S
    expiry.advance_limit(300.0 * DAY_S, 101.0 * DAY_S, 3_600.0 * 60, True)
    assert expiry.lower_limit(300.0 * DAY_S) == 130 * DAY_S
