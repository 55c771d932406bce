"""The product's filter on exact sums over all members: a run takes seconds, not minutes.

Members' weights are a compiled copy of `learning.contribution`, without its limits. A member's
count is drawn around its expected value, because the cached rows are thinned.

Usage: python surrogate.py DIRECTORY[@NOISE_MULTIPLIER[@LABEL_DELAY_S]]... -- [NAME=VALUE,...]
"""

import multiprocessing
import sys
from functools import cache
from pathlib import Path

import numba
import numpy as np

from meshwell.features import DEFAULT_FEATURE_SPEC
from meshwell.learning import ScheduleSettings, constants
from meshwell.learning.averaging import AllianceSums
from meshwell.learning.limits import MemberLimits
from meshwell.learning.rule import InformationFilter
from meshwell.privacy.mechanism import (
    COUNT_GAIN,
    PROBABILITY_CLIP,
    REPORT_GAIN,
    TRANSACTION_SIDE_NORM,
)

FIELD_SIZES = tuple(DEFAULT_FEATURE_SPEC.field_sizes)
EVALUATION_CYCLES = (3, 6, 12, 20, 39, 71, 143, 215, 260, 300, 330, 357, 371, 386, 400, 414, 429)
COLUMN_NAMES = ("indexes", "labels", "weights", "owners")
NORMALS = np.random.default_rng(0).standard_normal(1 << 18).astype(np.float32)
DEFAULTS = {name: value for name, value in vars(constants).items() if name.isupper()}


@numba.njit(cache=True, fastmath=True)
def add_rows(indexes, labels, row_weights, owners, table, sums, allocation_sums):
    row_indexes = np.zeros(len(FIELD_SIZES), np.uint16)
    for row in range(len(labels)):
        logit = squared_allocation = np.float32(0)
        row_indexes[:] = indexes[row]
        if labels[row] > 1:
            row_indexes[0] = len(table) - 1
        for j in row_indexes:
            logit += table[j, 0]
            squared_allocation += table[j, 1] ** 2
        probability = 1 / (1 + np.exp(-logit))
        gradient = np.float32(probability - labels[row])
        curvature = np.float32(probability * (1 - probability))
        scale = np.float32(row_weights[row] / np.sqrt(squared_allocation))
        side = np.float32(np.sqrt(max(0.0, (1 - gradient**2) * (1 - COUNT_GAIN**2))))
        if labels[row] > 1:
            gain = REPORT_GAIN * min(1.0, PROBABILITY_CLIP / (probability + 1e-20))
            gradient = np.float32(gain * probability if labels[row] == 2 else -gain)
            curvature = np.float32(gain * curvature * (labels[row] == 2))
            side = np.float32(TRANSACTION_SIDE_NORM * np.sqrt(1 - COUNT_GAIN**2))
        member_sums = sums[owners[row]]
        for j in row_indexes:
            share = scale * table[j, 1]
            member_sums[j, 0] += share * gradient
            member_sums[j, 1] += share * min(curvature * table[j, 2], side)
            allocation_sums[j, 0] += share
            allocation_sums[j, 1] += row_weights[row]


@numba.njit(cache=True, fastmath=True)
def close_windows(
    windows, sums, allocation_sums, shares, row_counts, counts, z, member_constants, noise
):
    indexes, cycle_counts, volumes, units, curvatures = windows
    shrinkage, retention, label_variance, count_gain = member_constants
    member_count, count_variance = len(sums), (z / count_gain) ** 2
    totals = np.zeros((3, len(indexes)), np.float32)
    for k, j in enumerate(indexes):
        allocation = (
            allocation_sums[j, 0] / allocation_sums[j, 1] if allocation_sums[j, 1] > 1e-9 else 0.6
        )
        allocation_sums[j] *= 0.01
        counts[j, -1] = retention * counts[j, -1] + volumes[k] ** 2 + 1e-20
        gain, normals = volumes[k] / counts[j, -1], noise[0][noise[1][k] :]
        score = curvature = variance = squared_weight = 0.0
        for i in range(member_count):
            mean = shares[j, i] * (row_counts[-1, i] - row_counts[-1 - int(cycle_counts[k]), i])
            count = (
                allocation * mean + np.sqrt(count_variance + allocation**2 * mean) * normals[i + 2]
            )
            counts[j, i] = retention * counts[j, i] + volumes[k] * count
            estimate = max(counts[j, i] * gain, 1e-6)
            estimate /= 1 + shrinkage * count_variance * volumes[k] * gain / estimate**2
            expected = curvatures[k] * estimate
            weight = expected / (z * z + label_variance * expected)
            score += weight * sums[i, j, 0]
            curvature += weight * sums[i, j, 1]
            squared_weight += weight**2
            variance += weight**2 * (z * z + label_variance * sums[i, j, 1] * units[k])
            sums[i, j, 0] = sums[i, j, 1] = 0
        deviation = z * np.sqrt(squared_weight)
        totals[0, k] = score + deviation * normals[0]
        totals[1, k] = (curvature + deviation * normals[1]) * units[k]
        totals[2, k] = variance
    return totals


@cache
def load_stream(directory):
    paths = Path(directory).glob("*.npy")
    return {path.stem: np.asarray(np.load(path, mmap_mode="r")) for path in paths}


def set_constants(overrides):
    """The name of a pair's exponent is the pair's name followed by a caret."""
    for name, value in DEFAULTS.items():
        if isinstance(value, tuple):
            value = overrides.get(name, value[0]), overrides.get(f"{name}^", value[1])
        else:
            value = overrides.get(name, value)
        setattr(constants, name, value)


def run_surrogate(stream_name, overrides, seed=0, on_evaluation=None):
    """Return gain shares (lowest; rounds 273; 1,000; from 1,800; from 2,500), and windows/cycle."""
    set_constants(overrides)
    directory, *options = stream_name.split("@")
    z, delay_s = *map(float, options), *(1.49, 0)[len(options) :]
    stream, rng = load_stream(directory), np.random.default_rng(seed)
    frauds = np.flatnonzero(stream["labels"]) if delay_s else np.zeros(0, int)
    delays = delay_s / 1.4 * np.minimum(6, rng.lognormal(0, 1, len(frauds)))
    report_cycles = np.int16(stream["offsets"].searchsorted(frauds, "right") + delays + 0.5)
    settings = ScheduleSettings(0.2, 3_000, float(stream["base_rate"]), delay_s or 1e6)
    rule = InformationFilter(settings, FIELD_SIZES)
    limits = MemberLimits(stream["declared_rates"], np.full(len(stream["declared_rates"]), z))
    rule.set_declared_snr(limits.declared_snr)
    rule.plan_cycle(0)
    member_count, size = len(stream["declared_rates"]), sum(FIELD_SIZES) + 1
    sums, allocation_sums = (
        np.zeros((member_count, size, 2), np.float32),
        np.zeros((size, 2), np.float32),
    )
    counts = np.zeros((size, member_count + 1), np.float32)
    shares = np.vstack([stream["shares"], np.zeros(member_count, np.float32)])
    if delay_s:
        shares[[0, -1]] = shares[[-1, 0]]
    member_constants = (
        constants.COUNT_SHRINKAGE,
        min(1.0, constants.COUNT_RETENTION),
        constants.LABEL_VARIANCE,
        COUNT_GAIN * (TRANSACTION_SIDE_NORM if delay_s else 1),
    )
    pending, losses, window_count = None, [], 0
    for cycle in range(1, EVALUATION_CYCLES[-1] + 1):
        rows = slice(*stream["offsets"][cycle - 1 : cycle + 1])
        columns = [stream[name][rows] for name in COLUMN_NAMES]
        table = np.stack(rule.planner.weighting[:3], axis=1)
        if delay_s:
            reports = [stream[name][frauds[report_cycles == cycle]] for name in COLUMN_NAMES]
            columns[1], reports[1] = np.full_like(columns[1], 2), np.full_like(reports[1], 3)
            add_rows(*reports, table, sums, allocation_sums)
        add_rows(*columns, table, sums, allocation_sums)
        rule.windows.end_cycle()
        if pending and not rule.end_cycle(*pending):
            sums[:] = 0
            rule.windows.reset_windows(slice(None))
        rule.plan_cycle(cycle)
        windows = rule.windows.close_windows(cycle)
        due = windows.select_windows(windows.is_due)
        curvatures = due.probabilities * (1 - due.probabilities)
        arrays = due.indexes, due.cycle_counts, due.allocation_sums, due.curvature_units, curvatures
        starts = rng.integers(len(NORMALS) - 2_000, size=len(due.indexes))
        totals = np.zeros((3, len(windows.indexes)), np.float32)
        totals[:, windows.is_due] = close_windows(
            arrays,
            sums,
            allocation_sums,
            shares,
            stream["volumes"][: cycle + 1],
            counts,
            z,
            member_constants,
            (NORMALS, starts),
        )
        totals[2] = np.maximum(totals[2], limits.compute_min_variances(windows.snrs))
        pending = windows, AllianceSums(*totals, 1.0, limits.row_snr)
        window_count += len(windows.indexes)
        if cycle in EVALUATION_CYCLES:
            index = EVALUATION_CYCLES.index(cycle)
            logits = rule.compute_snapshot()[stream["holdout_indexes"][index]].sum(1, dtype=float)
            if on_evaluation:
                on_evaluation(rule, stream, index)
            losses.append(
                (np.logaddexp(0, logits) - stream["holdout_targets"][index] * logits).mean()
            )
    gains, pooled = stream["base_losses"] - losses, stream["base_losses"] - stream["pooled_losses"]
    shares = [
        gains[part].sum() / pooled[part].sum() for part in (4, 6, slice(8, None), slice(11, None))
    ]
    return np.array(
        [(gains / np.maximum(pooled, pooled[-1] / 3)).min(), *shares, window_count / cycle]
    )


def parse_overrides(text):
    return {
        name: float(value)
        for name, _, value in (item.partition("=") for item in text.split(","))
        if name
    }


if __name__ == "__main__":
    separator = sys.argv.index("--")
    names, variants = sys.argv[1:separator], ["", *sys.argv[separator + 1 :]]
    jobs = [(name, parse_overrides(variant)) for variant in variants for name in names]
    with multiprocessing.Pool(min(8, multiprocessing.cpu_count())) as pool:
        results = np.reshape(pool.starmap(run_surrogate, jobs, 1), (len(variants), len(names), -1))
    np.set_printoptions(suppress=True, precision=3, linewidth=250)
    for variant, rows in zip(variants, results, strict=True):
        print(
            f"{variant:32}",
            rows[:, 4],
            "early",
            rows[0, 1].round(3),
            "lowest",
            rows[:, 0].round(2),
            int(rows[0, 5]),
        )
