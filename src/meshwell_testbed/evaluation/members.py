"""A member's models on its own traffic."""

from collections.abc import Sequence

import numpy as np

from meshwell.features import BENCHMARK_FEATURES, EncodedBatch, RowEncoder, concatenate_batches
from meshwell.local_model import LocalModel
from meshwell_testbed.evaluation.accuracy import encode_holdout
from meshwell_testbed.evaluation.measures import Holdout, compute_log_loss
from meshwell_testbed.workload import Columns, StandardWorkload

MEMBER_HOLDOUT_ROW_COUNT = 20_000
# Of the local model's loss over the better of the snapshot's and that of training alone.
MAX_LOCAL_EXCESS = 0.01


def generate_member_holdout(workload: StandardWorkload, member: int, round_number: int) -> Columns:
    """Draw rows of one member's own traffic, at the time of the round before `round_number`."""
    rng = np.random.default_rng([workload.seed, 9, member, round_number])
    time_s = (round_number - 1) * workload.round_interval_s
    return workload.generate_batch(member, time_s, MEMBER_HOLDOUT_ROW_COUNT, rng)


def create_member_holdout(workload: StandardWorkload, member: int, round_number: int) -> Holdout:
    return encode_holdout(generate_member_holdout(workload, member, round_number))


def compute_alone_loss(workload: StandardWorkload, member: int, rounds: Sequence[int]) -> float:
    """Return the mean expected loss at `rounds` of a local model that never gets a snapshot."""
    spec, base_rate = BENCHMARK_FEATURES, workload.declared_base_rate
    prior = np.zeros(spec.parameter_count, np.float32)
    prior[0] = np.log(base_rate / (1 - base_rate))
    model, encoder, losses = LocalModel(prior, spec.field_sizes, base_rate), RowEncoder(spec), []
    for start, end in zip([0, *rounds], rounds, strict=False):
        batch = concatenate_batches(
            [workload.encode_member_round(member, index, encoder) for index in range(start, end)]
        )
        times = np.linspace(start, end, batch.row_count, False) * workload.round_interval_s
        model.learn_rows(EncodedBatch(batch.indexes, batch.labels, None, times))
        holdout = create_member_holdout(workload, member, end)
        losses.append(
            compute_log_loss(model.compute_logits(prior, holdout.indexes), holdout.targets)
        )
    return float(np.mean(losses))
