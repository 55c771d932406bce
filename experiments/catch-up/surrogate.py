# ruff: noqa: E741, F841, N806, RUF005
"""One filter with exact sums of 32 real mechanisms. Usage: WORKERS SEEDS NOISES SHAPES VARIANT...

A variant is Python statements that set the options below.
"""

import math
import os
import pickle
import sys
from multiprocessing import Pool
from pathlib import Path

import numpy as np

from meshwell.features import BENCHMARK_FEATURES, RowEncoder
from meshwell.learning import ScheduleSettings, limits
from meshwell.learning.alarms import GroupAlarms
from meshwell.learning.averaging import AllianceSums
from meshwell.learning.contribution import MemberWeighting
from meshwell.learning.information import Information, compute_gain
from meshwell.learning.rule import InformationFilter
from meshwell.privacy import WindowMechanism
from meshwell_testbed.evaluation import create_evaluator
from meshwell_testbed.evaluation.accuracy import create_holdout
from meshwell_testbed.evaluation.measures import compute_base_loss, evaluate_models
from meshwell_testbed.simulation import SimulationSettings
from tests.learning.lockstep import SeededBytes

F = BENCHMARK_FEATURES.field_sizes
N = 32
R = (1400, 1450, 1500)
Z = 1.49
SHARE = 1 / 20
MINRATE = 0
NEWEST = False
DRIFT = 1
SETTLE = 5
AGE = True
TS = None
MINC = None
SPLIT = 15
HEAL = 145
DROP = False
MAXAGE = None
RAMP = None
PRE = False
FLUSH = ()
MULT = None
FIFO = 0


def prepare(seed):
    p = Path(f"build/rows{seed}.pk")
    if p.exists():
        return
    w = SimulationSettings(N, 1500, seed).create_workload()
    enc = RowEncoder(BENCHMARK_FEATURES)
    I = []
    Lb = []
    C = []
    rng = np.random.default_rng(seed)
    for c in range(215):
        n = rng.poisson(w.rates * 1.4)
        b = enc.encode_columns(
            w._generate_rows(np.arange(N), n, max(0, 1.4 * c - 0.5), int(rng.integers(2**62)))
        )
        I.append(b.indexes)
        Lb.append(b.labels)
        C.append(n)
    np.save(f"build/i{seed}.npy", np.concatenate(I))
    np.save(f"build/l{seed}.npy", np.concatenate(Lb))
    ev = create_evaluator(w, R, thread_count=1)
    H = {}
    for r in R:
        h = create_holdout(w, r, 200_000)
        H[(r - 6) // 7] = (
            h,
            compute_base_loss(h.targets),
            evaluate_models(ev.baselines[r].pooled, h, 1)[0].min(),
        )
    p.write_bytes(pickle.dumps((w.rates, np.append(0, np.concatenate(C).cumsum()), H)))


def run(job):
    seed, noise, shape, variant = job
    exec(variant, globals())
    rates, O, H = pickle.loads(Path(f"build/rows{seed}.pk").read_bytes())
    I, Lb = (np.asarray(np.load(f"build/{k}{seed}.npy", mmap_mode="r")) for k in "il")
    rule = InformationFilter(ScheduleSettings(0.2, 3000, 0.003), F)
    ml = limits.MemberLimits(rates, np.full(N, Z))
    rule.set_declared_snr(ml.declared_snr)
    rule.plan_cycle(0)
    src = [WindowMechanism(F, Z, SeededBytes(seed, noise, s)) for s in range(N)]
    con = [MemberWeighting(sum(F), Z) for _ in src]
    alarms, info, result, out = GroupAlarms(F), Information(), None, []
    backlog = []
    prev = None
    lastk = 0
    for c in range(215):
        apart = shape != "none" and SPLIT <= c < HEAL
        live = range(N) if not apart else range(16 if shape == "halves" else 0)
        rule.windows.is_paused = not live
        alarm = alarms.take_alarm()
        w = rule.windows.close_windows(c, None, alarm)
        due = w.select_windows(w.is_due)
        new = None
        groups, levels = alarms.start_batch(c, rule.time_scale_cycles)
        if live and c:
            tot = np.zeros((3, len(w.indexes)), np.float32)
            sc = limits.compute_scales(w.snrs)
            infl = N / len(live)
            for s in live:
                x = np.zeros_like(tot)
                x[:, w.is_due], ok = con[s].compute_sums(
                    src[s].close_windows(due.indexes),
                    due,
                    rule.time_scale_cycles,
                    ml.min_weights.item(s),
                )
                if not ok:
                    src[s].discard_rows(slice(1, -1))
                ml.fit_own_sums(x, sc, s)
                tot += infl * x
                levels = levels - src[s].close_groups(groups) * ml.prior_weights[s] * infl**0.5
            v = np.maximum(
                np.maximum(tot[2], limits.EVEN_MIN_VARIANCE_SHARE * sc[2] - 2 * tot[1].clip(0)),
                ml.compute_min_variances(w.snrs),
            )
            new = w, AllianceSums(tot[0], tot[1], v, infl, ml.row_snr)
            alarms.end_batch(levels.astype(np.float32), rule.planner.weighting.is_grouped)
        info.set_cycle(c, rule.time_scale_cycles)
        if result:
            info.add_gain(compute_gain(*result), apart)
            if not rule.end_cycle(*result, shape != "none" and HEAL <= c < HEAL + SETTLE):
                for s in src:
                    s.discard_rows()
                rule.windows.reset_windows(slice(None))
                rule.updater.common_errors.reset_windows(slice(None))
                new = None
            if abs(rule.updater.common_errors.last_excess) > 0.35:
                for x in con:
                    x.reset_reporting()
        result = new
        if c in H:
            h, b, p = H[c]
            out.append((b - evaluate_models(rule.compute_snapshot()[None], h, 1)[0][0]) / (b - p))
        k = 0
        if apart:
            backlog.append(c)
        else:
            k = min(len(backlog), max(MINRATE, math.ceil(SHARE * len(backlog))))
        if RAMP and k:
            k = min(k, RAMP(c - HEAL))
        f = 0.5 if shape == "halves" else 1
        if PRE and shape != "halves":
            rule.state.log_exposures[0] += math.log((1 + k) / (1 + lastk))
        lastk = k
        rule.plan_cycle(c, info.age_share if AGE else 1)
        if shape != "none" and c >= HEAL:
            if TS:
                rule.planner.plan_cycle(*TS(c - HEAL, k, info.age_share))
            if MULT:
                rule.planner.couplings[:] = (rule.planner.couplings * MULT(c - HEAL, k)).clip(0, 1)
            if MINC:
                np.maximum(
                    rule.planner.couplings,
                    MINC(c - HEAL, k, info.age_share),
                    out=rule.planner.couplings,
                )
        first = c
        if FIFO and k:
            backlog.append(c)
            first = backlog.pop(0)
        extra = [backlog.pop(-1 if NEWEST else 0) for _ in range(k)] * (not DROP)
        rule.catch_up_cycle_count = DRIFT * k * f
        for s in live:
            for cc in [first] + extra if shape != "halves" or s >= 16 else [c]:
                a, b = O[cc * N + s : cc * N + s + 2]
                src[s].add_rows(rule.planner.weighting, I[a:b], Lb[a:b])
        rule.windows.end_cycle()
    if os.environ.get("SAVE"):
        np.save(f"build/t_{seed}_{shape}.npy", rule.state._table)
    return out


if __name__ == "__main__":
    seeds, noises = eval(sys.argv[2]), range(int(sys.argv[3]))
    with Pool(int(sys.argv[1]), maxtasksperchild=1) as p:
        p.map(prepare, seeds, 1)

        def go(shape, v):
            return np.array(p.map(run, [(s, n, shape, v) for s in seeds for n in noises], 1))

        cp = Path(f"build/ctl{sys.argv[2]}{sys.argv[3]}.npy")
        if not cp.exists():
            np.save(cp, go("none", ""))
            print(np.load(cp)[:, -1].round(3))
        for v in sys.argv[5:]:
            for shape in sys.argv[4].split(","):
                d = np.load(cp) - go(shape, v)
                print(
                    f"{shape:7}",
                    d.mean(0).round(3),
                    f"mean {d.mean():.4f}",
                    (1000 * d[:, -1]).round().astype(int),
                    v,
                    flush=True,
                )
