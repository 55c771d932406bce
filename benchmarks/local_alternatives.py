"""Each member's local model against the snapshot, training alone and a plain online learner.

Usage: python -m benchmarks.local_alternatives DIRECTORY WORKLOAD:SEED:MEMBER_COUNT...

Each alliance is simulated with prompt labels and with reports after a median of 20 s, which takes
10 s per member. DIRECTORY keeps its snapshots, so a second run only replays up to 12 members. The
losses are the expected ones on each member's own traffic, in the last sixth of 1,500 rounds.
"""

import json
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path

import numpy as np
from scipy.special import logit

from meshwell.features import (
    BENCHMARK_FEATURES,
    EncodedBatch,
    LabelCode,
    RowEncoder,
    concatenate_batches,
)
from meshwell.local_model import LocalModel
from meshwell_testbed.evaluation import compute_log_loss, get_evaluation_rounds
from meshwell_testbed.evaluation.baselines import DRIFT_VARIANCES, NonPrivateLearner
from meshwell_testbed.evaluation.members import MAX_LOCAL_EXCESS, create_member_holdout
from meshwell_testbed.simulation import Simulation, SimulationSettings

ROUND_COUNT, CYCLE_ROUND_COUNT, REPLAYED_MEMBER_COUNT = 1_500, 7, 12
ORIGIN_S, INTERVAL_S, DELAYS_S = 1.7e9, 0.2, (0, 20)
SIZES = BENCHMARK_FEATURES.field_sizes
ALTERNATIVES = "snapshot", "alone", "plain"


def get_snapshot(machine):
    return machine.get_learner().compute_parameters(True) if machine.slot == 0 else None


def load_snapshots(path, settings):
    """Return a snapshot for each cycle."""
    if not path.exists():
        with Simulation(settings, settings.create_workload()) as simulation:
            snapshots = []
            for number in range(0, ROUND_COUNT + 1, CYCLE_ROUND_COUNT):
                simulation.run_rounds(number - simulation.round_index)
                snapshots.append(simulation.call_machines(get_snapshot)[0])
        np.save(path, snapshots)
    return np.load(path)


def draw_delays(rng, median_s, count):
    return median_s * rng.lognormal(0, 1, count).clip(max=6)


def create_feed(indexes, labels, times, report_times, ends):
    """Yield the batches that are due by each of `ends`. Labelled rows have no `report_times`."""
    ids = np.arange(1, len(labels) + 1, dtype=np.uint64)
    feeds = [EncodedBatch(indexes, labels, ids, times)]
    if report_times is not None:
        frauds = np.flatnonzero(labels)[report_times.argsort(kind="stable")]
        feeds[0].labels = np.full_like(labels, LabelCode.TRANSACTION)
        codes = np.full(len(frauds), LabelCode.FRAUD_REPORT, np.uint8)
        columns = indexes[frauds], codes, ids[frauds], np.sort(report_times), times[frauds]
        feeds.append(EncodedBatch(*columns))
    bounds = [np.append(0, feed.event_times.searchsorted(ends, "right")) for feed in feeds]
    for index in range(len(ends)):
        parts = (slice(*item[index : index + 2]) for item in bounds)
        batches = map(EncodedBatch.select_rows, feeds, parts)
        yield [batch for batch in batches if batch.row_count]


def train_plain_learner(learner, batches, reported_share):
    """It knows the delays, and takes as many transactions as have had time to be reported."""
    batch = concatenate_batches(batches)
    is_fraud = np.isin(batch.labels, (LabelCode.FRAUD, LabelCode.FRAUD_REPORT))
    is_used = is_fraud | (
        np.random.default_rng(batch.id_hashes[0]).random(len(is_fraud)) < reported_share
    )
    learner.train_batch(batch.indexes[is_used], is_fraud[is_used])


def replay_member(workload, member, snapshots, delay_s):
    """Return the mean losses, and the local model's CPU time."""
    encoder, rng = RowEncoder(BENCHMARK_FEATURES), np.random.default_rng([workload.seed, member])
    rounds = [workload.encode_member_round(member, index, encoder) for index in range(ROUND_COUNT)]
    rows, bounds = concatenate_batches(rounds), np.cumsum([0, *(item.row_count for item in rounds)])
    ends = ORIGIN_S + INTERVAL_S * np.arange(ROUND_COUNT + 1)
    times = np.interp(np.arange(rows.row_count) + 0.5, bounds, ends)
    report_times = times[rows.labels > 0] + draw_delays(rng, delay_s, rows.labels.sum())
    feed = create_feed(
        rows.indexes, rows.labels, times, report_times if delay_s else None, ends[1:]
    )
    shares = np.sort(draw_delays(rng, delay_s, 5_000)).searchsorted(ends - ORIGIN_S) / 5_000
    base_rate = workload.declared_base_rate
    snapshot = prior = np.float32([logit(base_rate), *np.zeros(sum(SIZES) - 1)])
    model, losses, cpu_s = LocalModel(prior, SIZES, base_rate), [], 0.0
    plain = NonPrivateLearner(len(prior), DRIFT_VARIANCES[-1], base_rate)
    for number, batches in enumerate(feed, 1):
        start_s = time.thread_time()
        for batch in batches:
            model.learn_rows(batch, float(ends[number]))
        if number % CYCLE_ROUND_COUNT == 0:
            model.advance_rounds(
                CYCLE_ROUND_COUNT, snapshot := snapshots[number // CYCLE_ROUND_COUNT]
            )
        if task := model.create_refit_task(snapshot):
            task()()
        cpu_s += time.thread_time() - start_s
        if batches:
            train_plain_learner(plain, batches, shares[number])
        if number in get_evaluation_rounds(ROUND_COUNT):
            holdout = create_member_holdout(workload, member, number)
            alone = LocalModel(prior, SIZES, base_rate, model.encode_state())
            alone.refit_model(prior)
            candidates = model.compute_weights(snapshot), snapshot, alone.compute_weights(prior)
            logits = [
                item[holdout.indexes].sum(1, float) for item in (*candidates, plain.parameters)
            ]
            losses.append([compute_log_loss(item, holdout.targets) for item in logits])
    return dict(zip(("local", *ALTERNATIVES), np.mean(losses, 0), strict=True)) | {"cpu_s": cpu_s}


def measure_alliance(directory, case, delay_s):
    name, seed, member_count = case.split(":")
    settings = SimulationSettings(
        int(member_count), ROUND_COUNT, int(seed), name, label_delay_s=delay_s
    )
    snapshots = load_snapshots(directory / f"{case}-{delay_s}.npy", settings)
    workload = settings.create_workload()
    return [
        {"case": case, "delay_s": delay_s, "member": member}
        | replay_member(workload, member, snapshots, delay_s)
        for member in np.flatnonzero(workload.rates[:REPLAYED_MEMBER_COUNT]).tolist()
    ]


def print_summary(results):
    for delay_s in DELAYS_S:
        members = [item for item in results if item["delay_s"] == delay_s]
        excesses = np.array(
            [item["local"] / min(item[name] for name in ALTERNATIVES) - 1 for item in members]
        )
        print(
            f"delay {delay_s} s: of {len(members)} members, {(excesses > MAX_LOCAL_EXCESS).sum()}",
            f"are over 1% behind the best alternative, and {(excesses > 0.02).sum()} over 2%;",
            f"mean {excesses.mean():.2%}, worst {excesses.max():.2%};",
            f"CPU time {sum(item['cpu_s'] for item in members):.0f} s",
        )


if __name__ == "__main__":
    (directory := Path(sys.argv[1])).mkdir(exist_ok=True)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        jobs = product([directory], sys.argv[2:], DELAYS_S)
        futures = [pool.submit(measure_alliance, *job) for job in jobs]
        results = [item for future in futures for item in future.result()]
    (directory / "members.json").write_text(json.dumps(results))
    print_summary(results)
