"""The recipe for card-relative features in docs/reference/features.md."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from scipy.special import expit

from examples.card_relative_amount import compute_amount_ratios
from meshwell_testbed.backtest.figures import compute_ranking_quality
from meshwell_testbed.evaluation import compute_log_loss
from meshwell_testbed.workload.cards import DAY_S, CardHistory
from tests.importer.simulated_terminals import generate_transactions
from tests.local_model.test_accuracy import replay_history

EXAMPLE_PATH = Path(__file__).parents[2] / "examples/card_relative_amount.py"
AMOUNT_EDGES, RATIO_EDGES = [10, 20, 50, 100, 200, 500], [0.5, 1, 1.5, 2, 2.5, 3, 4, 6]


def measure_feature_sets(day_count, card_count, seed):
    """Return the log loss and average precision of each, with reports after 7 days."""
    table = generate_transactions(day_count, card_count, 2 * card_count, seed)
    times, amounts = 1.6e9 + table.TX_TIME_SECONDS.to_numpy(), table.TX_AMOUNT.to_numpy()
    rows = zip(table.CUSTOMER_ID.tolist(), times.tolist(), amounts.tolist(), strict=True)
    ratios = np.array(list(compute_amount_ratios(rows)), float)
    ratio_buckets = np.searchsorted([*RATIO_EDGES, np.inf], ratios, "right")
    exact_buckets = np.searchsorted(sorted([*AMOUNT_EDGES, 220]), amounts, "right")
    feature_sets = {
        "round edges": [np.searchsorted(AMOUNT_EDGES, amounts, "right")],
        "an edge at 220": [exact_buckets],
        "that edge and amount_ratio": [exact_buckets, ratio_buckets],
    }
    results = {}
    for name, buckets in feature_sets.items():
        columns = np.stack([0 * ratio_buckets, table.TERMINAL_ID, *buckets], axis=1)
        sizes = (columns.max(0) + 1).tolist()
        indexes = (columns + np.cumsum([0, *sizes[:-1]])).astype(np.uint16)
        history = CardHistory(indexes, table.TX_FRAUD.to_numpy() > 0, times)
        is_fraud, logits = replay_history(history, 7 * DAY_S, field_sizes=sizes)
        labels = is_fraud.astype(float)
        average_precision, _ = compute_ranking_quality(expit(logits), labels, 0.005)
        results[name] = compute_log_loss(logits, labels), average_precision
    return results


def test_edge_and_ratio_each_lower_the_loss():
    (round_loss, _), (edge_loss, _), (ratio_loss, _) = measure_feature_sets(50, 3_000, 3).values()
    assert edge_loss < 0.98 * round_loss
    assert ratio_loss < 0.95 * edge_loss


def test_ratio_uses_only_the_same_cards_previous_30_days():
    days_and_rows = [(1, "a", 10), (2, "b", 70), (3, "a", 30), (4, "a", 40), (33, "a", 7)]
    text = "card_number,event_time,amount\n" + "".join(
        f"{card},{np.datetime64('2026-01-01T00:00') + np.timedelta64(day, 'D')}Z,{amount}\n"
        for day, card, amount in days_and_rows
    )
    output = subprocess.check_output([sys.executable, EXAMPLE_PATH], input=text, text=True)
    ratios = [line.split(",")[-1] for line in output.splitlines()]
    assert ratios == ["amount_ratio", "", "", "3.0", "2.0", "0.2"]


def test_rows_out_of_order_are_refused():
    with pytest.raises(ValueError, match="row 2 has an earlier event_time"):
        list(compute_amount_ratios([("a", 2.0, 1.0), ("b", 1.0, 1.0)]))
