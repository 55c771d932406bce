"""Transactions after the description of the Fraud Detection Handbook's simulator.

Customers buy at nearby terminals. Every amount above 220 is fraud. Each day two terminals turn
fraudulent for 28 days, and three customers have a third of their amounts multiplied by 5 for 14.
"""

import numpy as np
import pandas as pd

DAY_S = 86_400


def generate_transactions(day_count, customer_count=5_000, terminal_count=10_000, seed=0):
    rng = np.random.default_rng(seed)
    counts = rng.poisson(rng.uniform(0, 4, customer_count) * day_count)
    customers = rng.permutation(np.repeat(np.arange(customer_count), counts))
    row_count = len(customers)
    seconds = rng.normal(DAY_S / 2, 20_000, row_count).astype(int) % DAY_S
    times = np.sort(rng.integers(0, day_count, row_count) * DAY_S + seconds)
    homes = rng.integers(0, terminal_count, customer_count)[customers]
    locations = (homes + rng.integers(0, 75, row_count)) % terminal_count
    terminals = rng.permutation(terminal_count)[locations]
    means = rng.uniform(5, 100, customer_count)[customers]
    amounts, days = abs(rng.normal(means, means / 2)).round(2), times // DAY_S
    scenarios = (amounts > 220).astype(int)
    for day in range(day_count):
        is_compromised = np.isin(terminals, rng.integers(0, terminal_count, 2))
        scenarios[is_compromised & (day <= days) & (days < day + 28)] = 2
        is_stolen = np.isin(customers, rng.integers(0, customer_count, 3))
        is_stolen &= (day <= days) & (days < day + 14) & (rng.random(row_count) < 1 / 3)
        amounts[is_stolen], scenarios[is_stolen] = (5 * amounts[is_stolen]).round(2), 3
    return pd.DataFrame(
        {
            "TRANSACTION_ID": np.arange(row_count),
            "TX_DATETIME": np.datetime64("2018-04-01T00:00:00") + times,
            "CUSTOMER_ID": customers,
            "TERMINAL_ID": terminals,
            "TX_AMOUNT": amounts,
            "TX_TIME_SECONDS": times,
            "TX_TIME_DAYS": days,
            "TX_FRAUD": (scenarios > 0).astype(int),
            "TX_FRAUD_SCENARIO": scenarios,
        }
    )
