"""What colluding neighbors get by subtracting the arrival times of one round's frames."""

import numpy as np

from meshwell.arrays import Float64Array
from meshwell.testbed.audit.windows import Features

OBSERVER_COUNT = 6  # The default degree. Fewer links would have longer gaps, which mask more.
NETWORK_JITTER_S = 1e-4  # The deviation added to each arrival time, except in `loopback` features.


def extract_gap_features(arrivals_s: Float64Array, rng: np.random.Generator) -> Features:
    """`arrivals_s` has a row per round and a column per neighbor.

    The `link` features use the first two neighbors, and the `all_links` features use every one.
    """
    network_arrivals_s = arrivals_s + rng.normal(0, NETWORK_JITTER_S, arrivals_s.shape)
    gaps_s = network_arrivals_s[:, 1] - network_arrivals_s[:, 0]
    return {
        "link_gap": gaps_s,
        "link_distance": np.abs(gaps_s),
        "loopback_link_distance": np.abs(arrivals_s[:, 1] - arrivals_s[:, 0]),
        "all_links_span": np.ptp(network_arrivals_s, axis=1),
        "all_links_min_gap": np.diff(np.sort(network_arrivals_s)).min(1),
    }
