"""Random faults on a feed, network and size that also vary with the seed.

Run many seeds with `python -m tests.simulation.random_seeds --seed-count 10000`.
"""

import re
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from unittest.mock import patch

import click

from meshwell.privacy import id_memory, row_buffer
from meshwell.storage import transaction_store
from meshwell_testbed.assessment import RECOVERY_ROUNDS
from meshwell_testbed.checker import Violation
from meshwell_testbed.cores import count_usable_cores
from meshwell_testbed.faults import get_heal_round
from meshwell_testbed.simulation import SimulationSettings, run_simulation


def create_settings(seed):
    """Every run lasts 500 rounds past its last fault. The sparse workload has 150 to recover."""
    is_dense = seed // 4 % 3 > 0
    settings = SimulationSettings(
        member_count=[4, 5, 6, 6, 9][seed % 5],
        seed=seed,
        workload_name="small-dense" if is_dense else "small",
        share_delay_s=[None, 4.0][seed // 2 % 2],
        label_delay_s=[0.0, 2.0][seed % 2],
        faults="random",
        fault_round_count=300,
        max_recovery_rounds=RECOVERY_ROUNDS if is_dense else 150,
        ticks_per_round=[1, 1, 3][seed % 3],
    )
    return replace(settings, round_count=get_heal_round(settings.create_faults()) + RECOVERY_ROUNDS)


def run_seed(seed, faults=None, **changes):
    """The limits are scaled down, so that all stored ids and rows move to segment files."""
    with (
        patch.object(id_memory, "FREEZE_ENTRY_COUNT", 500),
        patch.object(row_buffer, "FLUSH_ROW_COUNT", 200),
        patch.object(transaction_store, "FLUSH_ROW_COUNT", 1_000),
        patch.object(transaction_store, "FAN_IN", 4),
    ):
        return run_simulation(replace(create_settings(seed), **changes), faults=faults)


def summarize_seed(seed):
    start_s = time.process_time()
    try:
        result = run_seed(seed)
    except Exception:  # The other seeds must still run.
        return [Violation("error", 0, None, traceback.format_exc())], Counter(
            seeds=1, failed_seeds=1
        )
    counts = result.event_counts + result.row_counts
    counts.update(seeds=1, failed_seeds=int(bool(result.violations)))
    return result.violations, counts + Counter(cpu_s=time.process_time() - start_s)


def classify_violation(violation):
    return violation.promise + " " + re.sub(r"-?\d[\d.e+-]*", "N", violation.message)[-160:]


@click.command()
@click.option("--seed", "first_seed", default=0)
@click.option("--seed-count", default=1)
@click.option("--workers", "worker_count", default=count_usable_cores())
@click.option("--list-faults", "is_listing_faults", is_flag=True)
def run_seeds(first_seed, seed_count, worker_count, is_listing_faults):
    seeds, totals = range(first_seed, first_seed + seed_count), Counter(failed_seeds=0)
    with ProcessPoolExecutor(min(worker_count, seed_count)) as pool:
        for seed, (violations, counts) in zip(seeds, pool.map(summarize_seed, seeds), strict=True):
            if is_listing_faults:
                faults = sorted(create_settings(seed).create_faults(), key=lambda f: f.start_round)
                print(create_settings(seed), *faults, sep="\n")
            first_by_kind = {classify_violation(item): item for item in reversed(violations)}
            for violation in reversed(first_by_kind.values()):
                print(f"seed {seed}: {violation}", flush=True)
            totals.update(counts)
    print(*(f"{name} {count}" for name, count in sorted(totals.items())), sep="\n")
    sys.exit(totals["failed_seeds"] > 0)


if __name__ == "__main__":
    run_seeds()
