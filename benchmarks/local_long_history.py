"""The local model alone against a plain online learner, on 90 days with nightly dispute files.

Usage: python -m benchmarks.local_long_history SEED...

The member has about 2 rows per second, and the median report takes a week. The figures are shares
of the true model's gain over the best constant, on days 70, 80 and 90.
"""

import sys

import numpy as np
from scipy.special import logit

from benchmarks.local_alternatives import (
    ORIGIN_S,
    SIZES,
    create_feed,
    draw_delays,
    train_plain_learner,
)
from meshwell.features import BENCHMARK_FEATURES, RowEncoder, concatenate_batches
from meshwell.local_model import LocalModel
from meshwell_testbed.evaluation import compute_log_loss
from meshwell_testbed.evaluation.accuracy import encode_holdout
from meshwell_testbed.evaluation.baselines import NonPrivateLearner
from meshwell_testbed.workload import CreditUnionWorkload

DAY_S, DAY_COUNT, MEASURED_DAYS, BASE_RATE = 86_400, 90, (70, 80, 90), 0.003
STEPS_PER_DAY, DRIFT_VARIANCE = 36, 1.7e-4  # of the plain learner, which was tuned on seed 0


def measure_gains(seed):
    workload, encoder = CreditUnionWorkload(100, seed), RowEncoder(BENCHMARK_FEATURES)
    workload.drift_speed /= 30  # The true weights last 90 days.
    member, rng = int(np.argsort(workload.rates)[50]), np.random.default_rng(seed)
    row_count = int(workload.rates[member] * DAY_S / 2)
    rows = concatenate_batches(
        [
            encoder.encode_columns(workload.generate_batch(member, day * DAY_S, row_count, rng))
            for day in np.arange(0.25, DAY_COUNT, 0.5)
        ]
    )
    times = np.linspace(0, DAY_COUNT * DAY_S, rows.row_count, endpoint=False)
    days = (times[rows.labels > 0] + draw_delays(rng, 7 * DAY_S, rows.labels.sum())) // DAY_S + 1
    prior = np.float32([logit(BASE_RATE), *np.zeros(sum(SIZES) - 1)])
    model, plain = (
        LocalModel(prior, SIZES, BASE_RATE),
        NonPrivateLearner(len(prior), DRIFT_VARIANCE),
    )

    def iterate_feed(report_days, steps_per_day):
        ends = np.arange(1, DAY_COUNT * steps_per_day + 1) / steps_per_day
        seconds = ORIGIN_S + times, ORIGIN_S + DAY_S * report_days, ORIGIN_S + DAY_S * ends
        return zip(ends, create_feed(rows.indexes, rows.labels, *seconds), strict=True)

    weights, gains = {day: [] for day in MEASURED_DAYS}, []
    for day, batches in iterate_feed(days, 1):
        for batch in batches:
            model.learn_rows(batch, float(ORIGIN_S + DAY_S * day))
        if day in weights:
            model.refit_model(prior)
            weights[day].append(model.compute_weights(prior))
    delays = np.sort(draw_delays(rng, 7, 5_000)) + 1
    # A whole file at once would make the plain learner's level swing.
    for day, batches in iterate_feed(days + rng.random(len(days)), STEPS_PER_DAY):
        train_plain_learner(plain, batches, delays.searchsorted(day) / len(delays))
        if day in weights:
            weights[day].append(plain.parameters.copy())
    for day, candidates in weights.items():
        holdout = encode_holdout(workload.generate_batch(member, day * DAY_S, 60_000, rng))
        logits = [item[holdout.indexes].sum(1, float) for item in candidates]
        logits += [logit(holdout.targets), np.full_like(logits[0], logit(holdout.targets.mean()))]
        *losses, constant_loss = (compute_log_loss(item, holdout.targets) for item in logits)
        gains.append(constant_loss - np.array(losses))
    *shares, _ = np.sum(gains, 0) / np.sum(gains, 0)[-1]
    return shares


if __name__ == "__main__":
    for seed in map(int, sys.argv[1:]):
        print(
            "seed {}: local model {:.3f}, plain learner {:.3f}".format(seed, *measure_gains(seed))
        )
