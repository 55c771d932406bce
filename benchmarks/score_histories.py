"""Seeded histories of one member, with each row's true probability of fraud.

Every fraud is labelled or eventually reported. It comes from a background that may drift, from
stolen cards that pay several times, and from terminals that are compromised for some weeks.
"""

from typing import NamedTuple

import numpy as np

DAY_S = 86_400
MIN_KNOWN_FRAUD_COUNT, MAX_RATE_RATIO = 80, 1.35
MIN_SCORED_ROW_COUNT, SCORED_BURST_COUNT = 4_000, 200
CATEGORIES = {
    "merchant_country": ["US", "CA", "GB", "MX", "DE", "FR", "CN", "BR"],
    "entry_mode": ["chip", "contactless", "ecommerce", "swipe"],
    "card_product": ["debit", "credit"],
    "cvv_result": ["match", "mismatch"],
    "avs_result": ["full", "zip", "other"],
    "device_type": ["pos", "web", "app"],
}
NUMBER_NAMES = "amount", "hour", "distance_km", "account_age_days"
FEATURE_NAMES = *CATEGORIES, *NUMBER_NAMES, "mcc", "merchant_region", "merchant_id"
LOCAL_COLUMN_TYPES = {"merchant_city": "category", "device_score": "number"}
ECOMMERCE = CATEGORIES["entry_mode"].index("ecommerce")


class Profile(NamedTuple):
    row_count: int
    day_count: int
    fraud_rate: float
    merchant_count: int
    zipf_exponent: float
    mcc_count: int
    monthly_card_row_count: float
    arriving_share: float  # of the merchants and cards, which first appear during the history
    burst_share: float  # of the frauds
    has_one_burst_merchant: bool
    terminal_share: float  # of the frauds
    dormancy_logit: float  # of a card's first payment after 7 idle days
    city_count: int  # values of a local category that is independent of fraud; 0 without the column
    has_device_score: bool
    missing_share: float
    median_delay_days: float  # 0 for prompt labels
    has_nightly_reports: bool
    gap_position: str  # "none", "interior" or "end"
    gap_day_count: int
    has_card_ids: bool
    drift_factor: float  # of the background fraud's odds, from the first row to the last
    snapshot_level: float  # a trained snapshot's rate over the member's; 0 for an untrained one
    retracted_share: float  # wrong reports per fraud, all of which are retracted
    resent_share: float  # of the history


class Case(NamedTuple):
    profile: Profile
    history: dict  # columns; NaN is a missing value
    scored: dict  # columns, with `probability` and the importance `weight`
    cutoff_s: float  # labels are known up to this time, at which the scored period starts


def draw_log_uniform(rng, low, high):
    return float(np.exp(rng.uniform(np.log(low), np.log(high))))


def draw_profile(rng):
    row_count, day_count = int(draw_log_uniform(rng, 20_000, 500_000)), int(rng.integers(60, 181))
    gap_position = str(rng.choice(["none", "interior", "end"], p=[0.6, 0.15, 0.25]))
    return Profile(
        row_count=row_count,
        day_count=day_count,
        fraud_rate=round(draw_log_uniform(rng, max(0.001, 130 / row_count), 0.015), 5),
        merchant_count=int(draw_log_uniform(rng, 500, 60_000)),
        zipf_exponent=round(rng.uniform(0.8, 1.3), 2),
        mcc_count=int(draw_log_uniform(rng, 20, 300)),
        monthly_card_row_count=round(draw_log_uniform(rng, 6, 40), 1),
        arriving_share=round(rng.uniform(0, 0.4), 2),
        burst_share=round(rng.uniform(0.2, 0.8) * (rng.random() < 0.6), 2),
        has_one_burst_merchant=bool(rng.random() < 0.6),
        terminal_share=round(rng.uniform(0.08, 0.19) * (rng.random() < 0.4), 2),
        dormancy_logit=round(rng.uniform(0.5, 2.3) * (rng.random() < 0.5), 1),
        city_count=int(draw_log_uniform(rng, 50, 3_000) * (rng.random() < 0.45)),
        has_device_score=bool(rng.random() < 0.3),
        missing_share=round(rng.uniform(0.01, 0.2) * (rng.random() < 0.6), 2),
        median_delay_days=round(draw_log_uniform(rng, 1, day_count / 9) * (rng.random() < 0.7), 1),
        has_nightly_reports=bool(rng.random() < 0.4),
        gap_position=gap_position,
        gap_day_count=int(rng.integers(2, 15)) * (gap_position != "none"),
        has_card_ids=bool(rng.random() < 0.75),
        drift_factor=round(draw_log_uniform(rng, 1 / 3, 3) ** (rng.random() < 0.3), 2),
        snapshot_level=round(draw_log_uniform(rng, 1 / 3, 3) * (rng.random() < 0.5), 2),
        retracted_share=round(rng.uniform(0.05, 0.5) * (rng.random() < 0.3), 2),
        resent_share=round(rng.uniform(0.05, 0.5) * (rng.random() < 0.25), 2),
    )


def select_rows(columns, rows):
    return {name: values[rows] for name, values in columns.items()}


def draw_times(rng, daily_row_count, day_count):
    """Return sorted seconds from 0, with a weekly cycle, a daily cycle and growth of the volume."""
    hours = np.arange(24 * day_count)
    volumes = 1 + rng.uniform(0, 0.35) * np.sin(2 * np.pi * (hours // 24 + rng.integers(7)) / 7)
    volumes *= 1 + rng.uniform(0.4, 0.9) * np.cos(2 * np.pi * (hours - rng.uniform(13, 19)) / 24)
    volumes *= np.exp(rng.uniform(-0.2, 0.5) * hours / len(hours))
    starts_s = 3_600 * hours.repeat(
        rng.poisson(daily_row_count * day_count * volumes / volumes.sum())
    )
    return np.sort(starts_s + rng.integers(3_600, size=len(starts_s))).astype(float)


def draw_entities(rng, popularities, first_times_s, times_s):
    """Return for each time an index that exists by then, in proportion to `popularities`."""
    order = first_times_s.argsort(kind="stable")
    sums = popularities[order].cumsum()
    limits = sums[first_times_s[order].searchsorted(times_s, "right") - 1]
    return order[sums.searchsorted(rng.random(len(times_s)) * limits)]


def draw_first_times(rng, count, arriving_share, end_s):
    is_arriving = (rng.random(count) < arriving_share) & (np.arange(count) >= 20)
    return np.where(is_arriving, rng.uniform(0, end_s, count), -1.0)


class Population:
    """The merchants and cards of one member."""

    def __init__(self, rng, profile, end_s):
        self.rng, self.profile, count = rng, profile, profile.merchant_count
        self.merchant_popularities = (
            np.arange(count) + rng.uniform(2, 15)
        ) ** -profile.zipf_exponent
        self.merchant_first_times_s = draw_first_times(rng, count, profile.arriving_share, end_s)
        mcc_shares = 1 / (np.arange(profile.mcc_count) + 3.0)
        mcc_indexes = rng.choice(profile.mcc_count, count, p=mcc_shares / mcc_shares.sum())
        self.mccs = rng.choice(np.arange(4_000, 9_000), profile.mcc_count, replace=False)[
            mcc_indexes
        ]
        self.merchant_logits = rng.normal(0, rng.uniform(0, 0.6), profile.mcc_count)[mcc_indexes]
        self.merchant_logits += rng.normal(0, rng.uniform(0, 0.6), count)
        self.countries = rng.integers(1, 8, count) * (rng.random(count) < rng.uniform(0, 0.1))
        self.regions, self.online_shares = rng.integers(50, size=count), rng.beta(0.4, 1.1, count)
        self.merchant_cities = rng.integers(max(1, profile.city_count), size=count)
        self.is_city_by_merchant = rng.random() < 0.5
        count = max(
            300, int(30 * profile.row_count / profile.day_count / profile.monthly_card_row_count)
        )
        self.card_popularities = rng.permutation(
            (np.arange(count) + count / 30) ** -rng.uniform(0.4, 1.0)
        )
        self.card_first_times_s = draw_first_times(rng, count, profile.arriving_share, end_s)
        self.card_log_amounts, self.products = (
            rng.normal(3.4, 0.6, count),
            rng.integers(2, size=count),
        )
        self.card_ages = np.where(self.card_first_times_s < 0, rng.integers(4_000, size=count), 0)
        self.usual_merchants = self.draw_merchants(np.zeros(6 * count)).reshape(count, 6)

    def draw_merchants(self, times_s):
        return draw_entities(
            self.rng, self.merchant_popularities, self.merchant_first_times_s, times_s
        )

    def draw_cards(self, times_s):
        return draw_entities(self.rng, self.card_popularities, self.card_first_times_s, times_s)

    def draw_rows(self, times_s, cards, merchants, is_stolen):
        rng, count = self.rng, len(times_s)
        is_online = rng.random(count) < (0.8 if is_stolen else self.online_shares[merchants])
        random_cities = rng.integers(max(1, self.profile.city_count), size=count)
        log_amounts = rng.normal(4.2 if is_stolen else self.card_log_amounts[cards], 0.9, count)
        columns = {
            "event_time": times_s,
            "card_id": cards,
            "merchant_id": merchants,
            "amount": np.exp(log_amounts).round(2) + 0.01,
            "hour": times_s // 3_600 % 24,
            "merchant_country": self.countries[merchants],
            "distance_km": rng.lognormal(2.5 + is_stolen, 1.5, count).round(1),
            "account_age_days": self.card_ages[cards]
            + (times_s - self.card_first_times_s[cards]) // DAY_S,
            "mcc": self.mccs[merchants],
            "entry_mode": np.where(
                is_online, ECOMMERCE, rng.choice([0, 1, 3], count, p=[0.5, 0.42, 0.08])
            ),
            "card_product": self.products[cards],
            "cvv_result": rng.random(count) < (0.15 if is_stolen else 0.03),
            "avs_result": rng.choice(3, count, p=[0.6, 0.3, 0.1]),
            "device_type": is_online * rng.integers(1, 3, count),
            "merchant_region": self.regions[merchants],
            "merchant_city": self.merchant_cities[merchants]
            if self.is_city_by_merchant
            else random_cities,
            "device_score": rng.normal(0.8 * is_stolen, 1, count).round(3),
            "weight": np.ones(count),
        }
        return {name: values.astype(float) for name, values in columns.items()}


def compute_background_probabilities(rng, profile, population, rows):
    cards, merchants, times_s = (
        rows["card_id"].astype(int),
        rows["merchant_id"].astype(int),
        rows["event_time"],
    )
    order, is_dormant = np.lexsort((times_s, cards)), np.zeros(len(cards), bool)
    is_dormant[order[1:]] = (np.diff(cards[order]) == 0) & (np.diff(times_s[order]) > 7 * DAY_S)
    amount_deviations = np.log(rows["amount"]) - population.card_log_amounts[cards]
    logits = (
        population.merchant_logits[merchants]
        + rng.uniform(1.2, 2.3) * (rows["entry_mode"] == ECOMMERCE)
        + rng.uniform(1.2, 2.5) * rows["cvv_result"]
        + rng.uniform(0.3, 1.5) * (rows["amount"] > 200)
        + rng.uniform(0, 1.2) * (amount_deviations > 1.3)
        + rng.uniform(0, 1.2) * (rows["hour"] < 5)
        + rng.uniform(0, 1.5) * (rows["merchant_country"] > 0)
        + rng.uniform(0, 0.8) * (rows["avs_result"] == 2)
        + rng.uniform(0, 0.3) * (times_s // DAY_S % 7 < 2)
        + profile.dormancy_logit * is_dormant
        + np.log(profile.drift_factor) * times_s / times_s[-1]
        + 0.6 * profile.has_device_score * rows["device_score"]
    )
    odds, rate = (
        np.exp(logits),
        profile.fraud_rate * (1 - profile.burst_share - profile.terminal_share),
    )
    for _ in range(5):
        odds *= rate / (odds / (1 + odds)).mean()
    return odds / (1 + odds)


def add_compromised_terminals(rng, profile, rows, end_s):
    """Raise `rows["probability"]` in evenly spaced episodes of 7 to 21 days at one merchant."""
    merchants, times_s = rows["merchant_id"].astype(int), rows["event_time"]
    fraud_count = profile.terminal_share * profile.fraud_rate * len(times_s)
    episode_count = int(np.clip(fraud_count / rng.uniform(4, 25), 6, 150))
    probability, duration_s = rng.uniform(0.15, 0.7), rng.uniform(7, 21) * DAY_S
    expected_counts = np.bincount(merchants) * probability * duration_s / end_s
    candidates = abs(np.log((expected_counts + 1e-9) * episode_count / fraud_count)).argsort()
    starts_s = np.full(len(expected_counts), np.inf)
    positions = (np.arange(episode_count) + rng.random(episode_count)) / episode_count
    starts_s[rng.permutation(candidates[:episode_count])] = (
        positions * (end_s + duration_s) - duration_s
    )
    is_compromised = (starts_s[merchants] <= times_s) & (times_s < starts_s[merchants] + duration_s)
    rows["probability"] += is_compromised * probability * (1 - rows["probability"])


def draw_delays(rng, profile, count):
    return DAY_S * profile.median_delay_days * rng.lognormal(0, 0.6, count)


def draw_bursts(rng, profile, population, starts_s, max_size, duration_s):
    """Return one stolen card's rows for each of `starts_s`. They are reported together."""
    bursts = np.arange(len(starts_s)).repeat(rng.integers(2, max_size + 1, len(starts_s)))
    times_s, cards = (
        (starts_s[bursts] + rng.uniform(0, duration_s, len(bursts))).round(),
        population.draw_cards(starts_s),
    )
    merchants = population.draw_merchants(starts_s[bursts])
    if profile.has_one_burst_merchant:
        merchants = population.draw_merchants(starts_s)[bursts]
    rows = population.draw_rows(times_s, cards[bursts], merchants, True)
    rows["probability"] = np.ones(len(bursts))
    rows["reported_at"] = (starts_s + duration_s + draw_delays(rng, profile, len(starts_s)))[bursts]
    return rows


def add_bursts(rng, profile, population, rows, cutoff_s, end_s):
    """Oversample the bursts after `cutoff_s`, with importance weights that keep the rate."""
    max_size, duration_s = int(rng.integers(4, 11)), draw_log_uniform(rng, 600, 6 * 3_600)
    times_s, burst_rate = (
        rows["event_time"],
        profile.burst_share * profile.fraud_rate / (1 + max_size / 2),
    )
    earlier_s, later_s = times_s[times_s < cutoff_s - duration_s], times_s[times_s >= cutoff_s]
    starts_s = rng.choice(earlier_s, rng.poisson(burst_rate * len(earlier_s)))
    earlier = draw_bursts(rng, profile, population, starts_s, max_size, duration_s)
    burst_count = min(SCORED_BURST_COUNT, len(population.products) // 8)
    starts_s = rng.choice(later_s, burst_count).clip(max=end_s - duration_s)
    later = draw_bursts(rng, profile, population, starts_s, max_size, duration_s)
    later["weight"] *= (weight := burst_rate * len(later_s) / burst_count)
    theft_times_s = np.full(len(population.products), np.inf)
    np.minimum.at(theft_times_s, later["card_id"].astype(int), later["event_time"])
    is_after_theft = times_s >= theft_times_s[rows["card_id"].astype(int)]
    rows["weight"][is_after_theft] = weight
    is_other = (times_s >= cutoff_s) & ~is_after_theft
    rows["weight"][is_other] = (len(later_s) - weight * is_after_theft.sum()) / is_other.sum()
    rows = {name: np.concatenate([rows[name], earlier[name], later[name]]) for name in rows}
    return select_rows(rows, rows["event_time"].argsort(kind="stable"))


def draw_case(rng, profile, end_time_s):
    daily_row_count = profile.row_count / profile.day_count
    scored_day_count = int(np.clip(np.ceil(MIN_SCORED_ROW_COUNT / daily_row_count), 2, 14))
    cutoff_s = DAY_S * (profile.day_count + profile.gap_day_count)
    end_s = cutoff_s + scored_day_count * DAY_S
    times_s, population = (
        draw_times(rng, daily_row_count, end_s // DAY_S),
        Population(rng, profile, end_s),
    )
    cards, merchants = population.draw_cards(times_s), population.draw_merchants(times_s)
    usual_merchants = population.usual_merchants[cards, rng.integers(6, size=len(cards))]
    merchants = np.where(rng.random(len(cards)) < rng.uniform(0, 0.6), usual_merchants, merchants)
    rows = population.draw_rows(times_s, cards, merchants, False)
    rows["probability"] = compute_background_probabilities(rng, profile, population, rows)
    rows["reported_at"] = times_s + draw_delays(rng, profile, len(times_s))
    if profile.terminal_share:
        add_compromised_terminals(rng, profile, rows, end_s)
    if profile.burst_share:
        rows = add_bursts(rng, profile, population, rows, cutoff_s, end_s)
    count = len(times_s := rows["event_time"])
    rows["is_fraud"], rows["transaction_id"] = (
        rng.random(count) < rows["probability"],
        np.arange(count),
    )
    if profile.has_nightly_reports:
        rows["reported_at"] = DAY_S * np.ceil(rows["reported_at"] / DAY_S)
    for name in (
        "distance_km",
        "avs_result",
        "device_type",
        "merchant_region",
        "device_score",
        "merchant_city",
    ):
        rows[name][rng.random(count) < profile.missing_share * rng.uniform(0, 2)] = np.nan
    for name in "mcc", "merchant_id", "card_id":
        rows[name][rng.random(count) < profile.missing_share * rng.uniform(-0.2, 0.2)] = np.nan
    gap_start_s = DAY_S * profile.day_count
    if profile.gap_position == "interior":
        gap_start_s = DAY_S * int(rng.integers(10, profile.day_count - 3))
    is_gap = (gap_start_s <= times_s) & (times_s < gap_start_s + profile.gap_day_count * DAY_S)
    start_s = end_time_s - end_s
    rows["event_time"], rows["reported_at"] = (
        times_s + start_s,
        rows["reported_at"].round() + start_s,
    )
    history = select_rows(rows, (times_s < cutoff_s) & ~is_gap)
    history["is_known_fraud"] = history["is_fraud"] & (
        (history["reported_at"] <= cutoff_s + start_s) | (profile.median_delay_days == 0)
    )
    return Case(profile, history, select_rows(rows, times_s >= cutoff_s), cutoff_s + start_s)


def is_resolvable(case):
    """Return whether the history's labels suffice to estimate the scored period's fraud rate."""
    labels = case.history["is_fraud"]
    rate = np.average(case.scored["probability"], weights=case.scored["weight"])
    periods = [labels[2 * len(labels) // 3 :], *[labels] * (case.profile.drift_factor == 1)]
    return case.history["is_known_fraud"].sum() >= MIN_KNOWN_FRAUD_COUNT and all(
        1 / MAX_RATE_RATIO < period.mean() / rate < MAX_RATE_RATIO for period in periods
    )


def generate_case(seed, end_time_s, **overrides):
    """`overrides` fixes fields of `Profile`. The scored period ends at `end_time_s`."""
    rng = np.random.default_rng([seed, 0x5C0BE])
    for _ in range(100):
        case = draw_case(rng, draw_profile(rng)._replace(**overrides), end_time_s)
        if is_resolvable(case):
            return case
    raise ValueError(f"seed {seed} gives no resolvable case with the overrides {overrides}")


def list_local_names(profile):
    return ["merchant_city"] * bool(profile.city_count) + [
        "device_score"
    ] * profile.has_device_score


def format_columns(profile, rows, extra_names=()):
    """Return a request body in the columnar JSON format."""
    body = {}
    names = ["transaction_id", "event_time", *["card_id"] * profile.has_card_ids, *FEATURE_NAMES]
    for name in *names, *list_local_names(profile), *extra_names:
        is_missing, values = np.isnan(rows[name]), rows[name]
        if name not in ("amount", "distance_km", "device_score"):
            values = np.nan_to_num(values).astype(np.int64) + 100_000 * name.endswith(
                ("_id", "_city")
            )
        values = (
            np.array(CATEGORIES[name], object)[values]
            if name in CATEGORIES
            else values.astype(object)
        )
        values[is_missing] = None
        body[name] = values.tolist()
    return body
