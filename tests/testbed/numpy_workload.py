"""The plain twin of the native row generator."""

import numpy as np

from meshwell_testbed.workload.standard import (
    CODED_COLUMNS,
    MERCHANT_COUNT,
    NUMERIC_COLUMNS,
    NUMERIC_KNOT_COUNT,
    REGION_COUNT,
    WEIGHT_TABLES,
    compute_true_weights,
    sample_zipf,
)

CARDS_PER_MEMBER = 2_000_000
HOME_REGION_SHARE = 0.3


def compute_true_probabilities(workload, rows, second):
    ends = np.cumsum([size for size, _ in WEIGHT_TABLES.values()])
    tables = np.split(compute_true_weights(workload.seed, second, True), ends[:-1])
    weights = dict(zip(WEIGHT_TABLES, tables, strict=True))
    names = [*CODED_COLUMNS, "merchant_id", "mcc", "merchant_country", "merchant_region"]
    logits = workload.bias + sum(weights[name][rows[name]] for name in names)
    logits += weights["mcc_entry_mode"][rows["mcc"] * 6 + rows["entry_mode"]]
    for name, (log_mean, log_deviation, _) in NUMERIC_COLUMNS.items():
        z_scores = (np.log(np.maximum(rows[name], 1e-9)) - log_mean) / log_deviation
        positions = np.clip(1.5 * z_scores + 4, 0, NUMERIC_KNOT_COUNT - 1)
        logits += np.interp(positions, np.arange(NUMERIC_KNOT_COUNT), weights[name])
        if name == "amount":
            cross = rows["mcc"] * NUMERIC_KNOT_COUNT + np.rint(positions).astype(np.int64)
            logits += weights["mcc_amount"][cross]
    return 1 / (1 + np.exp(-logits))


def generate_batch(workload, member_index, second, row_count, rng):
    merchants = sample_zipf(MERCHANT_COUNT, row_count, rng)
    home_merchants = merchants - merchants % REGION_COUNT + member_index % REGION_COUNT
    merchants = np.where(rng.random(row_count) < HOME_REGION_SHARE, home_merchants, merchants)
    rows = {name: sample_zipf(spec[0], row_count, rng) for name, spec in CODED_COLUMNS.items()}
    rows["merchant_id"] = merchants
    rows["mcc"] = workload.merchant_mcc[merchants]
    rows["merchant_country"] = workload.merchant_country[merchants]
    rows["merchant_region"] = merchants % REGION_COUNT
    for name, (log_mean, log_deviation, _) in NUMERIC_COLUMNS.items():
        rows[name] = rng.lognormal(log_mean, log_deviation, row_count)
    rows["true_probability"] = compute_true_probabilities(workload, rows, second)
    rows.update({name: np.round(rows[name], 2) for name in NUMERIC_COLUMNS})
    rows["account_age_days"] = rows["account_age_days"].astype(np.int64)
    cards = sample_zipf(CARDS_PER_MEMBER, row_count, rng, 0.3)
    rows["card_id"] = member_index * CARDS_PER_MEMBER + cards
    rows["is_fraud"] = (rng.random(row_count) < rows["true_probability"]).astype(np.int8)
    return rows
