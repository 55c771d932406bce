"""The settings that a simulation and a run on real processes have in common."""

import random
from dataclasses import dataclass

import msgspec

from meshwell.errors import MeshwellError
from meshwell.learning import ScheduleSettings
from meshwell_testbed.faults import Fault
from meshwell_testbed.scenarios import SCENARIO_ALIASES, SCENARIOS, FaultWindow
from meshwell_testbed.workload import STANDARD_SCHEDULE, StandardWorkload, create_workload

# A batch holds the rows of the last round, and is durable within another.
SHARE_DELAY_ROUNDS = 2
# Label delays are log-normal, and limited to this multiple of their median.
LABEL_DELAY_SIGMA, MAX_LABEL_DELAY_FACTOR = 1.0, 6


class JobError(MeshwellError):
    """The settings of a run are invalid."""


@dataclass(frozen=True)
class JobSettings:
    member_count: int = 64
    round_count: int = 3_000
    seed: int = 0
    workload_name: str = "standard"
    schedule: ScheduleSettings = STANDARD_SCHEDULE
    share_delay_s: float | None = None  # None selects SHARE_DELAY_ROUNDS.
    # Above 0, rows have no label, and fraud is reported after a delay with this median.
    label_delay_s: float = 0.0
    # The comparison: every row is held until its label is certain, and then sent with it.
    is_holding_rows: bool = False
    outbound_only_share: float = 0.0  # of the members
    faults: str = "none"
    # None selects the default of `get_default_fault_window`.
    fault_start_round: int | None = None
    fault_round_count: int | None = None

    def __post_init__(self) -> None:
        if SCENARIO_ALIASES.get(self.faults, self.faults) not in SCENARIOS:
            raise JobError(f"faults is {self.faults!r}, expected one of: {', '.join(SCENARIOS)}")
        if self.is_holding_rows and not self.label_delay_s:
            raise JobError("holding rows until their labels are certain requires a label delay")

    @property
    def hold_rounds(self) -> int:
        max_delay_s = MAX_LABEL_DELAY_FACTOR * self.label_delay_s
        return round(max_delay_s / self.schedule.round_interval_s) if self.is_holding_rows else 0

    @property
    def hold_s(self) -> float:
        return self.hold_rounds * self.schedule.round_interval_s

    def list_outbound_only_slots(self) -> tuple[int, ...]:
        share = self.outbound_only_share
        return tuple(i for i in range(self.member_count) if int((i + 1) * share) > int(i * share))

    def get_share_delay_s(self) -> float:
        """Return the members' setting for every kind of row."""
        if self.share_delay_s is None:
            return self.hold_s + SHARE_DELAY_ROUNDS * self.schedule.round_interval_s
        return self.hold_s + self.share_delay_s

    def describe_job(self) -> dict[str, object]:
        return {
            "seed": self.seed,
            "workload": self.workload_name,
            "share_delay_s": self.get_share_delay_s(),
            "label_delay_s": self.label_delay_s,
            "is_holding_rows": self.is_holding_rows,
        }

    def create_workload(self) -> StandardWorkload:
        interval_s = self.schedule.round_interval_s
        return create_workload(self.workload_name, self.member_count, self.seed, interval_s)

    def create_schedule(self, declared_base_rate: float) -> ScheduleSettings:
        """Return the schedule of the alliance file."""
        return msgspec.structs.replace(
            self.schedule,
            base_rate=declared_base_rate,
            label_delay_s=self.label_delay_s or self.schedule.label_delay_s,
        )

    def create_rng(self, *stream_name: object) -> random.Random:
        """Return a generator that depends only on the seed and `stream_name`."""
        return random.Random(repr((self.seed, *stream_name)))

    def get_default_fault_window(self) -> tuple[int, int]:
        """Return the start and the duration: a tenth of the run, ending after two thirds of it."""
        duration_rounds = max(1, self.round_count // 10)
        return round(self.round_count * 2 / 3) - duration_rounds, duration_rounds

    def create_fault_window(self) -> FaultWindow:
        start_round, duration_rounds = self.get_default_fault_window()
        return FaultWindow(
            self.member_count,
            start_round if self.fault_start_round is None else self.fault_start_round,
            self.fault_round_count or duration_rounds,
            self.schedule.round_interval_s,
            self.create_rng("faults"),
        )

    def create_faults(self) -> list[Fault]:
        return SCENARIOS[SCENARIO_ALIASES.get(self.faults, self.faults)](self.create_fault_window())
