"""Budget shares, coupling weights and step sizes, all functions of public values.

Every rate is a constant divided by one *time scale*, which is the schedule's round, limited to
`drift_horizon`. docs/algorithm.md states the rule, and journal/update-rule.md how it was tuned.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Annotated

import msgspec
import numpy as np

from meshwell.arrays import Float32Array, Float64Array, compute_median

# Noise is drawn for one release in this many. The step that it yields is spread over all of them.
DRAW_INTERVAL_ROUNDS = 5
# Rates above those of the shortest time scale are unstable under the network's delay. Beyond the
# longest, a drain is too small for float32.
MIN_TIME_SCALE_ROUNDS, MAX_TIME_SCALE_ROUNDS = 3_000, 30_000_000
UPDATE_INTERVAL_ROUNDS = 100

# Rates, per time scale.
BASE_COUPLING = 2.2
MAX_COUPLING = 300.0
MAX_LOOP_GAIN = 1100.0  # summed over the fields
CURVATURE_SMOOTHING = 170.0
COUNT_SMOOTHING = 4.1
TREND_SMOOTHING = 64.0
WEIGHT_DECAY = 0.02

STEP = 0.13
LOOP_GAIN_PER_COUPLING = 180.0  # summed over the fields
# Each exponent scales a field's value by (field size / REFERENCE_FIELD_SIZE) ** exponent.
REFERENCE_FIELD_SIZE = 16_384
BUDGET_EXPONENT = 0.68
COUPLING_EXPONENT = 0.2
STEP_EXPONENT = 0.13
BOOST_EXPONENT = 0.26
LOOP_GAIN_EXPONENT = 0.34
BUDGET_SIZE_OFFSET = 6.8  # added to each size, so that the smallest fields keep some budget

# A small alliance has little signal, so at the rates above it leaves the prior slowly. Its
# couplings start larger by this multiple, which fades over MIN_TIME_SCALE_ROUNDS. It applies
# in full up to the first member count and not at all from the second. See journal/early-boost.md.
EARLY_COUPLING_BOOST = 4.0
SMALL_MEMBER_COUNT, LARGE_MEMBER_COUNT = 32, 512

# Limits of a member's signal-to-noise ratio, so that no declared value dominates the others'.
MAX_RATIO_TO_MEDIAN, MAX_RATIO_TO_RMS, MIN_RATIO_TO_RMS = 30.0, 3.0, 1e-3
RATIO_LIMIT_ITERATION_COUNT = 4


class ScheduleSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The part of the alliance file that determines the schedule."""

    round_interval_s: Annotated[float, msgspec.Meta(ge=0.01, le=60)] = 0.2
    # The round from which the rates hold still: by default one day. With None they keep decaying.
    drift_horizon: Annotated[int, msgspec.Meta(ge=1)] | None = 432_000
    base_rate: Annotated[float, msgspec.Meta(gt=0, lt=1)] = 0.003


@dataclass(frozen=True, eq=False)
class FieldSchedule:
    """The values at one time scale. Arrays have one element per field, and rates are per draw."""

    time_scale_rounds: int
    early_share: float  # the part of `MemberScale.early_boost` that still applies
    budget_shares: Float64Array
    base_couplings: Float64Array
    max_couplings: Float64Array
    steps: Float64Array
    boost_scales: Float64Array
    max_loop_gains: Float64Array
    loop_gains_per_coupling: Float64Array
    weight_decay: float
    curvature_smoothing: float
    count_smoothing: float
    trend_smoothing: float
    label_variance: float


@dataclass(frozen=True)
class MemberScale:
    """One member's part in the reachable alliance."""

    member_count: int
    step: float  # the factor on `FieldSchedule.steps`
    loop_gain: float  # its share of the alliance's loop gain, where the mean is 1
    signal: float  # converts the member's own curvature to the alliance's signal-to-noise ratio
    early_boost: float  # the multiple by which the base couplings start larger


def _compute_shares(sizes: Float64Array, exponent: float) -> Float64Array:
    weights: Float64Array = sizes**exponent
    return weights / float(weights.sum())


class Schedule:
    def __init__(self, settings: ScheduleSettings, field_sizes: Sequence[int]) -> None:
        self._settings = settings
        self._parameter_count = sum(field_sizes)
        self._relative_sizes = np.array(field_sizes) / REFERENCE_FIELD_SIZE
        self.budget_shares = _compute_shares(
            np.add(field_sizes, BUDGET_SIZE_OFFSET), BUDGET_EXPONENT
        )
        self._interval_index = 0
        self._values = self._compute_values(MIN_TIME_SCALE_ROUNDS, 1.0)

    def create_prior(self) -> Float32Array:
        """Return the model that predicts the base rate for every row."""
        prior = np.zeros(self._parameter_count, np.float32)
        prior[0] = math.log(self._settings.base_rate / (1 - self._settings.base_rate))
        return prior

    def get_values(self, schedule_round: int) -> FieldSchedule:
        """Return the round's values: the same object for as long as they do not change."""
        interval_index = schedule_round // UPDATE_INTERVAL_ROUNDS
        if interval_index != self._interval_index:
            self._interval_index, age = interval_index, interval_index * UPDATE_INTERVAL_ROUNDS
            early_share = max(0.0, 1 - max(0, age) / MIN_TIME_SCALE_ROUNDS) ** 2
            age = min(age, self._settings.drift_horizon or age, MAX_TIME_SCALE_ROUNDS)
            key = (max(age, MIN_TIME_SCALE_ROUNDS), early_share)
            if key != (self._values.time_scale_rounds, self._values.early_share):
                self._values = self._compute_values(*key)
        return self._values

    def _compute_values(self, time_scale_rounds: int, early_share: float) -> FieldSchedule:
        unit_rate = DRAW_INTERVAL_ROUNDS / time_scale_rounds
        loop_gain_shares = _compute_shares(self._relative_sizes, LOOP_GAIN_EXPONENT)
        return FieldSchedule(
            time_scale_rounds=time_scale_rounds,
            early_share=early_share,
            budget_shares=self.budget_shares,
            base_couplings=BASE_COUPLING * unit_rate * self._relative_sizes**COUPLING_EXPONENT,
            max_couplings=np.full(len(self.budget_shares), MAX_COUPLING * unit_rate),
            steps=STEP * self._relative_sizes**STEP_EXPONENT,
            boost_scales=self._relative_sizes**BOOST_EXPONENT,
            max_loop_gains=MAX_LOOP_GAIN * unit_rate * loop_gain_shares,
            loop_gains_per_coupling=LOOP_GAIN_PER_COUPLING * loop_gain_shares,
            weight_decay=WEIGHT_DECAY * unit_rate,
            curvature_smoothing=CURVATURE_SMOOTHING * unit_rate,
            count_smoothing=COUNT_SMOOTHING * unit_rate,
            trend_smoothing=TREND_SMOOTHING * unit_rate,
            label_variance=self._settings.base_rate * (1 - self._settings.base_rate),
        )


def compute_relative_signals(rates: Float64Array, noise_multipliers: Float64Array) -> Float64Array:
    """Return each member's limited `rate / z`, scaled to a root mean square of nearly 1."""
    signals: Float64Array = np.maximum(rates, 1e-3) / noise_multipliers
    is_active = rates > 0 if rates.any() else slice(None)
    signals = np.minimum(signals, MAX_RATIO_TO_MEDIAN * compute_median(signals[is_active]))
    for _ in range(RATIO_LIMIT_ITERATION_COUNT):  # each clip lowers the root mean square
        rms = math.sqrt(np.add.reduce(signals * signals) / len(signals))
        signals = np.minimum(np.maximum(signals / rms, MIN_RATIO_TO_RMS), MAX_RATIO_TO_RMS)
    return signals


def compute_member_scale(
    rates: Float64Array, noise_multipliers: Float64Array, own_index: int, roster_size: int
) -> MemberScale:
    """Return the scale of member `own_index` among the reachable members given.

    Members count in proportion to `rate / z^2`, which minimizes the noise of the sum. The sum's
    noise is then the same for any number of members, so a small island takes small steps.
    """
    relative_signal = float(compute_relative_signals(rates, noise_multipliers)[own_index])
    unit_step = math.sqrt(len(rates)) / float(noise_multipliers[own_index])
    smallness = math.log(LARGE_MEMBER_COUNT / roster_size, LARGE_MEMBER_COUNT / SMALL_MEMBER_COUNT)
    return MemberScale(
        member_count=len(rates),
        step=unit_step * relative_signal,
        loop_gain=relative_signal**2,
        signal=unit_step / relative_signal,
        early_boost=EARLY_COUPLING_BOOST * min(1.0, max(0.0, smallness)),
    )
