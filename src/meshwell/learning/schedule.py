"""The public settings of the update rule, and the time scale that follows from them."""

import math
from typing import Annotated

import msgspec

# One cycle closes some parameters' windows, and averages their sums with one step per round.
CYCLE_ROUND_COUNT = 7
MIN_TIME_SCALE_ROUNDS, MAX_TIME_SCALE_ROUNDS = 3_000, 30_000_000
DEFAULT_LABEL_DELAY_S = (7 + 1) * 86_400.0  # until a report is made, then its default share delay


class ScheduleSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The part of the alliance file that determines the schedule."""

    round_interval_s: Annotated[float, msgspec.Meta(ge=0.01, le=60)] = 0.2
    # The round from which the rates hold still: by default one day. With None they keep decaying.
    drift_horizon: Annotated[int, msgspec.Meta(ge=1)] | None = 432_000
    base_rate: Annotated[float, msgspec.Meta(gt=0, lt=1)] = 0.003  # until it has been learned
    # The median time from a fraud until its report is shared. Unset, it is not part of an
    # alliance's fingerprint, and means DEFAULT_LABEL_DELAY_S.
    label_delay_s: Annotated[float, msgspec.Meta(gt=0, le=1e8)] | msgspec.UnsetType = msgspec.UNSET

    def compute_time_scale_cycles(self, cycle: int, has_late_labels: bool = False) -> float:
        """Return the time in which weights are assumed to drift: the age, up to the horizon."""
        horizon = min(self.drift_horizon or MAX_TIME_SCALE_ROUNDS, MAX_TIME_SCALE_ROUNDS)
        if has_late_labels:  # Reports cannot show a change that is faster than their delay.
            horizon = max(horizon, round(self.label_delay_cycles * CYCLE_ROUND_COUNT))
        rounds = max(MIN_TIME_SCALE_ROUNDS, min(cycle * CYCLE_ROUND_COUNT, horizon))
        return rounds / CYCLE_ROUND_COUNT

    def compute_time_scale_s(self, schedule_round: int, has_late_labels: bool) -> float:
        cycles = self.compute_time_scale_cycles(
            schedule_round // CYCLE_ROUND_COUNT, has_late_labels
        )
        return cycles * CYCLE_ROUND_COUNT * self.round_interval_s

    def compute_persistence(self, cycle: int) -> float:
        """Return the correlation of the weights over a report's delay that the horizon implies."""
        delay_rounds = min(cycle, self.label_delay_cycles) * CYCLE_ROUND_COUNT
        return math.exp(-delay_rounds / (self.drift_horizon or math.inf))

    @property
    def label_delay_cycles(self) -> float:
        delay_s = self.label_delay_s
        if isinstance(delay_s, msgspec.UnsetType):
            delay_s = DEFAULT_LABEL_DELAY_S
        return delay_s / (self.round_interval_s * CYCLE_ROUND_COUNT)
