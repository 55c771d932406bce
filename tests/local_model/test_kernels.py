"""The native loops against plain twins."""

import numpy as np
import pytest
from scipy.special import expit

from meshwell.features import EncodedBatch
from meshwell.local_model import LocalModel
from meshwell.local_model.replay import FILTER_CONSTANTS, TERMS
from meshwell.native import _local_model
from tests.local_model.support import PARAMETER_COUNT, SIZES, create_prior

BOUNDS = np.array([0, 1, 6, 30])
FIELDS = np.arange(3).repeat(np.diff(BOUNDS))


def create_columns(rng, row_count):
    return np.uint16(rng.integers(BOUNDS[:-1, None], BOUNDS[1:, None], (3, row_count)))


def run_twin_pass(indexes, sources, terms, shares, groups, ends, priors, drop_test):
    """Return the means and variances at the last row's time, the forecasts and the drop count."""
    growth, max_growth, source_variance, max_step, *_ = FILTER_CONSTANTS
    fields, (field, log_ratio, slope, threshold, drop_variance) = FIELDS, drop_test
    limits = priors[fields, 0] + source_variance * (1 - shares[:, None])
    means, variances, times = 0 * limits, limits.copy(), np.full(30, terms["time"][0])
    forecasts, evidence, drop_count = np.zeros((2, len(ends), 8)), np.zeros(30), 0

    def advance_estimates(row, time):
        exponents = priors[fields[row], 1] * (time - times[row, None])
        kept = 1 / (1 + exponents + exponents**2 / 2 + exponents**3 / 5)
        tails = groups[fields[row], None] * (growth * means[row] ** 2).clip(max=max_growth)
        prior = limits[row] + kept * tails
        precisions, is_fourth = kept / variances[row] + (1 - kept) / prior, np.arange(8) % 4 == 3
        return (
            kept * means[row] / np.where(is_fourth, 1, variances[row] * precisions),
            np.where(is_fourth, kept * variances[row] + (1 - kept) * prior, 1 / precisions),
        )

    for number, (row, source, item) in enumerate(zip(indexes, sources, terms, strict=True)):
        for query in np.flatnonzero(ends == number):
            queried, time = indexes[query - len(ends)], terms["time"][query - len(ends)]
            term = advance_estimates(queried, time)[0][2]
            forecasts[:, query] = means[queried[:2]].sum(0) + term, term
        due = row[(groups > 0) | (item["time"] - times[row] > 0.05)]
        (means[due], variances[due]), times[due] = (
            advance_estimates(due, item["time"]),
            item["time"],
        )
        gains = variances[row] * np.where(row == source, 1, shares[source])[:, None]
        logits, change, merchant = item["offsets"].repeat(4) + means[row].sum(0), 0, row[field]
        for limit in (max_step / 2, max_step):
            inverse_odds = np.exp(-logits - change)
            probability = expit(
                np.log(item["odds_ratio"] / (inverse_odds + item["unreported_share"]))
            )
            factor = item["weight"] * inverse_odds / (inverse_odds + item["unreported_share"])
            if limit < max_step:
                step = (
                    item["weight"] * item["label"] * log_ratio + slope * (factor * probability)[0]
                )
                evidence[merchant] = max(0, evidence[merchant] + step)
            curvature = factor * probability * (1 - probability)
            gradient = factor * (item["label"] - probability) + curvature * change
            change = (gradient / (curvature + 1 / gains.sum(0))).clip(-limit, limit)
            if not item["label"] and change[2] + change[6] > -0.2:
                break
        if evidence[merchant] > threshold:
            means[merchant] = means[merchant].clip(max=means[merchant, ::4].repeat(4) + log_ratio)
            variances[merchant] = variances[merchant].clip(drop_variance)
            evidence[merchant], drop_count = 0, drop_count + 1
            continue
        means[row] += gains * change / gains.sum(0)
        variances[row] *= 1 - gains * curvature / (1 + curvature * gains.sum(0))
    return *advance_estimates(np.arange(30), terms["time"][-1]), forecasts, drop_count


@pytest.mark.parametrize("seed", range(3))
def test_replay_matches_its_twin(seed):
    rng, terms = np.random.default_rng(seed), np.zeros(400, TERMS)
    indexes, groups = create_columns(rng, 400).T.copy(), np.array([0, 0, 1])
    terms["label"], terms["time"] = rng.random(400) < 0.2, np.linspace(-3, 0, 400)
    terms["weight"], terms["odds_ratio"] = rng.uniform(0.5, 2, (2, 400))
    terms["unreported_share"], terms["offsets"] = rng.random(400), rng.normal(-1, 1, (400, 2))
    shares, ends = np.float32(np.where(np.arange(30) > 27, 0.2, 1)), np.arange(250, 350)
    priors, drop_test = np.float32(rng.uniform(0.1, 2, (3, 2, 8))), (2, -2, 0.875, 1.5, 1)
    inputs, twin_priors = (indexes, indexes[:, -1].copy(), terms, shares), np.float64(priors)
    means, variances, _, _ = run_twin_pass(*inputs, groups, ends, twin_priors, drop_test)
    learned = (1 - variances / twin_priors[FIELDS, 0]).clip(0)
    score, information = (
        np.add.reduceat(shares[:, None] * item, BOUNDS[:-1])
        for item in (means**2 / twin_priors[FIELDS, 0] - learned, learned**2)
    )
    factors = (1 + score / (information + FILTER_CONSTANTS[-1])).clip(FILTER_CONSTANTS[-2])
    twin_priors[1:, 0] = (factors * twin_priors[:, 0])[1:].clip(max=8)
    *expected, expected_forecasts, drop_count = run_twin_pass(
        *inputs, groups, ends, twin_priors, drop_test
    )
    estimates, forecasts = np.empty((30, 2, 8), np.float32), np.zeros((2, 100, 8), np.float32)
    settings = BOUNDS, groups, ends, FILTER_CONSTANTS, drop_test
    _local_model.replay_rows(*inputs, *settings, priors, estimates, forecasts)
    assert drop_count > 0
    np.testing.assert_allclose(priors, twin_priors, rtol=0.01)
    np.testing.assert_allclose(estimates, np.stack(expected, 1), rtol=0.01, atol=0.01)
    np.testing.assert_allclose(forecasts, expected_forecasts, atol=0.01)


@pytest.mark.parametrize("min_error", [0, 0.3])
def test_filter_matches_its_twin(min_error):
    rng = np.random.default_rng(0)
    indexes, codes = create_columns(rng, 200).T.copy(), rng.integers(5, size=200, dtype=np.uint8)
    snapshot, weights, variances = rng.random((3, 30), np.float32)
    weights[0], evidence, drop_count = -3, np.zeros(30), 0
    means, twin_variances, skipped_error = np.float64(weights), np.float64(variances), 0
    for row, label in zip(indexes[codes < 2], codes[codes < 2], strict=True):
        probability = expit((snapshot + means)[row].sum())
        merchant, row_count = row[-1], 1
        evidence[merchant] = max(0, evidence[merchant] + 0.75 * probability + label * np.log(0.25))
        if evidence[merchant] > 0.5:
            means[merchant] += np.log(0.25)
            twin_variances[merchant], evidence[merchant], drop_count = 1, 0, drop_count + 1
            continue
        evidence[0] = (evidence[0] + 0.75 * probability) * (label == 0)
        if evidence[0] > 0.5:
            continue
        if label == 0 and probability < min_error:
            step_count, skipped_error = divmod(skipped_error + probability, min_error)
            row_count = step_count * min_error / probability
        curvature = row_count * probability * (1 - probability)
        gains = twin_variances[row] / (1 + curvature * twin_variances[row].sum())
        means[row] += gains * row_count * (label - probability)
        twin_variances[row] *= 1 - gains * curvature
    arguments = indexes, codes, snapshot, weights, variances, min_error, 0
    arguments += np.zeros(30, np.float32), (indexes.shape[1] - 1, np.log(0.25), 0.75, 0.5, 1)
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
