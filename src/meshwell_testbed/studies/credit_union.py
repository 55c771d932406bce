"""A day of small, uneven members: the snapshot against training alone, on each one's traffic."""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from meshwell.arrays import Float32Array, Float64Array
from meshwell.config.member import DAY_S
from meshwell.learning import ScheduleSettings
from meshwell_testbed.evaluation import evaluate_models, get_evaluation_rounds
from meshwell_testbed.evaluation.members import create_member_holdout
from meshwell_testbed.report import Table
from meshwell_testbed.studies.measures import (
    collect_snapshots,
    compute_prior_loss,
    train_alone,
)
from meshwell_testbed.studies.settings import StudySettings
from meshwell_testbed.workload import CreditUnionWorkload, StandardWorkload


def compare_member(
    workload: StandardWorkload, rounds: tuple[int, ...], member: int, snapshots: Float32Array
) -> Float64Array:
    """Return the share of the base rate's loss that the snapshot saves, and training alone."""
    losses = []
    alone_models = train_alone(workload, member, rounds)
    for round_number, snapshot, alone in zip(rounds, snapshots, alone_models, strict=True):
        holdout = create_member_holdout(workload, member, round_number)
        model_losses = evaluate_models(np.vstack([snapshot, alone]), holdout, 1)[0]
        losses.append([compute_prior_loss(workload, holdout), *model_losses])
    prior_loss, snapshot_loss, *alone_losses = np.mean(losses, axis=0)
    return np.array([1 - snapshot_loss / prior_loss, 1 - min(alone_losses) / prior_loss])


def study_credit_unions(settings: StudySettings) -> Table:
    """The day is divided into `round_count` rounds, and the drift horizon is the day."""
    schedule = ScheduleSettings(DAY_S / settings.round_count, settings.round_count)
    workload = CreditUnionWorkload(
        settings.member_count, settings.seed, round_interval_s=schedule.round_interval_s
    )
    rounds = get_evaluation_rounds(settings.round_count)
    with settings.start_simulation(workload, schedule=schedule) as simulation:
        snapshots = collect_snapshots(simulation, rounds)
    with ProcessPoolExecutor(settings.worker_count) as pool:
        compare = partial(compare_member, workload, rounds)
        gains = np.array(
            list(pool.map(compare, range(settings.member_count), snapshots.swapaxes(0, 1)))
        )
    order = np.argsort(workload.rates)
    groups = {"all": order, "largest 5%": order[-max(1, len(order) // 20) :], "largest": order[-1:]}
    rows = [
        (
            name,
            float(np.median(workload.rates[members])),
            float(np.mean(gains[members, 0] > gains[members, 1])),
            *np.median(gains[members], axis=0).tolist(),
        )
        for name, members in groups.items()
    ]
    headings = ("members", "median rate", "snapshot wins", "snapshot gain", "gain alone")
    return Table(headings, rows)
