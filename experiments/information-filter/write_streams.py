"""Cache workloads for the surrogate, with legitimate rows thinned and reweighted.

Usage: python write_streams.py OUTPUT_DIRECTORY standard:600:3 uneven:600:3 family:0:100 ...
"""

import multiprocessing
import sys
from pathlib import Path

import numba
import numpy as np

from meshwell.features import DEFAULT_FEATURE_SPEC, RowEncoder
from meshwell.testbed.evaluation.accuracy import create_holdout
from meshwell.testbed.evaluation.baselines import train_baselines
from meshwell.testbed.evaluation.measures import compute_base_loss, evaluate_models
from meshwell.testbed.workload import create_workload

CYCLE_ROUND_COUNT, CYCLE_COUNT = 7, 429
EVALUATION_CYCLES = (3, 6, 12, 20, 39, 71, 143, 215, 260, 300, 330, 357, 371, 386, 400, 414, 429)
KEPT_ROW_COUNT = 12_000  # per cycle, besides the risky ones


@numba.njit
def count_rows(counts, indexes, owners):
    for row in range(len(owners)):
        for index in indexes[row]:
            counts[owners[row], index] += 1


def write_stream(argument):
    name, member_count, seed = argument.split(":")
    workload = create_workload(name, int(member_count) or None, int(seed))
    encoder, members = RowEncoder(DEFAULT_FEATURE_SPEC), np.arange(workload.member_count)
    counts = np.zeros((len(members), DEFAULT_FEATURE_SPEC.parameter_count), np.int32)
    cycles, volumes = [], []
    for cycle in range(CYCLE_COUNT):
        rng, cycle_s = np.random.default_rng([7, cycle]), 0.2 * CYCLE_ROUND_COUNT
        time_s = (cycle + 0.5) * cycle_s
        row_counts = rng.poisson(workload.get_rates(time_s) * cycle_s)
        rows = workload._generate_rows(members, row_counts, time_s, int(rng.integers(2**62)))
        batch, owners = encoder.encode_columns(rows), np.repeat(members, row_counts)
        count_rows(counts, batch.indexes, owners)
        keep = np.minimum(1, 8 * rows["true_probability"] + KEPT_ROW_COUNT / max(1, len(owners)))
        keep[batch.labels == 1] = 1
        kept = np.flatnonzero(rng.random(len(keep)) < keep)
        weights = (1 / keep[kept]).astype(np.float32)
        cycles.append((batch.indexes[kept], batch.labels[kept], weights, np.int16(owners[kept])))
        volumes.append(row_counts)
    names = ("indexes", "labels", "weights", "owners")
    arrays = {name: np.concatenate([cycle[k] for cycle in cycles]) for k, name in enumerate(names)}
    rounds = [CYCLE_ROUND_COUNT * cycle for cycle in EVALUATION_CYCLES]
    holdouts = [create_holdout(workload, number, 150_000) for number in rounds]
    baselines = train_baselines(workload, rounds, 2)
    arrays |= {
        "offsets": np.cumsum([0] + [len(cycle[1]) for cycle in cycles]),
        "shares": np.ascontiguousarray((counts / np.maximum(1, counts[:, :1])).T, np.float32),
        "volumes": np.cumsum([0 * members, *volumes], 0).astype(np.float32),
        "declared_rates": workload.declared_rates,
        "base_rate": workload.declared_base_rate,
        "holdout_indexes": np.stack([holdout.indexes for holdout in holdouts]),
        "holdout_targets": np.float32([holdout.targets for holdout in holdouts]),
        "base_losses": [compute_base_loss(holdout.targets) for holdout in holdouts],
        "pooled_losses": [
            evaluate_models(baselines[number].pooled, holdout, 1)[0].min()
            for number, holdout in zip(rounds, holdouts, strict=True)
        ],
    }
    directory = Path(sys.argv[1], argument.replace(":", "-"))
    directory.mkdir(parents=True, exist_ok=True)
    for name, values in arrays.items():
        np.save(directory / name, values)


if __name__ == "__main__":
    with multiprocessing.Pool(min(14, multiprocessing.cpu_count())) as pool:
        pool.map(write_stream, sys.argv[2:], 1)
