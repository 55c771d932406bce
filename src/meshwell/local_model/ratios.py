"""Each parameter's recent ratio of observed to expected frauds, now and at earlier times."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from meshwell.arrays import Float32Array, IntArray
from meshwell.local_model.sample import Rows, find_frauds
from meshwell.local_model.training_set import TrainingSet
from meshwell.native import _local_model

HALF_LIVES = (0.1, 0.75)  # as shares of the transactions in the validation period
PRIOR_FRAUD_COUNT = 0.2
# With this many sampled rows, a parameter's expected frauds are half from its exact row count.
SMOOTHING_ROW_COUNT = 20.0
# A score uses labels that are older by this share of half the validation period.
LAG_SHARE = 0.04
# Scores use the full regression, which already expects the newest frauds. The blend shrinks it, so
# the expected frauds are a geometric mean that gives the past regression's this weight.
PAST_EXPONENT = 0.25
MAX_EXPONENT = 40
LIFETIME_WEIGHT = 0.005


class Ratios(NamedTuple):
    past_logs: Float32Array  # by field and half-life, and by validation row at its own time
    observed: Float32Array  # by half-life and parameter, with the prior
    expected: Float32Array
    decay_rates: Float32Array  # in half-lives per transaction
    row_interval_s: float


def compute_lifetime_terms(
    sample: Rows, row_counts: Float32Array, field_sizes: Sequence[int], base_rate: float
) -> Float32Array:
    """Return a small weight from each parameter's ratio over all rows, with a mean of 0 per field.

    It is the only effect of the rows that no regression can use yet: transactions before the first
    report, and reports from outside the period of the transactions.
    """
    frauds = sample["indexes"][find_frauds(sample["code"])]
    fraud_counts = np.bincount(frauds.ravel(), minlength=len(row_counts)).astype(np.float32)
    logs = np.log1p(fraud_counts) - np.log1p(base_rate * row_counts)
    counts, starts = row_counts + fraud_counts, np.cumsum(field_sizes) - field_sizes
    means = np.add.reduceat(counts * logs, starts) / max(1, counts[0])
    return np.asarray(LIFETIME_WEIGHT * (logs - means.repeat(field_sizes)))


def compute_ratios(
    rows: TrainingSet,
    fields: IntArray,
    probabilities: Float32Array,
    fraud_shares: Sequence[Float32Array],
    row_shares: Float32Array,
    start: int,
    delay_s: float,
) -> Ratios:
    """Replay the sample in time: a fraud counts from its report, and any row after `delay_s`.

    Validation begins at row `start`. `probabilities` and `fraud_shares` are those of the past and
    the full regression. A share is a parameter's part of the expected frauds, or of all rows.
    """
    times, ages = rows.times, (rows.ranks - rows.ranks[start]).astype(np.float32)
    rates = (1 / (np.array(HALF_LIVES) * (rows.ranks[start] + 1))).astype(np.float32)
    # Rising gains replace a decay of all sums.
    gains = np.exp2(np.maximum(-np.outer(rates, ages), -MAX_EXPONENT))
    frauds = np.flatnonzero(rows.is_fraud)
    report_times = times[frauds] + rows.delays[frauds]
    end_s = max(times[-1], min(report_times.max(), times[-1] + delay_s))
    mature_count = max(1, int(times.searchsorted(end_s - delay_s, "right")))
    known_times = np.append(times[:mature_count] + delay_s, report_times)
    order, columns = known_times.argsort(kind="stable"), rows.columns[fields]
    sources, is_report = np.append(np.arange(mature_count), frauds)[order], order >= mature_count
    # A report that is faster than `delay_s` counts like one of age 0.
    newest = np.minimum(frauds, times.searchsorted(report_times - delay_s))
    row_gains = gains.take(np.append(np.arange(mature_count), newest)[order], 1)
    row_gains *= rows.counts.take(sources)
    terms, added_columns = np.empty((len(order), 4), np.float32), columns.take(sources, 1)
    terms[:, 0], terms[:, 1] = row_gains * is_report
    sampled_counts = row_shares * len(times)
    own_shares = sampled_counts / (sampled_counts + SMOOTHING_ROW_COUNT)
    middle, final_gains = (start + len(times)) // 2, gains[:, mature_count - 1, None]
    half_period_s = float(times[middle] - times[start])

    def replay_rows(model: int, query_start: int) -> tuple[Float32Array, ...]:
        expected_terms = row_gains * (probabilities[model].take(sources) * ~is_report)
        terms[:, 2], terms[:, 3] = expected_terms
        smoothing = np.stack([own_shares, (1 - own_shares) * fraud_shares[model]])
        query_times = times[query_start:] - LAG_SHARE * half_period_s
        sums = np.zeros((len(row_shares), 4), np.float32)
        ratios = np.empty((2 * len(fields), len(query_times)), np.float32)
        _local_model.replay_ratios(
            added_columns,
            terms,
            np.ascontiguousarray(columns[:, query_start:]),
            known_times[order].searchsorted(query_times),
            PRIOR_FRAUD_COUNT * gains.take(times.searchsorted(query_times - delay_s), 1),
            smoothing,
            sums,
            ratios,
        )
        sums = np.ascontiguousarray(sums.T)
        sums[2:] = own_shares * sums[2:] + expected_terms.sum(1, keepdims=True) * smoothing[1]
        return ratios, *(sums.reshape(2, 2, -1) / final_gains + PRIOR_FRAUD_COUNT)

    (ratios, observed, past), (*_, full) = replay_rows(0, start), replay_rows(1, len(times) - 1)
    row_interval_s = half_period_s / (1 - float(ages[middle]))
    expected = full * (past / full) ** PAST_EXPONENT
    return Ratios(np.log(ratios), observed, expected, rates, row_interval_s)
