"""How long card history at 1,500 rows/s takes to learn a new kind of fraud.

Usage: python -m benchmarks.new_fraud_delay

This replays the feed of `default_member.py` with stolen cards, a local column of noise, and a new
compromised terminal each minute. A task takes as long as its CPU time. From each onset, one more
terminal has only frauds, and so has a new value of the column, which only a fit can learn. A delay
ends when the term gives such rows MIN_ODDS_RATIO times the usual odds.
"""

import itertools
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.default_member import ROUND_S, ROW_COUNT, generate_batches
from meshwell.features import BENCHMARK_FEATURES, RowEncoder, RowKind
from meshwell.local_features import LocalFeatureModel, LocalFeatureState
from meshwell.storage import LocalFileSystem
from meshwell.storage.segments import SegmentDirectory
from meshwell_testbed.backtest.member_model import finish_steps
from tests.local_features.histories import START_S

ONSETS_S, VALUE_FRAUDS_PER_S, TERMINAL_FRAUDS_PER_S = range(430, 1_000, 110), (1, 4), 0.3
MAX_DELAY_S, PROBE_ROUND_COUNT, MIN_ODDS_RATIO = 900, 5, 5
NEW_VALUES = {"merchant_id": 987_654_321, "device_score": 9.0}
COLUMNS = ("card_id", "card"), ("device_score", "number")
ENCODER = RowEncoder(BENCHMARK_FEATURES, local_columns=COLUMNS)


def encode_rows(columns, kind):
    body = msgspec.json.encode({name: values.tolist() for name, values in columns.items()})
    return finish_steps(ENCODER.encode_body(body, "application/json", kind))


def add_frauds(columns, name, value, frauds_per_s, rng):
    is_new = rng.random(ROW_COUNT) < frauds_per_s * ROUND_S / ROW_COUNT
    columns[name][is_new], columns["is_fraud"][is_new] = value, 1


def compute_mean_term(model, columns, wall_s):
    batch = encode_rows({x: y[:50] for x, y in columns.items() if x != "is_fraud"}, None)
    return np.nan_to_num(finish_steps(model.score_arrivals(batch, wall_s, np.arange(50)))[1]).mean()


def replay_feed(directory, onset_s, value_frauds_per_s):
    """Return the delay in seconds for each of NEW_VALUES, and the tasks' CPU per round in ms."""
    segments = SegmentDirectory(LocalFileSystem(), directory), itertools.count().__next__
    model = LocalFeatureModel(
        LocalFeatureState(), BENCHMARK_FEATURES, COLUMNS, bytes(32), 120, *segments
    )
    rng, delays_s = np.random.default_rng([onset_s, 1]), dict.fromkeys(NEW_VALUES, MAX_DELAY_S)
    apply_result, task_end_s, cpu_s = None, 0.0, 0.0
    for index, columns in enumerate(generate_batches(onset_s, onset_s + MAX_DELAY_S, True)):
        wall_s, age_s = START_S + index * ROUND_S, index * ROUND_S - onset_s
        columns |= {
            "event_time": np.full(ROW_COUNT, wall_s),
            "device_score": rng.normal(size=ROW_COUNT),
        }
        for name in (x for x, delay_s in delays_s.items() if 0 <= age_s < delay_s == MAX_DELAY_S):
            if index % PROBE_ROUND_COUNT == 0:
                probes = columns | {name: np.full(ROW_COUNT, NEW_VALUES[name])}, columns
                new_term, term = (compute_mean_term(model, x, wall_s) for x in probes)
                delays_s[name] = age_s if new_term > term + np.log(MIN_ODDS_RATIO) else MAX_DELAY_S
        if max(delays_s.values()) < MAX_DELAY_S:
            break
        add_frauds(columns, "merchant_id", 10**6 + wall_s // 60, TERMINAL_FRAUDS_PER_S, rng)
        for name, rate in zip(NEW_VALUES, (TERMINAL_FRAUDS_PER_S, value_frauds_per_s), strict=True):
            add_frauds(columns, name, NEW_VALUES[name], rate * (age_s >= 0), rng)
        batch = encode_rows(columns, RowKind.LABELLED)
        model.add_batch(batch, model.create_rows(batch, wall_s), 0, batch.labels, wall_s)
        while task := model.create_write_task():
            task()()
        while task_end_s < wall_s + ROUND_S:
            if apply_result:
                apply_result = apply_result()
            if not (task := model.create_refit_task(task_end_s := max(task_end_s, wall_s))):
                break
            start_s, apply_result = time.process_time(), task()
            task_s = time.process_time() - start_s
            task_end_s, cpu_s = task_end_s + task_s, cpu_s + task_s
    return *delays_s.values(), 1e3 * cpu_s / index


def measure_delays(onset_s, value_frauds_per_s):
    with tempfile.TemporaryDirectory() as directory:
        return replay_feed(Path(directory), onset_s, value_frauds_per_s)


if __name__ == "__main__":
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for rate in VALUE_FRAUDS_PER_S:
            results = np.array(list(pool.map(measure_delays, ONSETS_S, itertools.repeat(rate))))
            names = "terminal, s", f"value with {rate} frauds/s, s", "CPU per round, ms"
            for name, values in zip(names, results.T, strict=True):
                print(f"{name}: mean {values.mean():.1f} of {values.round(1).tolist()}", flush=True)
