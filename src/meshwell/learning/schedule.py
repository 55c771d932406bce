"""The public settings of the update rule, its time scale, and the schedules that follow it."""

import math
from typing import Annotated, NamedTuple

import msgspec

# One cycle closes some parameters' windows, and averages their sums with one step per round.
CYCLE_ROUND_COUNT = 7
MIN_TIME_SCALE_ROUNDS, MAX_TIME_SCALE_ROUNDS = 3_000, 30_000_000
DEFAULT_LABEL_DELAY_S = (7 + 1) * 86_400.0  # until a report is made, then its default share delay
LATE_TIME_SCALE_FACTOR = 1.5  # times the median delay: about the mean one


class StepSchedule(NamedTuple):
    """A weight's step is its variance times its gradient. Sums lower that variance, and the assumed
    drift raises it, so steps decay as the time scale grows."""

    drift: float  # per time scale, in units of the field's variance

    def compute_drift(self, time_scale_cycles: float) -> float:
        """Return the drift per cycle."""
        return self.drift / time_scale_cycles


class CouplingSchedule(NamedTuple):
    """The lowest coupling of any parameter. Higher ones are also inversely proportional to the time
    scale, and rise with the variance and the exposure."""

    min_coupling: float  # per time scale
    # Over the age in cycles. Windows are aligned, so one whose length doubles before its end stays
    # open. From twice `windows.DUE_THRESHOLD`, each length is planned for a whole window.
    young_coupling: float
    max_young_coupling: float

    def compute_min_coupling(self, age_cycles: float, time_scale_cycles: float) -> float:
        young_coupling = min(self.young_coupling / max(1, age_cycles), self.max_young_coupling)
        return max(self.min_coupling / time_scale_cycles, young_coupling)


STEP_SCHEDULE = StepSchedule(drift=1.0)
COUPLING_SCHEDULE = CouplingSchedule(min_coupling=3.0, young_coupling=0.5, max_young_coupling=0.1)
# For the fields that have no groups, so that no alarm can close their windows.
UNGROUPED_COUPLING_SCHEDULE = COUPLING_SCHEDULE._replace(young_coupling=1.5)


class ScheduleStatus(msgspec.Struct, frozen=True):
    """The present values. A mean is over the expected frauds, and omits the intercepts."""

    time_scale_s: float
    drift: float
    mean_step_size: float
    min_coupling: float
    mean_coupling: float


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
            horizon = max(
                horizon, round(LATE_TIME_SCALE_FACTOR * self.label_delay_cycles * CYCLE_ROUND_COUNT)
            )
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
