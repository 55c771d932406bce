"""Transactions in the manner of the Sparkov simulator, with parameters that are our own.

Most cards are stolen once. For two days all their payments are then fraud, mostly at night and with
amounts that are typical of the category. A card has one city, job and state.
"""

import numpy as np
import pandas as pd

DAY_S, CARD_COUNT, MERCHANTS_PER_CATEGORY = 86_400, 1_000, 50
# By category: the share and mean amount of legitimate payments, then those of frauds.
CATEGORIES = np.array([
    (10, 64, 8, 12), (9, 115, 23, 310), (9, 58, 3, 255), (9, 73, 11, 880), (9, 58, 3, 20),
    (8, 72, 23, 1_000), (7, 63, 3, 500), (7, 51, 2, 120), (7, 48, 3, 26), (7, 54, 2, 20),
    (6, 62, 3, 9), (5, 70, 12, 800), (4, 54, 2, 12), (3, 110, 2, 9),
])  # fmt: skip
MORNING_CATEGORIES = (0, 1, 10, 11, 12)


def generate_transactions(day_count, stolen_share=0.8, seed=0):
    rng = np.random.default_rng(seed)
    rates = 0.7 * rng.integers(1, 7, CARD_COUNT)
    cards = np.repeat(np.arange(CARD_COUNT), rng.poisson(rates * day_count))
    days = rng.integers(day_count, size=len(cards))
    theft_days = rng.integers(round(day_count / stolen_share), size=CARD_COUNT)
    is_kept = (days < theft_days[cards]) | (days > theft_days[cards] + 1)
    stolen = np.flatnonzero(theft_days < day_count - 1)
    stolen = stolen.repeat(rng.binomial(20, 0.5, len(stolen)))
    is_fraud = np.arange(is_kept.sum() + len(stolen)) < len(stolen)
    cards = np.append(stolen, cards[is_kept])
    days = np.append(theft_days[stolen] + rng.integers(2, size=len(stolen)), days[is_kept])
    count, (shares, means, fraud_shares, fraud_means) = len(cards), CATEGORIES.T
    categories = rng.choice(len(shares), count, p=shares / shares.sum())
    categories[is_fraud] = rng.choice(len(shares), len(stolen), p=fraud_shares / fraud_shares.sum())
    is_morning, is_night = np.isin(categories, MORNING_CATEGORIES), rng.random(count) < 0.8
    hours = rng.uniform(0, 12, count) + 12 * ~is_morning
    hours = np.where(is_fraud & is_night, np.where(is_morning, hours / 3, 20 + hours / 6), hours)
    amounts = means[categories] * rng.lognormal(-0.5, 1, count)
    amounts[is_fraud] = fraud_means[categories[is_fraud]] * rng.gamma(60, 1 / 60, len(stolen))
    merchants = categories * MERCHANTS_PER_CATEGORY + rng.integers(50, size=count)
    cities, seconds = rng.integers(4_000, size=CARD_COUNT), days * DAY_S + 3_600 * hours
    columns = {
        "time": np.datetime64("2019-01-01T00:00:00") + seconds.astype(int),
        "card_number": cards,
        "merchant": merchants,
        "category": categories,
        "amount": amounts.round(2),
        "city": cities[cards],
        "state": cities[cards] % 50,
        "job": rng.integers(600, size=CARD_COUNT)[cards],
        "is_fraud": is_fraud.astype(int),
    }
    return pd.DataFrame(columns).sort_values("time", ignore_index=True)
