"""Every member's local model on its own traffic, against the snapshot and training alone."""

from collections.abc import Sequence

import numpy as np

from meshwell.arrays import Float64Array
from meshwell_testbed.evaluation import compute_log_loss, get_evaluation_rounds
from meshwell_testbed.evaluation.members import (
    MAX_LOCAL_EXCESS,
    compute_alone_loss,
    create_member_holdout,
)
from meshwell_testbed.report import Table
from meshwell_testbed.simulation import Simulation, SimulationSettings, limit_worker_count
from meshwell_testbed.simulation.machine import Machine
from meshwell_testbed.studies.settings import StudySettings
from meshwell_testbed.workload import StandardWorkload

# Workload and faults. A partition lasts from the middle of the run to its end.
CASES = (
    ("standard", "none"),
    ("standard", "partition-tenth"),
    ("uneven", "none"),
    ("family", "none"),
)


def _measure_learner(
    machine: Machine, workload: StandardWorkload, round_number: int
) -> list[float]:
    """Return the expected losses of the local model and of the snapshot."""
    holdout = create_member_holdout(workload, machine.slot, round_number)
    scores = np.array(
        [machine.get_learner().score_rows(holdout.indexes, flag) for flag in (False, True)]
    )
    return [compute_log_loss(logits, holdout.targets) for logits in np.log(scores / (1 - scores))]


def _measure_alone(machine: Machine, workload: StandardWorkload, rounds: Sequence[int]) -> float:
    return compute_alone_loss(workload, machine.slot, rounds)


def compare_local_models(settings: SimulationSettings) -> Float64Array:
    """Return the losses of the local model, the snapshot and training alone, by active member."""
    workload, rounds = settings.create_workload(), get_evaluation_rounds(settings.round_count)
    losses = []
    with Simulation(settings, workload) as simulation:
        for round_number in rounds:
            simulation.run_rounds(round_number - simulation.round_index)
            losses.append(simulation.call_machines(_measure_learner, workload, round_number))
        alone_losses = simulation.call_machines(_measure_alone, workload, rounds)
    return np.vstack([np.mean(losses, axis=0).T, alone_losses])[:, workload.rates > 0]


def study_local_model(settings: StudySettings) -> Table:
    """An excess is the local model's loss over the better of the other two, minus 1."""
    rows = []
    for workload_name, faults in CASES:
        local, snapshot, alone = compare_local_models(
            SimulationSettings(
                settings.member_count,
                settings.round_count,
                settings.seed,
                workload_name,
                faults=faults,
                fault_start_round=settings.round_count // 2,
                fault_round_count=settings.round_count,
                worker_count=limit_worker_count(settings.worker_count, settings.member_count),
            )
        )
        excesses = local / np.minimum(snapshot, alone) - 1
        shares = np.mean([excesses <= MAX_LOCAL_EXCESS, alone < snapshot], axis=1).tolist()
        rows.append((workload_name, faults, *shares, *np.quantile(excesses, [0.5, 0.99]).tolist()))
    headings = ("members within 1%", "members better alone", "median excess", "99th percentile")
    return Table(("workload", "faults", *headings), rows)
