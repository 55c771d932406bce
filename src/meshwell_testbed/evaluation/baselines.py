"""Learners without noise: on all members' rows (pooled), and on one member's rows (alone)."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

import numpy as np

from meshwell.arrays import ByteArray, Float64Array, IndexArray, IntArray
from meshwell.features import BENCHMARK_FEATURES, EncodedBatch, RowEncoder
from meshwell_testbed.evaluation.measures import create_thread_pool
from meshwell_testbed.native import _evaluation
from meshwell_testbed.workload import STANDARD_SCHEDULE, StandardWorkload

# Per round of the standard workload. Each baseline is reported at the better of the two.
DRIFT_VARIANCES = (1e-5, 6e-5)
_PRIOR_VARIANCE = 0.1
_CHUNK_ROUND_COUNT = 24
# All fields correct the same error at once, so each may take only a part of its Newton step. It is
# proportionally less with more fields than the standard workload has.
_MAX_NEWTON_FRACTION, _STANDARD_FIELD_COUNT = 0.06, 17

_EncodedRound = tuple[EncodedBatch, IntArray]


class NonPrivateLearner:
    """Diagonal online Newton. `drift_variance` is added to each parameter's variance per batch."""

    def __init__(
        self,
        parameter_count: int,
        drift_variance: float,
        base_rate: float = STANDARD_SCHEDULE.base_rate,
    ) -> None:
        self.parameters = np.zeros(parameter_count)
        self.parameters[0] = np.log(base_rate / (1 - base_rate))
        self._drift_variance = drift_variance
        self._variances = np.full(parameter_count, _PRIOR_VARIANCE)
        self._sums = np.zeros((parameter_count, 2))

    def train_batch(self, indexes: IndexArray, labels: ByteArray) -> None:
        """Take one step on a batch, which may be empty."""
        _evaluation.train_batch(
            self.parameters,
            self._variances,
            self._sums,
            np.ascontiguousarray(indexes, np.uint16),
            np.ascontiguousarray(labels, np.uint8),
            indexes.shape[1],
            self._drift_variance,
            _MAX_NEWTON_FRACTION * min(1, _STANDARD_FIELD_COUNT / indexes.shape[1]),
        )


@dataclass(frozen=True)
class BaselineModels:
    """The baselines at one round, each of shape (drift variance count, parameter_count)."""

    pooled: Float64Array
    median_alone: Float64Array
    largest_alone: Float64Array


def get_drift_variances(workload: StandardWorkload) -> list[float]:
    """Return DRIFT_VARIANCES, and the same values scaled to the workload's drift per round."""
    interval_ratio = workload.round_interval_s / STANDARD_SCHEDULE.round_interval_s
    scale = workload.drift_speed * interval_ratio if workload.has_drift else 0.0
    return sorted({*DRIFT_VARIANCES, *(scale * variance for variance in DRIFT_VARIANCES)})


def train_baselines(
    workload: StandardWorkload, rounds: Sequence[int], thread_count: int | None = None
) -> dict[int, BaselineModels]:
    """Return, for each R in `rounds`, the baselines trained on stream rounds 0 to R - 1."""
    order = np.argsort(workload.rates)
    members = (None, int(order[len(order) // 2]), int(order[-1]))
    variances = get_drift_variances(workload)
    parameter_count = BENCHMARK_FEATURES.parameter_count
    learner_members = [member for member in members for _ in variances]
    learners = [
        NonPrivateLearner(parameter_count, variance, workload.fraud_rate)
        for _ in members
        for variance in variances
    ]
    baselines = {}
    with create_thread_pool(thread_count) as pool:
        for end_round, chunk in _generate_chunks(workload, rounds, pool):
            list(pool.map(partial(_train_on_chunk, chunk), learners, learner_members))
            if end_round in rounds:
                models = np.stack([learner.parameters for learner in learners])
                baselines[end_round] = BaselineModels(*np.split(models, len(members)))
    return baselines


def _generate_chunks(
    workload: StandardWorkload, rounds: Sequence[int], pool: ThreadPoolExecutor
) -> Iterator[tuple[int, list[_EncodedRound]]]:
    """Yield (end round, rounds before it) for consecutive chunks, generating one chunk ahead."""
    encoder = RowEncoder(BENCHMARK_FEATURES)

    def encode_round(round_number: int) -> _EncodedRound:
        rows = workload.generate_round(round_number)
        return encoder.encode_columns(rows.columns), rows.member_offsets

    ends = sorted({*rounds, *range(0, max(rounds), _CHUNK_ROUND_COUNT)})
    pending: Iterator[_EncodedRound] = iter(())
    for end, next_end in zip(ends, [*ends[1:], ends[-1]], strict=True):
        chunk = list(pending)
        pending = pool.map(encode_round, range(end, next_end))
        yield end, chunk


def _train_on_chunk(
    chunk: list[_EncodedRound], learner: NonPrivateLearner, member_index: int | None
) -> None:
    for batch, offsets in chunk:
        rows = slice(None)
        if member_index is not None:
            rows = slice(offsets[member_index], offsets[member_index + 1])
        learner.train_batch(batch.indexes[rows], batch.labels[rows])
