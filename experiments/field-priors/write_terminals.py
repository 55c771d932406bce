"""Write 90 days of compromised terminals as a labelled CSV file for `meshwell backtest`.

Usage: python write_terminals.py OUTPUT_FILE SEED
"""

import sys
from pathlib import Path

import numpy as np

from meshwell_testbed.workload.cards import generate_card_history

history = generate_card_history(450_000, 90, 75, 90, int(sys.argv[2]))
times = np.datetime_as_string(history.times.astype("datetime64[s]"), timezone="UTC")
with Path(sys.argv[1]).open("w") as file:
    print("transaction_id,event_time,amount,category,city,card_id,terminal_id,is_fraud", file=file)
    for row, (_, amount, _, category, city, card, terminal) in enumerate(history.indexes.tolist()):
        values = f"{1.5**amount:.2f},g{category},y{city},c{card},t{terminal}"
        print(f"r{row},{times[row]},{values},{int(history.is_fraud[row])}", file=file)
