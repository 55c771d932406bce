"""Measure attacks against one shared control, for the table in docs/concepts/dishonest-members.md.

`meshwell simulate --attack` measures one attack, and runs a control of its own each time.
"""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from unittest import mock

import click
import numpy as np

from meshwell.learning import limits
from meshwell_testbed.attacks import ATTACK_NAMES, create_adversary, get_target_index
from meshwell_testbed.cores import count_usable_cores
from meshwell_testbed.evaluation import create_evaluator
from meshwell_testbed.simulation import SimulationSettings, run_simulation, summarize_attack
from meshwell_testbed.simulation.runner import SimulationResult, plan_run
from meshwell_testbed.workload import StandardWorkload

CONTROL, UNLIMITED = "none", "unlimited"
DEFAULT_CASES = (UNLIMITED, *(f"{name}:{count}" for name in ATTACK_NAMES for count in (1, 6)))
UNREACHABLE_LIMITS = dict.fromkeys(
    ("RANGE_FACTOR", "AVERAGE_ENERGY_FACTOR", "MAX_LONG_FLOW_DEVIATIONS", "MEAN_SQUARE_FACTOR"), 1e6
) | {"MAX_SHARE_FACTOR": 1e6, "MAX_SCORE_DEVIATIONS": 1e6}
COLUMNS = (
    *("Case", "Gain share, worst 1%", "Median", "Cost", "Target shift", "Spend difference"),
    *("Attackers' links reported", "Honest links reported", "Violations"),
)


def run_case(settings, evaluator, case):
    name, _, count = case.partition(":")
    adversary = None
    if count:
        adversary = create_adversary(name, int(count), settings.member_count, settings.seed)
    patch = mock.patch.multiple(limits, **UNREACHABLE_LIMITS)
    with patch if name == UNLIMITED else nullcontext():
        # The empty control stands in for the shared one, which runs at the same time.
        result = run_simulation(
            settings, evaluator.workload, evaluator, adversary, SimulationResult(0)
        )
    return result, int(count or 0)


def format_row(case, result, attacker_count, target_index):
    summary = summarize_attack(result, target_index)
    reported = {True: [], False: []}  # by whether the link is from an attacker
    spend_differences = []
    for slot, status in result.final_statuses.items():
        control_status = result.control.final_statuses[slot]
        spend_differences.append(abs(status.epsilon_spent - control_status.epsilon_spent))
        for neighbor in status.neighbors:
            reported[neighbor.slot < attacker_count].append(neighbor.is_limited)
    return (
        case,
        f"{result.accuracy.gain_share_p1:.4f}",
        f"{result.accuracy.gain_share_median:.4f}",
        f"{summary['gain_share_cost']:.4f}",
        f"{summary['target_weight_shift']:.2f}",
        f"{max(spend_differences):.1g}",
        *(f"{sum(flags)} of {len(flags)}" for flags in reported.values()),
        str(len(result.violations)),
    )


@click.command()
@click.option("--members", "member_count", default=600)
@click.option("--rounds", "round_count", default=3_000)
@click.option("--seed", default=0)
@click.option("--workers", "worker_count", default=1, help="Processes per case.")
@click.option("--declared-factor", type=float, help="Slot 0 declares this times the median rate.")
@click.argument("cases", nargs=-1)
def measure_attacks(member_count, round_count, seed, worker_count, declared_factor, cases):
    """Each case is ATTACK:COUNT, or "unlimited" for no attacker and the widest limits.

    Cases run in parallel on the usable cores. At 600 members each needs about 5 GB.
    """
    settings = SimulationSettings(
        member_count=member_count, round_count=round_count, seed=seed, worker_count=worker_count
    )
    workload = StandardWorkload(member_count, seed)
    if declared_factor is not None:
        workload.declared_rates = workload.rates.copy()
        workload.declared_rates[0] = declared_factor * np.median(workload.rates)
    evaluator = create_evaluator(workload, plan_run(settings).measured_rounds)
    cases, control = (CONTROL, *(cases or DEFAULT_CASES)), None
    click.echo(f"| {' | '.join(COLUMNS)} |")
    process_count = max(1, count_usable_cores() // worker_count)
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("fork")) as executor:
        results = executor.map(partial(run_case, settings, evaluator), cases)
        for case, (result, attacker_count) in zip(cases, results, strict=True):
            result.control = control = control or result
            row = format_row(case, result, attacker_count, get_target_index(settings.features))
            click.echo(f"| {' | '.join(row)} |")


if __name__ == "__main__":
    measure_attacks()
