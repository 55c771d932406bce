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

from meshwell.cli.options import FiniteRange
from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell_testbed.attacks import ATTACK_NAMES, create_adversary, get_target_index
from meshwell_testbed.commands.job_options import create_job_options, resolve_job_options
from meshwell_testbed.cores import count_usable_cores
from meshwell_testbed.scenarios import SCENARIO_ALIASES, SCENARIOS
from meshwell_testbed.simulation import (
    ALGORITHMS,
    WORKLOAD_NAMES,
    SimulationSettings,
    Summary,
    limit_worker_count,
    run_simulation,
    summarize_attack,
    summarize_result,
)
from meshwell_testbed.workload import STANDARD_SCHEDULE

POSITIVE = click.IntRange(min=1)
NON_NEGATIVE = click.IntRange(min=0)
UNREPLAYED_OPTIONS = ("seed_count", "worker_count", "is_json")


@click.command()
@create_job_options(WORKLOAD_NAMES, SimulationSettings.member_count)
@click.option("--seed-count", type=POSITIVE, default=1, help="Run this many consecutive seeds.")
@click.option(
    "--faults",
    type=click.Choice([*SCENARIOS, *SCENARIO_ALIASES]),
    default="none",
    help="The fault scenario. 'random' overlaps 3 to 10 of the others.",
)
@click.option(
    "--recovery-rounds",
    "max_recovery_rounds",
    type=POSITIVE,
    default=SimulationSettings.max_recovery_rounds,
    help="The network must recover this soon after the last fault. The run is extended to then.",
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
    "--epsilon",
    "epsilon_caps",
    type=FiniteRange(0.01, 100),
    multiple=True,
    default=[DEFAULT_EPSILON_CAP],
    help="The privacy cap. Repeat it to assign several caps in rotation.",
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
    worker_count: int | None,
    is_json: bool,
    **options: Any,
) -> None:
    """Run the real learners on a seeded clock, network and disk, and check every promise.

    The workload 'small' has 235 parameters, low rates and no accuracy figures.

    Exits with status 1 on a violation, and prints the command that replays it.
    """
    runs = [
        SimulationSettings(
            **resolve_job_options(options | {"seed": seed}, SimulationSettings.member_count)
        )
        for seed in range(options["seed"], options["seed"] + seed_count)
    ]
    if attacker_count and attack is None:
        raise click.UsageError("--attackers requires --attack")
    run_seed = partial(_run_seed, attack, 1 if attacker_count is None else attacker_count)
    failed_count = 0
    for summary in _run_seeds(run_seed, runs, worker_count or count_usable_cores()):
        click.echo(msgspec.json.encode(summary) if is_json else _format_summary(summary))
        if summary["violations"]:
            failed_count += 1
            click.echo(_format_failure(summary), err=True)
    if seed_count > 1:
        click.echo(f"{failed_count} of {seed_count} seeds had a violation", err=True)
    sys.exit(int(failed_count > 0))


def _run_seeds(
    run_seed: Callable[[SimulationSettings], Summary],
    runs: list[SimulationSettings],
    worker_count: int,
) -> Iterator[Summary]:
    if len(runs) == 1:
        shard_count = limit_worker_count(worker_count, runs[0].member_count)
        yield run_seed(replace(runs[0], worker_count=shard_count))
        return
    with ProcessPoolExecutor(min(worker_count, len(runs))) as pool:
        yield from pool.map(run_seed, runs)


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
        if value is None or value is False or option.name in UNREPLAYED_OPTIONS:
            continue
        for item in value if option.multiple else [value]:
            words += option.opts[:1] if item is True else [option.opts[0], str(item)]
    lines = [f"seed {summary['seed']} failed:", *map(str, summary["first_violations"])]
    return "\n  ".join([*lines, f"replay: {shlex.join(words)}"])
