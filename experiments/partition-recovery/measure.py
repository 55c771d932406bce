"""Measure P5 for several fault scenarios that share their baselines and their control run.

Prints one row per scenario, with the figures that `meshwell simulate` gives for the same options.
"""

from dataclasses import replace

import click
from meshwell.consensus import ScheduleSettings

from meshwell.testbed.evaluation import create_evaluator
from meshwell.testbed.simulation import (
    SCENARIOS,
    SimulationSettings,
    create_workload,
    plan_run,
    run_simulation,
)

PARTITIONS = [name for name in SCENARIOS if name.startswith("partition")]


@click.command()
@click.option("--members", "member_count", default=64)
@click.option("--seed", default=0)
@click.option("--fault-start", "fault_start_round", default=300)
@click.option("--fault-rounds", "fault_round_count", default=300)
@click.option("--start-round", default=0)
@click.option("--horizon", "drift_horizon", default=3_000)
@click.option("--algorithm", default="meshwell")
@click.option("--rounds", "round_count", default=1)
@click.option("--workers", "worker_count", default=6)
@click.argument("scenarios", nargs=-1)
def measure_recovery(scenarios, drift_horizon, **options):
    schedule = ScheduleSettings(drift_horizon=drift_horizon or None)
    settings = SimulationSettings(schedule=schedule, **options)
    all_settings = [replace(settings, faults=name) for name in scenarios or PARTITIONS]
    workload = create_workload(settings)
    rounds = {index for item in all_settings for index in plan_run(item).measured_rounds}
    evaluator = create_evaluator(workload, sorted(rounds))
    control = None
    print(
        "scenario, violations, recovery rounds, then disagreement/gain share/control at 0, 250, 500"
    )
    for item in all_settings:
        result = run_simulation(item, workload, evaluator, control=control)
        control = result.control or control
        cells = [
            "/".join(
                "-" if value is None else f"{value:.3f}"
                for value in (s.disagreement_max, s.gain_share_p1, s.control_gain_share_p1)
            )
            for s in result.recovery_samples
            if s.round_count % 250 == 0
        ]
        print(item.faults, result.violation_count, result.recovery_round_count, *cells, flush=True)


if __name__ == "__main__":
    measure_recovery()
