"""Variants of the limits against the simulated attacks: 600 members in under a minute.

It extends ../information-filter/surrogate.py, which must be on PYTHONPATH, with a compiled copy of
the averaging. All members share one state, which gets the median of seven members' sums.

Usage: python compare_limits.py STREAM_DIRECTORY... -- ATTACK:COUNT... -- [NAME=VALUE,...]...
"""

import itertools
import multiprocessing
import sys
from types import SimpleNamespace

import numba
import numpy as np
from surrogate import (
    EVALUATION_CYCLES,
    FIELD_SIZES,
    NORMALS,
    add_rows,
    load_stream,
    parse_overrides,
)

from meshwell.features import DEFAULT_FEATURE_SPEC
from meshwell.learning import ScheduleSettings, constants
from meshwell.learning.averaging import AllianceSums, list_columns
from meshwell.learning.contribution import MIN_NOISE_VARIANCE
from meshwell.learning.rule import InformationFilter
from meshwell.privacy import COUNT_GAIN
from meshwell.testbed.attacks import ATTACKERS, get_target_index

NOISE_MULTIPLIER, PROBE_COUNT = 1.49, 8
STEP_REACHES = np.array([1.0, 0.25, 0.07, 0.03, 0.015, 0.01, 0.01])
STEP_VARIANCES = np.array([1.0, 0.17, 0.04, 0.01, 0.003, 0.001, 0.001])
# The first limits of the information filter.
DEFAULTS = {
    **{"share": 25, "score": 3, "information": 1, "square": 2, "range": 4, "median": 2},
    **{"min_scale": 0.5, "min_variance": 0.03, "probe": 2, "probe_range": 4, "reach": 1},
    **{"side_weight": 4, "topology": 0, "side_scale": 0.5, "variance_floor": -1e9},
    **{
        "flow": 1e9,
        "flow_square": 1e9,
        "cycle_square": 1e9,
        "flow_median": 0,
        "memory": 215,
        "relayed": 1 / 30,
    },
    **{"important": 1, "taper": 1e9, "power": 1, "min_flow": 2.5},
}


@numba.njit(cache=True, fastmath=True)
def close_windows(windows, sums, budget_sums, shares, row_counts, counts, member_constants, noise):
    indexes, cycle_counts, volumes, units, curvatures = windows
    shrinkage, retention, label_variance = member_constants
    z = NOISE_MULTIPLIER
    member_count, count_variance = len(sums), (z / COUNT_GAIN) ** 2
    values = np.zeros((member_count, 3, len(indexes)), np.float32)
    for k, j in enumerate(indexes):
        budget = budget_sums[j, 0] / budget_sums[j, 1] if budget_sums[j, 1] > 1e-9 else 0.6
        budget_sums[j] *= 0.01
        counts[j, -1] = retention * counts[j, -1] + volumes[k] ** 2 + 1e-20
        gain, normals = volumes[k] / counts[j, -1], noise[0][noise[1][k] :]
        for i in range(member_count):
            mean = shares[j, i] * (row_counts[-1, i] - row_counts[-1 - int(cycle_counts[k]), i])
            count = budget * mean + np.sqrt(count_variance + budget**2 * mean) * normals[3 * i]
            counts[j, i] = retention * counts[j, i] + volumes[k] * count
            estimate = max(counts[j, i] * gain, 1e-6)
            estimate /= 1 + shrinkage * count_variance * volumes[k] * gain / estimate**2
            expected = curvatures[k] * estimate
            weight = expected / (z * z + MIN_NOISE_VARIANCE + label_variance * expected)
            curvature = (sums[i, j, 1] + z * normals[3 * i + 2]) * units[k]
            values[i, 0, k] = weight * (sums[i, j, 0] + z * normals[3 * i + 1])
            values[i, 1, k] = weight * curvature
            values[i, 2, k] = weight**2 * (z * z + label_variance * max(curvature, 0))
            sums[i, j, 0] = sums[i, j, 1] = 0
    return values


@numba.njit(cache=True, fastmath=True)
def limit_flows(sums, differences, flows, weights, shares, peaks, factors):
    """`flows` is (link, long or of this cycle, column)."""
    terms = np.zeros((2, 3, 6), np.float32)
    for link in range(6):
        difference, flow, root = differences[link], flows[link, 0], np.sqrt(shares[link])
        for k in range(len(sums)):
            peak, zero = root * peaks[k], np.float32(0)
            difference[k] = max(
                min(zero, -peak - flow[k]), min(max(zero, peak - flow[k]), difference[k])
            )
        for kind in range(2):
            flow, weight = flows[link, kind], weights[kind]
            a = b = c = np.float32(0)
            for k in range(len(sums)):
                a += weight[k] * difference[k] * difference[k]
                b += weight[k] * difference[k] * flow[k]
                c += weight[k] * flow[k] * flow[k]
            terms[kind, 0, link], terms[kind, 1, link], terms[kind, 2, link] = a + 1e-20, b, c
    admitted = np.ones(6, np.float32)
    for kind in range(2):
        squares, products, olds = terms[kind, 0], terms[kind, 1], terms[kind, 2]
        limits = factors[kind] * shares + factors[2] * np.sort(squares + 2 * products + olds)[3]
        for link in range(6):
            room = max(0, limits[link] - olds[link])
            root = np.sqrt(products[link] ** 2 + squares[link] * room)
            admitted[link] = min(admitted[link], (root - products[link]) / squares[link])
    for link in range(6):
        difference, first, second, factor = (
            differences[link],
            flows[link, 0],
            flows[link, 1],
            admitted[link],
        )
        for k in range(len(sums)):
            first[k] += factor * difference[k]
            second[k] += factor * difference[k]
            sums[k] += factor * difference[k] * np.float32(1 / 6)


@numba.njit(cache=True, fastmath=True)
def mix_step(
    sent,
    own,
    neighbors,
    limits,
    ranges,
    square_limits,
    square_weights,
    median_factor,
    flows,
    flow_weights,
    link_shares,
    peaks,
    flow_factors,
    tapers,
):
    """Values are (member, channel, column), in scales. Return the mixed and limited ones."""
    size = own.shape[2]
    mixed, limited = np.empty_like(own), np.empty_like(own)
    deviations, ordered = np.empty((7, 3, size), np.float32), np.empty((7, size), np.float32)
    own_row, differences = np.empty(size, np.float32), np.empty((6, size), np.float32)
    for i in range(len(own)):
        squares = np.zeros(7, np.float32)
        for channel in range(3):
            for source in range(7):
                row = sent[neighbors[i, source], channel] if source else own[i, channel]
                for k in range(size):
                    ordered[source, k] = deviations[source, channel, k] = row[k]
            for end in range(1, 7):
                for source in range(end, 0, -1):
                    low, high = ordered[source - 1], ordered[source]
                    for k in range(size):
                        low[k], high[k] = min(low[k], high[k]), max(low[k], high[k])
            medians, low, high = ordered[3], ordered[2], ordered[4]
            for k in range(size):
                mixed[i, channel, k] = limited[i, channel, k] = medians[k]
            for source in range(7):
                row, square = deviations[source, channel], np.float32(0)
                base = limits[neighbors[i, source], channel]
                for k in range(size):
                    limit = tapers[k] * (base + ranges * (high[k] - low[k]))
                    row[k] = max(-limit, min(limit, row[k] - medians[k]))
                    square += row[k] * row[k]
                squares[source] += square * square_weights[channel] / size
        margin = median_factor * np.sort(squares)[3]
        for source in range(7):
            limit = square_limits[neighbors[i, source]] + margin
            factor = np.sqrt(limit / max(limit, squares[source]))
            factor = np.float32(factor)
            target, weight = (mixed, factor / np.float32(6)) if source else (limited, factor)
            for channel in range(3):
                row, sums = deviations[source, channel], target[i, channel]
                if channel or not source or not square_weights[0]:
                    for k in range(size):
                        sums[k] += weight * row[k]
                else:
                    for k in range(size):
                        differences[source - 1, k] = factor * row[k] - own_row[k]
            if not source:
                own_row[:] = factor * deviations[0, 0]
        if square_weights[0]:
            mixed[i, 0] += own_row
            limit_flows(
                mixed[i, 0],
                differences,
                flows[i],
                flow_weights,
                link_shares[i],
                peaks,
                flow_factors,
            )
    return mixed, limited


class Network:
    def __init__(self, rates, options, case):
        self.options, count, rng = options, len(rates), np.random.default_rng(1)
        self.neighbors = np.tile(np.arange(count)[:, None], 7)
        for ring in range(3):
            order = rng.permutation(count)
            for side, shift in enumerate((1, -1)):
                self.neighbors[order, 1 + 2 * ring + side] = np.roll(order, shift)
        rates = np.minimum(rates, 100 * np.median(rates))
        self._set_limits(np.maximum(rates**2 / (rates @ rates), 1 / count))
        bits = rng.integers(0, 2, (count, 3, PROBE_COUNT))
        self.probes = np.float32(2 * (bits - bits.mean(0)))
        name, _, attacker_count = case.partition(":")
        self.attacker_count = int(attacker_count or 0)
        self.attacker = attacker_count and ATTACKERS[name](3, 0, DEFAULT_FEATURE_SPEC)

    def _set_limits(self, own_shares):
        options, count, shares = self.options, len(own_shares), own_shares
        self.limits, self.square_limits = [], []
        self.link_shares = shares[self.neighbors[:, 1:]] + options.relayed * shares.max()
        self.flows = np.zeros((sum(FIELD_SIZES) + 1, count, 6), np.float32)
        self.flow_variances = np.zeros(len(self.flows), np.float32)
        for step, reach in enumerate(STEP_REACHES):
            squares = shares
            if step:
                reach *= options.reach
                largest = shares[self.neighbors[:, 1:]].max(1)
                shares = largest if options.topology else np.full(count, shares.max())
                squares = STEP_VARIANCES[step] / count + reach**2 / 2 * shares
            largest = np.minimum(options.share * shares, 4)
            information = options.information * largest
            limits = reach * np.stack([options.score * largest**0.5, information, information], 1)
            self.limits.append(np.float32(limits))
            self.square_limits.append(np.float32(options.square * squares))

    def compute_sums(self, cycle, windows, values, variances):
        options, count = self.options, len(values)
        amplitudes = np.clip(windows.amplitudes, options.min_scale, 30)
        side_scales = amplitudes * np.maximum(amplitudes, options.side_scale)
        scales = np.stack([amplitudes, side_scales, side_scales])
        retentions = np.exp(-windows.cycle_counts * windows.is_due / options.memory)
        sums = self.flow_variances[windows.indexes] * retentions**2 + amplitudes**2 * windows.is_due
        self.flow_variances[windows.indexes] = sums
        flows = np.zeros((count, 6, 2, len(sums)), np.float32)
        flows[:, :, 0] = self.flows[windows.indexes].transpose(1, 2, 0) * (retentions / amplitudes)
        flow_scales = np.maximum(np.sqrt(sums) / amplitudes, 1)
        importances = np.minimum(windows.amplitudes, options.important) ** 2 * windows.is_due + 1e-9
        flow_weights = np.float32([importances / flow_scales**2, importances] / importances.sum())
        flow_factors = np.float32([options.flow_square, options.cycle_square, options.flow_median])
        tapers = np.float32((1 + (amplitudes / options.taper) ** 2) ** (-options.power / 2))
        peaks = np.float32(np.maximum(options.flow * tapers, options.min_flow) * flow_scales)
        weights = np.float32([1, options.side_weight**2, options.side_weight**2])
        values = self._fit_values(np.float32(values / scales), weights)
        columns = list_columns(windows.indexes[:-1], windows.indexes[-1])
        parts, earlier = [self.probes, values], None
        for step in range(7):
            sent = self._forge_values(parts, columns, 7 * cycle + step)
            probe_limits = np.full_like(self.limits[0], options.probe * STEP_VARIANCES[step] ** 0.5)
            results = [
                mix_step(
                    *(sent[index], parts[index], self.neighbors, limits, np.float32(ranges)),
                    *(self.square_limits[step], weights * index, float(options.median)),
                    *(
                        flows,
                        flow_weights,
                        np.float32(self.link_shares),
                        peaks,
                        flow_factors,
                        tapers if index else np.ones(8, "f"),
                    ),
                )
                for index, (limits, ranges) in enumerate(
                    [(probe_limits, options.probe_range), (self.limits[step], options.range)]
                )
            ]
            parts = [mixed for mixed, _ in results]
            if earlier:
                parts = [new + 0.2 * (new - old) for new, old in zip(parts, earlier, strict=True)]
            earlier = [limited for _, limited in results]
        self.flows[windows.indexes] = (flows[:, :, 0] * amplitudes).transpose(2, 0, 1)
        inflation = 1 + count * float(np.median(np.square(parts[0]).mean((1, 2))))
        totals = np.median(parts[1][-7:], axis=0) * scales * count
        totals[2] = np.maximum(totals[2], options.min_variance * scales[2])
        return AllianceSums(*np.float32(totals), inflation)

    def _fit_values(self, values, weights):
        score, curvature, variance = (np.abs(values) / self.limits[0][:, :, None]).swapaxes(0, 1)
        factors = 1 / np.maximum(np.maximum(score, curvature), np.sqrt(np.maximum(variance, 1)))
        values *= np.stack([factors, factors, factors**2], 1)
        squares = np.square(values).mean(2) @ weights
        factors = np.sqrt(self.square_limits[0] / np.maximum(squares, self.square_limits[0]))
        return values * np.stack([factors, factors, factors**2], 1)[:, :, None]

    def _forge_values(self, parts, columns, schedule_round):
        if not self.attacker_count:
            return parts
        probes, values = (part.copy() for part in parts)
        self.attacker.schedule_round = schedule_round
        for slot in range(self.attacker_count):
            forged = np.hstack([probes[slot], values[slot]])
            self.attacker.forge_values(forged[:, :-1], columns[:-1])
            probes[slot], values[slot] = np.hsplit(forged, [PROBE_COUNT])
            values[slot, 2] = np.maximum(values[slot, 2], self.options.variance_floor)
        return probes, values


def run_case(directory, case, overrides):
    """Return the gain share from round 2,500, and the target's final weight."""
    stream, rng = load_stream(directory), np.random.default_rng(int(overrides.get("seed", 0)))
    rates, size = stream["declared_rates"], sum(FIELD_SIZES) + 1
    network = Network(rates, SimpleNamespace(**DEFAULTS | overrides), case)
    rule = InformationFilter(ScheduleSettings(0.2, 3_000, float(stream["base_rate"])), FIELD_SIZES)
    rule.set_declared_amplitude(np.linalg.norm(rates) / NOISE_MULTIPLIER)
    rule.plan_cycle(0)
    sums, budget_sums = np.zeros((len(rates), size, 2), "f"), np.zeros((size, 2), "f")
    counts = np.zeros((size, len(rates) + 1), np.float32)
    shares = np.vstack([stream["shares"], np.zeros(len(rates), np.float32)])
    tuning = constants.COUNT_SHRINKAGE, constants.COUNT_RETENTION, constants.LABEL_VARIANCE
    pending, losses = None, []
    for cycle in range(1, EVALUATION_CYCLES[-1] + 1):
        rows = slice(*stream["offsets"][cycle - 1 : cycle + 1])
        columns = [stream[name][rows] for name in ("indexes", "labels", "weights", "owners")]
        add_rows(*columns, np.stack(rule.planner.weighting, axis=1), sums, budget_sums)
        rule.planner.end_cycle()
        if pending and not rule.end_cycle(*pending):
            sums[:] = 0
            rule.planner.reset_windows()
        rule.plan_cycle(cycle)
        windows = rule.planner.close_windows(cycle)
        due = windows.select_windows(windows.is_due)
        curvatures = due.probabilities * (1 - due.probabilities)
        values = np.zeros((len(rates), 3, len(windows.indexes)), np.float32)
        values[:, :, windows.is_due] = close_windows(
            (due.indexes, due.cycle_counts, due.budget_sums, due.curvature_units, curvatures),
            *(sums, budget_sums, shares, stream["volumes"][: cycle + 1], counts, tuning),
            (NORMALS, rng.integers(len(NORMALS) - 2_000, size=len(due.indexes))),
        )
        variances = np.exp(rule.state.log_variances[windows.indexes])
        pending = windows, network.compute_sums(cycle, windows, values, variances)
        if cycle in EVALUATION_CYCLES[-6:]:
            index = EVALUATION_CYCLES.index(cycle)
            logits = rule.compute_snapshot()[stream["holdout_indexes"][index]].sum(1, dtype=float)
            losses.append(
                np.mean(np.logaddexp(0, logits) - stream["holdout_targets"][index] * logits)
            )
    base_loss, pooled_loss = (stream[name][-6:].sum() for name in ("base_losses", "pooled_losses"))
    target_weight = rule.state.weights[get_target_index(DEFAULT_FEATURE_SPEC)]
    return (base_loss - sum(losses)) / (base_loss - pooled_loss), target_weight


def print_case(job):
    variant, directory, case = job
    gain_share, weight = run_case(directory, case, parse_overrides(variant))
    print(
        f"{variant} {directory.rpartition('/')[2]} {case} {gain_share:.4f} {weight:.2f}", flush=True
    )


def run_cases():
    directories, cases, variants = (part.split() for part in " ".join(sys.argv[1:]).split(" --"))
    with multiprocessing.Pool(6, maxtasksperchild=1) as pool:
        pool.map(print_case, itertools.product(variants or [""], directories, cases), 1)


if __name__ == "__main__":
    run_cases()
