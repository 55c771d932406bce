"""What every study takes."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from meshwell.testbed.simulation import (
    Simulation,
    SimulationError,
    SimulationSettings,
    limit_worker_count,
)
from meshwell.testbed.workload import RowSource


@dataclass(frozen=True)
class StudySettings:
    member_count: int
    round_count: int
    seed: int
    worker_count: int
    plot_directory: Path | None = None

    @contextmanager
    def start_simulation(self, workload: RowSource, **fields: Any) -> Iterator[Simulation]:
        """Simulate every member of `workload`. `fields` are those of `SimulationSettings`."""
        member_count = len(workload.declared_rates)
        fields["worker_count"] = limit_worker_count(self.worker_count, member_count)
        settings = SimulationSettings(member_count, self.round_count, self.seed, **fields)
        with Simulation(settings, workload) as simulation:
            yield simulation
            for report in simulation.get_reports():
                if report.violations:
                    raise SimulationError(f"the study has a violation: {report.violations[0]}")
