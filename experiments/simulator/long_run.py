"""Print one learner's disk use, memory and restart cost over ten times the usual run length."""

import gc
import mmap
import time
import tracemalloc

from meshwell.arrays import HUGE_PAGE_BYTES
from meshwell.storage import LEDGER_FORMAT
from meshwell.testbed.simulation import Simulation, SimulationSettings
from meshwell.testbed.simulation.faults import Crash

MEMBER_COUNT, PERIOD_ROUNDS, PERIOD_COUNT = 2, 3_000, 10


def get_product_bytes():
    gc.collect()  # Learners that the simulator has crashed stay in reference cycles.
    # tracemalloc does not see the mappings of `allocate_array`. One page of each is for alignment.
    mappings = [item for item in gc.get_objects() if isinstance(item, mmap.mmap)]
    return sum(len(mapping) - HUGE_PAGE_BYTES for mapping in mappings) + sum(
        statistic.size
        for statistic in tracemalloc.take_snapshot().statistics("filename")
        if "/meshwell/" in (name := statistic.traceback[0].filename) and "testbed" not in name
    )


def measure_periods():
    print("round ledger_kB max_other_files_kB memory_kB_per_learner replayed_kB restart_cpu_ms")
    tracemalloc.start()
    with Simulation(SimulationSettings(MEMBER_COUNT)) as simulation:
        for _ in range(PERIOD_COUNT):
            other_bytes = 0
            for _ in range(PERIOD_ROUNDS // 20):
                simulation.run_rounds(20)
                sizes = simulation.get_reports()[0].file_sizes
                ledger_bytes = sum(n for p, n in sizes.items() if p.name == LEDGER_FORMAT.file_name)
                other_bytes = max(other_bytes, sum(sizes.values()) - ledger_bytes)
            memory_bytes = get_product_bytes() / MEMBER_COUNT
            crash = Crash(members=[0], start_round=simulation.round_index, duration_rounds=3)
            simulation.add_faults([crash])
            simulation.run_rounds(3)
            start_time_s = time.process_time()
            simulation.run_rounds(1)
            restart_s = time.process_time() - start_time_s
            report = simulation.get_reports()[0]
            figures = (ledger_bytes, other_bytes, memory_bytes, report.recovery_read_bytes)
            kilobytes = (round(value / 1e3) for value in figures)
            print(simulation.round_index, *kilobytes, round(restart_s * 1e3), flush=True)
        print("violations", sum(report.violation_count for report in simulation.get_reports()))


if __name__ == "__main__":
    measure_periods()
