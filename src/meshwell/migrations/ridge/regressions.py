"""The ridge regressions and recent fraud ratios of releases 0.4.0 and 0.5.0."""

from typing import NamedTuple

import numpy as np

from meshwell.arrays import Float32Array, Float64Array, IndexArray, IntArray
from meshwell.features.scores import MAX_LOGIT
from meshwell.local_model.replay import apply_sigmoid
from meshwell.local_model.training_set import TrainingSet

BIAS_VARIANCE, INITIAL_VARIANCE, VARIANCE_RANGE = 4.0, 0.2, (0.01, 4.0)
BIAS_SWEEP_COUNT, SWEEP_COUNT, VARIANCE_PRIOR_COUNT = 8, 12, 3
HALF_LIVES = np.array([0.1, 0.75])  # as shares of the transactions in the validation period
PRIOR_FRAUD_COUNT, SMOOTHING_ROW_COUNT, LAG_SHARE, PAST_EXPONENT = 0.2, 20.0, 0.04, 0.25
MAX_EXPONENT = 40


class Regression(NamedTuple):
    weights: Float64Array  # on top of its offsets
    logits: Float32Array  # by row


def fit_regression(
    rows: TrainingSet, sizes: IntArray, offsets: Float32Array, count: int, prior_variance: float
) -> Regression:
    """Take Newton steps by field on the first `count` rows, with MacKay's update of a variance."""
    weights, logits = np.zeros(sizes.sum()), offsets.clip(-MAX_LOGIT, MAX_LOGIT).astype(float)
    variances = np.append(BIAS_VARIANCE, np.full(len(sizes) - 1, INITIAL_VARIANCE))
    row_weights, starts = rows.weights * (np.arange(len(logits)) < count), sizes.cumsum() - sizes
    for field in [0] * BIAS_SWEEP_COUNT + list(range(len(sizes))) * SWEEP_COUNT:
        values = rows.indexes[:, field] - starts[field]
        own, scores = weights[starts[field] :][: sizes[field]], 1 / (1 + np.exp(-logits))
        gradients = np.bincount(values, row_weights * (rows.is_fraud - scores), len(own))
        curvatures = np.bincount(values, row_weights * scores * (1 - scores), len(own))
        gains = 1 / (curvatures + 1 / variances[field])
        steps = 2 * np.arctanh(((gradients - own / variances[field]) * gains).clip(-1, 1) / 2)
        own += steps
        logits += steps[values]
        if field:
            square_sum = own @ own + VARIANCE_PRIOR_COUNT * prior_variance
            variance = square_sum / (curvatures @ gains + VARIANCE_PRIOR_COUNT)
            variances[field] = np.clip(variance, *VARIANCE_RANGE)
    return Regression(weights, logits.astype(np.float32))


def _sum_earlier_terms(
    keys: IndexArray, terms: Float64Array, queries: IndexArray, ends: IntArray
) -> Float64Array:
    """Return for each query the sum of the `terms` with its key among the first `ends`."""
    positions = np.sort(keys.astype(np.int64) * (stride := len(keys) + 1) + np.arange(len(keys)))
    sums = np.pad(terms[:, positions % stride].cumsum(1), ((0, 0), (1, 0)))
    starts = queries.astype(np.int64) * stride
    lower, upper = positions.searchsorted([starts, starts + ends])
    return np.asarray(sums[:, upper] - sums[:, lower])


def compute_log_ratios(
    rows: TrainingSet,
    field: int,
    regressions: tuple[Regression, Regression],
    fraud_shares: list[Float64Array],
    row_shares: Float32Array,
    start: int,
    delay_s: float,
) -> tuple[Float64Array, Float64Array]:
    """Return, by half-life, observed over expected frauds: by validation row, and by parameter.

    A fraud counts from its report, and any row after `delay_s`. Validation begins at row `start`.
    `regressions` and `fraud_shares` are the past and the full correction's.
    """
    times, frauds = rows.times, np.flatnonzero(rows.is_fraud)
    ages = (rows.ranks - rows.ranks[start]) / (rows.ranks[start] + 1)
    gains = np.exp2(np.maximum(-ages / HALF_LIVES[:, None], -MAX_EXPONENT))
    report_times = times[frauds] + rows.delays[frauds]
    end_s = max(times[-1], min(report_times.max(), times[-1] + delay_s))
    mature = np.arange(max(1, int(times.searchsorted(end_s - delay_s, "right"))))
    known_times = np.append(times[mature] + delay_s, report_times)
    order = known_times.argsort(kind="stable")
    sources, is_report = np.append(mature, frauds)[order], order >= len(mature)
    newest = np.append(mature, np.minimum(frauds, times.searchsorted(report_times - delay_s)))
    terms, keys = gains[:, newest[order]] * rows.counts[sources], rows.indexes[sources, field]
    own_shares = 1 / (1 + SMOOTHING_ROW_COUNT / (row_shares * len(times)))
    expected = [terms * ~is_report * apply_sigmoid(item.logits)[sources] for item in regressions]
    mixtures = [(terms * is_report, np.ones_like(own_shares), 0 * own_shares)]
    mixtures += [
        (x, own_shares, (1 - own_shares) * y) for x, y in zip(expected, fraud_shares, strict=True)
    ]

    def count_frauds(queries: IndexArray, ends: IntArray, scale: Float64Array) -> Float64Array:
        counts = [
            own[queries] * _sum_earlier_terms(keys, item, queries, ends)
            + shared[queries] * np.pad(item.cumsum(1), ((0, 0), (1, 0)))[:, ends]
            for item, own, shared in mixtures
        ]
        return np.asarray(np.log(np.clip(counts / scale, 0, None) + PRIOR_FRAUD_COUNT))

    query_times = times[start:] - LAG_SHARE * (times[(start + len(times)) // 2] - times[start])
    earlier_observed, earlier_expected, _ = count_frauds(
        rows.indexes[start:, field],
        known_times[order].searchsorted(query_times),
        gains[:, times.searchsorted(query_times - delay_s)],
    )
    parameters, ends = np.arange(len(row_shares), dtype="u2"), np.full(len(row_shares), len(keys))
    observed, past, full = count_frauds(parameters, ends, gains[:, mature[-1:]])
    return earlier_observed - earlier_expected, observed - full - PAST_EXPONENT * (past - full)
