"""Each variant of the rule on the same rows and the same noise, with exact sums and no alarms.

    python ablate_terms.py WORKLOAD MEMBER_COUNT NOISE_MULTIPLIER SEED

The rows are split evenly among four members. Prints each variant's share of the true model's gain
in rounds 273 and 2,500 to 3,000, as JSON.
"""

import json
import sys
from contextlib import nullcontext
from unittest.mock import patch

import numpy as np

from meshwell.features import BENCHMARK_FEATURES, RowEncoder
from meshwell.learning import ScheduleSettings, common_errors, constants
from meshwell.learning.averaging import AllianceSums
from meshwell.learning.contribution import MemberWeighting
from meshwell.learning.exposures import ExposureEstimator
from meshwell.learning.field_priors import FieldPriors
from meshwell.learning.limits import MemberLimits, compute_scales
from meshwell.learning.rule import InformationFilter
from meshwell.privacy import NoisedSums, SystemRandomSource, WindowMechanism
from meshwell_testbed.evaluation import measures
from meshwell_testbed.evaluation.accuracy import create_holdout
from meshwell_testbed.workload import create_workload

MEMBER_COUNT, SIZES = 4, BENCHMARK_FEATURES.field_sizes
EVALUATED_CYCLES = 39, *range(357, 430, 6)
VARIANTS = {
    "none": nullcontext(),
    "growth": patch.object(constants, "MAX_VARIANCE_GROWTH", 1e6),
    "refused": patch.object(constants, "REFUSED_STEP_VARIANCE", 0),
    "both": patch.multiple(constants, MAX_VARIANCE_GROWTH=1e6, REFUSED_STEP_VARIANCE=0),
    "surplus": patch.object(ExposureEstimator, "correct_volumes", lambda *_: None),
    "lack": patch.object(common_errors, "MIN_VOLUME_SHARE", 0),
    "priors": patch.object(FieldPriors, "update_estimates", lambda *_: None),
    "plan-2": nullcontext(),
    "plan-4": nullcontext(),
}


class Alliance:
    def __init__(self, workload, noise_multiplier, plan_interval):
        self.noise_multiplier, self.plan_interval = noise_multiplier, plan_interval
        rates = np.full(MEMBER_COUNT, workload.declared_rates.sum() / MEMBER_COUNT)
        self.limits = MemberLimits(rates, np.full(MEMBER_COUNT, noise_multiplier))
        settings = ScheduleSettings(0.2, 3_000, workload.declared_base_rate)
        self.rule, self.pending = InformationFilter(settings, SIZES), None
        self.rule.set_declared_snr(self.limits.declared_snr)
        self.rule.plan_cycle(0)
        self.sources = [WindowMechanism(SIZES, 1e-3, SystemRandomSource()) for _ in rates]
        self.weightings = [MemberWeighting(sum(SIZES), noise_multiplier) for _ in rates]

    def run_cycle(self, cycle, parts, normals):
        rule = self.rule
        if self.pending and not rule.end_cycle(*self.pending):
            rule.windows.reset_windows(slice(None))
            for source in self.sources:
                source.discard_rows()
        if cycle % self.plan_interval == 0:
            rule.plan_cycle(cycle)
        rule.planner.weighting.weights[:] = rule.state.weights
        np.exp(rule.state.weights, out=rule.planner.odds)
        for source, part in zip(self.sources, parts, strict=True):
            source.add_rows(rule.planner.weighting, *part)
        rule.windows.end_cycle()
        windows = rule.windows.close_windows(cycle + 1)
        due, totals = windows.select_windows(windows.is_due), 0
        for slot, source in enumerate(self.sources):
            noise = self.noise_multiplier * normals[slot][:, due.indexes]
            noised = NoisedSums(*source.close_windows(due.indexes) + noise)
            sums = np.zeros((3, len(windows.indexes)), np.float32)
            sums[:, windows.is_due], _ = self.weightings[slot].compute_sums(
                noised, due, rule.time_scale_cycles, self.limits.min_weights.item(slot)
            )
            self.limits.fit_own_sums(sums, compute_scales(windows.snrs), slot)
            totals += sums
        totals[2] = np.maximum(totals[2], self.limits.compute_min_variances(windows.snrs))
        self.pending = windows, AllianceSums(*totals, 1.0, self.limits.row_snr)


def compare_variants(name, member_count, noise_multiplier, seed):
    workload, encoder = create_workload(name, member_count, seed), RowEncoder(BENCHMARK_FEATURES)
    alliances = {
        key: Alliance(workload, noise_multiplier, int(key.partition("-")[2] or 1))
        for key in VARIANTS
    }
    rng, gains = np.random.default_rng(seed), []
    for cycle in range(EVALUATED_CYCLES[-1] + 1):
        rounds = range(7 * cycle, 7 * cycle + 7)
        batches = [encoder.encode_columns(workload.generate_round(n).columns) for n in rounds]
        indexes = np.concatenate([batch.indexes for batch in batches])
        labels = np.concatenate([batch.labels for batch in batches])
        slices = [slice(slot, None, MEMBER_COUNT) for slot in range(MEMBER_COUNT)]
        parts = [(indexes[item].copy(), labels[item].copy()) for item in slices]
        normals = rng.standard_normal((MEMBER_COUNT, 3, sum(SIZES) + 1), np.float32)
        for key, alliance in alliances.items():
            with VARIANTS[key]:
                alliance.run_cycle(cycle, parts, normals)
        if cycle in EVALUATED_CYCLES:
            holdout = create_holdout(workload, 7 * cycle + 7, 100_000)
            snapshots = (alliance.rule.compute_snapshot() for alliance in alliances.values())
            logits = [measures.compute_logits(item, holdout.indexes) for item in snapshots]
            logits.append(np.log(holdout.targets / (1 - holdout.targets)))
            losses = [measures.compute_log_loss(item, holdout.targets) for item in logits]
            gains.append(measures.compute_base_loss(holdout.targets) - np.array(losses))
    early, late = gains[0], np.sum(gains[1:], axis=0)
    return {key: (early[i] / early[-1], late[i] / late[-1]) for i, key in enumerate(VARIANTS)}


if __name__ == "__main__":
    name, *numbers = sys.argv[1:]
    shares = compare_variants(name, int(numbers[0]), float(numbers[1]), int(numbers[2]))
    print(json.dumps({"arguments": sys.argv[1:], "shares": shares}))
