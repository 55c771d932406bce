"""Drifting synthetic card transactions for an alliance.

Merchants and cards are Zipf-distributed, member rates are log-normal, and each member has a home
region. The true logit is additive in field values, two crosses and the merchant. Every weight
drifts smoothly, and fraud campaigns start and stop abruptly at single merchants.

The *stream* is a pure function from (seed, member, round) to rows, so the load generator, the
simulator and the baselines see the same rows without sharing state. All methods are thread-safe.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import pairwise
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float64Array, IntArray
from meshwell.features import EncodedBatch, RowEncoder
from meshwell.learning import ScheduleSettings
from meshwell_testbed.native import _workload
from meshwell_testbed.workload.floods import FloodParameters, FloodSchedule

Columns = dict[str, NDArray[Any]]

STANDARD_SCHEDULE = ScheduleSettings(drift_horizon=3_000)
LABEL_COLUMN = "is_fraud"

MERCHANT_COUNT = 50_000
REGION_COUNT = 50
HOME_REGION_SHARE = 0.3
CAMPAIGN_LOGIT = 3.0
CAMPAIGN_INTERVAL_S = 15.0
DRIFT_KNOT_INTERVAL_S = 1_800.0

# Column name -> (cardinality, standard deviation of its true weights).
CODED_COLUMNS = {
    "hour": (24, 0.25),
    "entry_mode": (6, 0.5),
    "card_product": (8, 0.2),
    "cvv_result": (4, 0.5),
    "avs_result": (6, 0.4),
    "device_type": (10, 0.3),
    "txn_count_1h": (8, 0.4),
}
# Column name -> (mean and standard deviation of its logarithm, standard deviation of its weights).
NUMERIC_COLUMNS = {
    "amount": (3.5, 1.2, 0.4),
    "distance_km": (2.5, 1.8, 0.4),
    "account_age_days": (6.8, 1.1, 0.3),
}
NUMERIC_KNOT_COUNT = 9
WEIGHT_TABLES = {
    **CODED_COLUMNS,
    **{name: (NUMERIC_KNOT_COUNT, spec[2]) for name, spec in NUMERIC_COLUMNS.items()},
    "merchant_country": (60, 0.5),
    "merchant_region": (REGION_COUNT, 0.3),
    "mcc": (200, 0.5),
    "mcc_entry_mode": (200 * 6, 0.4),
    "mcc_amount": (200 * NUMERIC_KNOT_COUNT, 0.3),
    "merchant_id": (MERCHANT_COUNT, 0.7),
}
_INTEGER_COLUMNS = (
    *CODED_COLUMNS,
    *("merchant_id", "mcc", "merchant_country", "merchant_region", "card_id"),
)
_FLOAT_COLUMNS = (*NUMERIC_COLUMNS, "true_probability", "label_uniform")
_TABLE_SIZES = np.array([size for size, _ in WEIGHT_TABLES.values()])
_LOG_NORMALS = np.array([spec[:2] for spec in NUMERIC_COLUMNS.values()])


@dataclass(frozen=True)
class RoundRows:
    """Rows of several members. The i-th owns `member_offsets[i]:member_offsets[i + 1]`."""

    columns: Columns
    member_offsets: IntArray


class RowSource(Protocol):
    """What the simulator needs of a stream. Each method is documented on StandardWorkload."""

    declared_rates: Float64Array
    declared_base_rate: float

    def encode_round(
        self, round_number: int, member_indexes: Sequence[int], encoder: RowEncoder
    ) -> list[EncodedBatch]: ...


def sample_zipf(count: int, size: int, rng: np.random.Generator, power: float = 1.0) -> IntArray:
    """Draw ranks in [0, count) from a continuous approximation of a Zipf distribution."""
    ranks: Float64Array = np.power(count + 1.0, rng.random(size) ** power) - 1
    return ranks.astype(np.int64)


@lru_cache(maxsize=8)
def compute_true_weights(seed: int, second: int, has_drift: bool) -> Float64Array:
    """Return the tables of WEIGHT_TABLES, concatenated, as they are at `second`.

    Rotating between independent knots keeps each weight's variance constant.
    """
    knot_index, fraction = divmod(second / DRIFT_KNOT_INTERVAL_S, 1)
    start, end = _draw_knot(seed, int(knot_index)), _draw_knot(seed, int(knot_index) + 1)
    angle = fraction * np.pi / 2
    weights: Float64Array = np.cos(angle) * start + np.sin(angle) * end
    if has_drift:
        weights[-MERCHANT_COUNT:][get_campaign_merchants(seed, second)] += CAMPAIGN_LOGIT
    return weights


def get_campaign_merchants(seed: int, second: int) -> list[int]:
    """One campaign starts every CAMPAIGN_INTERVAL_S and lasts 200 to 600 s."""
    latest_index = int(second / CAMPAIGN_INTERVAL_S)
    merchants = []
    for index in range(latest_index - 40, latest_index + 1):
        duration_s, merchant = _draw_campaign(seed, index)
        if second - index * CAMPAIGN_INTERVAL_S < duration_s:
            merchants.append(merchant)
    return merchants


@lru_cache(maxsize=4)
def _draw_knot(seed: int, knot_index: int) -> Float64Array:
    deviations = np.repeat([deviation for _, deviation in WEIGHT_TABLES.values()], _TABLE_SIZES)
    return np.random.default_rng([seed, 1, knot_index]).normal(0.0, deviations)


@lru_cache(maxsize=128)
def _draw_campaign(seed: int, index: int) -> tuple[float, int]:
    rng = np.random.default_rng([seed, 2, index + 40])
    return rng.uniform(200, 600), int(np.exp(rng.uniform(np.log(30), np.log(3_000))))


@lru_cache(maxsize=64)
def _draw_round(workload: "StandardWorkload", round_number: int) -> tuple[int, IntArray]:
    """Return the round's generator key and every member's row count."""
    rng = np.random.default_rng([workload.seed, 7, round_number])
    rates = workload.get_rates(round_number * workload.round_interval_s)
    key, row_counts = _draw_key(rng), rng.poisson(rates * workload.round_interval_s)
    row_counts.flags.writeable = False
    return key, row_counts


def _draw_key(rng: np.random.Generator) -> int:
    return int(rng.bit_generator.random_raw())


class StandardWorkload:
    """The benchmark's workload. `rates` holds each member's mean transactions per second."""

    # Seconds of drift and campaign time that pass per second.
    drift_speed = 1.0
    home_region_share = HOME_REGION_SHARE
    flood_parameters: FloodParameters | None = None

    def __init__(
        self,
        member_count: int = 600,
        seed: int = 0,
        mean_rate: float = 1_500.0,
        fraud_rate: float = 0.003,
        has_drift: bool = True,
        round_interval_s: float = STANDARD_SCHEDULE.round_interval_s,
    ) -> None:
        self.member_count = member_count
        self.seed = seed
        self.fraud_rate = fraud_rate
        self.has_drift = has_drift
        self.round_interval_s = round_interval_s
        rng = np.random.default_rng([seed, 0])
        self.merchant_mcc = sample_zipf(200, MERCHANT_COUNT, rng)
        self.merchant_country = sample_zipf(60, MERCHANT_COUNT, rng, power=4.0)
        self.rates = self._draw_rates(mean_rate, rng)
        # What the roster states, which need not be true.
        self.declared_rates = self.rates
        self.declared_base_rate = fraud_rate
        self.bias = 0.0
        self.floods: FloodSchedule | None = None
        calibration_rng = np.random.default_rng([seed, 3])
        # Six iterations suffice at a fraud rate of 0.3%; high rates saturate and need more.
        for _ in range(6 if fraud_rate <= 0.01 else 20):
            holdout = self.generate_holdout(0.0, 200_000, calibration_rng)
            self.bias += float(np.log(fraud_rate / holdout["true_probability"].mean()))
        if self.flood_parameters is not None:
            templates = self.generate_holdout(0.0, 1_000, calibration_rng)
            self.floods = FloodSchedule(
                self.flood_parameters, seed, self.rates, MERCHANT_COUNT, templates
            )

    def get_rates(self, time_s: float) -> Float64Array:
        """Return every member's transactions per second at `time_s`."""
        return self.rates

    def generate_batch(
        self, member_index: int, time_s: float, row_count: int, rng: np.random.Generator
    ) -> Columns:
        """Generate one member's rows. Only evaluation code may read `true_probability`."""
        members, row_counts = np.array([member_index]), np.array([row_count])
        return self._generate_rows(members, row_counts, time_s, _draw_key(rng))

    def generate_holdout(self, time_s: float, row_count: int, rng: np.random.Generator) -> Columns:
        """Generate rows from all members in proportion to their rates, grouped by member."""
        rates = self.get_rates(time_s)
        row_counts = rng.multinomial(row_count, rates / rates.sum())
        return self._generate_rows(np.arange(self.member_count), row_counts, time_s, _draw_key(rng))

    def count_rows(self, round_number: int) -> IntArray:
        """Return each member's number of stream rows in the round. Rounds count from 0."""
        return _draw_round(self, round_number)[1]

    def generate_round(
        self, round_number: int, member_indexes: Sequence[int] | IntArray | None = None
    ) -> RoundRows:
        """Generate the round's stream rows for `member_indexes` (default: all), in that order."""
        members = np.array(
            range(self.member_count) if member_indexes is None else member_indexes, np.int64
        )
        key, all_row_counts = _draw_round(self, round_number)
        row_counts = all_row_counts[members]
        time_s = round_number * self.round_interval_s
        columns = self._generate_rows(members, row_counts, time_s, key)
        del columns["true_probability"]
        return RoundRows(columns, np.concatenate([[0], row_counts.cumsum()]))

    def generate_member_round(self, member_index: int, round_number: int) -> Columns:
        """Generate one member's stream rows for the round. There may be none."""
        return self.generate_round(round_number, [member_index]).columns

    def encode_member_round(
        self, member_index: int, round_number: int, encoder: RowEncoder
    ) -> EncodedBatch:
        """Return the rows of `generate_member_round` as parameter indexes."""
        return encoder.encode_columns(self.generate_member_round(member_index, round_number))

    def encode_round(
        self, round_number: int, member_indexes: Sequence[int], encoder: RowEncoder
    ) -> list[EncodedBatch]:
        """Return `encode_member_round` of each member, with the fixed costs of a single call."""
        rows = self.generate_round(round_number, member_indexes)
        batch = encoder.encode_columns(rows.columns)
        return [
            EncodedBatch(batch.indexes[start:end], batch.labels[start:end])
            for start, end in pairwise(rows.member_offsets.tolist())
        ]

    def _draw_rates(self, mean_rate: float, rng: np.random.Generator) -> Float64Array:
        rates = rng.lognormal(0.0, 0.4, self.member_count)
        return mean_rate * rates / float(rates.mean())

    def _get_weights(self, second: int) -> Float64Array:
        return compute_true_weights(self.seed, second, self.has_drift)

    def _adjust_rows(
        self, columns: Columns, members: IntArray, row_counts: IntArray, time_s: float
    ) -> None:
        """Let a subclass change `columns` before the labels are drawn from `true_probability`."""

    def _generate_rows(
        self, members: IntArray, row_counts: IntArray, time_s: float, key: int
    ) -> Columns:
        second = int(time_s * self.drift_speed) if self.has_drift else 0
        row_count = int(row_counts.sum())
        integers = np.empty((len(_INTEGER_COLUMNS), row_count), np.int64)
        floats = np.empty((len(_FLOAT_COLUMNS), row_count))
        _workload.generate_rows(
            self._get_weights(second),
            _TABLE_SIZES,
            self.merchant_mcc,
            self.merchant_country,
            _LOG_NORMALS,
            self.bias,
            self.home_region_share,
            key,
            members,
            row_counts,
            integers,
            floats,
        )
        floats[: len(NUMERIC_COLUMNS)] /= 100
        columns: Columns = dict(zip(_INTEGER_COLUMNS, integers, strict=True))
        columns.update(zip(_FLOAT_COLUMNS, floats, strict=True))
        columns["account_age_days"] = columns["account_age_days"].astype(np.int64)
        self._adjust_rows(columns, members, row_counts, time_s)
        if self.floods is not None:
            self.floods.replace_rows(columns, members, row_counts, time_s)
        is_fraud = columns.pop("label_uniform") < columns["true_probability"]
        columns[LABEL_COLUMN] = is_fraud.view(np.int8)
        return columns


class CardTestingWorkload(StandardWorkload):
    """The standard rows, and a flood at a quiet merchant about every 20 s."""

    flood_parameters = FloodParameters()


class UnevenWorkload(StandardWorkload):
    """The standard rows at a mean of 15 transactions per second, with a heavy tail."""

    def __init__(
        self,
        member_count: int = 600,
        seed: int = 0,
        round_interval_s: float = STANDARD_SCHEDULE.round_interval_s,
    ) -> None:
        super().__init__(member_count, seed, round_interval_s=round_interval_s)
        rates = np.random.default_rng([seed, 9]).lognormal(0, 1.8, member_count)
        self.rates = self.declared_rates = 15 * rates / rates.mean()


class CreditUnionWorkload(StandardWorkload):
    """Small, uneven members: a log-normal rate with a heavy tail, and a tenth of them idle.

    The rows are those of the standard workload. One day holds as much drift and as many campaigns
    as ten minutes of it, and (at the default rate) about two thirds as many transactions.
    """

    drift_speed = 600 / 86_400

    def __init__(
        self,
        member_count: int = 600,
        seed: int = 0,
        median_rate: float = 2.0,
        fraud_rate: float = 0.003,
        has_drift: bool = True,
        round_interval_s: float = STANDARD_SCHEDULE.round_interval_s,
    ) -> None:
        super().__init__(member_count, seed, median_rate, fraud_rate, has_drift, round_interval_s)

    def _draw_rates(self, median_rate: float, rng: np.random.Generator) -> Float64Array:
        rates = rng.lognormal(0.0, 1.5, self.member_count)
        rates[rng.choice(self.member_count, self.member_count // 10, replace=False)] = 0.0
        return median_rate * rates / float(np.median(rates))
