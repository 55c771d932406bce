"""Detects an abrupt drop of one merchant's fraud rate, as at the end of a campaign.

A regression weights a merchant's newest rows like its earlier ones, so it needs hundreds of
expected frauds to follow a drop. Between refits, `filter_rows` runs a sequential form of this test.
"""

import numpy as np

from meshwell.arrays import BoolArray, Float32Array, Float64Array
from meshwell.features import LabelCode
from meshwell.local_model.training_set import TrainingSet

MIN_LOG_LIKELIHOOD_RATIO = 7.0
# If the other merchants have less than this share of their usual frauds, labels are missing.
MIN_OTHER_RATIO = 0.4
MAX_LOG_ODDS = 5.0


def estimate_rate_drops(rows: TrainingSet, weights: Float32Array, start: int) -> dict[int, float]:
    """Return, by parameter, the log of each drop that began at row `start` or later."""
    if rows.codes[start:].max() > LabelCode.FRAUD.value:
        return {}  # All reports of one merchant may be late.
    is_fraud, sources = rows.is_fraud[start:][::-1], rows.sources[start:][::-1]
    counts = rows.counts[start:][::-1]
    logits = weights.take(rows.columns[:, start:]).sum(0, float)[::-1]
    expected = np.exp(logits.clip(max=MAX_LOG_ODDS)) * counts * ~is_fraud
    observed, drops = counts * is_fraud, {}
    is_candidate = np.bincount(sources, expected) > MIN_LOG_LIKELIHOOD_RATIO
    is_candidate[0] = False
    for source in np.flatnonzero(is_candidate).tolist():
        indexes = np.flatnonzero(sources == source)
        ratios, evidence = _test_prefixes(expected[indexes], observed[indexes], is_fraud[indexes])
        if evidence[best := evidence.argmax()] > MIN_LOG_LIKELIHOOD_RATIO:
            other_frauds = observed * (sources != source)
            row_share = counts[indexes[: best + 1]].sum() / counts[indexes].sum()
            min_count = MIN_OTHER_RATIO * row_share * other_frauds.sum()
            if other_frauds[: indexes[best]].sum() + 1 >= min_count:
                drops[source] = float(np.log(ratios[best]))
    return drops


def _test_prefixes(
    expected: Float64Array, observed: Float32Array, is_fraud: BoolArray
) -> tuple[Float64Array, Float64Array]:
    """Return each prefix's ratio of frauds, at most 1, and its log likelihood ratio against 1.

    The likelihood is that of the sampled rows' labels, so one control is at most one observation.
    """
    fraud_counts, control_counts = is_fraud.cumsum(), (~is_fraud).cumsum()
    observed_sums, expected_sums = observed.cumsum() + 1, expected.cumsum() + 1
    ratios = np.minimum(1, observed_sums / expected_sums)
    odds = expected_sums * (fraud_counts + 1) / (observed_sums * control_counts.clip(1))
    normalizers = np.log1p(ratios * odds) - np.log1p(odds)
    return ratios, fraud_counts * np.log(ratios) - (fraud_counts + control_counts) * normalizers
