"""native/_flows.c in NumPy. It searches for each factor, where the kernel solves a quadratic."""

import numpy as np

CANDIDATE_FACTORS = np.linspace(0, 1, 1_001)


def admit_pulls(deviations, flows, weights, peaks, limits, median_factor):
    """Return the pulls, the factors and the new flows, by link."""
    pulls, to_median = np.float64(deviations[1:] - deviations[0]), -deviations[0, 0]
    peaks = np.outer(limits[1], peaks)
    pulls[:, 0] = pulls[:, 0].clip(
        np.minimum(-peaks - flows[:, -1], np.minimum(to_median, 0)),
        np.maximum(peaks - flows[:, -1], np.maximum(to_median, 0)),
    )
    changes = pulls[:, [0, 1, 2, 0]]
    candidates = flows + np.multiply.outer(CANDIDATE_FACTORS, changes)
    energies = (weights * candidates**2).sum(-1)  # (candidate, link, flow)
    medians = np.sort(energies[-1], axis=0)[len(pulls) // 2]
    max_energies = np.maximum(limits[0, :, None] + median_factor * medians, energies[0])
    factors = (CANDIDATE_FACTORS[:, None] * (energies <= max_energies).all(-1)).max(0)
    return pulls, factors, flows + factors[:, None, None] * changes
