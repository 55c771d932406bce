"""Synthetic histories of one member, as the columns of a file, in the order of their times."""

import numpy as np

from tests.importer.simulated_terminals import generate_transactions

DAY_S, START_S = 86_400, 1.7e9 // 86_400 * 86_400
MERCHANT_COUNT, CATEGORY_COUNT, HABIT_COUNT, MODE_COUNT = 4_000, 30, 12, 5


def generate_stolen_cards(day_count, card_count, seed, fraud_rate=0.005):
    """Cards have usual amounts and merchants, and make shopping trips.

    A stolen card has a burst of payments at other merchants, in favorite categories and more often
    at night. Some are small tests. `device_score` stands for a member's own column.
    """
    rng = np.random.default_rng(seed)
    categories = rng.integers(CATEGORY_COUNT, size=MERCHANT_COUNT)
    category_amounts = rng.normal(0, 0.5, CATEGORY_COUNT)
    popularities = 1 / np.arange(10, MERCHANT_COUNT + 10)
    risks = popularities * np.exp(rng.normal(0, 1, CATEGORY_COUNT))[categories]

    def draw_merchants(weights, shape):
        return rng.choice(MERCHANT_COUNT, shape, p=weights / weights.sum())

    def draw_groups(owners, sizes, hours, gaps_s):
        """Return the owner and time of each row of groups that start at `hours` of random days."""
        starts_s = rng.integers(day_count, size=len(owners)) * DAY_S + hours % 24 * 3_600
        sums_s = np.cumsum(rng.exponential(np.repeat(gaps_s, sizes)))
        offsets_s = sums_s - sums_s[np.cumsum(sizes) - sizes].repeat(sizes)
        return owners.repeat(sizes), starts_s.repeat(sizes) + offsets_s

    trip_counts = rng.poisson(0.75 * day_count * rng.lognormal(-0.4, 0.9, card_count))
    owners = np.arange(card_count).repeat(trip_counts)
    sizes, hours = rng.geometric(0.75, len(owners)), rng.normal(14, 4.5, len(owners))
    cards, times_s = draw_groups(owners, sizes, hours, np.full(len(owners), 1_800))
    habits = draw_merchants(popularities, (card_count, HABIT_COUNT))
    merchants = habits[cards, (HABIT_COUNT * rng.random(len(cards)) ** 2).astype(int)]
    is_new = rng.random(len(cards)) < 0.3
    merchants[is_new] = draw_merchants(popularities, is_new.sum())
    logs = rng.normal(3.5, 0.7, card_count)[cards] + category_amounts[categories[merchants]]
    amounts = rng.lognormal(logs, 0.7)

    count = round(fraud_rate * len(cards) / 4.5)
    sizes = rng.lognormal(1.2, 0.8, count).round().clip(1, 40).astype(int)
    hours = np.where(rng.random(count) < 0.5, rng.normal(1, 3, count), rng.uniform(0, 24, count))
    victims, fraud_times_s = draw_groups(
        rng.integers(card_count, size=count), sizes, hours, 2_400 * rng.lognormal(0, 1.2, count)
    )
    fraud_merchants = draw_merchants(risks, len(victims))
    is_repeated = rng.random(len(victims)) < 0.3
    fraud_merchants[is_repeated] = draw_merchants(risks, count).repeat(sizes)[is_repeated]
    logs = 4.6 + 1.5 * category_amounts[categories[fraud_merchants]]
    fraud_amounts = rng.lognormal(np.where(rng.random(len(victims)) < 0.12, 0.3, logs), 0.8)

    is_fraud = np.arange(len(cards) + len(victims)) >= len(cards)
    times_s, merchants = np.append(times_s, fraud_times_s), np.append(merchants, fraud_merchants)
    columns = {
        "event_time": START_S + times_s.round(),
        "card_id": np.append(cards, victims),
        "amount": np.append(amounts, fraud_amounts).round(2),
        "hour": (times_s % DAY_S // 3_600).astype(int),
        "mcc": 5_000 + categories[merchants],
        "entry_mode": (MODE_COUNT * rng.random(len(times_s)) ** (2 - is_fraud)).astype(int),
        "merchant_id": merchants,
        "device_score": rng.normal(0.8 * is_fraud).round(3),
        "is_fraud": is_fraud.astype(int),
    }
    order = np.argsort(times_s)[: np.count_nonzero(times_s < day_count * DAY_S)]
    return {"transaction_id": np.arange(len(order))} | {x: y[order] for x, y in columns.items()}


def generate_compromised_terminals(day_count, card_count, seed):
    """Terminals turn wholly fraudulent, large amounts are fraud, and some cards' amounts grow."""
    table = generate_transactions(day_count, card_count, 2 * card_count, seed)
    return {
        "transaction_id": table.TRANSACTION_ID.to_numpy(),
        "event_time": START_S + table.TX_TIME_SECONDS.to_numpy(),
        "card_id": table.CUSTOMER_ID.to_numpy(),
        "amount": table.TX_AMOUNT.to_numpy(),
        "hour": table.TX_TIME_SECONDS.to_numpy() % DAY_S // 3_600,
        "merchant_id": table.TERMINAL_ID.to_numpy(),
        "is_fraud": table.TX_FRAUD.to_numpy(),
    }
