"""Print one simulated learner's bytes, CPU time and memory for several sizes of the alliance."""

import time
from concurrent.futures import ProcessPoolExecutor

import click
import psutil

from meshwell_testbed.cores import count_usable_cores
from meshwell_testbed.simulation import Simulation, SimulationSettings
from meshwell_testbed.workload import StandardWorkload

WARM_UP_ROUNDS = 24
MEAN_RATE = 100.0


def get_sent_bytes(machine):
    return machine.network.sent_bytes


def list_processes():
    return [psutil.Process(), *psutil.Process().children()]


def read_totals(simulation):
    cpu_s = sum(sum(process.cpu_times()[:2]) for process in list_processes())
    return sum(simulation.call_machines(get_sent_bytes)), cpu_s


def read_pss_bytes():
    return sum(process.memory_full_info().pss for process in list_processes())


def measure_alliance(member_count, round_count, worker_count):
    start_time_s = time.monotonic()
    workload = StandardWorkload(member_count, mean_rate=MEAN_RATE)
    settings = SimulationSettings(member_count, worker_count=worker_count)
    initial_bytes = read_pss_bytes()
    with Simulation(settings, workload) as simulation:
        simulation.run_rounds(WARM_UP_ROUNDS)
        start_bytes, start_cpu_s = read_totals(simulation)
        simulation.run_rounds(round_count)
        end_bytes, end_cpu_s = read_totals(simulation)
        memory_bytes = read_pss_bytes() - initial_bytes
        reports = simulation.get_reports()
    sample_count = member_count * round_count
    return [
        member_count,
        round((end_bytes - start_bytes) / sample_count),
        round(1e3 * (end_cpu_s - start_cpu_s) / sample_count, 2),
        round(memory_bytes / member_count / 1e6, 2),
        sum(report.status.state == "active" for report in reports),
        sum(len(report.violations) for report in reports),
        round(time.monotonic() - start_time_s),
    ]


@click.command()
@click.option("--members", "member_counts", multiple=True, default=[1_000, 3_000, 10_000])
@click.option("--rounds", "round_count", default=48)
@click.option("--workers", "worker_count", default=count_usable_cores())
def print_costs(member_counts, round_count, worker_count):
    """CPU time and memory include the simulated disk, network and producer, and the checker.

    Simulated learners share one decoded alliance file. A real learner holds its own.
    """
    print("members bytes_per_round cpu_ms_per_round memory_mb active violations elapsed_s")
    for member_count in member_counts:
        with ProcessPoolExecutor(1) as pool:  # A new process starts without freed memory.
            run = pool.submit(measure_alliance, member_count, round_count, worker_count)
            print(*run.result(), flush=True)


if __name__ == "__main__":
    print_costs()
