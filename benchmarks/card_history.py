"""The local model with card history against a tuned LightGBM, with fraud reports after 7 days.

Usage: python -m benchmarks.card_history [SEED...]

Both score each day of the last fifth before they get its rows and reports, and both fit their trees
once a week. LightGBM (`pip install -e .[benchmarks]`, or it is skipped) has the same history
and merchant features, the raw columns, and every row whose label is known. Its settings are the
best of a grid on the newest fifth of its first training set.
"""

import itertools
import math
import sys
from importlib.util import find_spec

import msgspec
import numpy as np

from meshwell.features import DEFAULT_FEATURES, LabelCode, RowEncoder, RowKind
from meshwell.local_features import LocalFeatureModel, LocalFeatureState
from meshwell.local_features.card_index import select_history
from meshwell.local_features.history import compute_history
from meshwell.local_features.labels import LabelTable
from meshwell.local_features.rows import Layout, create_rows
from meshwell.local_features.training import FeatureTable
from meshwell.local_model import LocalModel
from meshwell_testbed.backtest.figures import compute_ranking_quality
from meshwell_testbed.backtest.member_model import finish_steps
from tests.local_features.histories import (
    DAY_S,
    generate_compromised_terminals,
    generate_stolen_cards,
)

WORKLOADS = {
    "stolen cards": lambda seed: generate_stolen_cards(120, 8_000, seed),
    "compromised terminals": lambda seed: generate_compromised_terminals(120, 4_000, seed),
}
SPEC = msgspec.structs.replace(DEFAULT_FEATURES, optional_columns=DEFAULT_FEATURES.column_names)
COLUMNS = ("card_id", "card"), ("device_score", "number")
KEY, DELAY_S, BASE_RATE, FIT_INTERVAL_DAYS = bytes(32), 7 * DAY_S, 0.005, 7
GRID = {"num_leaves": (7, 15, 31, 63), "reg_lambda": (3, 30), "colsample_bytree": (0.4, 0.8)}
ENCODER = RowEncoder(SPEC, local_columns=COLUMNS)


def encode_rows(columns, rows, kind):
    body = {name: values[rows].tolist() for name, values in columns.items() if name != "is_fraud"}
    return finish_steps(ENCODER.encode_body(msgspec.json.encode(body), "application/json", kind))


def create_reports(columns, rows):
    reports = encode_rows(columns, rows, RowKind.TRANSACTIONS).unpack_columns()
    reports.labels = np.full(reports.row_count, LabelCode.FRAUD_REPORT, np.uint8)
    reports.event_times = reports.transaction_times + DELAY_S
    return reports.pack_columns()


def score_with_meshwell(columns, test_day):
    """Return the logits of the local model alone, and with the local features."""
    prior = np.zeros(SPEC.parameter_count, np.float32)
    prior[0] = math.log(BASE_RATE)
    local_model = LocalModel(prior, SPEC.field_sizes, BASE_RATE)
    model = LocalFeatureModel(LocalFeatureState(), SPEC, COLUMNS, KEY, 1_000, None, None)
    days, report_days = columns["event_time"] // DAY_S, (columns["event_time"] + DELAY_S) // DAY_S
    logits, terms = np.zeros((2, len(days)))
    for day in np.unique(days):
        end_s = (day + 1) * DAY_S
        if day >= test_day:
            rows = encode_rows(columns, days == day, None)
            logits[days == day] = local_model.compute_logits(prior, rows.view_indexes())
            model.merge_labels()
            if (day - test_day) % FIT_INTERVAL_DAYS == 0:
                model.update_model()
            terms[days == day] = finish_steps(model.score_rows(rows, end_s))
        transactions = encode_rows(columns, days == day, RowKind.TRANSACTIONS)
        reports = create_reports(columns, (report_days == day) & (columns["is_fraud"] > 0))
        for batch in transactions, reports:
            local_model.learn_rows(batch, end_s)
            model.add_batch(batch, model.create_rows(batch, end_s), 0, batch.labels, end_s)
    return logits, logits + np.nan_to_num(terms)


def compute_features(columns):
    """Return the trees' features of each row, and the merchant, with the categorical indexes."""
    layout = Layout(b"", COLUMNS[1:], len(SPEC.field_sizes))
    table, row_count = FeatureTable(SPEC, layout), len(columns["is_fraud"])
    batches = (
        encode_rows(columns, slice(start, start + 20_000), None)
        for start in range(0, row_count, 20_000)
    )
    rows = np.concatenate([create_rows(batch, layout, KEY, 2e9) for batch in batches])
    history, labels = select_history(rows, table.merchant_field), LabelTable(b"")
    reports = create_reports(columns, columns["is_fraud"] > 0).unpack_columns()
    # As for Meshwell, a report arrives at the end of its day.
    reports.event_times = (reports.event_times // DAY_S + 1) * DAY_S
    labels.add_statements(reports, np.zeros(reports.row_count, bool), table.merchant_field, 1)
    labels.merge_statements(bytes(labels.new), 0)()
    days = np.unique(rows["time_s"] // DAY_S).astype(int)
    shares = (1 + np.bincount(history["merchant"], minlength=SPEC.parameter_count)) / row_count
    shares, features = (
        shares[history["merchant"]],
        compute_history(history, history, days, row_count),
    )
    values = table.create_columns(rows, features, days, labels.merchant_frauds, shares)
    return np.column_stack([*values, history["merchant"]]), table.category_indexes.tolist()


def score_with_lightgbm(columns, test_day):
    import lightgbm

    (values, categories), labels = compute_features(columns), columns["is_fraud"]
    days, logits = columns["event_time"] // DAY_S, np.zeros(len(labels))

    def create_dataset(start, stop, has_merchant, reference=None):
        indexes = [*categories, values.shape[1] - 1] if has_merchant else categories
        rows = values[start:stop, : None if has_merchant else -1]
        return lightgbm.Dataset(rows, labels[start:stop], reference, categorical_feature=indexes)

    def evaluate_settings(settings, has_merchant):
        stop = days.searchsorted(test_day - DELAY_S // DAY_S)
        training = create_dataset(0, stop * 4 // 5, has_merchant)
        validation = create_dataset(stop * 4 // 5, stop, has_merchant, training)
        stopping = lightgbm.early_stopping(50, verbose=False)
        booster = lightgbm.train(settings, training, 1_000, [validation], callbacks=[stopping])
        precision = booster.best_score["valid_0"]["average_precision"]
        return precision, booster.best_iteration, settings, has_merchant

    fixed = {"objective": "binary", "metric": "average_precision", "learning_rate": 0.05}
    fixed |= {"max_delta_step": 3, "verbosity": -1, "num_threads": 1, "deterministic": True}
    grid = [fixed | dict(zip(GRID, x, strict=True)) for x in itertools.product(*GRID.values())]
    best = max((evaluate_settings(x, False) for x in grid), key=lambda result: result[0])
    best = max(best, evaluate_settings(best[2], True), key=lambda result: result[0])
    _, tree_count, settings, has_merchant = best
    for day in np.arange(test_day, days[-1] + 1, FIT_INTERVAL_DAYS):
        stop, start, end = days.searchsorted(
            day + np.array([-DELAY_S // DAY_S, 0, FIT_INTERVAL_DAYS])
        )
        booster = lightgbm.train(settings, create_dataset(0, stop, has_merchant), tree_count)
        rows = values[start:end, : None if has_merchant else -1]
        logits[start:end] = booster.predict(rows, raw_score=True)
    return logits


def measure_models(columns, has_lightgbm):
    """Return each model's average precision, log loss, and mean score over the fraud rate."""
    days = columns["event_time"] // DAY_S
    test_day = days[len(days) * 4 // 5]
    names = "without history", "Meshwell", "LightGBM"
    logits = score_with_meshwell(columns, test_day)
    logits += (score_with_lightgbm(columns, test_day),) if has_lightgbm else ()
    labels, results = columns["is_fraud"][days >= test_day].astype(float), {}
    for name, values in zip(names, (x[days >= test_day] for x in logits), strict=False):
        probabilities = 1 / (1 + np.exp(-values))
        precision, _ = compute_ranking_quality(probabilities, labels, BASE_RATE)
        loss = np.mean(np.logaddexp(0, values) - labels * values)
        results[name] = precision, loss, probabilities.mean() / labels.mean()
    return results


if __name__ == "__main__":
    for seed, (workload, generate) in itertools.product(sys.argv[1:] or "0", WORKLOADS.items()):
        results = measure_models(generate(int(seed)), bool(find_spec("lightgbm")))
        for name, (precision, loss, level) in results.items():
            figures = f"average precision {precision:.3f}, loss {loss:.5f}, level {level:.2f}"
            print(f"{workload}, seed {seed}, {name}: {figures}", flush=True)
