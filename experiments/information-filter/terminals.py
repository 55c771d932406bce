"""The snapshot's average precision on compromised terminals, with exact sums over four members.

Members use the product's mechanism, weights and own limits. `meshwell backtest` adds the network.

Usage: python terminals.py FILE@EPSILON@LABEL_DELAY_DAYS@SHARE_DELAY_DAYS... -- [NAME=VALUE,...]
"""

import multiprocessing
import sys
from functools import cache
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from surrogate import parse_overrides, set_constants

from meshwell.config.member import DAY_S
from meshwell.importer import ReadOptions
from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.learning.averaging import AllianceSums
from meshwell.learning.contribution import MemberWeighting
from meshwell.learning.limits import MemberLimits, compute_scales
from meshwell.learning.rule import InformationFilter
from meshwell.privacy import WindowMechanism
from meshwell.privacy.gaussian import calibrate_noise_multiplier
from meshwell.testbed.backtest.clock import ReplayClock, create_clock
from meshwell.testbed.backtest.history import HistoryFiles, read_history
from meshwell.testbed.backtest.split import SplitHistory
from meshwell.testbed.evaluation.measures import compute_log_loss, compute_ranking_quality

MEMBER_COUNT = 4


class SeededBytes:
    def __init__(self, rng):
        self._rng = rng

    def fill_bytes(self, output):
        output[:] = np.frombuffer(self._rng.bytes(len(output)), np.uint8)


@cache
def load_history(path, delay_days):
    return read_history(
        HistoryFiles(Path(path), ReadOptions(), label_delay_s=delay_days * DAY_S), 0
    )


def run_terminals(name, overrides):
    """Return the average precision and the log loss of the last fifth."""
    set_constants(overrides)
    path, *options = name.split("@")
    epsilon, delay_days, share_days = map(float, options)
    history, rng = load_history(path, delay_days), np.random.default_rng(0)
    clock = create_clock(history, 432_000, share_days * DAY_S)
    cycle_count, batch = clock.round_count // CYCLE_ROUND_COUNT, history.transactions
    cycle_clock = ReplayClock(clock.start_s, clock.period_s, cycle_count, clock.schedule, 0)
    split = SplitHistory(history, MEMBER_COUNT, rng)
    schedule = split.schedule_sharing(cycle_clock, share_days * DAY_S)
    z, sizes = calibrate_noise_multiplier(epsilon, 1e-9), history.features.field_sizes
    settings = replace(clock.compress_schedule(), base_rate=batch.labels.mean())
    rule = InformationFilter(settings, sizes)
    rates = np.bincount(split.members) / (0.2 * clock.round_count)
    limits = MemberLimits(rates, np.full(MEMBER_COUNT, z))
    rule.set_declared_snr(limits.declared_snr)
    rule.plan_cycle(0)
    sources = [WindowMechanism(sizes, z, SeededBytes(rng)) for _ in rates]
    weightings = [MemberWeighting(sum(sizes), z) for _ in rates]
    offsets = cycle_clock.compute_rounds(batch.event_times).searchsorted(range(cycle_count + 1))
    logits, pending = np.zeros(batch.row_count), None
    for cycle in range(1, cycle_count + 1):
        rows = slice(*offsets[cycle - 1 : cycle + 1])
        logits[rows] = rule.compute_snapshot()[batch.indexes[rows]].sum(1)
        for member, source in enumerate(sources):
            own_rows = schedule.get_rows(cycle - 1, member)
            source.add_rows(rule.planner.weighting, own_rows.indexes, own_rows.labels)
        rule.windows.end_cycle()
        if pending and not rule.end_cycle(*pending):
            for source in sources:
                source.discard_rows()
            rule.windows.reset_windows(slice(None))
            rule.updater.common_errors.reset_windows(slice(None))
        rule.plan_cycle(cycle)
        windows = rule.windows.close_windows(cycle)
        due = windows.select_windows(windows.is_due)
        totals = np.zeros((3, len(windows.indexes)), np.float32)
        for member, (source, weighting) in enumerate(zip(sources, weightings, strict=True)):
            if abs(rule.updater.common_errors.last_excess) > 0.35:
                weighting.reset_reporting()
            sums, noised = np.zeros_like(totals), source.close_windows(due.indexes)
            sums[:, windows.is_due], is_plausible = weighting.compute_sums(
                noised, due, rule.time_scale_cycles, limits.min_weights.item(member)
            )
            if not is_plausible:
                source.discard_rows(slice(1, -1))
            limits.fit_own_sums(sums, compute_scales(windows.snrs), member)
            totals += sums
        floors = limits.compute_min_variances(windows.snrs)
        totals[2] = np.maximum(totals[2], floors)
        pending = windows, AllianceSums(*totals, 1.0, limits.row_snr)
    logits, labels = logits[history.test_start :], batch.labels[history.test_start :].astype(float)
    return compute_ranking_quality(logits, labels)[0], compute_log_loss(logits, labels)


if __name__ == "__main__":
    separator = sys.argv.index("--")
    names, variants = sys.argv[1:separator], sys.argv[separator + 1 :] or [""]
    for name in names:
        load_history(name.split("@")[0], float(name.split("@")[2]))
    jobs = [(name, parse_overrides(variant)) for variant in variants for name in names]
    with multiprocessing.Pool(min(8, len(jobs))) as pool:
        results = np.reshape(pool.starmap(run_terminals, jobs, 1), (len(variants), -1))
    for variant, row in zip(variants, results, strict=True):
        print(f"{variant:40}", row.round(4))
