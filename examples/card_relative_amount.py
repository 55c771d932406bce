"""Add each amount over its card's mean in the previous 30 days to a CSV file in order of time.

Usage: python card_relative_amount.py < transactions.csv > with_ratio.csv
The input needs `card_number`, `amount`, and `event_time` in ISO 8601 with a zone.
"""

import csv
import sys
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from datetime import datetime

WINDOW_S = 30 * 86_400


def compute_amount_ratios(rows: Iterable[tuple[str, float, float]]) -> Iterator[float | None]:
    """A row is a card, a time in seconds and an amount. A card without history gets None."""
    histories: defaultdict[str, deque[tuple[float, float]]] = defaultdict(deque)
    previous_time_s = float("-inf")
    for number, (card, time_s, amount) in enumerate(rows, 1):
        if time_s < previous_time_s:
            raise ValueError(f"row {number} has an earlier event_time than the row before it")
        history, previous_time_s = histories[card], time_s
        while history and history[0][0] < time_s - WINDOW_S:
            history.popleft()
        total = sum(earlier_amount for _, earlier_amount in history)
        yield amount * len(history) / total if total > 0 else None
        history.append((time_s, amount))


if __name__ == "__main__":
    rows = list(reader := csv.DictReader(sys.stdin))
    ratios = compute_amount_ratios(
        (
            row["card_number"],
            datetime.fromisoformat(row["event_time"]).timestamp(),
            float(row["amount"]),
        )
        for row in rows
    )
    writer = csv.DictWriter(sys.stdout, [*(reader.fieldnames or ()), "amount_ratio"])
    writer.writeheader()
    writer.writerows(row | {"amount_ratio": ratio} for row, ratio in zip(rows, ratios, strict=True))
