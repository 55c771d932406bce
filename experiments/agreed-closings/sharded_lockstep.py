"""Real `SharedModel`s and mechanisms on a benchmark workload, in lockstep, sharded over processes.

Usage: python sharded_lockstep.py WORKLOAD:MEMBER_COUNT:SEED [SHARD_COUNT [PYTHON_STATEMENTS]]
The statements run first, and can patch `meshwell.learning` or this module's constants.
"""

import multiprocessing
import pickle
import sys
import tempfile
from pathlib import Path

import numpy as np

from meshwell.features import BENCHMARK_FEATURES, RowEncoder
from meshwell.learning import CYCLE_ROUND_COUNT, ScheduleSettings, SharedModel
from meshwell.privacy import WindowMechanism
from meshwell_testbed.evaluation.accuracy import create_holdout
from meshwell_testbed.evaluation.baselines import train_baselines
from meshwell_testbed.evaluation.measures import compute_base_loss, evaluate_models
from meshwell_testbed.workload import create_workload

FIELD_SIZES, CYCLE_S = BENCHMARK_FEATURES.field_sizes, 0.2 * CYCLE_ROUND_COUNT
EVALUATION_ROUNDS = (250, 275, 300, *range(1_500, 3_001, 50))
NOISE_MULTIPLIER, NOISE_SEED, ROUND_COUNT = 1.49, 0, 3_000


class SeededBytes:
    def __init__(self, *seed):
        self._rng = np.random.default_rng(seed)

    def fill_bytes(self, buffer):
        buffer[:] = np.frombuffer(self._rng.bytes(len(buffer)), np.uint8)


def load_evaluations(workload, name, worker_count):
    """Return (holdout, base loss, pooled loss) by round. The first call caches them."""
    path = Path(tempfile.gettempdir(), f"lockstep-{name}.pickle")
    if not path.exists():
        baselines, evaluations = train_baselines(workload, EVALUATION_ROUNDS, worker_count), {}
        for number in EVALUATION_ROUNDS:
            holdout = create_holdout(workload, number, 150_000)
            pooled_loss = evaluate_models(baselines[number].pooled, holdout, 1)[0].min()
            evaluations[number] = holdout, compute_base_loss(holdout.targets), pooled_loss
        path.write_bytes(pickle.dumps(evaluations))
    return pickle.loads(path.read_bytes())


def add_rows(workload, encoder, models, sources, round_number):
    step, time_s = round_number % CYCLE_ROUND_COUNT, max(0, 0.2 * round_number - CYCLE_S / 2)
    slots = np.array([slot for slot, model in models.items() if model.admission_step == step])
    if len(slots):
        rng = np.random.default_rng([round_number, slots[0]])
        row_counts = rng.poisson(workload.get_rates(time_s)[slots] * CYCLE_S)
        rows = workload._generate_rows(slots, row_counts, time_s, int(rng.integers(2**62)))
        batch, ends = encoder.encode_columns(rows), row_counts.cumsum()
        for slot, start, end in zip(slots, ends - row_counts, ends, strict=True):
            columns = batch.indexes[start:end], batch.labels[start:end]
            sources[slot].add_rows(models[slot].weighting, *columns)


def run_shard(connection, workload, evaluations, slots, neighbors):
    count, encoder = workload.member_count, RowEncoder(BENCHMARK_FEATURES)
    schedule, sources, models = ScheduleSettings(0.2, 3_000, workload.declared_base_rate), {}, {}
    for slot in slots:
        random_source = SeededBytes(NOISE_SEED, slot)
        sources[slot] = WindowMechanism(FIELD_SIZES, NOISE_MULTIPLIER, random_source)
        models[slot] = model = SharedModel(schedule, FIELD_SIZES, sources[slot], None, b"")
        model.set_roster(workload.declared_rates, np.full(count, NOISE_MULTIPLIER), slot)
        model.reachable_count = count
    for number in range(-3 * CYCLE_ROUND_COUNT, ROUND_COUNT + 1):
        payloads = {slot: models[slot].run_round(number, neighbors[slot], True) for slot in slots}
        if number >= 0:
            add_rows(workload, encoder, models, sources, number)
        connection.send({slot: (payloads[slot], models[slot].needs_state) for slot in slots})
        messages = connection.recv()
        asked_slots = {k for slot, (_, asks) in messages.items() if asks for k in neighbors[slot]}
        if asked_slots:
            asked = {slot: models[slot] for slot in asked_slots & models.keys()}
            connection.send({k: (v.encode_state(), v.is_joining) for k, v in asked.items()})
            states = connection.recv()
        for slot, model in models.items():
            for k in neighbors[slot]:
                model.receive_payload(k, messages[k][0], number)
                if messages[slot][1]:
                    model.receive_state(k, states[k][0], number, states[k][1])
        if number % CYCLE_ROUND_COUNT == 0:
            windows = [model._windows for model in models.values() if model._windows]
            connection.send([item.indexes[item.is_due] for item in windows])
        if number in evaluations:
            snapshots = np.array([model.parameters for model in models.values()])
            connection.send(evaluate_models(snapshots, evaluations[number][0], 1)[0])


def run_case(name, shard_count):
    workload_name, count, seed = name.split(":")
    workload = create_workload(workload_name, int(count), int(seed))
    evaluations, count = load_evaluations(workload, name, shard_count), workload.member_count
    neighbors, rng = [set() for _ in range(count)], np.random.default_rng(1)
    for ring in (rng.permutation(count).tolist() for _ in range(3)):
        for position, slot in enumerate(ring):
            neighbors[slot] |= {ring[position - 1], ring[(position + 1) % count]}
    connections, neighbors = [], [sorted(slots) for slots in neighbors]
    for slots in np.array_split(np.arange(count), shard_count):
        connection, child_connection = multiprocessing.Pipe()
        arguments = child_connection, workload, evaluations, slots.tolist(), neighbors
        multiprocessing.Process(target=run_shard, args=arguments, daemon=True).start()
        child_connection.close()
        connections.append(connection)

    def exchange_messages():
        messages = {k: v for connection in connections for k, v in connection.recv().items()}
        data = pickle.dumps(messages)
        for connection in connections:
            connection.send_bytes(data)
        return messages

    shares, closing_count, split_count, byte_count = {}, 0, 0, 0
    for number in range(-3 * CYCLE_ROUND_COUNT, ROUND_COUNT + 1):
        messages = exchange_messages().values()
        byte_count += sum(len(payload) for payload, _ in messages)
        if any(asks for _, asks in messages):
            exchange_messages()
        if number % CYCLE_ROUND_COUNT == 0:
            closed = [indexes for connection in connections for indexes in connection.recv()]
            closer_shares = np.bincount(np.concatenate([np.zeros(0, int), *closed])) / count
            closing_count += np.count_nonzero(closer_shares)
            split_count += np.count_nonzero((closer_shares > 0) & (closer_shares < 1))
        if number in evaluations:
            losses = np.concatenate([connection.recv() for connection in connections])
            _, base_loss, pooled_loss = evaluations[number]
            shares[number] = (base_loss - losses) / (base_loss - pooled_loss)
    print(name, end=" ")
    for start, end in ((250, 300), (1_500, 2_450), (2_500, 3_000)):
        if values := [item for number, item in shares.items() if start <= number <= end]:
            worst, median = np.quantile(values, (0.01, 0.5), axis=1).mean(1)
            print(f"| {start}-{end}: worst 1% {worst:.4f} median {median:.4f}", end=" ")
    payload_bytes = byte_count / count / ROUND_COUNT
    print(f"| {split_count} of {closing_count} closings split | {payload_bytes:.0f} bytes")


if __name__ == "__main__":
    exec("".join(sys.argv[3:]))
    run_case(sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 6)
