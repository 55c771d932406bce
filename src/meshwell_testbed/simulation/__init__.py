"""The deterministic simulator: the real core and storage on a seeded clock, network and disk."""

from meshwell_testbed.simulation.adversary import Adversary
from meshwell_testbed.simulation.runner import plan_run, run_simulation
from meshwell_testbed.simulation.settings import (
    ALGORITHMS,
    WORKLOAD_NAMES,
    SimulationError,
    SimulationSettings,
)
from meshwell_testbed.simulation.shards import limit_worker_count
from meshwell_testbed.simulation.simulation import Simulation
from meshwell_testbed.simulation.summary import Summary, summarize_attack, summarize_result

__all__ = [
    "ALGORITHMS",
    "WORKLOAD_NAMES",
    "Adversary",
    "Simulation",
    "SimulationError",
    "SimulationSettings",
    "Summary",
    "limit_worker_count",
    "plan_run",
    "run_simulation",
    "summarize_attack",
    "summarize_result",
]
