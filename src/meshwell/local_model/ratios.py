"""Each parameter's recent ratio of observed to expected frauds, now and at earlier times."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from meshwell.arrays import Float32Array, Float64Array, IntArray
from meshwell.local_model.training_set import TrainingSet
from meshwell.native import _local_model

HALF_LIVES = (1 / 12, 1 / 2)  # as shares of the transactions in the validation period
PRIOR_FRAUD_COUNT = 0.3
# With this many sampled rows, a parameter's expected frauds are half from its exact row count.
SMOOTHING_ROW_COUNT = 20.0
MAX_EXPONENT = 40


class Ratios(NamedTuple):
    past_logs: Float32Array  # by field and half-life, and by validation row at its own time
    observed: Float32Array  # by parameter and half-life, with the prior
    expected: Float32Array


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
    of the full regression. Shares are each parameter's part of the expected frauds and of all rows.
    """
    times = rows.times
    rates = np.float32(1 / (np.array(HALF_LIVES) * (rows.ranks[start] + 1)))
    exponents = np.multiply.outer((rows.ranks[start] - rows.ranks).astype(np.float32), rates)
    gains = np.exp2(exponents.clip(-MAX_EXPONENT))  # Rising gains replace a decay of all sums.

    def get_gains(query_times: Float64Array) -> Float32Array:
        return np.asarray(gains.take(times.searchsorted(query_times - delay_s), 0))

    frauds = np.flatnonzero(rows.is_fraud)
    report_times = times[frauds] + rows.delays[frauds]
    end_s = max(times[-1], min(report_times.max(), times[-1] + delay_s))
    mature_count = max(1, int(times.searchsorted(end_s - delay_s, "right")))
    terms = np.zeros((mature_count + len(frauds), 4), np.float32)
    # A report that is faster than `delay_s` counts like one of age 0.
    newest = np.minimum(frauds, times.searchsorted(report_times - delay_s))
    terms[mature_count:, :2] = gains[newest] * rows.counts[frauds, None]
    known_times = np.append(times[:mature_count] + delay_s, report_times)
    order = known_times.argsort(kind="stable")
    sources, terms = np.append(np.arange(mature_count), frauds)[order], terms.take(order, 0)
    columns = rows.columns[fields]
    added_columns = columns.take(sources, 1)
    row_gains = gains.take(sources, 0).T * (rows.counts[sources] * (order < mature_count))
    sampled_counts = row_shares * len(times)
    own_shares = sampled_counts / (sampled_counts + SMOOTHING_ROW_COUNT)

    def replay_rows(model: int, query_start: int) -> tuple[Float32Array, Float32Array]:
        terms.T[2:] = row_gains * probabilities[model].take(sources)
        sums = np.zeros((len(row_shares), 4), np.float32)
        ratios = np.empty((2 * len(fields), len(times) - query_start), np.float32)
        _local_model.replay_ratios(
            added_columns,
            terms,
            np.ascontiguousarray(columns[:, query_start:]),
            known_times[order].searchsorted(times[query_start:]),
            PRIOR_FRAUD_COUNT * get_gains(times[query_start:]),
            np.stack([own_shares, (1 - own_shares) * fraud_shares[model]], axis=1),
            sums,
            ratios,
        )
        return ratios, np.ascontiguousarray(sums.T)

    past_ratios, sums = replay_rows(0, start)[0], replay_rows(1, len(times) - 1)[1]
    totals = np.array([terms[:, 2].sum(), terms[:, 3].sum()])[:, None]
    sums[2:] = own_shares * sums[2:] + totals * ((1 - own_shares) * fraud_shares[1])
    sums = sums / np.tile(gains[mature_count - 1], 2)[:, None] + PRIOR_FRAUD_COUNT
    return Ratios(np.log(past_ratios), sums[:2], sums[2:])
