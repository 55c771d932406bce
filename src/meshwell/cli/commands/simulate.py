"""`meshwell simulate`."""

import shlex
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from typing import Any

import click
import msgspec

from meshwell.cli.finite_range import FiniteRange
from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell.learning import ScheduleSettings
from meshwell.testbed.attacks import ATTACK_NAMES, create_adversary, get_target_index
from meshwell.testbed.cores import count_usable_cores
from meshwell.testbed.simulation import (
    ALGORITHMS,
    SCENARIOS,
    WORKLOAD_NAMES,
    SimulationSettings,
    Summary,
    limit_worker_count,
    run_simulation,
    summarize_attack,
    summarize_result,
)
from meshwell.testbed.workload import STANDARD_SCHEDULE

POSITIVE = click.IntRange(min=1)
NON_NEGATIVE = click.IntRange(min=0)


@click.command()
@click.option(
    "--members",
    "member_count",
    type=click.IntRange(2, 4_096),
    default=64,
    help="The number of learners.",
)
@click.option(
    "--rounds",
    "round_count",
    type=POSITIVE,
    default=3_000,
    help="Extended to 500 rounds after the last fault.",
)
@click.option(
    "--seed", type=NON_NEGATIVE, default=0, help="Determines the rows, the noise and the faults."
)
@click.option("--seed-count", type=POSITIVE, default=1, help="Run this many consecutive seeds.")
@click.option(
    "--faults",
    type=click.Choice(list(SCENARIOS)),
    default="none",
    help="The fault scenario. 'random' overlaps 3 to 10 of the others.",
)
@click.option(
    "--fault-start",
    "fault_start_round",
    type=NON_NEGATIVE,
    help="The round in which the faults start. [default: a third of the run]",
)
@click.option(
    "--fault-rounds",
    "fault_round_count",
    type=POSITIVE,
    help="How long the faults last. [default: 60 s]",
)
@click.option("--attack", type=click.Choice(ATTACK_NAMES), help="What the dishonest members send.")
@click.option(
    "--attackers",
    "attacker_count",
    type=NON_NEGATIVE,
    help="The number of dishonest members. [default: 1 with --attack]",
)
@click.option(
    "--algorithm",
    type=click.Choice(list(ALGORITHMS)),
    default="meshwell",
    help="The textbook baselines have no checkers, and support only partitions.",
)
@click.option(
    "--workload",
    "workload_name",
    type=click.Choice(WORKLOAD_NAMES),
    default="standard",
    help="'small' has 235 parameters, low rates and no accuracy figures.",
)
@click.option(
    "--epsilon",
    "epsilon_caps",
    type=FiniteRange(0.01, 100),
    multiple=True,
    default=[DEFAULT_EPSILON_CAP],
    help="The privacy cap. Repeat it to assign several caps in rotation.",
)
@click.option(
    "--horizon",
    "drift_horizon",
    type=NON_NEGATIVE,
    default=STANDARD_SCHEDULE.drift_horizon,
    help="The drift horizon in rounds, or 0 for none.",
)
@click.option(
    "--round-interval",
    "round_interval_s",
    type=FiniteRange(0.01, 60),
    default=STANDARD_SCHEDULE.round_interval_s,
    help="In seconds.",
)
@click.option(
    "--start-round",
    type=click.IntRange(0, 10**9),
    default=0,
    help="The schedule round at which the learners first start.",
)
@click.option("--ticks-per-round", type=POSITIVE, default=1, help="A message takes one tick.")
@click.option(
    "--workers",
    "worker_count",
    type=POSITIVE,
    help="Processes. The result does not depend on it. [default: the usable cores]",
)
@click.option("--json", "is_json", is_flag=True, help="Print one JSON object per seed.")
def command(
    seed_count: int,
    attack: str | None,
    attacker_count: int | None,
    drift_horizon: int,
    round_interval_s: float,
    worker_count: int | None,
    is_json: bool,
    **options: Any,
) -> None:
    """Run the real learners on a seeded clock, network and disk, and check every promise.

    Exits with status 1 on a violation, and prints the command that replays it.
    """
    schedule = ScheduleSettings(
        round_interval_s=round_interval_s, drift_horizon=drift_horizon or None
    )
    settings = SimulationSettings(schedule=schedule, **options)
    if attacker_count and attack is None:
        raise click.UsageError("--attackers requires --attack")
    run_seed = partial(_run_seed, attack, 1 if attacker_count is None else attacker_count)
    has_failed = False
    for summary in _run_seeds(run_seed, settings, seed_count, worker_count or count_usable_cores()):
        click.echo(msgspec.json.encode(summary) if is_json else _format_summary(summary))
        if summary["violations"]:
            has_failed = True
            click.echo(_format_failure(summary), err=True)
    sys.exit(int(has_failed))


def _run_seeds(
    run_seed: Callable[[SimulationSettings], Summary],
    settings: SimulationSettings,
    seed_count: int,
    worker_count: int,
) -> Iterator[Summary]:
    if seed_count == 1:
        shard_count = limit_worker_count(worker_count, settings.member_count)
        yield run_seed(replace(settings, worker_count=shard_count))
        return
    seeds = range(settings.seed, settings.seed + seed_count)
    with ProcessPoolExecutor(min(worker_count, seed_count)) as pool:
        yield from pool.map(run_seed, (replace(settings, seed=seed) for seed in seeds))


def _run_seed(attack: str | None, attacker_count: int, settings: SimulationSettings) -> Summary:
    if attack is None or attacker_count == 0:
        return summarize_result(settings, run_simulation(settings))
    adversary = create_adversary(attack, attacker_count, settings.member_count, settings.seed)
    result = run_simulation(settings, adversary=adversary)
    return {
        **summarize_result(settings, result),
        "attack": attack,
        "attackers": attacker_count,
        **summarize_attack(result, get_target_index(settings.features)),
    }


def _format_summary(summary: Summary) -> str:
    return "".join(
        f"{key:<26}{f'{value:.4f}' if isinstance(value, float) else value}\n"
        for key, value in summary.items()
        if isinstance(value, int | float | str)
    )


def _format_failure(summary: Summary) -> str:
    context = click.get_current_context()
    values = {**context.params, "seed": summary["seed"]}
    words = ["meshwell", "simulate"]
    for option in context.command.params:
        value = values[option.name or ""]
        if value is not None and option.name not in ("seed_count", "worker_count", "is_json"):
            for item in value if option.multiple else [value]:
                words += [option.opts[0], str(item)]
    lines = [f"seed {summary['seed']} failed:", *map(str, summary["first_violations"])]
    return "\n  ".join([*lines, f"replay: {shlex.join(words)}"])
