"""A running simulation that a test or a study advances step by step."""

from collections.abc import Callable, Sequence
from typing import Any, Self, TypeVar

from meshwell.core import LearnerStatus, Snapshot
from meshwell.features import RowEncoder
from meshwell_testbed.faults import Fault
from meshwell_testbed.recorder import compute_id_stride
from meshwell_testbed.simulation.adversary import Adversary
from meshwell_testbed.simulation.machine import Machine, MachineReport
from meshwell_testbed.simulation.producer import EncodedRows, SharedStream
from meshwell_testbed.simulation.settings import BOOT_ROUND, SimulationSettings
from meshwell_testbed.simulation.shards import ShardPool
from meshwell_testbed.workload import RowSource

Result = TypeVar("Result")

# The rows of this many members of the standard workload fit in a core's L2 cache.
MEMBERS_PER_STREAM = 16


class Simulation:
    """A context manager. Lists of results are indexed by slot.

    `faults` replaces the scenario that `settings` names.
    """

    def __init__(
        self,
        settings: SimulationSettings,
        workload: RowSource | None = None,
        adversary: Adversary | None = None,
        faults: Sequence[Fault] | None = None,
    ) -> None:
        self.settings = settings
        self.workload = workload or settings.create_workload()
        self.alliance = settings.create_alliance(self.workload)
        self.round_index = 0  # The next round to run.
        self._tick = BOOT_ROUND * settings.ticks_per_round
        self._adversary = adversary
        self._pool = ShardPool(self._create_machines, settings.member_count, settings.worker_count)
        self.add_faults(settings.create_faults() if faults is None else faults)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._pool.close()

    def call_machines(self, function: Callable[..., Result], *arguments: Any) -> list[Result]:
        """Return `function(machine, *arguments)`. With several workers, all three are pickled."""
        return self._pool.call_machines(function, *arguments)

    def add_faults(self, faults: Sequence[Fault]) -> None:
        """Schedule faults that start at `round_index` or later."""
        self.call_machines(Machine.add_faults, faults)

    def run_rounds(self, round_count: int) -> None:
        self.round_index += round_count
        while self._tick < self.round_index * self.settings.ticks_per_round:
            self._pool.run_tick(self._tick)
            self._tick += 1

    def get_snapshots(self) -> list[Snapshot | None]:
        return self.call_machines(Machine.get_snapshot)

    def get_reports(self) -> list[MachineReport]:
        return self.call_machines(Machine.create_report)

    def get_statuses(self) -> list[LearnerStatus | None]:
        return [report.status for report in self.get_reports()]

    def _create_machines(self, slots: Sequence[int]) -> list[Machine]:
        settings, encoder = self.settings, RowEncoder(self.settings.features)
        duration_s = settings.round_count * settings.schedule.round_interval_s
        id_stride = compute_id_stride(self.workload.declared_rates.sum() * duration_s)
        machines = []
        for start in range(0, len(slots), MEMBERS_PER_STREAM):
            stream_slots = slots[start : start + MEMBERS_PER_STREAM]
            stream = SharedStream(stream_slots, self.workload, encoder)
            for slot in stream_slots:
                rows = EncodedRows(stream, slot)
                machines.append(
                    Machine(
                        slot,
                        settings,
                        self.alliance,
                        self.workload,
                        rows,
                        self._adversary,
                        id_stride,
                    )
                )
        return machines
