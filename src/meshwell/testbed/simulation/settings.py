"""What a simulation runs, and the alliance, workload and faults that follow from it."""

import random
from dataclasses import dataclass

from meshwell.config import DEFAULT_EPSILON_CAP, Alliance, RosterEntry
from meshwell.errors import MeshwellError
from meshwell.features import DEFAULT_FEATURE_SPEC, FeatureSpec, Field
from meshwell.learning import ScheduleSettings
from meshwell.privacy import DEFAULT_DELTA, calibrate_noise_multiplier
from meshwell.testbed.bounds import RECOVERY_ROUNDS
from meshwell.testbed.simulation.faults import Fault
from meshwell.testbed.simulation.scenarios import SCENARIOS, FaultWindow
from meshwell.testbed.textbook import TextbookNoise
from meshwell.testbed.workload import (
    STANDARD_SCHEDULE,
    CreditUnionWorkload,
    RowSource,
    StandardWorkload,
)

WORKLOAD_NAMES = ("standard", "credit-union", "small")
ALGORITHMS = {
    "meshwell": None,
    "textbook": TextbookNoise.GAUSSIAN,
    "textbook-laplace": TextbookNoise.LAPLACE,
}
GENESIS_TIME_S = 1_700_000_000.0
# The machines start this early, without load, so that the overlay exists by round 0.
BOOT_ROUND = -30

SMALL_MEAN_RATE = 100.0
SMALL_FEATURE_SPEC = FeatureSpec(
    label_column="is_fraud",
    fields=(
        Field(("entry_mode",), 6),
        Field(("cvv_result",), 4),
        Field(("hour",), 24),
        Field(("mcc",), 200),
    ),
)


class SimulationError(MeshwellError):
    """The settings are invalid, or a worker process failed."""


@dataclass(frozen=True)
class SimulationSettings:
    """Every field but `worker_count` is part of what a seed replays."""

    member_count: int = 64
    round_count: int = 3_000
    seed: int = 0
    workload_name: str = "standard"
    # Replaces the feature specification of `workload_name`, for a caller's own RowSource.
    custom_features: FeatureSpec | None = None
    # Assigned to the members in rotation.
    epsilon_caps: tuple[float, ...] = (DEFAULT_EPSILON_CAP,)
    schedule: ScheduleSettings = STANDARD_SCHEDULE
    # The schedule round at which the learners first start. The stream always starts at its round 0.
    start_round: int = 0
    faults: str = "none"
    # None selects the default of `create_faults`.
    fault_start_round: int | None = None
    fault_round_count: int | None = None
    # A message arrives in the tick after it was sent. Above 1, it can arrive in the same round.
    ticks_per_round: int = 1
    algorithm: str = "meshwell"
    worker_count: int = 1

    def __post_init__(self) -> None:
        for name, choices in (
            ("workload_name", WORKLOAD_NAMES),
            ("faults", tuple(SCENARIOS)),
            ("algorithm", tuple(ALGORITHMS)),
        ):
            if getattr(self, name) not in choices:
                raise SimulationError(
                    f"{name} is {getattr(self, name)!r}, expected one of: {', '.join(choices)}"
                )
        if self.is_textbook and not (self.faults == "none" or self.has_partition):
            raise SimulationError(
                f"algorithm {self.algorithm!r} supports only partitions, not {self.faults!r}"
            )

    @property
    def is_textbook(self) -> bool:
        return ALGORITHMS[self.algorithm] is not None

    @property
    def has_partition(self) -> bool:
        return self.faults.startswith("partition")

    @property
    def features(self) -> FeatureSpec:
        if self.custom_features is not None:
            return self.custom_features
        return SMALL_FEATURE_SPEC if self.workload_name == "small" else DEFAULT_FEATURE_SPEC

    def get_epsilon_cap(self, slot: int) -> float:
        return self.epsilon_caps[slot % len(self.epsilon_caps)]

    def create_rng(self, *stream_name: object) -> random.Random:
        """Return a generator that depends only on the seed and `stream_name`."""
        return random.Random(repr((self.seed, *stream_name)))


def create_workload(settings: SimulationSettings) -> StandardWorkload:
    arguments = (settings.member_count, settings.seed)
    interval_s = settings.schedule.round_interval_s
    if settings.workload_name == "credit-union":
        return CreditUnionWorkload(*arguments, round_interval_s=interval_s)
    if settings.workload_name == "small":
        return StandardWorkload(*arguments, SMALL_MEAN_RATE, round_interval_s=interval_s)
    return StandardWorkload(*arguments, round_interval_s=interval_s)


def create_alliance(settings: SimulationSettings, workload: RowSource) -> Alliance:
    members = tuple(
        RosterEntry(
            slot=slot,
            id=f"member-{slot:04d}",
            address=f"member-{slot:04d}.invalid:7400",
            certificates=(),
            declared_rate=workload.get_rate(slot, 0.0),
            noise_multiplier=calibrate_noise_multiplier(
                settings.get_epsilon_cap(slot), DEFAULT_DELTA
            ),
        )
        for slot in range(settings.member_count)
    )
    return Alliance(
        alliance_id=f"simulation-{settings.seed}",
        genesis_time_s=GENESIS_TIME_S,
        schedule=settings.schedule,
        features=settings.features,
        members=members,
    )


def create_faults(settings: SimulationSettings) -> list[Fault]:
    """Return the faults of the named scenario.

    By default they start after a third of the run and last 60 s. "random" and "crash-hourly"
    instead span all but the last RECOVERY_ROUNDS.
    """
    interval_s = settings.schedule.round_interval_s
    start_round, duration_rounds = settings.round_count // 3, max(1, round(60 / interval_s))
    if settings.faults in ("random", "crash-hourly"):
        start_round = 0
        duration_rounds = max(duration_rounds, settings.round_count - RECOVERY_ROUNDS)
    window = FaultWindow(
        settings.member_count,
        start_round if settings.fault_start_round is None else settings.fault_start_round,
        settings.fault_round_count or duration_rounds,
        interval_s,
        settings.create_rng("faults"),
    )
    return SCENARIOS[settings.faults](window)
