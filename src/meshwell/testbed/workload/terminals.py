"""One issuer's transactions, in which compromised terminals turn wholly fraudulent for weeks.

The scenarios are those that the Fraud Detection Handbook (Le Borgne and others) describes for its
simulator: compromised terminals, amounts above a threshold, and cards used for inflated amounts.
"""

import numpy as np

from meshwell.testbed.workload.standard import LABEL_COLUMN, Columns

DAY_S = 86_400
START_TIME_S = 20_000 * DAY_S
TERMINAL_COUNT, CARD_COUNT = 10_000, 5_000
ROWS_PER_DAY = 9_600
FRAUDULENT_AMOUNT = 220
# Compromises per day, and the days that each lasts.
TERMINAL_COMPROMISES, CARD_COMPROMISES = (2, 28), (3, 14)


def generate_terminal_rows(day_count: int, seed: int) -> Columns:
    """Return rows in the order of `event_time`."""
    rng, row_count = np.random.default_rng([seed, 30]), day_count * ROWS_PER_DAY
    times_of_day = rng.normal(DAY_S / 2, 20_000, row_count) % DAY_S
    times = np.sort(DAY_S * rng.integers(day_count, size=row_count) + times_of_day)
    columns: Columns = {"event_time": START_TIME_S + times, "hour": times % DAY_S // 3_600}
    is_compromised = {}
    for name, count, (daily_count, duration_days) in (
        ("terminal_id", TERMINAL_COUNT, TERMINAL_COMPROMISES),
        ("card_id", CARD_COUNT, CARD_COMPROMISES),
    ):
        columns[name] = rng.choice(count, row_count, p=rng.dirichlet(np.full(count, 5.0)))
        start_days = rng.permutation(count) // daily_count
        ages = times // DAY_S - start_days[columns[name]]
        is_compromised[name] = (ages >= 0) & (ages < duration_days)
    is_card_fraud = is_compromised["card_id"] & (rng.random(row_count) < 1 / 3)
    mean_amounts = rng.uniform(5, 100, CARD_COUNT)[columns["card_id"]]
    amounts = np.abs(rng.normal(mean_amounts, mean_amounts / 2)) * np.where(is_card_fraud, 5, 1)
    columns["amount"] = amounts.round(2)
    is_fraud = is_compromised["terminal_id"] | is_card_fraud | (amounts > FRAUDULENT_AMOUNT)
    columns[LABEL_COLUMN] = is_fraud.astype(np.int8)
    return columns
