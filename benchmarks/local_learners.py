"""Compare the local model, without a snapshot, with River and Vowpal Wabbit.

Usage: python -m benchmarks.local_learners [STREAM ...]   (needs `pip install river vowpalwabbit`)

Every learner gets the same parameter indexes, and scores each row before training on it. The figure
is the log loss on the second half of the stream. River and Vowpal Wabbit are reported at the best
setting of a grid on that same half, which favors them.
"""

import sys

import numpy as np
import vowpalwabbit
from river import linear_model, optim

from meshwell.features import (
    BENCHMARK_FEATURES,
    EncodedBatch,
    FeatureSpec,
    Field,
    RowEncoder,
    concatenate_batches,
)
from meshwell.local_model import LocalModel
from meshwell_testbed.evaluation import compute_log_loss, compute_ranking_quality
from meshwell_testbed.workload import create_workload
from tests.importer.simulated_terminals import generate_transactions

STREAMS = ("standard:0", "uneven:0", "family:0", "family:1", "family:2", "terminals:0")
MAX_ROW_COUNT = 600_000
BASE_RATE = 0.003
BIAS = float(np.log(BASE_RATE / (1 - BASE_RATE)))
RIVER_SETTINGS = [
    (name, rate) for name in ("SGD", "AdaGrad") for rate in (0.003, 0.01, 0.03, 0.1, 0.3, 1, 3)
]
VOWPAL_WABBIT_SETTINGS = [
    *(f"-l {rate}" for rate in (0.1, 0.2, 0.4, 0.8, 1.6, 3, 6, 12)),
    *(f"--sgd --power_t 0 -l {rate}" for rate in (0.003, 0.01, 0.03, 0.1, 0.3, 1)),
    "--coin",
]


def create_stream(name, seed):
    if name == "terminals":
        amount = Field(("TX_AMOUNT",), edges=tuple(np.arange(10.0, 400, 10).tolist()))
        fields = (amount, Field(("TERMINAL_ID",), 40_000))
        spec = FeatureSpec("TX_FRAUD", fields)
        table = generate_transactions(90, seed=seed)[[*spec.column_names, spec.label_column]]
        return spec, RowEncoder(spec).encode_columns(table.to_dict("list"))
    workload, encoder = create_workload(name, None, seed), RowEncoder(BENCHMARK_FEATURES)
    member = int(np.argmax(workload.rates * (600 * workload.rates < MAX_ROW_COUNT)))
    rounds = [workload.encode_member_round(member, index, encoder) for index in range(3_000)]
    return BENCHMARK_FEATURES, concatenate_batches(rounds)


def run_local_model(spec, batch):
    prior = np.float32([BIAS, *np.zeros(spec.parameter_count - 1)])
    model = LocalModel(prior, spec.field_sizes, BASE_RATE)
    for start in range(0, batch.row_count, 100):
        rows = batch.select_rows(slice(start, start + 100))
        yield from model.compute_current_logits(prior, rows.indexes)
        times = start + np.arange(rows.row_count, dtype=float)
        model.learn_rows(EncodedBatch(rows.indexes, rows.labels, None, times))
        if task := model.create_refit_task(prior):
            task()()


def run_river(setting, batch):
    model = linear_model.LogisticRegression(
        getattr(optim, setting[0])(setting[1]), intercept_init=BIAS
    )
    for row, label in zip(batch.indexes[:, 1:], batch.labels.tolist(), strict=True):
        features = dict.fromkeys(row.tolist(), 1.0)
        probability = min(1 - 1e-12, max(1e-12, model.predict_proba_one(features)[True]))
        yield np.log(probability / (1 - probability))
        model.learn_one(features, bool(label))


def run_vowpal_wabbit(setting, batch):
    model = vowpalwabbit.Workspace(f"--quiet --loss_function logistic --constant {BIAS} {setting}")
    for row, label in zip(batch.indexes[:, 1:], batch.labels.tolist(), strict=True):
        example = model.parse(f"{2 * label - 1} | {' '.join(map(str, row.tolist()))}")
        model.learn(example)
        yield example.get_simplelabel_prediction()  # from before the update
        model.finish_example(example)


def measure_logits(logits, batch):
    start = batch.row_count // 2
    logits, labels = np.fromiter(logits, float)[start:], batch.labels[start:].astype(float)
    return round(compute_log_loss(logits, labels), 6), round(
        compute_ranking_quality(logits, labels)[0], 3
    )


if __name__ == "__main__":
    for stream in sys.argv[1:] or STREAMS:
        name, seed = stream.split(":")
        spec, batch = create_stream(name, int(seed))
        print(
            stream, "local model", *measure_logits(run_local_model(spec, batch), batch), flush=True
        )
        for run, settings in (
            (run_river, RIVER_SETTINGS),
            (run_vowpal_wabbit, VOWPAL_WABBIT_SETTINGS),
        ):
            best = min(
                (*measure_logits(run(setting, batch), batch), setting) for setting in settings
            )
            print(stream, run.__name__.removeprefix("run_"), *best, flush=True)
