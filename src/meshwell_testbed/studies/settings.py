"""What every study takes."""

from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from meshwell_testbed.faults import Fault
from meshwell_testbed.simulation import (
    Simulation,
    SimulationError,
    SimulationSettings,
    limit_worker_count,
)
from meshwell_testbed.workload import RowSource


@contextmanager
def start_checked_simulation(
    settings: SimulationSettings, workload: RowSource, faults: Sequence[Fault] | None = None
) -> Iterator[Simulation]:
    """Raises SimulationError at the end if any member broke a promise."""
    with Simulation(settings, workload, faults=faults) as simulation:
        yield simulation
        for report in simulation.get_reports():
            if report.violations:
                raise SimulationError(f"the study has a violation: {report.violations[0]}")


@dataclass(frozen=True)
class StudySettings:
    member_count: int
    round_count: int
    seed: int
    worker_count: int
    plot_directory: Path | None = None

    def start_simulation(
        self, workload: RowSource, **fields: Any
    ) -> AbstractContextManager[Simulation]:
        """Simulate every member of `workload`. `fields` are those of `SimulationSettings`."""
        member_count = len(workload.declared_rates)
        fields["worker_count"] = limit_worker_count(self.worker_count, member_count)
        settings = SimulationSettings(member_count, self.round_count, self.seed, **fields)
        return start_checked_simulation(settings, workload)
