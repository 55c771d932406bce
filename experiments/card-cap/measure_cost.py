"""The cost of durable charges: `python measure_cost.py NEW_FILE CARD_COUNT ROWS_PER_CYCLE`."""

import sys
import time
from pathlib import Path

import numpy as np
import psutil
from card_budgets import CardBudgets, RowNorms

CYCLE_COUNT = 50

path, card_count, row_count = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
table, random = CardBudgets(path, 0, 1), np.random.default_rng(0)
hashes = random.integers(2**63, size=card_count)


def run_cycle(card_hashes: np.ndarray) -> None:
    for card_hash in card_hashes.tolist():
        table.charge_row(RowNorms(card_hash, 0, 0.003, 1, False))
    table.commit_charges()


run_cycle(hashes)
start_s, start_bytes = time.process_time(), psutil.Process().io_counters().write_chars
for _ in range(CYCLE_COUNT):
    run_cycle(random.choice(hashes, row_count))
cpu_ms = 1e3 * (time.process_time() - start_s) / CYCLE_COUNT
written_kb = (psutil.Process().io_counters().write_chars - start_bytes) / CYCLE_COUNT / 1e3
table.close()
print(f"per cycle: {cpu_ms:.2f} ms, {written_kb:.0f} kB written")
print(f"per card: {path.stat().st_size / card_count:.0f} bytes")
