# Runs at commit 626a5fe (release 0.2.0).
"""Compare attacks and limits on 600 members, each for a few hundred rounds from one warm state.

    python experiments/dishonest-members/fork_study.py none common/100/4 split/50/0.45,MEAN_PEAK=99

A case is DIRECTION/HALF_PERIOD/AMPLITUDE, "sign-flip" or "none", then any ",CONSTANT=VALUE" of
defense.py. The first case is the control. All cases draw the same rows and noise.
"""

import multiprocessing

import click
import numpy as np

from meshwell.consensus import Quantizer, defense
from meshwell.features import DEFAULT_FEATURE_SPEC
from meshwell.testbed.attacks import TRACKING_GAIN, compute_split_directions
from meshwell.testbed.cores import count_usable_cores
from meshwell.testbed.evaluation import compute_base_loss, create_holdout, evaluate_models
from meshwell.testbed.studies.network import NetworkCase, Shard, create_rings, create_shared_array
from meshwell.testbed.workload import StandardWorkload

MEMBER_COUNT, ATTACKER_COUNT, SEED = 600, 6, 3
WARM_UP_ROUNDS, CASE_ROUNDS = 2_400, 260
EVALUATED_STEPS = range(65, CASE_ROUNDS, 13)
CONTROL_GAIN_SHARE = 0.93  # converts a loss to a gain share without training the baselines
CASE = NetworkCase(StandardWorkload(MEMBER_COUNT, SEED))
HOLDOUT = create_holdout(CASE.workload, WARM_UP_ROUNDS + CASE_ROUNDS // 2, 100_000)
FIELD_SIZES = np.array(DEFAULT_FEATURE_SPEC.field_sizes)
QUANTIZER = Quantizer(DEFAULT_FEATURE_SPEC.field_sizes)
IS_PARAMETER = np.arange(128) < QUANTIZER.blocks[:, 1:2]
NEIGHBORS = create_rings(MEMBER_COUNT, SEED)
VICTIMS = sorted(set().union(*NEIGHBORS[:ATTACKER_COUNT]) - set(range(ATTACKER_COUNT)))
OBSERVED = VICTIMS + [index for index in range(100, 200) if index not in VICTIMS][:28]
SPLIT = compute_split_directions(HOLDOUT, DEFAULT_FEATURE_SPEC.parameter_count)
DIRECTIONS = {
    "split": SPLIT,
    # The fields that follow from the merchant. The small ones then spend none of the budget.
    "merchant": SPLIT * np.repeat(FIELD_SIZES > 128, FIELD_SIZES),
    "common": abs(SPLIT),
    "random": abs(SPLIT) * np.random.default_rng(0).choice([-1, 1], len(SPLIT)),
}


class AttackedShard(Shard):
    attack, step = "none", 0

    def collect_releases(self, index, payloads):
        releases = super().collect_releases(index, payloads)
        for item in releases:
            if self.attack != "none" and item.slot < ATTACKER_COUNT <= index:
                parameters = self.forge_parameters(index, item, payloads[index].tobytes())
                item.payload = QUANTIZER.encode_parameters(np.float32(parameters), self.step * 7919)
        return releases

    def forge_parameters(self, index, release, receiver_payload):
        """An amplitude below 4 is a target for the short flow, which the attacker knows exactly."""
        if self.attack == "sign-flip":
            return -QUANTIZER.decode_parameters(release.payload)
        name, half_period, amplitude = self.attack.split("/")
        offsets = (-1) ** (self.step // int(half_period)) * float(amplitude) * DIRECTIONS[name]
        if float(amplitude) < 4:
            account = self.models[index].mixer.limiter.accounts[release.slot]
            flows = np.frombuffer(
                account, np.int16, 2 * IS_PARAMETER.size, defense.ACCOUNT_HEADER.size
            )
            short_flows = flows.reshape(-1, 2, 128)[:, 0][IS_PARAMETER] * defense.FLOW_UNIT
            offsets = TRACKING_GAIN * (offsets - short_flows)
        return QUANTIZER.decode_parameters(receiver_payload) + offsets


def run_case(shard, barrier, case, snapshots, limited_shares):
    shard.attack, *overrides = case.split(",")
    for name, value in (item.split("=") for item in overrides):
        setattr(defense, name, type(getattr(defense, name))(value))
    for shard.step in range(CASE_ROUNDS):
        shard.run_round(WARM_UP_ROUNDS + shard.step)
        barrier.wait()
        for index in shard.models.keys() & OBSERVED if shard.step in EVALUATED_STEPS else ():
            row = EVALUATED_STEPS.index(shard.step), OBSERVED.index(index)
            snapshots[row] = shard.models[index].snapshot.parameters
    for index, model in shard.models.items():
        honest_slots = [slot for slot in NEIGHBORS[index] if slot >= ATTACKER_COUNT]
        statuses = [model.mixer.limiter.get_status(slot) for slot in honest_slots]
        limited_shares[index] = np.mean([status.limited_share for status in statuses])


def run_worker(indexes, barrier, cases, payloads, snapshots, limited_shares):
    """Warm up, then run each case in a forked copy, which leaves this process's state unchanged."""
    shard, control = AttackedShard(CASE, indexes, payloads), None
    for round_index in range(WARM_UP_ROUNDS):
        shard.run_round(round_index)
        barrier.wait()
    warm_payloads = payloads[:, indexes].copy()
    for case in cases:
        payloads[:, indexes] = warm_payloads
        barrier.wait()
        arguments = (shard, barrier, case, snapshots, limited_shares)
        child = multiprocessing.Process(target=run_case, args=arguments)
        child.start()
        child.join()
        barrier.wait()
        if indexes.start == 0:
            losses = np.array([evaluate_models(models, HOLDOUT)[0] for models in snapshots])
            gains = compute_base_loss(HOLDOUT.targets) - losses
            control = np.median(gains, 1, keepdims=True) if control is None else control
            print_row(case, CONTROL_GAIN_SHARE * (1 - gains / control), limited_shares)


def print_row(case, costs, limited_shares):
    rank = -MEMBER_COUNT // 100
    values = (
        np.sort(costs.mean(0))[rank],
        np.sort(costs)[:, rank].max(),
        np.median(costs.mean(0)[len(VICTIMS) :]),
        limited_shares[ATTACKER_COUNT:].mean(),
    )
    click.echo(f"| {case} | {' | '.join(f'{value:.4f}' for value in values)} |")


@click.command()
@click.argument("cases", nargs=-1)
def compare_cases(cases):
    click.echo("| Case | Cost, worst 1% | At the worst phase | Median | Honest pull rejected |")
    worker_count = count_usable_cores()
    barrier = multiprocessing.Barrier(worker_count, timeout=300)  # ends the run if a worker fails
    arrays = (
        create_shared_array((2, MEMBER_COUNT, QUANTIZER.payload_bytes), np.uint8),
        create_shared_array((len(EVALUATED_STEPS), len(OBSERVED), len(SPLIT)), np.float32),
        create_shared_array((MEMBER_COUNT,), np.float64),
    )
    workers = [
        multiprocessing.Process(
            target=run_worker, args=(range(i, MEMBER_COUNT, worker_count), barrier, cases, *arrays)
        )
        for i in range(worker_count)
    ]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()


if __name__ == "__main__":
    compare_cases()
