"""A running simulation that a test or a study advances step by step."""

from collections.abc import Sequence
from contextlib import ExitStack, closing
from functools import partial
from typing import Self

from meshwell.arrays import Float64Array, IndexArray
from meshwell.core import LearnerStatus, Snapshot
from meshwell.features import RowEncoder
from meshwell.testbed.simulation.adversary import Adversary
from meshwell.testbed.simulation.faults import Fault
from meshwell.testbed.simulation.machine import Machine, MachineReport
from meshwell.testbed.simulation.probes import install_probes
from meshwell.testbed.simulation.producer import SharedStream
from meshwell.testbed.simulation.settings import (
    BOOT_ROUND,
    SimulationSettings,
    create_alliance,
    create_faults,
    create_workload,
)
from meshwell.testbed.simulation.shards import ShardPool
from meshwell.testbed.workload import RowSource

# The rows of this many members of the standard workload fit in a core's L2 cache.
MEMBERS_PER_STREAM = 16


class Simulation:
    """A context manager. Lists of results are indexed by slot.

    `faults` replaces the scenario that `settings` names. Simulations in one process cannot overlap.
    """

    def __init__(
        self,
        settings: SimulationSettings,
        workload: RowSource | None = None,
        adversary: Adversary | None = None,
        faults: Sequence[Fault] | None = None,
    ) -> None:
        self.settings = settings
        self.workload = workload or create_workload(settings)
        self.alliance = create_alliance(settings, self.workload)
        self.round_index = 0  # The next round to run.
        self._tick = BOOT_ROUND * settings.ticks_per_round
        with ExitStack() as stack:
            stack.enter_context(install_probes())
            create_machines = partial(self._create_machines, adversary)
            pool = ShardPool(create_machines, settings.member_count, settings.worker_count)
            self._pool = stack.enter_context(closing(pool))
            self.add_faults(create_faults(settings) if faults is None else faults)
            self._resources = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._resources.close()

    def add_faults(self, faults: Sequence[Fault]) -> None:
        """Schedule faults that start at `round_index` or later."""
        self._pool.call_machines(Machine.add_faults, faults)

    def run_rounds(self, round_count: int) -> None:
        self.round_index += round_count
        while self._tick < self.round_index * self.settings.ticks_per_round:
            self._pool.run_tick(self._tick)
            self._tick += 1

    def get_snapshots(self) -> list[Snapshot | None]:
        return self._pool.call_machines(Machine.get_snapshot)

    def score_rows(
        self, indexes_by_slot: Sequence[IndexArray], use_snapshot: bool
    ) -> list[Float64Array]:
        """Return the probabilities that each learner gives its own rows."""
        return self._pool.call_machines(Machine.score_rows, indexes_by_slot, use_snapshot)

    def get_reports(self) -> list[MachineReport]:
        return self._pool.call_machines(Machine.create_report)

    def get_statuses(self) -> list[LearnerStatus | None]:
        return [report.status for report in self.get_reports()]

    def _create_machines(self, adversary: Adversary | None, slots: Sequence[int]) -> list[Machine]:
        encoder = RowEncoder(self.settings.features)
        machines = []
        for start in range(0, len(slots), MEMBERS_PER_STREAM):
            stream_slots = slots[start : start + MEMBERS_PER_STREAM]
            stream = SharedStream(stream_slots, self.workload, encoder)
            machines += [
                Machine(slot, self.settings, self.alliance, stream, adversary)
                for slot in stream_slots
            ]
        return machines
