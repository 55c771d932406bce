"""Baselines and accuracy measures, shared by the benchmark, simulator, demo and backtest."""

from meshwell_testbed.evaluation.accuracy import (
    Accuracy,
    Evaluator,
    ModelMeasures,
    RoundEvaluation,
    compute_gain_shares,
    create_evaluator,
    create_holdout,
    encode_holdout,
    get_evaluation_rounds,
    measure_models,
    summarize_evaluations,
)
from meshwell_testbed.evaluation.baselines import (
    DRIFT_VARIANCES,
    NonPrivateLearner,
    get_drift_variances,
)
from meshwell_testbed.evaluation.measures import (
    ALERT_RATE,
    Holdout,
    compute_base_loss,
    compute_log_loss,
    compute_logits,
    compute_ranking_quality,
    compute_row_losses,
    evaluate_models,
)

__all__ = [
    "ALERT_RATE",
    "DRIFT_VARIANCES",
    "Accuracy",
    "Evaluator",
    "Holdout",
    "ModelMeasures",
    "NonPrivateLearner",
    "RoundEvaluation",
    "compute_base_loss",
    "compute_gain_shares",
    "compute_log_loss",
    "compute_logits",
    "compute_ranking_quality",
    "compute_row_losses",
    "create_evaluator",
    "create_holdout",
    "encode_holdout",
    "evaluate_models",
    "get_drift_variances",
    "get_evaluation_rounds",
    "measure_models",
    "summarize_evaluations",
]
