"""Postpones each fraud report by a hash of its id.

An outage then loses only a part of a dispute file whose reports all have one time.
"""

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float64Array

MAX_DELAY_SHARE, MAX_SPREAD_S = 1 / 4, 86_400


def compute_max_spread_s(share_delay_s: float) -> float:
    return min(MAX_DELAY_SHARE * share_delay_s, MAX_SPREAD_S)


def compute_report_spreads_s(id_hashes: NDArray[np.uint64], share_delay_s: float) -> Float64Array:
    max_spread_s = compute_max_spread_s(share_delay_s)
    return (id_hashes % 2**32).astype(np.float64) * (max_spread_s / 2**32)
