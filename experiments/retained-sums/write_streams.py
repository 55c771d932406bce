"""Cache a benchmark's rows for surrogate.py, with legitimate rows thinned and reweighted.

Usage: python write_streams.py OUTPUT_DIRECTORY standard:600:3 card-testing:600:4 ...
"""

import multiprocessing
import os
import sys
from pathlib import Path

import numba
import numpy as np

from meshwell.features import BENCHMARK_FEATURES, RowEncoder
from meshwell_testbed.evaluation.accuracy import create_holdout
from meshwell_testbed.evaluation.baselines import DRIFT_VARIANCES, NonPrivateLearner
from meshwell_testbed.workload import create_workload
from meshwell_testbed.workload.standard import _draw_round

EVALUATION_ROUNDS = (300, 1_000, *range(1_800, 3_001, 100))
KEPT_ROW_COUNT, MAX_EXACT_WEIGHT = 1_200, 1.3  # per round, besides the risky ones


@numba.njit
def count_rows(counts, indexes, owners, is_counted):
    for row in np.flatnonzero(is_counted):
        for index in indexes[row]:
            counts[owners[row], index] += 1


def write_stream(argument):
    name, member_count, seed = argument.split(":")
    workload = create_workload(name, int(member_count) or None, int(seed))
    encoder, members = RowEncoder(BENCHMARK_FEATURES), np.arange(workload.member_count)
    counts = np.zeros((len(members), BENCHMARK_FEATURES.parameter_count + 1), np.int32)
    learners = [
        NonPrivateLearner(counts.shape[1] - 1, item, workload.fraud_rate)
        for item in DRIFT_VARIANCES
    ]
    batches, volumes, holdouts, models, counted_rows = [], [], [], [], 0
    for number in range(3_003):
        rng, (key, row_counts) = np.random.default_rng([7, number]), _draw_round(workload, number)
        if number in EVALUATION_ROUNDS:
            holdout = create_holdout(workload, number, 1_200_000)
            masses = 1 + holdout.targets / holdout.targets.mean()
            kept = (np.arange(120_000) + 0.5) / 120_000 * masses.sum()
            kept = masses.cumsum().searchsorted(kept)
            holdouts.append((holdout.indexes[kept], holdout.targets[kept], 2 / masses[kept]))
            models.append([learner.parameters.copy() for learner in learners])
        rows = workload._generate_rows(members, row_counts, 0.2 * number, key)
        batch, owners = encoder.encode_columns(rows), np.repeat(members, row_counts)
        for learner in learners:
            learner.train_batch(batch.indexes, batch.labels)
        keep = np.minimum(
            1, 8 * rows["true_probability"] ** 1.25 + KEPT_ROW_COUNT / max(1, len(owners))
        )
        keep[(batch.labels == 1) | (keep > 0.4)] = 1
        if number % 4 == 0 or len(owners) < 50_000:
            count_rows(counts, batch.indexes, owners, keep < 1 / MAX_EXACT_WEIGHT)
            counted_rows += row_counts
        kept = np.flatnonzero(rng.random(len(keep), np.float32) < keep)
        batches.append(
            (
                batch.indexes[kept],
                batch.labels[kept],
                np.float32(1 / keep[kept]),
                np.int16(owners[kept]),
            )
        )
        volumes.append(row_counts)
    arrays = dict(
        zip(
            ("indexes", "labels", "weights", "owners"),
            map(np.concatenate, zip(*batches, strict=False)),
            strict=False,
        )
    )
    arrays |= {
        "offsets": np.cumsum([0] + [len(batch[1]) for batch in batches])[::7],
        "shares": np.ascontiguousarray(
            (counts / np.maximum(1, counted_rows)[:, None]).T, np.float32
        ),
        "volumes": np.cumsum([0 * members, *volumes], 0)[::7].astype(np.float32),
        "declared_rates": workload.declared_rates,
        "base_rate": workload.declared_base_rate,
        "holdout_indexes": np.stack([item[0] for item in holdouts]),
        "holdout_targets": np.float32([item[1] for item in holdouts]),
        "holdout_weights": np.float32([item[2] for item in holdouts]),
        "pooled_models": np.float32(models),
    }
    directory = Path(sys.argv[1], argument.replace(":", "-"))
    directory.mkdir(parents=True, exist_ok=True)
    for name, values in arrays.items():
        np.save(directory / name, values)


if __name__ == "__main__":
    with multiprocessing.Pool(int(os.environ.get("WORKER_COUNT", 3))) as pool:
        pool.map(write_stream, sys.argv[2:], 1)
