"""Replay the members that `record.py` recorded through the local model.

Usage: python replay.py RESULT_PATH DELAYS_S ALLIANCE_DIRECTORY...
"""

import os
import pickle
import sys
import time
from multiprocessing import Pool
from pathlib import Path

import numpy as np
from scipy.special import expit, logit

from meshwell.features import BENCHMARK_FEATURES, EncodedBatch, LabelCode
from meshwell.local_model import LocalModel
from meshwell_testbed.evaluation import compute_log_loss

IS_FRESH = False
ORIGIN_S = 1.7e9


def create_batches(path, delay_s):
    base_rate, indexes, labels, bounds, holdouts = pickle.loads(path.read_bytes())
    ids = np.arange(1, len(labels) + 1, dtype=np.uint64)
    times = ORIGIN_S + 0.2 * np.interp(ids - 0.5, bounds, np.arange(len(bounds)))
    frauds, rng = np.flatnonzero(labels), np.random.default_rng(len(labels))
    reported = times[frauds] + delay_s * rng.lognormal(0, 1, len(frauds)).clip(max=6)
    frauds, reported = frauds[reported.argsort()], np.sort(reported)
    report_bounds = reported.searchsorted(ORIGIN_S + 0.2 * np.arange(len(bounds)))
    codes = 0 * labels + np.uint8(LabelCode.TRANSACTION) if delay_s else labels
    feeds = [(EncodedBatch(indexes, codes, ids, times), bounds)]
    if delay_s:
        codes = np.full(len(frauds), LabelCode.FRAUD_REPORT, np.uint8)
        feeds.append(
            (
                EncodedBatch(indexes[frauds], codes, ids[frauds], reported, times[frauds]),
                report_bounds,
            )
        )
    batches = [
        [rows.select_rows(slice(b[i], b[i + 1])) for rows, b in feeds if b[i] < b[i + 1]]
        for i in range(len(bounds) - 1)
    ]
    return base_rate, batches, holdouts, len(labels), len(frauds)


def measure_logits(logits, targets):
    """Return the loss, the loss at the best level, and the mean score."""
    shifted = logits
    for _ in range(2):
        shifted = shifted + np.log(targets.mean() / expit(shifted).mean())
    return (
        compute_log_loss(logits, targets),
        compute_log_loss(shifted, targets),
        expit(logits).mean(),
    )


def replay_member(path, delay_s):
    base_rate, batches, holdouts, row_count, fraud_count = create_batches(path, delay_s)
    snapshots = pickle.loads(path.with_name(f"snapshots-{delay_s}").read_bytes())
    snapshot = prior = np.float32(
        [logit(base_rate), *np.zeros(BENCHMARK_FEATURES.parameter_count - 1)]
    )
    model = LocalModel(prior, BENCHMARK_FEATURES.field_sizes, base_rate)
    results, cpu_s, refit_count = [], 0.0, 0
    for number, round_batches in enumerate(batches, 1):
        snapshot, start_s = snapshots.get(number, snapshot), time.thread_time()
        for batch in round_batches:
            model.learn_rows(batch, ORIGIN_S + 0.2 * number)
        if number % 7 == 0:
            model.advance_rounds(7, snapshot)
        if task := model.create_refit_task(snapshot):
            task()()
            refit_count += 1
        cpu_s += time.thread_time() - start_s
        if number in holdouts:
            indexes, targets = holdouts[number]
            alone = LocalModel(
                prior, BENCHMARK_FEATURES.field_sizes, base_rate, model.encode_state()
            )
            candidates = (
                LocalModel(
                    prior, BENCHMARK_FEATURES.field_sizes, base_rate, model.encode_state()
                ).compute_logits(snapshot, indexes)
                if IS_FRESH
                else model.compute_current_logits(snapshot, indexes),
                snapshot[indexes].sum(1, dtype=float),
                alone.compute_logits(prior, indexes),
                logit(targets.clip(1e-9, 1 - 1e-9)),
            )
            results.append([measure_logits(logits, targets) for logits in candidates])
    key = path.parent.name, path.name, delay_s
    return key, (np.mean(results, 0), row_count, fraud_count, cpu_s, refit_count)


if __name__ == "__main__":
    paths = [path for name in sys.argv[3:] for path in sorted(Path(name).glob("member-*"))]
    jobs = [(path, int(delay_s)) for delay_s in sys.argv[2].split(",") for path in paths]
    with Pool(int(os.environ.get("WORKERS", 3))) as pool:
        Path(sys.argv[1]).write_bytes(pickle.dumps(dict(pool.starmap(replay_member, jobs, 2))))
