"""What the studies measure on snapshots."""

from collections.abc import Sequence

import numpy as np

from meshwell.arrays import Float32Array, Float64Array
from meshwell.features import BENCHMARK_FEATURES, RowEncoder
from meshwell_testbed.evaluation import (
    Holdout,
    NonPrivateLearner,
    compute_log_loss,
    create_holdout,
    evaluate_models,
    get_drift_variances,
)
from meshwell_testbed.simulation import Simulation, SimulationError
from meshwell_testbed.workload import StandardWorkload

HOLDOUT_ROW_COUNT = 200_000


def collect_snapshots(
    simulation: Simulation, rounds: Sequence[int], member_count: int | None = None
) -> Float32Array:
    """Run to each of `rounds`, and return by round the first `member_count` members' snapshots."""
    models = []
    for round_number in rounds:
        simulation.run_rounds(round_number - simulation.round_index)
        snapshots = simulation.get_snapshots()[:member_count]
        if not all(snapshots):
            raise SimulationError(f"a member has no snapshot in round {round_number}")
        models.append([snapshot.parameters.copy() for snapshot in snapshots if snapshot])
    return np.array(models)


def compute_prior_loss(workload: StandardWorkload, holdout: Holdout) -> float:
    """Return the log loss of predicting the workload's nominal fraud rate for every row."""
    logit = np.log(workload.fraud_rate / (1 - workload.fraud_rate))
    return compute_log_loss(np.array([logit]), holdout.targets)


def compute_true_shares(
    workload: StandardWorkload, rounds: Sequence[int], snapshots: Float32Array
) -> Float64Array:
    """Return, by round and member, gains from 0 (the base rate) to 1 (the true probabilities)."""
    shares = []
    for round_number, models in zip(rounds, snapshots, strict=True):
        holdout = create_holdout(workload, round_number, HOLDOUT_ROW_COUNT)
        truth = np.clip(holdout.targets, 1e-12, 1 - 1e-12)
        true_loss = compute_log_loss(np.log(truth / (1 - truth)), truth)
        prior_loss = compute_prior_loss(workload, holdout)
        shares.append((prior_loss - evaluate_models(models, holdout)[0]) / (prior_loss - true_loss))
    return np.array(shares)


def train_alone(workload: StandardWorkload, member: int, rounds: Sequence[int]) -> Float64Array:
    """Return the member's models without noise or neighbors, by round and drift variance."""
    encoder = RowEncoder(BENCHMARK_FEATURES)
    parameter_count = BENCHMARK_FEATURES.parameter_count
    learners = [
        NonPrivateLearner(parameter_count, variance, workload.fraud_rate)
        for variance in get_drift_variances(workload)
    ]
    models = []
    for start, end in zip([0, *rounds], rounds, strict=False):
        for round_index in range(start, end):
            batch = workload.encode_member_round(member, round_index, encoder)
            for learner in learners:
                learner.train_batch(batch.indexes, batch.labels)
        models.append(np.array([learner.parameters for learner in learners]))
    return np.array(models)
