"""Twelve members of `family` seeds, with real mechanisms and exact sums.

Usage: python family.py FIRST_SEED END_SEED [NAME=VALUE,...]...
A NAME is as in surrogate.py, or RIGHT_RATE, DELAY (in cycles) or SAVE (a directory for the states).
"""

import importlib.util
import multiprocessing
import os
import pickle
import sys
from ast import literal_eval
from collections import defaultdict
from pathlib import Path

import numpy as np
from scipy.special import expit, logit

from meshwell.features import BENCHMARK_FEATURES, RowEncoder
from meshwell.learning import ScheduleSettings, limits
from meshwell.learning.alarms import GroupAlarms
from meshwell.learning.contribution import MemberWeighting
from meshwell.learning.information import Information, compute_gain
from meshwell.learning.rule import InformationFilter
from meshwell.privacy import WindowMechanism
from meshwell_testbed.evaluation import create_evaluator, create_holdout
from meshwell_testbed.workload.family import FamilyWorkload

spec = importlib.util.spec_from_file_location(
    "small", Path(__file__).parents[1] / "common-errors/surrogate.py"
)
os.environ.setdefault("CACHE_DIRECTORY", "f")
sys.modules["small"] = small = importlib.util.module_from_spec(spec)
spec.loader.exec_module(small)

SIZES, Z, N = BENCHMARK_FEATURES.field_sizes, 1.49, 12
CYCLES = [428 * index // 20 for index in range(1, 21)]


def parse_options(text):
    items = (item.split("=") for item in text.split(",") if item)
    return {k: v if k in ("PATCH", "SAVE") else literal_eval(v.replace(":", ",")) for k, v in items}


def compute_loss(logits, holdout):
    return float((holdout[2] * (np.logaddexp(0, logits) - holdout[1] * logits)).mean())


def get_rate(holdout):
    return np.average(holdout[1], weights=holdout[2])


def load_stream(seed):
    path = Path(f"f/{seed}.pickle")
    if not path.exists():
        workload, holdouts = FamilyWorkload(N, seed), []
        for cycle in CYCLES:
            item = create_holdout(workload, 7 * cycle, 60_000)
            masses = 1 + item.targets / item.targets.mean()
            kept = masses.cumsum().searchsorted((np.arange(10_000) + 0.5) / 10_000 * masses.sum())
            holdouts.append(
                (item.indexes[kept], np.float32(item.targets[kept]), np.float32(2 / masses[kept]))
            )
        baselines = create_evaluator(
            workload, [7 * cycle for cycle in CYCLES[-5:]], thread_count=1
        ).baselines
        gains = [
            [
                compute_loss(logit(get_rate(item)), item)
                - compute_loss(model[item[0]].sum(1), item)
                for model in baselines[7 * cycle].pooled
            ]
            for cycle, item in zip(CYCLES[-5:], holdouts[-5:], strict=False)
        ]
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(pickle.dumps((workload, holdouts, np.mean(gains, 0).max())))
    return pickle.loads(path.read_bytes())


def measure_snapshot(snapshot, holdout, base_rate, unit):
    logits, rate = snapshot.take(holdout[0]).sum(1, dtype=float), get_rate(holdout)
    loss = compute_loss(logits, holdout)
    gains = [(compute_loss(logit(item), holdout) - loss) / unit for item in (rate, base_rate)]
    return *gains, np.average(expit(logits), weights=holdout[2]) / rate


def run_case(seed, options):
    for name, module in list(sys.modules.items()):
        if name.startswith(("meshwell.learning.", "meshwell.privacy.")):
            vars(module).update({key: options[key] for key in options.keys() & vars(module).keys()})
    for name in filter(None, options.get("PATCH", "").split("+")):
        exec(Path(f"{name}.py").read_text(), {"options": options})
    workload, holdouts, unit = load_stream(seed)
    base_rate = workload.fraud_rate if options.get("RIGHT_RATE") else workload.declared_base_rate
    delay = options.get("DELAY", 0)
    rule = InformationFilter(
        ScheduleSettings(0.2, 3_000, base_rate, 1.4 * delay or 12 * 86_400), SIZES
    )
    alarms, information, encoder = GroupAlarms(SIZES), Information(), RowEncoder(BENCHMARK_FEATURES)
    member_limits = limits.MemberLimits(workload.declared_rates, np.full(N, Z))
    rule.set_declared_snr(member_limits.declared_snr)
    rule.plan_cycle(0)
    mechanisms = [
        WindowMechanism(SIZES, Z, small.SeededBytes(seed, options.get("SEED", 0), slot))
        for slot in range(N)
    ]
    weightings = [MemberWeighting(sum(SIZES), Z) for _ in mechanisms]
    pending, results, states, rng, reports = (
        None,
        [],
        [],
        np.random.default_rng(seed),
        defaultdict(list),
    )
    for cycle in range(CYCLES[-1] + 1):
        windows = rule.windows.close_windows(cycle, None, alarms.take_alarm())
        groups, levels = alarms.start_batch(cycle, rule.time_scale_cycles)
        sums = small.sum_releases(
            windows, mechanisms, weightings, member_limits, rule.time_scale_cycles
        )
        for mechanism, weight in zip(mechanisms, member_limits.prior_weights, strict=True):
            levels[: len(groups)] -= weight * mechanism.close_groups(groups)
        alarms.end_batch(levels, rule.planner.weighting.is_grouped)
        applied, pending = pending, (windows, sums) if cycle else None
        information.set_cycle(cycle, rule.time_scale_cycles)
        if applied:
            information.add_gain(compute_gain(*applied), False)
            if not rule.end_cycle(*applied):
                for mechanism in mechanisms:
                    mechanism.discard_rows()
                rule.windows.reset_windows(slice(None))
                rule.updater.common_errors.reset_windows(slice(None))
                pending = None
        if abs(rule.updater.common_errors.last_excess) > 0.35:
            for weighting in weightings:
                weighting.reset_reporting()
        rule.plan_cycle(cycle, information.age_share)
        if cycle in CYCLES:
            rule.staleness.apply_min_scale(cycle - 1)
            snapshot = rule.compute_snapshot()
            results.append(measure_snapshot(snapshot, holdouts[len(results)], base_rate, unit))
            states.append((snapshot, rule.state._table.copy()))
        if "observe" in options:
            options["observe"](**locals())
        time_s = (cycle + 0.5) * 1.4
        counts = rng.poisson(workload.get_rates(time_s) * 1.4)
        batch = encoder.encode_columns(
            workload._generate_rows(np.arange(N), counts, time_s, int(rng.integers(2**62)))
        )
        for member, (end, count) in enumerate(zip(counts.cumsum(), counts, strict=False)):
            rows, codes = batch.indexes[end - count : end], batch.labels[end - count : end]
            if delay:
                for fraud in np.flatnonzero(codes):
                    reports[int(cycle + 0.5 + delay * min(6, rng.lognormal()))].append(
                        (member, rows[[fraud]])
                    )
                codes = np.full(count, 2, np.uint8)
            mechanisms[member].add_rows(rule.planner.weighting, rows, codes)
        for member, rows in reports.pop(cycle, ()):
            mechanisms[member].add_rows(rule.planner.weighting, rows, np.uint8([3]))
        rule.windows.end_cycle()
    if "SAVE" in options:
        Path(options["SAVE"]).mkdir(exist_ok=True)
        Path(options["SAVE"], f"{seed}.pickle").write_bytes(pickle.dumps((base_rate, states)))
    return results


def print_summary(text, seeds, results):
    shares, gains, ratios = np.array(results).transpose(2, 0, 1)
    final, lowest = shares[:, -5:].mean(1), gains.min(1)
    failures = [
        f"{seeds[i]}@{gains[i].argmin()}:{lowest[i]:.2f}"
        for i in lowest.argsort()
        if lowest[i] < -0.02
    ]
    print(
        f"final {final.mean():.3f} median {np.median(final):.3f}",
        f"level {np.abs(np.log(ratios[:, 10:])).mean():.3f} below {len(failures)}/{len(seeds)}",
        f"({(gains < -0.02).sum()} snapshots) | {text} |",
        *failures[: int(os.environ.get("LIST", 6))],
        flush=True,
    )


if __name__ == "__main__":
    seeds = (
        [int(item) for item in sys.argv[1].split(",")]
        if sys.argv[2] == "-"
        else range(*map(int, sys.argv[1:3]))
    )
    with multiprocessing.Pool(int(os.environ.get("WORKER_COUNT", 4)), maxtasksperchild=1) as pool:
        for text in sys.argv[3:]:
            print_summary(
                text,
                seeds,
                pool.starmap(run_case, [(seed, parse_options(text)) for seed in seeds], 1),
            )
