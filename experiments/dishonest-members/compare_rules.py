# Runs at commit 626a5fe (release 0.2.0).
"""The mixing rules that lost, run on the product's learners beside the rule that won.

Usage: python compare_rules.py MEMBER_COUNT ROUND_COUNT SEED [RULE ...]
"""

import sys
from unittest import mock

import numpy as np

from meshwell.consensus import Mixer
from meshwell.testbed.attacks import create_adversary, get_target_index
from meshwell.testbed.evaluation import create_evaluator, get_evaluation_rounds
from meshwell.testbed.simulation import SimulationSettings, run_simulation
from meshwell.testbed.workload import StandardWorkload

ATTACKS = ("targeted", "adaptive")


class PlainMixer(Mixer):
    def mix_releases(self, consensus, own_release, own_payload, neighbors, time_scale_rounds):
        consensus[:] = own_release
        if neighbors:
            decode = self._quantizer.decode_parameters
            weights = np.float32([[1 / (1 + item.degree)] for item in neighbors])
            releases = np.array([decode(item.payload) for item in neighbors])
            pulls = weights * (releases - decode(own_payload))
            consensus += self.sum_pulls(pulls, [item.slot for item in neighbors])

    def sum_pulls(self, pulls, slots):
        return pulls.sum(0)


class TrimmedMixer(PlainMixer):
    """Drops each parameter's largest pull upward and its largest pull downward."""

    def sum_pulls(self, pulls, slots):
        return pulls.sum(0) - np.maximum(pulls.max(0), 0) - np.minimum(pulls.min(0), 0)


class ClippedMixer(PlainMixer):
    """Self-centered clipping: no pull is longer than the second longest."""

    def sum_pulls(self, pulls, slots):
        norms = np.linalg.norm(pulls, axis=1) + 1e-12
        return np.minimum(1, np.sort(norms)[-2:][0] / norms) @ pulls


class RadiusMixer(PlainMixer):
    """Holds every parameter's flow within a narrow radius of the median link's.

    What is not admitted waits in a backlog and cancels later pulls in the other direction.
    """

    INTERVAL_ROUNDS, MEMORY_ROUNDS, MIN_RADIUS, RADIUS_PER_SPREAD = 32, 1_500, 0.4, 6.0

    def __init__(self, quantizer, row_counts):
        super().__init__(quantizer, row_counts)
        self._accounts, self._radii, self._round_count = {}, np.float32(2), 0

    def sum_pulls(self, pulls, slots):
        empty = np.zeros((3, pulls.shape[1]), np.float32)
        accounts = np.array([self._accounts.get(slot, empty) for slot in slots])
        flows, backlogs, previous_totals = accounts.swapaxes(0, 1)
        self._round_count += 1
        if self._round_count % self.INTERVAL_ROUNDS == 0:
            changes = flows + backlogs - previous_totals
            spreads = np.sort(abs(changes - np.median(changes, 0)), 0)[len(slots) // 2]
            self._radii += (self.RADIUS_PER_SPREAD * spreads - self._radii) / 8
            flows *= 1 - self.INTERVAL_ROUNDS / self.MEMORY_ROUNDS
            previous_totals[:] = flows + backlogs
        radii = np.maximum(self._radii, self.MIN_RADIUS)
        pulls = np.clip(pulls, -radii / 3, radii / 3)
        offsets = np.median(flows, 0) - flows
        lower = np.minimum(0, np.maximum(pulls, offsets - radii))
        upper = np.maximum(0, np.minimum(pulls, offsets + radii))
        admitted = np.clip(pulls + backlogs, lower, upper)
        backlogs[:] = np.clip(pulls + backlogs - admitted, -2 * radii, 2 * radii)
        flows += admitted
        self._accounts.update(zip(slots, accounts, strict=True))
        return admitted.sum(0)


RULES = {
    "plain": PlainMixer,
    "trimmed": TrimmedMixer,
    "clipped": ClippedMixer,
    "radius": RadiusMixer,
    "product": Mixer,
}


def compare_rules(member_count, round_count, seed, rule_names):
    settings = SimulationSettings(member_count=member_count, round_count=round_count, seed=seed)
    workload = StandardWorkload(member_count, seed)
    evaluator = create_evaluator(workload, get_evaluation_rounds(round_count), 100_000)
    target_index = get_target_index(settings.features)
    for rule_name in rule_names:
        with mock.patch("meshwell.core.shared_model.Mixer", RULES[rule_name]):
            control = None
            for attack in (None, *ATTACKS):
                adversary = attack and create_adversary(attack, 1, member_count, seed)
                result = run_simulation(settings, workload, evaluator, adversary, control)
                control = control or result
                print(
                    f"{rule_name:8} {attack or 'none':9}",
                    f"gain_share_p1 {result.accuracy.gain_share_p1:8.3f}",
                    f"target weight {result.final_snapshots[:, target_index].mean():7.2f}",
                    flush=True,
                )


if __name__ == "__main__":
    compare_rules(*map(int, sys.argv[1:4]), sys.argv[4:] or RULES)
