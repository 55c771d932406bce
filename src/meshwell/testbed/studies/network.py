"""The product's shared model on a fixed graph, without storage, protocol or checkers.

It runs several times faster than the simulator, and its roster may differ from its workload.
"""

import mmap
import multiprocessing
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache, partial
from multiprocessing.connection import wait
from multiprocessing.synchronize import Barrier
from typing import Any

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import ByteArray, Float32Array, Float64Array
from meshwell.config.alliance import DEFAULT_RING_COUNT
from meshwell.core.shared_model import ConsensusModel
from meshwell.errors import MeshwellError
from meshwell.features import DEFAULT_FEATURE_SPEC, EncodedBatch, RowEncoder, concatenate_batches
from meshwell.learning import (
    NeighborRelease,
    Quantizer,
    ScheduleSettings,
    compute_member_scale,
    compute_tolerances,
)
from meshwell.privacy import DEFAULT_DELTA, calibrate_noise_multiplier
from meshwell.privacy.ledger import RENEWAL_INTERVAL_ROUNDS
from meshwell.testbed.simulation.process import SeededRandomSource
from meshwell.testbed.workload import STANDARD_SCHEDULE, StandardWorkload


@dataclass(frozen=True)
class NetworkCase:
    workload: StandardWorkload
    schedule: ScheduleSettings = STANDARD_SCHEDULE
    epsilon_caps: tuple[float, ...] = (4.0,)  # assigned to the members in rotation
    actual_per_declared_rate: float = 1.0
    start_round: int = 0  # the schedule round of the stream's round 0
    members: Sequence[int] | None = None  # those of the workload that take part, by default all

    def get_members(self) -> list[int]:
        return list(range(self.workload.member_count) if self.members is None else self.members)

    def compute_roster(self) -> tuple[Float64Array, Float64Array]:
        """Return the declared rates and noise multipliers of the members that take part."""
        multipliers = [calibrate_noise_multiplier(cap, DEFAULT_DELTA) for cap in self.epsilon_caps]
        members = self.get_members()
        rates = self.workload.rates[members] / self.actual_per_declared_rate
        return rates, np.resize(multipliers, self.workload.member_count)[members]


def create_rings(member_count: int, seed: int) -> list[set[int]]:
    """Return each member's neighbors in the union of DEFAULT_RING_COUNT random cycles."""
    rng = np.random.default_rng([seed, 11])
    neighbors: list[set[int]] = [set() for _ in range(member_count)]
    for order in (rng.permutation(member_count).tolist() for _ in range(DEFAULT_RING_COUNT)):
        for first, second in zip(order, [*order[1:], order[0]], strict=True):
            neighbors[first].add(second)
            neighbors[second].add(first)
    return neighbors


def create_shared_array(shape: tuple[int, ...], dtype: type[np.generic]) -> NDArray[Any]:
    memory = mmap.mmap(-1, int(np.prod(shape)) * np.dtype(dtype).itemsize)
    return np.ndarray(shape, dtype, memory)


class Shard:
    """The learners at `indexes` of the members that take part."""

    def __init__(self, case: NetworkCase, indexes: range, payloads: ByteArray) -> None:
        self._case, self._payloads = case, payloads
        self._encoder = RowEncoder(DEFAULT_FEATURE_SPEC)
        self._members = np.array(case.get_members())[indexes]
        rates, multipliers = case.compute_roster()
        self._neighbors = create_rings(len(rates), case.workload.seed)
        self._tolerances = {i: compute_tolerances(rates, multipliers, i) for i in indexes}
        self._scale_getters = {
            i: cache(partial(compute_member_scale, rates, multipliers, i, len(rates)))
            for i in indexes
        }
        self._pending_batches: dict[int, list[EncodedBatch]] = {i: [] for i in indexes}
        self.models = {}
        for index in indexes:
            source = SeededRandomSource(case.workload.seed << 16 | index)
            self.models[index] = ConsensusModel(
                case.schedule, DEFAULT_FEATURE_SPEC.field_sizes, multipliers[index], source, None
            )
            self.models[index].is_adopting = False

    def run_round(self, round_index: int) -> None:
        schedule_round = self._case.start_round + round_index
        rows = self._case.workload.generate_round(round_index, self._members)
        batch, offsets = self._encoder.encode_columns(rows.columns), rows.member_offsets.tolist()
        for (index, model), start, end in zip(
            self.models.items(), offsets, offsets[1:], strict=False
        ):
            if round_index:
                releases = self.collect_releases(index, self._payloads[(round_index - 1) % 2])
                model.merge_releases(releases, len(releases), schedule_round)
            # As in the learner, rows wait for the ledger's next renewal.
            pending = self._pending_batches[index]
            if pending and (round_index + index) % RENEWAL_INTERVAL_ROUNDS == 0:
                model.add_rows(concatenate_batches(pending))
                pending.clear()
            if end > start:
                pending.append(EncodedBatch(batch.indexes[start:end], batch.labels[start:end]))
            values, accountant = (
                model.schedule.get_values(schedule_round),
                model.mechanism.accountant,
            )
            payload = model.create_payload(
                values, self._scale_getters[index], accountant.mu_squared_limit * (1 + 1e-9)
            )
            self._payloads[round_index % 2, index] = np.frombuffer(payload, np.uint8)

    def collect_releases(self, index: int, payloads: ByteArray) -> list[NeighborRelease]:
        own_degree = len(self._neighbors[index])
        return [
            NeighborRelease(
                other,
                payloads[other].tobytes(),
                max(own_degree, len(self._neighbors[other])),
                0.0,
                self._tolerances[index].item(other),
            )
            for other in self._neighbors[index]
        ]


def run_network(
    case: NetworkCase,
    rounds: Sequence[int],
    worker_count: int,
    observed_indexes: Sequence[int] | None = None,
) -> Float32Array:
    """Return the snapshots after each of the sorted `rounds`, by round and observed member."""
    member_count = len(case.get_members())
    observed = range(member_count) if observed_indexes is None else observed_indexes
    payload_bytes = Quantizer(DEFAULT_FEATURE_SPEC.field_sizes).payload_bytes
    payloads = create_shared_array((2, member_count, payload_bytes), np.uint8)
    shape = (len(rounds), len(observed), DEFAULT_FEATURE_SPEC.parameter_count)
    snapshots: Float32Array = create_shared_array(shape, np.float32)
    worker_count = max(1, min(worker_count, member_count // 8))

    def run_worker(worker_index: int, barrier: Barrier) -> None:
        shard = Shard(case, range(worker_index, member_count, worker_count), payloads)
        for start, end, output in zip([0, *rounds], rounds, snapshots, strict=False):
            for round_index in range(start, end):
                shard.run_round(round_index)
                barrier.wait()
            for row, index in zip(output, observed, strict=True):
                if index in shard.models:
                    row[:] = shard.models[index].snapshot.parameters

    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(worker_count)
    workers = [context.Process(target=run_worker, args=(i, barrier)) for i in range(worker_count)]
    try:
        for worker in workers:
            worker.start()
        running = {worker.sentinel: worker for worker in workers}
        while running:
            for sentinel in set(running).intersection(wait(list(running))):
                worker = running.pop(sentinel)
                worker.join()
                if worker.exitcode:
                    raise MeshwellError(f"a study worker ended with exit code {worker.exitcode}")
    finally:
        for worker in workers:
            if worker.is_alive():
                worker.kill()
                worker.join()
    return snapshots
