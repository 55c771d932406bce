"""native/_averaging.c and _states.c in NumPy. `mix_step` searches for each factor on a grid."""

import numpy as np

from meshwell.learning import limits, link_mutes
from meshwell.learning.payload import CODE_UNIT, CODES_PER_NEPER, decode_values

CANDIDATE_FACTORS = np.linspace(0, 1, 1_001)


def encode_values(values):
    codes = np.arcsinh(values / CODE_UNIT) * CODES_PER_NEPER + 128.5
    return bytes(codes.clip(0, 255).astype(np.uint8))


def compute_correlations(flows, sums, snrs):
    """`flows` is (link, channel, window), in units of each link's nominal deviation."""
    scores, curvatures, variances = sums
    results, max_result = scores / np.sqrt(variances), link_mutes.MAX_RESULT_DEVIATIONS
    weights = [np.minimum(snrs, max_snr) ** 2 for max_snr in link_mutes.MAX_SNRS]
    weights.append(abs(results) > link_mutes.MIN_OUTLIER_DEVIATIONS)
    directions = np.array(weights) * results.clip(-max_result, max_result)
    directions /= np.linalg.norm(directions, axis=1, keepdims=True) + 1e-9
    shares = flows[:, 2] / variances
    shares += (flows[:, 1] - shares * curvatures) / np.maximum(curvatures, variances)
    influences = flows[:, 0] / np.sqrt(variances) - shares * results
    mean_squares = np.square(influences) @ np.square(directions.T)
    return influences @ directions.T / np.sqrt(np.maximum(mean_squares, 1))


def start_flows(history, indexes, scales, snrs, durations, energy_weights):
    """Return the links' long flows, the energy weights and the peaks, at `indexes`."""
    retentions = np.exp(-durations / limits.LONG_FLOW_TIME_SCALES)
    variances = np.square(scales[[0, 1, 2, 0]])
    history[indexes, 0] = variances[-1] = variances[-1] + history[indexes, 0] * retentions**2
    peaks = np.sqrt(variances[-1]) * (snrs / limits.MIN_SCALE).clip(limits.MIN_PEAK_SHARE, 1)
    return history[indexes, 1:].T * retentions, energy_weights / variances, peaks


def decode_sources(sources, probe_count):
    values = np.array(
        [decode_values(data) @ np.equal.outer(columns, sources[0][0]) for columns, data in sources]
    )
    values[:, 2, probe_count:] = values[:, 2, probe_count:].clip(0)
    return values


def limit_deviations(values, scales, level_start, probe_count, step_limits):
    """Return the medians and the deviations."""
    ordered, trimmed_count = np.sort(values, axis=0), len(values) // 3
    ranges = step_limits.range_factor * (ordered[~trimmed_count] - ordered[trimmed_count])
    value_limits, probe_limits = step_limits.deviations.swapaxes(1, 2)[..., None] * scales
    bounds = np.where(np.arange(scales.shape[1]) < probe_count, probe_limits, value_limits + ranges)
    medians = np.median(values, axis=0)
    deviations = (values - medians).clip(-bounds, bounds)
    levels = deviations[:, :, level_start:probe_count]
    energies = np.square(levels.clip(max=0)).mean((1, 2))
    levels /= np.sqrt(np.maximum(energies / step_limits.level_energies, 1))[:, None, None]
    return medians, deviations


def admit_differences(deviations, arguments, median_factor):
    """Return the differences, the factors and the new flows, by link."""
    differences, to_median = np.float64(deviations[1:] - deviations[0]), -deviations[0, 0]
    flows = arguments.flows[list(arguments.rows)]
    peaks = np.outer(arguments.peak_factors, arguments.peaks)
    differences[:, 0] = differences[:, 0].clip(
        np.minimum(-peaks - flows[:, -1], np.minimum(to_median, 0)),
        np.maximum(peaks - flows[:, -1], np.maximum(to_median, 0)),
    )
    changes = differences[:, [0, 1, 2, 0]]
    candidates = flows + np.multiply.outer(CANDIDATE_FACTORS, changes)
    energies = (arguments.energy_weights * candidates**2).sum(-1)  # (candidate, link, flow)
    excesses = (candidates[:, :, 2] - candidates[:, :, 1]).clip(0)
    roots = np.sqrt(excesses**2 @ arguments.energy_weights[1])
    chords = roots[0] + np.outer(CANDIDATE_FACTORS, roots[-1] - roots[0])
    assert (roots <= chords + 1e-9).all()
    energies = np.dstack([energies, chords**2])
    medians = np.sort(energies[-1], axis=0)[len(differences) // 2]
    max_energies = np.maximum(arguments.energy_limits.T + median_factor * medians, energies[0])
    factors = (CANDIDATE_FACTORS[:, None] * (energies <= max_energies).all(-1)).max(0)
    return differences, factors, flows + factors[:, None, None] * changes


def mix_step(
    earlier, scales, sources, level_start, probe_count, degree, momentum, step_limits, arguments
):
    """Return the mixed values, the learner's own limited values, and the links' new flows."""
    values = decode_sources(sources, probe_count)
    medians, deviations = limit_deviations(values, scales, level_start, probe_count, step_limits)
    differences, factors, flows = admit_differences(
        deviations, arguments, step_limits.median_energy_factor
    )
    own = medians + deviations[0]
    mixed = own + np.tensordot(factors, differences, 1) / degree
    return mixed + momentum * (mixed - earlier), own, flows


def merge_parts(table, parts, quorum, vote_count, trimmed_count, codes_per_unit, lows, highs):
    """Return the merged table, and the changes of its first row."""
    counts = np.bincount(np.concatenate([columns for columns, _ in parts]))
    columns, last = np.flatnonzero(counts >= quorum), table.shape[1] - 1
    own_codes = np.rint(table[:, columns] * codes_per_unit).clip(-32_767, 32_767)
    means = compute_trimmed_means(own_codes, columns, parts, vote_count, trimmed_count)
    kinds = np.isin(columns, [0, last - 2]) + 2 * (columns >= last - 1)
    changes = (np.rint(means.clip(lows[:, kinds], highs[:, kinds])) - own_codes) / codes_per_unit
    merged = table.copy()
    merged[:, columns] += changes
    return merged, changes[0]


def compute_trimmed_means(values, columns, parts, vote_count, trimmed_count):
    votes = np.repeat(values[None], vote_count, axis=0)
    for vote, (part_columns, codes) in zip(votes, parts, strict=False):
        positions = part_columns.searchsorted(columns).clip(max=len(part_columns) - 1)
        np.copyto(vote, codes[:, positions], where=part_columns[positions] == columns)
    return np.sort(votes, axis=0)[trimmed_count : vote_count - trimmed_count].mean(axis=0)


def encode_part(table, indexes, codes_per_unit):
    codes = np.rint(table[:, [*indexes, -3, -2, -1]] * codes_per_unit).clip(-32_767, 32_767)
    return indexes.astype("<u2").tobytes() + codes.astype("<i2").tobytes()


def list_disputed_indexes(weights, parts, codes_per_unit, min_logits, max_count):
    indexes = np.concatenate([columns[:-3] for columns, _ in parts])
    codes = np.concatenate([codes[0, :-3] for _, codes in parts])
    distances = np.abs(codes / codes_per_unit[0] - weights[indexes])
    positions = np.argsort(-distances, kind="stable")[:max_count]
    return indexes[positions[distances[positions] > min_logits]]
