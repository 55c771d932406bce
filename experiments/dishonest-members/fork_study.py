"""Compare attacks and limits on 600 members, each for a few hundred rounds from one saved state.

    python experiments/dishonest-members/fork_study.py warm-up STATE_DIRECTORY
    python experiments/dishonest-members/fork_study.py compare STATE_DIRECTORY none split/50/4 ...

A case is DIRECTION/HALF_PERIOD/AMPLITUDE, "sign-flip" or "none", then any ",CONSTANT=VALUE"
of defense.py. The first case is the control. All cases draw the same rows and noise.
"""

import multiprocessing
import os
import pickle
from functools import partial
from pathlib import Path

import click
import msgspec
import numpy as np

from meshwell.consensus import Quantizer, defense
from meshwell.features import DEFAULT_FEATURE_SPEC
from meshwell.testbed.attacks import TRACKING_GAIN, compute_split_directions
from meshwell.testbed.evaluation import compute_base_loss, create_holdout, evaluate_models
from meshwell.testbed.studies.network import NetworkCase, Shard, create_rings, create_shared_array
from meshwell.testbed.workload import StandardWorkload

MEMBER_COUNT, ATTACKER_COUNT, SEED, WARM_UP_ROUNDS = 600, 6, 3, 2_400
CONTROL_GAIN_SHARE = 0.93  # converts a loss to a gain share without training the baselines
EVALUATION_INTERVAL_ROUNDS, SETTLING_ROUNDS = 13, 60
CASE = NetworkCase(StandardWorkload(MEMBER_COUNT, SEED))
QUANTIZER = Quantizer(DEFAULT_FEATURE_SPEC.field_sizes)
IS_PARAMETER = np.arange(128) < QUANTIZER.blocks[:, 1:2]
PAYLOAD_SHAPE = (2, MEMBER_COUNT, QUANTIZER.payload_bytes)
NEIGHBORS = create_rings(MEMBER_COUNT, SEED)
VICTIMS = sorted(set().union(*NEIGHBORS[:ATTACKER_COUNT]) - set(range(ATTACKER_COUNT)))
OBSERVED = VICTIMS + [index for index in range(100, 200) if index not in VICTIMS][:28]


def create_direction(name, holdout):
    split = compute_split_directions(holdout, DEFAULT_FEATURE_SPEC.parameter_count)
    random_signs = np.random.default_rng(0).choice([-1, 1], len(split))
    return {"split": split, "common": abs(split), "random": abs(split) * random_signs}[name]


class AttackedShard(Shard):
    forge_payload = None

    def get_short_flow(self, index, slot):
        flows = np.frombuffer(
            self.models[index].mixer.limiter.accounts[slot],
            np.int16,
            2 * IS_PARAMETER.size,
            defense.ACCOUNT_HEADER.size,
        )
        return flows.reshape(-1, 2, 128)[:, 0][IS_PARAMETER] * defense.FLOW_UNIT

    def collect_releases(self, index, payloads):
        return [
            msgspec.structs.replace(
                item,
                payload=self.forge_payload(
                    payloads[index], payloads[item.slot], self.get_short_flow(index, item.slot)
                ),
            )
            if self.forge_payload and item.slot < ATTACKER_COUNT <= index
            else item
            for item in super().collect_releases(index, payloads)
        ]


def add_offsets(offsets, seed, receiver_payload, own_payload, flow):
    """An amplitude below 1 is a target for the short flow, which the attacker knows exactly."""
    if abs(offsets).max() < 1:
        offsets = TRACKING_GAIN * (offsets - flow)
    parameters = QUANTIZER.decode_parameters(receiver_payload.tobytes()) + offsets
    return QUANTIZER.encode_parameters(parameters.astype(np.float32), seed * 7919)


def negate_parameters(receiver_payload, own_payload, flow):
    return QUANTIZER.encode_parameters(-QUANTIZER.decode_parameters(own_payload.tobytes()), 0)


def load_shard(directory):
    shard = AttackedShard(CASE, range(MEMBER_COUNT), np.load(directory / "payloads.npy"))
    for path in directory.glob("*.pickle"):
        for index, model in pickle.loads(path.read_bytes()).items():
            model.snapshot._block_total = model.snapshot._state[0]  # pickling copies a view
            model.mixer.limiter._row_counts = model._step_rule.row_counts
            shard.models[index] = model
    return shard


def run_case(directory, round_count, case):
    attack, *overrides = case.split(",")
    for name, value in (item.split("=") for item in overrides):
        getattr(defense, name)  # a misspelled name raises
        setattr(defense, name, float(value))
    shard, losses, shares = load_shard(directory), [], []
    holdout = create_holdout(CASE.workload, WARM_UP_ROUNDS + round_count // 2, 100_000)
    if "/" in attack:
        name, half_period, amplitude = attack.split("/")
        direction = float(amplitude) * create_direction(name, holdout)
    for step in range(round_count):
        if attack == "sign-flip":
            shard.forge_payload = negate_parameters
        elif attack != "none":
            sign = (-1) ** (step // int(half_period))
            shard.forge_payload = partial(add_offsets, sign * direction, step)
        shard.run_round(WARM_UP_ROUNDS + step)
        if step >= SETTLING_ROUNDS and step % EVALUATION_INTERVAL_ROUNDS == 0:
            models = np.array([shard.models[index].snapshot.parameters for index in OBSERVED])
            losses.append(evaluate_models(models, holdout, 1)[0])
    for index in range(ATTACKER_COUNT, MEMBER_COUNT):
        limiter = shard.models[index].mixer.limiter
        shares += [limiter.get_status(slot) for slot in NEIGHBORS[index] if slot >= ATTACKER_COUNT]
    return compute_base_loss(holdout.targets) - np.array(losses), np.array(shares, float)


@click.group()
def run_study():
    pass


@run_study.command("warm-up")
@click.argument("directory", type=click.Path(path_type=Path))
def save_warm_state(directory):
    directory.mkdir(exist_ok=True)
    worker_count = len(os.sched_getaffinity(0))
    payloads, barrier = (
        create_shared_array(PAYLOAD_SHAPE, np.uint8),
        multiprocessing.Barrier(worker_count),
    )

    def run_worker(worker_index):
        shard = Shard(CASE, range(worker_index, MEMBER_COUNT, worker_count), payloads)
        for round_index in range(WARM_UP_ROUNDS):
            shard.run_round(round_index)
            barrier.wait()
        for model in shard.models.values():
            model._random_source._on_draw = id  # a lambda cannot be pickled
        (directory / f"{worker_index}.pickle").write_bytes(pickle.dumps(shard.models))

    workers = [multiprocessing.Process(target=run_worker, args=(i,)) for i in range(worker_count)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    np.save(directory / "payloads.npy", payloads)


@run_study.command("compare")
@click.option("--rounds", "round_count", default=260)
@click.argument("directory", type=click.Path(path_type=Path))
@click.argument("cases", nargs=-1)
def compare_cases(round_count, directory, cases):
    click.echo("Cost to the worst 1%, at its worst phase, and to the median; honest links limited")
    with multiprocessing.Pool(len(os.sched_getaffinity(0)), maxtasksperchild=1) as pool:
        control = None
        results = pool.imap(partial(run_case, directory, round_count), cases)
        for case, (gains, statuses) in zip(cases, results, strict=True):
            control = np.median(gains, 1, keepdims=True) if control is None else control
            costs = CONTROL_GAIN_SHARE * (1 - gains / control)
            rank = -MEMBER_COUNT // 100
            click.echo(
                f"{case:40} {np.sort(costs.mean(0))[rank]:7.4f} "
                f"{np.sort(costs)[:, rank].max():7.4f} "
                f"{np.median(costs.mean(0)[len(VICTIMS) :]):7.4f}  "
                f"{statuses[:, 0].sum():.0f} reported, mean share {statuses[:, 1].mean():.4f}"
            )


if __name__ == "__main__":
    run_study()
