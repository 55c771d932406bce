"""Random faults on a feed, network and size that also vary with the seed.

Run many seeds with `python -m tests.simulation.random_seeds --seed-count 10000`.
"""

import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from unittest.mock import patch

import click

from meshwell.privacy import id_memory, row_buffer
from meshwell.testbed.cores import count_usable_cores
from meshwell.testbed.simulation import SimulationSettings, run_simulation


def create_settings(seed):
    return SimulationSettings(
        member_count=[4, 5, 6, 6, 9][seed % 5],
        round_count=450,
        seed=seed,
        workload_name="small",
        share_delay_s=[None, 4.0][seed // 2 % 2],
        label_delay_s=[0.0, 2.0][seed % 2],
        faults="random",
        max_recovery_rounds=150,
        ticks_per_round=[1, 1, 3][seed % 3],
    )


def run_seed(seed, faults=None):
    """The limits are scaled down, so that ids and waiting rows move to segment files."""
    with (
        patch.object(id_memory, "FREEZE_ENTRY_COUNT", 500),
        patch.object(row_buffer, "FLUSH_ROW_COUNT", 200),
    ):
        return run_simulation(create_settings(seed), faults=faults)


@click.command()
@click.option("--seed", "first_seed", default=0)
@click.option("--seed-count", default=1)
@click.option("--workers", "worker_count", default=count_usable_cores())
def run_seeds(first_seed, seed_count, worker_count):
    seeds, totals = range(first_seed, first_seed + seed_count), Counter(failed_seeds=0)
    with ProcessPoolExecutor(worker_count) as pool:
        for seed, result in zip(seeds, pool.map(run_seed, seeds), strict=True):
            for violation in result.violations[:3]:
                print(f"seed {seed}: {violation}", flush=True)
            totals.update(result.event_counts + result.row_counts)
            totals.update(seeds=1, failed_seeds=bool(result.violations))
    print(*(f"{name} {count}" for name, count in sorted(totals.items())), sep="\n")
    sys.exit(totals["failed_seeds"] > 0)


if __name__ == "__main__":
    run_seeds()
