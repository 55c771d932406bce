"""Replays a labelled file through simulated learners and the baselines.

The last fifth of the file is the test period. Every model scores each block of it before training
on that block, as it would in production.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from meshwell.arrays import Float64Array
from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell.errors import MeshwellError
from meshwell.features import MAX_ROW_COUNT, EncodedBatch, FeatureSpec
from meshwell.learning import ScheduleSettings
from meshwell.testbed.backtest.split import SplitFile
from meshwell.testbed.cores import count_usable_cores
from meshwell.testbed.evaluation import (
    DRIFT_VARIANCES,
    NonPrivateLearner,
    compute_log_loss,
    compute_logits,
)
from meshwell.testbed.simulation import Simulation, SimulationSettings, limit_worker_count

TEST_FRACTION = 0.2
TEST_BLOCK_COUNT = 20
MIN_CLASS_ROW_COUNT = 5
# Each baseline is reported at the best of these on the test period, which favors it.
BASELINE_DRIFT_VARIANCES = (0.0, *DRIFT_VARIANCES, 1e-3)


class BacktestError(MeshwellError):
    """The file cannot support a backtest."""


@dataclass(frozen=True)
class BacktestSettings:
    member_count: int
    round_count: int = 1_000
    epsilon: float = DEFAULT_EPSILON_CAP
    seed: int = 0
    is_shuffled: bool = False


@dataclass(frozen=True)
class Predictions:
    """Logits by model name, and labels, for the rows of the test period in time order."""

    logits: dict[str, Float64Array]
    labels: Float64Array


def run_backtest(
    batch: EncodedBatch,
    features: FeatureSpec,
    settings: BacktestSettings,
    on_round: Callable[[], None] = lambda: None,
) -> Predictions:
    min_round_count = -(-batch.row_count // (settings.member_count * MAX_ROW_COUNT))
    if settings.round_count < min_round_count:
        raise BacktestError(
            f"a member ingests at most {MAX_ROW_COUNT} rows per round; for {batch.row_count} rows "
            f"and {settings.member_count} members, --rounds must be at least {min_round_count}"
        )
    rng = np.random.default_rng(settings.seed)
    if settings.is_shuffled:
        order = rng.permutation(batch.row_count)
        batch = EncodedBatch(batch.indexes[order], batch.labels[order])
    split = SplitFile(batch, settings.member_count, settings.round_count, rng)
    test_round = round(settings.round_count * (1 - TEST_FRACTION))
    # The first round of each test block, and the end of the last block.
    bounds = (
        np.linspace(test_round, settings.round_count, TEST_BLOCK_COUNT + 1).astype(int).tolist()
    )
    training_labels, labels = np.split(
        split.batch.labels, [split.get_row_range(0, test_round).stop]
    )
    _check_labels("first 80%", training_labels.sum(), len(training_labels))
    _check_labels("last 20%", labels.sum(), len(labels))
    base_rate, targets = float(training_labels.mean()), labels.astype(np.float64)

    def predict_baseline(member_indexes: Sequence[int | None]) -> Float64Array:
        candidates = [np.empty(split.batch.row_count) for _ in BASELINE_DRIFT_VARIANCES]
        for logits, variance in zip(candidates, BASELINE_DRIFT_VARIANCES, strict=True):
            for member_index in member_indexes:
                learner = NonPrivateLearner(features.parameter_count, variance, base_rate)
                _predict_with_baseline(learner, split, member_index, bounds, logits)
        test_logits = (logits[len(training_labels) :] for logits in candidates)
        return min(test_logits, key=lambda logits: compute_log_loss(logits, targets))

    schedule = ScheduleSettings(drift_horizon=settings.round_count, base_rate=base_rate)
    snapshot, local = _predict_with_learners(split, features, schedule, settings, bounds, on_round)
    logits = {
        "base rate": np.full(len(labels), _convert_to_logits(np.array(base_rate))),
        "alone": predict_baseline(range(settings.member_count)),
        "snapshot": snapshot[len(training_labels) :],
        "local model": local[len(training_labels) :],
        "pooled": predict_baseline([None]),
    }
    return Predictions(logits, targets)


def _check_labels(part_name: str, fraud_count: int, row_count: int) -> None:
    if min(fraud_count, row_count - fraud_count) < MIN_CLASS_ROW_COUNT:
        raise BacktestError(
            f"the {part_name} of the file has {row_count} rows, {fraud_count} of them fraud, and "
            f"needs at least {MIN_CLASS_ROW_COUNT} rows of each label; use a longer file, or "
            "--shuffle if the file is sorted by label"
        )


def _convert_to_logits(probabilities: Float64Array) -> Float64Array:
    logits: Float64Array = np.log(probabilities) - np.log1p(-probabilities)
    return logits


def _predict_with_baseline(
    learner: NonPrivateLearner,
    split: SplitFile,
    member_index: int | None,
    bounds: Sequence[int],
    logits: Float64Array,
) -> None:
    """Fill `logits` at the member's test rows, or with None at all test rows."""
    for trained_round, (start_round, end_round) in zip(
        [0, *bounds], pairwise(bounds), strict=False
    ):
        for round_number in range(trained_round, start_round):
            batch = split.get_rows(round_number, member_index)
            learner.train(batch.indexes, batch.labels)
        block = split.get_row_range(start_round, end_round)
        rows = np.arange(block.start, block.stop)
        if member_index is not None:
            rows = rows[split.row_members[block] == member_index]
        logits[rows] = compute_logits(learner.parameters, split.batch.indexes[rows])


def _predict_with_learners(
    split: SplitFile,
    features: FeatureSpec,
    schedule: ScheduleSettings,
    settings: BacktestSettings,
    bounds: Sequence[int],
    on_round: Callable[[], None],
) -> tuple[Float64Array, Float64Array]:
    """Return the snapshot's and the local model's logits, each from the member that has the row."""
    simulation_settings = SimulationSettings(
        member_count=split.member_count,
        round_count=split.round_count,
        seed=settings.seed,
        epsilon_caps=(settings.epsilon,),
        schedule=schedule,
        custom_features=features,
        worker_count=limit_worker_count(count_usable_cores(), split.member_count),
    )
    snapshot_logits, local_logits = np.empty((2, split.batch.row_count))
    with Simulation(simulation_settings, split) as simulation:
        for start_round, end_round in pairwise(bounds):
            while simulation.round_index < start_round:
                simulation.run_rounds(1)
                on_round()
            block = split.get_row_range(start_round, end_round)
            member_rows = [
                block.start + np.flatnonzero(split.row_members[block] == member_index)
                for member_index in range(split.member_count)
            ]
            member_indexes = [split.batch.indexes[rows] for rows in member_rows]
            for logits, use_snapshot in ((snapshot_logits, True), (local_logits, False)):
                probabilities = np.concatenate(simulation.score_rows(member_indexes, use_snapshot))
                logits[np.concatenate(member_rows)] = _convert_to_logits(probabilities)
        for report in simulation.get_reports():
            if report.violations:
                raise BacktestError(f"a simulated learner failed: {report.violations[0]}")
    return snapshot_logits, local_logits
