"""Latency and queues delay a member's rows, and lose none."""

import numpy as np
import pytest

from meshwell.core import LearnerState
from meshwell.gossip import decode_frame
from meshwell_testbed.faults import LinkFault, ProducerStall, Shutdown
from meshwell_testbed.simulation import Simulation, SimulationSettings
from tests.core.network import Network
from tests.core.test_rollback import lose_disk
from tests.simulation.support import start_simulation


class FrameQueue:
    """Holds the newest `length` frames to member 0."""

    def __init__(self):
        self.length, self._frames = 0, []

    def rewrite_frames(self, frames):
        self._frames += [item for item in frames if item[0] == 0]
        count = max(0, len(self._frames) - self.length)
        sent, self._frames = self._frames[:count], self._frames[count:]
        return sent + [item for item in frames if item[0] != 0]


def test_queue_that_fills_and_drains_skips_no_row_and_moves_no_schedule(tmp_path):
    network = Network(tmp_path, 3)
    network.run_rounds(60)
    network.send_rows(network.create_rows(range(1, 301), np.linspace(0, 30, 300)))
    queues = [FrameQueue(), FrameQueue()]
    network._interfaces[1].attacker, network._interfaces[2].attacker = queues
    for index in range(220):
        for queue in queues:
            queue.length = min(20, index // 2) * (index < 100)
        network.run_rounds(1)
        for learner in network.learners.values():
            assert abs(learner.schedule_round - (61 + index)) <= 2
    network.run_rounds(200)
    status = network.learners[0].get_status()
    assert (status.shared_row_count, status.skipped_row_count) == (300, 0)


def test_rows_wait_while_latency_keeps_a_member_from_mixing():
    timing = {"start_round": 50, "duration_rounds": 150, "delay_s": 0.7}
    faults = [LinkFault(members=[0], **timing), LinkFault(members=range(4), targets=[0], **timing)]
    with start_simulation(4, faults) as simulation:
        statuses = []
        for round_count in (100, 100, 100):
            simulation.run_rounds(round_count)
            statuses.append(simulation.get_statuses()[0])
    first, second, third = statuses
    assert second.state is LearnerState.ISOLATED
    assert first.shared_row_count == second.shared_row_count < third.shared_row_count
    assert third.skipped_row_count == first.skipped_row_count


@pytest.mark.parametrize("is_wiped", [False, True])
def test_state_that_never_arrives_stops_scores_only_after_a_disk_loss(network, is_wiped):
    network.kill_learner(0)
    network.run_rounds(100)
    learner, blocked_slots = network.start_learner(0), set()
    if is_wiped:
        learner = lose_disk(network, "wipe")
    receive_frame = learner.receive_frame

    def receive_until_state(slot, frame, now):
        if decode_frame(frame).state:
            blocked_slots.add(slot)
        if slot in blocked_slots:
            learner.record_partial_frame(slot)
        else:
            receive_frame(slot, frame, now)

    learner.receive_frame = receive_until_state
    network.run_rounds(60)
    assert learner.get_status().neighbors and learner.get_snapshot() is None
    assert learner.can_score != is_wiped


@pytest.mark.parametrize("delay_s", [1, 1.5])
def test_rows_wait_while_only_the_outgoing_frames_are_too_late(delay_s):
    with start_simulation(
        4, [LinkFault(members=[0], start_round=50, delay_s=delay_s)]
    ) as simulation:
        simulation.run_rounds(120)
        shared_count = simulation.get_statuses()[0].shared_row_count
        simulation.run_rounds(50)
        assert simulation.get_statuses()[0].shared_row_count == shared_count


@pytest.mark.parametrize("delay_s", [0.3, 0.7, 1, 2])
def test_fast_link_keeps_its_members_sharing_although_most_neighbors_are_slow(delay_s):
    fields = {"start_round": 50, "delay_s": delay_s}
    faults = [
        LinkFault(members=[2, 3], **fields),
        LinkFault(members=[0, 1], targets=[2, 3], **fields),
    ]
    with start_simulation(4, faults) as simulation:
        simulation.run_rounds(300)
        for status in simulation.get_statuses()[:2]:
            assert status.state is LearnerState.ACTIVE
            assert status.shared_row_count > 0.9 * status.transaction_count


def start_dense_simulation(member_count, faults, seed=0):
    fields = {"workload_name": "small-dense", "ticks_per_round": 4, "seed": seed}
    return Simulation(SimulationSettings(member_count, **fields), faults=faults)


def list_gain_shares(simulation):
    return [report.model_trace[-1].gain_share for report in simulation.get_reports()]


def measure_gain_shares(outgoing_delay_s, incoming_delay_s, member_count, seed):
    """Only member 1 has rows, so the gain share is 0 without them."""
    others = set(range(member_count)) - {1}
    faults = [
        LinkFault(members=[1], delay_s=outgoing_delay_s),
        LinkFault(members=others, targets=[1], delay_s=incoming_delay_s),
        ProducerStall(members=others),
    ]
    with start_dense_simulation(member_count, faults, seed) as simulation:
        simulation.run_rounds(500)
        status = simulation.get_statuses()[1]
        assert status.state is LearnerState.ACTIVE
        assert status.shared_row_count > 0.95 * status.transaction_count
        return list_gain_shares(simulation)


@pytest.mark.parametrize("member_count", [2, 3, 5])
@pytest.mark.parametrize(
    ("outgoing_delay_s", "incoming_delay_s"), [(0.5, 0), (0.3, 0.3), (0.5, 0.5)]
)
def test_rows_behind_slow_links_reach_every_model(outgoing_delay_s, incoming_delay_s, member_count):
    gain_shares = [
        measure_gain_shares(outgoing_delay_s, incoming_delay_s, member_count, seed)
        for seed in range(3)
    ]
    assert np.min(gain_shares, axis=1).mean() > 0.15
    assert np.ptp(gain_shares, axis=1).mean() < 0.02


def test_rows_behind_slow_links_give_half_of_their_gain_in_every_run():
    for seed in range(20):
        expected = min(measure_gain_shares(0, 0, 3, seed))
        assert min(measure_gain_shares(0.5, 0.5, 3, seed)) > expected / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="votes arrive after their cycle")
def test_member_with_a_latency_of_five_rounds_follows_the_model():
    faults = [
        LinkFault(members=[0], delay_s=1),
        LinkFault(members=range(4), targets=[0], delay_s=1),
    ]
    with start_dense_simulation(4, faults) as simulation:
        simulation.run_rounds(300)
        assert np.ptp(list_gain_shares(simulation)) < 0.02


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every start transfers whole states")
def test_first_snapshot_follows_a_quick_restart_on_congested_links_within_50_rounds():
    limit = {"start_round": 30, "bits_per_s": 8 * 15_000}
    faults = [
        LinkFault(members=[0], **limit),
        LinkFault(members=[1, 2], targets=[0], **limit),
        Shutdown(members=[0], start_round=60, duration_rounds=5),
    ]
    with Simulation(SimulationSettings(3), faults=faults) as simulation:
        simulation.run_rounds(115)
        assert simulation.get_snapshots()[0] is not None
