"""The local model, without a snapshot, on bursts from stolen cards and on fraudulent terminals.

Usage: python -m benchmarks.local_cards [SEED]
"""

import sys

import numpy as np
from scipy.special import expit

from meshwell_testbed.evaluation import compute_log_loss
from meshwell_testbed.workload.cards import DAY_S, generate_card_history
from tests.local_model.test_accuracy import replay_history

# Rows, days, bursts and terminals.
STREAMS = {"stolen cards": (1_000_000, 500, 550, 0), "terminals": (900_000, 180, 150, 180)}

if __name__ == "__main__":
    for name, arguments in STREAMS.items():
        history = generate_card_history(*arguments, seed=int(sys.argv[1]) if sys.argv[1:] else 0)
        for day_count in (0, 7, 21):
            labels, logits = replay_history(history, day_count * DAY_S)
            labels, rate = labels.astype(float), labels.mean()
            constant = np.full(len(labels), np.log(rate / (1 - rate)))
            print(
                f"{name}, {day_count} days: loss {compute_log_loss(logits, labels):.4f}, "
                f"constant {compute_log_loss(constant, labels):.4f}, "
                f"mean score over rate {expit(logits).mean() / rate:.2f}"
            )
