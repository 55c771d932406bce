"""A seeded family of alliances that differ in size, traffic, fraud and declared values.

Seeds 0 to 19 are for reporting, and seeds from 100 for tuning. Time is compressed as in the
standard workload: a run of 600 s holds days of traffic.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from meshwell.arrays import Float64Array, IntArray
from meshwell_testbed.workload.floods import FloodParameters
from meshwell_testbed.workload.standard import (
    STANDARD_SCHEDULE,
    WEIGHT_TABLES,
    Columns,
    StandardWorkload,
    compute_true_weights,
)

TIME_ZONE_COUNT = 4
# What a campaign can target: weight table -> (probability, least and greatest popularity rank).
CAMPAIGN_TARGETS = {
    "merchant_id": (0.85, 30, 5_000),
    "mcc_entry_mode": (0.05, 30, 600),
    "mcc_amount": (0.05, 30, 900),
    "merchant_country": (0.05, 10, 60),
}
MOVING_CAMPAIGN_RANKS = (50, 1_000)
_TABLE_SIZES = [size for size, _ in WEIGHT_TABLES.values()]
_TABLE_OFFSETS = dict(zip(WEIGHT_TABLES, np.cumsum([0, *_TABLE_SIZES]).tolist(), strict=False))


@dataclass(frozen=True)
class FamilyParameters:
    member_count: int
    mean_rate: float
    rate_deviation: float  # of the logarithm of the members' rates
    idle_share: float  # of the members, which have no rows
    fraud_rate: float
    home_region_share: float  # of a member's rows, which are at merchants of its own region
    day_s: float
    daily_amplitude: float  # of the rate, relative to its mean
    weight_scale: float  # of the true weights, relative to the standard workload's
    weight_drift_speed: float  # relative to the standard workload's
    campaign_logit: float
    campaign_duration_s: float
    campaign_count: int  # active at one time, on average
    campaign_ramp_share: float  # of a campaign's duration, in which its logit rises
    moving_campaign_count: int  # each leaves its merchant for another every `move_interval_s`
    move_interval_s: float
    unmodelled_deviation: float  # of the part of the logit that the features cannot express
    declared_rate_factor: float  # the median of the declared over the true rate
    declared_rate_deviation: float  # of that ratio's logarithm
    declared_base_rate_factor: float
    floods: FloodParameters | None


def draw_parameters(seed: int) -> FamilyParameters:
    rng = np.random.default_rng([seed, 20])
    return FamilyParameters(
        member_count=round(_draw_log_uniform(rng, 12, 1_000)),
        mean_rate=_draw_log_uniform(rng, 15, 1_500),
        rate_deviation=rng.uniform(0.3, 2.0),
        idle_share=max(0.0, rng.uniform(-0.15, 0.3)),
        fraud_rate=(fraud_rate := _draw_log_uniform(rng, 0.0005, 0.01)),
        home_region_share=rng.uniform(0.05, 0.9),
        day_s=_draw_log_uniform(rng, 60, 900),
        daily_amplitude=max(0.0, rng.uniform(-0.2, 0.9)),
        weight_scale=rng.uniform(0.6, 1.2),
        weight_drift_speed=_draw_log_uniform(rng, 0.2, 4),
        campaign_logit=rng.uniform(2, 5),
        campaign_duration_s=_draw_log_uniform(rng, 60, 900),
        campaign_count=round(_draw_log_uniform(rng, 4, 60)),
        campaign_ramp_share=max(0.0, rng.uniform(-0.5, 0.5)),
        moving_campaign_count=max(0, int(rng.integers(-4, 7))),
        move_interval_s=_draw_log_uniform(rng, 20, 150),
        unmodelled_deviation=max(0.0, rng.uniform(-0.2, 1.0)),
        declared_rate_factor=float(rng.lognormal(0, 0.6)),
        declared_rate_deviation=rng.uniform(0, 1),
        declared_base_rate_factor=_draw_log_uniform(rng, 0.1, 10),
        floods=_draw_flood_parameters(rng, fraud_rate),
    )


def _draw_flood_parameters(rng: np.random.Generator, fraud_rate: float) -> FloodParameters | None:
    """Half of the alliances have floods."""
    parameters = FloodParameters(
        interval_s=_draw_log_uniform(rng, 15, 120),
        size_factor=_draw_log_uniform(rng, 0.5, 3) * fraud_rate / STANDARD_SCHEDULE.base_rate,
        new_merchant_share=rng.random(),
        local_share=rng.random(),
    )
    return parameters if rng.random() < 0.5 else None


def _draw_log_uniform(rng: np.random.Generator, low: float, high: float) -> float:
    return float(np.exp(rng.uniform(np.log(low), np.log(high))))


@lru_cache(maxsize=8)
def _compute_weights(seed: int, parameters: FamilyParameters, second: int) -> Float64Array:
    """Return the tables of WEIGHT_TABLES, concatenated, as they are at `second`."""
    rng = np.random.default_rng([seed, 21])
    table_scales = parameters.weight_scale * rng.uniform(0.4, 1.5, len(WEIGHT_TABLES))
    weights = compute_true_weights(seed, int(second * parameters.weight_drift_speed), False)
    campaign_logits = np.zeros_like(weights)
    # Each sequence is a series of campaigns of one duration, each starting when the last one ends.
    for sequence in range(parameters.campaign_count + parameters.moving_campaign_count):
        is_moving = sequence >= parameters.campaign_count
        duration_s = parameters.move_interval_s if is_moving else parameters.campaign_duration_s
        index, progress = divmod(second / (duration_s * rng.uniform(0.5, 1.5)) + rng.random(), 1)
        target, strength = _draw_campaign(seed, sequence, int(index), is_moving)
        if not is_moving and progress < parameters.campaign_ramp_share:
            strength *= progress / parameters.campaign_ramp_share
        campaign_logits[target] = strength * parameters.campaign_logit
    return weights * np.repeat(table_scales, _TABLE_SIZES) + campaign_logits


@lru_cache(maxsize=256)
def _draw_campaign(seed: int, sequence: int, index: int, is_moving: bool) -> tuple[int, float]:
    """Return the index of the weight that a campaign raises, and its relative strength."""
    rng = np.random.default_rng([seed, 22, sequence, index])
    table, ranks = "merchant_id", MOVING_CAMPAIGN_RANKS
    if not is_moving:
        probabilities = [target[0] for target in CAMPAIGN_TARGETS.values()]
        table = rng.choice(list(CAMPAIGN_TARGETS), p=probabilities)
        ranks = CAMPAIGN_TARGETS[table][1:]
    return _TABLE_OFFSETS[table] + int(_draw_log_uniform(rng, *ranks)), rng.uniform(0.7, 1.3)


class FamilyWorkload(StandardWorkload):
    """The alliance that `seed` selects. `hour` is the member's local time of day."""

    def __init__(
        self,
        member_count: int | None = None,
        seed: int = 0,
        parameters: FamilyParameters | None = None,
        round_interval_s: float = STANDARD_SCHEDULE.round_interval_s,
    ) -> None:
        self.parameters = parameters = parameters or draw_parameters(seed)
        member_count = member_count or parameters.member_count
        self.home_region_share = parameters.home_region_share
        self.flood_parameters = parameters.floods
        rng = np.random.default_rng([seed, 23])
        self._day_offsets = rng.random() + np.arange(member_count) % TIME_ZONE_COUNT / 24
        # Four terms of equal variance, none of which the default features can express.
        deviation = parameters.unmodelled_deviation / 2
        self._triple_logits = rng.normal(0, deviation, (10, 6, 8))
        self._merchant_entry_logits = rng.normal(0, deviation, (WEIGHT_TABLES["merchant_id"][0], 6))
        self._member_logits = rng.normal(0, deviation, member_count)
        self._member_product_logits = rng.normal(0, deviation, (member_count, 8))
        super().__init__(
            member_count, seed, parameters.mean_rate, parameters.fraud_rate, True, round_interval_s
        )
        # An idle member declares a typical rate.
        rates = np.where(self.rates > 0, self.rates, np.median(self.rates[self.rates > 0]))
        errors = rng.lognormal(0, parameters.declared_rate_deviation, member_count)
        self.declared_rates = parameters.declared_rate_factor * errors * rates
        self.declared_base_rate = parameters.declared_base_rate_factor * parameters.fraud_rate

    def get_rates(self, time_s: float) -> Float64Array:
        return self.rates * self._get_volume_factors(time_s)

    def _get_day_fractions(self, time_s: float) -> Float64Array:
        return np.asarray((time_s / self.parameters.day_s + self._day_offsets) % 1, np.float64)

    def _get_volume_factors(self, time_s: float) -> Float64Array:
        """Return each member's rate over its mean. It peaks at 15:00 local time."""
        angles = 2 * np.pi * (self._get_day_fractions(time_s) - 15 / 24)
        return 1 + self.parameters.daily_amplitude * np.cos(angles)

    def _draw_rates(self, mean_rate: float, rng: np.random.Generator) -> Float64Array:
        rates = rng.lognormal(0.0, self.parameters.rate_deviation, self.member_count)
        idle_count = int(self.parameters.idle_share * self.member_count)
        rates[rng.choice(self.member_count, idle_count, replace=False)] = 0.0
        return mean_rate * rates / float(rates.mean())

    def _get_weights(self, second: int) -> Float64Array:
        return _compute_weights(self.seed, self.parameters, second)

    def _adjust_rows(
        self, columns: Columns, members: IntArray, row_counts: IntArray, time_s: float
    ) -> None:
        owners = np.repeat(members, row_counts)
        hours = (24 * self._get_day_fractions(time_s)).astype(np.int64)[owners]
        hour_weights = self._get_weights(int(time_s))[_TABLE_OFFSETS["hour"] :]
        # Fraud follows the day less than volume does, so its share is higher at night.
        member_logits = self._member_logits - 0.5 * np.log(self._get_volume_factors(time_s))
        triple = columns["device_type"], columns["avs_result"], columns["txn_count_1h"]
        odds_ratios = np.exp(
            hour_weights[hours]
            - hour_weights[columns["hour"]]
            + member_logits[owners]
            + self._triple_logits[triple]
            + self._merchant_entry_logits[columns["merchant_id"], columns["entry_mode"]]
            + self._member_product_logits[owners, columns["card_product"]]
        )
        fraud_weights = odds_ratios * columns["true_probability"]
        legitimate_weights = 1 - columns["true_probability"]
        columns["true_probability"] = fraud_weights / (fraud_weights + legitimate_weights)
        columns["hour"] = hours
