"""A synthetic alliance at the level of cards. It needs Numba.

Cards differ in activity and amounts, and have habitual merchants and shopping trips. A stolen card
has a burst of frauds whose merchants and field values drift. A compromised merchant has single
frauds that look ordinary for the card. Times are in seconds from the first shared row.
"""

import math
from typing import NamedTuple

import numba
import numpy as np

DAY_S = 86_400
HISTORY_S = 30 * DAY_S  # Rows from this time before 0 only fill the cards' history.
MERCHANT_COUNT, REGION_COUNT, MCC_COUNT, COUNTRY_COUNT, AMOUNT_COUNT = 16_000, 50, 200, 60, 16
LOCAL_SHARE = 0.3  # of rows at merchants of the member's region
# The size and the deviation of the fraud weights of: hour, entry mode, CVV, AVS, device, distance.
CODED_FIELDS = ((24, 0.25), (6, 0.5), (4, 0.5), (6, 0.4), (10, 0.3), (10, 0.4))
CODED_COUNT, MAX_CODED_SIZE = len(CODED_FIELDS), 24
# The intercept, the coded fields, product, amount, MCC, country, region, two crosses, merchant.
BASE_FIELD_SIZES = (
    *(1, *(size for size, _ in CODED_FIELDS), 8, AMOUNT_COUNT, MCC_COUNT, COUNTRY_COUNT),
    *(REGION_COUNT, 6 * MCC_COUNT, 8 * MCC_COUNT, MERCHANT_COUNT),
)
FIELD_OFFSETS = np.cumsum([0, *BASE_FIELD_SIZES[:-1]])

ACTIVITY_DEVIATION, TRIP_PROBABILITY = 0.9, 0.25  # The mean activity is one row per day.
HABIT_COUNT, HABIT_SHARE = 12, 0.7
BURST_FRAUD_SHARE, BURST_LOG_MEAN, BURST_LOG_DEVIATION, MAX_BURST_SIZE = 0.8, 0.95, 0.8, 40
DRIFT_DAY_COUNT, CAMPAIGNS_PER_DAY = 180, 1.3
REPORT_DELAY_S, SHARE_DELAY_S = 7 * DAY_S, 5 * DAY_S
MAX_CARD_ROW_COUNT = 100_000


class FraudTables(NamedTuple):
    """Cumulative distributions. Index 0 of the first axis is legitimate, and 1 + day is fraud."""

    merchants: np.ndarray
    local_merchants: np.ndarray
    codes: np.ndarray
    campaigns: np.ndarray  # by day
    merchant_mccs: np.ndarray
    merchant_countries: np.ndarray


def create_fraud_tables(seed: int, day_count: int) -> FraudTables:
    rng = np.random.default_rng([seed, 0])

    def draw_weights(size: int, deviation: float) -> np.ndarray:
        knots = rng.normal(0, deviation, (day_count // DRIFT_DAY_COUNT + 2, size))
        knot_indexes, days = np.divmod(np.arange(day_count), DRIFT_DAY_COUNT)
        angles = (days / DRIFT_DAY_COUNT * np.pi / 2)[:, None]
        starts, ends = knots[knot_indexes], knots[knot_indexes + 1]
        return np.asarray(np.cos(angles) * starts + np.sin(angles) * ends)

    def accumulate_rows(legitimate: np.ndarray, weights: np.ndarray) -> np.ndarray:
        sums = np.concatenate([legitimate[None], legitimate * np.exp(weights)]).cumsum(-1)
        return np.asarray(sums / sums[..., -1:])

    mccs = ((MCC_COUNT + 1) ** rng.random(MERCHANT_COUNT) - 1).astype(np.int64)
    countries = ((COUNTRY_COUNT + 1) ** rng.random(MERCHANT_COUNT) ** 4 - 1).astype(np.int64)
    ranks = np.arange(MERCHANT_COUNT)
    popularities = np.log((ranks + 2) / (ranks + 1))
    weights = draw_weights(MERCHANT_COUNT, 0.7) + draw_weights(MCC_COUNT, 0.5)[:, mccs]
    weights += draw_weights(COUNTRY_COUNT, 0.5)[:, countries]
    weights += draw_weights(REGION_COUNT, 0.3)[:, ranks % REGION_COUNT]
    block_popularities = popularities.reshape(-1, REGION_COUNT).sum(1)
    local_weights = weights.reshape(day_count, -1, REGION_COUNT).transpose(0, 2, 1)
    codes = np.ones((day_count + 1, CODED_COUNT, MAX_CODED_SIZE))
    for field, (size, deviation) in enumerate(CODED_FIELDS):
        codes[:, field, :size] = accumulate_rows(popularities[:size], draw_weights(size, deviation))
    campaigns = np.zeros((day_count, MERCHANT_COUNT))
    for start in rng.uniform(-45, day_count, round(CAMPAIGNS_PER_DAY * (day_count + 45))):
        merchant, end = (
            int(np.exp(rng.uniform(np.log(30), np.log(3_000)))),
            start + rng.uniform(15, 45),
        )
        campaigns[max(0, int(start)) : max(0, int(end)), merchant] = popularities[merchant]
    return FraudTables(
        accumulate_rows(popularities, weights),
        accumulate_rows(np.tile(block_popularities, (REGION_COUNT, 1)), local_weights),
        codes,
        campaigns.cumsum(1) / campaigns.sum(1, keepdims=True),
        mccs,
        countries,
    )


@numba.njit(inline="always")
def draw_legitimate_merchant(region: int) -> int:
    merchant = int(math.exp(np.random.random() * math.log(MERCHANT_COUNT + 1)) - 1)
    is_local = np.random.random() < LOCAL_SHARE
    return merchant - merchant % REGION_COUNT + region if is_local else merchant


@numba.njit(cache=True)
def draw_fraud_merchant(tables: FraudTables, day: int, region: int) -> int:
    if np.random.random() < LOCAL_SHARE:
        block = np.searchsorted(tables.local_merchants[1 + day, region], np.random.random())
        return int(block * REGION_COUNT + region)
    return int(np.searchsorted(tables.merchants[1 + day], np.random.random()))


@numba.njit(cache=True)
def draw_card_rows(
    tables: FraudTables,
    region: int,
    start_s: float,
    end_s: float,
    incident_times_s: np.ndarray,
    burst_probability: float,
    burst_log_mean: float,
    rows: np.ndarray,
) -> int:
    """Fill `rows` with (time, cents, merchant, table index, report time). Return their count."""
    activity = min(30.0, np.random.lognormal(-(ACTIVITY_DEVIATION**2) / 2, ACTIVITY_DEVIATION))
    log_amount, habits = np.random.normal(3.5, 0.7), np.empty(HABIT_COUNT, np.int64)
    for habit in range(HABIT_COUNT):
        habits[habit] = draw_legitimate_merchant(region)
    count = 0
    for time_s in incident_times_s:
        day = min(int(time_s // DAY_S), len(tables.campaigns) - 1)
        delay_s = min(REPORT_DELAY_S * np.random.lognormal(0, 1), 55 * DAY_S) + SHARE_DELAY_S
        report_time_s = time_s + delay_s
        if np.random.random() >= burst_probability:
            merchant = int(np.searchsorted(tables.campaigns[day], np.random.random()))
            habits[np.random.randint(HABIT_COUNT)] = merchant
            cents = 100 * np.random.lognormal(log_amount, 0.9)
            rows[count] = int(time_s), int(cents), merchant, 0, int(report_time_s)
            count += 1
            continue
        size = round(np.random.lognormal(burst_log_mean, BURST_LOG_DEVIATION))
        gap_s, merchant = 2_400 * np.random.lognormal(0, 1.5), -1
        for _ in range(min(max(size, 1), MAX_BURST_SIZE)):
            if merchant < 0 or np.random.random() > 0.3:
                merchant = draw_fraud_merchant(tables, day, region)
            is_test = np.random.random() < 0.12
            cents = 100 * np.random.lognormal(0.3 if is_test else 4.3, 1.0)
            spread_s = max(report_time_s, time_s + SHARE_DELAY_S) + np.random.random() * DAY_S
            rows[count] = int(time_s), int(cents), merchant, 1 + day, int(spread_s)
            count += 1
            time_s += 1 + np.random.exponential(gap_s)
    trip_interval_s = DAY_S / (activity * (1 - TRIP_PROBABILITY))
    trip_time_s = time_s = start_s + np.random.exponential(trip_interval_s)
    while trip_time_s < end_s and count < len(rows):
        if np.random.random() < HABIT_SHARE:
            merchant = habits[int(HABIT_COUNT * np.random.random() ** 2)]
        else:
            merchant = draw_legitimate_merchant(region)
        rows[count] = int(time_s), int(100 * np.random.lognormal(log_amount, 0.9)), merchant, 0, -1
        count += 1
        if np.random.random() < TRIP_PROBABILITY:
            time_s += 1 + np.random.exponential(1_800)
        else:
            trip_time_s = time_s = trip_time_s + np.random.exponential(trip_interval_s)
    return count


class MemberRows(NamedTuple):
    indexes: np.ndarray  # of BASE_FIELD_SIZES
    cards: np.ndarray
    times_s: np.ndarray
    amounts: np.ndarray
    report_times_s: np.ndarray  # when a fraud's report is shared, or -1


@numba.njit(cache=True, nogil=True)
def generate_cards(tables, member, card_count, duration_s, rates, seed, output):
    """Write the rows of `card_count` cards, and return their number."""
    np.random.seed(seed)
    incidents_per_card, burst_probability, burst_log_mean = rates
    rows, end = np.empty((MAX_CARD_ROW_COUNT, 5), np.int64), 0
    for card in range(card_count):
        incident_times_s = np.random.random(np.random.poisson(incidents_per_card)) * duration_s
        region, product = member % REGION_COUNT, int(9 ** np.random.random() - 1)
        count = draw_card_rows(
            tables,
            region,
            -HISTORY_S,
            duration_s,
            incident_times_s,
            burst_probability,
            burst_log_mean,
            rows,
        )
        for time_s, cents, merchant, table_index, report_time_s in rows[:count]:
            if time_s >= duration_s:
                continue
            if end == len(output.cards):
                raise ValueError("output has too few rows")
            values, mcc = output.indexes[end], tables.merchant_mccs[merchant]
            values[0] = 0
            for field in range(CODED_COUNT):
                uniform, code = np.random.random(), 0
                while tables.codes[table_index, field, code] < uniform:
                    code += 1
                values[1 + field] = code
            amount = min(max(int(1.8 * math.log(cents / 80 + 1e-9)), 0), AMOUNT_COUNT - 1)
            values[7], values[8], values[9] = product, amount, mcc
            values[10], values[11] = tables.merchant_countries[merchant], merchant % REGION_COUNT
            values[12], values[13] = 6 * mcc + values[2], 8 * mcc + amount // 2
            values[14] = merchant
            for field in range(len(values)):
                values[field] += FIELD_OFFSETS[field]
            output.cards[end], output.times_s[end] = 1 + card, time_s
            output.amounts[end], output.report_times_s[end] = cents / 100, report_time_s
            end += 1
    return end


def generate_member_rows(tables, member, card_count, day_count, fraud_rate, burst_log_mean, seed):
    """Return the rows in the order of their times."""
    rng = np.random.default_rng([seed, 1, member])
    sizes = rng.lognormal(burst_log_mean, BURST_LOG_DEVIATION, 10**5).round()
    bursts_per_fraud = BURST_FRAUD_SHARE / sizes.clip(1, MAX_BURST_SIZE).mean()
    incidents_per_fraud = bursts_per_fraud + 1 - BURST_FRAUD_SHARE
    incidents_per_card = day_count * fraud_rate * incidents_per_fraud
    rates = incidents_per_card, bursts_per_fraud / incidents_per_fraud, burst_log_mean
    capacity = round(1.3 * card_count * (day_count + 30)) + 10**5
    columns = (np.empty(capacity, x) for x in (np.int32, np.int32, np.float32, np.int32))
    output = MemberRows(np.empty((capacity, len(BASE_FIELD_SIZES)), np.uint16), *columns)
    arguments = card_count, day_count * DAY_S, rates, int(rng.integers(2**31))
    order = output.times_s[: generate_cards(tables, member, *arguments, output)].argsort()
    return MemberRows._make(column.take(order, 0) for column in output)
