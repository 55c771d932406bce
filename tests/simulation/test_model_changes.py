"""A running alliance changes its model at a stated time."""

import numpy as np
import pytest
from msgspec.structs import replace

from meshwell.config.model_changes import check_model_succession, plan_change
from meshwell.features import RowEncoder
from meshwell_testbed.evaluation.measures import compute_log_loss
from meshwell_testbed.faults import Crash
from meshwell_testbed.simulation import Simulation, SimulationSettings
from meshwell_testbed.workload import STANDARD_SCHEDULE
from tests.simulation.support import get_violations

MEMBER_COUNT, START_ROUND = 8, 700


def create_settings(**fields):
    return SimulationSettings(MEMBER_COUNT, workload_name="small-dense", has_refits=False, **fields)


def install_version(machine, alliance, slots):
    if machine.slot in slots:
        machine.alliance = alliance
        machine.apply_settings(machine.learner_settings)


def apply_change(simulation, features=None, label_delay_s=None, slots=range(MEMBER_COUNT)):
    start_time_s = simulation.settings.origin_s + START_ROUND * STANDARD_SCHEDULE.round_interval_s
    base = simulation.alliance
    alliance = replace(base, **plan_change(base, start_time_s, features, label_delay_s))
    check_model_succession(base, alliance)
    simulation.call_machines(install_version, alliance, slots)
    return alliance


def score_holdout(machine, columns, use_snapshot):
    learner = machine.get_learner()
    indexes = RowEncoder(learner._spec).encode_columns(columns, None).indexes
    return learner.score_rows(indexes, use_snapshot)


def measure_snapshots(simulation, missing_column=None, use_snapshot=True):
    """Return each member's gain share, and its mean score over the true rate."""
    columns = simulation.workload.generate_holdout(0.0, 5_000, np.random.default_rng(0))
    if missing_column:
        columns[missing_column] = [None] * 5_000
    targets, scores = (
        columns["true_probability"],
        simulation.call_machines(score_holdout, columns, use_snapshot),
    )
    base_loss, true_loss, *losses = (
        compute_log_loss(np.log(rates / (1 - rates)), targets)
        for rates in (targets.mean(keepdims=True), targets, *scores)
    )
    return (base_loss - np.array(losses)) / (base_loss - true_loss), np.mean(
        scores, 1
    ) / targets.mean()


@pytest.mark.parametrize("applied_count", [2, MEMBER_COUNT])
@pytest.mark.parametrize("label_delay_s", [0.0, 10.0])
def test_retired_column_is_not_needed_and_the_other_weights_remain(applied_count, label_delay_s):
    crash = Crash(members=[0], start_round=START_ROUND + 100, duration_rounds=2)
    with Simulation(create_settings(label_delay_s=label_delay_s), faults=[crash]) as simulation:
        features = simulation.alliance.features
        simulation.run_rounds(START_ROUND - 100)
        features = replace(features, fields=features.fields[1:])
        apply_change(simulation, features, slots=range(applied_count))
        simulation.run_rounds(100)
        assert measure_snapshots(simulation)[0].min() > 0.35
        simulation.run_rounds(250)
        for missing_column in None, "entry_mode":
            shares, ratios = (
                x[:applied_count] for x in measure_snapshots(simulation, missing_column)
            )
            assert 0.1 < shares.min() <= shares.max() < 0.2
            assert ratios == pytest.approx(1, abs=0.2)
        assert get_violations(simulation) == []


class ShortDelaySettings(SimulationSettings):
    def create_schedule(self, declared_base_rate):
        return replace(super().create_schedule(declared_base_rate), label_delay_s=10.0)


def test_corrected_label_delay_corrects_the_scores_from_its_start():
    settings = ShortDelaySettings(**vars(create_settings(label_delay_s=100.0)))
    with Simulation(settings) as simulation:
        simulation.run_rounds(START_ROUND - 100)
        apply_change(simulation, label_delay_s=100.0)
        simulation.run_rounds(100)
        assert measure_snapshots(simulation)[1].max() < 0.6
        simulation.run_rounds(50)
        assert measure_snapshots(simulation)[1] == pytest.approx(1, abs=0.2)
        assert get_violations(simulation) == []
