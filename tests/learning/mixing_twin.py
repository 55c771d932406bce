"""One round of limited mixing in plain NumPy, from the description in defense.py.

Pulls, flows and spreads are in FLOW_UNIT. Arrays are indexed by window, link and parameter.
"""

import numpy as np

from meshwell.learning import defense

MAX_FLOW = 16_000
LEVELS = (defense.SHORT_LEVEL, defense.LONG_LEVEL)


def compute_shares(row_counts, parameters, field_sizes):
    odds_ratios = np.exp(np.clip(parameters, -defense.MAX_SHARE_WEIGHT, defense.MAX_SHARE_WEIGHT))
    fields = np.split(np.maximum(row_counts, 1e-6) * odds_ratios, np.cumsum(field_sizes)[:-1])
    fields = [counts + defense.UNIFORM_COUNT_SHARE * counts.mean() for counts in fields]
    return np.concatenate([counts / counts.sum() for counts in fields])


def compute_offsets(flows):
    median = np.floor(np.median(flows, axis=0))
    return flows - np.clip(flows, np.minimum(0, median), np.maximum(0, median))


def compute_budget(energies, level_terms):
    typical = max(np.sort(energies)[(len(energies) - 1) // 2], level_terms.sum())
    return defense.ENERGY_FACTOR * typical + defense.ENERGY_ALLOWANCE * level_terms.max()


def clamp_pulls(pulls, offsets, units):
    max_offset = defense.MAX_OFFSET / defense.FLOW_UNIT
    peaks = (defense.SHORT_PEAK * units, np.minimum(max_offset, defense.LONG_PEAK * units))
    pulls = np.clip(pulls, -max_offset, max_offset)
    for offset, peak in zip(offsets, peaks, strict=True):
        pulls = np.clip(pulls, np.minimum(0, -peak - offset), np.maximum(0, peak - offset))
    return pulls


def compute_block_gains(pulls, offsets, tolerances):
    """`pulls` and the long `offsets` are one block's, in spreads."""
    before, after = (offsets**2).sum(1), ((offsets + pulls) ** 2).sum(1)
    level_terms = np.full(pulls.shape[1], defense.LONG_LEVEL**2)
    budgets = tolerances**2 * compute_budget(before, level_terms)
    return [
        1.0 if end <= max(start, budget) else max(0, budget - start) / (end - start)
        for start, end, budget in zip(before, after, budgets, strict=True)
    ]


def admit_pulls(pulls, flows, mean_flows, energies, spreads, shares, tolerances, blocks):
    """Return the admitted pulls, and the mean flows and row energies that the round leaves."""
    spreads = np.maximum(spreads, defense.MIN_SPREAD / defense.FLOW_UNIT)
    offsets = np.array([compute_offsets(window_flows) for window_flows in flows])
    pulls = clamp_pulls(pulls, offsets, spreads * tolerances[:, None])
    mean_flows = mean_flows * defense.SHORT_RETENTION ** (1 / defense.UPDATE_INTERVAL_ROUNDS)
    mean_range = np.sort([0, np.median(mean_flows)])
    mean_peaks = defense.MEAN_PEAK * np.linalg.norm(shares * spreads) * tolerances
    slacks = np.array([
        tolerances**2 * compute_budget(values, shares * (level * spreads) ** 2) - values
        for values, level in zip(energies, LEVELS, strict=True)
    ])  # fmt: skip
    energies = (shares * offsets**2).sum(2)
    for block in blocks:
        unit = spreads[block]
        gains = compute_block_gains(pulls[:, block] / unit, offsets[1, :, block] / unit, tolerances)
        for link, gain in enumerate(gains):
            pull, offset = pulls[link, block], offsets[:, link, block]
            mean_change = shares[block] @ pull
            changes = ((offset + pull) ** 2 - offset**2) @ shares[block]
            for change, slack in (
                (mean_change, mean_range[1] + mean_peaks[link] - mean_flows[link]),
                (-mean_change, mean_flows[link] - mean_range[0] + mean_peaks[link]),
                *zip(changes, slacks[:, link], strict=True),
            ):
                if change > 0:
                    gain = min(gain, max(0, slack) / change)
            pull *= gain
            mean_flows[link] += gain * mean_change
            slacks[:, link] -= gain * changes
            energies[:, link] += gain * changes
    return np.rint(pulls), mean_flows, energies
