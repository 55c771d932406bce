"""Print the rows, exposure and mean sums of 12 members around the heal of four islands.

Run it with and without the patch. The last columns are a cycle's due windows; the intercept's
expected SNR, curvature and deviation; and the median length of the windows.
"""

import numpy as np

from meshwell.learning.rule import InformationFilter
from meshwell_testbed.faults import create_partition
from meshwell_testbed.simulation import Simulation, SimulationSettings

original_end_cycle, cycles = InformationFilter.end_cycle, []


def record_cycle(rule, windows, sums, *arguments):
    intercept = windows.snrs[0], sums.curvatures[0], np.sqrt(sums.variances[0])
    cycles.append((windows.is_due.sum(), *intercept, np.median(windows.cycle_counts)))
    return original_end_cycle(rule, windows, sums, *arguments)


def get_exposure(machine):
    return machine.get_learner()._shared.rule.state.total_exposure


InformationFilter.end_cycle = record_cycle
np.set_printoptions(precision=2, suppress=True)
faults = create_partition([range(start, start + 3) for start in range(0, 12, 3)], 100, 500)
with Simulation(SimulationSettings(12, seed=404, round_count=1_000), faults=faults) as simulation:
    for round_count in [100, 500] + [28] * 7:
        cycles.clear()
        simulation.run_rounds(round_count)
        status, exposure = simulation.get_statuses()[0], simulation.call_machines(get_exposure)[0]
        counts = simulation.round_index, status.shared_row_count, status.waiting_row_count
        print(*counts, round(exposure, 2), np.mean(cycles, 0) if cycles else "")
