"""The local model on a member's own traffic, connected and then isolated for an hour."""

from collections.abc import Sequence

import numpy as np

from meshwell.arrays import Float32Array, Float64Array
from meshwell.features import DEFAULT_FEATURE_SPEC, RowEncoder
from meshwell.learning import Schedule
from meshwell.learning.local_model import LocalModel
from meshwell.testbed.evaluation import (
    compute_log_loss,
    evaluate_models,
    get_evaluation_rounds,
)
from meshwell.testbed.report import Table
from meshwell.testbed.studies.measures import (
    compute_prior_loss,
    create_member_holdout,
    train_alone,
)
from meshwell.testbed.studies.network import NetworkCase, run_network
from meshwell.testbed.studies.settings import StudySettings
from meshwell.testbed.workload import STANDARD_SCHEDULE, StandardWorkload

SAMPLE_INTERVAL_ROUNDS = 5
ISOLATION_PER_RUN = {"connected": 0.0, "isolated 5 min": 0.5, "isolated 1 h": 6.0}


def compare_local_model(
    workload: StandardWorkload, member: int, snapshots: Float32Array, rounds: Sequence[int]
) -> Float64Array:
    """Return by round the losses of the base rate, local model, snapshot and each model alone.

    `snapshots` are SAMPLE_INTERVAL_ROUNDS apart. After the last, the member is isolated.
    """
    schedule = Schedule(STANDARD_SCHEDULE, DEFAULT_FEATURE_SPEC.field_sizes)
    encoder, model = RowEncoder(DEFAULT_FEATURE_SPEC), LocalModel(snapshots[0], 0.003)
    snapshot, losses = schedule.create_prior(), []
    alone_models = train_alone(workload, member, rounds)
    for start, end, alone in zip([0, *rounds], rounds, alone_models, strict=False):
        for round_index in range(start, end):
            batch = workload.encode_member_round(member, round_index, encoder)
            model.learn_rows(snapshot, batch.indexes, batch.labels)
            if sample_count := min((round_index + 1) // SAMPLE_INTERVAL_ROUNDS, len(snapshots)):
                snapshot = snapshots[sample_count - 1]
        holdout = create_member_holdout(workload, member, end)
        local_logits = model.compute_logits(snapshot, holdout.indexes)
        losses.append(
            [
                compute_prior_loss(workload, holdout),
                compute_log_loss(local_logits, holdout.targets),
                *evaluate_models(np.vstack([snapshot, alone]), holdout)[0],
            ]
        )
    return np.array(losses)


def study_local_model(settings: StudySettings) -> Table:
    """Gains are relative to the better of the snapshot and training alone, which is 1."""
    workload = StandardWorkload(settings.member_count, settings.seed)
    round_count = settings.round_count
    order = np.argsort(workload.rates).tolist()
    members = {"largest": order[-1], "median": order[len(order) // 2], "smallest": order[0]}
    sample_rounds = range(SAMPLE_INTERVAL_ROUNDS, round_count + 1, SAMPLE_INTERVAL_ROUNDS)
    snapshots = run_network(
        NetworkCase(workload), sample_rounds, settings.worker_count, [*members.values()]
    )
    rounds = [
        round_number + round(share * round_count)
        for share in ISOLATION_PER_RUN.values()
        for round_number in get_evaluation_rounds(round_count)
    ]
    rows = []
    for index, (name, member) in enumerate(members.items()):
        losses = compare_local_model(workload, member, snapshots[:, index], rounds)
        phases = np.split(losses, len(ISOLATION_PER_RUN))
        for phase, phase_losses in zip(ISOLATION_PER_RUN, phases, strict=True):
            _, local, snapshot, *alone = np.mean(phase_losses[:, :1] - phase_losses, axis=0)
            best = max(snapshot, *alone)
            rows.append((name, phase, local / best, snapshot / best, max(alone) / best))
    return Table(("member", "phase", "local model", "snapshot", "alone"), rows)
