"""Bytes, CPU and memory per simulated learner: `python measure_scale.py MEMBER_COUNT`."""

import gc
import sys
import time

import psutil

from meshwell.testbed.simulation import Simulation, SimulationSettings

ROUND_COUNT = 14
member_count, process = int(sys.argv[1]), psutil.Process()
settings = SimulationSettings(member_count=member_count, workload_name="small")
workload = settings.create_workload()
start_bytes = process.memory_info().rss
gc.disable()  # A collection would visit every learner's objects.
with Simulation(settings, workload) as simulation:

    def count_sent_bytes():
        return sum(simulation.call_machines(lambda machine: machine.network.sent_bytes))

    simulation.run_rounds(7)
    sent_bytes, start_s = count_sent_bytes(), time.process_time()
    simulation.run_rounds(ROUND_COUNT)
    print(
        f"{member_count} members: "
        f"{1e6 * (time.process_time() - start_s) / member_count / ROUND_COUNT:.0f} us and "
        f"{(count_sent_bytes() - sent_bytes) / member_count / ROUND_COUNT:.0f} bytes per round, "
        f"{(process.memory_info().rss - start_bytes) / member_count / 1e3:.0f} kB"
    )
