"""Lower each campaign's published weight until its end would cost only a share of the others' gain.

Usage: python hedge.py STATE_DIRECTORY RISK_SHARE MAX_FACTOR. The states are from family.py's SAVE.
"""

import pickle
import sys
from pathlib import Path

import family
import numpy as np

SIZES = np.array(family.SIZES)
OFFSETS = SIZES.cumsum() - SIZES


def sum_fields(values):
    return np.add.reduceat(values, OFFSETS).repeat(SIZES)


def hedge_snapshot(snapshot, table, risk_share, max_factor):
    weights, shares = np.append(0, snapshot[1:]), np.append(1, np.exp(table[2, 1 : len(snapshot)]))
    shares *= shares / (shares + 4 * (sum_fields(shares) - 1).clip(0) / SIZES.repeat(SIZES))
    shares /= sum_fields(shares)
    centered = weights + np.log(sum_fields(shares * np.exp(-weights)))
    gains = shares * (centered - 1 + np.exp(-centered))
    risks = shares * (1 - np.exp(-centered) * (1 + centered))
    cuts = np.log((risks / (risk_share * (gains.sum() - gains)).clip(1e-6)).clip(1, max_factor))
    cuts[: OFFSETS[-1]] = 0
    return snapshot - np.minimum(cuts, (weights - 1.5).clip(0))


if __name__ == "__main__":
    seeds, results = sorted(int(path.stem) for path in Path(sys.argv[1]).iterdir()), []
    for seed in seeds:
        _, holdouts, unit = family.load_stream(seed)
        base_rate, states = pickle.loads(Path(sys.argv[1], f"{seed}.pickle").read_bytes())
        snapshots = [hedge_snapshot(*state, *map(float, sys.argv[2:])) for state in states]
        results.append(
            [
                family.measure_snapshot(*pair, base_rate, unit)
                for pair in zip(snapshots, holdouts, strict=False)
            ]
        )
    family.print_summary("hedged", seeds, results)
