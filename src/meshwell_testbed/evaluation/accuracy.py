"""Gain share: (base loss - loss) / (base loss - pooled loss), on fresh held-out rows."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np

from meshwell.arrays import Float64Array
from meshwell.features import BENCHMARK_FEATURES, FeatureSpec, RowEncoder, compute_probabilities
from meshwell_testbed.evaluation.baselines import BaselineModels, train_baselines
from meshwell_testbed.evaluation.measures import (
    Holdout,
    Models,
    compute_base_loss,
    compute_logits,
    compute_ranking_quality,
    evaluate_models,
)
from meshwell_testbed.workload import Columns, StandardWorkload

HOLDOUT_ROW_COUNT = 400_000


class ModelMeasures(NamedTuple):
    """The lists have one element per model. The rest belong to the model with the median loss."""

    losses: list[float]
    disagreements: list[float]
    average_precision: float
    recall_at_alert_rate: float
    calibration: float  # the mean score over the true fraud rate


@dataclass(frozen=True)
class RoundEvaluation:
    """`ModelMeasures` and the baselines' losses, which have one element per drift variance."""

    round: int
    losses: Float64Array
    disagreements: Float64Array
    base_loss: float
    declared_loss: float  # of the constant at the declared base rate
    pooled_losses: Float64Array
    alone_losses: Float64Array
    largest_alone_losses: Float64Array
    average_precision: float
    recall_at_alert_rate: float
    calibration: float


class Accuracy(msgspec.Struct, frozen=True):
    """Averages over the evaluated rounds. `gain_share_alone` is the median member's."""

    gain_share_p1: float
    gain_share_median: float
    gain_share_alone: float
    gain_share_largest_alone: float
    disagreement_max: float
    average_precision: float
    recall_at_alert_rate: float
    calibration: float
    base_loss: float
    pooled_loss: float


def get_evaluation_rounds(round_count: int) -> tuple[int, ...]:
    """Return up to six evenly spaced rounds that span the last sixth of a run."""
    return tuple(sorted({round_count - index * round_count // 30 for index in range(6)}))


def encode_holdout(columns: Columns, features: FeatureSpec = BENCHMARK_FEATURES) -> Holdout:
    """Encode a workload's rows, with their true probabilities as the targets."""
    indexes = RowEncoder(features).encode_columns(columns).indexes
    return Holdout(indexes, columns["true_probability"])


def create_holdout(
    workload: StandardWorkload, round_number: int, row_count: int = HOLDOUT_ROW_COUNT
) -> Holdout:
    """Draw rows that no learner trains on, at the time of the last round before `round_number`."""
    rng = np.random.default_rng([workload.seed, 8, round_number])
    time_s = max(0, round_number - 1) * workload.round_interval_s
    columns = workload.generate_holdout(time_s, row_count, rng)
    return encode_holdout(columns)


def measure_models(
    models: Models, holdout: Holdout, thread_count: int | None = None
) -> ModelMeasures:
    losses, disagreements = evaluate_models(models, holdout, thread_count)
    logits = compute_logits(models[np.argsort(losses)[len(losses) // 2]], holdout.indexes)
    return ModelMeasures(
        losses.tolist(),
        disagreements.tolist(),
        *compute_ranking_quality(logits, holdout.targets),
        float(compute_probabilities(logits).mean() / holdout.targets.mean()),
    )


@dataclass(frozen=True)
class Evaluator:
    """Compares models with the baselines of the same round. It holds no state of a run."""

    workload: StandardWorkload
    baselines: Mapping[int, BaselineModels]
    holdout_row_count: int = HOLDOUT_ROW_COUNT
    thread_count: int | None = None

    def evaluate_round(self, round_number: int, models: Models) -> RoundEvaluation:
        holdout = create_holdout(self.workload, round_number, self.holdout_row_count)
        measures = measure_models(models, holdout, self.thread_count)
        return self.compare_measures(round_number, measures, holdout)

    def compare_measures(
        self, round_number: int, measures: ModelMeasures, holdout: Holdout | None = None
    ) -> RoundEvaluation:
        holdout = holdout or create_holdout(self.workload, round_number, self.holdout_row_count)
        baselines = self.baselines[round_number]
        baseline_models = [baselines.pooled, baselines.median_alone, baselines.largest_alone]
        baseline_losses, _ = evaluate_models(np.vstack(baseline_models), holdout, self.thread_count)
        pooled_losses, alone_losses, largest_alone_losses = np.split(baseline_losses, 3)
        return RoundEvaluation(
            round_number,
            np.array(measures.losses),
            np.array(measures.disagreements),
            compute_base_loss(holdout.targets),
            compute_base_loss(holdout.targets, self.workload.declared_base_rate),
            pooled_losses,
            alone_losses,
            largest_alone_losses,
            measures.average_precision,
            measures.recall_at_alert_rate,
            measures.calibration,
        )


def create_evaluator(
    workload: StandardWorkload,
    rounds: Sequence[int],
    holdout_row_count: int = HOLDOUT_ROW_COUNT,
    thread_count: int | None = None,
) -> Evaluator:
    """Train the baselines on the workload's stream, so that `rounds` can be evaluated."""
    baselines = train_baselines(workload, rounds, thread_count)
    return Evaluator(workload, baselines, holdout_row_count, thread_count)


def compute_gain_shares(evaluations: Sequence[RoundEvaluation]) -> Float64Array:
    """Return each model's gain share. Every evaluation lists the same members in the same order."""
    return _convert_to_gain_shares(evaluations, [item.losses for item in evaluations])


def summarize_evaluations(evaluations: Sequence[RoundEvaluation]) -> Accuracy:
    gain_shares = compute_gain_shares(evaluations)
    alone_losses = [item.alone_losses for item in evaluations]
    largest_losses = [item.largest_alone_losses for item in evaluations]
    base_loss, pooled_loss = _get_loss_range(evaluations)
    return Accuracy(
        gain_share_p1=float(np.quantile(gain_shares, 0.01)),
        gain_share_median=float(np.median(gain_shares)),
        gain_share_alone=float(_convert_to_gain_shares(evaluations, alone_losses).max()),
        gain_share_largest_alone=float(_convert_to_gain_shares(evaluations, largest_losses).max()),
        disagreement_max=float(np.mean([item.disagreements for item in evaluations], 0).max()),
        average_precision=float(np.mean([item.average_precision for item in evaluations])),
        recall_at_alert_rate=float(np.mean([item.recall_at_alert_rate for item in evaluations])),
        calibration=float(np.mean([item.calibration for item in evaluations])),
        base_loss=base_loss,
        pooled_loss=pooled_loss,
    )


def _get_loss_range(evaluations: Sequence[RoundEvaluation]) -> tuple[float, float]:
    """Return the mean base loss, and the mean pooled loss at the best drift variance."""
    base_loss = np.mean([item.base_loss for item in evaluations])
    return float(base_loss), float(np.mean([item.pooled_losses for item in evaluations], 0).min())


def _convert_to_gain_shares(
    evaluations: Sequence[RoundEvaluation], round_losses: Sequence[Float64Array]
) -> Float64Array:
    base_loss, pooled_loss = _get_loss_range(evaluations)
    mean_losses: Float64Array = np.mean(round_losses, axis=0)
    return (base_loss - mean_losses) / (base_loss - pooled_loss)
