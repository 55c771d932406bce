"""Every named fault, a fixed set of random seeds, and exact replay."""

import json
import shlex
from itertools import combinations

import numpy as np
import pytest
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell.core import Learner
from meshwell.core.publisher import SnapshotPublisher
from meshwell.learning import ScheduleSettings
from meshwell_testbed.evaluation import Accuracy
from meshwell_testbed.faults import create_partition, find_disconnected_members
from meshwell_testbed.scenarios import SCENARIOS
from meshwell_testbed.simulation import SimulationSettings, plan_run, run_simulation
from meshwell_testbed.simulation.liveness import check_liveness
from meshwell_testbed.simulation.textbook_run import create_adjacency
from tests.simulation import random_seeds
from tests.simulation.support import count_events, get_violations, start_simulation

SMALL_RUN = ["simulate", "--workload", "small", "--members", "4", "--workers", "1", "--json"]


@pytest.mark.parametrize("name", sorted(set(SCENARIOS) - {"none", "random"}))
def test_named_fault_breaks_no_promise(name):
    with start_simulation(scenario=name, fault_start_round=50, fault_round_count=70) as simulation:
        faults = plan_run(simulation.settings).faults
        simulation.run_rounds(230)
        reports = dict(enumerate(simulation.get_reports()))
        assert count_events(simulation, type(faults[0]).__name__) > 0
        assert get_violations(simulation) == []
    for slot in find_disconnected_members(faults):
        del reports[slot]
    assert check_liveness(simulation.settings, faults, reports, 230) == []


@pytest.mark.parametrize("name", ["pause", "suspend"])
def test_pause_that_freezes_the_heartbeat_breaks_no_promise(monkeypatch, name):
    """These scenarios draw an odd slot, whose simulated heartbeat makes the pause a stall."""
    frozen_heartbeat = property(lambda _: (-np.inf, -np.inf), lambda *_: None)
    monkeypatch.setattr(Learner, "heartbeat_s", frozen_heartbeat, raising=False)
    test_named_fault_breaks_no_promise(name)


@pytest.mark.parametrize("seed", range(12))
def test_random_faults_break_no_promise(seed):
    assert random_seeds.run_seed(seed, max_recovery_rounds=150).violations == []


def test_random_faults_leave_out_no_pair():
    """Each pair of fault types meets at one member."""
    pairs = set()
    for seed in range(5_000):
        faults = SimulationSettings(6, 800, seed, faults="random").create_faults()
        for slot in range(6):
            types = {type(fault) for fault in faults if slot in fault.members}
            pairs.update(map(frozenset, combinations(types, 2)))
    all_pairs = set(map(frozenset, combinations(frozenset().union(*pairs), 2)))
    assert len(pairs) == len(all_pairs) == 18 * 17 // 2


@pytest.mark.parametrize("drift_horizon", [3_000, None])
def test_partition_heals_after_the_schedule_has_decayed(drift_horizon):
    settings = SimulationSettings(
        6,
        150,
        workload_name="small",
        schedule=ScheduleSettings(drift_horizon=drift_horizon),
        start_round=10_000_000,
        faults="partition-half",
        fault_round_count=100,
    )
    result = run_simulation(settings)
    assert result.violations == []
    assert result.count_recovery_rounds() <= 250


def test_result_depends_on_the_seed_and_not_on_the_worker_count():
    def run_seed(seed, worker_count):
        fields = {"scenario": "random", "fault_round_count": 100, "worker_count": worker_count}
        with start_simulation(7, seed=seed, **fields) as simulation:
            simulation.run_rounds(120)
            return simulation.get_reports()

    assert run_seed(3, 1) == run_seed(3, 3) != run_seed(4, 1)


def test_failure_prints_a_command_that_replays_it(monkeypatch):
    publish_snapshot = SnapshotPublisher.publish_snapshot

    def wrap_round(publisher, round_number, *arguments):
        publish_snapshot(publisher, round_number % 40, *arguments)

    monkeypatch.setattr(SnapshotPublisher, "publish_snapshot", wrap_round)
    first = CliRunner().invoke(root_command, [*SMALL_RUN, "--rounds", "60", "--seed", "17"])
    assert first.exit_code == 1
    assert "seed 17 failed" in first.stderr
    assert "the snapshot round fell" in first.stderr
    assert json.loads(first.stdout)["violations"] > 0

    arguments = shlex.split(first.stderr.partition("replay: meshwell ")[2])
    second = CliRunner().invoke(root_command, [*arguments, "--json"])
    assert (second.stdout, second.stderr) == (first.stdout, first.stderr)


def test_json_has_the_accuracy_keys_on_the_standard_workload():
    result = CliRunner().invoke(root_command, ["simulate", "--members=8", "--rounds=150", "--json"])
    summary = json.loads(result.stdout)
    assert (result.exit_code, summary["violations"]) == (0, 0)
    assert all(isinstance(summary[key], float) for key in Accuracy.__struct_fields__)
    assert 0 < summary["gain_share_p1"] <= summary["gain_share_median"] < 1
    assert summary["gain_share_min"] < summary["gain_share_p1"]
    assert summary["shared_row_share"] > 0.97


def test_the_lowest_gain_share_shows_a_disturbance_that_has_passed(monkeypatch):
    get_snapshot = Learner.get_snapshot

    def damage_snapshot(learner):
        snapshot = get_snapshot(learner)
        if learner.get_status().member_id == "member-0001" and 45 < learner.schedule_round < 55:
            snapshot.parameters[0] += 3
        return snapshot

    monkeypatch.setattr(Learner, "get_snapshot", damage_snapshot)
    result = run_simulation(SimulationSettings(4, 150))
    gain_share, round_index = result.find_lowest_gain_share()
    assert gain_share < -1 < 0 < result.accuracy.gain_share_p1
    assert round_index == 50


def test_attack_is_compared_with_the_same_run_without_attackers():
    arguments = [*SMALL_RUN, "--members=8", "--rounds=60", "--attackers=2", "--attack=targeted"]
    summary = json.loads(CliRunner().invoke(root_command, arguments).stdout)
    assert (summary["attackers"], summary["violations"]) == (2, 0)
    assert summary["target_weight_shift"] < 0


def test_textbook_rule_runs_on_repaired_rings():
    rings = np.array([[0, 1, 2, 3, 4], [0, 2, 4, 1, 3]])
    faults = create_partition([[0], [1, 3], [2, 4]], 0, 1, is_one_way=True)
    assert create_adjacency(rings, [])[0].tolist() == [1, 2, 4, 3]
    assert create_adjacency(rings, faults).tolist() == [[slot] * 4 for slot in (-1, 3, 4, 1, 2)]

    arguments = [*SMALL_RUN, "--rounds=90", "--algorithm=textbook", "--faults=partition-half"]
    samples = json.loads(CliRunner().invoke(root_command, arguments).stdout)["recovery_samples"]
    assert samples[0]["disagreement_max"] > samples[-1]["disagreement_max"] > 0
