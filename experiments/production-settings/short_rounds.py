"""Weeks of five small members with rounds of seconds: the filter on exact sums of their releases.

`meshwell study production` has rounds of minutes, which hide whatever is counted in cycles.

Usage: python short_rounds.py ROUND_INTERVAL_S DAY_COUNT SEED
"""

import math
import sys
from collections import defaultdict

import numpy as np

from meshwell.features import DEFAULT_FEATURE_SPEC, LabelCode, RowEncoder
from meshwell.learning import CYCLE_ROUND_COUNT, ScheduleSettings
from meshwell.learning.averaging import AllianceSums
from meshwell.learning.contribution import MemberWeighting
from meshwell.learning.limits import MemberLimits
from meshwell.learning.rule import InformationFilter
from meshwell.learning.shared_model import MAX_IGNORED_COMMON_EXCESS
from meshwell.privacy import WindowMechanism
from meshwell.testbed.evaluation.accuracy import create_holdout, measure_models
from meshwell.testbed.simulation.process import SeededRandomSource
from meshwell.testbed.studies.measures import compute_true_shares
from meshwell.testbed.studies.production import SLOW_DRIFT_FACTOR
from meshwell.testbed.workload import CreditUnionWorkload

DAY_S, MEMBER_COUNT, MEDIAN_RATE, NOISE_MULTIPLIER = 86_400, 5, 0.3, 1.49
MEMBERS, SPEC = range(MEMBER_COUNT), DEFAULT_FEATURE_SPEC


def add_rows(mechanism, rule, indexes, label):
    mechanism.add_rows(rule.planner.weighting, indexes, np.full(len(indexes), label, np.uint8))


def release_sums(rule, cycle, mechanisms, weightings, limits):
    windows = rule.windows.close_windows(cycle)
    due, totals = windows.select_windows(windows.is_due), np.zeros((3, len(windows.indexes)), "f4")
    for mechanism, weighting in zip(mechanisms, weightings, strict=True):
        if abs(rule.updater.common_errors.last_excess) > MAX_IGNORED_COMMON_EXCESS:
            weighting.reset_reporting()
        if len(due.indexes):
            noised = mechanism.close_windows(due.indexes)
            sums, is_plausible = weighting.compute_sums(noised, due, rule.time_scale_cycles)
            totals[:, windows.is_due] += sums
            if not is_plausible:
                mechanism.discard_rows(slice(1, -1))
    totals[2] = np.maximum(totals[2], limits.compute_min_variances(windows.amplitudes))
    return windows, AllianceSums(*totals, 1.0)


def run_alliance(interval_s, day_count, seed):
    """Print each second day's share of the true model's gain, and its calibration."""
    cycle_s, encoder, rng = (
        CYCLE_ROUND_COUNT * interval_s,
        RowEncoder(SPEC),
        np.random.default_rng(0),
    )
    workload = CreditUnionWorkload(MEMBER_COUNT, seed, MEDIAN_RATE, round_interval_s=cycle_s)
    workload.drift_speed *= SLOW_DRIFT_FACTOR
    rule = InformationFilter(
        ScheduleSettings(interval_s, round(DAY_S / interval_s)), SPEC.field_sizes
    )
    limits = MemberLimits(workload.rates, np.full(MEMBER_COUNT, NOISE_MULTIPLIER))
    rule.set_declared_amplitude(limits.declared_amplitude)
    rule.plan_cycle(0)
    mechanisms = [
        WindowMechanism(SPEC.field_sizes, NOISE_MULTIPLIER, SeededRandomSource(member))
        for member in MEMBERS
    ]
    weightings = [MemberWeighting(SPEC.parameter_count, NOISE_MULTIPLIER) for _ in MEMBERS]
    reports, pending, next_day = defaultdict(list), None, 2
    for cycle in range(1, int(day_count * DAY_S / cycle_s) + 2):
        day = cycle * cycle_s / DAY_S
        batches = workload.encode_round(cycle, MEMBERS, encoder)
        for mechanism, batch in zip(mechanisms, batches, strict=True):
            if batch.row_count:
                add_rows(mechanism, rule, batch.indexes, LabelCode.TRANSACTION)
            for row in np.flatnonzero(batch.labels):
                due_day = math.ceil(day + 7 * min(6, rng.lognormal())) + 5 + rng.random()
                reports[int(due_day * DAY_S / cycle_s)].append((mechanism, batch.indexes[[row]]))
        for mechanism, indexes in reports.pop(cycle, ()):
            add_rows(mechanism, rule, indexes, LabelCode.FRAUD_REPORT)
        rule.windows.end_cycle()
        if pending and not rule.end_cycle(*pending):
            rule.windows.reset_windows(slice(None))
            for mechanism in mechanisms:
                mechanism.discard_rows()
        rule.plan_cycle(cycle)
        pending = release_sums(rule, cycle, mechanisms, weightings, limits)
        if day >= next_day:
            models = rule.compute_snapshot()[None]
            share = compute_true_shares(workload, [cycle], models[None]).item()
            calibration = measure_models(
                models, create_holdout(workload, cycle, 50_000), 1
            ).calibration
            print(f"day {next_day}: {share:.3f}, calibration {calibration:.2f}", flush=True)
            next_day += 2


if __name__ == "__main__":
    run_alliance(float(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]))
