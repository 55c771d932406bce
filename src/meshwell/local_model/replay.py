"""Replays the training set in order of time through eight Kalman filters, the *lanes*.

Four correct the snapshot, and four are trained alone. In three of each four, a parameter's evidence
decays, and in the last its weight. The unit of time is the *recent period* of the newest frauds.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float32Array, Float64Array, IndexArray, IntArray
from meshwell.features.scores import MAX_LOGIT
from meshwell.local_model.exposure import BLOCK_COUNT, MAX_RATE_FACTOR
from meshwell.local_model.sample import MIN_LARGE_FIELD_SIZE, get_merchant_field
from meshwell.local_model.training_set import TrainingSet
from meshwell.native import _local_model

RATE_COUNT = 4
# By kind of field (small, large, merchant) and rate.
DECAY_RATES = (0.01, 0.1, 0.4, 0.7), (0.01, 0.17, 1.5, 3.0), (0.01, 0.5, 7.0, 2.0)
VARIANCES = (0.16,) * RATE_COUNT, (0.25,) * RATE_COUNT, (0.45, 0.62, 0.88, 1.9)
ALONE_FACTORS, BIAS_VARIANCE = (3.6, 1.4, 1.2), 0.1  # the first are on those variances
# Each merchant is tested for a drop of its odds to an eighth: the log of that, the evidence per
# expected fraud, the log likelihood ratio that applies the drop, and the variance afterwards.
DROP_TEST = math.log(1 / 8), 1 - 1 / 8, 7.0, 1.0
FILTER_CONSTANTS = (
    2.5,  # times its squared weight is added to a large field's variance, which gives heavy tails
    8.0,  # the limit on that
    4.0,  # is added to the variance of the source of a flood or burst
    7.0,  # the largest step of a row's logit
    0.22,  # the lowest factor on a field's variance when it is fitted
    1.0,  # the number of known parameters that the initial variance counts as
)
RECENT_SHARE, MAX_RECENT_FRAUD_COUNT = 0.2, 1_000
MIN_EXPOSURE_FACTOR = 0.5  # on that share of the frauds, for the period's share of the controls
FORECAST_SHARE, MAX_FORECAST_FRAUD_COUNT = 0.75, 2_500
MIN_LAG = 0.015  # between a forecast and the labels that it uses
# A merchant with a flood or burst weighs on other scores as this many frauds, plus this share of
# the other recent frauds. Simultaneous floods share that limit, and less of its first term.
MIN_MERCHANT_FRAUD_COUNT, MAX_BLEND_MERCHANT_SHARE = 6.0, 0.1
NEIGHBOR_COUNT = 100  # on either side of a row
SCALAR_TERMS = "label", "weight", "time", "odds_ratio", "unreported_share"
TERMS = np.dtype([*((name, "f4") for name in SCALAR_TERMS), ("offsets", "f4", 2)])


class Replay(NamedTuple):
    """The last axis of a filter's result is the lane."""

    times: Float64Array  # by row
    weights: Float32Array  # as observations of all parameters but the row's source
    log_ratios: Float32Array  # by row, of the odds in the sample to the real ones
    recent_start: int  # the first row of the last recent period
    biases: list[float]  # of the corrections, and of the filters without the snapshot
    others_shares: Float32Array  # by source, the share of its rows' evidence on other parameters
    flood_sources: IndexArray  # with a flood, or in a campaign of many merchants
    groups: IntArray  # by field: 0 for small ones, and counting from 1 for large ones
    forecasts: (
        Float32Array  # of all fields and of each large one, from the labels known at a row's time
    )
    means: Float32Array  # by parameter
    variances: Float32Array
    learned_shares: Float32Array  # of a correction's prior variance
    delay_decays: Float32Array  # by field, over the usual delay of a label


def replay_rows(
    rows: TrainingSet,
    sizes: IntArray,
    snapshot_logits: Float32Array,
    base_logit: float,
    fixed_indexes: Sequence[int] = (),
) -> Replay:
    """The parameters at `fixed_indexes` stay 0."""
    indexes = (
        rows.indexes * ~np.isin(rows.indexes, fixed_indexes) if fixed_indexes else rows.indexes
    )
    recent_start = _find_period_start(rows, RECENT_SHARE, MAX_RECENT_FRAUD_COUNT)
    start = min(recent_start, _find_period_start(rows, FORECAST_SHARE, MAX_FORECAST_FRAUD_COUNT))
    terms, times = _create_terms(rows), _compute_times(rows, recent_start)
    others_shares = np.ones(sizes.sum(), np.float32)
    flood_counts = count_simultaneous_floods(rows)
    others_shares[rows.sources] = rows.flood_factors * _limit_merchant_evidence(rows, flood_counts)
    is_flood = (rows.flood_factors < 1) | (flood_counts[rows.sources] > MAX_RATE_FACTOR)
    weights, log_ratios = terms["weight"] * others_shares[rows.sources], np.log(terms["odds_ratio"])
    # The filters start at the level of all rows, however wrong the snapshot's or the declared one.
    offsets, biases = (
        np.array([snapshot_logits, 0 * snapshot_logits]),
        np.array([[0], [base_logit]], "f4"),
    )
    for _ in range(2):
        expected = np.vecdot(apply_sigmoid(offsets + biases + log_ratios), weights)
        biases[:, 0] += np.log((weights @ terms["label"] + 1) / (expected + 1))
    terms["time"], terms["offsets"] = times, (offsets + biases).T
    # `np.median` would import 1 MB of `numpy.ma`.
    delays = np.sort(np.append(rows.delays[recent_start:][rows.is_fraud[recent_start:]], 0))
    ends = np.minimum(
        rows.times.searchsorted(rows.times[start:] - delays[len(delays) // 2], "right"),
        times.searchsorted(times[start:] - MIN_LAG),
    )
    is_large = sizes >= MIN_LARGE_FIELD_SIZE
    kinds, groups = is_large.astype(int), is_large * is_large.cumsum()
    kinds[merchant_field := get_merchant_field(sizes.tolist())] *= 2
    variances = np.hstack([VARIANCES, np.multiply(VARIANCES, np.vstack(ALONE_FACTORS))])
    priors = np.stack([variances, np.tile(DECAY_RATES, 2)], 1, dtype=np.float32)[kinds]
    priors[0, 0] = BIAS_VARIANCE
    estimates = np.empty((sizes.sum(), 2, 2 * RATE_COUNT), np.float32)
    forecasts = np.zeros((is_large.sum() + 1, len(ends), 2 * RATE_COUNT), np.float32)
    _local_model.replay_rows(
        indexes,
        rows.sources,
        terms,
        others_shares,
        np.append(0, sizes.cumsum()),
        groups,
        ends,
        FILTER_CONSTANTS,
        (merchant_field, *DROP_TEST),
        priors,
        estimates,
        forecasts,
    )
    shares = 1 - estimates[:, 1, :RATE_COUNT] / priors[:, 0, :RATE_COUNT].repeat(sizes, 0)
    decays = np.exp(priors[:, 1] * terms["time"][ends[-1]])
    results = forecasts, estimates[:, 0], estimates[:, 1], shares.clip(0), decays
    return Replay(
        times,
        weights,
        log_ratios,
        recent_start,
        biases[:, 0].tolist(),
        others_shares,
        np.unique(rows.sources[is_flood]),
        groups,
        *results,
    )


def apply_sigmoid(logits: Float32Array) -> Float32Array:
    return np.asarray(1 / (1 + np.exp(-logits.clip(-MAX_LOGIT, MAX_LOGIT))))


def _compute_times(rows: TrainingSet, recent_start: int) -> Float64Array:
    """Return each row's time, in recent periods since the newest transaction or report.

    Time advances with the rows. A gap in the feed adds its duration, up to one period.
    """
    times = -rows.ranks / (rows.ranks[recent_start] + 1)
    ages_s = (rows.times + rows.delays).max() - rows.times
    return np.asarray((-ages_s / (ages_s[recent_start] + 1)).clip(times - 1, times))


def _limit_merchant_evidence(rows: TrainingSet, flood_counts: Float64Array) -> Float32Array:
    """Return factors by row that limit one merchant's flood or burst in the blend."""
    ordinary_count = min(RECENT_SHARE * (rows.evidence @ rows.is_ordinary), MAX_RECENT_FRAUD_COUNT)
    counts = np.bincount(rows.sources, rows.evidence * ~rows.is_ordinary)
    others = ordinary_count + RECENT_SHARE * (counts.sum() - flood_counts * counts).clip(0)
    limits = (
        MIN_MERCHANT_FRAUD_COUNT / flood_counts + MAX_BLEND_MERCHANT_SHARE * others
    ) / flood_counts
    return np.asarray(limits / np.maximum(limits, counts), np.float32)[rows.sources]


def count_simultaneous_floods(rows: TrainingSet) -> Float64Array:
    """Return by source how many floods share its blocks, and at least 1. They are one event."""
    is_flood, positions = rows.is_fraud & rows.is_flood, (~rows.is_fraud).cumsum()
    blocks = positions[is_flood] * BLOCK_COUNT // (positions[-1] + 1)
    sources, groups, sizes = np.unique(
        rows.sources[is_flood], return_inverse=True, return_counts=True
    )
    shares = np.zeros((len(sources), BLOCK_COUNT))
    np.add.at(shares, (groups, blocks), 1 / sizes[groups])
    counts = np.ones(int(rows.sources.max()) + 1)
    # Where floods are the usual kind of fraud, they overlap without a common cause.
    totals = shares.sum(0)
    excesses = (totals - MAX_RATE_FACTOR * np.sort(totals)[BLOCK_COUNT // 2]).clip(0)
    counts[sources] = shares @ excesses / (shares**2).sum(1)
    return counts.clip(1)


def _create_terms(rows: TrainingSet) -> NDArray[np.void]:
    """Make each sampled row about one observation, under the odds of the sample at its time.

    A control that counted as all the rows it stands for would pass its sampling error for signal.
    Dividing the weights of one class by a number only multiplies the odds by it.
    """
    terms, indexes = np.empty(len(rows.times), TERMS), np.arange(len(rows.times))
    exposures, units = rows.counts * rows.maturities, np.ones((2, len(indexes)))
    if len(controls := np.flatnonzero(~rows.is_fraud)):
        powers = np.pad(
            [exposures[controls] ** 2, exposures[controls]], ((0, 0), (NEIGHBOR_COUNT,) * 2)
        )
        sums = powers.cumsum(1)
        squares, totals = sums[:, 2 * NEIGHBOR_COUNT :] - sums[:, : len(controls)]
        units[0] = np.interp(indexes, controls, (squares / (totals + 1e-9)).clip(1e-3))
    if len(frauds := np.flatnonzero(rows.sampled_counts > 0)):
        units[1] = np.interp(indexes, frauds, rows.counts[frauds] / rows.sampled_counts[frauds])
    terms["label"], terms["odds_ratio"] = rows.is_fraud, units[0] / units[1]
    terms["weight"] = np.where(rows.is_fraud, rows.sampled_counts, exposures / units[0])
    # A fraud has the maturity of the control before it.
    terms["unreported_share"] = 1 - rows.maturities[np.maximum.accumulate(indexes * ~rows.is_fraud)]
    return terms


def _find_period_start(rows: TrainingSet, share: float, max_count: int) -> int:
    """Return the first row of the newest `share` of the frauds, or of `max_count` of them."""
    if len(frauds := np.flatnonzero(rows.is_fraud)) == 0:
        return 0
    sums = rows.evidence[frauds[::-1]].cumsum(dtype=float)
    share = min(share, max_count / sums[-1])
    count = 1 + int(sums.searchsorted(share * sums[-1]))
    # The period starts just after a fraud: starting with one would bias its rate.
    start = int(frauds[-count - 1]) + 1 if len(frauds) > count else 0
    # However many frauds are new, the period has a minimum share of the exposure.
    exposures = (rows.weights * ~rows.is_fraud).cumsum(dtype=float)
    return min(
        start, int(exposures.searchsorted((1 - MIN_EXPOSURE_FACTOR * share) * exposures[-1]))
    )
