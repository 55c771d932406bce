import numpy as np
import pytest

from meshwell.errors import MeshwellError
from meshwell.features import BENCHMARK_FEATURES, RowEncoder
from meshwell_testbed.evaluation import (
    DRIFT_VARIANCES,
    Holdout,
    NonPrivateLearner,
    compute_gain_shares,
    compute_log_loss,
    compute_logits,
    compute_ranking_quality,
    create_evaluator,
    create_holdout,
    evaluate_models,
    get_evaluation_rounds,
    summarize_evaluations,
)
from meshwell_testbed.evaluation.measures import estimate_disagreements, sketch_models
from meshwell_testbed.workload import StandardWorkload


def test_native_newton_step_matches_numpy():
    rng = np.random.default_rng(0)
    learner = NonPrivateLearner(50, 1e-3, base_rate=0.1)
    parameters, precisions = learner.parameters.copy(), np.full(50, 10.0)
    for row_count in (0, 1, 63, 64, 65, 1_000, 0, 7):
        indexes = rng.integers(0, 50, (row_count, 3)).astype(np.uint16)
        labels = (rng.random(row_count) < 0.3).astype(np.uint8)
        learner.train_batch(indexes, labels)
        probabilities = 1 / (1 + np.exp(-parameters[indexes].sum(1)))
        gradient, curvature = (
            np.bincount(indexes.ravel(), np.repeat(values, 3), 50)
            for values in (probabilities - labels, probabilities * (1 - probabilities))
        )
        precisions = 1 / (1 / precisions + 1e-3) + curvature
        parameters -= gradient / np.maximum(precisions, curvature / 0.06)
        np.testing.assert_allclose(learner.parameters, parameters, atol=1e-12)


@pytest.mark.parametrize("field_count", [2, 17, 63, 128])
def test_baseline_is_stable_at_any_field_count(field_count):
    """Fields with one dominant value all act like the bias, the worst case for a diagonal step."""
    rng = np.random.default_rng(0)
    weights = rng.normal(0, field_count**-0.5, 4 * field_count)
    learner = NonPrivateLearner(len(weights), drift_variance=1e-3, base_rate=0.5)
    for _ in range(200):
        values = rng.choice(4, (2_000, field_count), p=[0.85, 0.05, 0.05, 0.05])
        indexes = (values + 4 * np.arange(field_count)).astype(np.uint16)
        probabilities = 1 / (1 + np.exp(-compute_logits(weights, indexes)))
        learner.train_batch(indexes, rng.random(2_000) < probabilities)
    losses, _ = evaluate_models(
        np.stack([learner.parameters, weights]), Holdout(indexes, probabilities)
    )
    assert losses[0] < losses[1] + 0.01


@pytest.mark.parametrize("model_count", [1, 16, 35])
def test_native_losses_match_numpy(model_count):
    rng = np.random.default_rng(0)
    models = rng.normal(0, 8, (model_count, 40))
    holdout = Holdout(rng.integers(0, 40, (500, 5)).astype(np.uint16), rng.random(500))
    losses, disagreements = evaluate_models(models, holdout)
    logits = np.array([compute_logits(model, holdout.indexes) for model in models])
    expected_losses = [compute_log_loss(row, holdout.targets) for row in logits]
    np.testing.assert_allclose(losses, expected_losses, rtol=1e-6)
    expected_distances = np.sqrt(np.mean((logits - logits.mean(0)) ** 2, axis=1))
    np.testing.assert_allclose(disagreements, expected_distances, atol=1e-5)


def test_invalid_models_and_indexes_are_refused():
    holdout = Holdout(np.array([[2]], np.uint16), np.array([0.5]))
    with pytest.raises(MeshwellError, match="model 1 "):
        evaluate_models(np.array([[0, 0, 0], [0, np.nan, 0]]), holdout)
    with pytest.raises(ValueError, match="are_indexes_valid"):
        NonPrivateLearner(2, 0.0).train_batch(holdout.indexes, np.zeros(1, np.uint8))


def test_ranking_quality_on_known_orders():
    labels = np.array([1.0, 0, 1, 0])
    assert compute_ranking_quality(np.array([4.0, 3, 2, 1]), labels, 0.25) == pytest.approx(
        ((1 + 2 / 3) / 2, 0.5)
    )
    # With equal scores, precision is the base rate and recall is the alert rate.
    assert compute_ranking_quality(np.zeros(4), labels, 0.25) == pytest.approx((0.5, 0.25))


def test_evaluation_rounds_span_the_last_sixth():
    assert get_evaluation_rounds(3_000) == tuple(range(2_500, 3_001, 100))
    assert get_evaluation_rounds(2) == (2,)


def test_gain_share_is_one_for_the_pooled_model_and_at_most_zero_for_a_constant():
    workload, rounds = StandardWorkload(8, seed=11), (170, 200)
    evaluator = create_evaluator(workload, rounds, holdout_row_count=50_000)
    parameter_count = BENCHMARK_FEATURES.parameter_count
    learners = [NonPrivateLearner(parameter_count, variance) for variance in DRIFT_VARIANCES]
    constant = learners[0].parameters.copy()
    encoder, evaluations = RowEncoder(BENCHMARK_FEATURES), []
    for round_number in range(200):
        batch = encoder.encode_columns(workload.generate_round(round_number).columns)
        for learner in learners:
            learner.train_batch(batch.indexes, batch.labels)
        if round_number + 1 in rounds:
            models = np.stack([constant, *(learner.parameters for learner in learners)])
            evaluations.append(evaluator.evaluate_round(round_number + 1, models))
    gain_shares, accuracy = compute_gain_shares(evaluations), summarize_evaluations(evaluations)
    assert gain_shares.max() == pytest.approx(1, abs=1e-6)
    assert -0.05 < gain_shares[0] <= 0
    assert accuracy.gain_share_p1 < 0.05 < accuracy.gain_share_alone < accuracy.gain_share_median
    assert accuracy.average_precision > 3 * workload.fraud_rate


@pytest.mark.parametrize("changed", [slice(0, 1), slice(1, 30), slice(None)])
def test_sketches_estimate_the_disagreement(changed):
    holdout = create_holdout(StandardWorkload(4, 0), 10)
    models = np.zeros((8, BENCHMARK_FEATURES.parameter_count), np.float32)
    models[:, 0] = -6
    models[:, changed] += np.random.default_rng(0).normal(0, 0.05, models[:, changed].shape)
    estimates = estimate_disagreements(sketch_models(models, holdout.indexes))
    assert estimates == pytest.approx(evaluate_models(models, holdout)[1], rel=0.15, abs=0.003)
