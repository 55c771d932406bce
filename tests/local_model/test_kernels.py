"""The native loops against plain twins."""

import numpy as np
import pytest
from scipy.optimize import minimize
from scipy.special import expit

from meshwell.features import EncodedBatch
from meshwell.local_model import LocalModel
from meshwell.native import _local_model
from tests.local_model.support import PARAMETER_COUNT, SIZES, create_prior

BOUNDS = np.array([0, 1, 6, 30])


def create_columns(rng, row_count):
    return np.uint16(rng.integers(BOUNDS[:-1, None], BOUNDS[1:, None], (3, row_count)))


@pytest.mark.parametrize("seed", range(3))
def test_regressions_reach_the_optimum_of_a_general_solver(seed):
    rng = np.random.default_rng(seed)
    columns, labels = create_columns(rng, 400), np.float32(rng.random(400) < 0.2)
    row_weights, offsets = np.float32(rng.random((400, 4))), rng.normal(-1, 1, (400, 4))
    odds, weights = np.float32(np.exp(offsets)), np.zeros((30, 4), np.float32)
    variances = np.full((3, 4), 0.5, np.float32)
    _local_model.fit_regressions(
        columns, BOUNDS, labels, row_weights, odds, weights, variances, (0.5, 0.5), 300
    )
    sums = np.zeros((400, 4), np.float32)
    _local_model.sum_weights(columns, weights, sums)
    np.testing.assert_allclose(sums, weights[columns].sum(0), atol=1e-6)
    np.testing.assert_allclose(np.log(odds), offsets + sums, atol=2e-3)

    def compute_loss(values, lane):
        logits = offsets[:, lane] + values[columns].sum(0)
        errors = np.tile(row_weights[:, lane] * (expit(logits) - labels), 3)
        loss = row_weights[:, lane] @ (np.logaddexp(0, logits) - labels * logits) + values @ values
        return loss, np.bincount(columns.ravel(), errors, 30) + 2 * values

    for lane in range(4):
        expected = minimize(compute_loss, np.zeros(30), lane, jac=True).x
        np.testing.assert_allclose(weights[:, lane], expected, atol=3e-3)


def test_ratios_use_only_the_rows_before_each_query():
    rng = np.random.default_rng(0)
    added, queried = create_columns(rng, 200), create_columns(rng, 50)
    terms, priors, smoothing = (rng.random(s, np.float32) for s in ((200, 4), (2, 50), (2, 30)))
    ends = np.sort(rng.integers(0, 201, 50))
    sums, ratios = np.zeros((30, 4), np.float32), np.zeros((3, 2, 50), np.float32)
    _local_model.replay_ratios(added, terms, queried, ends, priors, smoothing, sums, ratios)
    for (field, query), index in np.ndenumerate(queried):
        known = terms[: ends[query]]
        own = known[added[field, : ends[query]] == index].sum(0)
        expected = smoothing[:, index] @ [own[2:], known[:, 2:].sum(0)]
        expected = (own[:2] + priors[:, query]) / (expected + priors[:, query])
        np.testing.assert_allclose(ratios[field, :, query], expected, 1e-4)
    np.testing.assert_allclose(sums[0], terms.sum(0), 1e-4)


@pytest.mark.parametrize("min_error", [0, 0.3])
def test_filter_matches_its_twin(min_error):
    rng = np.random.default_rng(0)
    indexes, codes = create_columns(rng, 200).T.copy(), rng.integers(5, size=200, dtype=np.uint8)
    snapshot, weights, variances = rng.random((3, 30), np.float32)
    weights[0], evidence, drop_count = -3, np.zeros(30), 0
    means, twin_variances, skipped_error = np.float64(weights), np.float64(variances), 0
    for row, label in zip(indexes[codes < 2], codes[codes < 2], strict=True):
        probability = expit((0.6 * snapshot + means)[row].sum())
        merchant, row_count = row[-1], 1
        evidence[merchant] = max(0, evidence[merchant] + 0.75 * probability + label * np.log(0.25))
        if evidence[merchant] > 0.5:
            means[merchant] += np.log(0.25)
            twin_variances[merchant], evidence[merchant], drop_count = 1, 0, drop_count + 1
            continue
        if label == 0 and probability < min_error:
            step_count, skipped_error = divmod(skipped_error + probability, min_error)
            row_count = step_count * min_error / probability
        curvature = row_count * probability * (1 - probability)
        gains = twin_variances[row] / (1 + curvature * twin_variances[row].sum())
        means[row] += gains * row_count * (label - probability)
        twin_variances[row] *= 1 - gains * curvature
    arguments = indexes, codes, snapshot, 0.6, weights, variances, min_error, 0
    arguments += np.zeros(30, np.float32), (indexes.shape[1] - 1, 0.25, 0.5, 1)
    assert drop_count > 0
    assert _local_model.filter_rows(*arguments) == pytest.approx(skipped_error, abs=1e-4)
    np.testing.assert_allclose([weights, variances], [means, twin_variances], atol=1e-4)


@pytest.mark.parametrize("code", range(5))
def test_index_outside_the_model_is_refused(code):
    model = LocalModel(create_prior(0.01), SIZES, 0.01)
    state, indexes = model.encode_state(), [[0, 1, 11, 51]] * 99 + [[0, 1, 11, PARAMETER_COUNT]]
    with pytest.raises(ValueError, match="indexes"):
        model.learn_rows(EncodedBatch(np.uint16(indexes), np.uint8([code] * 100)))
    assert model.encode_state() == state


def test_decay_sums_equals_numpy():
    rng, sizes = np.random.default_rng(5), np.array([1, 7, 130, 33], np.uint32)
    sums = rng.uniform(0.2, 50, (2, sizes.sum())).astype(np.float32)
    coefficients = np.array([[0, 0.3, -0.1, 0.2], [0, 0.1, 0.4, 0.2]], np.float32)
    weights, factors = np.ones(sizes.sum(), np.float32), np.array([[0.5], [0.9]])
    expected_sums = factors * sums + (1 - factors) * 0.2
    changes = (coefficients.repeat(sizes, 1) * np.log(expected_sums / sums)).sum(0)
    _local_model.decay_sums(sums, weights, coefficients, sizes.tobytes(), (0.5, 0.9), 0.2)
    np.testing.assert_allclose(weights, 1 + changes, atol=1e-6)
    np.testing.assert_allclose(sums[:, 1:], expected_sums[:, 1:], rtol=1e-6)
