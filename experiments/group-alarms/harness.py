"""The product's filter, alarms and limits on one shared state, with every member's own sums.

Streams are from ../information-filter/write_streams.py. Members' weights are a compiled copy of
`learning.contribution`. Rows that were not thinned, such as a flood's, are counted exactly, and the
counts of the others are drawn. Sums are exact, or with NETWORK=1 from the product's `Averager`s.

Usage: python harness.py DIRECTORY[@NOISE_MULTIPLIER[@LABEL_DELAY_S]]... -- [NAME=VALUE,...]...
A NAME is a constant of `learning`, or SEED, NETWORK or ATTACK.
"""

import multiprocessing
import sys
from pathlib import Path

import numba
import numpy as np

from meshwell.features import DEFAULT_FEATURE_SPEC
from meshwell.learning import (
    ScheduleSettings,
    alarms,
    averaging,
    constants,
    limits,
    payload,
    planning,
)
from meshwell.learning.averaging import AllianceSums, Averager, list_columns
from meshwell.learning.rule import InformationFilter
from meshwell.privacy import groups
from meshwell.privacy.mechanism import (
    COUNT_GAIN,
    PROBABILITY_CLIP,
    REPORT_GAIN,
    TRANSACTION_SIDE_NORM,
)
from meshwell.testbed.attacks import ATTACKERS

FIELD_SIZES = DEFAULT_FEATURE_SPEC.field_sizes
SIZE = sum(FIELD_SIZES) + 1
EVALUATION_CYCLES = (3, 6, 12, 20, 39, 71, 143, 215, 260, 300, 330, 357, 371, 386, 400, 414, 429)
COLUMN_NAMES = ("indexes", "labels", "weights", "owners")
NORMALS = np.random.default_rng(0).standard_normal(1 << 18).astype(np.float32)
MAX_EXACT_WEIGHT = 1.3


@numba.njit(cache=True, fastmath=True)
def add_rows(indexes, labels, row_weights, owners, table, sums, allocation_sums, grouping):
    row_groups, group_sums, group_share = grouping
    row_indexes = np.zeros(indexes.shape[1], np.uint16)
    for row in range(len(labels)):
        logit = squared_allocation = np.float32(0)
        row_indexes[:], squared_norm = indexes[row], 1.0
        if labels[row] > 1:
            row_indexes[0] = len(table) - 1
        for j in row_indexes:
            logit += table[j, 0]
            squared_allocation += table[j, 1] ** 2
            squared_norm += group_share * (row_groups[j] >= 0)
        probability = 1 / (1 + np.exp(-logit))
        gradient, curvature = probability - labels[row], probability * (1 - probability)
        scale = row_weights[row] / np.sqrt(squared_allocation * squared_norm)
        side = np.sqrt(max(0.0, 1 - gradient**2))
        if labels[row] > 1:
            gain = REPORT_GAIN * min(1.0, PROBABILITY_CLIP / (probability + 1e-20))
            gradient = gain * probability if labels[row] == 2 else -gain
            curvature, side = gain * curvature, TRANSACTION_SIDE_NORM * (labels[row] == 2)
        owner, clip = owners[row], side * np.sqrt(1 - COUNT_GAIN**2)
        for j in row_indexes:
            share = scale * table[j, 1]
            sums[owner, j, 0] += share * gradient
            sums[owner, j, 1] += share * min(curvature * table[j, 2], clip)
            if row_weights[row] < MAX_EXACT_WEIGHT:
                sums[owner, j, 2] += share * side
            else:
                allocation_sums[j, 0] += share * side
                allocation_sums[j, 1] += row_weights[row]
            if row_groups[j] >= 0:
                gain = row_weights[row] * np.sqrt(group_share / squared_norm)
                group_sums[row_groups[j], owner] += gain * gradient


@numba.njit(cache=True)
def count_exact_rows(counts, indexes, row_weights, owners):
    for row in np.flatnonzero(row_weights < MAX_EXACT_WEIGHT):
        for j in indexes[row]:
            counts[j, owners[row]] += row_weights[row]


@numba.njit(cache=True, fastmath=True)
def close_windows(
    windows, sums, allocation_sums, shares, row_counts, counts, z, tuning, noise, floors
):
    indexes, cycle_counts, volumes, units, curvatures = windows
    shrinkage, retention, label_variance = tuning
    member_count, count_variance = len(sums), (z / COUNT_GAIN) ** 2
    values = np.zeros((3, len(indexes), member_count), np.float32)
    for k, j in enumerate(indexes):
        allocation = (
            allocation_sums[j, 0] / allocation_sums[j, 1] if allocation_sums[j, 1] > 1e-9 else 0.4
        )
        allocation_sums[j] *= 0.01
        counts[j, -1] = retention * counts[j, -1] + volumes[k] ** 2 + 1e-20
        gain, normals = volumes[k] / counts[j, -1], noise[0][noise[1][k] :]
        for i in range(member_count):
            mean = shares[j, i] * (row_counts[-1, i] - row_counts[-1 - int(cycle_counts[k]), i])
            gradient = sums[i, j, 0] + z * normals[3 * i + 1]
            count = (
                allocation * mean + np.sqrt(count_variance + allocation**2 * mean) * normals[3 * i]
            )
            count += sums[i, j, 2] + max(abs(gradient) - 3 * z, 0)
            counts[j, i] = retention * counts[j, i] + volumes[k] * count
            estimate = max(counts[j, i] * gain, 1e-6)
            estimate /= 1 + shrinkage * count_variance * volumes[k] * gain / estimate**2
            expected = curvatures[k] * estimate
            weight = expected / (z * z + label_variance * expected)
            weight = max(weight, floors[0][i] * floors[1][k])
            curvature = (sums[i, j, 1] + z * normals[3 * i + 2]) * units[k]
            values[0, k, i], values[1, k, i] = weight * gradient, weight * curvature
            values[2, k, i] = weight**2 * (z * z + label_variance * max(curvature, 0))
            sums[i, j] = 0
    return values


@numba.njit(cache=True, fastmath=True)
def fit_sums(values, scales, deviations, max_squares):
    """A compiled copy of `MemberLimits.fit_own_sums`."""
    for i, sums in enumerate(values):
        total = 0.0
        for k in range(sums.shape[1]):
            a, b = sums[0, k] / scales[0, k], sums[1, k] / scales[1, k]
            c = sums[2, k] / scales[2, k]
            excess = max(abs(a) / deviations[0, i], abs(b) / deviations[1, i])
            factor = 1 / max(excess, np.sqrt(max(c / deviations[2, i], 1)))
            sums[0, k], sums[1, k] = factor * sums[0, k], factor * sums[1, k]
            sums[2, k] *= factor**2
            total += factor**2 * (a * a + 16 * b * b + 16 * (factor * c) ** 2)
        factor = np.float32(min(1, np.sqrt(max_squares[i] * sums.shape[1] / (total + 1e-30))))
        sums *= factor
        sums[2] *= factor


class ExactNetwork:
    """Applies only the limits that members apply to themselves."""

    def __init__(self, member_limits, options):
        self.limits, slots = member_limits, tuple(range(member_limits.member_count))
        self.deviations = member_limits.get_step_limits(0, slots).deviations[0]

    def compute_sums(self, cycle, windows, values, levels):
        scales = limits.compute_scales(windows.snrs)
        fit_sums(values, scales, self.deviations, limits.MEAN_SQUARE_FACTOR * self.limits._shares)
        scores, curvatures, variances = values.sum(0)
        variances = np.maximum(variances, self.limits.compute_min_variances(windows.snrs))
        return AllianceSums(scores, curvatures, variances, 1.0, self.limits.row_snr), levels.mean(0)


class ProductNetwork:
    def __init__(self, member_limits, options):
        count, rng = member_limits.member_count, np.random.default_rng(1)
        self.averagers = [Averager(member_limits, slot, SIZE - 1) for slot in range(count)]
        self.neighbors = np.zeros((count, 6), int)
        for ring in range(3):
            order = rng.permutation(count)
            for side, shift in enumerate((1, -1)):
                self.neighbors[order, 2 * ring + side] = np.roll(order, shift)
        attack = options.get("ATTACK")
        self.attacker = attack and ATTACKERS[attack](3, 0, DEFAULT_FEATURE_SPEC)

    def compute_sums(self, cycle, windows, values, levels):
        columns = list_columns(windows.indexes[:-1], SIZE - 1)
        durations = windows.cycle_counts * (7 / 3_000)
        sent = [
            averager.start_cycle(columns, sums, windows.snrs, durations, own_levels)
            for averager, sums, own_levels in zip(self.averagers, values, levels, strict=True)
        ]
        for step in range(7):
            if self.attacker:
                forged = payload.decode_values(sent[0])
                self.attacker.schedule_round = 7 * cycle + step
                self.attacker.forge_values(forged[:, :-1], columns[:-1])
                sent[0] = payload.encode_values(forged)
            codes = [(columns, data) for data in sent]
            sent = [
                averager.mix_step(step, {slot: codes[slot] for slot in slots})
                for averager, slots in zip(self.averagers, self.neighbors.tolist(), strict=True)
            ]
        results = [(*item.get_sums(), item.get_group_levels()) for item in self.averagers[-7:]]
        *sums, levels = (np.median(items, axis=0) for items in zip(*results, strict=True))
        return AllianceSums(*sums), levels


def trace_floods(stream, index, logits, rule):
    """Print each flood's excess loss, as a share of the pooled model's gain."""
    targets, merchants = stream["holdout_targets"][index], stream["holdout_indexes"][index][:, -1]
    gain = len(targets) * (stream["base_losses"][index] - stream["pooled_losses"][index])
    losses = np.logaddexp(0, logits) - targets * logits
    losses += targets * np.log(targets) + (1 - targets) * np.log1p(-targets)
    for target, count in zip(*np.unique(targets[targets >= 0.1], return_counts=True), strict=True):
        rows = targets == target
        if count > 1 and losses[rows].sum() > 0.002 * gain:
            j = merchants[rows][0]
            print(
                f"cycle {EVALUATION_CYCLES[index]} index {j} rows {count} true {target:.2f}",
                f"predicted {np.mean(1 / (1 + np.exp(-logits[rows]))):.3f}",
                f"weight {rule.state.weights[j]:.1f} window {1 / rule.planner.couplings[j]:.0f}",
                f"loss {losses[rows].sum() / gain:.3f}",
            )


def run_case(stream_name, options):
    """Return the gain shares from rounds 1,800 and 2,500, and windows and alarms per cycle."""
    for module in (alarms, averaging, constants, limits, planning, groups):
        vars(module).update({name: options[name] for name in options.keys() & vars(module).keys()})
    directory, *values = stream_name.split("@")
    z, delay_s = *map(float, values), *(1.49, 0)[len(values) :]
    paths, rng = Path(directory).glob("*.npy"), np.random.default_rng(int(options.get("SEED", 0)))
    stream = {path.stem: np.asarray(np.load(path, mmap_mode="r")) for path in paths}
    rates = stream["declared_rates"]
    frauds = np.flatnonzero(stream["labels"]) if delay_s else np.zeros(0, int)
    delays = delay_s / 1.4 * np.minimum(6, rng.lognormal(0, 1, len(frauds)))
    report_cycles = np.int16(stream["offsets"].searchsorted(frauds, "right") + delays + 0.5)
    settings = ScheduleSettings(0.2, 3_000, float(stream["base_rate"]), delay_s or 1e6)
    rule, group_alarms = InformationFilter(settings, FIELD_SIZES), alarms.GroupAlarms(FIELD_SIZES)
    member_limits = limits.MemberLimits(rates, np.full(len(rates), z))
    network = (ProductNetwork if options.get("NETWORK") else ExactNetwork)(member_limits, options)
    rule.set_declared_snr(member_limits.declared_snr)
    rule.plan_cycle(0)
    sums, allocation_sums = np.zeros((len(rates), SIZE, 3), "f"), np.zeros((SIZE, 2), "f")
    counts, shares = np.zeros((SIZE, len(rates) + 1), "f"), np.zeros((SIZE, len(rates)), "f")
    count_exact_rows(shares, stream["indexes"], stream["weights"], stream["owners"])
    shares[:-1] = np.maximum(stream["shares"] - shares[:-1] / (stream["volumes"][-1] + 1), 0)
    if delay_s:
        shares[[0, -1]] = shares[[-1, 0]]
    group_indexes = groups.assign_groups(FIELD_SIZES)
    group_sums = np.zeros((groups.GROUP_COUNT, len(rates)))
    group_weights = len(rates) * member_limits.prior_weights
    min_weights = member_limits.min_weights
    tuning = constants.COUNT_SHRINKAGE, constants.COUNT_RETENTION, constants.LABEL_VARIANCE
    pending, alarm, losses, window_count = None, None, [], 0
    for cycle in range(1, EVALUATION_CYCLES[-1] + 1):
        rows = slice(*stream["offsets"][cycle - 1 : cycle + 1])
        columns, weighting = [stream[name][rows] for name in COLUMN_NAMES], rule.planner.weighting
        grouping = np.where(weighting.is_grouped, group_indexes, -1), group_sums, groups.GROUP_SHARE
        arguments = np.stack(weighting[:3], axis=1), sums, allocation_sums, grouping
        if delay_s:
            reports = [stream[name][frauds[report_cycles == cycle]] for name in COLUMN_NAMES]
            columns[1], reports[1] = np.full_like(columns[1], 2), np.full_like(reports[1], 3)
            add_rows(*reports, *arguments)
        add_rows(*columns, *arguments)
        rule.windows.end_cycle()
        if pending and not rule.end_cycle(*pending):
            sums[:] = 0
            rule.windows.reset_windows(slice(None))
        rule.plan_cycle(cycle)
        windows = rule.windows.close_windows(cycle, None, alarm)
        due = windows.select_windows(windows.is_due)
        curvatures = due.probabilities * (1 - due.probabilities)
        floors = np.float32(due.is_long | due.is_intercept | (due.weights > 1))
        values = np.zeros((len(rates), 3, len(windows.indexes)), np.float32)
        values[:, :, windows.is_due] = close_windows(
            (due.indexes, due.cycle_counts, due.allocation_sums, due.curvature_units, curvatures),
            *(sums, allocation_sums, shares, stream["volumes"][: cycle + 1], counts, z, tuning),
            (NORMALS, rng.integers(len(NORMALS) - 4_000, size=len(due.indexes))),
            (min_weights, floors),
        ).transpose(2, 0, 1)
        batch, levels = group_alarms.start_batch(cycle, rule.time_scale_cycles)
        gradients = group_sums[batch] + z * rng.standard_normal((len(batch), len(rates)))
        gradients = gradients if len(batch) else np.zeros((len(levels), len(rates)))
        group_sums[batch] = 0
        levels = np.float32(levels - (gradients * group_weights).T)
        totals, levels = network.compute_sums(cycle, windows, values, levels)
        pending = windows, totals
        group_alarms.end_batch(levels, rule.planner.weighting.is_grouped)
        alarm = group_alarms.take_alarm()
        window_count += len(windows.indexes)
        if cycle in EVALUATION_CYCLES:
            index = EVALUATION_CYCLES.index(cycle)
            logits = rule.compute_snapshot()[stream["holdout_indexes"][index]].sum(1, dtype=float)
            targets = stream["holdout_targets"][index]
            if options.get("TRACE") and cycle >= 357:
                trace_floods(stream, index, logits, rule)
            losses.append((np.logaddexp(0, logits) - targets * logits).mean())
    gains, pooled = stream["base_losses"] - losses, stream["base_losses"] - stream["pooled_losses"]
    gain_shares = [gains[start:].sum() / pooled[start:].sum() for start in (8, 11)]
    return *gain_shares, window_count / cycle, group_alarms.alarm_count / cycle


def parse_options(text):
    items = (item.split("=") for item in text.split(",") if item)
    return {name: value if name == "ATTACK" else float(value) for name, value in items}


if __name__ == "__main__":
    separator = sys.argv.index("--")
    names = sys.argv[1:separator]
    np.set_printoptions(suppress=True, precision=3, linewidth=250, floatmode="fixed")
    with multiprocessing.Pool(7, maxtasksperchild=1) as pool:
        results = [
            (
                variant,
                [pool.apply_async(run_case, (name, parse_options(variant))) for name in names],
            )
            for variant in sys.argv[separator + 1 :]
        ]
        for variant, jobs in results:
            early, late, window_counts, alarm_counts = np.transpose([job.get() for job in jobs])
            print(
                f"{variant:44} {late} mean {late.mean():.4f} from 1,800: {early.mean():.4f}",
                f"windows {window_counts.mean():.0f} alarms {alarm_counts.mean():.2f}",
                flush=True,
            )
