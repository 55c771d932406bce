"""What a simulation runs, and the alliance and workload that follow from it."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache

from meshwell.config import DEFAULT_EPSILON_CAP, Alliance, RosterEntry, ShareDelays
from meshwell.core import LearnerSettings
from meshwell.errors import MeshwellError
from meshwell.features import BENCHMARK_FEATURES, EncodedBatch, FeatureSpec, Field, RowEncoder
from meshwell.privacy import DEFAULT_DELTA, calibrate_noise_multiplier
from meshwell_testbed import workload as workloads
from meshwell_testbed.assessment import RECOVERY_ROUNDS
from meshwell_testbed.job import JobSettings
from meshwell_testbed.member_keys import derive_certificates, derive_private_key
from meshwell_testbed.textbook import TextbookNoise
from meshwell_testbed.workload import RowSource, StandardWorkload

# With the second rate, a few members train a model within 100 rounds, so that its loss shows.
SMALL_FRAUD_RATES = {"small": 0.003, "small-dense": 0.1}
WORKLOAD_NAMES = (*workloads.WORKLOAD_NAMES, *SMALL_FRAUD_RATES)
ALGORITHMS = {
    "meshwell": None,
    "textbook": TextbookNoise.GAUSSIAN,
    "textbook-laplace": TextbookNoise.LAPLACE,
}
GENESIS_TIME_S = 1_700_000_000.0
# The machines start this early, without load, so that the overlay exists by round 0.
BOOT_ROUND = -40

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
class SimulationSettings(JobSettings):
    """Every field but `worker_count` is part of what a seed replays."""

    # Replaces the feature specification of `workload_name`, for a caller's own RowSource.
    custom_features: FeatureSpec | None = None
    # Assigned to the members in rotation.
    epsilon_caps: tuple[float, ...] = (DEFAULT_EPSILON_CAP,)
    # The schedule round at which the learners first start. The stream always starts at its round 0.
    start_round: int = 0
    # After the last fault. A lower value makes the checks stricter and the run shorter.
    max_recovery_rounds: int = RECOVERY_ROUNDS
    # A message arrives in the tick after it was sent. Above 1, it can arrive in the same round.
    ticks_per_round: int = 1
    algorithm: str = "meshwell"
    # Whether the local models are refitted. No frame or snapshot depends on it.
    has_refits: bool = True
    worker_count: int = 1

    def __post_init__(self) -> None:
        super().__post_init__()
        for name, choices in (
            ("workload_name", WORKLOAD_NAMES),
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
    def is_small(self) -> bool:
        return self.workload_name in SMALL_FRAUD_RATES

    @property
    def has_partition(self) -> bool:
        return self.faults.startswith("partition")

    @property
    def features(self) -> FeatureSpec:
        if self.custom_features is not None:
            return self.custom_features
        return SMALL_FEATURE_SPEC if self.is_small else BENCHMARK_FEATURES

    @property
    def origin_s(self) -> float:
        """The Unix time of the run's round 0."""
        return GENESIS_TIME_S + self.start_round * self.schedule.round_interval_s

    @property
    def tick_interval_s(self) -> float:
        return self.schedule.round_interval_s / self.ticks_per_round

    def get_epsilon_cap(self, slot: int) -> float:
        return self.epsilon_caps[slot % len(self.epsilon_caps)]

    def get_default_fault_window(self) -> tuple[int, int]:
        """60 s from a third of the run; for "random" and "crash-hourly", all but the recovery."""
        duration_rounds = max(1, round(60 / self.schedule.round_interval_s))
        if self.faults in ("random", "crash-hourly"):
            return 0, max(duration_rounds, self.round_count - self.max_recovery_rounds)
        return self.round_count // 3, duration_rounds

    def create_workload(self) -> StandardWorkload:
        if not self.is_small:
            return super().create_workload()
        interval_s, fraud_rate = (
            self.schedule.round_interval_s,
            SMALL_FRAUD_RATES[self.workload_name],
        )
        return _create_small_workload(self.member_count, interval_s, fraud_rate)

    def create_learner_settings(self, member: RosterEntry) -> LearnerSettings:
        return LearnerSettings(
            member.id,
            self.get_epsilon_cap(member.slot),
            DEFAULT_DELTA,
            member.noise_multiplier,
            share_delay_s=ShareDelays(*[self.get_share_delay_s()] * 3),
            # As in the benchmark. The simulated disks of a large alliance would not fit in memory.
            has_late_reports=self.is_small or self.label_delay_s > 0,
            private_key=derive_private_key(member.id),
        )

    def create_alliance(self, workload: RowSource) -> Alliance:
        multipliers = {c: calibrate_noise_multiplier(c, DEFAULT_DELTA) for c in self.epsilon_caps}
        outbound_slots = set(self.list_outbound_only_slots())
        members = tuple(
            RosterEntry(
                slot=slot,
                id=f"member-{slot:04d}",
                address="" if slot in outbound_slots else f"member-{slot:04d}.invalid:7400",
                certificates=derive_certificates(f"member-{slot:04d}"),
                declared_rate=float(workload.declared_rates[slot]),
                noise_multiplier=multipliers[self.get_epsilon_cap(slot)],
            )
            for slot in range(self.member_count)
        )
        return Alliance(
            alliance_id=f"simulation-{self.seed}",
            genesis_time_s=GENESIS_TIME_S,
            schedule=self.create_schedule(workload.declared_base_rate),
            features=self.features,
            members=members,
        )


class _SmallWorkload(StandardWorkload):
    def encode_round(
        self, round_number: int, member_indexes: Sequence[int], encoder: RowEncoder
    ) -> list[EncodedBatch]:
        batches = _encode_small_round(self, round_number, encoder.spec)
        return [batches[index] for index in member_indexes]


@lru_cache(maxsize=8_192)
def _encode_small_round(
    workload: StandardWorkload, round_number: int, features: FeatureSpec
) -> list[EncodedBatch]:
    members = range(workload.member_count)
    return StandardWorkload.encode_round(workload, round_number, members, RowEncoder(features))


@lru_cache(maxsize=8)
def _create_small_workload(
    member_count: int, round_interval_s: float, fraud_rate: float
) -> StandardWorkload:
    """All seeds have the same rows, since a workload's calibration takes as long as a short run."""
    return _SmallWorkload(
        member_count, 0, SMALL_MEAN_RATE, fraud_rate, round_interval_s=round_interval_s
    )
